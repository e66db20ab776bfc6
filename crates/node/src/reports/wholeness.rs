//! What this validator can truly say of its copy of the log. `/whole` and the metrics say the same.

use std::fmt;
use std::time::Duration;

use tidewater_protocol::{CutNumber, Now, Timestamp};

use crate::parts::Parts;

/// So many runs of lost cuts are named.
const MOST_RUNS: usize = 20;

/// The answer of `/whole`.
#[derive(derive_more::Display)]
pub(crate) enum Wholeness {
    /// Every block and batch has been read or written since then. Of later damage nothing is known (W15).
    #[display("whole: all read or written since {}", date(_0))]
    Whole(Timestamp),
    /// The same, but that is too long ago.
    #[display("unread: some history may not have been read since {}", date(_0))]
    Unread(Timestamp),
    /// No member supplies the chunks of these cuts (W21). An archive that is away supplies none either.
    #[display("lost or out of reach: no member supplies cuts {}", runs(_0))]
    Lost(Vec<CutNumber>),
    #[display("archiving: {_0}")]
    Archiving(&'static str),
    #[display("catching up")]
    CatchingUp,
    /// So many blocks are left.
    #[display("refilling: {_0} blocks left")]
    Refilling(u64),
}

impl Wholeness {
    /// Nothing counts that was read longer ago than `within`, or than `scrub.max_age_s`.
    pub(crate) fn of(parts: &Parts, within: Duration) -> Self {
        let (history, reader) = (parts.history(), &parts.queries.reader);
        let (lost, since) = (reader.lost_cuts(), reader.read_since());
        let now = parts.clock.now();
        let since = since.map(|it| earliest_date_of(it, now));
        let within = within.min(parts.store.options().max_scrub_age);
        match (history.refill_blocks, since) {
            _ if !lost.is_empty() => Self::Lost(lost),
            (0 | 1, _) if let Some(obstacle) = parts.archive_obstacle() => {
                Self::Archiving(obstacle)
            }
            (0, _) if !history.is_whole => Self::CatchingUp,
            (0 | 1, Some(since)) if now.date.since(since) > within => Self::Unread(since),
            (0, Some(since)) => Self::Whole(since),
            (blocks, _) => Self::Refilling(blocks.max(1)),
        }
    }
}

fn date(time: &Timestamp) -> impl fmt::Display {
    humantime::format_rfc3339_seconds(time.system_time())
}

/// When the ledger's clock can have shown `time`. While that is ahead, it runs at half speed (T2).
fn earliest_date_of(time: Timestamp, now: Now) -> Timestamp {
    let age = now.ledger.since(time) * if now.ledger > now.date { 2 } else { 1 };
    Timestamp(now.date.0.saturating_sub(age.as_micros() as u64))
}

/// As in "0 to 3, 7".
fn runs(cuts: &[CutNumber]) -> String {
    let name = |run: &[CutNumber]| match run {
        [first, .., last] => format!("{} to {}", first.0, last.0),
        _ => run[0].0.to_string(),
    };
    let mut runs = cuts.chunk_by(|one, other| one.next() == *other);
    let named = Vec::from_iter(runs.by_ref().take(MOST_RUNS).map(name)).join(", ");
    if runs.next().is_some() { named + " and more" } else { named }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn w15_a_ledger_that_is_ahead_makes_no_evidence_seem_newer() {
        let [hour, date] = [3_600_000_000, 1_800_000_000_000_000];
        let now = Now::from(Timestamp(date));
        assert_eq!(earliest_date_of(Timestamp(date - hour), now), Timestamp(date - hour));
        let ahead = Now { ledger: Timestamp(date + 500 * hour), ..now };
        assert_eq!(
            earliest_date_of(Timestamp(date + 499 * hour), ahead),
            Timestamp(date - 2 * hour)
        );
    }

    #[test]
    fn w21_lost_cuts_are_named_in_runs_and_not_without_end() {
        assert_eq!(runs(&[0, 1, 2, 3, 7, 9, 10].map(CutNumber)), "0 to 3, 7, 9 to 10");
        let scattered = Vec::from_iter((0..500).map(|it| CutNumber(2 * it)));
        assert!(runs(&scattered).ends_with(", 36, 38 and more"));
    }
}
