//! Makes one honest validator time out alone, so that the others wait in vain for its vote.
//!
//! The leader keeps certificates out for as long as it dares. Then it shows its own timeout to one
//! honest validator, to which the colluders also complain. It goes on to propose everything in
//! sound blocks, which lack one vote for a QC. So nothing can be held against it.
//!
//! A run's seed picks one of three plans. They differ in how many winners of an election play that
//! again. Later winners play `spoil-elections`, which needs no time as leader.

use std::time::Duration;

use tidewater_ordering::Message::{Complaint, Proposal, Timeout, Vote};
use tidewater_protocol::{Round, ValidatorIndex};
use tidewater_scenario::FaultKind::StrandOne as KIND;
use tidewater_validator::{Machine, Message};

use super::spoil_elections::SpoilElections;
use super::stall::{self, Daring, Stall};
use super::{Heed, Outgoing, Tactic, hide_certificates};
use crate::liar::Liar;

/// The timing, and how many winners in a row strand a voter. A first leader that draws complaints
/// holds certificates back for longer, but they are announced, and the first winner owes them.
const PLANS: [(Daring, u64); 3] =
    [(stall::CLOSE.named(KIND), 0), (stall::UNNOTICED, 1), (stall::UNNOTICED, u64::MAX)];

pub struct StrandOne {
    stall: Stall,
    stranding_winners: u64,
    spoiler: SpoilElections,
    /// The last round that began with an election, and how many elections in a row it ends.
    election: Round,
    elections: u64,
    /// The last round in which anyone has timed out.
    stranded: Round,
}

impl Tactic for StrandOne {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        if self.is_spoiling(message) {
            return self.spoiler.hear(liar, from, message);
        }
        match &*message {
            Message::Ordering(Timeout { timeout, .. })
                if timeout.statement.round > self.stranded =>
            {
                self.stranded = timeout.statement.round;
                if liar.colludes_with(from) {
                    let complaint = Complaint(self.stranded);
                    let victim = liar.circle(self.stranded.0, 1);
                    let to = victim.iter().filter(|&it| !liar.colludes_with(it)).collect();
                    liar.send(to, Message::Ordering(complaint));
                    return Heed::Swallow;
                }
            }
            // With its own vote the honest machine would make the QC, and stand on that block.
            Message::Ordering(Vote(vote)) if vote.statement.block.round == self.stranded => {
                return Heed::Swallow;
            }
            _ => {}
        }
        self.stall.hear(liar, from, message)
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        if self.is_spoiling(&outgoing.message) {
            return self.spoiler.say(liar, outgoing);
        }
        hide_certificates(outgoing);
        self.stall.say(liar, outgoing);
    }

    fn strike(&mut self, liar: &mut Liar, honest: &dyn Machine) -> Option<Duration> {
        self.stall.strike(liar, honest)
    }
}

impl StrandOne {
    pub fn new(seed: u64) -> Self {
        let (daring, stranding_winners) = PLANS[seed as usize % PLANS.len()];
        Self {
            stall: Stall::new(daring),
            stranding_winners,
            spoiler: SpoilElections::counted_as(KIND),
            election: Round(0),
            elections: 0,
            stranded: Round(0),
        }
    }

    /// Takes note of a proposal, and says whether the round is left to the spoiler.
    fn is_spoiling(&mut self, message: &Message) -> bool {
        if let Message::Ordering(Proposal(proposal)) = message
            && let round = proposal.block.header().round
            && round > self.election
        {
            if proposal.ticket.is_some() {
                (self.election, self.elections) = (round, self.elections + 1);
            } else {
                self.elections = 0;
            }
        }
        self.elections > self.stranding_winners
    }
}
