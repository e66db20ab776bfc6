//! How few calls go to a mount that hangs.
//!
//! Nothing can end a call that hangs in the kernel, so each costs a thread for good. But only a new
//! call can show that the mount was replaced. So calls become ever rarer probes: an hour costs 85
//! threads, and a day 420. The last probe of that day comes seven minutes after the one before.

use std::time::{Duration, Instant};

/// So many calls in a row may go unanswered before the others are held back.
const MOST_UNANSWERED: u32 = 8;
/// Each rest between two probes is so much longer than the last.
const REST_STEP: Duration = Duration::from_secs(1);

/// All since the last answer.
#[derive(Default)]
pub struct Silence {
    unanswered: u32,
    probes: u32,
    rests_until: Option<Instant>,
}

impl Silence {
    pub fn on_timeout(&mut self) {
        self.unanswered = self.unanswered.saturating_add(1);
    }

    pub fn is_long(&self) -> bool {
        self.unanswered >= MOST_UNANSWERED
    }

    /// Whether a call may be made `now`. If so, it is counted.
    pub fn admits(&mut self, now: Instant) -> bool {
        if self.rests_until.is_some_and(|until| now < until) {
            return false;
        }
        if self.is_long() {
            self.probes += 1;
            self.rests_until = Some(now + REST_STEP * self.probes);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_days_hang_takes_few_threads_and_is_probed_within_ten_minutes() {
        let (mut silence, began) = (Silence::default(), Instant::now());
        let mut is_tried = |&second: &u64| {
            let is_admitted = silence.admits(began + Duration::from_secs(second));
            silence.on_timeout();
            is_admitted
        };
        let calls = Vec::from_iter((0..86_400).filter(&mut is_tried));
        assert!(calls.len() < 430, "{}", calls.len());
        assert!(calls.is_sorted_by(|one, next| next - one < 600) && calls.last() > Some(&85_800));
    }
}
