//! Keeps BBR from stalling a connection on which nothing queues.
//!
//! Every ten seconds BBR shrinks its window to four packets, to drain any queue and measure the bare
//! path. That holds frames up for a round trip or two, and with a bare quorum everyone waits for the
//! one link that is at it. Starting BBR afresh keeps the window and restarts those ten seconds. A
//! fresh BBR is also more eager, which harms a path that is full. So a ping must first show that
//! there is no queue to drain (`journal/stalled-links.md`).

use std::time::{Duration, Instant};

/// From a renewal to the next ping. That leaves time for a few tries, since a lost packet delays one.
const INTERVAL: Duration = Duration::from_secs(6);
const RETRY: Duration = Duration::from_secs(1);
/// A round trip shows a queue if it exceeds the least by a quarter and this. On a path that is
/// shorter still, four packets a round trip are no stall.
const NOISE: Duration = Duration::from_millis(5);

/// When to renew one connection's BBR. It has no timer, so an idle connection costs nothing.
pub(crate) struct Renewal {
    ping_at: Instant,
    is_due: bool,
    least_round_trip: Duration,
}

impl Renewal {
    pub(crate) fn new(now: Instant) -> Self {
        Self { ping_at: now, is_due: false, least_round_trip: Duration::MAX }
    }

    /// Whether a ping should go ahead of the message that is about to be sent.
    pub(crate) fn wants_ping(&mut self, now: Instant) -> bool {
        let is_wanted = now >= self.ping_at && self.least_round_trip >= NOISE;
        if is_wanted {
            (self.ping_at, self.is_due) = (now + RETRY, true);
        }
        is_wanted
    }

    /// Whether to renew now.
    pub(crate) fn on_pong(&mut self, now: Instant, round_trip: Duration) -> bool {
        self.least_round_trip = self.least_round_trip.min(round_trip);
        let renews = self.is_due && round_trip <= self.least_round_trip * 5 / 4 + NOISE;
        if renews {
            (self.ping_at, self.is_due) = (now + INTERVAL, false);
        }
        renews
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In which tenths of a second a connection that sends in each is renewed.
    fn renewals(round_trip_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let start = Instant::now();
        let mut renewal = Renewal::new(start);
        let renews = |&tenth: &u64| {
            let now = start + Duration::from_millis(100 * tenth);
            renewal.wants_ping(now)
                && renewal.on_pong(now, Duration::from_millis(round_trip_ms(tenth)))
        };
        (0..300).filter(renews).collect()
    }

    #[test]
    fn a_clear_path_is_renewed_before_bbr_would_probe_even_if_pings_are_late() {
        assert_eq!(renewals(|tenth| 150 + tenth % 7), [0, 60, 120, 180, 240]);
        let lossy = |tenth| if (60..70).contains(&tenth) { 300 } else { 150 };
        assert_eq!(renewals(lossy), [0, 70, 130, 190, 250]);
    }

    #[test]
    fn a_path_with_a_queue_is_left_to_bbr_until_that_has_gone() {
        assert_eq!(
            renewals(|tenth| if (30..200).contains(&tenth) { 200 } else { 150 }),
            [0, 200, 260]
        );
    }

    #[test]
    fn a_path_inside_one_site_is_pinged_once() {
        assert_eq!(renewals(|_| 1), [0]);
    }

    #[test]
    fn pongs_that_the_heartbeat_asked_for_renew_nothing() {
        let now = Instant::now();
        assert!(!Renewal::new(now).on_pong(now, Duration::from_millis(150)));
    }
}
