//! The end of an epoch (H1 to H9 in `docs/spec/epochs.md`).
//!
//! ```text
//! last block executed ─┬► synced ─► share ─► a quorum's shares ─┐
//! f+1 members' word ───┘             a peer's verified handovers ┴► synced ─► EnterEpoch
//! ```
//!
//! Until it holds a certified handover, a validator keeps the old epoch running: peers may need a
//! later block's commit to learn that the last one is final.

mod collector;
mod declarations;
mod departure;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    BatchHeader, Block, Height, Signature, Transfer, Uptime, ValidatorIndex, Verified, codec,
};

pub(crate) use self::collector::Collector;
pub use self::collector::{CheckedHandover, HandoverCheck};
pub(crate) use self::declarations::Declarations;
pub(crate) use self::departure::Departure;
use crate::history::Turn;
use crate::readiness::ReadinessTracker;

/// What validators say about the end of their epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HandoverMessage {
    /// My signature on the handover. It is large, and you get the same one by executing.
    Share(Signature),
    /// I am a guest, and cannot make batches. Put this declaration of mine in one of yours.
    Declaration(Transfer),
    /// You have said that you lag, so this is the encoded handover. It is decoded only once f+1 members
    /// have sent the same. A release that does not know this message never says that it lags.
    Statement(#[borsh(deserialize_with = "codec::read_list")] Vec<u8>),
}

/// What one epoch's validator leaves to the next. It ends with the process.
#[derive(Clone, Debug, Default)]
pub struct Carryover {
    /// Accepted, and not seen executed. They are batched again (H4).
    pub transfers: Vec<Verified<Transfer>>,
    /// Stored, and not seen executed. To find these on the disk takes a minute's blocks.
    pub(crate) batches: Vec<BatchHeader>,
    /// Committed, and not seen executed.
    pub(crate) blocks: Vec<Arc<Block>>,
    /// As it was last measured (D2).
    pub(crate) controller: Option<tidewater_dissemination::Controller>,
    pub(crate) vitals: ReadinessTracker,
    pub(crate) refill_blocks: Option<u64>,
    pub(crate) turn: Turn,
    pub(crate) is_stopping: bool,
    pub(crate) drawn: crate::history::Drawn,
    /// The least lag since a join, and when it was reached.
    pub(crate) least_lag: Option<(Duration, Uptime)>,
    /// Until when the quorum is taken to need its votes still (E14).
    pub(crate) needed_until: Option<Uptime>,
    /// When leaders were lately deposed (L3).
    pub(crate) deposed_at: Vec<Uptime>,
    /// Who leads the next epoch's first round, if this process may vote in that (S13).
    pub(crate) incumbent: Option<ValidatorIndex>,
}

#[cfg(test)]
mod tests;

impl Carryover {
    /// After a crash: until when the operator may still stop this validator, if at all (C10).
    pub fn hold_turn_until(&mut self, end: Option<Uptime>) {
        self.turn = Turn::held_until(end);
    }

    /// The stored batches that no block up to `executed` names. The executor may have got further
    /// than the old validator heard, and an executed batch in this list would be erased.
    pub(crate) fn unexecuted_batches(&self, executed: Height) -> impl Iterator<Item = BatchHeader> {
        let blocks = self.blocks.iter().filter(|block| block.height() <= executed);
        let named = blocks.flat_map(|block| block.batches());
        let named: BTreeSet<_> = named.map(BatchHeader::digest).collect();
        self.batches.iter().copied().filter(move |header| !named.contains(&header.digest()))
    }
}

#[cfg(test)]
mod carryover_tests {
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn h3_a_batch_that_was_executed_unheard_is_not_left_to_expire() {
        let network = TestNetwork::new(4);
        let batches = [1, 2, 3].map(|it| network.batch(0, START, &[network.transfer(0, 1, it)]));
        let first = network.block(network.committee.root(), START, &batches[..1]);
        let second = network.block(first.reference(), START, &batches[1..2]);
        let headers = batches.map(|batch| *batch.header());
        let (batches, blocks) = (headers.into(), vec![first, second]);
        let carryover = Carryover { batches, blocks, ..Carryover::default() };
        for executed in 0..=2 {
            let left = Vec::from_iter(carryover.unexecuted_batches(Height(executed as u64)));
            assert_eq!(left, headers[executed..]);
        }
    }
}
