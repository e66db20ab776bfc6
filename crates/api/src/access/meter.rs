//! Work that cannot be refused is paid for afterwards, by waiting.

use std::time::{Duration, Instant};

/// So much may be owed without any wait.
const BURST: Duration = Duration::from_secs(1);

/// Pays off units of work at a steady rate.
#[derive(Debug)]
pub(super) struct Meter {
    units_per_s: f64,
    max_debt: Option<Duration>,
    /// When all that has been charged will have been paid for.
    paid_at: Instant,
}

impl Meter {
    /// Whatever would take the debt beyond `max_debt` is forgiven.
    pub fn new(units_per_s: u32, max_debt: Option<Duration>, now: Instant) -> Self {
        Self { units_per_s: units_per_s.max(1).into(), max_debt, paid_at: now }
    }

    pub fn charge(&mut self, units: f64, now: Instant) {
        self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(units / self.units_per_s);
        if let Some(max_debt) = self.max_debt {
            self.paid_at = self.paid_at.min(now + BURST + max_debt);
        }
    }

    /// How long whoever has been charged must wait.
    pub fn debt(&self, now: Instant) -> Duration {
        self.paid_at.saturating_duration_since(now + BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seconds_worth_is_free_and_idle_time_buys_no_more() {
        let start = Instant::now();
        let later = start + Duration::from_secs(60);
        let mut meter = Meter::new(100, None, start);
        meter.charge(100.0, later);
        assert_eq!(meter.debt(later), Duration::ZERO);
        meter.charge(300.0, later);
        assert_eq!(meter.debt(later), Duration::from_secs(3));
        assert_eq!(meter.debt(later + Duration::from_secs(2)), Duration::from_secs(1));
    }

    #[test]
    fn a_debt_stops_at_its_limit() {
        let (now, limit) = (Instant::now(), Duration::from_secs(2));
        let mut meter = Meter::new(100, Some(limit), now);
        meter.charge(1e6, now);
        assert_eq!(meter.debt(now), limit);
    }
}
