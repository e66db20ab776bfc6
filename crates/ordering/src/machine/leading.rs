//! Proposing blocks as the leader (L2), and handing over the lead (L3).

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Block, BlockHeader, Recipients, SignerSet, Timestamp, ValidatorIndex, Vote,
};

use super::Ordering;
use crate::succession::Contender;
use crate::{Action, Message, Proposal};

/// How far a leader may run ahead of its votes.
pub(super) const MAX_UNCERTIFIED: u64 = 16;
/// How far it may run ahead of its commits.
pub(super) const MAX_UNPROVEN: u64 = 2 * MAX_UNCERTIFIED;
/// Closing a round stalls the pipeline, so it is done at most once in this many block intervals,
/// or in the shortest tenure: whoever has just started must not wait long at a slow pace.
const MIN_ROUND_BLOCKS: u32 = 20;
/// A badly placed leader stays this long, so that noisy measurements cannot keep the lead moving.
const MIN_TENURE: Duration = Duration::from_secs(2);

impl Ordering {
    pub(super) fn lead(&mut self) {
        let tip = self.tip();
        if !self.may_propose_on(&tip) {
            return;
        }
        let (interval, last) = (self.timing.block_interval(), self.turn.proposed_at);
        if last.is_some_and(|last| !self.is_due(last + interval)) {
            return;
        }
        let is_idle_due = last.is_none_or(|last| self.is_due(last + self.timing.idle_interval()));
        let is_closing_due = self.is_closing_due();
        if !(self.pool.has_waiting() || is_idle_due || is_closing_due) {
            return;
        }
        // Batches need not wait for a leader whose clock is a little behind their authors'.
        let horizon = self.now + self.committee.parameters().max_clock_skew() / 2;
        let latest_start = self.pool.latest_start(horizon).unwrap_or_default();
        let timestamp = self.timestamp_after(&tip).max(latest_start);
        let certificates = self.pool.select(timestamp, self.block_capacity());
        if certificates.is_empty() && !is_idle_due && !is_closing_due {
            self.wake_after(interval);
            return;
        }
        let header = BlockHeader {
            round: self.turn.round,
            height: tip.block.height.next(),
            parent: tip.block.digest,
            timestamp,
            proposer: self.me,
            successor: self.successor(is_closing_due),
            draw: tip.draw,
        };
        self.propose(Arc::new(Block::new(header, certificates)));
    }

    fn may_propose_on(&self, tip: &Vote) -> bool {
        let standing = self.safety.standing();
        let opens_round = tip.block.round < self.turn.round;
        let is_within_window = tip.block.height
            < standing.certified_rank().height + MAX_UNCERTIFIED
            && tip.block.height < standing.committed_rank().height + MAX_UNPROVEN;
        self.turn.leader == Some(self.me)
            && tip.next_proposer == self.me
            && tip.next_round() == self.turn.round
            && self.safety.takes_part_in(self.turn.round)
            && self.chain.tip() == tip.block
            && (opens_round || is_within_window)
    }

    pub(super) fn timestamp_after(&self, parent: &Vote) -> Timestamp {
        self.now.max(parent.timestamp + Duration::from_micros(1))
    }

    /// The proposal needs no sync first: it is not signed, and a leader that restarts
    /// sits out the rest of its round (S6).
    fn propose(&mut self, block: Arc<Block>) {
        let Some(record) = self.safety.vote(&block, self.now) else { return };
        self.chain.insert(&block);
        self.turn.proposed_at = Some(self.now);
        self.wake_after(self.timing.block_interval());
        let standing = self.safety.standing().clone();
        let proposal = Proposal { block: block.clone(), standing, ticket: None };
        self.send(Recipients::All, Message::Proposal(proposal));
        self.on_voted(&block, record);
        self.follow(block.reference()).expect("the block is a child of the tip");
        self.actions.extend([Action::Named(block.certificates().to_vec()), Action::Seen(block)]);
    }

    /// This validator's last proposal, while it leads the round.
    pub(super) fn last_proposal(&self) -> Option<Proposal> {
        let voted = self.turn.proposed_at.and(self.vote_in_round())?.block;
        let block = self.chain.get((voted.height, voted.digest))?.clone();
        let standing = self.safety.standing().clone();
        standing.timed_out.is_none().then_some(Proposal { block, standing, ticket: None })
    }

    /// A validator that has given up on this round, as every one does that has just started,
    /// can vote again only in a later one. So the round is closed for it.
    fn is_closing_due(&mut self) -> bool {
        let earliest = self.earliest_closing();
        !self.is_recovering()
            && (self.has_anyone_given_up() || self.turn.is_closing_asked)
            && self.is_due(earliest)
    }

    fn earliest_closing(&self) -> Timestamp {
        let shortest = (self.timing.block_interval() * MIN_ROUND_BLOCKS).min(MIN_TENURE);
        (self.turn.began_at + shortest).max(self.recovery_closes_from())
    }

    /// Who is to lead the next round, if this one is to close.
    fn successor(&self, is_closing_due: bool) -> Option<ValidatorIndex> {
        let tenure = self.timing.config().tenure;
        if self.is_recovering() || self.now < self.earliest_closing() {
            return None;
        }
        let stay = is_closing_due.then_some(self.me);
        let served = self.now.since(self.succession.leading_since());
        if !self.succession.is_settled(&self.survey, self.now) || served < tenure.min(MIN_TENURE) {
            return stay;
        }
        let mut contenders = self.contenders();
        let count = self.succession.rank(self.me, &mut contenders, self.now);
        let mut well_placed = contenders[..count].iter().map(|&(validator, _)| validator);
        let may_stay = well_placed.clone().any(|validator| validator == self.me)
            || self.succession.is_still_fit(self.reach_as_leader(), &contenders[..count]);
        if served < tenure && may_stay {
            return stay;
        }
        well_placed.find(|&validator| validator != self.me).or(stay)
    }

    /// Everyone who has lately said that it is fit to lead, and has done nothing to belie it.
    fn contenders(&self) -> Vec<Contender> {
        let reach_of = |validator| {
            if validator == self.me {
                return self.reach_as_leader();
            }
            let is_trusted = !self.suspects.banned().contains(validator)
                && !self.accused.contains(validator)
                && !self.timeouts.has_given_up(validator, self.turn.round);
            self.survey.claimed_reach(validator, self.now).filter(|_| is_trusted)
        };
        let members = self.committee.members();
        members.filter_map(|validator| Some((validator, reach_of(validator)?))).collect()
    }

    /// The whole committee: the leader first, then the others in the order in which
    /// this validator would hand over to them.
    pub fn upcoming_leaders(&self) -> Vec<ValidatorIndex> {
        let leader = self.collector.or(self.turn.leader);
        let mut contenders = self.contenders();
        self.succession.rank(leader.unwrap_or(self.me), &mut contenders, self.now);
        let ranked = contenders.into_iter().map(|(validator, _)| validator);
        let mut listed = SignerSet::default();
        let everyone = leader.into_iter().chain(ranked).chain(self.committee.members());
        everyone.filter(|&validator| listed.insert(validator)).collect()
    }
}
