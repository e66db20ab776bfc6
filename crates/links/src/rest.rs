//! What a lane's threads do when they have run out of work. After a quiet spell a thread goes straight
//! back to its sockets. While it is busy it first rests, so that one wake-up serves many frames.
//!
//! All threads of a lane end their rests together, and only the last to finish wakes the receiver. So
//! more threads bring it no more wake-ups, and no smaller groups of batches
//! (`journal/fewer-copies-and-wake-ups.md`).

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// The rests of one lane.
pub(crate) struct Rest {
    gap: Duration,
    /// Rests end a whole number of gaps after this.
    origin: Instant,
    threads: Mutex<Vec<Thread>>,
    shortened: Condvar,
    has_unflushed: AtomicBool,
    /// Whether a thread has left the handing over to another. It changes under the lock of `threads`.
    is_owed: AtomicBool,
}

#[derive(Clone)]
struct Thread {
    activity: Activity,
    next_poll: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Activity {
    Working,
    Resting,
    Polling,
}

impl Rest {
    pub(crate) fn new(gap: Duration, threads: usize) -> Self {
        let origin = Instant::now();
        let threads = vec![Thread { activity: Activity::Polling, next_poll: origin }; threads];
        let (shortened, has_unflushed, is_owed) = Default::default();
        Self { gap, origin, threads: threads.into(), shortened, has_unflushed, is_owed }
    }

    pub(crate) fn on_woken(&self, thread: usize) {
        self.threads.lock()[thread].activity = Activity::Working;
    }

    /// Blocks a thread until its next poll is due. It calls `hand_over` before that, unless another thread
    /// is about to. If that one has not done so by the end of anyone's rest, it is waited for no longer.
    pub(crate) fn take(&self, thread: usize, hand_over: impl Fn()) {
        let (mut threads, now) = (self.threads.lock(), Instant::now());
        threads[thread].activity = Activity::Resting;
        let is_about_to = |it: &Thread| match it.activity {
            Activity::Working => true,
            Activity::Resting => it.next_poll <= now,
            Activity::Polling => false,
        };
        let leaves_it = !is_about_to(&threads[thread]) && threads.iter().any(is_about_to);
        self.is_owed.store(leaves_it, Relaxed);
        if !leaves_it {
            MutexGuard::unlocked(&mut threads, &hand_over);
        }
        let until = threads[thread].next_poll;
        if Instant::now() < until {
            self.shortened.wait_until(&mut threads, until);
        }
        let next_poll = self.poll_after(Instant::now());
        threads[thread] = Thread { activity: Activity::Polling, next_poll };
        if self.is_owed.swap(false, Relaxed) {
            drop(threads);
            hand_over();
        }
    }

    /// The common moment that is nearest to one gap from now.
    fn poll_after(&self, now: Instant) -> Instant {
        let latest = now + self.gap * 3 / 2;
        let past_ns = (latest - self.origin).as_nanos().checked_rem(self.gap.as_nanos());
        latest - Duration::from_nanos_u128(past_ns.unwrap_or(0))
    }

    pub(crate) fn on_queued(&self) {
        self.has_unflushed.store(true, Relaxed);
    }

    /// Ends each thread's rest, or its next, if frames have been queued since the last call.
    pub(crate) fn flush(&self) {
        if self.has_unflushed.swap(false, Relaxed) {
            self.threads.lock().iter_mut().for_each(|thread| thread.next_poll = self.origin);
            self.shortened.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3_600);

    #[test]
    fn a_flush_ends_a_rest_only_if_a_frame_waits() {
        let rest = Rest::new(HOUR, 1);
        rest.take(0, || {});
        rest.flush();
        assert!(rest.threads.lock()[0].next_poll > Instant::now());
        std::thread::scope(|scope| {
            scope.spawn(|| rest.take(0, || {}));
            rest.on_queued();
            rest.flush();
        });
    }

    #[test]
    fn threads_that_began_at_different_times_poll_together() {
        let (rest, milliseconds) = (Rest::new(Duration::from_millis(8), 2), Duration::from_millis);
        let polls = [0, 3, 5, 8, 11, 13].map(|it| rest.poll_after(rest.origin + milliseconds(it)));
        assert_eq!(polls, [8, 8, 16, 16, 16, 24].map(|it| rest.origin + milliseconds(it)));
        let now = Instant::now();
        assert_eq!(Rest::new(Duration::ZERO, 1).poll_after(now), now);
    }

    #[test]
    fn only_the_last_thread_hands_over_at_once_and_a_stuck_one_delays_that_by_one_rest() {
        let (rest, count) = (Rest::new(HOUR, 3), AtomicUsize::new(0));
        let hand_over = || _ = count.fetch_add(1, Relaxed);
        let await_rest = |thread: usize| {
            while rest.threads.lock()[thread].activity != Activity::Resting {
                std::thread::yield_now();
            }
        };
        (0..3).for_each(|thread| rest.take(thread, || {}));
        for (is_stuck, handed_over) in [(false, 1), (true, 0)] {
            count.store(0, Relaxed);
            (0..2 + usize::from(is_stuck)).for_each(|thread| rest.on_woken(thread));
            std::thread::scope(|scope| {
                for thread in 0..2 {
                    let (rest, hand_over) = (&rest, &hand_over);
                    scope.spawn(move || rest.take(thread, hand_over));
                    await_rest(thread);
                }
                while count.load(Relaxed) < handed_over {
                    std::thread::yield_now();
                }
                let before_the_end = count.load(Relaxed);
                rest.on_queued();
                rest.flush();
                assert_eq!(before_the_end, handed_over);
            });
            assert_eq!(count.load(Relaxed), 1);
        }
    }
}
