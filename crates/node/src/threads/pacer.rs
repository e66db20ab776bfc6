//! Finds the [`Pace`] that this machine can keep.
//!
//! A batch or a block costs every validator the same few milliseconds however little it holds. With
//! cores to spare, many small ones give the shortest wait. Without, they only lengthen the queues.
//! A transfer waits once for its batch and about ten times for a core, so the pace is moved until
//! those two waits are about equal.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tidewater_protocol::Pace;

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// Fewer jobs than this since the last review is no load, however long each waited.
const LEAST_JOBS: u32 = 10;
/// Work may wait this long for each member of the committee: a tenth of a batch interval.
const TOLERANCE_PER_VALIDATOR: Duration = Duration::from_micros(100);
/// Or this part of a round trip to a quorum. Over long distances shorter waits hardly show, and
/// larger batches leave in larger bursts, which votes must then queue behind.
const TOLERANCE_PER_REACH: f64 = 0.25;
/// Quick to back off and slow to return, since a pace too fast costs far more than one too slow.
const SLOWING: f64 = 1.3;
const QUICKENING: f64 = 0.95;
/// At full pace, batches and blocks alone cost about a core, which should be well under half of
/// what there is. A validator known to have less need not find that out by falling behind. Cores
/// beyond the first count for less, since the transfers themselves will want them.
const CORES_FOR_FULL_PACE: f64 = 2.5;

pub(crate) struct Pacer {
    fastest: Pace,
    tolerance: Duration,
    state: Mutex<State>,
}

struct State {
    pace: Pace,
    reach: Duration,
    review_at: Instant,
    jobs: u32,
    waited: Duration,
}

impl Pacer {
    pub(crate) fn new(committee_size: usize, cores: f64) -> Self {
        let fastest = Pace::stretched_by(CORES_FOR_FULL_PACE / cores.min(cores.sqrt()));
        let review_at = Instant::now() + REVIEW_INTERVAL;
        let (reach, waited) = Default::default();
        let state = State { pace: fastest, reach, review_at, jobs: 0, waited };
        let tolerance = TOLERANCE_PER_VALIDATOR * committee_size as u32;
        Self { fastest, tolerance, state: state.into() }
    }

    pub(crate) fn pace(&self) -> Pace {
        self.state.lock().pace
    }

    pub(crate) fn set_reach(&self, reach: Duration) {
        self.state.lock().reach = reach;
    }

    /// Does a job, and returns the new pace if the time that it spent off a core changed it.
    pub(crate) fn watch(&self, queued: Instant, job: impl FnOnce()) -> Option<Pace> {
        let cpu_before = thread_cpu_time();
        job();
        let (ran, now) = (thread_cpu_time() - cpu_before, Instant::now());
        self.note(now, (now - queued).saturating_sub(ran))
    }

    fn note(&self, now: Instant, waited: Duration) -> Option<Pace> {
        let mut state = self.state.lock();
        state.jobs += 1;
        state.waited += waited;
        if now < state.review_at {
            return None;
        }
        let State { pace: old, reach, jobs, waited, .. } = *state;
        let mean = waited / jobs;
        let tolerance = old.stretch(self.tolerance).max(reach.mul_f64(TOLERANCE_PER_REACH));
        let change = if mean > tolerance && jobs >= LEAST_JOBS {
            SLOWING
        } else if mean < tolerance / 2 {
            QUICKENING
        } else {
            1.0
        };
        let pace = Pace::stretched_by(self.fastest.factor().max(old.factor() * change));
        let review_at = now + REVIEW_INTERVAL;
        *state = State { pace, reach, review_at, jobs: 0, waited: Duration::ZERO };
        (pace != old).then_some(pace)
    }
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pace after twenty seconds of 100 jobs a second, each of which waited `waited_ms`.
    fn settle(pacer: &Pacer, now: &mut Instant, waited_ms: u64) -> f64 {
        for _ in 0..2_000 {
            *now += Duration::from_millis(10);
            pacer.note(*now, Duration::from_millis(waited_ms));
        }
        pacer.pace().factor()
    }

    #[test]
    fn a_small_share_of_a_machine_never_runs_at_full_pace() {
        let (pacer, mut now) = (Pacer::new(100, 0.5), Instant::now());
        assert_eq!(pacer.pace().factor(), 5.0);
        assert_eq!(settle(&pacer, &mut now, 0), 5.0);
    }

    #[test]
    fn the_pace_follows_the_wait_for_a_core_and_comes_back() {
        let (pacer, mut now) = (Pacer::new(100, 8.0), Instant::now());
        assert_eq!(settle(&pacer, &mut now, 5), 1.0);
        assert!((3.0..4.0).contains(&settle(&pacer, &mut now, 30)));
        assert_eq!(settle(&pacer, &mut now, 900), Pace::SLOWEST.factor());
        assert_eq!(settle(&pacer, &mut now, 1), 1.0);
        pacer.set_reach(Duration::from_millis(200));
        assert_eq!(settle(&pacer, &mut now, 30), 1.0);
    }
}
