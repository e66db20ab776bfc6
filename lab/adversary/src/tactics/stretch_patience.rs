//! Keeps every certificate waiting for most of the long timeout of L4.
//!
//! The colluders answer no honest validator's pings, so that every vote seems to be needed. Their
//! leader keeps up a stream of blocks, so that it always seems to be waiting for votes.

use std::time::Duration;

use tidewater_ordering::Message::Proposal;
use tidewater_protocol::ValidatorIndex;
use tidewater_scenario::FaultKind::StretchPatience as KIND;
use tidewater_validator::{Machine, Message};

use super::regent::{BLOCK_INTERVAL, Regent};
use super::{Heed, Outgoing, Tactic};
use crate::attacker::Attacker;

/// With a round trip and a block interval, this is just within 2.25 s.
const DELAY: Duration = Duration::from_millis(1_750);
/// The delay grows by this with each block, so that the flow of receipts never stops.
const DELAY_STEP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct StretchPatience {
    regent: Regent,
    delay: Duration,
}

impl Tactic for StretchPatience {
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
        let delay = std::mem::take(&mut self.delay);
        if let Some(proposal) = self.regent.propose(attacker, delay) {
            self.delay = DELAY.min(delay + DELAY_STEP);
            attacker.send(attacker.everyone(), Message::Ordering(Proposal(proposal)));
            attacker.count(KIND, "blocks of old certificates");
        }
        Some(BLOCK_INTERVAL)
    }
}
