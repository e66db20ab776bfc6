//! A disk with a limited bandwidth, which syncs share with chunks, cuts and the archive.

use std::time::Duration;

use tidewater_protocol::{Timestamp, ValidatorIndex};

use crate::Scenario;

/// What that upkeep read and wrote on real hosts for each byte that was executed.
const UPKEEP_BYTES_PER_BYTE: f64 = 5.5;
/// The most of it that is ahead of a sync, and the most that execution may be ahead of it (E13).
const QUEUED_BYTES: f64 = 32e6;
const UNFINISHED_BYTES: f64 = 250e6 * UPKEEP_BYTES_PER_BYTE;

pub struct Disk {
    bytes_per_s: f64,
    /// When all is done, and when the log would be if it were alone.
    free_at: Timestamp,
    logged_at: Timestamp,
}

impl Disk {
    /// `None` if the host's disk has no limit.
    pub fn new(scenario: &Scenario, host: ValidatorIndex) -> Option<Self> {
        let is_starved = |_: &f64| scenario.starved_hosts().contains(&host.0);
        let bytes_per_s = scenario.hardware.thin_disk_bytes_per_s.filter(is_starved)?;
        Some(Self { bytes_per_s, free_at: Timestamp(0), logged_at: Timestamp(0) })
    }

    pub fn on_logged(&mut self, now: Timestamp, size_bytes: f64) {
        self.free_at = self.free_at.max(now) + self.time_for(size_bytes);
        self.logged_at = self.logged_at.max(now) + self.time_for(size_bytes);
    }

    pub fn on_executed(&mut self, now: Timestamp, size_bytes: f64) {
        self.free_at = self.free_at.max(now) + self.time_for(UPKEEP_BYTES_PER_BYTE * size_bytes);
    }

    pub fn sync_time(&self, now: Timestamp) -> Duration {
        self.free_at.since(now).min(self.logged_at.since(now) + self.time_for(QUEUED_BYTES))
    }

    pub fn executes_from(&self) -> Timestamp {
        self.free_at - self.time_for(UNFINISHED_BYTES)
    }

    fn time_for(&self, size_bytes: f64) -> Duration {
        Duration::from_secs_f64(size_bytes / self.bytes_per_s)
    }
}
