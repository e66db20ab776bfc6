//! The line in which reads ask the validators. It outlasts each read, so that a task of many reads does
//! not wait for the same slow validator in every one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Validator;

/// How long a validator stays at the back that the client needs for its limits or its token. It doubles
/// each time, so that one which lies costs little.
const LEAST_ABSENCE: Duration = Duration::from_secs(4);
/// The longest. After as long again without a fault, the doubling begins anew.
const LONGEST_ABSENCE: Duration = Duration::from_secs(64);

/// Where one validator stands in the line.
pub(crate) struct Standing {
    /// The client lists it first. It may be slow only because it is busy with this client's transfers.
    pub is_preferred: bool,
    comes_back: bool,
    /// When it was last set back, and for how long if it comes back.
    setback: Mutex<Option<(Instant, Duration)>>,
}

impl Standing {
    pub fn new(is_preferred: bool, has_token: bool) -> Arc<Self> {
        Self { is_preferred, comes_back: is_preferred || has_token, setback: None.into() }.into()
    }

    /// Moves it behind all others.
    pub fn set_back(&self) {
        self.set_back_at(Instant::now());
    }

    fn set_back_at(&self, now: Instant) {
        let mut setback = self.setback.lock();
        let absence = match *setback {
            // Reads that were under way together are one fault.
            Some((last, absence)) if now - last < absence => absence,
            Some((last, absence)) if now - last < absence + LONGEST_ABSENCE => 2 * absence,
            _ => LEAST_ABSENCE,
        };
        *setback = Some((now, absence.min(LONGEST_ABSENCE)));
    }

    /// When it went to the back, if it is still there.
    pub fn behind_since(&self, now: Instant) -> Option<Instant> {
        let (since, absence) = (*self.setback.lock())?;
        (!self.comes_back || now - since < absence).then_some(since)
    }
}

/// The order of preference, and then those that have been set back, the most recent last.
pub(super) fn line(validators: &[Arc<Validator>]) -> Vec<&Arc<Validator>> {
    let (mut line, now) = (Vec::from_iter(validators), Instant::now());
    // Another read may set one back meanwhile, so each is looked at once.
    line.sort_by_cached_key(|it| it.standing.behind_since(now));
    line
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_needed_validator_comes_back_and_later_each_time() {
        let (preferred, other) = (Standing::new(true, false), Standing::new(false, false));
        let mut now = Instant::now();
        other.set_back_at(now);
        let absences = [0, 0, 0, 0, 0, 0, 64].map(|calm_s| {
            now += Duration::from_secs(calm_s);
            (0..3).for_each(|_| preferred.set_back_at(now));
            let is_back =
                |&it: &u64| preferred.behind_since(now + Duration::from_secs(it)).is_none();
            let absence_s = (0..).find(is_back).unwrap();
            now += Duration::from_secs(absence_s);
            absence_s
        });
        assert_eq!(absences, [4, 8, 16, 32, 64, 64, 4]);
        assert!(other.behind_since(now).is_some());
    }
}
