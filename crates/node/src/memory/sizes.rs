//! The limits that depend on how much memory there is.

use std::num::NonZeroUsize;

use tidewater_admission::Limits;
use tidewater_protocol::{Configuration, Lane};
use tidewater_validator::DisseminationConfig;

use crate::NodeConfig;

const MIB: usize = 1 << 20;
/// No queue shrinks below this part of its full size.
const MIN_PART: f64 = 0.25;
/// Six seconds at the target rate. Only a backlog fills it (`journal/history-off-the-hot-path.md`).
const CACHE_BYTES: usize = 1024 * MIB;
/// What the caches of one host's validators may take together. The more validators share a host,
/// the less traffic it carries, and the less each needs.
const HOST_CACHE_BYTES: usize = 2048 * MIB;
/// Batches are received on a thread for each core, up to this many. The kernel shares busy cores out
/// by thread, so a single one got too little on a starved host (`journal/a-starved-members-intake.md`).
const MOST_BATCH_THREADS: usize = 4;

#[derive(Clone, Debug)]
pub(crate) struct Sizes {
    /// Recent batches, kept to spare the disk.
    pub(crate) cache_bytes: usize,
    pub(crate) dissemination: DisseminationConfig,
    /// For each peer, in the order of `Lane::ALL`.
    pub(crate) lanes: [LaneSizes; 3],
    pub(crate) batch_threads: NonZeroUsize,
    pub(crate) admission: Limits,
    pub(crate) client_connections: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct LaneSizes {
    pub(crate) outbox_bytes: usize,
    pub(crate) intake_bytes: usize,
}

impl Sizes {
    /// From the smallest sizes at a `generosity` of 0, with no cache at all, to the full ones at 1.
    pub(super) fn new(generosity: f64, config: &NodeConfig, configuration: &Configuration) -> Self {
        let part = MIN_PART + (1.0 - MIN_PART) * generosity;
        let cut = |full: usize| (full as f64 * part).ceil() as usize;
        let sharers = config.resources.validators_on_machine.max(1);
        let cache_bytes = (HOST_CACHE_BYTES / sharers).clamp(CACHE_BYTES / 32, CACHE_BYTES);
        let Limits { queue_bytes, waiting_transfers, group_transfers } = Limits::default();
        let cores = config.resources.planned_cores();
        let mut dissemination = DisseminationConfig::default().for_cores(cores);
        for limit_bytes in dissemination.memory_limits() {
            *limit_bytes = cut(*limit_bytes as usize) as u64;
        }
        Self {
            cache_bytes: (cache_bytes as f64 * generosity) as usize,
            dissemination,
            lanes: Lane::ALL.map(|lane| LaneSizes::new(lane, configuration, cut)),
            batch_threads: NonZeroUsize::new(MOST_BATCH_THREADS.min(cores as usize))
                .unwrap_or(NonZeroUsize::MIN),
            admission: Limits {
                queue_bytes: cut(queue_bytes),
                waiting_transfers: cut(waiting_transfers),
                group_transfers,
            },
            client_connections: cut(config.api.max_connections),
        }
    }
}

impl LaneSizes {
    fn new(lane: Lane, configuration: &Configuration, cut: impl Fn(usize) -> usize) -> Self {
        let one_second_bytes = configuration.parameters.author_rate_bytes_per_s as usize;
        let (outbox_bytes, intake_bytes) = match lane {
            Lane::Control => (cut(4 * MIB), MIB),
            // An author that is further ahead of a peer than this offers its batches again later.
            // On the way in, a batch holds its credit only for its check and its sync.
            Lane::Batches => (
                cut(one_second_bytes.clamp(4 * MIB, 64 * MIB)),
                (one_second_bytes / 2).clamp(2 * MIB, 32 * MIB),
            ),
            Lane::Repair => (most_asked_bytes(configuration) + cut(8 * MIB), 8 * MIB),
        };
        Self { outbox_bytes, intake_bytes: cut(intake_bytes) }
    }
}

/// All the batches that a peer with ample memory may ask for at once. An answer that is dropped
/// holds that peer's execution up until it gives up waiting.
fn most_asked_bytes(configuration: &Configuration) -> usize {
    let theirs = DisseminationConfig::default();
    theirs.most_asked_bytes(configuration.validators.len() as u64 - 1).min(theirs.fetch_bytes)
        as usize
}
