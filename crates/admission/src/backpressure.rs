//! Backpressure on clients that are being refused for lack of capacity.
//!
//! To read a transfer and refuse it costs a good part of what accepting it does, and its client
//! sends it again. Left alone, such retries take the CPU from the transfers that were accepted, so
//! that still more are refused. So a validator refuses only so many a second. Clients share that
//! rate equally, and whoever is over its share is not read for a while.

use std::time::Duration;

use hashbrown::HashMap;
use tidewater_protocol::Uptime;
use tidewater_validator::ClientId;

/// So much of a client's share may be used at once.
const BURST: Duration = Duration::from_millis(250);
/// Whatever is owed beyond this is forgiven, so that a client soon finds out that there is room again.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub(crate) struct Backpressure {
    refusals_per_s: f64,
    /// When each client that was lately refused will have paid for that.
    paid_at: HashMap<ClientId, Uptime>,
}

impl Backpressure {
    pub fn new(refusals_per_s: f64) -> Self {
        Self { refusals_per_s, paid_at: HashMap::new() }
    }

    pub fn charge(&mut self, now: Uptime, client: ClientId, refusals: usize) {
        if refusals == 0 {
            return;
        }
        let owed_from = self.paid_at.remove(&client).unwrap_or_default().max(now - BURST);
        let share_per_s = self.refusals_per_s / (self.paid_at.len() + 1) as f64;
        let cost = Duration::from_secs_f64(refusals as f64 / share_per_s);
        self.paid_at.insert(client, (owed_from + cost).min(now + LONGEST_WAIT));
    }

    /// How long the client's next request is to stay unread.
    pub fn wait_of(&self, now: Uptime, client: ClientId) -> Duration {
        self.paid_at.get(&client).map_or(Duration::ZERO, |it| it.since(now).min(LONGEST_WAIT))
    }

    /// Forgets the clients that owe nothing, and debts from before the clock was set back.
    pub fn sweep(&mut self, now: Uptime) {
        self.paid_at.retain(|_, paid_at| (now - BURST..=now + LONGEST_WAIT).contains(paid_at));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::START_UPTIME;

    use super::*;

    #[test]
    fn clients_share_the_refusals_and_only_one_that_is_over_its_share_waits() {
        let (mut backpressure, [modest, greedy]) =
            (Backpressure::new(1_000.0), [1, 2].map(ClientId));
        backpressure.charge(START_UPTIME, modest, 100);
        backpressure.charge(START_UPTIME, greedy, 250);
        assert_eq!(backpressure.wait_of(START_UPTIME, modest), Duration::ZERO);
        assert_eq!(backpressure.wait_of(START_UPTIME, greedy), Duration::from_millis(500) - BURST);

        backpressure.charge(START_UPTIME, greedy, 1_000_000);
        assert_eq!(backpressure.wait_of(START_UPTIME, greedy), LONGEST_WAIT);
        backpressure.sweep(START_UPTIME + 2 * LONGEST_WAIT);
        assert!(backpressure.paid_at.is_empty());
    }
}
