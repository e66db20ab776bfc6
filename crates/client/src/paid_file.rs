//! The file in which an outbox's folder keeps a wallet's debits (sdk/README.md). It is read whole.

use std::collections::{BTreeMap, HashMap};

use tidewater_protocol::{Currency, Digest, Reference, Timestamp, TransferId, codec};

use crate::{Cursor, Cursors, Stretch};

/// What one file says.
#[derive(Default)]
pub(crate) struct Known {
    /// Each account's latest debit under each reference.
    paid: BTreeMap<Currency, HashMap<Reference, TransferId>>,
    pub line_count: usize,
    pub cursors: Cursors,
}

impl Known {
    /// A line that is torn or lost costs only a longer reading, so the file is never synced.
    pub fn load(text: &[u8]) -> Self {
        let mut known = Self::default();
        text.split(|&it| it == b'\n').filter_map(Stretch::parse).for_each(|it| known.add(it));
        known
    }

    pub fn add(&mut self, stretch: Stretch) {
        if stretch.continues(self.cursors.get(&stretch.currency).copied().unwrap_or_default()) {
            self.cursors.insert(stretch.currency, stretch.end);
            let paid = self.paid.entry(stretch.currency).or_default();
            for (reference, id) in stretch.debits {
                let kept = paid.entry(reference).or_insert(id);
                *kept = std::cmp::min_by_key(*kept, id, precedence);
            }
        }
        self.line_count += 1;
    }

    pub fn debit_under(&self, reference: Reference) -> Option<TransferId> {
        self.paid
            .values()
            .filter_map(|debits| debits.get(&reference).copied())
            .min_by_key(precedence)
    }

    /// Gives the file that holds the rest, in one line for each account.
    pub fn forget_before(&mut self, horizon: Timestamp) -> String {
        self.line_count = self.paid.len();
        let lines = self.paid.iter_mut().map(|(&currency, debits)| {
            let end = self.cursors.get_mut(&currency).expect("it came with the debits");
            end.since = end.since.max(horizon);
            debits.retain(|_, id| id.deadline() >= horizon);
            let debits = debits.clone().into_iter().collect();
            Stretch { currency, after: Timestamp(0), end: *end, debits }.line()
        });
        lines.collect()
    }
}

impl Stretch {
    /// It begins with a line feed, which ends any torn line before it.
    pub(crate) fn line(&self) -> String {
        let Self { currency, after, end: Cursor { height, timestamp, count, since }, debits } =
            self;
        let bytes = codec::encode(&(currency, after, height, timestamp, count, since, debits));
        format!("\n{}{}", checksum(&bytes), hex::encode(&bytes))
    }

    fn parse(line: &[u8]) -> Option<Self> {
        let line = hex::decode(line).ok()?;
        let (_, bytes) = line.split_first_chunk().filter(|it| *it.0 == checksum(it.1).0)?;
        let (currency, after, height, timestamp, count, since, debits) =
            codec::decode(bytes).ok()?;
        Some(Self { currency, after, end: Cursor { height, timestamp, count, since }, debits })
    }
}

/// Of several debits under one reference, the least counts: an outbox's, or else the earliest.
fn precedence(id: &TransferId) -> (bool, TransferId) {
    (id.deadline().payer_count().is_none(), *id)
}

/// The tag makes a line of another layout count as damaged.
fn checksum(bytes: &[u8]) -> Digest {
    Digest::sha256(&[b"debits", bytes].concat())
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::Height;

    use super::*;

    fn line(after: u8) -> String {
        line_since(after, Timestamp(0))
    }

    fn line_since(after: u8, since: Timestamp) -> String {
        let count = u64::from(after) + 1;
        let end = Cursor { height: Height(count), timestamp: Timestamp(count), count, since };
        let debits = vec![(Reference([after; 16]), TransferId([after; 32]))];
        Stretch { currency: Currency::USD, after: Timestamp(after.into()), end, debits }.line()
    }

    #[test]
    fn a_file_that_is_written_anew_keeps_its_cursor_and_the_debits_within_the_horizon() {
        let horizon = TransferId([1; 32]).deadline();
        for (since, expected) in [(Timestamp(0), [true; 3]), (horizon, [false, true, true])] {
            let text = Known::load((line(0) + &line(1)).as_bytes()).forget_before(since);
            let known = Known::load((text + &line_since(2, since)).as_bytes());
            let is_known = |name| known.debit_under(Reference([name; 16])).is_some();
            assert_eq!(([0, 1, 2].map(is_known), known.line_count), (expected, 2));
        }
    }

    #[test]
    fn a_line_without_a_horizon_does_not_continue_one_with_a_horizon() {
        let known = Known::load((line_since(0, Timestamp(9)) + &line(1)).as_bytes());
        assert_eq!(known.cursors[&Currency::USD].since, Timestamp(9));
    }

    #[test]
    fn the_cursor_never_passes_a_line_that_is_lost_torn_or_altered() {
        let reached = |middle: &str| {
            let known = Known::load((line(0) + middle + &line(2)).as_bytes());
            (known.cursors[&Currency::USD].count, known.paid[&Currency::USD].len())
        };
        let (torn, altered) = (&line(1)[..99], line(1).replace("010101", "010102"));
        assert_eq!(["", torn, &altered].map(reached), [(1, 1); 3]);
        assert_eq!(reached(&(torn.to_owned() + &line(1) + &line(0))), (3, 3));
    }
}
