//! A sample of history, which a start reads before it calls its history whole (W15).
//!
//! Operators maintain one validator after another, and may make the same mistake on each, such as
//! removing old files. The slow scrub would find that only after the last copy had gone.

use std::sync::atomic::{AtomicUsize, Ordering};

use tidewater_protocol::Height;
use tidewater_storage::Error;

use crate::shared::Shared;

/// How many blocks are read. More would keep the next operator waiting for longer.
const BLOCKS: u64 = 256;

pub(crate) struct SpotCheck {
    heights: Vec<Height>,
    begun: AtomicUsize,
    finished: AtomicUsize,
}

impl SpotCheck {
    /// Spreads evenly from the first block up to `newest`.
    pub fn up_to(newest: Height) -> Self {
        let stride = newest.0.div_ceil(BLOCKS).max(1) as usize;
        let heights = (1..=newest.0).step_by(stride).map(Height).collect();
        Self { heights, begun: 0.into(), finished: 0.into() }
    }

    /// Ask this before the notes of damage, which a read adds to before it counts as finished.
    pub fn blocks_left(&self) -> u64 {
        (self.heights.len() - self.finished.load(Ordering::Acquire)) as u64
    }

    /// Reads a block, and says whether there was one. One that is out of reach is passed over.
    pub fn step(&self, shared: &Shared) -> Result<bool, Error> {
        let index = self.begun.fetch_add(1, Ordering::Relaxed);
        let Some(&height) = self.heights.get(index) else { return Ok(false) };
        super::check(shared, height)?;
        self.finished.fetch_add(1, Ordering::Release);
        Ok(true)
    }
}
