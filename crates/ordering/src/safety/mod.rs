//! The one place that decides what ordering pledges.
//!
//! It asks the [`Rules`], writes down what it must never forget, and holds the
//! pledge until that record is synced (S5). Only then does the pledge go to the
//! signer, which has the key and checks it once more, against the [`Mark`].

mod mark;
mod memory;
mod recent_votes;
mod rules;

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Block, CommitCertificate, Committee, Height, QuorumCertificate, Round, Uptime, ValidatorIndex,
    Verified, Vote,
};

pub use mark::{Anchor, Mark, MarkEntry, Pledge};
pub use memory::Past;
pub use recent_votes::RecentVotes;
pub use rules::{Ground, Rules, Unsafe};

use crate::{Proposal, Reach, SyncInfo, Timeout, TimeoutCertificate};

/// A validator whose disk has stalled stops signing once this many signatures wait for it.
const MAX_HELD: usize = 256;

/// An entry of the voting log. The newest must always be kept.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VotingRecord {
    /// Rises by one with each record.
    pub sequence: u64,
    /// What has been promised.
    pub rules: Rules,
    /// What has been proven.
    pub sync_info: Arc<SyncInfo>,
    /// The block voted for, which others may need even after a power cut everywhere.
    pub block: Option<Arc<Block>>,
}

impl VotingRecord {
    /// Unless it is the newest, the record may go once this height is durably committed.
    pub fn keep_until(&self) -> Height {
        self.block.as_ref().map_or(Height(0), |block| block.height())
    }
}

/// A pledge on its way to the disk, and then to the signer.
#[derive(Clone, Copy, Debug)]
pub struct Held {
    sequence: u64,
    pub(crate) signed_at: Uptime,
    /// None if the record is written only to time the disks.
    pub pledge: Option<Pledge>,
    /// How far its record proves that the validator has come.
    pub reach: Reach,
    /// The last round that the validator sat out after its handshake.
    pub fence: Round,
}

pub(crate) struct Safety {
    committee: Arc<Committee>,
    /// It names the first round's leader, whom no rule of safety needs all to agree on.
    root: Vote,
    rules: Rules,
    sync_info: Arc<SyncInfo>,
    /// The last round sat out after the start. Nothing is pledged until it is known.
    fence: Option<Round>,
    past: Past,
    sequence: u64,
    held: VecDeque<Held>,
    /// How many more are synced, and with the signer.
    with_signer: usize,
    /// The last round in which a vote was cast here, and may not have reached the signer.
    broken_round: Round,
}

impl Safety {
    pub fn new(committee: Arc<Committee>, newest: Option<&VotingRecord>, past: Past) -> Self {
        Self {
            root: Vote::root(&committee),
            committee,
            rules: newest.map(|record| record.rules).unwrap_or_default(),
            sync_info: newest.map(|record| record.sync_info.clone()).unwrap_or_default(),
            fence: None,
            past,
            sequence: newest.map_or(0, |record| record.sequence),
            held: VecDeque::new(),
            with_signer: 0,
            broken_round: Round(0),
        }
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// Every proof in it has been verified.
    pub fn sync_info(&self) -> &Arc<SyncInfo> {
        &self.sync_info
    }

    pub fn fence(&self) -> Option<Round> {
        self.fence
    }

    /// What the highest quorum certificate says.
    pub fn certified(&self) -> Vote {
        self.sync_info.certified.as_ref().map_or(self.root, |qc| qc.statement)
    }

    pub fn set_first_leader(&mut self, leader: ValidatorIndex) {
        self.root.next_proposer = leader;
    }

    /// Whether votes of either kind may be cast for blocks of `round`.
    pub fn takes_part_in(&self, round: Round) -> bool {
        self.may_pledge() && round > self.rules.given_up()
    }

    fn may_pledge(&self) -> bool {
        self.fence.is_some()
            && !self.has_forgotten()
            && self.held.len() + self.with_signer < MAX_HELD
    }

    /// S7, S8: whether it may know less than when it last signed.
    pub fn has_forgotten(&self) -> bool {
        !self.past.is_regained(self.sync_info.reach(), self.fence) || self.is_behind_acceptance()
    }

    /// S11: whether its folder has less than when it accepted a loss. Its archive may have the rest.
    fn is_behind_acceptance(&self) -> bool {
        matches!(self.past, Past::Accepted(rank) if self.sync_info.highest_rank() < rank)
    }

    /// Whether its mark is sound, and shows neither a pledge nor an accepted loss in this epoch.
    pub fn has_signed_nothing(&self) -> bool {
        self.past == Past::default()
    }

    /// Whether its mark shows no pledge in this epoch.
    pub fn has_blank_mark(&self) -> bool {
        self.has_signed_nothing() || matches!(self.past, Past::Accepted(_))
    }

    /// Whether `answers` from others are enough to set the fence (S6).
    pub fn may_wake(&self, answers: usize) -> bool {
        let own = self.past.counts_itself(self.sync_info.reach()) && !self.is_behind_acceptance();
        (own || self.past == Past::Unknown) && usize::from(own) + answers >= self.committee.quorum()
    }

    pub fn set_past(&mut self, past: Past) {
        self.past = past;
    }

    /// S8: a fence from before the loss of the mark may be as old as this process's memory.
    pub fn drop_fence(&mut self) {
        self.fence = None;
        self.held.clear();
    }

    /// Whether it cannot vote in `round`, and so asks for a later one (L8). The signer signs no vote
    /// that builds on one which it has missed.
    pub fn sits_out(&self, round: Round) -> bool {
        self.fence.is_some_and(|fence| round <= fence.max(self.broken_round))
    }

    /// S6. Call it once a quorum's sync info has been observed.
    pub fn wake(&mut self) {
        self.rules.sit_out(self.sync_info.round());
        self.fence = Some(self.rules.given_up());
    }

    /// S13: it has signed nothing in this epoch, so there is no round to sit out.
    pub fn go_on(&mut self) {
        self.fence = Some(self.rules.given_up());
    }

    /// S0.
    pub fn observe_certified(&mut self, qc: Verified<QuorumCertificate>) {
        let rank = qc.statement.block.rank();
        self.rules.observe(rank);
        if rank > self.sync_info.certified_rank() {
            let sync_info = Arc::make_mut(&mut self.sync_info);
            sync_info.timed_out.take_if(|tc| tc.round < rank.round);
            sync_info.certified = Some(qc.into_inner());
        }
    }

    pub fn observe_timed_out(&mut self, tc: Verified<TimeoutCertificate>) {
        if self.sync_info.is_moved_by(&tc) && tc.highest() <= self.sync_info.certified_rank() {
            Arc::make_mut(&mut self.sync_info).timed_out = Some(tc.into_inner());
        }
    }

    pub fn observe_committed(&mut self, proof: Verified<CommitCertificate>) {
        if proof.statement.0.rank() > self.sync_info.committed_rank() {
            Arc::make_mut(&mut self.sync_info).committed = Some(proof.into_inner());
        }
    }

    /// Votes for a child of the highest certified block, or of the block last voted for.
    pub fn vote(&mut self, block: &Arc<Block>, now: Uptime) -> Option<VotingRecord> {
        let certified = self.certified();
        let is_on_certified = block.is_child_of(&certified.block);
        let ground = if is_on_certified { Ground::Certified(certified) } else { Ground::LastVote };
        self.vote_on(ground, block, now)
    }

    /// Votes for a candidate in an election, on the strength of its own proofs. Its `parent` is their
    /// highest block, unless a loss block passes over that (S15). A report of it then counts as the parent's.
    pub fn vote_for_candidate(
        &mut self,
        candidate: &Verified<Proposal>,
        parent: Vote,
        now: Uptime,
    ) -> Option<VotingRecord> {
        let tc = candidate.sync_info.timed_out.as_ref()?;
        let certified = candidate.sync_info.certified_vote(&self.committee);
        let passes_over =
            candidate.block.header().marks_loss() && !certified.marks_loss() && parent != certified;
        let highest = if passes_over { parent.block.rank() } else { tc.highest() };
        let ground = Ground::Recovery { parent, timeout: Timeout { round: tc.round, highest } };
        self.vote_on(ground, &candidate.block, now)
    }

    /// L9: votes for a committed block.
    pub fn vote_for_final(&mut self, block: &Arc<Block>, now: Uptime) -> Option<VotingRecord> {
        self.vote_on(Ground::Final, block, now)
    }

    fn vote_on(&mut self, ground: Ground, block: &Arc<Block>, now: Uptime) -> Option<VotingRecord> {
        // S6 counts on a voter's record to prove the round that it voted in.
        let is_proven = ground == Ground::Final || block.header().round == self.sync_info.round();
        if !self.may_pledge() || !is_proven {
            return None;
        }
        let vote = block.vote();
        self.rules.vote(vote, block.header().parent, ground).ok()?;
        let pledge = Some(Pledge::Vote(vote, block.header().parent, ground));
        Some(self.hold(pledge, Some(block.clone()), now))
    }

    pub fn commit_vote(
        &mut self,
        qc: Verified<QuorumCertificate>,
        now: Uptime,
    ) -> Option<VotingRecord> {
        let block = qc.statement.block;
        self.observe_certified(qc);
        self.may_pledge().then_some(())?;
        let vote = self.rules.commit_vote(block).ok()?;
        Some(self.hold(Some(Pledge::CommitVote(vote)), None, now))
    }

    /// Gives up on the round in progress.
    pub fn time_out(&mut self, now: Uptime) -> Option<VotingRecord> {
        self.may_pledge().then_some(())?;
        let timeout = self.rules.time_out(self.sync_info.round());
        Some(self.hold(Some(Pledge::Timeout(timeout)), None, now))
    }

    /// Writes the same state down again.
    pub fn probe(&mut self, now: Uptime) -> Option<VotingRecord> {
        self.may_pledge().then(|| self.hold(None, None, now))
    }

    /// Whether a record waits to be synced.
    pub fn is_syncing(&self) -> bool {
        self.held.len() + self.with_signer > 0
    }

    fn hold(
        &mut self,
        pledge: Option<Pledge>,
        block: Option<Arc<Block>>,
        now: Uptime,
    ) -> VotingRecord {
        self.sequence += 1;
        let sequence = self.sequence;
        let (reach, fence) = (self.sync_info.reach(), self.fence.unwrap_or_default());
        self.held.push_back(Held { sequence, signed_at: now, pledge, reach, fence });
        VotingRecord { sequence, rules: self.rules, sync_info: self.sync_info.clone(), block }
    }

    /// S5: lets go of the oldest pledge, if its record is among those up to `synced`.
    pub fn release(&mut self, synced: u64) -> Option<Held> {
        self.held.pop_front_if(|held| held.sequence <= synced).inspect(|_| self.with_signer += 1)
    }

    /// Notes that the signer is done with a released pledge, and says whether it answered.
    pub fn on_answered(&mut self, held: &Held) -> bool {
        self.with_signer -= 1;
        if let (Past::Untold, Some(Pledge::Vote(vote, ..))) = (self.past, held.pledge) {
            self.broken_round = vote.block.round;
        }
        self.past != Past::Untold
    }
}

#[cfg(test)]
mod tests;
