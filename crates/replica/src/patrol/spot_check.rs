//! A sample of history, which a start reads before it calls its history whole (W15).
//!
//! Operators maintain one validator after another, and may make the same mistake on each, such as
//! removing old files. The slow scrub would find that only after the last copy had gone.

use tidewater_protocol::Height;
use tidewater_storage::Error;

use crate::shared::Shared;

/// How many blocks are read. In an object store they take about a minute.
const BLOCKS: u64 = 256;
/// Few, because snapshots and repairs wait for a step.
const BLOCKS_PER_STEP: usize = 2;

/// The blocks that are still to be read, oldest last.
pub(crate) struct SpotCheck(Vec<Height>);

impl SpotCheck {
    /// Spreads evenly from the first block up to `newest`.
    pub fn up_to(newest: Height) -> Self {
        let stride = newest.0.div_ceil(BLOCKS).max(1) as usize;
        let mut heights = Vec::from_iter((1..=newest.0).step_by(stride).map(Height));
        heights.reverse();
        Self(heights)
    }

    pub fn blocks_left(&self) -> u64 {
        self.0.len() as u64
    }

    /// Reads a few blocks, and says whether there were any. One that is out of reach is passed over.
    pub fn step(&mut self, shared: &Shared) -> Result<bool, Error> {
        let heights = self.0.split_off(self.0.len().saturating_sub(BLOCKS_PER_STEP));
        heights.iter().try_for_each(|&height| super::check(shared, height).map(drop))?;
        Ok(!heights.is_empty())
    }
}
