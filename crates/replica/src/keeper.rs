//! Work that nobody waits for: repairing history, and the store's own upkeep.

use std::sync::Arc;

use tidewater_storage::Error;
use tidewater_validator::Missing;

use crate::Tally;
use crate::shared::{Shared, unless_fatal};

/// Does background work in short steps.
pub struct Keeper {
    shared: Arc<Shared>,
    tally: Tally,
}

impl Keeper {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { tally: Tally::new(shared.clone()), shared }
    }

    /// Does one step. Call it about ten times a second, and again at once while it returns `true`.
    pub fn step(&mut self) -> Result<bool, Error> {
        let now = self.shared.head().timestamp;
        self.shared.loans.lock().expire(&self.shared.store, now);
        self.shared.compare_with_own_past()?;
        unless_fatal(self.shared.store.maintain())?;
        Ok(false)
    }

    /// What any worker has found damaged or missing since the last call. The validator must be
    /// told of each, after every [`Self::step`].
    pub fn take_missing(&mut self) -> Vec<Missing> {
        std::mem::take(&mut self.shared.trouble.lock().missing)
    }

    /// A worker that says whether history is whole, even in the middle of a step. It needs a thread
    /// of its own.
    pub fn tally(&self) -> Tally {
        Tally::new(self.shared.clone())
    }

    /// [`Tally::take_refill`], for a caller in whose time a step takes none.
    pub fn take_refill(&mut self) -> Option<u64> {
        self.tally.take_refill()
    }
}
