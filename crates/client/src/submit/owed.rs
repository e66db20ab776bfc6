//! The answers that a validator owes on one stream.
//!
//! A liar can send genuine receipts without end, and each costs a millisecond to verify. So an answer
//! that is not owed is a lie, and that is found before any signature is checked.

use std::time::{Duration, Instant};

use hashbrown::HashMap;
use tidewater_protocol::TransferId;
use tidewater_rpc::{Replies, Subject};

use crate::ReadError;
use crate::error::expect;

/// Goes by what was sent, and not by what is still open, since honest answers may come late.
pub(crate) struct Owed {
    /// How many copies of each id have had no answer, in this period and in the one before.
    copies: [HashMap<TransferId, u32>; 2],
    /// How many may be refused by their index, as by a validator that cannot parse them: one for each that was sent.
    unnamed: usize,
    period: Duration,
    began: Instant,
}

impl Owed {
    /// An answer stays owed for at least `period`. What a silent validator owes must be forgotten.
    pub fn new(period: Duration) -> Self {
        Self { copies: Default::default(), unnamed: 0, period, began: Instant::now() }
    }

    pub fn add(&mut self, sent: impl Iterator<Item = TransferId>) {
        if self.began.elapsed() > self.period {
            self.copies[1] = std::mem::take(&mut self.copies[0]);
            self.began = Instant::now();
        }
        for id in sent {
            *self.copies[0].entry(id).or_default() += 1;
            self.unnamed += 1;
        }
    }

    pub fn settle(&mut self, replies: &Replies) -> Result<(), ReadError> {
        let blocks = replies.receipts.iter().map(|(_, inclusions)| inclusions);
        expect(blocks.clone().all(|it| !it.is_empty()), "a block comes with no receipt")?;
        let refused = replies.refused.iter().filter_map(|(subject, _)| match subject {
            Subject::Id(id) => Some(id),
            Subject::Index(_) => None,
        });
        let unnamed = replies.refused.len() - refused.clone().count();
        expect(unnamed <= self.unnamed, "it refuses more than was sent")?;
        self.unnamed -= unnamed;
        let count = replies.receipts.len() + replies.refused.len() + replies.pending.len();
        expect(count > 0, "a message has no answer")?;
        let mut ids =
            blocks.flatten().map(|it| &it.entry.id).chain(refused).chain(&replies.pending);
        expect(ids.all(|id| self.take(id)), "it answers what was not asked")
    }

    fn take(&mut self, id: &TransferId) -> bool {
        self.copies.iter_mut().rev().any(|copies| match copies.remove(id) {
            Some(count) if count > 1 => copies.insert(*id, count - 1).is_none(),
            found => found.is_some(),
        })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rpc::Reason;
    use tidewater_testkit::TestNetwork;

    use super::*;

    #[test]
    fn empty_messages_and_surplus_refusals_by_index_are_lies() {
        let (keys, mut owed) = (TestNetwork::new(1), Owed::new(Duration::MAX));
        owed.add([keys.sign(0, &keys.order(1, 1)).id()].into_iter());
        let mut is_owed = |count| {
            let refused = vec![(Subject::Index(0), Reason::Malformed.into()); count];
            owed.settle(&Replies { receipts: Vec::new(), refused, pending: Vec::new() }).is_ok()
        };
        assert_eq!([0, 1, 1].map(&mut is_owed), [false, true, false]);
    }
}
