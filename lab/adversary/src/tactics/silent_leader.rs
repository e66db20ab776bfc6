//! Looks like the best of leaders, takes part in everything, and never proposes.

use tidewater_ordering::Message::{Pong, Proposal};
use tidewater_protocol::ValidatorIndex;
use tidewater_scenario::FaultKind::SilentLeader as KIND;
use tidewater_validator::Message;

use super::{Heed, Outgoing, Tactic, bid_for_lead};
use crate::liar::Liar;

pub struct SilentLeader;

impl Tactic for SilentLeader {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        bid_for_lead(liar, from, message);
        Heed::Pass
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        bid_for_lead(liar, liar.me(), &mut outgoing.message);
        match outgoing.message {
            Message::Ordering(Proposal(_)) => {
                outgoing.to.clear();
                liar.count(KIND, "proposals suppressed");
            }
            Message::Ordering(Pong(_)) => liar.count(KIND, "bids for the lead"),
            _ => {}
        }
    }
}
