//! Whether most validators are executing blocks well before we do (C5).
//!
//! Our clients get their receipts only when *we* have executed, so a slow machine makes them wait
//! although the network is quick. It serves them best by saying so at once. The measure is relative:
//! when everybody is slow there is nowhere better to go, and nobody is outrun.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Committee, Height, Uptime};

/// How long after most validators we may execute a block before we count as behind (C5). It is more
/// than a client loses by being refused and going to a neighbour.
const MAX_LEAD: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(crate) struct Race {
    /// Blocks that we have not executed, and when most validators had said that they have.
    lost_at: BTreeMap<Height, Uptime>,
    max_lead: Duration,
}

impl Race {
    pub fn new(committee: &Committee) -> Self {
        let factor = committee.parameters().timeout_factor();
        Self { lost_at: BTreeMap::new(), max_lead: MAX_LEAD.mul_f64((factor / 2.0).max(1.0)) }
    }

    pub(super) fn on_most_executed(&mut self, now: Uptime, height: Height) {
        self.lost_at.entry(height).or_insert(now);
    }

    pub(super) fn on_executed(&mut self, height: Height) {
        self.lost_at.remove(&height);
    }

    pub fn is_outrun(&self, now: Uptime) -> bool {
        self.lost_at.values().next().is_some_and(|&since| now.since(since) > self.max_lead)
    }
}
