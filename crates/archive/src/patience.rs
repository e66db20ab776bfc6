//! A limit on the time for which many calls may wait, in all.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Each call has a timeout, but a store that is merely slow can hold up a long row of calls for hours.
/// Once this is used up, every call fails at once. It has no limit until it is given one.
#[derive(Default)]
pub struct Patience(Mutex<Option<Limit>>);

struct Limit {
    left: Duration,
    /// Calls that wait side by side count once.
    counted_until: Instant,
    has_refused: bool,
}

impl Patience {
    /// From now on, calls may wait for so long.
    pub fn limit(&self, left: Duration) {
        *self.0.lock() = Some(Limit { left, counted_until: Instant::now(), has_refused: false });
    }

    /// Ends the limit, and says whether it has made any call fail.
    pub fn lift(&self) -> bool {
        self.0.lock().take().is_some_and(|limit| limit.has_refused)
    }

    /// Runs a `wait` of at most `step`, if any time is left. A freeze of our own process counts as no more.
    pub(crate) fn spend<T>(&self, step: Duration, wait: impl FnOnce() -> T) -> Option<T> {
        if let Some(limit) = self.0.lock().as_mut().filter(|it| it.left.is_zero()) {
            limit.has_refused = true;
            return None;
        }
        let (began, outcome) = (Instant::now(), wait());
        if let Some(limit) = &mut *self.0.lock() {
            let since = std::mem::replace(&mut limit.counted_until, Instant::now()).max(began);
            limit.left = limit.left.saturating_sub((limit.counted_until - since).min(step));
        }
        Some(outcome)
    }
}
