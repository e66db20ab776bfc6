//! Keeps the lead among the liars, and proposes at the last moment.

use std::time::Duration;

use tidewater_ordering::Message::{Pong, Proposal};
use tidewater_ordering::{self as ordering};
use tidewater_protocol::ValidatorIndex;
use tidewater_scenario::FaultKind::SlowLeader as KIND;
use tidewater_validator::{Machine, Message};

use super::{Heed, Outgoing, Tactic, canvass};
use crate::attacker::Attacker;

/// How much of the others' patience a run's liars use up: from sure to be tolerated, to not.
const DARING: [f64; 4] = [0.4, 0.6, 0.8, 0.95];

#[derive(Default)]
pub struct SlowLeader {
    patience: Duration,
}

impl Tactic for SlowLeader {
    fn hear(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        message: &mut Message,
    ) -> Heed {
        canvass(attacker, from, message);
        Heed::Pass
    }

    fn say(&mut self, attacker: &mut Attacker, outgoing: &mut Outgoing) {
        canvass(attacker, attacker.me(), &mut outgoing.message);
        match &outgoing.message {
            Message::Ordering(Proposal(proposal)) => {
                let window = ordering::Config::default().election_window;
                let limit = if proposal.ticket.is_some() { window } else { self.patience };
                let delay = limit.mul_f64(DARING[attacker.agreed_choice(0, DARING.len())]);
                attacker.send_after(
                    delay,
                    std::mem::take(&mut outgoing.to),
                    outgoing.message.clone(),
                );
                attacker.count(KIND, "proposals delayed");
            }
            Message::Ordering(Pong(_)) => attacker.count(KIND, "bids for the lead"),
            _ => {}
        }
    }

    /// The honest machine's own patience is the best guess at everyone else's.
    fn strike(&mut self, _: &mut Attacker, honest: &dyn Machine) -> Option<Duration> {
        self.patience = honest.status().ordering.leader_timeout;
        Some(Duration::from_secs(1))
    }
}
