//! Sends timeouts that are each well signed, and whose sum never verifies.
//!
//! The colluders chose keys that add up to zero. They all report a rank that no honest validator
//! reports, so their timeouts are summed apart from the others, and that sum is no signature.
//! They take the lead and give it up, so that a timeout certificate is needed.

use std::time::Duration;

use tidewater_ordering::{self as ordering, Timeout};
use tidewater_protocol::{Rank, ValidatorIndex};
use tidewater_scenario::FaultKind::CancelKeys as KIND;
use tidewater_validator::{Machine, Message};

use super::{Heed, Outgoing, Tactic, canvass, hide_certificates};
use crate::attacker::Attacker;

const INTERVAL: Duration = Duration::from_millis(100);

pub struct CancelKeys;

impl Tactic for CancelKeys {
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
        hide_certificates(outgoing);
        canvass(attacker, attacker.me(), &mut outgoing.message);
        match outgoing.message {
            Message::Ordering(
                ordering::Message::Timeout { .. } | ordering::Message::Proposal(_),
            ) => outgoing.to.clear(),
            Message::Ordering(ordering::Message::Pong(_)) => {
                attacker.count(KIND, "bids for the lead")
            }
            _ => {}
        }
    }

    fn strike(&mut self, attacker: &mut Attacker, honest: &dyn Machine) -> Option<Duration> {
        let status = honest.status().ordering;
        if status.leader.is_some_and(|leader| attacker.colludes_with(leader)) {
            let timeout = attacker.sign(Timeout { round: status.round, highest: Rank::default() });
            let message = ordering::Message::Timeout { timeout, sync_info: Default::default() };
            // The leader's own timeout sets the honest ones off, so it comes after its friends'.
            let delay = INTERVAL * if status.leader == Some(attacker.me()) { 4 } else { 0 };
            attacker.send_after(delay, attacker.everyone(), Message::Ordering(message));
            attacker.count(KIND, "timeouts that cancel");
        }
        Some(INTERVAL)
    }
}
