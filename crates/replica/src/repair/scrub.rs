//! The scrub reads every copy of every chunk, round after round, to find what no reader has met.

use std::sync::Arc;
use std::time::Duration;

use tidewater_history::{Caching, FileId, Pages, Place};
use tidewater_protocol::{CutNumber, Timestamp};
use tidewater_storage::Error;

use super::check::{Depth, Verdict, check, home_of};
use super::{RETRY, review};
use crate::pulses::Pulse;
use crate::shared::{Shared, unless_fatal};

/// The least pace, of all readers together.
const BYTES_PER_S: f64 = 8.0 * 1_048_576.0;
/// A small chunk counts as this large, since it takes as many requests.
const LEAST_CHUNK_BYTES: u64 = 1 << 20;
/// A step may come this late without slowing the round.
const SLACK: Duration = Duration::from_secs(1);
/// After a start, and the least from the beginning of one round to that of the next. A rest after
/// every round would make the requests of an hour depend on the length of history.
const REST: Duration = Duration::from_secs(60);
/// A round is paced to take this share of the greatest age, which leaves time for stops and outages.
pub(super) const ROUNDS_PER_MAX_AGE: u32 = 3;
/// Two rounds and the rest between them take this share. Beyond it, the scrub makes no pauses.
const USUAL_STALENESS: f64 = 0.75;
/// For turns and amendments, the greatest age binds only a history that can be read within it at this
/// pace: 83 TB in 30 days. All members pass that size together, and must still be able to take turns.
const DEMANDED_BYTES_PER_S: f64 = 32e6;

/// Every chunk has been read or written since then, if there is any.
pub(crate) fn chunks_read_since(shared: &Shared) -> Option<Timestamp> {
    if shared.history.table().count() == 0 {
        return None;
    }
    let first = shared.found(shared.history.table().get(CutNumber(0)));
    Some(
        shared
            .doubts
            .rounds()
            .read_since()
            .max(first.map(|it| it.last_timestamp).unwrap_or_default()),
    )
}

/// How long ago that may be, as a share of the greatest age.
fn staleness(shared: &Shared) -> f64 {
    let age = chunks_read_since(shared).map(|it| shared.head().timestamp.since(it));
    age.unwrap_or_default().div_duration_f64(shared.store.options().max_scrub_age)
}

/// W15: whether history is small enough to be read within the greatest age, and has not been.
pub(crate) fn is_overdue(shared: &Shared) -> bool {
    let most_bytes = shared.store.options().max_scrub_age.as_secs_f64() * DEMANDED_BYTES_PER_S;
    shared.doubts.history_bytes() as f64 <= most_bytes && staleness(shared) > 1.0
}

/// One of the readers that share the scrub. Its steps wait for the archive.
pub struct Scrubber {
    shared: Arc<Shared>,
    pulse: Arc<Pulse>,
    readers: u32,
    /// A cut that could not be read for now.
    claimed: Option<u64>,
    /// How far that cut's chunk has been read, if it is read in slices.
    slices: Option<Slices>,
    /// `None` before the first step.
    next_at: Option<Duration>,
    /// When it took its first cut of this round.
    began_at: Option<Duration>,
}

/// Every copy of one chunk.
struct Slices {
    id: FileId,
    copies: Vec<Pages>,
    read_bytes: u64,
}

impl Slices {
    fn of(shared: &Shared, number: u64) -> Option<Self> {
        let history = &shared.history;
        let id = FileId::chunk(&shared.found(history.table().get(CutNumber(number)))?);
        let mut places = vec![home_of(history, id), Place::Archive];
        places.dedup();
        let copies = places.into_iter().filter_map(|it| history.pages(id, it, Caching::Bypassed));
        (id.size_bytes > Pages::STEP_BYTES && shared.pieces_due(id).is_empty()).then(|| Self {
            id,
            copies: copies.collect(),
            read_bytes: 0,
        })
    }

    /// Says whether the next slice of each copy is sound.
    fn read_next(&mut self) -> bool {
        let range = self.read_bytes..self.id.size_bytes.min(self.read_bytes + Pages::STEP_BYTES);
        self.read_bytes = range.end;
        self.copies.iter().all(|it| it.read(range.clone()).is_ok())
    }
}

impl Scrubber {
    pub(crate) fn new(shared: Arc<Shared>, pulse: Arc<Pulse>, readers: u32) -> Self {
        let (claimed, slices, next_at, began_at) = Default::default();
        Self { shared, pulse, readers, claimed, slices, next_at, began_at }
    }

    /// Reads a chunk, or a slice of it, if one is due, and says whether one was. `now` is by any clock that never goes
    /// back.
    pub fn step(&mut self, now: Duration) -> Result<bool, Error> {
        self.pulse.on_step();
        let Shared { store, history, doubts, .. } = &*self.shared;
        let round = store.options().max_scrub_age / ROUNDS_PER_MAX_AGE;
        let rest = REST.min(round / 4);
        let next_at = self.next_at.get_or_insert(now + rest);
        let is_in_a_hurry = (self.claimed.is_none() || self.slices.is_some())
            && staleness(&self.shared) > USUAL_STALENESS;
        if (now < *next_at && !is_in_a_hurry) || !doubts.has_room() {
            return Ok(false);
        }
        let (time, count) = (self.shared.head().timestamp, history.table().count());
        if self.claimed.is_none() {
            self.claimed = doubts.rounds().claim(time, count);
            self.slices = self.claimed.and_then(|number| Slices::of(&self.shared, number));
        }
        let Some(number) = self.claimed else {
            *next_at =
                self.began_at.take().map_or(now + SLACK.min(rest), |began_at| began_at + rest);
            return Ok(false);
        };
        self.began_at.get_or_insert(now);
        let pause_for = |id: FileId| {
            let at_leisure = id.size_bytes.max(LEAST_CHUNK_BYTES) as f64 / BYTES_PER_S;
            Duration::from_secs_f64(at_leisure).min(round.div_f64(count as f64)) * self.readers
        };
        // After any failure, a read of the whole chunk judges it.
        let mut depth = Depth::Full;
        if let Some(mut slices) = self.slices.take()
            && slices.read_next()
        {
            let pause = pause_for(slices.id)
                .div_f64(slices.id.size_bytes.div_ceil(Pages::STEP_BYTES) as f64);
            *next_at = (*next_at).clamp(now.saturating_sub(SLACK), now) + pause;
            if slices.read_bytes < slices.id.size_bytes {
                self.slices = Some(slices);
                return Ok(true);
            }
            depth = Depth::Probe(0);
        }
        let Some(id) = unless_fatal(review::read(&self.shared, number, depth))? else {
            *next_at = now + RETRY;
            return Ok(false);
        };
        // The archive must stand alone, so its copy counts even while there is a local one.
        if let Some(archive) = history.archive().filter(|_| history.shelf().has(id))
            && check(history, id, Place::Archive, depth) == Verdict::Lacking
        {
            archive.doubt(id);
            history.note_unarchived([id]);
        }
        doubts.rounds().on_read(number);
        if let Depth::Full = depth {
            *next_at = now + pause_for(id);
        }
        self.claimed = None;
        Ok(true)
    }
}
