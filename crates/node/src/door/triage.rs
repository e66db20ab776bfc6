//! Which transfers a busy validator should not spend its capacity on.
//!
//! A transfer that reaches a block after its deadline has cost every validator its full price and
//! gets no receipt. Under overload clients retry until the deadline, so many that arrive are of
//! that kind. While others are being refused, these are refused first, unchecked. With capacity to
//! spare, every transfer gets its chance.

use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::Timestamp;

/// How long a validator counts as busy after it has had no room for someone.
const BUSY_MEMORY: Duration = Duration::from_secs(1);
/// How long a measured delay says something about the next transfer.
const DELAY_MEMORY: Duration = Duration::from_secs(2);
/// A longer delay than this was an outage, and foretells nothing.
const LONGEST_DELAY: Duration = Duration::from_secs(4);
/// About how long a transfer waits for a batch at a busy validator (D2).
const WAIT_FOR_BATCH: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Triage(Mutex<State>);

#[derive(Default)]
struct State {
    busy_until: Timestamp,
    /// From the sealing of our latest committed batch to the timestamp of its block.
    delay: Duration,
    delay_counts_until: Timestamp,
}

impl Triage {
    /// Someone was refused for lack of room. Our own verdicts are no such case, or they would
    /// keep an idle validator busy.
    pub(super) fn on_no_room(&self, now: Timestamp) {
        self.0.lock().busy_until = now + BUSY_MEMORY;
    }

    pub(super) fn is_busy(&self, now: Timestamp) -> bool {
        now < self.0.lock().busy_until
    }

    pub(super) fn on_batch_committed(&self, now: Timestamp, delay: Duration) {
        let mut state = self.0.lock();
        (state.delay, state.delay_counts_until) = (delay.min(LONGEST_DELAY), now + DELAY_MEMORY);
    }

    /// The earliest deadline that is worth trying to meet, unless all are.
    pub(super) fn earliest_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        let state = self.0.lock();
        let delay = if now < state.delay_counts_until { state.delay } else { Duration::ZERO };
        (now < state.busy_until).then(|| now + WAIT_FOR_BATCH + delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(1_000_000_000);

    #[test]
    fn only_a_busy_validator_asks_for_time_and_only_as_much_as_its_batches_take() {
        let (triage, delay) = (Triage::default(), Duration::from_secs(2));
        triage.on_batch_committed(NOW, delay);
        assert_eq!(triage.earliest_deadline(NOW), None);
        triage.on_no_room(NOW);
        assert_eq!(triage.earliest_deadline(NOW), Some(NOW + WAIT_FOR_BATCH + delay));
        assert_eq!(triage.earliest_deadline(NOW + BUSY_MEMORY), None);
    }

    #[test]
    fn an_outage_does_not_shut_the_door() {
        let triage = Triage::default();
        triage.on_batch_committed(NOW, Duration::from_secs(29));
        triage.on_no_room(NOW);
        assert_eq!(triage.earliest_deadline(NOW), Some(NOW + WAIT_FOR_BATCH + LONGEST_DELAY));
        let later = NOW + DELAY_MEMORY;
        triage.on_no_room(later);
        assert_eq!(triage.earliest_deadline(later), Some(later + WAIT_FOR_BATCH));
    }
}
