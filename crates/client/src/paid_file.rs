//! The file in which an outbox's folder keeps a wallet's debits (sdk/README.md). It is read whole.

use std::collections::{BTreeMap, HashMap};

use tidewater_protocol::{Currency, Digest, Height, Reference, Timestamp, TransferId, codec};

use crate::{Checkpoint, Cursors, Stretch};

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

    pub fn add(&mut self, Stretch { currency, after, end, debits }: Stretch) {
        let reached = self.cursors.get(&currency).map_or(Height(0), |cursor| cursor.height);
        if (after..end.height).contains(&reached) {
            self.cursors.insert(currency, end);
            self.paid.entry(currency).or_default().extend(debits);
        }
        self.line_count += 1;
    }

    pub fn debit_under(&self, reference: Reference) -> Option<TransferId> {
        self.paid.values().find_map(|debits| debits.get(&reference).copied())
    }

    /// Gives the file that holds the rest, in one line for each account.
    pub fn forget_before(&mut self, horizon: Timestamp) -> String {
        self.line_count = self.paid.len();
        let lines = self.paid.iter_mut().map(|(&currency, debits)| {
            debits.retain(|_, id| id.deadline() >= horizon);
            let (end, debits) = (self.cursors[&currency], debits.clone().into_iter().collect());
            Stretch { currency, after: Height(0), end, debits }.line()
        });
        lines.collect()
    }
}

impl Stretch {
    /// It begins with a line feed, which ends any torn line before it.
    pub fn line(&self) -> String {
        let Self { currency, after, end, debits } = self;
        let bytes = codec::encode(&(currency, after, end.height, end.count, debits));
        format!("\n{}{}", Digest::sha256(&bytes), hex::encode(&bytes))
    }

    fn parse(line: &[u8]) -> Option<Self> {
        let line = hex::decode(line).ok()?;
        let (_, bytes) = line.split_first_chunk().filter(|it| *it.0 == Digest::sha256(it.1).0)?;
        let (currency, after, height, count, debits) = codec::decode(bytes).ok()?;
        Some(Self { currency, after, end: Checkpoint { height, count }, debits })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(after: u8) -> String {
        let end = Checkpoint { height: Height(u64::from(after) + 1), count: u64::from(after) + 1 };
        let debits = vec![(Reference([after; 16]), TransferId([after; 32]))];
        Stretch { currency: Currency::USD, after: Height(after.into()), end, debits }.line()
    }

    #[test]
    fn a_file_that_is_written_anew_keeps_its_cursor_and_the_debits_within_the_horizon() {
        let mut known = Known::load((line(0) + &line(1)).as_bytes());
        let text = known.forget_before(TransferId([1; 32]).deadline());
        let known = Known::load((text + &line(2)).as_bytes());
        let is_known = |name| known.debit_under(Reference([name; 16])).is_some();
        assert_eq!(([0, 1, 2].map(is_known), known.line_count), ([false, true, true], 2));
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
