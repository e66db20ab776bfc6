//! A clock that runs only while the network is shown to move (F9).
//!
//! A *lap* ends when a transfer that set out during it has come back, and no sooner than one
//! timeout after it began. So laps last as long as the quickest way into the log takes. A stall
//! stops them, overload stretches them, and a slow validator cannot.

use std::time::{Duration, Instant};

/// An attempt is given up once it has sat out this many whole laps.
const MAX_WHOLE_LAPS: usize = 3;

#[derive(Debug)]
pub(super) struct Laps {
    number: u64,
    /// When the latest laps began, the current one last.
    starts: [Instant; MAX_WHOLE_LAPS + 1],
    /// When the youngest transfer set out that has come back.
    youngest_back: Instant,
}

impl Laps {
    pub fn new(now: Instant) -> Self {
        Self { number: 0, starts: [now; MAX_WHOLE_LAPS + 1], youngest_back: now }
    }

    pub fn came_back(&mut self, set_out_at: Instant) {
        self.youngest_back = self.youngest_back.max(set_out_at);
    }

    pub fn advance(&mut self, timeout: Duration, now: Instant) {
        let start = self.starts[MAX_WHOLE_LAPS];
        if self.youngest_back > start && now - start >= timeout {
            self.starts.rotate_left(1);
            self.starts[MAX_WHOLE_LAPS] = now;
            self.number += 1;
        }
    }

    pub fn has_ended_since(&self, time: Instant) -> bool {
        self.starts[MAX_WHOLE_LAPS] > time
    }

    /// Whatever was sent up to this moment has waited long enough.
    pub fn hopeless_up_to(&self) -> Option<Instant> {
        (self.number > MAX_WHOLE_LAPS as u64).then_some(self.starts[0])
    }

    /// Whether nothing has come back that set out within the last `time`.
    pub fn has_no_news_of(&self, time: Duration, now: Instant) -> bool {
        now - self.youngest_back > time
    }
}
