//! The scrub reads every copy of every chunk, round after round, to find what no reader has met.

use std::sync::Arc;
use std::time::Duration;

use tidewater_history::Place;
use tidewater_storage::Error;

use super::check::{Depth, Verdict, check};
use super::{RETRY, review};
use crate::shared::{Shared, unless_fatal};

/// The least pace, of all readers together.
const BYTES_PER_S: f64 = 8.0 * 1_048_576.0;
/// A small chunk counts as this large, since it takes as many requests.
const LEAST_CHUNK_BYTES: u64 = 1 << 20;
/// After a start, and after a round.
const REST: Duration = Duration::from_secs(60);
/// A round is paced to take this share of the greatest age, which leaves time for stops and outages.
const ROUNDS_PER_MAX_AGE: u32 = 3;

/// One of the readers that share the scrub. Its steps wait for the archive.
pub struct Scrubber {
    shared: Arc<Shared>,
    readers: u32,
    /// A cut that could not be read for now.
    claimed: Option<u64>,
    /// `None` before the first step.
    next_at: Option<Duration>,
}

impl Scrubber {
    pub(crate) fn new(shared: Arc<Shared>, readers: u32) -> Self {
        Self { shared, readers, claimed: None, next_at: None }
    }

    /// Reads a chunk if one is due, and says whether one was. `now` is by any clock that never goes
    /// back.
    pub fn step(&mut self, now: Duration) -> Result<bool, Error> {
        let Shared { store, history, doubts, .. } = &*self.shared;
        let round = store.options().max_scrub_age / ROUNDS_PER_MAX_AGE;
        let next_at = self.next_at.get_or_insert(now + REST.min(round));
        if now < *next_at || !doubts.has_room() {
            return Ok(false);
        }
        let count = history.table().count();
        self.claimed = self.claimed.or_else(|| doubts.claim_for_scrub(count));
        let Some(number) = self.claimed else {
            *next_at = now + (REST * self.readers).min(round);
            return Ok(false);
        };
        let Some(id) = unless_fatal(review::read(&self.shared, number, Depth::Full))? else {
            *next_at = now + RETRY;
            return Ok(false);
        };
        // The archive must stand alone, so its copy counts even while there is a local one.
        if let Some(archive) = history.archive().filter(|_| history.shelf().has(id))
            && check(history, id, Place::Archive, Depth::Full) == Verdict::Lacking
        {
            archive.doubt(id);
        }
        let at_leisure = id.size_bytes.max(LEAST_CHUNK_BYTES) as f64 / BYTES_PER_S;
        let pause = Duration::from_secs_f64(at_leisure).min(round.div_f64(count as f64));
        (*next_at, self.claimed) = (now + pause * self.readers, None);
        Ok(true)
    }
}
