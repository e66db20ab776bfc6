//! The date of a block (T2): which a leader gives it, and which a voter accepts.
//!
//! It is the block's timestamp, unless the ledger's time is ahead of the clocks. Dates rise from
//! block to block, and go back only from a date that no lying leader could have reached alone.

use std::time::Duration;

use tidewater_protocol::{Now, Timestamp, Vote};

/// A liar can date a block this many tolerances ahead of an honest clock: two by giving it no date
/// of its own while the ledger is a little ahead, and one by V2 and the clocks' skew together.
const LIARS_REACH: u32 = 3;
/// The least step of any clock.
pub(crate) const INSTANT: Duration = Duration::from_micros(1);

/// V2: the earliest timestamp that a child of `parent` can have.
pub(crate) fn earliest_child_of(parent: &Vote) -> Timestamp {
    parent.timestamp + INSTANT
}

/// One validator's view of the child of one block.
pub(crate) struct Dating {
    pub now: Now,
    pub parent_date: Timestamp,
    pub tolerance: Duration,
}

impl Dating {
    /// The date for a block with this timestamp, if it needs one.
    pub fn choose(&self, timestamp: Timestamp) -> Option<Timestamp> {
        let date = if self.is_parent_ahead_by(LIARS_REACH + 1) {
            self.now.date
        } else {
            self.now.date.max(self.parent_date + INSTANT)
        };
        (self.lead() > self.tolerance && date < timestamp).then_some(date)
    }

    /// Each limit is one tolerance wider than a leader's, since the two have different clocks.
    pub fn accepts(&self, timestamp: Timestamp, date: Option<Timestamp>) -> bool {
        let Some(date) = date else { return self.lead() <= 2 * self.tolerance };
        // A block that was long on its way is late by both of its times.
        let earliest = self.now.date.min(timestamp - self.lead()) - self.tolerance;
        let is_waiting =
            date == self.parent_date + INSTANT && !self.is_parent_ahead_by(LIARS_REACH + 2);
        !self.lead().is_zero()
            && (earliest..timestamp).contains(&date)
            && (date <= self.now.date + self.tolerance || is_waiting)
            && (date > self.parent_date || self.is_parent_ahead_by(LIARS_REACH))
    }

    /// Whether the parent's date is false, but too little for the child's to go back from it.
    pub fn is_held_ahead(&self) -> bool {
        self.is_parent_ahead_by(1) && !self.is_parent_ahead_by(LIARS_REACH + 1)
    }

    fn lead(&self) -> Duration {
        self.now.ledger.since(self.now.date)
    }

    fn is_parent_ahead_by(&self, tolerances: u32) -> bool {
        self.parent_date > self.now.date + tolerances * self.tolerance
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::START;

    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    fn at(milliseconds: i64) -> Timestamp {
        Timestamp(START.0.saturating_add_signed(1_000 * milliseconds))
    }

    fn dating(date_ms: i64, ledger_ms: i64, parent_ms: i64) -> Dating {
        let now = Now { date: at(date_ms), ..at(ledger_ms).into() };
        Dating { now, parent_date: at(parent_ms), tolerance: Duration::from_secs(2) }
    }

    #[test]
    fn t2_no_block_has_a_date_of_its_own_while_clocks_were_never_wrong() {
        let healthy = dating(0, 0, -60_000);
        for timestamp_ms in [-30_000, 0, 1_000] {
            let timestamp = at(timestamp_ms);
            assert!(healthy.choose(timestamp).is_none() && healthy.accepts(timestamp, None));
            for offset_ms in [-HOUR_MS, -1_000, -1, 0, 1, HOUR_MS] {
                assert!(!healthy.accepts(timestamp, Some(at(timestamp_ms + offset_ms))));
            }
        }
    }

    #[test]
    fn t2_a_lying_leader_can_neither_move_the_date_nor_keep_a_false_one() {
        let accepts = |parent_ms, date| dating(0, HOUR_MS, parent_ms).accepts(at(HOUR_MS), date);
        assert!(accepts(-100, Some(at(0))) && accepts(HOUR_MS - 100, Some(at(0))));
        for date_ms in [-HOUR_MS, -100, 2_001, HOUR_MS - 1] {
            assert!(!accepts(-100, Some(at(date_ms))), "{date_ms}");
        }
        assert!(!accepts(-100, None) && !accepts(-60_000, Some(at(-2_001))));
        assert!(!accepts(60_000, Some(at(60_000) + INSTANT)));
    }

    #[test]
    fn t2_a_leader_holds_payments_back_for_just_as_long_as_its_date_would_be_false() {
        for lead_ms in (0..15_000).step_by(250).chain([HOUR_MS]) {
            let leader = dating(0, lead_ms, lead_ms - 1);
            let date = leader.choose(at(lead_ms)).unwrap_or(at(lead_ms));
            assert_eq!(leader.is_held_ahead(), date > at(2_000), "{lead_ms}");
        }
    }

    #[test]
    fn t2_a_voter_within_the_skew_accepts_whatever_an_honest_leader_chooses() {
        let times_ms = || (0..15_000).step_by(250).chain([HOUR_MS]);
        for (lead_ms, parent_ms) in times_ms().flat_map(|it| times_ms().map(move |to| (it, to))) {
            let parent_ms = parent_ms.min(lead_ms) - 100;
            let date = dating(0, lead_ms, parent_ms).choose(at(lead_ms));
            for (date_ms, ledger_ms) in [(-1_000, 0), (1_000, 0), (-1_000, 1_000), (0, -1_000)] {
                let voter = dating(date_ms, (lead_ms + ledger_ms).max(date_ms), parent_ms);
                assert!(voter.accepts(at(lead_ms), date), "{lead_ms} {parent_ms} {date_ms}");
            }
        }
    }
}
