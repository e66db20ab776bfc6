//! The networks, machines, limits and loads that widenings choose. P6 calls them all stable.

use std::time::Duration;

use rand::RngExt;
use tidewater_protocol::Parameters;
use tidewater_scenario::FaultKind::{ClockSkew, SlowDisk};
use tidewater_scenario::{Fault, Who};
use tidewater_storage::Options;

use super::super::Scenario;
use super::super::drawn::{Draw, pick};

/// With the jitter, this is the longest round trip that P6 allows.
const LONGEST_TRIP_MS: u32 = 346;
const MOST_JITTER_US: u64 = 2_000;

impl Scenario {
    pub(super) fn limit_rate(&mut self, most_per_s: f64) {
        self.workload.rate_per_s = self.workload.rate_per_s.min(most_per_s);
    }

    pub(super) fn use_archive(&mut self, draw: &mut Draw) {
        self.storage = Options {
            kept_segments: *pick(&[1, 2, 4], &mut draw.random),
            segment_bytes: *pick(&[4 << 10, 8 << 10, 16 << 10], &mut draw.random),
            ..Options::tiny()
        };
    }

    pub(super) fn use_odd_limits(&mut self, draw: &mut Draw) {
        let (limits, random) = (&mut self.parameters, &mut draw.random);
        limits.max_clock_skew_ms = *pick(&[250, 1_000, 5_000], random);
        limits.max_batch_lifetime_ms =
            limits.least_batch_lifetime_ms().max(*pick(&[10_000, 30_000, 300_000], random));
        limits.max_deadline_ahead_ms = *pick(&[10_000, 60_000, 600_000], random);
        limits.author_window_batches = *pick(&[16, 16, limits.author_window_batches], random);
    }

    /// The least that genesis may set, and a load that fits.
    pub(super) fn use_odd_intervals(&mut self, draw: &mut Draw) {
        let (old, intervals_ms) = (&self.parameters, [1, 20, 100, 400, 1_000, 2_000]);
        self.parameters = Parameters {
            max_batch_bytes: 1 << 16,
            max_block_certificates: old.max_block_certificates.max(64),
            author_rate_bytes_per_s: 100_000,
            author_window_bytes: 1 << 20,
            author_window_batches: old.author_window_batches.max(16),
            max_batch_lifetime_ms: old.max_batch_lifetime_ms.max(10_000),
            batch_interval_ms: *pick(&intervals_ms, &mut draw.random),
            block_interval_ms: *pick(&intervals_ms, &mut draw.random),
            ..old.clone()
        };
        // That gives the validators' own limits room for batches of this size.
        *self = self.clone().shrunk(1);
        self.limit_rate(10.0);
    }

    pub(super) fn move_apart(&mut self, draw: &mut Draw) {
        const FAR: u32 = LONGEST_TRIP_MS;
        let hosts = self.hosts();
        let choices = pick(&[[FAR; 4], [2, 2, FAR, FAR], [2, 50, 150, FAR]], &mut draw.random);
        let mut trips = vec![vec![2; hosts]; hosts];
        for (one, other) in (0..hosts).flat_map(|one| (0..one).map(move |other| (one, other))) {
            let trip = *pick(choices, &mut draw.random);
            (trips[one][other], trips[other][one]) = (trip, trip);
        }
        let (names, counts): (Vec<_>, Vec<_>) = (0..hosts).map(|it| (format!("r{it}"), 1)).unzip();
        let text =
            format!("regions = {names:?}\nvalidators = {counts:?}\nround_trip_ms = {trips:?}");
        self.wan = text.parse().expect("it is a network file");
        self.hardware.jitter_us = self.hardware.jitter_us.min(MOST_JITTER_US);
    }

    pub(super) fn add_clock_offsets(&mut self, draw: &mut Draw) {
        let most_ms = f64::from(self.parameters.max_clock_skew_ms / 2 - 5);
        for validator in 0..self.validators as u16 {
            let amount = Some(*pick(&[-most_ms, most_ms], &mut draw.random));
            let offset = Fault::new(ClockSkew, Who::Listed(vec![validator]), 0.0, None);
            self.faults.faults.push(Fault { amount, ..offset });
        }
    }

    pub(super) fn add_slow_syncs(&mut self, draw: &mut Draw) {
        let slow = Fault::new(SlowDisk, Who::Listed(draw.some(self.validators)), 0.0, None);
        self.faults.faults.push(Fault { amount: Some(100.0), ..slow });
    }

    /// A transfer stands only for itself here, so the load is one that such hosts can carry.
    pub(super) fn on_small_hosts(mut self, draw: &mut Draw) -> Self {
        let cores = draw.random.random_range(1..=2);
        let (suited, limits) =
            (Parameters::for_machines(self.validators, cores as f64), &mut self.parameters);
        limits.batch_interval_ms = limits.batch_interval_ms.max(suited.batch_interval_ms);
        limits.block_interval_ms = limits.block_interval_ms.max(suited.block_interval_ms);
        self.weight = 1;
        self.on_hosts(cores).with_link_rate(*pick(&[2_500_000, 12_500_000], &mut draw.random))
    }

    pub(super) fn use_long_join_lead(&mut self, draw: &mut Draw) {
        self.validator.join_lead = Duration::from_secs(*pick(&[20, 60], &mut draw.random));
    }

    pub(super) fn idle(&mut self, draw: &mut Draw) {
        self.workload.rate_per_s = *pick(&[0.1, 0.5], &mut draw.random);
    }

    /// Simple clients try their own validator first, and they wait long enough for a far one.
    pub(super) fn prepare_tail(&mut self) {
        (self.uses_sdk, self.workload.hot_spot) = (false, None);
        self.client_patience = Duration::from_secs(3);
        self.limit_rate(10.0);
    }
}
