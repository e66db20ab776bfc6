//! Pays each reference at most once, however often the caller crashes and repeats itself, and even
//! if the folder is lost, restored or has a rival.
//!
//! An order is on disk before anyone signs it, and a repeat takes that order up again. A new one
//! takes its place only when f+1 validators have signed that it expired. What other folders have
//! paid is on the wallets' statements, which are read before anything is signed. What they pay after
//! that, the ledger lets nobody pay again (E22). Threads and processes may share a folder, also with
//! the other SDKs and the command line (sdk/README.md).

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_protocol::{
    Action, Leg, NetworkId, Order, Outcome, Receipt, Reference, Transfer, TransferError,
    TransferId, Verified, WalletId,
};

use crate::debits::{Debits, Need, Reading};
use crate::holds::hold_ended_by;
use crate::outbox_storage::Folder;
use crate::{Client, LogRecord, OutboxStorage, ReadError, Resolution, SubmitError};

/// By how much a repeat's expiry may be off. It is more than any order's lifetime.
const EXPIRY_SLACK: Duration = Duration::from_mins(15);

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
}

/// Why an outbox has sent nothing.
#[derive(Debug, thiserror::Error)]
pub enum OutboxError {
    /// The reference names another order, which has not expired.
    #[error("this reference belongs to transfer {0}, which has other contents")]
    ReferenceInUse(TransferId),
    /// The order is not valid, or could not be signed.
    #[error(transparent)]
    Invalid(#[from] TransferError),
    /// A signer gave back another order than it was given.
    #[error("a signer returned another order than it was given")]
    Swapped,
    /// A statement could not be read, so the reference may have been paid. Call again.
    #[error("cannot learn whether this reference has been paid; try again with the same reference")]
    Unchecked(#[source] ReadError),
    /// The client may not read a payer's wallet. See [`Client::read_as`].
    #[error("an outbox must read the statements of the wallet that pays: {0}")]
    Forbidden(String),
    /// The folder cannot be used.
    #[error("cannot keep the order in {}", .0.display())]
    Disk(PathBuf, #[source] io::Error),
    /// Another [`OutboxStorage`] has failed.
    #[error("the outbox's database has failed: {0}")]
    Database(String),
}

impl From<ReadError> for OutboxError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Forbidden(why) => Self::Forbidden(why),
            error => Self::Unchecked(error),
        }
    }
}

impl Outbox {
    /// How far back an outbox that is new, or was restored, knows what has been paid.
    pub const HORIZON: Duration = Duration::from_hours(35 * 24);

    /// The folder is made when it is first needed. Without it, only the references that were paid
    /// in the last 35 days are known, and no rejected ones.
    pub fn new(client: Client, folder: impl Into<PathBuf>) -> Self {
        let folder = Folder::new(folder.into(), client.network().committee().network());
        Self { notes_ids: true, ..Self::with_storage(client, Arc::new(folder)) }
    }

    /// An outbox in a database. Like a pipeline, it notes nothing in [`crate::sent_ids`].
    pub fn with_storage(client: Client, storage: Arc<dyn OutboxStorage>) -> Self {
        let debits = Debits::new(client.clone(), storage.clone()).into();
        Self { client, storage, notes_ids: false, debits }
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

    /// The transfer by which any outbox has paid this reference in the last 35 days, as of `moment`.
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
        self.debits.read_all(wallet, self.client.directory().config.read_timeout).await
    }

    /// Whether one order is a repeat of the other, if they have the same reference.
    pub fn is_repeat(one: &Transfer, other: &Transfer) -> bool {
        is_same(one, other)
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
    pub async fn submit<E: From<OutboxError>>(
        &self,
        order: &Order,
        sign: impl AsyncFn(&Transfer) -> Result<Transfer, E>,
    ) -> Result<Submitted, E> {
        let (lifetime, mut may_renew) = (self.lifetime_of(order).await, true);
        loop {
            let (fresh, filed) = self.file(order, lifetime).await?;
            let (began, held) = (Instant::now(), filed.clone().into_transfer());
            let (stored, is_new) = match self.check(&fresh, filed, lifetime).await {
                Ok(Stored::Open(transfer)) => (transfer, false),
                Ok(Stored::New(transfer)) => (transfer, true),
                ending => return ended(held, ending),
            };
            // A first reading of a long statement can use up an order's time.
            let was_delayed = began.elapsed() > (lifetime / 2).max(Duration::from_secs(1));
            let (result, transfer) = if self.can_sign(&stored, order) {
                let signed = sign(&stored).await?;
                if signed.id() != stored.id() {
                    return Err(OutboxError::Swapped.into());
                }
                if self.notes_ids {
                    self.client.note_sent(&signed);
                }
                (self.client.submit_unnoted(signed.clone()).await, signed)
            } else {
                (Box::pin(self.client.resolve(&stored)).await, stored)
            };
            match result {
                Ok(receipt) => {
                    self.debits.witness([(&transfer, &*receipt)]);
                    let settled = Stored::Settled(transfer, receipt);
                    return ended(held, self.check(&fresh, settled, lifetime).await);
                }
                Err(SubmitError::Expired(_)) if !is_new => {}
                Err(SubmitError::Expired(_)) if was_delayed && may_renew => may_renew = false,
                Err(error) => return Ok((transfer, Err(error))),
            }
        }
    }

    /// The order to sign under this reference, for parties that sign and submit by themselves. If it
    /// is then rejected as a duplicate, call this again for the receipt of the one that was paid.
    pub async fn store(&self, order: &Order) -> Result<Stored, OutboxError> {
        let lifetime = self.lifetime_of(order).await;
        let (fresh, filed) = self.file(order, lifetime).await?;
        self.check(&fresh, filed, lifetime).await
    }

    /// Puts in the place of what this folder holds any transfer that has paid the reference.
    async fn check(
        &self,
        wanted: &Transfer,
        filed: Stored,
        lifetime: Duration,
    ) -> Result<Stored, OutboxError> {
        let need = match &filed {
            Stored::Settled(_, receipt) if receipt.entry().outcome == Outcome::Applied => None,
            // "Rejected" tells the caller to pay anew, so it must hold for every folder.
            Stored::Settled(..) => Some(Need::After(Instant::now())),
            Stored::New(open) | Stored::Open(open) => Some(Need::Until(open.deadline())),
        };
        let paid = match need {
            Some(need) => self.find_paid(wanted, need, lifetime).await?,
            None => None,
        };
        let stored = paid.unwrap_or(filed);
        let (Stored::New(held) | Stored::Open(held) | Stored::Settled(held, _)) = &stored;
        if is_same(held, wanted) { Ok(stored) } else { Err(OutboxError::ReferenceInUse(held.id())) }
    }

    async fn find_paid(
        &self,
        wanted: &Transfer,
        need: Need,
        lifetime: Duration,
    ) -> Result<Option<Stored>, OutboxError> {
        // A hold owns its reference. Every desk would give that one, and get the first desk's receipt.
        if let Some(id) = hold_ended_by(wanted) {
            let hold = Box::pin(self.client.find_hold(id)).await?;
            if hold.record.transfer.reference() == wanted.reference() {
                return Err(OutboxError::ReferenceInUse(id));
            }
        }
        let patience = lifetime + self.client.directory().config.resolve_timeout;
        let own_signers =
            wanted.signers().map(|it| it.wallet).filter(|&it| self.client.acts_for(it));
        let wallets = if wanted.resolves() {
            own_signers.collect()
        } else {
            self.payers_among(wanted.legs())
        };
        for wallet in wallets {
            let finding = self.debits.find(wallet, wanted.reference(), need, patience);
            if let Some(id) = finding.await? {
                let Resolution::Settled(transfer, receipt) =
                    Box::pin(self.client.lookup(id)).await?
                else {
                    return Err(ReadError::Unconfirmed.into());
                };
                // The ledger ends a hold once, and a second desk must hear that it came too late.
                let is_rival =
                    wanted.resolves() && hold_ended_by(&transfer) == hold_ended_by(wanted);
                return Ok((!is_rival).then_some(Stored::Settled(transfer, receipt)));
            }
        }
        Ok(None)
    }

    fn payers_among(&self, legs: impl Iterator<Item = Leg>) -> BTreeSet<WalletId> {
        let (own, others): (BTreeSet<_>, _) =
            legs.map(|leg| leg.from).partition(|&wallet| self.client.acts_for(wallet));
        if own.is_empty() { others } else { own }
    }

    /// A stored order that has a replaced key, or leaves out a payer, is not signed and must run out.
    fn can_sign(&self, stored: &Transfer, wanted: &Order) -> bool {
        stored.signers().count() == wanted.signers.len()
            && stored.signers().all(|signer| wanted.signers.contains(&signer))
            && self.payers_among(legs_of(wanted)).into_iter().all(|payer| stored.is_paid_by(payer))
    }

    /// No more than the network allows. The order may have been dated by a later time than this
    /// client knows (K7), and a stored deadline holds the reference until it has passed.
    async fn lifetime_of(&self, order: &Order) -> Duration {
        let left = order.deadline.since(self.client.now().await);
        left.min(self.client.network().committee().parameters().max_deadline_ahead())
    }

    /// Files the order under each of its wallets. All writers go through those in the same order, so
    /// an order that is found under one is under the earlier ones too, and can be taken up.
    ///
    /// It gives the order as it would be made now, and the one that holds the reference in this folder.
    async fn file(
        &self,
        order: &Order,
        lifetime: Duration,
    ) -> Result<(Transfer, Stored), OutboxError> {
        // Only a network's own validators can say what has expired on it.
        if order.network != self.client.network().committee().network() {
            return Err(TransferError::WrongNetwork.into());
        }
        let fresh = self.claiming(order, lifetime).await?;
        let mut chosen = fresh.clone();
        for wallet in wallets_of(order) {
            match self.file_under(wallet, chosen).await? {
                Stored::New(held) | Stored::Open(held) if is_same(&held, &fresh) => chosen = held,
                other => return Ok((fresh, other)),
            }
        }
        let filed = if chosen == fresh { Stored::New(chosen) } else { Stored::Open(chosen) };
        Ok((fresh, filed))
    }

    /// In the layout and with the deadline by which a payment claims its reference for its payers.
    /// There is one such deadline in each second, so a short-lived order may have to wait for the next.
    async fn claiming(&self, order: &Order, lifetime: Duration) -> Result<Transfer, TransferError> {
        let latest = self.client.now().await + lifetime;
        let is_named = self.client.network().committee().configuration().has_named_payers();
        let payers = self.payers_among(legs_of(order).filter(|_| is_named));
        let mut order = Order { deadline: latest.claiming(payers.len()), ..order.clone() };
        let first_of = |&payer: &WalletId| order.signers.iter().find(|it| it.wallet == payer);
        let firsts = Vec::from_iter(payers.iter().filter_map(first_of).copied());
        order.signers.sort_by_key(|signer| !firsts.contains(signer));
        if latest.since(order.deadline) > lifetime / 4 {
            order.deadline = order.deadline + Duration::from_secs(1);
            tokio::time::sleep(order.deadline.since(latest)).await;
        }
        order.unsigned()
    }

    async fn file_under(&self, wallet: WalletId, wanted: Transfer) -> Result<Stored, OutboxError> {
        let mut attempt = 0;
        loop {
            // A repeat within a second makes the very same order, which may have its outcome.
            let Some((latest, stored)) = self.storage.file(wallet, attempt, &wanted).await? else {
                return Ok(Stored::New(wanted));
            };
            match Box::pin(self.client.lookup(&stored)).await {
                Ok(Resolution::Expired(_)) => attempt = latest + 1,
                Ok(Resolution::Settled(sent, receipt)) => {
                    return Ok(Stored::Settled(sent, receipt));
                }
                _ => return Ok(Stored::Open(stored)),
            }
        }
    }
}

type Submitted = (Transfer, Result<Verified<Receipt>, SubmitError>);

/// What [`Outbox::submit`] says once there is nothing more to sign.
fn ended<E: From<OutboxError>>(
    held: Transfer,
    ending: Result<Stored, OutboxError>,
) -> Result<Submitted, E> {
    match ending {
        Ok(Stored::Settled(transfer, receipt)) => Ok((transfer, Ok(receipt))),
        Ok(_) | Err(OutboxError::Unchecked(_)) => {
            Ok((held.clone(), Err(SubmitError::Unknown(held.id()))))
        }
        Err(error) => Err(error.into()),
    }
}

/// The end of a hold is no new payment.
fn legs_of(order: &Order) -> impl Iterator<Item = Leg> {
    let pays = matches!(order.action, Action::Pay { .. } | Action::Hold { .. });
    order.action.legs().into_iter().filter(move |_| pays)
}

/// A repeat gives a hold the same expiry, or counts the same life from a later moment.
fn is_same(one: &Transfer, other: &Transfer) -> bool {
    let (mut action, other_action) = (one.action(), other.action());
    if let (Ok(Action::Hold { terms }), Ok(Action::Hold { terms: others })) =
        (&mut action, &other_action)
    {
        let [life, other_life] =
            [terms.expiry.since(one.deadline()), others.expiry.since(other.deadline())];
        let gap = Duration::from_micros(terms.expiry.0.abs_diff(others.expiry.0));
        if gap.min(life.abs_diff(other_life)) <= EXPIRY_SLACK {
            terms.expiry = others.expiry;
        }
    }
    action == other_action && one.memo() == other.memo()
}

/// The wallets for which the order uses up its reference: those debited, and the first signer.
fn wallets_of(order: &Order) -> Vec<WalletId> {
    let first = order.signers.first().map(|signer| signer.wallet);
    let distinct: BTreeSet<_> = legs_of(order).map(|leg| leg.from).chain(first).collect();
    let mut wallets = Vec::from_iter(distinct);
    wallets.sort_by_cached_key(WalletId::to_string);
    wallets
}
