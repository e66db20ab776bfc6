//! What differs from one validator to another, and the memory that it adds up to.

use std::time::Duration;

use tidewater_protocol::Parameters;

/// What follows from the operator's settings. Everything else follows from genesis.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// The most that waits for a batch, of our clients' transfers and again of peers' parcels.
    pub queue_bytes: u64,
    /// The most payload in our own unexecuted batches, if genesis allows as much.
    pub in_flight_bytes: u64,
    /// The most that other authors have of our clients' unexecuted transfers.
    pub handed_off_bytes: u64,
    /// The most that the workers are checking of peers' batches. It is enough to keep them busy,
    /// and so little that a batch whose turn has come does not wait again behind a flood.
    pub checking_bytes: u64,
    /// With this much on its way to the disk, nothing more is checked, sealed or fetched.
    pub unsynced_bytes: u64,
    /// The most pushed payload that waits in memory for its turn to be checked.
    pub intake_bytes: u64,
    /// The most payload that is being fetched at once.
    pub fetch_bytes: u64,
    /// The least that fetching peers may take of our disk and network, all together.
    pub serve_bytes_per_s: u64,
    /// What a read takes of that at least, however small the batch.
    pub least_read_bytes: u64,
    /// How long our transfers may take from batch to execution before we admit fewer.
    pub target_delay: Duration,
}

impl Config {
    /// Every limit on memory, for changing them all alike.
    pub fn memory_limits(&mut self) -> [&mut u64; 7] {
        [
            &mut self.queue_bytes,
            &mut self.in_flight_bytes,
            &mut self.handed_off_bytes,
            &mut self.checking_bytes,
            &mut self.unsynced_bytes,
            &mut self.intake_bytes,
            &mut self.fetch_bytes,
        ]
    }

    /// The most payload that is held as an author. Each of the four places may be a batch over.
    pub fn most_authored_bytes(&self, parameters: &Parameters) -> u64 {
        2 * self.queue_bytes_at(parameters.author_rate_bytes_per_s)
            + self.in_flight_bytes.min(parameters.author_window_bytes / 2)
            + self.handed_off_bytes
            + 4 * u64::from(parameters.max_batch_bytes)
    }

    /// The most payload that is held of batches on their way to the disk. What is being checked or
    /// fetched when the disk falls behind is still taken.
    pub fn most_received_bytes(&self, parameters: &Parameters) -> u64 {
        self.intake_bytes
            + self.checking_bytes
            + self.fetch_bytes
            + self.unsynced_bytes
            + 4 * u64::from(parameters.max_batch_bytes)
    }

    /// A second of the rate cap, within limits.
    pub(crate) fn queue_bytes_at(&self, rate_bytes_per_s: u64) -> u64 {
        rate_bytes_per_s.clamp(self.queue_bytes / 4, self.queue_bytes)
    }

    /// The most that is asked of one peer at a time. A third of the peers is enough to carry all
    /// that we fetch. A link must be able to queue this much in answer.
    pub fn most_asked_bytes(&self, peer_count: u64) -> u64 {
        (3 * self.fetch_bytes / peer_count.max(1)).max(1)
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            queue_bytes: 32 << 20,
            in_flight_bytes: 256 << 20,
            handed_off_bytes: 128 << 20,
            checking_bytes: 8 << 20,
            unsynced_bytes: 64 << 20,
            intake_bytes: 128 << 20,
            fetch_bytes: 32 << 20,
            serve_bytes_per_s: 64_000_000,
            least_read_bytes: 4_096,
            target_delay: Duration::from_millis(2_500),
        }
    }
}
