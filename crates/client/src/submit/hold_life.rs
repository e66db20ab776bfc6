//! Tells the repeat of a hold from one with another life.
//!
//! A hold has only its expiry, and a repeat counts that from a later moment. An outbox therefore lets two
//! lives differ by minutes. So [`expiry`] writes the life's seconds into the fraction of the expiry's second.

use std::time::Duration;

use tidewater_protocol::{Action, Order, Timestamp, Transfer};

/// Lives that differ by so many seconds are written alike. An outbox tells those apart.
const MARKS: u64 = 4_000;
const FIRST_MARK: u64 = 995_001;
/// Two runs of one command give lives this close, unless one has had to wait.
const SAME_LIFE: Duration = Duration::from_secs(2);

/// The expiry of a hold with this life. It is late by less than a second.
pub fn expiry(now: Timestamp, life: Duration) -> Timestamp {
    let (earliest, mark) = ((now + life).0, FIRST_MARK + life.as_secs() % MARKS);
    Timestamp(
        earliest + (mark + Timestamp::SECOND - earliest % Timestamp::SECOND) % Timestamp::SECOND,
    )
}

/// Whether `stored`, which an outbox has taken for the same order, has the same life if it is a hold.
pub(crate) fn is_repeat(wanted: &Order, stored: &Transfer) -> bool {
    let (Action::Hold { terms }, Ok(Action::Hold { terms: first })) =
        (&wanted.action, stored.action())
    else {
        return true;
    };
    let [mark, first_mark] = [terms.expiry, first.expiry].map(|it| it.0 % Timestamp::SECOND);
    // An SDK's hold has a mark only by chance.
    let gap = terms.expiry.since(wanted.deadline).abs_diff(first.expiry.since(stored.deadline()));
    let shortfall =
        wanted.deadline.since(terms.expiry).abs_diff(stored.deadline().since(first.expiry));
    let is_marked = (FIRST_MARK..FIRST_MARK + MARKS).contains(&first_mark);
    !is_marked || mark == first_mark || gap + shortfall <= SAME_LIFE
}
