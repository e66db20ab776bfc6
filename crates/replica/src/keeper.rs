//! Work that nobody waits for: mending and trimming the write log.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_protocol::Height;
use tidewater_storage::Error;
use tidewater_validator::Missing;

use crate::repair::RecentBlocks;
use crate::shared::{Shared, unless_fatal};
use crate::trimmer::Trimmer;
use crate::{Coder, Repairer, Scrubber, Tally, Undone};

/// Does background work in short steps. It never waits for the archive.
pub struct Keeper {
    shared: Arc<Shared>,
    recent: RecentBlocks,
    trimmer: Trimmer,
    unreplayed: Option<Height>,
}

impl Keeper {
    pub(crate) fn new(shared: Arc<Shared>, unreplayed: Option<Height>) -> Self {
        let trimmer = Trimmer::new(&shared);
        Self { shared, recent: RecentBlocks::default(), trimmer, unreplayed }
    }

    /// Does one step. Call it about ten times a second, and again at once while it returns `true`.
    pub fn step(&mut self) -> Result<bool, Error> {
        self.shared.follow_duty();
        let mended = self.recent.step(&self.shared)?;
        unless_fatal(self.shared.store.maintain())?;
        *self.shared.mended_damage.lock() = mended;
        Ok(unless_fatal(self.trimmer.step(&self.shared))? == Some(true))
    }

    /// Says that the start has not waited for a slow archive. If peers do not make up for that, the
    /// validator starts again, and then waits.
    pub fn on_archive_passed_over(&self) {
        self.shared.has_passed_over_archive.store(true, Relaxed);
    }

    /// Says what the start was told to keep out of the folder, and so is no reason for another.
    pub fn keep_out(&self, undone: Undone) {
        _ = self.shared.undone.set(undone);
    }

    /// Says that the validator has caught up, and so needs nothing that its start did without.
    pub fn on_caught_up(&self) {
        self.shared.has_passed_over_archive.store(false, Relaxed);
    }

    /// Says how many other members vote. No long replay begins unless they are a quorum (W17).
    pub fn set_voting_peers(&self, count: usize) {
        let quorum = self.shared.epochs.read().newest().quorum();
        self.shared.is_needed_for_quorum.store(count < quorum, Relaxed);
    }

    /// Says whether every other member is connected. Only then can a chunk count as lost (W21).
    pub fn set_hears_all_members(&self, hears_all: bool) {
        self.shared.hears_all_members.store(hears_all, Relaxed);
    }

    /// What any worker has found damaged or missing since the last call. The validator must be
    /// told of each, after every [`Self::step`].
    pub fn take_missing(&mut self) -> Vec<Missing> {
        std::mem::take(&mut self.shared.trouble.lock().missing)
    }

    /// A worker that says whether history is whole, even in the middle of a step. It needs a thread
    /// of its own.
    pub fn tally(&self) -> Tally {
        Tally::new(self.shared.clone(), self.unreplayed)
    }

    /// The repair loop. There must be one, on a thread of its own.
    pub fn repairer(&self) -> Repairer {
        Repairer::new(self.shared.clone())
    }

    /// The worker that codes old history. There must be one, on a thread of its own.
    pub fn coder(&self) -> Coder {
        Coder::new(self.shared.clone())
    }

    /// One of the scrub's `readers`.
    pub fn scrubber(&self, readers: u32) -> Scrubber {
        Scrubber::new(self.shared.clone(), readers)
    }
}
