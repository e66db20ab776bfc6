//! What differs from one validator to another, and the memory that it adds up to.

use tidewater_protocol::Parameters;

/// What a validator first takes each of its cores to carry: a third of what a recent one does. A
/// high guess would queue work for many seconds, and a low one slows the first recovery (D2).
const FIRST_BYTES_PER_S_AND_CORE: f64 = 25_000_000.0;

/// What follows from the operator's settings. Everything else follows from genesis.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Config {
    /// The most that waits for a batch.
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
    /// The least rate that a window is sized for (D2).
    pub first_capacity_bytes_per_s: u64,
    /// What the validator has to itself. It may be less than one.
    pub cores: f64,
}

impl Config {
    /// The same for a validator that has this many cores, which may be less than one.
    pub fn for_cores(self, cores: f64) -> Self {
        // Votes and the fixed costs of batches take half of a single core.
        let bytes_per_s = cores * cores.clamp(1.0, 2.0) / 2.0 * FIRST_BYTES_PER_S_AND_CORE;
        Self { first_capacity_bytes_per_s: bytes_per_s as u64, cores, ..self }
    }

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

    /// The most payload that is held as an author. Each place may be a batch over, and so may the
    /// queue for the sake of parcels.
    pub fn most_authored_bytes(&self, parameters: &Parameters) -> u64 {
        self.queue_bytes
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
            first_capacity_bytes_per_s: 0,
            cores: 0.0,
        }
        .for_cores(Parameters::USUAL_CORES)
    }
}
