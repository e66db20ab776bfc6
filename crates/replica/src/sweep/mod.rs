//! Making a stretch of executed history whole: after a join, or after damage.
//!
//! A sweep walks down from a height. Its [`Window`] runs ahead and reports what the disk lacks, so
//! that peers supply it. The sweep passes a block only once it has read the block's record,
//! signatures and every batch, and on the way it makes any id run again that is not whole.

mod runs;
mod window;

use std::ops::Range;

use tidewater_protocol::{Block, Height};
use tidewater_storage::Error;

use self::runs::OpenRuns;
use self::window::{Window, payload_bytes};
use crate::record::Record;
use crate::shared::Shared;

/// How much a sweep reads in one step, unless a single block is larger.
const STEP_BYTES: u64 = 8 << 20;
/// About a minute without progress.
const WARN_AFTER_STEPS: u32 = 600;

pub(crate) struct Sweep {
    /// Still to be passed. The sweep goes on below these while any run is open.
    heights: Range<Height>,
    /// Where `heights` ended at first.
    top: Height,
    window: Window,
    runs: OpenRuns,
    /// How many steps have passed no block.
    idle_steps: u32,
}

impl Sweep {
    pub fn over(heights: Range<Height>) -> Self {
        Self {
            window: Window::below(heights.end),
            top: heights.end,
            heights,
            runs: OpenRuns::default(),
            idle_steps: 0,
        }
    }

    /// What a sweep would have to cover, in order to finish this one's work.
    pub fn remaining(&self) -> Range<Height> {
        self.heights.start
            ..self.runs.sealers().map(Height::next).fold(self.heights.end, Height::max)
    }

    pub fn blocks_left(&self) -> u64 {
        let remaining = self.remaining();
        remaining.end.0.saturating_sub(remaining.start.0)
    }

    pub fn blocks_passed(&self) -> u64 {
        self.top.0 - self.remaining().end.0
    }

    pub fn is_done(&self) -> bool {
        self.remaining().is_empty()
    }

    /// Passes a few blocks, and says whether it could go on at once.
    pub fn step(&mut self, shared: &Shared) -> Result<bool, Error> {
        self.idle_steps = (self.idle_steps + 1) % WARN_AFTER_STEPS;
        if self.idle_steps == 0 {
            let height = (self.heights.end - 1).0;
            tracing::warn!(height, "no peer has supplied what this old block lacks");
        }
        let lowest = if self.runs.is_empty() { self.heights.start } else { Height(1) };
        self.window.advance(shared, lowest);
        let mut read_bytes = 0;
        while read_bytes < STEP_BYTES && !self.is_done() {
            let Some((record, block)) = self.window.first_if_stored(shared) else { break };
            if !read(shared, &mut self.runs, self.heights.start, record, &block)? {
                self.window.report_unreadable(shared);
                return Ok(false);
            }
            self.window.pass();
            (self.heights.end, self.idle_steps) = (block.height(), 0);
            read_bytes += payload_bytes(&block).max(1);
        }
        Ok(read_bytes >= STEP_BYTES || (read_bytes > 0 && self.window.is_empty()))
    }
}

/// Reads every batch of a block for its ids, and says whether all went well. It may be repeated.
fn read(
    shared: &Shared,
    runs: &mut OpenRuns,
    lowest: Height,
    record: &Record,
    block: &Block,
) -> Result<bool, Error> {
    if block.digest() != record.results.block {
        return Err(Error::Forked(block.height()));
    }
    runs.begin_block(record);
    if block.height() >= lowest {
        runs.open_those_not_whole(shared, record)?;
    }
    let mut places = record.places().peekable();
    for (index, certificate) in block.certificates().iter().enumerate() {
        let Some(batch) = shared.durable_batch(block.height(), certificate) else {
            return Ok(false);
        };
        if let Some(place) = places.next_if(|place| place.index == index) {
            runs.gather(record, place, &batch);
        }
    }
    runs.store_complete(shared)?;
    Ok(true)
}
