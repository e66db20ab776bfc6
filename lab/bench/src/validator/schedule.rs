//! When one process turns its strikes on and off.
//!
//! A busy machine can hold up the announcement of a strike, or the thread that reads it, for longer
//! than the strike lasts. The strike then comes late, and is never left out.

use super::Switches;
use crate::Strike;

pub(super) struct Schedule {
    started_us: u64,
    /// The strikes that have been turned on here, in that order.
    begun: Vec<Begun>,
}

struct Begun {
    strike: Strike,
    /// It stays on until then, even if it should be over.
    least_until_us: u64,
    is_on: bool,
}

impl Schedule {
    /// For a process that started at this time.
    pub fn new(started_us: u64) -> Self {
        Self { started_us, begun: Vec::new() }
    }

    /// Turns `switches` as the published strikes against this process want them.
    pub fn follow(&mut self, strikes: &[Strike], now_us: u64, switches: &Switches) {
        let is_heeded = switches.plot.is_heeded();
        for begun in self.begun.iter_mut().filter(|begun| begun.is_on) {
            let is_over =
                !strikes.iter().any(|it| it.index == begun.strike.index && it.is_on(now_us));
            let is_felt = is_heeded || !begun.strike.kind().is_malicious();
            if is_over && is_felt && begun.least_until_us <= now_us {
                begun.is_on = false;
                switches.turn(&begun.strike, false);
            }
        }
        for strike in strikes {
            let began_here = (self.started_us..=now_us).contains(&strike.from_us);
            let is_new = self.begun.iter().all(|begun| begun.strike.index != strike.index);
            if is_new && (began_here || strike.is_on(now_us)) {
                let until_us = strike.until_us.filter(|_| began_here);
                let least_until_us = now_us + until_us.map_or(0, |it| (it - strike.from_us) / 2);
                self.begun.push(Begun { strike: strike.clone(), least_until_us, is_on: true });
                switches.turn(strike, true);
            }
        }
    }

    /// The strikes in the order of their claim to a new effect of their kind: those that are on, and
    /// then the latest, since what a strike has set going may be counted after its end.
    pub fn credited(&self) -> impl Iterator<Item = &Strike> {
        let on = self.begun.iter().filter(|begun| begun.is_on);
        on.chain(self.begun.iter().rev()).map(|begun| &begun.strike)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use tidewater_scenario::{Fault, FaultKind, Who};

    use super::*;

    /// From second 10 to second 11.
    fn strike(kind: FaultKind) -> [Strike; 1] {
        let fault = Fault { amount: Some(5.0), ..Fault::new(kind, Who::All, 10.0, Some(1.0)) };
        [Strike::new(0, &fault, vec![0], 0)]
    }

    /// Whether the clock is skewed after each look of a process that started at `started_ms`.
    fn skewed<const N: usize>(started_ms: u64, looks_ms: [u64; N]) -> [bool; N] {
        let (mut schedule, switches) = (Schedule::new(started_ms * 1000), Switches::default());
        looks_ms.map(|now_ms| {
            schedule.follow(&strike(FaultKind::ClockSkew), now_ms * 1000, &switches);
            switches.clock.skew_us.load(Relaxed) != 0
        })
    }

    #[test]
    fn a_strike_that_is_seen_in_time_keeps_its_times() {
        assert_eq!(skewed(0, [9_999, 10_040, 10_999, 11_000]), [false, true, true, false]);
    }

    #[test]
    fn a_strike_that_is_seen_too_late_still_happens_once() {
        assert_eq!(skewed(0, [12_000, 12_499, 12_500, 12_540]), [true, true, false, false]);
    }

    #[test]
    fn a_restarted_process_suffers_only_what_is_left() {
        assert_eq!(skewed(10_900, [10_900, 11_000]), [true, false]);
        assert_eq!(skewed(11_000, [11_000]), [false]);
    }

    #[test]
    fn a_lie_is_not_called_off_before_the_liar_has_heard_of_it() {
        let (mut schedule, switches) = (Schedule::new(0), Switches::default());
        for now_us in [10_000_000, 20_000_000] {
            schedule.follow(&strike(FaultKind::Flood), now_us, &switches);
        }
        assert!(switches.plot.is_engaged(FaultKind::Flood));
    }
}
