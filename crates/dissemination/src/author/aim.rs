//! How long before a block an author seals, so that its batch just makes it (D3).
//!
//! Pings give a first guess. What they cannot show, such as the time to push, is learned from the
//! batches that miss their block.

use std::time::Duration;

/// A batch that misses its block waits a tick more, and an early one only as long as it was early.
/// The mean wait is least if about this many make it for each that does not.
const HITS_FOR_EACH_MISS: u32 = 12;
/// The correction moves in steps of this part of a tick, and by half a tick at most.
const STEPS: u32 = 128;

pub(crate) struct Aim {
    /// The time from sealing to the block, by the pings.
    pub guess: Option<Duration>,
    steps: u32,
}

impl Default for Aim {
    fn default() -> Self {
        Self { guess: None, steps: STEPS / 2 }
    }
}

impl Aim {
    pub fn lead(&self, tick: Duration) -> Option<Duration> {
        Some((self.guess? + tick * self.steps / STEPS).saturating_sub(tick / 2))
    }

    /// A batch of ours has been proposed this long after it was sealed.
    pub fn proposed(&mut self, waited: Duration, tick: Duration) {
        let Some(lead) = self.lead(tick) else { return };
        let has_missed = waited > lead + tick * 3 / 4;
        self.steps = if has_missed {
            (self.steps + HITS_FOR_EACH_MISS).min(STEPS)
        } else {
            self.steps.saturating_sub(1)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn d3_a_leader_that_drags_moves_the_aim_by_half_a_tick_and_not_for_good() {
        let [guess, tick] = [200, 80].map(Duration::from_millis);
        let mut aim = Aim { guess: Some(guess), ..Aim::default() };
        (0..1_000).for_each(|_| aim.proposed(10 * guess, tick));
        assert_eq!(aim.lead(tick), Some(guess + tick / 2));
        (0..STEPS / 2).for_each(|_| aim.proposed(guess, tick));
        assert_eq!(aim.lead(tick), Some(guess));
    }
}
