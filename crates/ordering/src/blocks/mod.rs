//! The blocks that this validator holds. It gets those that are missing, and hands on the final
//! ones in order and without gaps (S4).

mod chain;
mod feed;
mod fetcher;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Block, BlockRef, Commit, CommitCertificate, Height, QuorumCertificate, Recipients, SignerSet,
    Uptime, ValidatorIndex, Verified,
};

use self::chain::KEPT_BLOCKS;
pub(crate) use self::chain::{BatchKey, BlockKey, Chain, Gap, key_of, parent_of};
use self::fetcher::BlockFetcher;
use crate::landmarks::{landmark_at_start, landmark_in};
use crate::outbox::Outbox;
use crate::timing::MAX_UNCERTIFIED;
use crate::view::View;
use crate::{Action, Fetch, Restored, SyncInfo};

/// How long ordering tries to fill a gap by itself, and then how often it asks catch-up to do so.
const BEHIND_INTERVAL: Duration = Duration::from_millis(250);
/// The newest blocks that a validator keeps while it lags, so that catch-up ends on them.
const KEPT_WHILE_BEHIND: u64 = 4 * KEPT_BLOCKS;

pub(crate) struct BlockStore {
    chain: Chain,
    fetcher: BlockFetcher,
    /// Proofs whose blocks are not all here. The newest alone would not do: to a
    /// validator that gets blocks later than votes, it would never be within reach.
    proofs: BTreeMap<Height, CommitCertificate>,
    ask_for_help_at: Option<Uptime>,
    rejoined_at: Option<Height>,
    /// The highest block in the voting log at the start. A disk that is nearly full refuses commits
    /// and still takes votes. So the blocks up to here may be in nobody's log, where catch-up looks,
    /// and only in the voting logs, each of which has gaps.
    restored_up_to: Height,
    /// After an accepted loss, a certificate of this epoch may be for an undone block (S11).
    pub may_meet_undone: bool,
    /// What the start has found for the signer to keep (S15).
    unoffered: Option<Commit>,
}

impl BlockStore {
    pub fn new(restored: &Restored, view: &View) -> Self {
        let mut chain = Chain::new(view.committee.root(), &restored.blocks);
        restored.records.iter().flat_map(|it| &it.block).for_each(|block| chain.insert(block));
        let proofs = restored.records.iter().flat_map(|it| &it.sync_info.committed);
        let heights = restored.records.iter().map(|record| record.keep_until());
        let mut store = Self {
            chain,
            fetcher: BlockFetcher::new(&view.committee, view.me),
            proofs: proofs.map(|proof| (proof.statement.0.height, proof.clone())).collect(),
            restored_up_to: heights.max().unwrap_or_default(),
            may_meet_undone: !restored.roll_call.is_empty(),
            unoffered: landmark_at_start(restored, view.committee.root().height),
            ask_for_help_at: None,
            rejoined_at: None,
        };
        view.sync_info().committed.iter().for_each(|proof| store.add_proof(proof.clone()));
        store
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The first height committed above the fence (S6).
    pub fn rejoined_at(&self) -> Option<Height> {
        self.rejoined_at
    }

    /// There will be a new fence.
    pub fn await_rejoining(&mut self) {
        self.rejoined_at = None;
    }

    /// S11: whether these certificates may be of a branch that a loss has undone. Once taken, they would
    /// outrank the true branch for good. A true block that outranks the last commit is dated after it, and only
    /// a QC shows a date.
    pub fn may_be_undone(&self, shown: &SyncInfo, view: &View) -> bool {
        let ours = view.sync_info();
        let is_dated_before = |qc: &QuorumCertificate| {
            qc.statement.block.rank() > self.chain.committed().rank()
                && qc.statement.timestamp <= self.chain.time()
        };
        self.may_meet_undone
            && !view.safety.has_blank_mark()
            && (shown.certified.as_ref().is_some_and(is_dated_before)
                || shown.uncertified_final().is_some_and(|it| it > ours.highest_rank()))
    }

    /// Whether this validator is too far behind to judge a leader, or to be one.
    pub fn is_lagging(&self, view: &View) -> bool {
        self.lag(view) > MAX_UNCERTIFIED
    }

    /// How many blocks are proven final but not committed here.
    fn lag(&self, view: &View) -> u64 {
        let proven = view.sync_info().committed_rank().height;
        proven.0.saturating_sub(self.chain.committed().height.0)
    }

    pub fn insert(&mut self, block: &Arc<Block>) {
        self.chain.insert(block);
    }

    /// Drops a block, unless a vote of ours or a QC may need it.
    pub fn discard(&mut self, block: &Block, view: &View) {
        let voted = view.safety.rules().last_vote().map(|vote| vote.block.rank());
        if block.reference().rank()
            > view.sync_info().certified_rank().max(voted.unwrap_or_default())
        {
            self.chain.remove(block);
        }
    }

    /// Takes a block that arrives after its QC. One for each height is kept on the chance that it
    /// fits.
    pub fn on_late_block(&mut self, block: &Arc<Block>, view: &View) {
        let is_useful = block.height() > self.chain.committed().height
            && block.height() <= view.sync_info().certified_rank().height
            && !self.chain.has_any_at(block.height());
        if is_useful || self.fetcher.is_wanted(block) {
            self.chain.insert(block);
        }
    }

    /// Moves the branch to `tip`, or sets out to get what is missing.
    pub fn follow(&mut self, tip: BlockRef, view: &View) -> Result<(), Gap> {
        self.chain.follow(tip).inspect_err(|gap| {
            if let Gap::Missing(block) = gap {
                let signers = view.sync_info().certified.as_ref().map(|qc| qc.signers.clone());
                self.fetcher.want(*block, &signers.unwrap_or_default(), view);
            }
        })
    }

    pub fn want(&mut self, block: BlockKey, voters: &SignerSet, view: &View) {
        self.fetcher.want(block, voters, view);
    }

    pub fn on_new_round(&mut self) {
        self.fetcher.forget_wants();
    }

    /// Asks for the wanted blocks, unless this validator is so far behind that peers have dropped
    /// them. They keep those of their voting logs until they have committed them.
    pub fn fetch(&mut self, view: &View, out: &mut Outbox) {
        if self.lag(view) > KEPT_BLOCKS && self.chain.committed().height >= self.restored_up_to {
            self.fetcher.forget_wants();
        }
        self.fetcher.fetch(&mut self.chain, view, out);
    }

    pub fn on_fetch(&mut self, from: ValidatorIndex, fetch: Fetch, view: &View, out: &mut Outbox) {
        self.fetcher.feeds.on_fetch(from, fetch, view);
        if let Some(answer) = self.fetcher.serve(from, fetch, &self.chain, view.now) {
            out.send(Recipients::One(from), answer);
        }
    }

    pub fn on_blocks(&mut self, from: ValidatorIndex, blocks: &[Arc<Block>], view: &View) {
        if !self.fetcher.feeds.on_blocks(from, blocks, view) {
            self.fetcher.on_blocks(from, blocks, &mut self.chain, view.now);
        }
    }

    pub fn on_voted(&mut self, block: &Arc<Block>, view: &View, out: &mut Outbox) {
        self.fetcher.feeds.feed(block, view, out);
    }

    /// Takes a verified proof that is higher than any before.
    pub fn add_proof(&mut self, proof: CommitCertificate) {
        self.proofs.insert(proof.statement.0.height, proof);
        let newer = self.proofs.range(self.restored_up_to.next()..).map(|(height, _)| *height);
        if let Some(oldest) = newer.rev().nth(KEPT_BLOCKS as usize) {
            self.proofs.remove(&oldest);
        }
    }

    /// Commits blocks from catch-up, if they follow on from the last commit.
    pub fn adopt(&mut self, commit: &Commit, view: &View, out: &mut Outbox) {
        let committed = self.chain.committed();
        if commit.blocks.iter().any(|block| block.is_child_of(&committed)) {
            commit.blocks.iter().for_each(|block| self.chain.insert(block));
            self.commit_through(commit.proof.clone(), view, out);
        }
    }

    /// Commits all that is proven and here.
    pub fn commit(&mut self, view: &View, out: &mut Outbox) {
        self.unoffered.take().into_iter().for_each(|it| out.push(Action::Keep(it)));
        while let Some((height, proof)) = self.proofs.pop_first() {
            let is_new = height > self.chain.committed().height;
            if is_new && !self.commit_through(proof.clone(), view, out) {
                self.proofs.insert(height, proof);
                return self.ask_for_help(view, out);
            }
        }
        self.ask_for_help_at = None;
    }

    /// Commits the proven block and its ancestors, and says whether they were all here.
    fn commit_through(&mut self, proof: CommitCertificate, view: &View, out: &mut Outbox) -> bool {
        let tip = proof.statement.0;
        if !self.chain.leads_through((tip.height, tip.digest)) {
            match self.follow(tip, view) {
                Ok(()) => {}
                Err(Gap::Missing(_)) => return false,
                Err(Gap::OnAnotherBranch) => {
                    out.push(Action::Forked(tip.height));
                    return false;
                }
            }
        }
        let last = self.chain.committed();
        let last = self.chain.get((last.height, last.digest)).map(|it| it.vote());
        let last = last.filter(|it| it.block.height > view.committee.root().height);
        let commit = Commit { blocks: self.chain.commit(tip.height), proof };
        let landmark = landmark_in(&commit, last);
        landmark.into_iter().for_each(|it| out.push(Action::Keep(it)));
        if view.safety.fence().is_some_and(|fence| tip.round > fence) {
            self.rejoined_at.get_or_insert(tip.height);
        }
        self.ask_for_help_at = None;
        out.push(Action::Commit(Verified::assume(commit)));
        true
    }

    fn ask_for_help(&mut self, view: &View, out: &mut Outbox) {
        let proven = view.sync_info().committed_rank().height;
        let is_restoring = self.chain.committed().height < self.restored_up_to;
        let first = if is_restoring { self.restored_up_to.next() } else { Height(0) };
        self.chain.forget(first..proven - KEPT_WHILE_BEHIND);
        let grace = if self.lag(view) > KEPT_BLOCKS { Duration::ZERO } else { BEHIND_INTERVAL };
        if out.is_due(*self.ask_for_help_at.get_or_insert(view.now + grace)) {
            out.push(Action::Behind { proven });
            self.ask_for_help_at = Some(out.wake_after(BEHIND_INTERVAL));
        }
    }
}
