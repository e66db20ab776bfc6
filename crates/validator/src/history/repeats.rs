//! Slows a peer that has drawn more than there is (C4).
//!
//! A refill takes each file once. So whoever has drawn far more than all the files that were ever
//! asked for is taking them again and again.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_history::FileId;

/// What such a peer still gets. From three peers together, that is enough to join a busy network.
pub(super) const BYTES_PER_S: u64 = 16_000_000;
/// How often a peer may draw every file at its full rate.
const COPIES: f64 = 2.0;
/// So many files give the size of all to within a few percent.
const SAMPLE_FILES: usize = 1_024;

/// The sizes of the served files with the lowest hashes, which are a fair sample of all that were
/// served. Liars that choose the files can make it stand for no more than all that exist.
#[derive(Clone, Debug, Default)]
pub(super) struct ServedFiles {
    sample: BTreeMap<u64, u64>,
    sample_bytes: u64,
}

impl ServedFiles {
    /// Takes a file that has been read, and so is real.
    pub fn note(&mut self, file: FileId) {
        let key = u64::from_be_bytes(*file.hash.0.first_chunk().expect("a hash is longer"));
        let known_bytes = self.sample.insert(key, file.size_bytes).unwrap_or(0);
        self.sample_bytes = self.sample_bytes + file.size_bytes - known_bytes;
        if self.sample.len() > SAMPLE_FILES {
            self.sample_bytes -= self.sample.pop_last().map_or(0, |(_, size_bytes)| size_bytes);
        }
    }

    /// How long [`BYTES_PER_S`] would take for what a peer may draw of them, and for `more_bytes`.
    pub fn credit(&self, more_bytes: f64) -> Duration {
        let seconds = (COPIES * self.size_bytes() + more_bytes) / BYTES_PER_S as f64;
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }

    fn size_bytes(&self) -> f64 {
        let highest = self.sample.keys().next_back().filter(|_| self.sample.len() == SAMPLE_FILES);
        self.sample_bytes as f64 * highest.map_or(1.0, |&key| u64::MAX as f64 / key as f64)
    }
}
