//! Helps to bring a handover about, and falls silent when it is needed.
//!
//! It declares itself ready and its history whole, like any other. It never signs the handover,
//! and says nothing in any epoch that it is a member of later.

use std::time::Duration;

use tidewater_scenario::FaultKind::DeclareAndVanish as KIND;
use tidewater_validator::{HandoverMessage, Machine, Message};

use super::{Outgoing, Tactic};
use crate::attacker::Attacker;

#[derive(Default)]
pub struct DeclareAndVanish {
    has_vanished: bool,
}

impl Tactic for DeclareAndVanish {
    fn say(&mut self, attacker: &mut Attacker, outgoing: &mut Outgoing) {
        self.has_vanished |=
            matches!(outgoing.message, Message::Handover(HandoverMessage::Share(_)));
        if self.has_vanished {
            outgoing.to.clear();
            attacker.count(KIND, "messages kept back");
        }
    }

    fn strike(&mut self, attacker: &mut Attacker, _: &dyn Machine) -> Option<Duration> {
        let committee = attacker.committee();
        self.has_vanished = committee.epoch().0 > 0 && committee.contains(attacker.me());
        None
    }
}
