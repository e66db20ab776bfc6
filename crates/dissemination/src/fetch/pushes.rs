//! Whether a missing batch may still come from its author, so that a fetch would bring a second
//! copy (D12).

use std::time::Duration;

use tidewater_protocol::{BatchHeader, Timestamp, ValidatorIndex};

use crate::action::Step;

/// A push that is merely a little slower than its certificate gets this long.
const GRACE: Duration = Duration::from_millis(100);

/// An author's older batches are taken to be still arriving for this long after the last.
const BACKLOG_GAP: Duration = Duration::from_millis(300);
const LONGEST_WAIT_FOR_BACKLOG: Duration = Duration::from_millis(1_500);

#[derive(Clone, Copy, Default)]
struct Author {
    pushed_at: Timestamp,
    /// The date of the batch that it last pushed.
    reached: Timestamp,
    /// Whether we have waited in vain for a batch of its, and it has pushed nothing since.
    is_withholding: bool,
}

pub(super) struct Pushes(Vec<Author>);

impl Pushes {
    pub fn new(committee_size: usize) -> Self {
        Self(vec![Author::default(); committee_size])
    }

    pub fn pushed(&mut self, now: Timestamp, author: ValidatorIndex, reached: Timestamp) {
        self.0[author.as_usize()] = Author { pushed_at: now, reached, is_withholding: false };
    }

    pub fn waited_in_vain(&mut self, author: ValidatorIndex) {
        self.0[author.as_usize()].is_withholding = true;
    }

    pub fn is_withholding(&self, author: ValidatorIndex) -> bool {
        self.0[author.as_usize()].is_withholding
    }

    /// Until when to wait for a batch that we have wanted since `wanted_at`.
    ///
    /// An author pushes in order. While its older batches keep coming, as after a partition, this
    /// one is coming too. Once a later one has come, it never will.
    pub fn awaited_until(
        &self,
        step: &Step,
        header: &BatchHeader,
        wanted_at: Timestamp,
    ) -> Timestamp {
        let (author, pace) = (self.0[header.author.as_usize()], step.limits.pace);
        if author.is_withholding || author.reached >= header.not_before {
            return wanted_at;
        }
        (author.pushed_at + pace.stretch(BACKLOG_GAP)).clamp(
            wanted_at + pace.stretch(GRACE),
            wanted_at + pace.stretch(LONGEST_WAIT_FOR_BACKLOG),
        )
    }
}
