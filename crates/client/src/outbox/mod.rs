//! Pays each reference at most once, however often the caller crashes and repeats itself, and even
//! if the folder is lost, restored or has a rival.
//!
//! An order is on disk before anyone signs it, and a repeat takes that order up again. A new one
//! takes its place only when it is proven never to take effect. What other folders have paid is among
//! the wallets' debits, which are read before anything is signed. What they pay after that, the ledger
//! lets nobody pay again (E22). Threads and processes may share a folder, also with the other SDKs and
//! the command line (sdk/README.md).

mod error;
mod owners;
mod request;
mod told;
mod vetoes;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_protocol::{
    Action, NetworkId, Order, Outcome, Receipt, Reference, Transfer, TransferId, Verified, WalletId,
};

pub use self::error::OutboxError;
use self::request::Request;
use crate::debits::{Debits, Need, Reading};
use crate::outbox_storage::Folder;
use crate::{Client, LogRecord, OutboxStorage, SubmitError};

/// More than any order's lifetime. A repeat's expiry may be off by as much.
const BEYOND_ANY_LIFETIME: Duration = Duration::from_mins(15);

/// A folder of the orders that have been made, by reference. Keep one for all your payments: clones
/// share what has been read of the statements.
///
/// A reference belongs to a payment's *payers*: the debited wallets that were given to
/// [`Client::read_as`] or [`Client::pay_as`]. If there is none, every debited wallet is a payer.
#[derive(Clone)]
pub struct Outbox {
    client: Client,
    storage: Arc<dyn OutboxStorage>,
    /// Whether its transfers are noted in [`crate::sent_ids`].
    notes_ids: bool,
    debits: Arc<Debits>,
    /// Other stores, whose [early](crate::Filed::is_early) and told rejections stand here too.
    heeded: Vec<Arc<dyn OutboxStorage>>,
}

/// What an outbox holds under a reference. Only a settled transfer has its signatures.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "there is one at a time")]
pub enum Stored {
    /// The order that was just given.
    New(Transfer),
    /// The same order from an earlier call. It may still take effect.
    Open(Transfer),
    /// The same order from an earlier call or another outbox, with its receipt.
    Settled(Transfer, Verified<Receipt>),
}

impl Stored {
    /// The transfer, whatever has become of it.
    pub fn into_transfer(self) -> Transfer {
        let (Self::New(transfer) | Self::Open(transfer) | Self::Settled(transfer, _)) = self;
        transfer
    }

    fn transfer(&self) -> &Transfer {
        let (Self::New(transfer) | Self::Open(transfer) | Self::Settled(transfer, _)) = self;
        transfer
    }

    fn is_applied(&self) -> bool {
        matches!(self, Self::Settled(_, receipt) if receipt.entry().outcome == Outcome::Applied)
    }
}

type Submitted = (Transfer, Result<Verified<Receipt>, SubmitError>);

impl Outbox {
    /// The folder is made when it is first needed. The first payment from a wallet then waits until
    /// all its debits have been read.
    pub fn new(client: Client, folder: impl Into<PathBuf>) -> Self {
        let folder = Folder::new(folder.into(), client.network().committee().network());
        Self { notes_ids: true, ..Self::with_storage(client, Arc::new(folder)) }
    }

    /// An outbox in a database. Like a pipeline, it notes nothing in [`crate::sent_ids`].
    pub fn with_storage(client: Client, storage: Arc<dyn OutboxStorage>) -> Self {
        let debits = Debits::new(client.clone(), storage.clone(), None).into();
        Self { client, storage, notes_ids: false, debits, heeded: Vec::new() }
    }

    /// Reads and remembers only the debits of this last stretch of time, which bounds its memory.
    /// An older reference is paid again if its order is not in this storage.
    pub fn with_horizon(self, horizon: Duration) -> Self {
        let debits = Debits::new(self.client.clone(), self.storage.clone(), Some(horizon)).into();
        Self { debits, ..self }
    }

    /// Lets the other's [early](crate::Filed::is_early) rejections stand, which the ledger has not kept.
    pub fn heeding(mut self, other: Self) -> Self {
        self.heeded.push(other.storage);
        self
    }

    /// Takes verified records, as a [`Follower`](crate::Follower) gives them. An outbox that has seen
    /// all of a wallet's new debits need not read its statements.
    pub fn witness(&self, records: &[LogRecord]) {
        self.debits
            .witness(records.iter().filter_map(|it| Some((&it.transfer, it.receipt.as_ref()?))));
    }

    /// Stores the debits that it has seen. Call it now and then, and no payment waits for that.
    pub async fn catch_up(&self) -> Result<(), OutboxError> {
        self.debits.store_witnessed().await
    }

    /// The transfer by which any outbox has used up this reference, as of `moment`. It may be a rejection (E33).
    pub async fn paid(
        &self,
        wallet: WalletId,
        reference: Reference,
        moment: Instant,
    ) -> Result<Option<TransferId>, OutboxError> {
        let patience = self.client.directory().config.read_timeout;
        self.debits.find(wallet, reference, Need::After(moment), patience).await
    }

    /// Stores all of the wallet's debits, up to the present.
    pub async fn read_debits(&self, wallet: WalletId) -> Result<Arc<Reading>, OutboxError> {
        let patience = self.client.directory().config.read_timeout;
        self.debits.read_for(wallet, Need::After(Instant::now()), patience).await
    }

    /// Whether one order is a repeat of the other, if they have the same reference. A repeat gives a
    /// hold the same expiry, or counts the same life from a later moment. Any order repeats a
    /// [veto](Self::keep_early_rejections).
    pub fn is_repeat(one: &Transfer, other: &Transfer) -> bool {
        let (mut action, other_action) = (one.action(), other.action());
        if let (Ok(Action::Hold { terms }), Ok(Action::Hold { terms: others })) =
            (&mut action, &other_action)
        {
            let [life, other_life] =
                [terms.expiry.since(one.deadline()), others.expiry.since(other.deadline())];
            let gap = Duration::from_micros(terms.expiry.0.abs_diff(others.expiry.0));
            if gap.min(life.abs_diff(other_life)) <= BEYOND_ANY_LIFETIME {
                terms.expiry = others.expiry;
            }
        }
        (action == other_action && one.memo() == other.memo()) || vetoes::is_veto(one)
    }

    /// Whether `path` is named like a file of an outbox. To replace one is to pay its reference again.
    pub fn owns(path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        matches!(
            name.split(['-', '.']).collect::<Vec<_>>()[..],
            [network, wallet, _reference, attempt] if network.parse::<NetworkId>().is_ok()
                && wallet.parse::<WalletId>().is_ok()
                && attempt.parse::<u32>().is_ok()
        )
    }

    /// Submits the order, or gives the outcome that its reference already has, with the transfer
    /// that had it. `sign` adds every signature, also those of other parties. If it fails, a party
    /// may still hold a complete copy, so the payment has not failed until it has expired.
    ///
    /// A receipt is final for the reference. After an expiry or a refusal the transfer can no longer
    /// take effect, and nobody had paid the reference: call again with the same one.
    pub async fn submit<E: From<OutboxError>>(
        &self,
        order: &Order,
        sign: impl AsyncFn(&Transfer) -> Result<Transfer, E>,
    ) -> Result<Submitted, E> {
        let mut request = Request::new(self, order).await?;
        let error = loop {
            let stored = match request.take_up().await {
                Ok(Stored::Settled(transfer, receipt)) => {
                    return Ok(request.tell((transfer, Ok(receipt))).await?);
                }
                Ok(open) => open,
                Err(error) => break error,
            };
            let signed = sign(stored.transfer()).await?;
            if signed.id() != stored.transfer().id() {
                return Err(OutboxError::Swapped.into());
            }
            if self.notes_ids {
                self.client.note_sent(&signed);
            }
            let result = self.client.submit_unnoted(signed.clone()).await;
            match request.conclude((signed, result), matches!(stored, Stored::New(_))).await {
                Ok(Some(answer)) => return Ok(request.tell(answer).await?),
                Ok(None) => {}
                Err(error) => break error,
            }
        };
        let OutboxError::Unchecked(cause) = error else { return Err(error.into()) };
        tracing::warn!(%cause, "cannot learn whether a reference has been paid");
        let unknown = SubmitError::Unknown(request.attempt.id());
        Ok((request.attempt, Err(unknown)))
    }

    /// The order to sign under this reference, for parties that sign and submit by themselves. Unless
    /// it is then applied, call this again to learn what that means for the reference.
    ///
    /// If the stored order has other keys or payers, this waits until that has expired.
    pub async fn store(&self, order: &Order) -> Result<Stored, OutboxError> {
        let mut request = Request::new(self, order).await?;
        let stored = request.take_up().await?;
        if let Stored::Settled(transfer, receipt) = stored.clone() {
            _ = request.tell((transfer, Ok(receipt))).await?;
        }
        Ok(stored)
    }
}
