//! How much each client has lately had accepted, compared with the others (D2).
//!
//! A queue short enough to keep the wait short has fewer places than there are
//! clients, so who holds a place says little. This remembers who has had them.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::Uptime;

use crate::ClientId;

const HALF_LIFE: Duration = Duration::from_secs(2);

/// A client with less than this is forgotten, so one that sent a single transfer is soon forgotten.
const MIN_BYTES: u64 = 100;

/// Being refused is free, so it must not buy a place in memory without limit.
const MAX_REFUSED_CLIENTS: usize = 16_384;

#[derive(Default)]
pub(super) struct RecentUse {
    bytes: BTreeMap<ClientId, u64>,
    total_bytes: u64,
    halved_at: Uptime,
}

impl RecentUse {
    /// How much longer a queue this client may join than the busiest could, as a multiple of the
    /// usual length: 1.5 for one that has had nothing, and 0 for one that has had far more than the
    /// mean. Under overload the queue stays at the length where the busiest are refused, and
    /// everyone who has had less gets in.
    pub fn favour(&self, client: ClientId) -> f64 {
        let own_bytes = self.bytes.get(&client).copied().unwrap_or(0);
        let over_mean =
            (own_bytes * self.bytes.len() as u64) as f64 / self.total_bytes.max(1) as f64;
        1.5 / (1.0 + over_mean)
    }

    /// Counts one submission. Refusals raise a client to the mean and no higher: it loses the
    /// favour shown to newcomers, and still cannot be starved by one that gets more than it does.
    pub fn note(&mut self, now: Uptime, client: ClientId, accepted_bytes: u64, was_refused: bool) {
        self.forget(now);
        if accepted_bytes == 0 && (!was_refused || self.bytes.len() >= MAX_REFUSED_CLIENTS) {
            return;
        }
        let mean_bytes = self.total_bytes / self.bytes.len().max(1) as u64;
        let own_bytes = self.bytes.entry(client).or_default();
        let raised_bytes =
            (*own_bytes + accepted_bytes).max(if was_refused { mean_bytes } else { 0 });
        self.total_bytes += raised_bytes - std::mem::replace(own_bytes, raised_bytes);
    }

    fn forget(&mut self, now: Uptime) {
        let halvings = (now.since(self.halved_at).div_duration_f64(HALF_LIFE) as u32).min(63);
        if halvings > 0 {
            self.halved_at = now;
            self.bytes.values_mut().for_each(|bytes| *bytes >>= halvings);
            self.bytes.retain(|_, bytes| *bytes >= MIN_BYTES);
            self.total_bytes = self.bytes.values().sum();
        }
    }
}
