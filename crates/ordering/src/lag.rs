//! How long this validator's own checks or syncs take: a moving average that one pause cannot
//! throw far, and that does not outlast the slowness which it measured.

use std::time::Duration;

use tidewater_protocol::Uptime;

/// A new sample counts for 1/`WEIGHT` of the average. See also [`Lag::cap_by`].
const WEIGHT: u32 = 8;
/// No sample counts for more than this plus twice the average. So only lasting slowness takes the
/// average beyond it, and from there one quick sample brings it back.
const LONGEST_SAMPLE: Duration = Duration::from_millis(1_500);
/// A sample this long may be a pause of the process, and one pause is counted only once. Shorter
/// samples cannot lengthen a timeout much, however many there are.
const PAUSE: Duration = Duration::from_millis(300);
/// A machine that is slow but at work finishes something more often than this.
const STALE_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Lag {
    average: Duration,
    sampled_at: Uptime,
    /// When the last long sample that counted ended.
    paused_until: Uptime,
}

impl Lag {
    pub fn average(&self) -> Duration {
        self.average
    }

    /// From when the average says nothing of the present, unless another sample comes.
    pub fn stale_at(&self) -> Uptime {
        self.sampled_at + STALE_AFTER
    }

    pub fn note(&mut self, began_at: Uptime, now: Uptime) {
        let (took, was_stale) = (now.since(began_at), began_at >= self.stale_at());
        self.sampled_at = now;
        if took >= PAUSE {
            // All that was under way in a freeze ends together, and measures that one freeze.
            if now.since(self.paused_until) < took / WEIGHT {
                return;
            }
            // Nor does one pause say anything of the time to come. A second one does.
            let last_pause = std::mem::replace(&mut self.paused_until, now);
            if now.since(last_pause) > took * WEIGHT && !was_stale && took > self.average * WEIGHT {
                return;
            }
        }
        let sample = took.min(LONGEST_SAMPLE + self.average * 2);
        self.average = (self.average * (WEIGHT - 1) + sample) / WEIGHT;
        self.average = self.average.min(LONGEST_SAMPLE.max(took * 2));
        if was_stale {
            self.cap_by(took);
        }
    }

    /// Takes one sample as proof that a stall is over, if it is far below the average.
    pub fn cap_by(&mut self, sample: Duration) {
        self.average = self.average.min(sample * WEIGHT);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::START_UPTIME;

    use super::*;

    const SLOW: Duration = Duration::from_millis(1_200);
    const QUICK: Duration = Duration::from_millis(1);

    /// Forty slow samples, which end `spacing` apart.
    fn slowed(spacing: Duration) -> Lag {
        let mut lag = Lag::default();
        (0..40).map(|count| START_UPTIME + spacing * count).for_each(|at| lag.note(at, at + SLOW));
        lag
    }

    #[test]
    fn l4_a_freeze_is_one_sample_and_a_slow_machine_is_many() {
        assert_eq!(slowed(QUICK).average(), SLOW / WEIGHT);
        assert!(slowed(SLOW / 12).average() > SLOW * 9 / 10);
    }

    #[test]
    fn l4_only_a_stale_average_falls_to_one_quick_sample() {
        let mut lag = slowed(SLOW);
        let soon = lag.stale_at() - QUICK;
        lag.note(soon, soon + QUICK);
        assert!(lag.average() > SLOW / 2);
        lag.note(lag.stale_at(), lag.stale_at() + QUICK);
        assert_eq!(lag.average(), QUICK * WEIGHT);
    }
}
