//! Looks like the best of leaders, takes part in everything, and never proposes.

use tidewater_ordering::Message::{Pong, Proposal};
use tidewater_protocol::ValidatorIndex;
use tidewater_scenario::FaultKind::SilentLeader as KIND;
use tidewater_validator::Message;

use super::{Heed, Outgoing, Tactic, canvass};
use crate::attacker::Attacker;

pub struct SilentLeader;

impl Tactic for SilentLeader {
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
        match outgoing.message {
            Message::Ordering(Proposal(_)) => {
                outgoing.to.clear();
                attacker.count(KIND, "proposals suppressed");
            }
            Message::Ordering(Pong(_)) => attacker.count(KIND, "bids for the lead"),
            _ => {}
        }
    }
}
