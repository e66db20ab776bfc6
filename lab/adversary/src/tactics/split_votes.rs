//! Spoils rounds by leaving the honest validators with different views of each.
//!
//! The colluders play every round in one of several ways, all of them the same way. Whenever one
//! of them leads or draws the best ticket, the honest votes fall short of a quorum, and the votes
//! that would complete it are shown to a chosen few or to nobody.

use std::time::Duration;

use tidewater_ordering::Message::{
    Blocks, Bundles, CommitVote, Complaint, Pong, Proposal, SyncInfo, Timeout, Vote,
};
use tidewater_protocol::{Round, ValidatorIndex};
use tidewater_scenario::FaultKind::SplitVotes as KIND;
use tidewater_validator::{Machine, Message};

use super::{Heed, Outgoing, Tactic, bid_for_lead};
use crate::liar::Liar;

#[derive(Default)]
pub struct SplitVotes {
    round: Round,
}

/// How many honest validators are shown each thing.
struct Play {
    proposals: usize,
    votes: usize,
    commit_votes: usize,
}

impl Play {
    fn of(liar: &Liar, round: Round) -> Self {
        let (fewest, half) = (liar.fewest_honest(), liar.honest_count() / 2);
        // In half of all runs they stick to one play, since any one may be the worst.
        let occasion = if liar.agreed_choice(u64::MAX, 2) == 0 { 0 } else { round.0 };
        let (proposals, votes, commit_votes) = match liar.agreed_choice(occasion, 5) {
            // No quorum anywhere.
            0 | 1 => (half, 0, 0),
            // A quorum certificate that one honest validator knows of.
            2 => (fewest, 1, 0),
            // Certified for a few, who commit-vote in vain.
            3 => (fewest, fewest, 0),
            // A commit that one honest validator knows of, while the others time out.
            _ => (fewest, fewest, 1),
        };
        Self { proposals, votes, commit_votes }
    }
}

impl Tactic for SplitVotes {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        bid_for_lead(liar, from, message);
        Heed::Pass
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        bid_for_lead(liar, liar.me(), &mut outgoing.message);
        let Message::Ordering(message) = &mut outgoing.message else { return };
        let round = match &*message {
            Proposal(proposal) => proposal.block.header().round,
            Vote(vote) => vote.statement.block.round,
            CommitVote(vote) => vote.statement.0.round,
            Timeout { timeout, .. } => timeout.statement.round,
            _ => self.round,
        };
        self.round = self.round.max(round);
        let play = Play::of(liar, round);
        let (shown_to, deed) = match message {
            Proposal(_) => (play.proposals, "proposals shown to a few"),
            Vote(_) => (play.votes, "votes withheld"),
            CommitVote(_) => (play.commit_votes, "votes withheld"),
            // With the liars' timeouts a few enter the next round early, and vote too soon.
            Timeout { .. } | Bundles(_) => (play.proposals, "proofs shown to a few"),
            SyncInfo(_) | Blocks(_) => (play.commit_votes, "proofs shown to a few"),
            Pong(pong) => return pong.sync_info = Default::default(),
            _ => return,
        };
        if !outgoing.confine(&liar.circle(round.0, shown_to)).is_empty() {
            liar.count(KIND, deed);
        }
    }

    /// With all the liars complaining, one impatient honest validator ends any round.
    fn strike(&mut self, liar: &mut Liar, honest: &dyn Machine) -> Option<Duration> {
        let status = honest.status().ordering;
        if status.leader.is_some_and(|leader| !liar.colludes_with(leader)) {
            let complaint = Complaint(status.round);
            liar.send(liar.everyone(), Message::Ordering(complaint));
            liar.count(KIND, "false complaints");
        }
        Some(Duration::from_millis(300))
    }
}
