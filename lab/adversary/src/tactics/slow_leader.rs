//! Keeps the lead among the liars, and proposes at the last moment.

use std::time::Duration;

use tidewater_ordering::Message::{Pong, Proposal};
use tidewater_ordering::{self as ordering};
use tidewater_protocol::ValidatorIndex;
use tidewater_scenario::FaultKind::SlowLeader as KIND;
use tidewater_validator::{Machine, Message};

use super::{Heed, Outgoing, Tactic, bid_for_lead};
use crate::liar::Liar;

/// How much of the others' timeout a run's liars use up: from sure to be tolerated, to not.
const DARING: [f64; 4] = [0.4, 0.6, 0.8, 0.95];

#[derive(Default)]
pub struct SlowLeader {
    timeout: Duration,
}

impl Tactic for SlowLeader {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        bid_for_lead(liar, from, message);
        Heed::Pass
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        bid_for_lead(liar, liar.me(), &mut outgoing.message);
        match &outgoing.message {
            Message::Ordering(Proposal(proposal)) => {
                let window = ordering::Config::default().election_window;
                let limit = if proposal.ticket.is_some() { window } else { self.timeout };
                let delay = limit.mul_f64(DARING[liar.agreed_choice(0, DARING.len())]);
                liar.send_after(delay, std::mem::take(&mut outgoing.to), outgoing.message.clone());
                liar.count(KIND, "proposals delayed");
            }
            Message::Ordering(Pong(_)) => liar.count(KIND, "bids for the lead"),
            _ => {}
        }
    }

    /// The honest machine's own timeout is the best guess at everyone else's.
    fn strike(&mut self, _: &mut Liar, honest: &dyn Machine) -> Option<Duration> {
        self.timeout = honest.status().ordering.leader_timeout;
        Some(Duration::from_secs(1))
    }
}
