//! The commits that a signer keeps, so that they outlast its validator's disk (S15).
//!
//! After a loss, a certified block looks the same whether it became final or was replaced. The commit
//! that replaced it tells them apart. It is a proof, so one copy is enough and no liar can forge it.

use std::sync::Arc;

use tidewater_protocol::{Block, BlockRef, Commit, Committee, Timestamp, Verified, Vote, codec};

/// A pong has room for two.
const MOST_BYTES: usize = 480 << 10;

/// What the signer must keep of `commit`, which follows `last`.
///
/// Only an election replaces a block, and each changes the draw. The first commit of a day proves
/// how far the blocks were dated (S14).
pub(crate) fn landmark_in(commit: &Commit, last: &Vote) -> Option<Commit> {
    let (tip, day_of) = (commit.blocks.last()?.vote(), |it: &Vote| it.timestamp.0 / Timestamp::DAY);
    if (tip.draw, day_of(&tip)) == (last.draw, day_of(last)) {
        return None;
    }
    let mut size_bytes = 0;
    let fits = |it: &&Arc<Block>| {
        size_bytes += codec::encoded_size(it);
        size_bytes <= MOST_BYTES
    };
    let first = commit.blocks.len() - commit.blocks.iter().rev().take_while(fits).count();
    Some(Commit { blocks: commit.blocks[first..].to_vec(), proof: commit.proof.clone() })
}

/// Whether the `certified` block can never be final, given these final blocks, oldest first.
pub fn is_replaced(certified: BlockRef, mut finals: impl Iterator<Item = BlockRef>) -> bool {
    finals.any(|it| {
        // Rounds never fall along a chain.
        (it.height == certified.height && it != certified)
            || (it.height < certified.height && it.round > certified.round)
    })
}

fn replaces(commit: &Commit, certified: BlockRef) -> bool {
    is_replaced(certified, commit.blocks.iter().map(|it| it.reference()))
}

fn time_of(commit: &Commit) -> Timestamp {
    let ordinary = commit.blocks.iter().rfind(|it| !it.header().marks_loss());
    ordinary.map(|it| it.timestamp()).unwrap_or_default()
}

/// An undone epoch may have had the same number and keys, but a loss block is later than all of it.
fn is_of(commit: &Commit, committee: &Committee) -> bool {
    commit.blocks.first().is_some_and(|it| it.timestamp() > committee.root_timestamp())
}

/// The landmarks of this epoch that a validator knows after a loss. Each is verified.
#[derive(Debug, Default)]
pub(crate) struct Landmarks(Vec<Commit>);

impl Landmarks {
    /// The most that a pong shows.
    pub const MOST_SHOWN: usize = 2;

    /// Takes those that its own signer has kept in epochs of this number.
    pub fn new<'a>(own: impl Iterator<Item = &'a Commit>, committee: &Committee) -> Self {
        Self(own.filter(|it| is_of(it, committee)).cloned().collect())
    }

    /// Whether one of them proves that this block was never final.
    pub fn replace(&self, certified: BlockRef) -> bool {
        self.0.iter().any(|it| replaces(it, certified))
    }

    /// A time that the lost blocks have certainly reached.
    pub fn time(&self) -> Timestamp {
        self.0.iter().map(time_of).max().unwrap_or_default()
    }

    /// The one that replaces `certified` and the most of its ancestors.
    fn deepest(&self, certified: BlockRef) -> Option<&Commit> {
        self.0.iter().filter(|it| replaces(it, certified)).min_by_key(|it| it.blocks[0].height())
    }

    /// What a peer needs, if its highest block is `certified` and it takes any time up to `believed`.
    pub fn shown(&self, certified: BlockRef, believed: Timestamp) -> Vec<Commit> {
        let latest = self.0.iter().max_by_key(|it| time_of(it)).filter(|it| time_of(it) > believed);
        let dated = latest.map(|it| {
            let first = it.blocks.iter().rposition(|block| !block.header().marks_loss());
            Commit { blocks: it.blocks[first.unwrap_or(0)..].to_vec(), proof: it.proof.clone() }
        });
        self.deepest(certified).cloned().into_iter().chain(dated).collect()
    }

    /// Takes a peer's, if it is true and tells more than the others. So few are ever verified.
    pub fn take(
        &mut self,
        commit: Commit,
        certified: BlockRef,
        committee: &Committee,
    ) -> Option<Verified<Commit>> {
        let first = commit.blocks.first()?.height();
        let is_deeper = replaces(&commit, certified)
            && self.deepest(certified).is_none_or(|it| first < it.blocks[0].height());
        let is_news = is_deeper || time_of(&commit) > self.time();
        let fits = codec::encoded_size(&commit.blocks) <= MOST_BYTES + size_of::<u32>();
        let commit = (is_news && fits && is_of(&commit, committee)).then_some(commit)?;
        commit.verify(committee).ok().inspect(|it| self.0.push(Commit::clone(it)))
    }
}
