//! Which authors send far more than the others, and are throttled on small machines (D20).

use std::time::Duration;

use tidewater_protocol::{BatchHeader, Timestamp};

use crate::action::Step;

/// Long, so that an outage and the backlog after it change little.
const MEMORY: Duration = Duration::from_secs(16);
const RECOUNT_INTERVAL: Duration = Duration::from_millis(500);

/// Honest authors hand off what is beyond about twice the mean (D16).
const TIMES_THE_USUAL: f64 = 4.0;

/// Nobody is a hog for sending what the rate cap allows in this time.
const FREE: Duration = Duration::from_secs(2);

pub(crate) struct Hogs {
    /// What each author has sent, fading over [`MEMORY`].
    recent_bytes: Vec<f64>,
    /// What the author in place f+1 has sent: f flooders cannot raise it above an honest one's.
    usual_bytes: f64,
    max_faulty: usize,
    counted_at: Timestamp,
}

impl Hogs {
    pub fn new(committee_size: usize, max_faulty: usize) -> Self {
        let recent_bytes = vec![0.0; committee_size];
        Self { recent_bytes, usual_bytes: 0.0, max_faulty, counted_at: Timestamp(0) }
    }

    /// Notes a push, and says for how long its author's next must wait, if at all.
    pub fn pause_after(&mut self, step: &Step, header: &BatchHeader) -> Option<Duration> {
        self.recount(step.now);
        let size_bytes = f64::from(header.size_bytes);
        let recent_bytes = &mut self.recent_bytes[header.author.as_usize()];
        *recent_bytes += size_bytes;
        let free_bytes = step.limits.bytes_in(FREE) as f64;
        let fair_bytes = (TIMES_THE_USUAL * self.usual_bytes).max(free_bytes);
        let is_short_of_cpu = step.limits.slowdown > 1.0;
        (is_short_of_cpu && *recent_bytes > fair_bytes)
            .then(|| MEMORY.mul_f64((size_bytes / fair_bytes).min(1.0)))
    }

    fn recount(&mut self, now: Timestamp) {
        let time = now.since(self.counted_at);
        if time >= RECOUNT_INTERVAL {
            self.counted_at = now;
            let remembered = MEMORY.div_duration_f64(MEMORY + time);
            self.recent_bytes.iter_mut().for_each(|bytes| *bytes *= remembered);
            let mut ranked = self.recent_bytes.clone();
            let most_first = |one: &f64, other: &f64| other.total_cmp(one);
            self.usual_bytes = *ranked.select_nth_unstable_by(self.max_faulty, most_first).1;
        }
    }
}
