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

use super::{Heed, Outgoing, Tactic, bid_for_lead, hide_certificates};
use crate::liar::Liar;

const INTERVAL: Duration = Duration::from_millis(100);

pub struct CancelKeys;

impl Tactic for CancelKeys {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        bid_for_lead(liar, from, message);
        Heed::Pass
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        hide_certificates(outgoing);
        bid_for_lead(liar, liar.me(), &mut outgoing.message);
        match outgoing.message {
            Message::Ordering(
                ordering::Message::Timeout { .. } | ordering::Message::Proposal(_),
            ) => outgoing.to.clear(),
            Message::Ordering(ordering::Message::Pong(_)) => liar.count(KIND, "bids for the lead"),
            _ => {}
        }
    }

    fn strike(&mut self, liar: &mut Liar, honest: &dyn Machine) -> Option<Duration> {
        let status = honest.status().ordering;
        if status.leader.is_some_and(|leader| liar.colludes_with(leader)) {
            let timeout = liar.sign(Timeout { round: status.round, highest: Rank::default() });
            let message = ordering::Message::Timeout { timeout, sync_info: Default::default() };
            // The leader's own timeout sets the honest ones off, so it comes after its friends'.
            let delay = INTERVAL * if status.leader == Some(liar.me()) { 4 } else { 0 };
            liar.send_after(delay, liar.everyone(), Message::Ordering(message));
            liar.count(KIND, "timeouts that cancel");
        }
        Some(INTERVAL)
    }
}
