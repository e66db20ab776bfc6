//! Stops block time, so that no deadline passes and no transfer can be proven expired.
//!
//! As leader it dates each block one microsecond after its parent. It proposes so often that the
//! voters are always waiting for a commit, and each commit comes in time.

use std::time::Duration;

use tidewater_ordering::Message::Proposal;
use tidewater_protocol::ValidatorIndex;
use tidewater_scenario::FaultKind::FreezeTime as KIND;
use tidewater_validator::{Machine, Message};

use super::regent::{BLOCK_INTERVAL, Regent};
use super::{Heed, Outgoing, Tactic};
use crate::attacker::Attacker;

#[derive(Default)]
pub struct FreezeTime {
    regent: Regent,
}

impl Tactic for FreezeTime {
    fn hear(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        message: &mut Message,
    ) -> Heed {
        self.regent.hear(attacker, from, message)
    }

    fn say(&mut self, attacker: &mut Attacker, outgoing: &mut Outgoing) {
        self.regent.say(attacker, KIND, outgoing);
    }

    fn strike(&mut self, attacker: &mut Attacker, honest: &dyn Machine) -> Option<Duration> {
        self.regent.enter(attacker, honest.status().ordering.round);
        if let Some(proposal) = self.regent.propose_backdated(attacker) {
            attacker.send(attacker.everyone(), Message::Ordering(Proposal(proposal)));
            attacker.count(KIND, "blocks dated back");
        }
        Some(BLOCK_INTERVAL)
    }
}
