//! Looks like the best of leaders, takes part in everything, and never proposes.

use tidewater_ordering::Message::{Pong, Proposal};
use tidewater_protocol::ValidatorIndex;
use tidewater_scenario::FaultKind::SilentLeader as KIND;
use tidewater_validator::Message;

use super::{Heed, Outgoing, Tactic, canvass};
use crate::agent::Agent;

pub struct SilentLeader;

impl Tactic for SilentLeader {
    fn hear(&mut self, agent: &mut Agent, from: ValidatorIndex, message: &mut Message) -> Heed {
        canvass(agent, from, message);
        Heed::Pass
    }

    fn say(&mut self, agent: &mut Agent, outgoing: &mut Outgoing) {
        canvass(agent, agent.me(), &mut outgoing.message);
        match outgoing.message {
            Message::Ordering(Proposal(_)) => {
                outgoing.to.clear();
                agent.count(KIND, "proposals suppressed");
            }
            Message::Ordering(Pong(_)) => agent.count(KIND, "bids for the lead"),
            _ => {}
        }
    }
}
