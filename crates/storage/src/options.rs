//! The sizes that bound a store's memory and files.

use std::time::Duration;

/// How a [`Store`](crate::Store) is sized. Any of these may change from one start to the next.
#[derive(Clone)]
pub struct Options {
    /// The size at which a segment is closed.
    pub segment_bytes: u64,
    /// The size at which a file of the voting log is closed.
    pub voting_file_bytes: u64,
    /// The memory for batches that were lately written or read.
    pub cache_bytes: usize,
    /// Batches leave this much of the disk free, and the rest of the log half as
    /// much. So a validator whose disk fills stops signing batches first, and voting last.
    pub reserve_bytes: u64,
    /// How many of the newest segments stay while there is room, although chunks hold their blocks.
    pub kept_segments: usize,
    /// A checkpoint is archived whenever history has grown by this many times its size.
    pub history_per_checkpoint: u64,
    /// Execution runs ahead of any number of unfinished cuts while their blocks weigh less (E13). The
    /// default is four of the largest cuts.
    pub unfinished_weight: u64,
    /// The most weight of blocks that a start loads after its checkpoint. There is far less, unless
    /// execution has lagged or checkpoints are lost.
    pub restored_weight: usize,
    /// So much of a new chunk is read back at once, here and from the archive. The rest is sampled.
    pub sampled_bytes: u64,
    /// Whether a coded chunk's copies stay until its deadlines have passed, which can take ten minutes (X4).
    pub copies_outlast_deadlines: bool,
    /// The scrub reads all history at least once in this time (W15).
    pub max_scrub_age: Duration,
    /// How many threads a start reads with. With one, it reads in a fixed order.
    pub start_threads: usize,
    /// Whether opening reads every record, and so finds all damage. Otherwise it goes by the lists that
    /// closed segments end with, and leaves that to the first review (W15).
    pub reads_whole_log: bool,
    /// Keys the checksums of a new data folder, so that nobody else can forge a record.
    pub secret: [u8; 32],
}

impl Default for Options {
    fn default() -> Self {
        Self {
            segment_bytes: 64 << 20,
            voting_file_bytes: 4 << 20,
            cache_bytes: 128 << 20,
            reserve_bytes: 256 << 20,
            kept_segments: 4,
            history_per_checkpoint: 50,
            unfinished_weight: 2_000_000,
            restored_weight: 100_000,
            sampled_bytes: 4 << 20,
            copies_outlast_deadlines: true,
            max_scrub_age: Duration::from_secs(30 * 24 * 3_600),
            start_threads: 1,
            reads_whole_log: true,
            secret: [0; 32],
        }
    }
}

impl Options {
    /// Runs `work`, whose parallel iterators get [`Self::start_threads`] threads.
    pub fn on_start_threads<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(self.start_threads).build();
        pool.expect("a start can make threads").install(work)
    }

    /// Sizes so small that a short test or simulation closes segments, misses the cache, waits for cuts
    /// and drops copies.
    pub fn tiny() -> Self {
        Self {
            segment_bytes: 16 << 10,
            voting_file_bytes: 8 << 10,
            cache_bytes: 16 << 10,
            reserve_bytes: 256 << 10,
            unfinished_weight: 0,
            sampled_bytes: 4 << 10,
            copies_outlast_deadlines: false,
            ..Self::default()
        }
    }
}
