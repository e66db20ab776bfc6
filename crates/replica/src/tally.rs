//! Counting what keeps history from being whole, without waiting for the keeper (W15).

use std::sync::Arc;

use tidewater_history::FileId;
use tidewater_protocol::CutNumber;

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

    /// How many old blocks must still be fetched, if that has changed since the last call. Call it
    /// about ten times a second, and tell the validator.
    pub fn take_refill(&mut self) -> Option<u64> {
        let blocks = lacking_blocks(&self.shared);
        (self.reported.replace(blocks) != Some(blocks)).then_some(blocks)
    }
}

pub(crate) fn lacking_blocks(Shared { history, .. }: &Shared) -> u64 {
    let lacking = |number| match history.table().get(CutNumber(number)) {
        Ok(Some(cut)) if history.shelf().has(FileId::chunk(&cut)) => 0,
        Ok(Some(cut)) => cut.last_height.next().0 - cut.first_height.0,
        _ => 1,
    };
    (0..history.table().count()).map(lacking).sum()
}
