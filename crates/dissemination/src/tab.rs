//! What each peer has lately used of something scarce, and how much of that is its due (D22, D23).
//!
//! While all peers together keep within a budget, nobody has used too much. Beyond it the busiest
//! are all cut to one level, so liars can take from an honest peer only what it uses above that.

use std::time::Duration;

use tidewater_protocol::{Timestamp, ValidatorIndex};

/// A peer may always use this many times what the middle one does.
const TIMES_THE_MIDDLE: f64 = 2.0;
/// The budget has room for everyone to use as much as the middle peer, and for this many more.
/// Our budgets are guesses, and a load that most peers share is no attack.
const SPARE_PEERS: f64 = 3.0;

/// What may be used in the time for which use is remembered.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub memory: Duration,
    /// By all peers together.
    pub budget: f64,
    /// By each peer, whatever the others use.
    pub least: f64,
}

impl Terms {
    /// How long use takes to fade from so many times a level to that level. The fraction is nearly
    /// the logarithm, and unlike that it is the same on every machine.
    pub fn time_to_fade(&self, times: f64) -> Duration {
        self.memory.mul_f64(2.0 * (times - 1.0) / (times + 1.0))
    }
}

pub(crate) struct Tab {
    recent: Vec<f64>,
    faded_at: Timestamp,
}

impl Tab {
    pub fn new(committee_size: usize) -> Self {
        Self { recent: vec![0.0; committee_size], faded_at: Timestamp(0) }
    }

    /// Adds to a peer's use, and says how many times its due that is, if it is more.
    pub fn charge(
        &mut self,
        now: Timestamp,
        terms: Terms,
        peer: ValidatorIndex,
        amount: f64,
    ) -> Option<f64> {
        let remembered = terms.memory.div_duration_f64(terms.memory + now.since(self.faded_at));
        self.recent.iter_mut().for_each(|used| *used *= remembered);
        self.faded_at = now;
        self.recent[peer.as_usize()] += amount;
        Some(self.recent[peer.as_usize()] / self.level(terms)?).filter(|&times| times > 1.0)
    }

    /// Takes back the last charge.
    pub fn refund(&mut self, peer: ValidatorIndex, amount: f64) {
        self.recent[peer.as_usize()] -= amount;
    }

    /// The level to which the busiest must be cut, if any. The middle peer's use is no more than
    /// some honest peer's, so f liars cannot raise it at will.
    fn level(&self, terms: Terms) -> Option<f64> {
        let mut ranked = self.recent.clone();
        ranked.sort_unstable_by(f64::total_cmp);
        let middle = ranked[(ranked.len() - 1) / 2];
        let mut left = terms.budget.max(middle * (ranked.len() as f64 + SPARE_PEERS));
        for (place, &used) in ranked.iter().enumerate() {
            let level = left / (ranked.len() - place) as f64;
            if used > level {
                return Some(level.max(TIMES_THE_MIDDLE * middle).max(terms.least));
            }
            left -= used;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Those of seven peers who are beyond their due, once each has used so much.
    fn beyond(budget: f64, least: f64, uses: [u16; 7]) -> Vec<u16> {
        let (mut tab, memory) = (Tab::new(7), Duration::from_secs(1));
        let terms = Terms { memory, budget, least };
        let mut charge =
            |peer, amount| tab.charge(Timestamp(0), terms, ValidatorIndex(peer), amount);
        (0..).zip(uses).for_each(|(peer, used)| _ = charge(peer, used.into()));
        (0..7).filter(|&peer| charge(peer, 0.0).is_some()).collect()
    }

    #[test]
    fn d22_only_the_busiest_are_cut_and_only_beyond_the_budget() {
        assert_eq!(beyond(100.0, 0.0, [90, 1, 1, 1, 1, 1, 1]), [0; 0], "one may have it all");
        assert_eq!(beyond(100.0, 0.0, [90, 90, 20, 1, 1, 1, 1]), [0, 1]);
        assert_eq!(beyond(100.0, 95.0, [90, 900, 20, 1, 1, 1, 1]), [1], "the least is sure");
        assert_eq!(beyond(100.0, 0.0, [90, 80, 70, 60, 50, 40, 30]), [0; 0], "all are busy");
        assert_eq!(beyond(100.0, 0.0, [900, 900, 70, 60, 50, 40, 30]), [0, 1]);
        assert_eq!(beyond(100.0, 0.0, [900, 900, 900, 9, 0, 0, 0]), [0, 1, 2], "short of half");
    }
}
