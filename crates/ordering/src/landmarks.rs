//! The commits that a signer keeps, so that they outlast its validator's disk (S15).
//!
//! After a loss, a certified block looks the same whether it became final or was replaced. The commit
//! that replaced it tells them apart. It is a proof, so one copy is enough and no liar can forge it.
//!
//! An undone epoch may have had the same number and keys. So a commit counts only by a block whose
//! parent is in our own chain, and never by its heights, rounds or dates.

use std::sync::Arc;

use tidewater_protocol::{Block, Commit, Committee, Height, Timestamp, Verified, Vote, codec};

use crate::Restored;

/// A pong has room for so much, and for one more block.
const MOST_BYTES: usize = 640 << 10;
/// A start offers its signer the last election again, if that is among so many blocks.
const RECENT_BLOCKS: usize = 48;

/// What the signer must keep of `commit`, which follows `last`, or else the epoch's root.
///
/// Only an election replaces a block, and each changes the draw. The first commit of an epoch or of a
/// day proves how far the blocks were dated (S14).
pub(crate) fn landmark_in(commit: &Commit, last: Option<Vote>) -> Option<Commit> {
    let key_of = |it: Vote| (it.draw, it.timestamp.0 / Timestamp::DAY);
    if last.map(key_of) == Some(key_of(commit.blocks.last()?.vote())) {
        return None;
    }
    let mut size_bytes = 0;
    let fits = |it: &&Arc<Block>| {
        size_bytes += codec::encoded_size(it);
        size_bytes <= MOST_BYTES
    };
    Some(suffix(commit, commit.blocks.len() - commit.blocks.iter().rev().take_while(fits).count()))
}

/// The same for the last blocks that a start finds. A power cut may have kept them from the signer.
pub(crate) fn landmark_at_start(restored: &Restored, root: Height) -> Option<Commit> {
    let recent = &restored.blocks[restored.blocks.len().saturating_sub(RECENT_BLOCKS)..];
    let blocks = Vec::from_iter(recent.iter().filter(|it| it.height() > root).cloned());
    let (first, tip) = (blocks.first()?.vote(), blocks.last()?.reference());
    let proof = restored.proof.clone().filter(|it| it.statement.0 == tip)?;
    landmark_in(&Commit { blocks, proof }, Some(first).filter(|it| it.block.height > root.next()))
}

fn suffix(commit: &Commit, first: usize) -> Commit {
    Commit { blocks: commit.blocks[first..].to_vec(), proof: commit.proof.clone() }
}

/// The place in `branch` of the block that `commit` replaces, and that of its rival in `commit`.
fn fork(commit: &Commit, branch: &[Arc<Block>]) -> Option<(usize, usize)> {
    branch.iter().enumerate().find_map(|(place, own)| {
        let is_rival = |it: &Arc<Block>| it.header().parent == own.header().parent && it != own;
        Some((place, commit.blocks.iter().position(is_rival)?))
    })
}

/// The place of its last ordinary block, and that block's time.
fn time_of(commit: &Commit) -> Option<(Timestamp, usize)> {
    let place = commit.blocks.iter().rposition(|it| !it.header().marks_loss())?;
    Some((commit.blocks[place].timestamp(), place))
}

/// The landmarks that a validator knows after a loss. Each is verified, or its own signer's.
///
/// A `branch` is a certified block with its ancestors that are not known to be final, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Landmarks(pub Vec<Commit>);

impl Landmarks {
    /// The most that a pong shows.
    pub const MOST_SHOWN: usize = 2;

    /// The place of the first block of `branch` that was never final, if that is known.
    pub fn first_replaced(&self, branch: &[Arc<Block>]) -> Option<usize> {
        self.0.iter().filter_map(|it| fork(it, branch)).map(|(place, _)| place).min()
    }

    /// What proves that.
    pub fn proof_against(&self, branch: &[Arc<Block>]) -> Option<Commit> {
        let forks = self.0.iter().filter_map(|it| Some((fork(it, branch)?, it)));
        forks.min_by_key(|&((place, _), _)| place).map(|((_, rival), it)| suffix(it, rival))
    }

    /// The height of their highest block.
    pub fn end(&self) -> Height {
        self.0.iter().map(|it| it.tip().height).max().unwrap_or_default()
    }

    /// A time that lost blocks have certainly reached.
    pub fn time(&self) -> Timestamp {
        self.0.iter().filter_map(time_of).map(|(time, _)| time).max().unwrap_or_default()
    }

    /// What proves that.
    pub fn proof_of_time(&self) -> Option<Commit> {
        let dated = self.0.iter().filter_map(|it| Some((time_of(it)?, it)));
        dated.max_by_key(|&(time, _)| time).map(|((_, place), it)| suffix(it, place))
    }

    /// Takes a peer's, if it is true and tells more than the others. So few are ever verified.
    pub fn take(
        &mut self,
        commit: Commit,
        branch: &[Arc<Block>],
        committee: &Committee,
    ) -> Option<Verified<Commit>> {
        let known = self.first_replaced(branch).unwrap_or(usize::MAX);
        let is_news = fork(&commit, branch).is_some_and(|(place, _)| place < known)
            || time_of(&commit).is_some_and(|(time, _)| time > self.time());
        let fits = codec::encoded_size(&commit.blocks) <= MOST_BYTES + size_of::<u32>();
        let commit = (is_news && fits).then_some(commit)?;
        commit.verify(committee).ok().inspect(|it| self.0.push(Commit::clone(it)))
    }
}
