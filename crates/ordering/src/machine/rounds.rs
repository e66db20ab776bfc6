//! The round in progress, which follows from the proofs held (L1).

use std::collections::{BTreeMap, VecDeque};

use tidewater_protocol::{Height, Rank, Round, SignerSet, Timestamp, ValidatorIndex, Vote};

use super::Ordering;
use super::checking::Slot;
use super::recovery::Recovery;
use crate::safety::Safety;

/// All that is forgotten when a round ends.
#[derive(Debug)]
pub(super) struct Turn {
    pub round: Round,
    pub began_at: Timestamp,
    /// Nobody leads a recovery round until one of its candidates is certified.
    pub leader: Option<ValidatorIndex>,
    /// When the leader became known.
    pub led_since: Option<Timestamp>,
    pub recovery: Option<Recovery>,
    /// The leader's blocks, at most one for each height.
    pub slots: BTreeMap<Height, Slot>,

    /// When the leader last showed a sign of life.
    pub progressed_at: Timestamp,
    /// The heights voted for and not yet proven final, and when.
    pub awaiting_commit: VecDeque<(Height, Timestamp)>,
    /// When one of them was last overdue.
    pub held_up_at: Option<Timestamp>,
    /// Whose batches the blocks voted for have named.
    pub authors: SignerSet,
    /// Whether some of this validator's votes have gone to the leader alone.
    pub has_entrusted: bool,
    /// When each validator last complained.
    pub complaints: BTreeMap<ValidatorIndex, Timestamp>,
    /// Since when this validator has known that someone gave up the round.
    pub deserted_since: Option<Timestamp>,
    /// When this validator gave up, or last said so again.
    pub timed_out_at: Option<Timestamp>,

    /// When this validator, as leader, last proposed.
    pub proposed_at: Option<Timestamp>,
    /// Whether a peer has asked for the round to be closed.
    pub is_closing_asked: bool,
}

impl Turn {
    pub fn new(safety: &Safety, now: Timestamp) -> Self {
        Self {
            round: safety.standing().round(),
            began_at: now,
            leader: None,
            led_since: None,
            recovery: None,
            slots: BTreeMap::new(),
            progressed_at: now,
            awaiting_commit: VecDeque::new(),
            held_up_at: None,
            authors: SignerSet::default(),
            has_entrusted: false,
            complaints: BTreeMap::new(),
            deserted_since: None,
            timed_out_at: None,
            proposed_at: None,
            is_closing_asked: false,
        }
    }
}

impl Ordering {
    /// Brings the round and its leader into line with the proofs.
    pub(super) fn enter_round(&mut self) {
        let standing = self.safety.standing();
        let (round, has_failed) = (standing.round(), standing.timed_out.is_some());
        let leader = (!has_failed).then(|| self.safety.certified().next_proposer);
        let (old_round, old_leader) = (self.turn.round, self.turn.leader);
        if round != old_round {
            self.leave_round();
            if !has_failed && leader != old_leader {
                self.succession.on_handover(self.now);
            }
        }
        // A round may be both closed and timed out. Then the timeout counts, whichever came first.
        if has_failed && self.turn.recovery.is_none() {
            let was_watching = self.safety.fence().is_some_and(|fence| old_round > fence);
            let is_to_blame = was_watching && round == old_round.next();
            self.succession.on_failure(old_leader.filter(|_| is_to_blame), self.now);
            if is_to_blame && self.safety.standing().committed_rank().round == old_round {
                self.timing.on_leader_deposed();
            }
            let last_committed = self.safety.standing().committed_rank().round;
            self.timing.on_round_failed(round.0.saturating_sub(last_committed.0));
            self.failed_rounds += u64::from(was_watching);
            self.overtime.on_round_failed();
            self.pool.start_over();
            self.turn.progressed_at = self.now;
            self.turn.recovery = Some(Recovery::new(self.now));
        }
        self.turn.leader = leader;
        self.turn.led_since = leader.map(|_| self.turn.led_since.unwrap_or(self.now));
    }

    fn leave_round(&mut self) {
        let old = std::mem::replace(&mut self.turn, Turn::new(&self.safety, self.now));
        let voted = self.safety.rules().last_vote().map(|vote| vote.block.rank());
        let needed = self.safety.standing().certified_rank().max(voted.unwrap_or_default());
        let blocks = old.slots.values().map(|slot| &slot.block);
        for unneeded in blocks.filter(|block| block.reference().rank() > needed) {
            self.chain.remove(unneeded);
        }
        self.forget_wants();
        self.timeouts.forget_before(self.turn.round);
        let stale = Rank { round: self.turn.round - 3, height: Height(0) };
        self.votes.forget_up_to(stale);
        self.commit_votes.forget_up_to(stale);
    }

    /// The block that the next one should extend: the highest certified, or a later one
    /// that this validator has voted for in this round.
    pub(super) fn tip(&self) -> Vote {
        let certified = self.safety.certified();
        let is_later = |vote: &Vote| vote.block.rank() > certified.block.rank();
        self.vote_in_round().filter(is_later).unwrap_or(certified)
    }

    /// This validator's last vote, if it was cast in this round.
    pub(super) fn vote_in_round(&self) -> Option<Vote> {
        self.safety.rules().last_vote().filter(|vote| vote.block.round == self.turn.round)
    }

    /// Whether this validator has given up a round and seen no later block proven final.
    pub(super) fn is_recovering(&self) -> bool {
        self.safety.standing().committed_rank().round <= self.safety.rules().given_up()
    }
}
