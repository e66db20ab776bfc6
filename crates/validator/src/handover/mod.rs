//! The end of an epoch (H1 to H9 in `docs/epochs.md`).
//!
//! ```text
//! last block executed and synced ─► share ─► a quorum's shares ─┐
//!                                    a peer's verified handovers ┴► synced ─► EnterEpoch
//! ```
//!
//! Until it holds a certified handover, a validator keeps the old epoch running: peers may need a
//! later block's commit to learn that the last one is final.

mod collector;
mod declarations;
mod departure;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Signature, Transfer, Verified};

pub(crate) use self::collector::Collector;
pub use self::collector::{CheckedHandover, HandoverCheck};
pub(crate) use self::declarations::Declarations;
pub(crate) use self::departure::Departure;
use crate::readiness::Vitals;

/// What validators say about the end of their epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HandoverMessage {
    /// My signature on the handover. It is large, and you get the same one by executing.
    Share(Signature),
    /// I am a guest, and cannot make batches. Put this declaration of mine in one of yours.
    Declaration(Transfer),
}

/// What one epoch's validator leaves to the next. Losing it costs only time.
#[derive(Clone, Debug, Default)]
pub struct Carryover {
    /// Accepted, and not seen executed. They are batched again (H4).
    pub(crate) transfers: Vec<Verified<Transfer>>,
    pub(crate) vitals: Vitals,
    pub(crate) refill_blocks: Option<u64>,
}

#[cfg(test)]
mod tests;
