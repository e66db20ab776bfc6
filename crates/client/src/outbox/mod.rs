//! Pays each reference at most once, however often the caller crashes and repeats itself, and even
//! if the folder is lost, restored or has a rival (docs/paying-once.md).
//!
//! The ledger decides. An outbox searches its copy of the wallet's [`Book`], and signs the head of what
//! it has searched. The ledger pays only if that head is recent, and no later entry has the key. So no
//! order is stored. Threads and processes may share a folder, also with the other SDKs and the command.

mod answer;
mod carry;
mod choice;
mod earlier;
mod error;
mod fences;
pub(crate) mod finality;
pub(crate) mod lifetime;
mod old_seizures;
mod request;
mod search;
mod told;
mod used;
mod wallet;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::RwLock;
use tidewater_protocol::{
    Order, Outcome, Receipt, Reference, Signatory, Transfer, Verified, WalletId,
};

use self::answer::Candidate;
pub use self::answer::{Final, OutboxAnswer};
use self::choice::CANCELLED;
pub use self::choice::{Derived, Meaning, Question};
pub use self::earlier::EarlierOrder;
pub use self::error::OutboxError;
use self::request::Request;
use self::search::{Found, Query};
pub use self::used::Used;
use self::wallet::{BOOKS, Wallet};
use crate::{Book, Client, ReadError, SubmitError};

/// Pays under the caller's references. Keep one for all your payments: clones share their copies of the books.
///
/// A reference belongs to a payment's *payers*: the debited wallets that were given to
/// [`Client::read_as`] or [`Client::pay_as`]. If there is none, every debited wallet is a payer.
#[derive(Clone)]
pub struct Outbox {
    client: Client,
    folder: Arc<Path>,
    horizon: Option<Duration>,
    has_exact_lives: bool,
    wallets: Arc<RwLock<HashMap<WalletId, Arc<Wallet>>>>,
}

/// The wallets that share a key, beside an order's payers, and how the order is to be answered.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    /// Their books are searched too. That does not stop them from paying the key at the same moment.
    pub searched: Vec<WalletId>,
    /// This wallet claims the key too, so all that name it pay each key once among them. It is added
    /// to the order's signers.
    pub group: Option<Signatory>,
    /// The parts of the order that prove no conflict.
    pub derived: Derived,
    /// Whether the key stays free if the order comes too late to end its hold. That is for a key that
    /// nobody hears of, and whose order must be made again if a loss brings the hold back.
    pub keeps_key_free: bool,
}

/// What [`Outbox::store`] has found.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "there is one at a time")]
pub enum Stored {
    /// The order with its claims, and without signatures.
    New(Transfer),
    /// The same order from an earlier call or another outbox, with its receipt.
    Settled(Transfer, Verified<Receipt>),
}

impl Stored {
    /// The transfer, whatever has become of it.
    pub fn into_transfer(self) -> Transfer {
        let (Self::New(transfer) | Self::Settled(transfer, _)) = self;
        transfer
    }
}

impl Outbox {
    /// The folder is made when it is first needed. The first payment from a wallet then waits until
    /// its whole book has been read.
    pub fn new(client: Client, folder: impl Into<PathBuf>) -> Self {
        Self {
            client,
            folder: folder.into().into(),
            horizon: None,
            has_exact_lives: false,
            wallets: Arc::default(),
        }
    }

    /// When the folder first meets a wallet, it reads only this last stretch of its book. An older
    /// reference can then be paid again. From then on the folder forgets nothing.
    pub fn with_horizon(self, horizon: Duration) -> Self {
        Self { horizon: Some(horizon), wallets: Arc::default(), ..self }
    }

    /// Compares a hold's life with its repeat's to the second. Their expiries must come from [`hold_life`](crate::hold_life).
    pub fn with_exact_lives(self) -> Self {
        Self { has_exact_lives: true, ..self }
    }

    /// A copy of a wallet's book that lacks no key. If a horizon has cut the usual one short, this is a
    /// second, whose reading holds up no payment.
    pub async fn whole_book(&self, wallet: WalletId) -> Result<Book, ReadError> {
        self.wallet(wallet).whole_book().await
    }

    /// Its copy of a wallet's book.
    pub fn book(&self, wallet: WalletId) -> Book {
        self.wallet(wallet).book.clone()
    }

    /// Whether `path` is named like a file in which an outbox keeps final answers.
    pub fn owns(path: &Path) -> bool {
        let is_in_books = path.parent().is_some_and(|it| it.ends_with(BOOKS));
        earlier::is_earlier_file(path)
            || (is_in_books && path.extension().is_some_and(|it| it == "told" || it == "since"))
    }

    /// Submits the order, or gives the outcome that its reference already has, with the transfer
    /// that had it. `sign` adds every signature, also those of other parties. It is called again if
    /// its order has gone stale.
    ///
    /// A receipt is final for the reference. An expiry or a refusal only means that nobody has paid it
    /// so far: call again with the same one, or [cancel](Self::cancel) it.
    pub async fn submit<E: From<OutboxError>>(
        &self,
        order: &Order,
        sign: impl AsyncFn(&Transfer) -> Result<Transfer, E>,
    ) -> Result<(Transfer, Result<Verified<Receipt>, SubmitError>), E> {
        match self.answer(order, &Scope::default(), true, sign).await? {
            OutboxAnswer::Open(sent, Ok(it)) => Err(OutboxError::Unpaid((sent, it).into()).into()),
            OutboxAnswer::Open(sent, failure) => Ok((sent, failure)),
            answer => Ok(receipt_in(answer).map(|(sent, it)| (sent, Ok(it)))?),
        }
    }

    /// As [`Self::submit`], for keys that several wallets share. It leaves it to the caller to
    /// search for any further claims that the order has. Like a pipeline, it notes nothing in [`crate::sent_ids`].
    pub async fn pay<E: From<OutboxError>>(
        &self,
        order: &Order,
        scope: &Scope,
        sign: impl AsyncFn(&Transfer) -> Result<Transfer, E>,
    ) -> Result<OutboxAnswer, E> {
        self.answer(order, scope, false, sign).await
    }

    async fn answer<E: From<OutboxError>>(
        &self,
        order: &Order,
        scope: &Scope,
        notes_ids: bool,
        sign: impl AsyncFn(&Transfer) -> Result<Transfer, E>,
    ) -> Result<OutboxAnswer, E> {
        let mut request = Request::new(self, order, scope).await?;
        request.notes_ids = notes_ids;
        match request.prepare().await {
            Ok(()) if scope.keeps_key_free => request.run(&sign).await,
            Ok(()) => Ok(request.keep_if_too_late(request.run(&sign).await?).await?),
            Err(error) => Ok(request.unknown(None, error)?),
        }
    }

    /// Uses up the key with a note, so that nothing will ever be paid under it. If something came first,
    /// it gives that instead: see its [`Meaning`]. Any one of the wallet's keys may sign.
    pub async fn cancel<E: From<OutboxError>>(
        &self,
        signer: Signatory,
        key: Reference,
        scope: &Scope,
        sign: impl AsyncFn(&Transfer) -> Result<Transfer, E>,
    ) -> Result<OutboxAnswer, E> {
        self.pay(&self.client.note(signer, key, CANCELLED.into()).await, scope, sign).await
    }

    /// The order to sign under this reference, for parties that sign and submit by themselves. Each
    /// call gives another, and the ledger pays at most one of them. Unless it is applied, call this
    /// again to learn what that means for the reference.
    pub async fn store(&self, order: &Order) -> Result<Stored, OutboxError> {
        let request = Request::new(self, order, &Scope::default()).await?;
        request.prepare().await?;
        match request.find_or_draft().await? {
            Ok(answer) => receipt_in(answer).map(|(sent, receipt)| Stored::Settled(sent, receipt)),
            Err(draft) => Ok(Stored::New(draft)),
        }
    }

    /// What has used up the key in any of these wallets so far. It sends nothing.
    pub async fn find(
        &self,
        wallets: &[WalletId],
        key: Reference,
    ) -> Result<Option<Final>, OutboxError> {
        self.find_since(wallets, key, Instant::now()).await
    }

    /// The same as of a moment that has passed, so that one catch-up serves many keys.
    pub async fn find_since(
        &self,
        wallets: &[WalletId],
        key: Reference,
        moment: Instant,
    ) -> Result<Option<Final>, OutboxError> {
        Ok(self.ask(Question::look_up(wallets, key), moment).await?.map(certain))
    }

    /// The same for any question. The answer is never `Open`.
    pub async fn ask(
        &self,
        question: Question<'_>,
        moment: Instant,
    ) -> Result<Option<OutboxAnswer>, OutboxError> {
        let wallets = &self.wallets(question.wallets.iter().copied());
        let query =
            Query { question, wallets, moment, is_strict: true, heeds_folder: true, at_hand: None };
        Ok(match self.search(query, self.read_timeout()).await? {
            Found::Used(answer) => Some(answer),
            Found::Free(_) => None,
        })
    }

    /// Call this before you act on a receipt that you got in another way, as from [`Client::submit`].
    /// If it rejects a draft for good, that then outlasts an accepted loss.
    pub async fn note_receipt(
        &self,
        sent: &Transfer,
        receipt: &Verified<Receipt>,
    ) -> Result<(), OutboxError> {
        let is_no = receipt.entry().outcome != Outcome::Applied
            || (choice::is_note(sent) && choice::says_no(sent.memo()));
        if !is_no || Self::leaves_key_free(sent, receipt) {
            return Ok(());
        }
        for (id, claim) in sent.claims() {
            let (wallet, ids) = (self.wallet(id), [id]);
            wallet.told.load().await?;
            let question = Question::look_up(&ids, claim.key);
            let used = Used::Settled(sent.clone(), receipt.clone());
            let answer =
                self.choose(&question, vec![Candidate { used, wallet, is_carried: false }]);
            answer.expect("it has a use").keep(&question).await?;
        }
        Ok(())
    }

    /// Whether an outbox of any SDK or release has used the folder for this wallet.
    pub fn has_met(&self, wallet: WalletId) -> bool {
        self.wallet(wallet).has_paid_here()
    }

    /// Fails unless the network has books. Call it before you change a store that an earlier release may still need.
    pub async fn check_version(&self) -> Result<(), OutboxError> {
        let has_books = || self.client.network().committee().configuration().rules().books;
        if !has_books() {
            Box::pin(self.client.confirm_present()).await?;
        }
        has_books().then_some(()).ok_or(OutboxError::Upgrading)
    }

    fn wallet(&self, id: WalletId) -> Arc<Wallet> {
        let known = self.wallets.read().get(&id).cloned();
        let open = || Wallet::new(&self.client, id, &self.folder, self.horizon).into();
        known.unwrap_or_else(|| self.wallets.write().entry(id).or_insert_with(open).clone())
    }

    fn wallets(&self, ids: impl Iterator<Item = WalletId>) -> Vec<Arc<Wallet>> {
        ids.map(|id| self.wallet(id)).collect()
    }

    fn read_timeout(&self) -> Duration {
        self.client.directory().config.read_timeout
    }
}

/// A receipt has no room for the plain transfers beside it, so the log names them.
fn receipt_in(answer: OutboxAnswer) -> Result<(Transfer, Verified<Receipt>), OutboxError> {
    let answer = certain(answer);
    if !answer.plain_transfers().is_empty() && answer.meaning() != Meaning::Unclear {
        let ids = answer.plain_transfers().iter().join(", ");
        tracing::warn!("others were paid under this reference without an outbox, by {ids}");
    }
    answer.into_receipt()
}

/// The answer for a used key, if nothing in the question was derived.
fn certain(answer: OutboxAnswer) -> Final {
    let OutboxAnswer::Final(answer) = answer else {
        unreachable!("only derived parts leave a doubt")
    };
    answer
}
