//! The bounds and timings, worked out from genesis and the committee's size.

use std::time::Duration;

use tidewater_protocol::{
    BatchHeader, CAP_BYTES_PER_TRANSFER, Committee, Epoch, Parameters, Transfer, ValidatorIndex,
};

use crate::Config;

/// Of the rate cap: enough for half the cap over a wide-area network, so a sudden load is not refused.
const INITIAL_WINDOW: Duration = Duration::from_millis(750);
/// No slowdown cuts an author to less than an eighth of its cap, unless its batches stay this large.
const SMALL_BATCH_BYTES: u64 = 64 << 10;
/// About 160 usual transfers a second.
const LEAST_PACE_BYTES_PER_S: u64 = 80_000;

/// No batch is late sooner than this, so an author seals at most two bundles a second (D9).
pub(crate) const LEAST_LATE_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    pub config: Config,
    block_interval: Duration,
    /// The time between one author's batches (D3).
    pub batch_interval: Duration,
    /// The least time between them, even if they are full, so that blocks can carry them (D3).
    pub spacing_for_blocks: Duration,
    /// See [`Parameters::slowdown`].
    pub slowdown: f64,
    /// See [`Parameters::time_for_a_batch`].
    pub time_for_a_batch: Duration,
    pub quorum_round_trip: Duration,
    pub epoch: Epoch,
    /// Beyond the committee, if this validator only follows it.
    pub me: ValidatorIndex,
    pub size: usize,
    pub rate_bytes_per_s: u64,
    pub max_batch_bytes: u64,
    pub window_bytes: u64,
    pub window_batches: u64,
    pub batch_lifetime: Duration,
}

impl Limits {
    pub fn new(committee: &Committee, me: ValidatorIndex, config: Config) -> Self {
        let parameters = committee.parameters();
        let spacing_for_blocks = parameters.batch_spacing_for_blocks(committee.size());
        Self {
            config,
            block_interval: parameters.block_interval(),
            batch_interval: parameters.batch_interval().max(spacing_for_blocks),
            spacing_for_blocks,
            slowdown: parameters.slowdown(committee.size()),
            time_for_a_batch: parameters.time_for_a_batch(committee.size()),
            quorum_round_trip: Duration::ZERO,
            epoch: committee.epoch(),
            me,
            size: committee.size(),
            rate_bytes_per_s: parameters.author_rate_bytes_per_s,
            max_batch_bytes: parameters.max_batch_bytes.into(),
            window_bytes: parameters.author_window_bytes,
            window_batches: parameters.author_window_batches.into(),
            batch_lifetime: parameters.max_batch_lifetime(),
        }
    }

    /// The member that made a batch. One of an earlier epoch has no author among these members: it
    /// may be fetched, served and released, but is never signed and counts against nobody (H3).
    pub fn author_of(&self, header: &BatchHeader) -> Option<ValidatorIndex> {
        (header.epoch == self.epoch).then_some(header.author)
    }

    pub fn is_ours(&self, header: &BatchHeader) -> bool {
        self.author_of(header) == Some(self.me)
    }

    pub fn peer_count(&self) -> u64 {
        self.size as u64 - 1
    }

    pub fn peers(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        let me = self.me;
        (0..self.size as u16).map(ValidatorIndex).filter(move |&peer| peer != me)
    }

    /// What the rate cap lets one author send in `time`.
    pub fn bytes_in(&self, time: Duration) -> u64 {
        (self.rate_bytes_per_s as f64 * time.as_secs_f64()) as u64
    }

    /// How many transfers the rate cap lets one author send in `time`, at most.
    pub fn transfers_in(&self, time: Duration) -> usize {
        (self.bytes_in(time) / CAP_BYTES_PER_TRANSFER) as usize
    }

    /// A timeout, made longer in a network of slow machines.
    pub fn scaled(&self, timeout: Duration) -> Duration {
        timeout.mul_f64(self.slowdown)
    }

    /// The largest batch that we seal after waiting `interval`. Each goes out
    /// n-1 times at once, so a backlog leaves in several and not in one burst.
    pub fn batch_bytes(&self, interval: Duration) -> u64 {
        (2 * self.bytes_in(interval)).min(self.max_batch_bytes).min(self.max_uncertified_bytes())
    }

    /// The most that one transfer in a parcel may count as (D18). A helper keeps half of each batch
    /// for its own clients. Only a governance entry can be over this.
    pub fn largest_handed_off_bytes(&self) -> u64 {
        (self.batch_bytes(self.batch_interval) / 2).max(Transfer::MAX_BYTES as u64)
    }

    /// How long after an author's previous batch one of several transfers and this size may be
    /// dated (D6). What [`Self::batch_bytes`] allows at the shortest interval needs no wait at all.
    pub fn spacing_for(&self, size_bytes: u64) -> Duration {
        let earning = Duration::from_micros(size_bytes * 1_000_000 / 2 / self.rate_bytes_per_s);
        earning.saturating_sub(Parameters::shortest_batch_interval(self.size))
    }

    /// We take parcels while all that we author stays within this (D18): two thirds of the cap, or
    /// half of every batch where that is less, as it is on small machines.
    pub fn helping_bytes_per_s(&self) -> u64 {
        let half_batches = self.max_uncertified_bytes() as f64 / 2.0;
        let per_s = (half_batches / self.batch_interval.as_secs_f64()).ceil() as u64;
        (self.rate_bytes_per_s * 2).div_ceil(3).min(per_s)
    }

    /// How long a batch may wait for a proposal, and then for its commit (D9). On the fast way it
    /// needs three one-way trips, and waits up to a block interval for statements and one for a block.
    pub fn late_after(&self) -> Duration {
        (3 * (self.quorum_round_trip / 2 + self.block_interval)).max(LEAST_LATE_AFTER)
    }

    /// Whether we follow the committee without being in it.
    pub fn is_guest(&self) -> bool {
        self.me.as_usize() >= self.size
    }

    /// The most that we ask of all peers together (D13). A guest gets no pushes, so it must fetch
    /// faster than the log grows. It has the memory, since it takes no batches in and makes none.
    pub fn fetch_bytes(&self) -> u64 {
        self.config.fetch_bytes + if self.is_guest() { self.config.intake_bytes } else { 0 }
    }

    /// What fetching peers may take of us, all together (D14). In a small committee each peer
    /// must bring more than one author's worth.
    pub fn serve_bytes_per_s(&self) -> u64 {
        self.config.serve_bytes_per_s.max(2 * self.rate_bytes_per_s)
    }

    /// The part of that which a backlog is guaranteed.
    pub fn backlog_floor_bytes_per_s(&self) -> u64 {
        (self.config.serve_bytes_per_s / 8).max(self.rate_bytes_per_s)
    }

    /// A queue shorter than this is gone soon, and so is no backlog.
    pub fn spare_bytes(&self) -> u64 {
        let two_batches = 2 * self.bytes_in(self.batch_interval.max(Duration::from_millis(50)));
        two_batches.min(self.max_uncertified_bytes())
    }

    /// What a batch takes of its author's cap on the number of batches (D6). A full one may come
    /// before its interval (D3), and the caps on bytes and weight hold those back.
    pub fn time_for(&self, header: &BatchHeader) -> Duration {
        let by_weight = u64::from(header.weight) * Transfer::MIN_BYTES as u64;
        if by_weight.max(header.size_bytes.into()) > self.max_batch_bytes / 2 {
            Parameters::shortest_batch_interval(self.size) / 2
        } else {
            self.time_for_a_batch
        }
    }

    /// The delay from sealing to execution that an author aims for under overload (D4).
    pub fn target_delay(&self) -> Duration {
        self.config.target_delay + 2 * self.batch_interval
    }

    /// What an author may have in flight before anything of its own has executed (D4). It is the
    /// same on slow machines: they carry less in a second, but each byte is in flight for longer.
    pub fn initial_window_bytes(&self) -> u64 {
        self.bytes_in(INITIAL_WINDOW).max(1)
    }

    /// The pace that an author assumes if it has measured less (D2). Every batch has a fixed cost, so
    /// to cut batches further would only lower the pace again.
    pub fn least_pace_bytes_per_s(&self) -> u64 {
        (self.max_uncertified_bytes() / 6).max(LEAST_PACE_BYTES_PER_S)
    }

    /// An author seals nothing while this much lacks a certificate (D4). More would only wait in
    /// the network, or for peers' checks.
    pub fn max_uncertified_bytes(&self) -> u64 {
        let least_bytes = self.bytes_in(self.batch_interval / 8).clamp(1, SMALL_BATCH_BYTES);
        self.bytes_in(INITIAL_WINDOW.div_f64(self.slowdown)).max(least_bytes)
    }
}
