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
use crate::agent::Agent;

#[derive(Default)]
pub struct FreezeTime {
    regent: Regent,
}

impl Tactic for FreezeTime {
    fn hear(&mut self, agent: &mut Agent, from: ValidatorIndex, message: &mut Message) -> Heed {
        self.regent.hear(agent, from, message)
    }

    fn say(&mut self, agent: &mut Agent, outgoing: &mut Outgoing) {
        self.regent.say(agent, KIND, outgoing);
    }

    fn strike(&mut self, agent: &mut Agent, honest: &dyn Machine) -> Option<Duration> {
        self.regent.enter(agent, honest.status().ordering.round);
        if let Some(proposal) = self.regent.propose_backdated(agent) {
            agent.send(agent.everyone(), Message::Ordering(Proposal(proposal)));
            agent.count(KIND, "blocks dated back");
        }
        Some(BLOCK_INTERVAL)
    }
}
