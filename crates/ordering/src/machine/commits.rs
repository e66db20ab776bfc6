//! Handing on final blocks, in order and without gaps (S4).

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{BlockRef, Commit, CommitCertificate, Height, Timestamp, Verified};

use super::Ordering;
use crate::chain::{Gap, KEPT_BLOCKS};
use crate::{Action, Standing};

/// How long ordering tries to fill a gap by itself, and then the time between calls for help.
const BEHIND_INTERVAL: Duration = Duration::from_millis(250);
/// The newest blocks that a validator keeps while it lags, so that catch-up ends on them.
const KEPT_WHILE_BEHIND: u64 = 4 * KEPT_BLOCKS;

#[derive(Debug)]
pub(super) struct Commits {
    /// Proofs whose blocks are not all here. The newest alone would not do: to a
    /// validator that gets blocks later than votes, it would never be within reach.
    pending: BTreeMap<Height, CommitCertificate>,
    ask_for_help_at: Option<Timestamp>,
    pub rejoined_at: Option<Height>,
}

impl Commits {
    pub fn new(standing: &Standing) -> Self {
        let keyed = |proof: &CommitCertificate| (proof.statement.0.height, proof.clone());
        let pending = standing.committed.iter().map(keyed).collect();
        Self { pending, ask_for_help_at: None, rejoined_at: None }
    }
}

impl Ordering {
    /// Takes a proof that is higher than any before.
    pub(super) fn note_proof(&mut self, proof: Verified<CommitCertificate>) {
        let height = proof.statement.0.height;
        self.commits.pending.insert(height, CommitCertificate::clone(&proof));
        if self.commits.pending.len() > KEPT_BLOCKS as usize {
            self.commits.pending.pop_first();
        }
        if proof.statement.0.round == self.turn.round {
            self.turn.awaiting_commit.retain(|(voted, _)| *voted > height);
        }
        self.safety.observe_committed(proof);
        self.forget_settled_votes();
        self.timing.on_commit();
    }

    pub(super) fn on_caught_up(&mut self, commit: Commit) {
        let committed = self.chain.committed();
        if commit.blocks.iter().any(|block| block.is_child_of(&committed)) {
            commit.blocks.iter().for_each(|block| self.chain.insert(block));
            self.commit_through(commit.proof.clone());
        }
        if commit.tip().rank() > self.safety.standing().committed_rank() {
            self.note_proof(Verified::assume(commit.proof));
        }
    }

    pub(super) fn commit(&mut self) {
        while let Some((height, proof)) = self.commits.pending.pop_first() {
            if height > self.chain.committed().height && !self.commit_through(proof.clone()) {
                self.commits.pending.insert(height, proof);
                return self.ask_for_help();
            }
        }
        self.commits.ask_for_help_at = None;
    }

    /// Commits the proven block and its ancestors, and says whether they were all here.
    fn commit_through(&mut self, proof: CommitCertificate) -> bool {
        let tip = proof.statement.0;
        if !self.chain.leads_through((tip.height, tip.digest)) {
            match self.follow(tip) {
                Ok(()) => {}
                Err(Gap::Missing(_)) => return false,
                Err(Gap::Astray) => {
                    panic!("{tip:?} is proven final but forks the log: over a third are faulty")
                }
            }
        }
        let blocks = self.chain.commit(tip.height);
        for block in &blocks {
            self.pool.on_committed(block);
            self.overtime.on_committed(block, &self.committee, self.now);
        }
        self.turn.slots = self.turn.slots.split_off(&tip.height.next());
        if self.safety.fence().is_some_and(|fence| tip.round > fence) {
            self.commits.rejoined_at.get_or_insert(tip.height);
        }
        self.commits.ask_for_help_at = None;
        self.actions.push(Action::Commit(Verified::assume(Commit { blocks, proof })));
        true
    }

    /// Moves the branch to `tip`, or sets out to get what is missing.
    pub(super) fn follow(&mut self, tip: BlockRef) -> Result<(), Gap> {
        let moved = self.chain.follow(tip).inspect_err(|gap| {
            if let Gap::Missing(block) = gap {
                self.want(*block, None);
            }
        })?;
        moved.left.iter().for_each(|block| self.pool.on_left(block));
        for block in &moved.joined {
            self.pool.on_joined(block);
            if block.certificates().len() >= self.block_capacity() {
                self.pool.excuse(block, self.now);
            }
        }
        Ok(())
    }

    /// How many blocks are proven final but not committed here.
    pub(super) fn lag(&self) -> u64 {
        let proven = self.safety.standing().committed_rank().height;
        proven.0.saturating_sub(self.chain.committed().height.0)
    }

    fn ask_for_help(&mut self) {
        let proven = self.safety.standing().committed_rank().height;
        self.chain.forget_below(proven - KEPT_WHILE_BEHIND);
        let grace = if self.lag() > KEPT_BLOCKS { Duration::ZERO } else { BEHIND_INTERVAL };
        let ask_at = *self.commits.ask_for_help_at.get_or_insert(self.now + grace);
        if self.is_due(ask_at) {
            let sources = self.pick_sources(1);
            self.actions.extend(sources.into_iter().map(|peer| Action::Behind { peer, proven }));
            self.commits.ask_for_help_at = Some(self.wake_after(BEHIND_INTERVAL));
        }
    }
}
