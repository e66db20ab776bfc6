//! Holding upkeep back while the syncs that payments wait for are slow.
//!
//! A low priority keeps work neither off a disk, nor off cores that the host has given to another tenant.
//! So upkeep is paced. It has a backlog that it may not exceed, and speeds up smoothly as it nears that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A sync takes a few milliseconds unless the disk or the CPU is short.
const SLOW_SYNC: Duration = Duration::from_millis(30);
/// A slow sync holds upkeep back for so many times its own length.
const STRAIN_FACTOR: u32 = 8;
/// Upkeep without a backlog moves so much a second: three times the target's history, or a trickle.
const CALM_BYTES_PER_S: f64 = 250e6;
const STRAINED_BYTES_PER_S: f64 = 8e6;

/// Under strain, upkeep that has no pace rests for so many times as long as it has worked, within a bound.
const REST_FACTOR: u32 = 3;
const LONGEST_REST: Duration = Duration::from_secs(1);

/// Until when this machine counts as short of disk or CPU. Clones are the same.
#[derive(Clone, Default)]
pub struct Strain(Arc<Mutex<Option<Instant>>>);

impl Strain {
    /// Notes a sync that was asked for at `queued`, and has just ended.
    pub fn on_synced(&self, queued: Instant) {
        let (took, mut until) = (queued.elapsed(), self.0.lock());
        *until = (*until).max((took > SLOW_SYNC).then(|| queued + took * (1 + STRAIN_FACTOR)));
    }

    /// How long to rest after a step of upkeep that `began` then, and has no backlog to go by.
    pub fn rest_after(&self, began: Instant) -> Duration {
        let now = Instant::now();
        ((now - began) * REST_FACTOR * u32::from(self.is_felt(now))).min(LONGEST_REST)
    }

    fn is_felt(&self, now: Instant) -> bool {
        Some(now) < *self.0.lock()
    }
}

/// The pace of one kind of upkeep, on any number of threads.
pub struct Pace {
    strain: Strain,
    /// When the last piece of work was paid for, unless the pace has been lifted.
    paid_at: Mutex<Option<Instant>>,
}

impl Pace {
    /// One that slows down under this `strain`.
    pub fn new(strain: Strain) -> Self {
        Self { strain, paid_at: Some(Instant::now()).into() }
    }

    /// Ends all waits, for good.
    pub fn lift(&self) {
        *self.paid_at.lock() = None;
    }

    /// Waits after so many bytes of work. `backlog` gives the share of its limit that waits to be done.
    /// From 1 on, there is no wait. Hold no lock.
    pub fn pay(&self, size_bytes: usize, backlog: impl Fn() -> f64) {
        while let Some(rest) = self.rest(Instant::now(), size_bytes, backlog()) {
            std::thread::sleep(rest.min(2 * SLOW_SYNC));
        }
    }

    fn rest(&self, now: Instant, size_bytes: usize, backlog: f64) -> Option<Duration> {
        let is_strained = self.strain.is_felt(now);
        let least_rate = STRAINED_BYTES_PER_S / (1.0 - backlog).max(0.0);
        let rate = if is_strained { least_rate } else { least_rate.max(CALM_BYTES_PER_S) };
        let price = Duration::from_secs_f64(size_bytes as f64 / rate);
        let mut paid_at = self.paid_at.lock();
        let rest = ((*paid_at)? + price).checked_duration_since(now).filter(|it| !it.is_zero());
        if rest.is_none() {
            *paid_at = Some(now);
        }
        rest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Work comes at 80 MB/s, and may fall 4 GB behind. Gives the MB done in each of 120 seconds.
    fn done_mb(strained_s: u64) -> Vec<usize> {
        let (pace, mut done) = (Pace::new(Strain::default()), vec![0; 120]);
        let start = pace.paid_at.lock().unwrap();
        *pace.strain.0.lock() = Some(start + Duration::from_secs(strained_s));
        let mut backlog_kb = 0;
        for ms in 0..120_000 {
            backlog_kb += 80;
            let (now, backlog) = (start + Duration::from_millis(ms), f64::from(backlog_kb) / 4e6);
            assert!(backlog < 1.0);
            if backlog_kb >= 4_000 && pace.rest(now, 4_000_000, backlog).is_none() {
                backlog_kb -= 4_000;
                done[ms as usize / 1_000] += 4;
            }
        }
        done
    }

    #[test]
    fn under_lasting_strain_upkeep_waits_and_then_keeps_up_without_a_burst() {
        let done = done_mb(120);
        assert!(done[..30].iter().all(|&mb| mb <= 20), "{done:?}");
        assert!(done[80..].iter().all(|mb| (76..=84).contains(mb)), "{done:?}");
        assert!(done.iter().all(|&mb| mb <= 84), "{done:?}");
    }

    #[test]
    fn once_the_strain_ends_the_backlog_is_worked_off_at_the_calm_rate() {
        let done = done_mb(60);
        assert_eq!(done.iter().sum::<usize>(), 80 * 120);
        assert!(done.iter().all(|&mb| mb <= 256), "{done:?}");
    }

    #[test]
    fn upkeep_without_a_pace_rests_only_under_strain_and_within_a_bound() {
        let (strain, now) = (Strain::default(), Instant::now());
        let after = |ms| strain.rest_after(now - Duration::from_millis(ms));
        assert_eq!(after(100), Duration::ZERO);
        *strain.0.lock() = Some(now + Duration::from_secs(3_600));
        assert!(after(100) >= Duration::from_millis(300));
        assert_eq!(after(5_000), LONGEST_REST);
    }

    #[test]
    fn only_a_slow_sync_is_a_strain() {
        let (strain, now) = (Strain::default(), Instant::now());
        strain.on_synced(now + Duration::from_secs(60));
        assert_eq!(*strain.0.lock(), None);
        strain.on_synced(now - Duration::from_secs(1));
        assert!(*strain.0.lock() >= Some(now + Duration::from_secs(8)));
    }
}
