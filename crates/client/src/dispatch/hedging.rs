//! When a transfer goes to several endpoints at once (F11).
//!
//! Liars may serve everything but one transfer, and so keep a good record. A transfer that fails
//! again and again while others get through therefore goes to endpoints that are drawn at random.

/// To how many endpoints a transfer goes after its first setbacks. From then on it is f+1.
const FAN_OUTS: [usize; 3] = [1, 2, 8];
/// Prompt refusals are common under honest overload, so it takes this many to make a setback.
pub(super) const REFUSALS_PER_SETBACK: u8 = 8;

#[derive(Debug, Default)]
pub(super) struct Hedging {
    count: usize,
    /// Whether the last has yet to be answered by a broader attempt.
    is_new: bool,
    /// The lap of the last, or of the first attempt.
    lap: Option<u64>,
    attempts_since: u8,
    attempt_began_in_lap: u64,
}

impl Hedging {
    /// Says how many endpoints are to have this attempt.
    pub fn begin_attempt(&mut self, lap: u64) -> usize {
        self.lap.get_or_insert(lap);
        self.attempt_began_in_lap = lap;
        if std::mem::take(&mut self.is_new) {
            FAN_OUTS.get(self.count - 1).copied().unwrap_or(usize::MAX)
        } else {
            1
        }
    }

    pub fn end_attempt(&mut self, lap: u64) {
        self.attempts_since = self.attempts_since.saturating_add(1);
        let was_often_refused = self.attempts_since >= REFUSALS_PER_SETBACK && self.lap < Some(lap);
        if self.attempt_began_in_lap < lap || was_often_refused {
            self.count += 1;
            (self.is_new, self.lap, self.attempts_since) = (true, Some(lap), 0);
        }
    }
}
