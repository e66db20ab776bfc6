//! Recovery rounds, in which anyone may propose and the best ticket wins (L5).
//!
//! A candidate is an empty block. It is quick to send and to check, and its
//! winner fills the blocks that follow.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{Block, BlockHeader, Recipients, Round, Timestamp, Verified, Vote};

use super::Ordering;
use crate::job::Task;
use crate::lottery::Lottery;
use crate::{Message, Proposal, Standing};

/// About as long as a winner can keep the lead without ordering anything.
const SHORTEST_RECOVERY: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct Recovery {
    began_at: Timestamp,
    lottery: Lottery,
    is_checking: bool,
}

impl Recovery {
    pub fn new(now: Timestamp) -> Self {
        Self { began_at: now, lottery: Lottery::default(), is_checking: false }
    }
}

impl Ordering {
    /// Enters a candidate of this round, or returns it if the round is not known to be a recovery.
    pub(super) fn enter_candidate(&mut self, proposal: Proposal) -> Option<Proposal> {
        match (&mut self.turn.recovery, proposal.ticket) {
            (Some(recovery), Some(ticket)) => recovery.lottery.enter(&ticket, proposal),
            _ => return self.turn.leader.is_some().then_some(proposal),
        }
        None
    }

    /// L6: a winner that could close its round at once would escape the bar on the deposed, and
    /// could choose between two draws each time. An ordinary round may close at any time.
    pub(super) fn recovery_closes_from(&self) -> Timestamp {
        let recovery = self.turn.recovery.as_ref();
        recovery.map_or(Timestamp(0), |recovery| recovery.began_at + SHORTEST_RECOVERY)
    }

    /// Whether this validator may yet vote for a candidate.
    fn is_undecided(&self) -> bool {
        self.turn.leader.is_none()
            && self.vote_in_round().is_none()
            && self.safety.takes_part_in(self.turn.round)
    }

    pub(super) fn hold_lottery(&mut self) {
        let Some(recovery) = self.turn.recovery.as_ref().filter(|_| self.is_undecided()) else {
            return;
        };
        let closes_at = recovery.began_at + self.timing.recovery_window();
        // A validator that lacks blocks can vote for a candidate, but could not go on to lead.
        if !recovery.lottery.entered().contains(self.me)
            && !self.succession.is_barred(self.me, self.now)
            && self.follow(self.tip().block).is_ok()
        {
            self.stand_as_candidate();
        }
        if self.have_all_entered() || self.have_most_voted() || self.is_due(closes_at) {
            self.check_best_candidate();
        }
    }

    /// Whether most have voted for our best candidate already. A slow validator has a long
    /// window, and a bare quorum would be waiting for it to end.
    fn have_most_voted(&self) -> bool {
        let best = self.turn.recovery.as_ref().and_then(|it| it.lottery.ranked().next());
        best.is_some_and(|it| 2 * self.votes.support(&it.block.vote()) > self.committee.size())
    }

    fn have_all_entered(&self) -> bool {
        let Some(recovery) = &self.turn.recovery else { return false };
        self.committee.members().all(|validator| {
            recovery.lottery.entered().contains(validator)
                || self.succession.is_barred(validator, self.now)
        })
    }

    fn stand_as_candidate(&mut self) {
        let parent = self.safety.certified();
        let header = BlockHeader {
            round: self.turn.round,
            height: parent.block.height.next(),
            parent: parent.block.digest,
            timestamp: self.timestamp_after(&parent),
            proposer: self.me,
            successor: None,
            draw: parent.draw_in(self.turn.round),
        };
        let proposal = Proposal {
            block: Arc::new(Block::new(header, Vec::new())),
            standing: self.safety.standing().clone(),
            ticket: Some(self.safety.ticket(header.draw)),
        };
        self.send(Recipients::All, Message::Proposal(proposal.clone()));
        self.enter_candidate(proposal);
    }

    /// Candidates are ranked before they are verified, so mostly only one ever is. Every liar
    /// can forge a ticket that ranks first, and one job goes through all of those.
    fn check_best_candidate(&mut self) {
        let Some(recovery) = self.turn.recovery.as_ref().filter(|it| !it.is_checking) else {
            return;
        };
        let valid = recovery.lottery.ranked().filter(|it| self.is_valid_candidate(it));
        let best_first: Vec<_> = valid.take(self.committee.one_honest()).cloned().collect();
        if !best_first.is_empty() {
            self.turn.recovery.iter_mut().for_each(|recovery| recovery.is_checking = true);
            self.run(Task::Candidates { round: self.turn.round, best_first });
        }
    }

    fn is_valid_candidate(&self, Proposal { block, standing, .. }: &Proposal) -> bool {
        let certified = standing.certified.as_ref().map(|qc| qc.statement);
        let parent = certified.unwrap_or_else(|| Vote::genesis(&self.committee));
        block.is_child_of(&parent.block)
            && block.certificates().is_empty()
            && block.header().successor.is_none()
            && block.header().draw == parent.draw_in(self.turn.round)
            && block.timestamp() > parent.timestamp
            && self.earliest_vote_for(block) <= self.now
            && !self.suspects.banned().contains(block.header().proposer)
            && !self.succession.is_barred(block.header().proposer, self.now)
    }

    pub(super) fn on_candidate_checked(
        &mut self,
        round: Round,
        candidate: Option<Verified<Proposal>>,
    ) {
        let is_current = round == self.turn.round;
        let Some(recovery) = self.turn.recovery.as_mut().filter(|_| is_current) else { return };
        recovery.is_checking = false;
        let Some(candidate) = candidate else { return };
        recovery.lottery.withdraw(candidate.block.header().proposer);
        self.absorb(Verified::assume(Standing::clone(&candidate.standing)));
        self.chain.insert(&candidate.block);
        if self.is_undecided()
            && let Some(record) = self.safety.vote_for_candidate(&candidate, self.now)
        {
            self.on_voted(&candidate.block, record);
        }
    }

    /// A candidate that won without this validator's vote need not be fetched.
    pub(super) fn keep_winning_candidate(&mut self, winner: &Vote) {
        let lottery = self.turn.recovery.as_ref().map(|recovery| &recovery.lottery);
        if let Some(block) = lottery.and_then(|lottery| lottery.block(&winner.block)) {
            self.chain.insert(block);
        }
    }
}
