//! The sizes that bound a store's memory and files.

use std::sync::Arc;
use std::time::Duration;

use crate::Archive;

/// How a [`Store`](crate::Store) is sized. Any of these may change from one start to the next.
#[derive(Clone)]
pub struct Options {
    /// The size at which a segment is closed. A restart reads about this much of the log.
    pub segment_bytes: u64,
    /// The size at which a file of the voting log is closed.
    pub voting_file_bytes: u64,
    /// The memory for batches that were lately written or read. A sixteenth as much again
    /// goes to reading ahead in the archive.
    pub cache_bytes: usize,
    /// Batches and snapshots leave this much of the disk free, and the rest of the log half as
    /// much. So a validator whose disk fills stops signing batches first, and voting last.
    pub reserve_bytes: u64,
    /// Where old segments go. Without one they all stay in the data folder.
    pub archive: Option<Arc<dyn Archive>>,
    /// Whether an archive is first used only once it holds its operator's
    /// [marker](crate::ARCHIVE_MARKER), which an empty mount point does not (W11).
    pub archive_needs_marker: bool,
    /// How many of the newest segments stay in the data folder when there is an archive.
    pub local_segments: u64,
    /// The most segments that one run of the index covers. This bounds the cost of a merge, and
    /// of rebuilding a damaged run.
    pub run_segments: u64,
    /// History counts as whole only if all of it has been read or written within this time (W15).
    pub max_scrub_age: Duration,
    /// Keys the checksums of a new data folder, so that the archive cannot forge a record. A
    /// wiped validator finds its archive again only if this is the same as before.
    pub secret: [u8; 32],
}

impl Default for Options {
    fn default() -> Self {
        Self {
            segment_bytes: 64 << 20,
            voting_file_bytes: 4 << 20,
            cache_bytes: 128 << 20,
            reserve_bytes: 256 << 20,
            archive: None,
            archive_needs_marker: false,
            local_segments: 1024,
            run_segments: 256,
            max_scrub_age: Duration::from_secs(30 * 24 * 3_600),
            secret: [0; 32],
        }
    }
}

impl Options {
    /// Sizes so small that a short test or simulation closes segments, merges index runs and
    /// misses the cache.
    pub fn tiny() -> Self {
        Self {
            segment_bytes: 16 << 10,
            voting_file_bytes: 8 << 10,
            cache_bytes: 16 << 10,
            reserve_bytes: 256 << 10,
            local_segments: 4,
            ..Self::default()
        }
    }
}
