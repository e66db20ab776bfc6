//! Counting what keeps history from being whole, without waiting for the keeper (W15).
//!
//! A step of the keeper can take minutes, as when it scans segments or the archive hangs. Any thread
//! may find damage meanwhile, the keeper too, and nobody must count on this copy from then on.

use std::sync::Arc;

use crate::shared::Shared;

/// Says how much history is lacking. It never waits for the archive, or for another worker's step.
pub struct Tally {
    shared: Arc<Shared>,
    /// What [`Self::take_refill`] last said.
    reported: Option<u64>,
}

impl Tally {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, reported: None }
    }

    /// How many old blocks must still be fetched after a join, checked after damage, or read again,
    /// if that has changed since the last call. Call it about ten times a second, and tell the validator.
    pub fn take_refill(&mut self) -> Option<u64> {
        let Shared { store, spot_check, unswept_blocks, .. } = &*self.shared;
        let unswept = (*unswept_blocks.lock())?;
        let unread = spot_check.blocks_left();
        // The notes of damage come last, since a sample and a rebuild add to them before they end.
        let is_lacking = !store.damage().is_empty();
        let blocks = unswept.max(unread).max(is_lacking.into());
        (self.reported.replace(blocks) != Some(blocks)).then_some(blocks)
    }
}
