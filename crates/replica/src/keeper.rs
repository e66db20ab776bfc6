//! Work that nobody waits for: snapshots, and the store's own upkeep.

use std::sync::Arc;

use tidewater_protocol::Height;
use tidewater_validator::Missing;

use crate::Error;
use crate::shared::{Shared, unless_fatal};
use crate::snapshot::{Step, Taking};

/// The newest, and one to fall back on or for a joining peer to finish reading.
const SNAPSHOTS_KEPT: usize = 2;

/// Does background work in short steps.
pub struct Keeper {
    shared: Arc<Shared>,
    taking: Option<Box<Taking>>,
}

impl Keeper {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, taking: None }
    }

    /// Does one step. Call it about ten times a second, and again at once while it returns `true`.
    pub fn step(&mut self) -> Result<bool, Error> {
        if unless_fatal(self.step_snapshot())? == Some(true) {
            return Ok(true);
        }
        Ok(unless_fatal(self.shared.store.maintain())? == Some(true))
    }

    /// What any worker has found damaged or missing since the last call. The validator must be
    /// told of each, after every [`Self::step`].
    pub fn take_missing(&mut self) -> Vec<Missing> {
        std::mem::take(&mut self.shared.missing.lock())
    }

    fn step_snapshot(&mut self) -> Result<bool, Error> {
        let pinned = self.shared.pinned.lock().take();
        if let Some(pinned) = pinned {
            // The ledger could be pinned anew, so any earlier snapshot has only been waiting.
            self.taking = Some(Taking::begin(&self.shared, pinned)?);
        }
        let Some(taking) = self.taking.take() else { return Ok(false) };
        let (taking, has_advanced) = match taking.step(&self.shared)? {
            Step::Advanced(taking) => (Some(taking), true),
            Step::Waiting(taking) => (Some(taking), false),
            Step::Published(height) => {
                self.remove_old_snapshots(height)?;
                (None, true)
            }
        };
        self.taking = taking;
        Ok(has_advanced)
    }

    fn remove_old_snapshots(&self, published: Height) -> Result<(), Error> {
        tracing::info!(height = published.0, "took a snapshot");
        let store = &self.shared.store;
        let mut old = store.snapshots()?.into_iter().rev().skip(SNAPSHOTS_KEPT);
        old.try_for_each(|height| store.remove_snapshot(height))
    }
}
