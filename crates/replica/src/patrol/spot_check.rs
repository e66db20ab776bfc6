//! A sample of history, which a start reads before it calls its history whole (W15).
//!
//! Operators maintain one validator after another, and may make the same mistake on each, such as
//! removing old files. The slow scrub would find that only after the last copy had gone. For the same
//! reason it is then [read again and again](Resampling).

use std::sync::atomic::{AtomicUsize, Ordering};

use tidewater_protocol::Height;
use tidewater_storage::Error;

use crate::shared::{Shared, unless_fatal};

/// How many blocks are read. More would keep the next operator waiting for longer.
const BLOCKS: u64 = 256;

pub(crate) struct SpotCheck {
    heights: Vec<Height>,
    begun: AtomicUsize,
    finished: AtomicUsize,
}

impl SpotCheck {
    pub fn up_to(newest: Height) -> Self {
        Self { heights: spread_up_to(newest), begun: 0.into(), finished: 0.into() }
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

/// Reads one sample after another. Much can go at once under a running validator too, as when a
/// bucket lets old objects expire. And a start passes over what is out of reach.
#[derive(Default)]
pub(super) struct Resampling {
    unread: Vec<Height>,
}

impl Resampling {
    /// Reads a block up to `newest`.
    pub fn step(&mut self, shared: &Shared, newest: Height) -> Result<(), Error> {
        if self.unread.is_empty() {
            shared.store.forget_reads();
            unless_fatal(shared.store.mend_handovers())?;
            self.unread = spread_up_to(newest);
        }
        if let Some(height) = self.unread.pop() {
            super::check(shared, height)?;
        }
        Ok(())
    }
}

/// Evenly, from the first block on.
fn spread_up_to(newest: Height) -> Vec<Height> {
    let stride = newest.0.div_ceil(BLOCKS).max(1) as usize;
    (1..=newest.0).step_by(stride).map(Height).collect()
}
