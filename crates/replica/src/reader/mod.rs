//! Answering clients and peers.
//!
//! Answers come from the last block that has been executed to its end. Whether that block is
//! recent enough to be worth telling is for the caller to judge: an old answer is still true.

mod auditors;
mod balances;
mod books;
mod coding;
mod dates;
mod debits;
mod entries;
mod guests;
mod ids;
mod peers;
mod proofs;

use std::sync::Arc;

use tidewater_history::History;
use tidewater_ledger::Sighting;
use tidewater_protocol::{
    BlockResults, CertifiedResults, Currency, CutNumber, Epochs, Governance, Height, LogEntry,
    MerklePath, Position, Receipt, Settings, Timestamp, Transfer, TransferId, Verified, WalletId,
};

pub use self::books::{BookOrigin, BookPart, BookRead};
pub use self::entries::{Present, Statement};
pub use self::ids::Lookup;
use crate::shared::Shared;

/// Reads the replica, from any thread.
///
/// The methods in this module use only memory. The others may wait for the disk.
#[derive(Clone)]
pub struct Reader {
    shared: Arc<Shared>,
}

/// A transfer in the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenTransfer {
    /// Its own bytes.
    pub transfer: Transfer,
    /// What became of it.
    pub receipt: Receipt,
}

/// A transfer in the log, on this validator's word alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnprovenEntry {
    /// Its own bytes.
    pub transfer: Transfer,
    /// Its position and outcome.
    pub entry: LogEntry,
    /// Those of its block.
    pub results: BlockResults,
}

/// Why there is no answer here. Another validator may have one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// It has not been executed yet, or is being fetched or repaired.
    #[error("this validator cannot answer that yet")]
    Behind,
    /// It has been executed, and the signatures for its receipt are still being gathered.
    #[error("the receipt is not signed yet")]
    Uncertified,
    /// Settings, and balances that have changed since, are kept for only a few seconds of blocks.
    #[error("that height is no longer recent")]
    TooOld,
    /// The cursor does not come from this statement.
    #[error("the cursor names no transfer of this wallet in this currency")]
    BadCursor,
    /// The entries that are wanted do not go with the height or the position.
    #[error("the book has no such entries there")]
    NotInBook,
    /// The wallet is not among the transfer's signers.
    #[error("the wallet has not signed that transfer")]
    NotSigned,
}

/// What the ledger says about a transfer when it is submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Screening {
    /// It is not in the log, and may enter.
    New,
    /// It is not in the log, and none of its signers has a wallet.
    NoWallet,
    /// The same, but no wallet would help: its hold has ended, or will never be placed.
    NoHold,
    /// It is not in the log, and a signer's key may not do this for its wallet just now.
    WrongKey,
    /// It is not in the log, and is a governance entry that would be rejected just now.
    WouldBeRejected,
    /// It is not in the log, and must wait until the members have raised the protocol version (G18).
    Upgrading,
    /// It is in the log: see [`Reader::receipt`].
    Logged(Position),
    /// Execution has passed its deadline: see [`Reader::transfer`].
    Late,
}

impl Reader {
    /// Resizes the store's cache, and with it the room for batches that are prepared ahead.
    pub fn resize_caches(&self, cache_bytes: usize) {
        self.shared.store.resize_cache(cache_bytes);
        self.shared.upcoming.resize(cache_bytes / crate::upcoming::PARTS_OF_CACHE);
    }

    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared }
    }

    /// What is in force and what is pending, after the last executed block.
    pub fn governance(&self) -> Arc<Governance> {
        self.shared.ledger.head_and_governance().1
    }

    /// The last executed block. Its `next_position` is the length of the log.
    pub fn head(&self) -> BlockResults {
        self.shared.head()
    }

    /// Waits for the [`Loader`](crate::Loader), if there is one, and says whether it has succeeded.
    pub fn await_ledger(&self) -> bool {
        self.shared.ledger.wait()
    }

    /// How much of each currency's room is taken (E20).
    pub fn rooms(&self) -> Vec<tidewater_ledger::Room> {
        self.shared.ledger.read().rooms()
    }

    /// The chunks, and the table of cuts.
    pub fn history(&self) -> &Arc<History> {
        &self.shared.history
    }

    /// Whether it has yet to fetch blocks that a join jumped over (E14).
    pub fn is_refilling(&self) -> bool {
        !self.shared.doubts.is_filled()
    }

    /// Since when every block and batch that it holds has been read or written, by the ledger's clock
    /// (W15). That is known once the first review has ended.
    pub fn read_since(&self) -> Option<Timestamp> {
        let reviewed = self.shared.doubts.reviewed_since()?;
        Some(crate::repair::chunks_read_since(&self.shared).unwrap_or(reviewed).min(reviewed))
    }

    /// The cuts whose chunks no member supplies, although all are connected (W21). Ascending.
    pub fn lost_cuts(&self) -> Vec<CutNumber> {
        self.shared.findings.read().lost_cuts.clone()
    }

    /// Whether it is joining, and state has long come no faster than it changes (E14).
    pub fn is_join_outpaced(&self) -> bool {
        self.shared.findings.read().is_join_outpaced
    }

    /// Carries out `Event::ReviewWanted`.
    pub fn want_review(&self, ticket: u64) {
        self.shared.doubts.demand_review_for_turn(ticket);
    }

    /// Genesis's committee and the synced handovers. The newest epoch is the one to run in.
    pub fn epochs(&self) -> Epochs {
        self.shared.durable.epochs().clone()
    }

    /// What executing the block at `height` gave.
    pub fn results_at(&self, height: Height) -> Result<BlockResults, ReadError> {
        self.shared.results(height)
    }

    /// The path from those results to the results root of the cut whose last block is at `last`.
    pub fn results_path(&self, height: Height, last: Height) -> Result<MerklePath, ReadError> {
        self.shared.results_path(height, last)
    }

    /// Screens transfers, each given with its id, all under one lock.
    pub fn screen<'a>(
        &self,
        transfers: impl IntoIterator<Item = (TransferId, &'a Transfer)>,
    ) -> Vec<Screening> {
        let ledger = self.shared.ledger.read();
        let screen = |(id, transfer): (_, &Transfer)| match ledger.sight(&id) {
            Sighting::At(position) => Screening::Logged(position),
            Sighting::Never | Sighting::Archived(_) => Screening::Late,
            Sighting::NotYet if let Some(entry) = transfer.governance_entry() => {
                let verdict = ledger.check_governance(transfer.sender(), &entry);
                verdict.map_or(Screening::WouldBeRejected, |()| Screening::New)
            }
            Sighting::NotYet if !ledger.knows_sender(transfer) => {
                match ledger.comes_after_its_hold(transfer) {
                    true => Screening::NoHold,
                    false => Screening::NoWallet,
                }
            }
            Sighting::NotYet if !ledger.is_authorized(transfer) => Screening::WrongKey,
            Sighting::NotYet => Screening::New,
        };
        let transfers = Vec::from_iter(transfers);
        let groups = transfers.chunks(tidewater_ledger::Ledger::WARMED_AT_ONCE);
        groups.inspect(|group| ledger.warm(group)).flatten().copied().map(screen).collect()
    }

    /// Whether this is the wallet's signing key or its recovery key, at the head.
    pub fn is_present_key(&self, signer: tidewater_protocol::Signatory) -> bool {
        self.shared.ledger.read().is_present_key(signer)
    }

    /// A wallet's settings at the head, or at a height in the last few seconds before it (E11).
    pub fn settings(
        &self,
        wallet: WalletId,
        currency: Currency,
        height: Option<Height>,
    ) -> Result<Settings, ReadError> {
        self.recently(height, |ledger, height| ledger.settings(wallet, currency, height))
    }

    /// Any other question that the ledger answers for such a height.
    pub fn recently<T>(
        &self,
        height: Option<Height>,
        ask: impl FnOnce(&tidewater_ledger::Ledger, Height) -> Option<T>,
    ) -> Result<T, ReadError> {
        let ledger = self.shared.ledger.read();
        let height = height.unwrap_or(ledger.head().height);
        if height > ledger.head().height {
            return Err(ReadError::Behind);
        }
        let answer = ask(&ledger, height);
        drop(ledger);
        answer.ok_or_else(|| self.why_unreadable(height))
    }

    /// Makes a fresh block's receipts readable at once, ahead of the log writer.
    pub fn on_certified(&self, certified: &Verified<CertifiedResults>) {
        self.shared.fresh.write().certify(certified);
    }
}
