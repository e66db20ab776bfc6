//! Keeps every certificate waiting for most of the long timeout of L4.
//!
//! The colluders answer no honest validator's pings, so that every vote seems to be needed. Their
//! leader keeps up a stream of blocks, so that it always seems to be waiting for votes.

use std::time::Duration;

use tidewater_ordering::Message::Proposal;
use tidewater_protocol::ValidatorIndex;
use tidewater_scenario::FaultKind::StretchPatience as KIND;
use tidewater_validator::{Machine, Message};

use super::proposer::{BLOCK_INTERVAL, Proposer};
use super::{Heed, Outgoing, Tactic};
use crate::liar::Liar;

/// With a round trip and a block interval, this is just within 2.25 s.
const DELAY: Duration = Duration::from_millis(1_750);
/// The delay grows by this with each block, so that the flow of receipts never stops.
const DELAY_STEP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct StretchPatience {
    proposer: Proposer,
    delay: Duration,
}

impl Tactic for StretchPatience {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        self.proposer.hear(liar, from, message)
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        self.proposer.say(liar, KIND, outgoing);
    }

    fn strike(&mut self, liar: &mut Liar, honest: &dyn Machine) -> Option<Duration> {
        self.proposer.enter(liar, honest.status().ordering.round);
        let delay = std::mem::take(&mut self.delay);
        if let Some(proposal) = self.proposer.propose(liar, delay) {
            self.delay = DELAY.min(delay + DELAY_STEP);
            liar.send(liar.everyone(), Message::Ordering(Proposal(proposal)));
            liar.count(KIND, "blocks of old certificates");
        }
        Some(BLOCK_INTERVAL)
    }
}
