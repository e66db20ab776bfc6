//! Begins like `stall-closely`, and then makes each election last as long as it can without a commit.
//!
//! A colluder's candidate carries what it owes, and is shown late to just enough honest voters. The
//! colluders complete its QC at the last moment, for all but one honest validator. That one times
//! out, so the others wait in vain for its commit vote. If an honest candidate wins, the colluders
//! time out and complain, so that it gets the shortest limits and one hasty validator deposes it.

use std::time::Duration;

use tidewater_ordering::Message::{CommitVote, Complaint, Proposal, Timeout, Vote};
use tidewater_protocol::{Rank, Round, ValidatorIndex};
use tidewater_scenario::FaultKind;
use tidewater_validator::{Machine, Message};

use super::stall::{self, Stall};
use super::{Heed, Outgoing, Tactic, hide_certificates};
use crate::liar::Liar;

/// How late the colluders vote, from well within the time for a QC to the very end of it.
const VOTE_DELAYS_MS: [u64; 3] = [230, 300, 370];

pub struct SpoilElections {
    kind: FaultKind,
    stall: Stall,
    /// The last round that began with an election.
    election: Round,
    /// The last round in which it has voted for a candidate.
    voted: Round,
}

impl Tactic for SpoilElections {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        match &*message {
            Message::Ordering(Proposal(proposal)) if proposal.ticket.is_some() => {
                self.election = self.election.max(proposal.block.header().round);
            }
            // With its own commit vote the honest machine would commit, and hand out receipts.
            Message::Ordering(CommitVote(vote)) if vote.statement.0.round == self.election => {
                return Heed::Swallow;
            }
            _ => {}
        }
        self.stall.hear(liar, from, message)
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        hide_certificates(outgoing);
        match &outgoing.message {
            Message::Ordering(Proposal(proposal)) if proposal.ticket.is_some() => {
                self.election = proposal.block.header().round;
                outgoing.confine(&liar.circle(self.election.0, liar.fewest_honest()));
                let to = std::mem::take(&mut outgoing.to);
                liar.send_after(stall::CLOSE.ticket_delay, to, outgoing.message.clone());
            }
            Message::Ordering(Proposal(proposal))
                if proposal.block.header().round == self.election =>
            {
                outgoing.to.clear();
            }
            Message::Ordering(Vote(vote))
                if vote.statement.block.round == self.election && self.voted < self.election =>
            {
                self.voted = self.election;
                if liar.colludes_with(vote.statement.next_proposer) {
                    self.vote_late(liar, outgoing);
                } else {
                    outgoing.to.clear();
                    self.dissent(liar);
                }
            }
            _ => self.stall.say(liar, outgoing),
        }
    }

    fn strike(&mut self, liar: &mut Liar, honest: &dyn Machine) -> Option<Duration> {
        self.stall.strike(liar, honest)
    }
}

impl SpoilElections {
    pub fn counted_as(kind: FaultKind) -> Self {
        let stall = Stall::new(stall::CLOSE.named(kind));
        Self { kind, stall, election: Round(0), voted: Round(0) }
    }

    fn vote_late(&self, liar: &mut Liar, outgoing: &mut Outgoing) {
        let delay_ms = VOTE_DELAYS_MS[liar.agreed_choice(0, VOTE_DELAYS_MS.len())];
        outgoing.confine(&liar.circle(self.election.0, liar.honest_count().saturating_sub(1)));
        let to = std::mem::take(&mut outgoing.to);
        liar.send_after(Duration::from_millis(delay_ms), to, outgoing.message.clone());
        liar.count(self.kind, "votes cast late");
    }

    fn dissent(&self, liar: &mut Liar) {
        let round = self.election;
        let timeout = liar.sign(tidewater_ordering::Timeout { round, highest: Rank::default() });
        let timeout = Timeout { timeout, sync_info: Default::default() };
        for message in [timeout, Complaint(round)] {
            liar.send(liar.everyone(), Message::Ordering(message));
        }
        liar.count(self.kind, "honest winners opposed");
    }
}
