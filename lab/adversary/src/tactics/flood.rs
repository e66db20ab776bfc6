//! Pushes a valid batch of the largest size every 50 ms, whatever anyone answers.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use tidewater_protocol::{Reference, Transfer, TransferOrder, WalletId};
use tidewater_scenario::FaultKind;
use tidewater_validator::Machine;

use super::Tactic;
use crate::agent::Agent;

const INTERVAL: Duration = Duration::from_millis(50);
const BATCH_BYTES: usize = 1_000_000;
const TRANSFER_BYTES: usize = 4000;
/// The rest are repeats. They cost the victims as much, and spare the flooder the signing.
const FRESH_PER_BATCH: usize = 8;

#[derive(Default)]
pub struct Flood {
    transfers: VecDeque<Transfer>,
}

impl Tactic for Flood {
    fn strike(&mut self, agent: &mut Agent, _: &dyn Machine) -> Option<Duration> {
        let batch_bytes = BATCH_BYTES.min(agent.committee().parameters().max_batch_bytes as usize);
        self.transfers.drain(..FRESH_PER_BATCH.min(self.transfers.len()));
        while self.transfers.len() < batch_bytes / TRANSFER_BYTES {
            self.transfers.push_back(ballast(agent));
        }
        agent.publish(agent.seal(&self.transfers));
        agent.count(FaultKind::Flood, "batches pushed");
        Some(INTERVAL)
    }
}

fn ballast(agent: &mut Agent) -> Transfer {
    let mut memo = vec![0; TRANSFER_BYTES - Transfer::MIN_BYTES];
    agent.random.fill(&mut memo[..]);
    let committee = &agent.kit.committee;
    (agent.kit.sign_transfer)(&TransferOrder {
        network: committee.network(),
        payee: WalletId(agent.random.random()),
        currency: committee.currencies()[0].currency,
        amount: 1,
        reference: Reference(agent.random.random()),
        deadline: agent.now + committee.parameters().max_deadline_ahead(),
        memo,
    })
}
