//! Marks: which block holds a position, or comes before a time.
//!
//! A mark is a key without a body, so the index alone answers. It only saves a search over the
//! blocks: one may be missing, and the caller checks the block that it is given.

use std::time::Duration;

use tidewater_protocol::{BlockResults, Height, Position, Timestamp};

use super::Store;
use crate::Error;
use crate::record::{Key, Kind, Record};

/// How far back a mark is looked for. Without a limit, one search could visit every run that a
/// refill has written, because those hold ever older blocks.
const REACH_POSITIONS: u64 = 1 << 20;
const REACH_TIME: Duration = Duration::from_secs(60);

impl Store {
    /// Stages the marks of an executed block.
    pub fn put_marks(&self, results: &BlockResults) -> Result<(), Error> {
        let put = |kind, number| {
            self.log.stage(Record::new(Key::mark(kind, number, results.height), vec![]))
        };
        if results.entry_count > 0 {
            put(Kind::PositionMark, results.first_position.0)?;
        }
        put(Kind::TimeMark, results.timestamp.0)
    }

    /// The block that probably holds the entry at `position`.
    pub fn block_holding(&self, position: Position) -> Result<Option<Height>, Error> {
        self.log.last_mark(
            Kind::PositionMark,
            position.0.saturating_sub(REACH_POSITIONS),
            position.0,
        )
    }

    /// The block that is probably the last before `time`.
    pub fn block_before(&self, time: Timestamp) -> Result<Option<Height>, Error> {
        self.log.last_mark(Kind::TimeMark, (time - REACH_TIME).0, time.0.saturating_sub(1))
    }
}
