//! Everything that decides a run.

mod drawn;
mod situations;
mod twins;

use std::time::Duration;

use tidewater_protocol::Parameters;
use tidewater_scenario::{FaultPlan, Wan, Workload};
use tidewater_storage::Options;

pub use self::situations::Situation;
use self::twins::Twins;

const KELPLINE: &str = include_str!("../../../../networks/kelpline-wan.toml");

/// How long the load goes on after the last fault has begun or ended. Transfers that are stuck
/// then keep waiting, so a stall is seen however long it is.
const AFTERMATH_S: f64 = 4.0;
/// A fault that never ends is given longer to do harm.
const SIEGE_S: f64 = 12.0;

/// One run, down to its last coincidence.
#[derive(Clone)]
pub struct Scenario {
    /// Decides all the luck.
    pub seed: u64,
    /// The size of the committee.
    pub validators: usize,
    /// Where they are.
    pub wan: Wan,
    /// What goes wrong.
    pub faults: FaultPlan,
    /// What clients send.
    pub workload: Workload,
    /// Whether clients also overdraw, mint, race their deadlines and repeat themselves.
    pub has_odd_clients: bool,
    /// How long a client waits for an answer before it asks another validator.
    pub client_patience: Duration,
    /// How often a client tries again after being told "busy", if its deadline allows.
    pub most_busy_retries: u32,
    /// The limits in genesis.
    pub parameters: Parameters,
    /// Every validator's settings.
    pub validator: tidewater_validator::Config,
    pub(crate) twins: Twins,
    pub(crate) hardware: Hardware,
    pub(crate) storage: Options,
    pub(crate) replica: tidewater_replica::Config,
}

/// How fast the machines are.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hardware {
    /// What one machine can send on each lane.
    pub bandwidth_bytes_per_s: u64,
    /// What the slowest and the fastest machine can send of payload, on all lanes together. Other
    /// bytes are left out, since they are not shrunk with the load.
    pub uplink_bytes_per_s: Option<(u64, u64)>,
    /// The most that is added to a frame's way by chance.
    pub jitter_us: u64,
    /// How many frames wait out a partition in buffers, where the others are lost.
    pub most_stalled_frames: usize,
    /// A usual sync.
    pub sync_us: u64,
    /// The most that a job, a read or an execution takes.
    pub work_us: u64,
}

impl Scenario {
    /// A light, even load on the reference network, with the default limits and no fault.
    pub fn calm(validators: usize, seed: u64) -> Self {
        Self {
            seed,
            validators,
            wan: KELPLINE.parse().expect("the reference network is sound"),
            faults: FaultPlan::default(),
            workload: Workload::new(20.0, 10.0, 64, seed),
            has_odd_clients: false,
            client_patience: Duration::from_millis(1500),
            most_busy_retries: u32::MAX,
            parameters: Parameters::for_committee_of(validators),
            validator: tidewater_validator::Config::default(),
            twins: Twins::default(),
            hardware: Hardware {
                bandwidth_bytes_per_s: 1_250_000_000,
                uplink_bytes_per_s: None,
                jitter_us: 500,
                most_stalled_frames: 0,
                sync_us: 1_500,
                work_us: 1_500,
            },
            storage: Options {
                segment_bytes: 256 << 10,
                voting_file_bytes: 64 << 10,
                ..Options::tiny()
            },
            replica: tidewater_replica::Config { snapshot_interval_bytes: 8_000_000 },
        }
    }

    /// Takes these faults, and makes the load last until a while after them.
    pub fn with_faults(mut self, faults: FaultPlan) -> Self {
        let ends =
            faults.faults.iter().map(|it| it.at_s + it.for_s.map_or(SIEGE_S, |s| s + AFTERMATH_S));
        self.workload.seconds = ends.reduce(f64::max).unwrap_or(self.workload.seconds);
        Self { faults, ..self }
    }

    /// Sets what one machine can send on each lane.
    pub fn with_link_rate(mut self, bytes_per_s: u64) -> Self {
        self.hardware.bandwidth_bytes_per_s = bytes_per_s;
        self
    }

    /// Divides every limit that is counted in bytes, so that a light load presses on them as a
    /// heavy one does on the real ones. Transfers keep their size: one stands in for `factor`.
    pub fn shrunk(mut self, factor: u32) -> Self {
        let parameters = &mut self.parameters;
        parameters.max_batch_bytes = (parameters.max_batch_bytes / factor).max(8 << 10);
        let least_bytes = u64::from(parameters.max_batch_bytes);
        let dissemination = &mut self.validator.dissemination;
        for limit_bytes in dissemination.memory_limits() {
            *limit_bytes = (*limit_bytes / u64::from(factor)).max(least_bytes * 8);
        }
        for (limit_bytes, least_batches) in [
            (&mut parameters.author_rate_bytes_per_s, 0),
            (&mut parameters.author_window_bytes, 4),
            (&mut dissemination.serve_bytes_per_s, 16),
            (&mut dissemination.least_read_bytes, 0),
        ] {
            *limit_bytes = (*limit_bytes / u64::from(factor)).max(least_bytes * least_batches);
        }
        self
    }
}

impl std::fmt::Display for Scenario {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { workload, parameters, validator, hardware, replica, twins, faults, .. } = self;
        let regions = self.wan.place(self.validators).regions().len();
        writeln!(out, "{workload:?}\n{parameters:?}\n{validator:?}\n{replica:?}")?;
        writeln!(out, "{hardware:?}, {regions} regions, twins {:?}\n{faults}", twins.validators)
    }
}
