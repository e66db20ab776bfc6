//! Keeps all receipts back for as long as it can.
//!
//! The colluders answer no pings and cast no votes, so that every honest vote is needed. Whichever
//! of them leads, or wins an election, makes empty blocks until the waiting certificates are nearly
//! overdue. Then it proposes those, but gives one honest voter a rival block, so that the others
//! wait for a commit that cannot come.

use std::time::Duration;

use tidewater_ordering::Message::{CommitVote, Proposal, Timeout, Vote};
use tidewater_protocol::{Block, BlockHeader, Rank, Round, ValidatorIndex};
use tidewater_scenario::FaultKind;
use tidewater_validator::{Machine, Message};

use super::proposer::{BLOCK_INTERVAL, Proposer};
use super::{Heed, Outgoing, Tactic};
use crate::liar::Liar;

/// How much of each limit the liars dare to use.
#[derive(Clone, Copy)]
pub struct Daring {
    kind: FaultKind,
    /// How long a winner keeps certificates out, and how long the leader that begins the stall.
    winners_hold: Duration,
    first_hold: Duration,
    /// How late a ticket is shown.
    pub ticket_delay: Duration,
}

impl Daring {
    /// The same timing, counted as another kind of fault.
    pub const fn named(self, kind: FaultKind) -> Self {
        Self { kind, ..self }
    }
}

/// Counts on the long timeout for certificates that are kept out.
pub const BOLD: Daring = Daring {
    kind: FaultKind::Stall,
    winners_hold: Duration::from_millis(300),
    first_hold: Duration::from_millis(1_900),
    ticket_delay: Duration::ZERO,
};
/// Counts on none. The first leader has until the author's timeout has run out, and then everyone's.
pub const CLOSE: Daring = Daring {
    kind: FaultKind::StallClosely,
    winners_hold: Duration::from_millis(550),
    first_hold: Duration::from_millis(1_300),
    ticket_delay: Duration::from_millis(220),
};
/// The same, but the one voter's block is invalid, so that it casts no vote which others could see.
pub const MISLEADING: Daring = CLOSE.named(FaultKind::MisleadOne);
/// Draws no complaint, so that nothing is announced and the next winner owes nothing.
pub const UNNOTICED: Daring = Daring {
    kind: FaultKind::StrandOne,
    winners_hold: CLOSE.winners_hold,
    first_hold: CLOSE.winners_hold,
    ticket_delay: Duration::ZERO,
};
/// Whether that block breaks a rule, and whether its signature is false.
const FLAWS: [(bool, bool); 3] = [(true, false), (false, true), (true, true)];
/// In a smaller committee, the first leader holds certificates back no longer than a winner.
const LEAST_SIZE_FOR_LONGER_HOLD: usize = 29;

pub struct Stall {
    daring: Daring,
    proposer: Proposer,
    /// The last round in which it has done its worst.
    spoiled: Round,
    /// The last round that began with a lottery.
    recovery: Round,
}

impl Tactic for Stall {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        self.proposer.hear(liar, from, message)
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        self.proposer.say(liar, self.daring.kind, outgoing);
        match &outgoing.message {
            Message::Ordering(Proposal(proposal)) if proposal.ticket.is_some() => {
                self.recovery = proposal.block.header().round;
                let to = std::mem::take(&mut outgoing.to);
                liar.send_after(self.daring.ticket_delay, to, outgoing.message.clone());
            }
            Message::Ordering(Vote(_) | CommitVote(_) | Timeout { .. }) => {
                outgoing.to.retain(|&peer| liar.colludes_with(peer));
            }
            _ => {}
        }
    }

    fn strike(&mut self, liar: &mut Liar, honest: &dyn Machine) -> Option<Duration> {
        let round = honest.status().ordering.round;
        self.proposer.enter(liar, round);
        let is_indulged =
            round != self.recovery && liar.committee().size() >= LEAST_SIZE_FOR_LONGER_HOLD;
        let hold = if is_indulged { self.daring.first_hold } else { self.daring.winners_hold };
        let is_due = self.proposer.longest_wait(liar) >= hold;
        match (round <= self.spoiled, self.daring.kind == FaultKind::StrandOne) {
            (true, true) => self.propose(liar, Duration::ZERO),
            (true, false) => {}
            (false, true) if is_due => self.resign_to_one(liar, round),
            (false, false) if is_due => self.split_vote(liar),
            (false, _) => self.propose(liar, Duration::MAX),
        }
        Some(BLOCK_INTERVAL)
    }
}

impl Stall {
    pub fn new(daring: Daring) -> Self {
        Self { daring, proposer: Proposer::default(), spoiled: Round(0), recovery: Round(0) }
    }

    fn propose(&mut self, liar: &mut Liar, least_wait: Duration) {
        if let Some(proposal) = self.proposer.propose(liar, least_wait) {
            liar.send(liar.everyone(), Message::Ordering(Proposal(proposal)));
        }
    }

    /// Shows the leader's timeout to one honest validator, and to the colluders as their cue.
    fn resign_to_one(&mut self, liar: &mut Liar, round: Round) {
        if !self.proposer.reigns() {
            return;
        }
        let timeout = liar.sign(tidewater_ordering::Timeout { round, highest: Rank::default() });
        let message = Message::Ordering(Timeout { timeout, sync_info: Default::default() });
        let mut outgoing = Outgoing { to: liar.everyone(), message };
        outgoing.confine(&liar.circle(round.0, 1));
        liar.send(outgoing.to, outgoing.message);
        liar.count(self.daring.kind, "rounds wasted");
        self.spoiled = round;
    }

    fn split_vote(&mut self, liar: &mut Liar) {
        let Some(proposal) = self.proposer.propose(liar, Duration::ZERO) else { return };
        let header = *proposal.block.header();
        let timestamp = header.timestamp + Duration::from_micros(1);
        let (is_invalid, is_unsigned) = match self.daring.kind {
            FaultKind::MisleadOne => FLAWS[liar.agreed_choice(header.round.0, FLAWS.len())],
            _ => (false, false),
        };
        let draw = header.draw + u64::from(is_invalid);
        let block = Block::new(BlockHeader { timestamp, draw, ..header }, Vec::new());
        let mut rival = liar.swap_block(&proposal, block);
        if is_unsigned {
            rival.signature = proposal.signature;
        }
        let misled_count = (liar.honest_count() + 1).saturating_sub(liar.committee().quorum());
        let mut outgoing =
            Outgoing { to: liar.everyone(), message: Message::Ordering(Proposal(rival)) };
        let others = outgoing.confine(&liar.circle(header.round.0, misled_count));
        liar.send(outgoing.to, outgoing.message);
        liar.send(others, Message::Ordering(Proposal(proposal)));
        liar.count(self.daring.kind, "rounds wasted");
        self.spoiled = header.round;
    }
}
