//! Which transfers a busy validator should not spend its capacity on.
//!
//! A transfer that reaches a block after its deadline has cost every validator its full price and
//! gets no receipt. Under overload clients retry until the deadline, so many that arrive are of
//! that kind. While others are being refused, these are refused first, unchecked. With capacity to
//! spare, every transfer gets its chance.

use std::time::Duration;

use tidewater_protocol::{Now, Timestamp, Uptime};

/// How long a validator counts as busy after it has had no room for someone.
const BUSY_MEMORY: Duration = Duration::from_secs(1);
/// How long a measured delay says something about the next transfer.
const DELAY_MEMORY: Duration = Duration::from_secs(2);
/// A longer delay than this was an outage, and foretells nothing.
const LONGEST_DELAY: Duration = Duration::from_secs(4);
/// About how long a transfer waits for a batch at a busy validator (D2).
const WAIT_FOR_BATCH: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Triage {
    busy_until: Uptime,
    /// From the sealing of our latest committed batch to the timestamp of its block.
    delay: Duration,
    delay_counts_until: Uptime,
}

impl Triage {
    /// Someone was refused for lack of room. Our own verdicts are no such case, or they would
    /// keep an idle validator busy.
    pub fn on_no_room(&mut self, now: Uptime) {
        self.busy_until = now + BUSY_MEMORY;
    }

    pub fn is_busy(&self, now: Uptime) -> bool {
        now < self.busy_until
    }

    pub fn on_batch_committed(&mut self, now: Uptime, delay: Duration) {
        (self.delay, self.delay_counts_until) = (delay.min(LONGEST_DELAY), now + DELAY_MEMORY);
    }

    /// The earliest deadline that is worth trying to meet, unless all are.
    pub fn earliest_deadline(&self, now: Now) -> Option<Timestamp> {
        let delay = if now.uptime < self.delay_counts_until { self.delay } else { Duration::ZERO };
        (now.uptime < self.busy_until).then(|| now.ledger + WAIT_FOR_BATCH + delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(1_000_000_000);

    #[test]
    fn only_a_busy_validator_asks_for_time_and_only_as_much_as_its_batches_take() {
        let (mut triage, delay) = (Triage::default(), Duration::from_secs(2));
        triage.on_batch_committed(Uptime(NOW.0), delay);
        assert_eq!(triage.earliest_deadline(Now::from(NOW)), None);
        triage.on_no_room(Uptime(NOW.0));
        assert_eq!(triage.earliest_deadline(Now::from(NOW)), Some(NOW + WAIT_FOR_BATCH + delay));
        assert_eq!(triage.earliest_deadline(Now::from(NOW + BUSY_MEMORY)), None);
    }

    #[test]
    fn an_outage_does_not_shut_everybody_out() {
        let mut triage = Triage::default();
        triage.on_batch_committed(Uptime(NOW.0), Duration::from_secs(29));
        triage.on_no_room(Uptime(NOW.0));
        assert_eq!(
            triage.earliest_deadline(Now::from(NOW)),
            Some(NOW + WAIT_FOR_BATCH + LONGEST_DELAY)
        );
        let later = NOW + DELAY_MEMORY;
        triage.on_no_room(Uptime(later.0));
        assert_eq!(triage.earliest_deadline(Now::from(later)), Some(later + WAIT_FOR_BATCH));
    }
}
