//! Which cuts make a checkpoint (E13). It depends only on the log, so all validators agree.
//!
//! A checkpoint writes the whole state, and a busy network cuts every 3 s. But a restart executes
//! all that follows the checkpoint, so they must not be far apart either.

use std::time::Duration;

use tidewater_protocol::{BlockResults, Height};

const PERIOD: Duration = Duration::from_secs(10);
/// Two million transfers at most, which take two or three seconds to execute.
const MAX_CUTS: u32 = 4;

pub(crate) struct Schedule {
    /// The last checkpoint's block, or genesis.
    last: BlockResults,
    cuts_since: u32,
}

impl Schedule {
    pub fn after(last: BlockResults) -> Self {
        Self { last, cuts_since: 0 }
    }

    /// Whether the cut that ends with this block makes one.
    pub fn is_due(&self, end: &BlockResults, ends_epoch: bool) -> bool {
        ends_epoch
            || self.last.height == Height(0)
            || self.cuts_since + 1 >= MAX_CUTS
            || end.timestamp >= self.last.timestamp + PERIOD
    }

    pub fn count_cut(&mut self, end: BlockResults, has_checkpoint: bool) {
        self.cuts_since += 1;
        if has_checkpoint {
            *self = Self::after(end);
        }
    }
}
