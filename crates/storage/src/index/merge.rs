//! Joining neighbouring runs into one, a bounded step at a time.

use std::ops::Range;
use std::sync::Arc;

use super::run::{Cursor, Run, RunWriter};
use crate::Error;
use crate::record::{Key, Kind};
use crate::volume::Volume;

/// About a megabyte of output.
const ENTRIES_PER_STEP: usize = 16_384;

pub struct Merge {
    /// Oldest run first.
    inputs: Vec<Cursor>,
    output: RunWriter,
}

impl Merge {
    /// `runs` cover `segments`, oldest first.
    pub fn start(
        volume: &Volume,
        segments: Range<u64>,
        runs: Vec<Arc<Run>>,
    ) -> Result<Self, Error> {
        let least = Key::numbered(Kind::Batch, 0);
        let inputs =
            runs.into_iter().map(|run| Cursor::at(run, &least)).collect::<Result<_, _>>()?;
        Ok(Self { inputs, output: RunWriter::create(volume, segments)? })
    }

    /// Merges some more, and says whether any is left.
    pub fn step(&mut self) -> Result<bool, Error> {
        for _ in 0..ENTRIES_PER_STEP {
            // Of equal keys the first is taken, which in this direction is the newest.
            let heads = self.inputs.iter().rev().filter_map(Cursor::peek);
            let Some(next) = heads.min_by_key(|entry| entry.key) else { return Ok(false) };
            self.output.push(next)?;
            for input in &mut self.inputs {
                if input.peek().is_some_and(|entry| entry.key == next.key) {
                    input.advance()?;
                }
            }
        }
        self.output.sync().map(|()| true)
    }

    pub fn finish(self) -> Result<Run, Error> {
        self.output.finish()
    }
}
