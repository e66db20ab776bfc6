//! Work that nobody waits for: mending and trimming the write log.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_storage::Error;
use tidewater_validator::Missing;

use crate::pulses::Pulses;
use crate::recovery::Start;
use crate::repair::RecentBlocks;
use crate::shared::{Shared, unless_fatal};
use crate::trimmer::Trimmer;
use crate::{Coder, Repairer, Scrubber, Tally, Undone};

/// A log that has been written so lately will soon be again.
const BUSY_WRITER: Duration = Duration::from_millis(100);

/// What the keeper has last seen, or been told by the node.
#[derive(Clone, Copy, Default)]
pub(crate) struct Situation {
    /// The store's count of damage when the write log was last seen to lack nothing, unless it does.
    pub mended_damage: Option<u64>,
    /// The start has not waited for the archive, and the validator has not caught up since.
    pub has_passed_over_archive: bool,
    /// The loss that its operator has accepted.
    pub undone: Option<Undone>,
    /// The members that vote make no quorum without this one.
    pub is_needed_for_quorum: bool,
    /// Every other member is connected.
    pub hears_all_members: bool,
}

#[derive(Default)]
pub(crate) struct Outlook(Mutex<Situation>);

impl Outlook {
    pub fn now(&self) -> Situation {
        *self.0.lock()
    }
}

/// Does background work in short steps. It never waits for the archive.
pub struct Keeper {
    shared: Arc<Shared>,
    recent: RecentBlocks,
    trimmer: Trimmer,
    start: Start,
    /// Those of repair and the scrub.
    pulses: Arc<Pulses>,
    /// The store's count of durable records, and when that was first seen.
    written: (u64, Duration),
}

impl Keeper {
    pub(crate) fn new(shared: Arc<Shared>, start: Start) -> Self {
        let (trimmer, (recent, pulses, written)) = (Trimmer::new(&shared), Default::default());
        Self { shared, recent, trimmer, start, pulses, written }
    }

    /// Does one step. Call it about ten times a second, and again at once while it returns `true`.
    pub fn step(&mut self) -> Result<bool, Error> {
        self.work(false)
    }

    /// The same on a thread of its own. While the log's writer is busy, syncs are left to that, since it
    /// must not wait for a thread of lower priority. `now` is by any clock that never goes back.
    pub fn step_beside_writer(&mut self, now: Duration) -> Result<bool, Error> {
        let count = self.shared.store.durable_count();
        if count != self.written.0 {
            self.written = (count, now);
        }
        self.work(now < self.written.1 + BUSY_WRITER)
    }

    fn work(&mut self, is_writer_busy: bool) -> Result<bool, Error> {
        let store = &self.shared.store;
        self.shared.follow_duty();
        let mended = self.recent.step(&self.shared)?;
        unless_fatal(if is_writer_busy { store.reclaim() } else { store.maintain() })?;
        self.shared.outlook.0.lock().mended_damage = mended;
        // A seal should be durable before the log is trimmed on its word.
        if is_writer_busy && store.has_staged_seal() {
            return Ok(false);
        }
        Ok(unless_fatal(self.trimmer.step(&self.shared))? == Some(true))
    }

    /// Says that the start has not waited for a slow archive. If peers do not make up for that, the
    /// validator starts again, and then waits.
    pub fn on_archive_passed_over(&self) {
        self.shared.outlook.0.lock().has_passed_over_archive = true;
    }

    /// Says what the start was told to keep out of the folder, and so is no reason for another.
    pub fn keep_out(&self, undone: Undone) {
        self.shared.outlook.0.lock().undone = Some(undone);
    }

    /// Says that the validator has caught up, and so needs nothing that its start did without.
    pub fn on_caught_up(&self) {
        self.shared.outlook.0.lock().has_passed_over_archive = false;
    }

    /// Says how many other members vote. No long replay begins unless they are a quorum (W17).
    pub fn set_voting_peers(&self, count: usize) {
        let quorum = self.shared.durable.epochs().newest().quorum();
        self.shared.outlook.0.lock().is_needed_for_quorum = count < quorum;
    }

    /// Says whether every other member is connected. Only then can a chunk count as lost (W21).
    pub fn set_hears_all_members(&self, hears_all: bool) {
        self.shared.outlook.0.lock().hears_all_members = hears_all;
    }

    /// What any worker has found damaged or missing since the last call. The validator must be
    /// told of each, after every [`Self::step`].
    pub fn take_missing(&mut self) -> Vec<Missing> {
        self.shared.doubts.take_missing()
    }

    /// A worker that says whether history is whole, even in the middle of a step. It needs a thread
    /// of its own.
    pub fn tally(&self) -> Tally {
        Tally::new(self.shared.clone(), self.pulses.clone(), self.start.unreplayed)
    }

    /// The repair loop. There must be one, on a thread of its own.
    pub fn repairer(&self) -> Repairer {
        Repairer::new(self.shared.clone(), self.pulses.add(), &self.start)
    }

    /// The worker that codes old history. There must be one, on a thread of its own.
    pub fn coder(&self) -> Coder {
        Coder::new(self.shared.clone())
    }

    /// One of the scrub's `readers`.
    pub fn scrubber(&self, readers: u32) -> Scrubber {
        Scrubber::new(self.shared.clone(), self.pulses.add(), readers)
    }
}
