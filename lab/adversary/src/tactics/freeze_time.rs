//! Stops block time, so that no deadline passes and no transfer can be proven expired.
//!
//! As leader it dates each block one microsecond after its parent. It proposes so often that the
//! voters are always waiting for a commit, and each commit comes in time.

use std::time::Duration;

use tidewater_ordering::Message::Proposal;
use tidewater_protocol::ValidatorIndex;
use tidewater_scenario::FaultKind::FreezeTime as KIND;
use tidewater_validator::{Machine, Message};

use super::proposer::{BLOCK_INTERVAL, Proposer};
use super::{Heed, Outgoing, Tactic};
use crate::liar::Liar;

#[derive(Default)]
pub struct FreezeTime {
    proposer: Proposer,
}

impl Tactic for FreezeTime {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        self.proposer.hear(liar, from, message)
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        self.proposer.say(liar, KIND, outgoing);
    }

    fn strike(&mut self, liar: &mut Liar, honest: &dyn Machine) -> Option<Duration> {
        self.proposer.enter(liar, honest.status().ordering.round);
        if let Some(proposal) = self.proposer.propose_backdated(liar) {
            liar.send(liar.everyone(), Message::Ordering(Proposal(proposal)));
            liar.count(KIND, "blocks dated back");
        }
        Some(BLOCK_INTERVAL)
    }
}
