//! Transfers in our clients' queue that another author is carrying too (D22).
//!
//! A peer's batch proves nothing, since it may never be committed. So a transfer that is seen in one
//! is only set aside, once and for a short time. Nothing but the log makes us drop it.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use tidewater_protocol::{Timestamp, TransferId};

use crate::queue::Pending;

/// How long a transfer is set aside. It is all that a liar can add to the transfer's wait.
const ASIDE_FOR: Duration = Duration::from_secs(2);
/// A transfer with less time left than this is not set aside.
const LEAST_TIME_LEFT: Duration = Duration::from_secs(10);
/// How long we count as busy after refusing a client, and watch peers' batches after a repeat.
const MEMORY: Duration = Duration::from_secs(10);
/// What is seen in peers' batches is remembered for one or two of these periods.
const PERIOD: Duration = Duration::from_secs(1);
/// The most that is noted in one period. That is over all the default caps, and fits 5 MB.
const MOST_SEEN: usize = 450_000;

#[derive(Default)]
pub(crate) struct Repeats {
    busy_until: Timestamp,
    watch_until: Timestamp,
    /// The ends of the ids, in this period and the one before. Never iterated.
    seen: [HashSet<u64>; 2],
    period_ends_at: Timestamp,
    /// Each with when it comes back, the earliest first.
    aside: VecDeque<(Timestamp, Pending)>,
    aside_bytes: u64,
}

impl Repeats {
    pub fn on_refusal(&mut self, now: Timestamp) {
        self.busy_until = now + MEMORY;
    }

    /// Another author has got a transfer into the log that we were carrying.
    pub fn on_repeat(&mut self, now: Timestamp) {
        self.watch_until = now + MEMORY;
    }

    /// Whether a repeat would take the place of another transfer.
    pub fn are_costly(&self, now: Timestamp) -> bool {
        now < self.busy_until
    }

    /// Whether peers' batches are worth listing. That takes CPU, so it waits for the first repeat.
    pub fn is_watching(&self, now: Timestamp) -> bool {
        self.are_costly(now) && now < self.watch_until
    }

    pub fn saw(&mut self, now: Timestamp, ids: &[TransferId]) {
        if self.is_watching(now) {
            self.forget_old(now);
            let room = MOST_SEEN - self.seen[0].len();
            self.seen[0].extend(ids.iter().take(room).map(end_of));
        }
    }

    /// Gives a transfer back, unless it is now set aside.
    pub fn sift(&mut self, now: Timestamp, pending: Pending) -> Option<Pending> {
        self.forget_old(now);
        let is_seen = self.seen.iter().any(|seen| seen.contains(&end_of(&pending.id)));
        if !is_seen || pending.was_set_aside || pending.id.deadline() < now + LEAST_TIME_LEFT {
            return Some(pending);
        }
        self.aside_bytes += pending.counted_bytes();
        self.aside.push_back((now + ASIDE_FOR, Pending { was_set_aside: true, ..pending }));
        None
    }

    pub fn take_due(&mut self, now: Timestamp) -> Option<Pending> {
        let (_, pending) = self.aside.pop_front_if(|(due_at, _)| *due_at <= now)?;
        self.aside_bytes -= pending.counted_bytes();
        Some(pending)
    }

    pub fn next_wake(&self) -> Timestamp {
        self.aside.front().map_or(Timestamp::NEVER, |(due_at, _)| *due_at)
    }

    pub fn bytes(&self) -> u64 {
        self.aside_bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = &Pending> {
        self.aside.iter().map(|(_, pending)| pending)
    }

    fn forget_old(&mut self, now: Timestamp) {
        if self.period_ends_at <= now {
            let [last, _] = std::mem::take(&mut self.seen);
            if now < self.period_ends_at + PERIOD {
                self.seen[1] = last;
            }
            self.period_ends_at = now + PERIOD;
        }
    }
}

/// The last bytes of an id's hash. Two transfers that share them cost one a short wait at most.
fn end_of(id: &TransferId) -> u64 {
    u64::from_le_bytes(*id.0.last_chunk().expect("an id has 32 bytes"))
}
