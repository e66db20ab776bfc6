//! The debits of one wallet whose receipts an outbox has seen since its last reading.
//!
//! A statement is far slower to read than to pay. But if these are as many as the signed count has
//! grown by, and their blocks are still in the log, they are all that it would show.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Currency, Height, Position, Reference, Timestamp, TransferId};

use crate::Checkpoint;

/// No network stops, accepts a loss and goes on in less time. So a block that is in the log vouches
/// for one that came less than this before it.
const SHORTEST_RECOVERY: Duration = Duration::from_secs(1);

/// A use of a reference. Some debits are none, such as those that name only other payers.
pub(crate) type Debit = (Reference, TransferId);
type Block = (Height, Timestamp);

#[derive(Default)]
pub(crate) struct Witnessed(BTreeMap<(Currency, Height, Position), (Timestamp, Option<Debit>)>);

impl Witnessed {
    pub fn add(
        &mut self,
        currency: Currency,
        block: Block,
        position: Position,
        debit: Option<Debit>,
    ) {
        self.0.insert((currency, block.0, position), (block.1, debit));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn drop_through(&mut self, currency: Currency, height: Height) {
        self.0.retain(|place, _| place.0 != currency || place.1 > height);
    }

    /// An account's debits between two of its debit counts, if as many have been witnessed, and the
    /// blocks that vouch for all of them.
    pub fn all_between(
        &self,
        currency: Currency,
        opening: Checkpoint,
        closing: Checkpoint,
    ) -> Option<(Vec<Debit>, Vec<Block>)> {
        let due = closing.count.checked_sub(opening.count)?;
        let after = |it: Checkpoint| (currency, it.height.next(), Position(0));
        let seen = self.0.range(after(opening)..after(closing).max(after(opening)));
        (seen.clone().count() as u64 == due).then(|| {
            let blocks = Vec::from_iter(seen.clone().map(|(place, it)| (place.1, it.0)));
            let runs =
                blocks.chunk_by(|one, next| (one.1..one.1 + SHORTEST_RECOVERY).contains(&next.1));
            (
                seen.filter_map(|(_, it)| it.1).collect(),
                runs.map(|run| run[run.len() - 1]).collect(),
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn witnessed_debits_stand_for_a_statement_only_if_they_are_all_of_it() {
        let (mut witnessed, dollars) = (Witnessed::default(), Currency::USD);
        let other = "MXN".parse().unwrap();
        for (currency, at) in [(dollars, 5), (dollars, 6), (other, 7), (dollars, 8), (dollars, 9)] {
            let debit = (at != 6).then_some((Reference([at; 16]), TransferId([at; 32])));
            witnessed.add(
                currency,
                (Height(at.into()), Timestamp(at.into())),
                Position(at.into()),
                debit,
            );
        }
        let at = |height, count| Checkpoint { height: Height(height), count, timestamp: None };
        let (all, _) = witnessed.all_between(dollars, at(5, 10), at(8, 12)).unwrap();
        assert_eq!(all, [(Reference([8; 16]), TransferId([8; 32]))]);
        assert_eq!(witnessed.all_between(dollars, at(5, 10), at(8, 13)), None);
    }

    #[test]
    fn no_block_vouches_for_one_that_a_loss_could_part_it_from() {
        let mut witnessed = Witnessed::default();
        for (height, ms) in (1..).zip([100, 900, 1_800, 9_000, 2_000, 9_100]) {
            witnessed.add(
                Currency::USD,
                (Height(height), Timestamp(ms * 1_000)),
                Position(height),
                None,
            );
        }
        let closing = Checkpoint { height: Height(9), count: 6, timestamp: None };
        let (_, blocks) =
            witnessed.all_between(Currency::USD, Checkpoint::default(), closing).unwrap();
        assert_eq!(Vec::from_iter(blocks.iter().map(|it| it.0.0)), [3, 4, 5, 6]);
    }
}
