//! A disk with a limited bandwidth. It serves in order, so syncs wait for what was given it before.

use std::time::Duration;

use tidewater_protocol::{Timestamp, ValidatorIndex};

use crate::Scenario;

/// What chunks, cuts and the archive read and wrote on real hosts for each byte that was executed.
pub const UPKEEP_BYTES_PER_BYTE: f64 = 5.5;

pub struct Disk {
    bytes_per_s: Option<f64>,
    free_at: Timestamp,
}

impl Disk {
    pub fn new(scenario: &Scenario, host: ValidatorIndex) -> Self {
        let is_starved = |_: &f64| scenario.starved_hosts().contains(&host.0);
        let bytes_per_s = scenario.hardware.thin_disk_bytes_per_s.filter(is_starved);
        Self { bytes_per_s, free_at: Timestamp(0) }
    }

    pub fn carry(&mut self, now: Timestamp, size_bytes: f64) {
        if let Some(bytes_per_s) = self.bytes_per_s {
            self.free_at =
                self.free_at.max(now) + Duration::from_secs_f64(size_bytes / bytes_per_s);
        }
    }

    pub fn queue(&self, now: Timestamp) -> Duration {
        self.free_at.since(now)
    }
}
