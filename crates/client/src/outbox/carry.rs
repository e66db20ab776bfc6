//! Carries the answers that only a folder has over into the book, so that they outlast the folder.
//!
//! Each is first synced to the wallet's [`Told`](super::told::Told), which answers for it from then on. A note
//! that names its transfer then uses up the key. So a kill at any step loses nothing, and a note that
//! cannot be made holds up no payment.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_protocol::{Reference, Signatory, Transfer, TransferError, TransferId, WalletId};

use super::request::Request;
use super::used::{CARRIED, Used, reason_of};
use super::wallet::Wallet;
use super::{EarlierOrder, Outbox, OutboxAnswer, OutboxError, Scope};
use crate::book::blocking;
use crate::reads::CALLS_AT_ONCE;
use crate::reads::waits::POLL_INTERVAL;
use crate::{Search, Signer};

/// So many of a folder's files are read, and their answers synced, together.
const FILES_AT_ONCE: usize = 1024;
/// So many notes are under way at once. A key outside the process gets a few of them at a time.
const NOTES_AT_ONCE: [usize; 2] = [1024, 8];
/// After a note has failed, payments go on without another try for so long.
const PAUSE: Duration = Duration::from_mins(1);

type Answers = Vec<(Reference, TransferId)>;

/// Whether a wallet's folder has answers that its book lacks.
#[derive(Default)]
pub(super) struct Debt {
    /// The book's lineage at the last try, and when that was if it left some.
    last_try: Mutex<(u64, Option<Instant>)>,
    turn: tokio::sync::Mutex<()>,
}

impl Debt {
    fn is_due(&self, lineage: u64) -> bool {
        let (tried_in, failed_at) = *self.last_try.lock();
        tried_in < lineage || failed_at.is_some_and(|it| it.elapsed() > PAUSE)
    }
}

impl Outbox {
    /// Reads these wallets' books, and carries over what the folder has. A payment does that by
    /// itself, so call this only to keep the first one from waiting, as before you date a hold.
    pub async fn ready(&self, wallets: &[WalletId]) -> Result<(), OutboxError> {
        self.check_version().await?;
        self.pay_debts(&self.wallets(wallets.iter().copied()), self.read_timeout()).await
    }

    /// Makes the final answers among an earlier release's orders outlast the database that they come
    /// from. The folder's own files need no call. It may be given parts, and any part again. Each order
    /// uses up its key in this wallet's book, [whoever](EarlierOrder::belongs_to) has made it.
    ///
    /// From then on this folder gives those answers. It returns whether the book has them all too,
    /// which takes an account, and the wallet's key in [`Client::read_with`](crate::Client::read_with).
    pub async fn carry_over(
        &self,
        wallet: WalletId,
        orders: Vec<EarlierOrder>,
    ) -> Result<bool, OutboxError> {
        self.check_version().await?;
        let answers = self.answers_among(&self.wallet(wallet), orders).await?;
        self.carry(wallet, answers).await
    }

    /// The same for transfers that are known to be their keys' final answers. The folder keeps even a
    /// paid one, so that its key stays used up if a loss undoes it.
    pub async fn carry(
        &self,
        wallet: WalletId,
        answers: Vec<(Reference, TransferId)>,
    ) -> Result<bool, OutboxError> {
        self.check_version().await?;
        let wallet = self.wallet(wallet);
        wallet.catch_up(None).await?;
        wallet.told.add(answers.clone()).await?;
        let is_done = self.send_notes(&wallet, answers).await?;
        if !is_done {
            wallet.debt.last_try.lock().1.get_or_insert_with(Instant::now);
        }
        Ok(is_done)
    }

    /// Keeps trying for `patience` while the validators cannot be read.
    pub(super) async fn pay_debts(
        &self,
        wallets: &[Arc<Wallet>],
        patience: Duration,
    ) -> Result<(), OutboxError> {
        let began = Instant::now();
        for wallet in wallets {
            while let Err(error) = self.pay_debt(wallet).await {
                if !matches!(error, OutboxError::Unchecked(_)) || began.elapsed() >= patience {
                    return Err(error);
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    async fn pay_debt(&self, wallet: &Wallet) -> Result<(), OutboxError> {
        let lineage = wallet.catch_up(None).await?;
        if !wallet.debt.is_due(lineage) {
            return Ok(());
        }
        let paying = async {
            let _turn = wallet.debt.turn.lock().await;
            if wallet.debt.is_due(lineage) {
                self.take_in_files(wallet).await?;
                if let Some(fences) = &wallet.fences {
                    fences.add_older(wallet.book.snapshot(None).await?).await;
                }
                let is_done = self.send_notes(wallet, wallet.told.all()).await?;
                *wallet.debt.last_try.lock() = (lineage, (!is_done).then(Instant::now));
            }
            Ok(())
        };
        paying.boxed().await
    }

    /// A file that cannot be read is an error only for its own key, and is tried again by the next process.
    async fn take_in_files(&self, wallet: &Wallet) -> Result<(), OutboxError> {
        if !wallet.has_earlier_files().await? || wallet.carried_mark.exists() {
            return Ok(());
        }
        let (files, mut is_whole) = (wallet.files.clone(), true);
        let references = blocking(move || files.references()).await?;
        for references in unpaid(wallet, references, |&it| it).await?.chunks(FILES_AT_ONCE) {
            let (files, references) = (wallet.files.clone(), references.to_vec());
            let read =
                blocking(move || Vec::from_iter(references.into_iter().map(|it| files.latest(it))))
                    .await;
            is_whole &= read.iter().all(Result::is_ok);
            let orders = read.into_iter().flatten().flatten().filter(|it| it.belongs_to(wallet.id));
            let answers = self.answers_among(wallet, orders.collect()).await?;
            // Until they are synced, the files themselves answer.
            is_whole &= wallet.told.add(answers).await.is_ok();
        }
        if is_whole {
            let mark = &wallet.carried_mark;
            _ = fs::create_dir_all(mark.with_file_name("")).and_then(|()| fs::write(mark, ""));
        }
        Ok(())
    }

    /// The final answers that the book may lack.
    async fn answers_among(
        &self,
        wallet: &Wallet,
        mut orders: Vec<EarlierOrder>,
    ) -> Result<Answers, OutboxError> {
        orders.retain(|it| it.may_need_a_note(wallet.id));
        let answer = |earlier: EarlierOrder| async move {
            let key = earlier.order.reference();
            if let Some(id) = wallet.told.get(key) {
                return Ok(Some((key, id)));
            }
            let used = earlier.final_answer(&self.client).await?;
            // Only a horizon can hide an applied payment, and the book has it all the same.
            let is_in_book = |it: &Used| {
                matches!(it, Used::Settled(sent, receipt)
                if reason_of(receipt).is_none() && Self::gateway_code(sent).is_none() && sent.is_paid_by(wallet.id))
            };
            Ok::<_, OutboxError>(used.filter(|it| !is_in_book(it)).map(|it| (key, it.id())))
        };
        let orders = unpaid(wallet, orders, |it| it.order.reference()).await?;
        let answers = stream::iter(orders).map(answer).buffer_unordered(CALLS_AT_ONCE);
        Ok(answers.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Says whether the book then has all these keys. It stops at the first note that fails.
    async fn send_notes(&self, wallet: &Wallet, answers: Answers) -> Result<bool, OutboxError> {
        let answers = lacking(wallet, answers, None).await?;
        // Another process may have told them since the copy was read.
        let answers = lacking(wallet, answers, Some(Instant::now())).await?;
        let Some(signer) = self.client.reading_key(wallet.id) else {
            return Ok(answers.is_empty());
        };
        let at_once = NOTES_AT_ONCE[usize::from(signer.is_outside())];
        let note = |(key, id)| self.send_note(wallet.id, signer.clone(), key, id);
        let mut notes = stream::iter(answers).map(note).buffer_unordered(at_once);
        while let Some(answer) = notes.next().await {
            let cause = match answer {
                Ok(OutboxAnswer::Final(_) | OutboxAnswer::Doubt(_)) => continue,
                Ok(OutboxAnswer::Open(_, Ok(receipt))) => receipt.entry().outcome.to_string(),
                Ok(OutboxAnswer::Open(_, Err(error))) => error.to_string(),
                Err(error) => error.to_string(),
            };
            tracing::warn!(wallet = %wallet.id, cause, "only this outbox knows some earlier answers");
            return Ok(false);
        }
        Ok(true)
    }

    /// The caller's own `sign` is not used, since that expects only the caller's order.
    async fn send_note(
        &self,
        wallet: WalletId,
        signer: Signer,
        key: Reference,
        id: TransferId,
    ) -> Result<OutboxAnswer, OutboxError> {
        let memo = format!("{CARRIED}{id}").into_bytes();
        let note = self.client.note(Signatory { wallet, key: signer.id() }, key, memo).await;
        let sign = move |draft: &Transfer| {
            let (signer, draft) = (signer.clone(), draft.clone());
            blocking(move || signer.cosign(&draft).or(Err(TransferError::MissingSignature.into())))
                .boxed()
        };
        Request::for_book(self, &note, &Scope::default()).await?.run(&sign).await
    }
}

/// Those whose keys have no paid entry. An unpaid one may be a veto, which lacks the first rejection's reason.
async fn unpaid<T>(
    wallet: &Wallet,
    all: Vec<T>,
    key_of: fn(&T) -> Reference,
) -> Result<Vec<T>, OutboxError> {
    let mut unpaid = Vec::new();
    for it in all {
        if !matches!(wallet.book.search(key_of(&it)).await?, Search::Used(entry) if entry.is_paid())
        {
            unpaid.push(it);
        }
    }
    Ok(unpaid)
}

/// Those whose keys have no entry.
async fn lacking(
    wallet: &Wallet,
    all: Answers,
    moment: Option<Instant>,
) -> Result<Answers, OutboxError> {
    let mut lacking = Vec::new();
    for (key, id) in all {
        if let Search::Free(_) = wallet.book.search_since(key, moment).await? {
            lacking.push((key, id));
        }
    }
    Ok(lacking)
}
