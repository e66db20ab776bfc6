//! Helps to bring a handover about, and falls silent when it is needed.
//!
//! It declares itself ready and its history whole, like any other. It never signs the handover,
//! and says nothing in any epoch that it is a member of later.

use std::time::Duration;

use tidewater_scenario::FaultKind::DeclareAndVanish as KIND;
use tidewater_validator::{HandoverMessage, Machine, Message};

use super::{Outgoing, Tactic};
use crate::liar::Liar;

#[derive(Default)]
pub struct DeclareAndVanish {
    has_vanished: bool,
}

impl Tactic for DeclareAndVanish {
    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        self.has_vanished |=
            matches!(outgoing.message, Message::Handover(HandoverMessage::Share(_)));
        if self.has_vanished {
            outgoing.to.clear();
            liar.count(KIND, "messages kept back");
        }
    }

    fn strike(&mut self, liar: &mut Liar, _: &dyn Machine) -> Option<Duration> {
        let committee = liar.committee();
        self.has_vanished = committee.epoch().0 > 0 && committee.contains(liar.me());
        None
    }
}
