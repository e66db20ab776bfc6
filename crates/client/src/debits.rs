//! The references that wallets have used up, from their proven debits in every currency.
//!
//! What is paid after a reading is claimed in the ledger (E22). So one reading serves every order
//! whose deadline comes before such a claim can end.
//!
//! Each reading first checks that the log still has the block that the stored debits rest on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::try_join_all;
use parking_lot::{Mutex, RwLock};
use tidewater_protocol::{
    Balance, Currency, DebitCount, Height, Outcome, Receipt, Reference, Timestamp, Transfer,
    TransferId, Verified, WalletId,
};
use tidewater_rpc::LogRecord;

use crate::ledger_clock::HARMLESS_LEAD;
use crate::reads::Start;
use crate::waits::POLL_INTERVAL;
use crate::witnessed::{Debit, Witnessed};
use crate::{
    Checkpoint, Client, Cursor, Cursors, OutboxError, OutboxStorage, ReadError, Resolution, Stretch,
};

/// How long a reading that is ahead serves. A claim outlasts the limit on deadlines by as much.
const MAX_AGE_AHEAD: Duration = Duration::from_secs(30);

/// Which reading of a wallet's debits will do.
#[derive(Clone, Copy)]
pub enum Need {
    /// One after which every claim holds until this deadline.
    Until(Timestamp),
    /// One that began after this moment.
    After(Instant),
}

impl Need {
    /// Whether a reading will do that began then, serves deadlines until then, and may be [ahead](Reading::is_ahead).
    pub fn is_met_by(self, began: Instant, serves_until: Timestamp, is_ahead: bool) -> bool {
        match self {
            Self::Until(deadline) => {
                deadline <= serves_until && (!is_ahead || began.elapsed() < MAX_AGE_AHEAD)
            }
            Self::After(moment) => moment <= began,
        }
    }
}

pub(crate) struct Debits {
    client: Client,
    storage: Arc<dyn OutboxStorage>,
    horizon: Option<Duration>,
    wallets: RwLock<BTreeMap<WalletId, Arc<Payer>>>,
}

#[derive(Default)]
struct Payer {
    last_reading: Mutex<Option<Arc<Reading>>>,
    witnessed: Mutex<Witnessed>,
    /// When a reading last failed, and why. Held during the next.
    last_failure: tokio::sync::Mutex<Option<(Instant, ReadError)>>,
}

/// One look at all of a wallet's accounts.
pub struct Reading {
    began: Instant,
    /// The ledger's time up to which it has every debit.
    pub through: Timestamp,
    /// The latest deadline that it serves.
    pub serves_until: Timestamp,
    /// Whether the ledger was ahead of our clock. An accepted loss may then take the ledger's time back.
    pub is_ahead: bool,
    /// One for each currency.
    pub counts: Vec<DebitCount>,
    cursors: Cursors,
}

impl Debits {
    pub fn new(client: Client, storage: Arc<dyn OutboxStorage>, horizon: Option<Duration>) -> Self {
        Self { client, storage, horizon, wallets: Default::default() }
    }

    /// Takes transfers with their verified receipts.
    pub fn witness<'a>(&self, settled: impl IntoIterator<Item = (&'a Transfer, &'a Receipt)>) {
        let (wallets, network) = (self.wallets.read(), self.client.network());
        for (transfer, receipt) in settled {
            let (entry, results) = (receipt.entry(), &receipt.results.statement);
            for (wallet, currency) in network.debited_by(transfer, entry.outcome, results.height) {
                let Some(payer) = wallets.get(&wallet) else { continue };
                let (block, debit) = (
                    (results.height, results.timestamp),
                    self.debit_in(transfer, entry.outcome, wallet),
                );
                payer.witnessed.lock().add(currency, block, entry.position, debit);
            }
        }
    }

    /// The end of a hold uses up a reference only if the wallet's own outbox has made it.
    fn debit_in(&self, transfer: &Transfer, outcome: Outcome, wallet: WalletId) -> Option<Debit> {
        self.storage.note_debit(transfer, outcome);
        let is_own_ending = transfer.resolves()
            && transfer.deadline().payer_count().is_some()
            && transfer.signers().any(|it| self.storage.share_references(wallet, it.wallet));
        (transfer.is_paid_by(wallet) || is_own_ending)
            .then(|| (transfer.reference(), transfer.id()))
    }

    pub fn has_horizon(&self) -> bool {
        self.horizon.is_some()
    }

    fn horizon_of(&self, wallet: WalletId) -> Option<Duration> {
        self.horizon.filter(|_| !self.storage.hides_orders(wallet))
    }

    fn payer(&self, wallet: WalletId) -> Arc<Payer> {
        let payer = self.wallets.read().get(&wallet).cloned();
        payer.unwrap_or_else(|| self.wallets.write().entry(wallet).or_default().clone())
    }

    pub fn has_read(&self, wallet: WalletId, need: Need) -> bool {
        self.payer(wallet).reading_for(need).is_some()
    }

    /// Stores the wallet's debits as far as is needed. It keeps asking for `patience`.
    pub async fn read_for(
        &self,
        wallet: WalletId,
        need: Need,
        patience: Duration,
    ) -> Result<Arc<Reading>, OutboxError> {
        let (began, payer) = (Instant::now(), self.payer(wallet));
        loop {
            match self.meet(wallet, &payer, need).await {
                Err(error) => pause_after(error, began.elapsed() < patience).await?,
                reading => return reading,
            }
        }
    }

    pub async fn store_witnessed(&self) -> Result<(), OutboxError> {
        let wallets = self.wallets.read().clone();
        for (wallet, payer) in wallets {
            if !payer.witnessed.lock().is_empty() {
                self.meet(wallet, &payer, Need::After(Instant::now())).await?;
            }
        }
        Ok(())
    }

    /// As [`Self::find`], but the transfer itself and its receipt.
    pub async fn fetch(
        &self,
        wallet: WalletId,
        reference: Reference,
        mut need: Need,
        patience: Duration,
    ) -> Result<Option<(Transfer, Verified<Receipt>)>, OutboxError> {
        let began = Instant::now();
        while let Some(id) = self.find(wallet, reference, need, patience).await? {
            match Box::pin(self.client.lookup(id)).await? {
                Resolution::Settled(transfer, receipt) => return Ok(Some((transfer, receipt))),
                // `accept-loss` has undone it since it was read, or may have.
                Resolution::Expired(_) | Resolution::Absent => self.storage.forget(wallet).await?,
                Resolution::Pending => {}
            }
            need = Need::After(Instant::now());
            pause_after(too_early(), began.elapsed() < patience).await?;
        }
        Ok(None)
    }

    /// The transfer by which the wallet has used up the reference. It keeps asking for `patience`.
    pub async fn find(
        &self,
        wallet: WalletId,
        reference: Reference,
        need: Need,
        patience: Duration,
    ) -> Result<Option<TransferId>, OutboxError> {
        let (began, payer) = (Instant::now(), self.payer(wallet));
        loop {
            let reading = match payer.reading_for(need) {
                Some(reading) => Ok(reading),
                None => Box::pin(self.meet(wallet, &payer, need)).await,
            };
            let error = match reading {
                Ok(reading) => match self.storage.debit(wallet, reference).await? {
                    // A database can be restored, or lose its last writes, while we run.
                    (None, stored)
                        if !reading.is_within(
                            &stored,
                            oldest_needed(self.horizon_of(wallet), Timestamp::NEVER),
                        ) =>
                    {
                        payer.last_reading.lock().take_if(|it| Arc::ptr_eq(it, &reading));
                        too_early()
                    }
                    (id, _) => return Ok(id),
                },
                Err(error) => error,
            };
            pause_after(error, began.elapsed() < patience).await?;
        }
    }

    async fn meet(
        &self,
        wallet: WalletId,
        payer: &Payer,
        need: Need,
    ) -> Result<Arc<Reading>, OutboxError> {
        let asked = Instant::now();
        let mut last_failure = payer.last_failure.lock().await;
        if let Some(reading) = payer.reading_for(need) {
            return Ok(reading);
        }
        // Those who have waited for one reading share its failure too.
        if let Some((_, error)) = last_failure.as_ref().filter(|(at, _)| *at > asked) {
            return Err(error.clone().into());
        }
        loop {
            let (began, committee) = (Instant::now(), self.client.network().committee());
            let mut cursors = self.storage.cursors(wallet).await?;
            let currencies = committee.currencies().iter().map(|it| it.currency);
            let accounts =
                currencies.map(|it| self.read(wallet, payer, it, cursors.get(&it).copied()));
            let read = try_join_all(accounts).await;
            *last_failure = read.as_ref().err().map(|error| (Instant::now(), error.clone()));
            let Some(accounts): Option<Vec<_>> = read?.into_iter().collect() else {
                *payer.last_reading.lock() = None;
                self.storage.forget(wallet).await?;
                return Err(too_early());
            };
            let (counts, stretches): (Vec<_>, Vec<_>) = accounts.into_iter().unzip();
            let through = counts.iter().map(|it| it.0.timestamp).min().unwrap_or_default();
            for stretch in stretches.into_iter().flatten() {
                cursors.insert(stretch.currency, stretch.end);
                self.storage
                    .add_debits(wallet, stretch, oldest_needed(self.horizon_of(wallet), through))
                    .await?;
            }
            for DebitCount(it) in &counts {
                payer.witnessed.lock().drop_through(it.currency, it.height);
            }
            // A new epoch may have another currency, or shorter claims.
            if self.client.network().committee().epoch() == committee.epoch() {
                let serves_until = through + committee.parameters().claim_lifetime();
                let is_ahead = through.since(SystemTime::now().into()) > HARMLESS_LEAD;
                *payer.last_reading.lock() = Some(
                    Reading { began, through, serves_until, is_ahead, counts, cursors }.into(),
                );
                return payer.reading_for(need).ok_or_else(too_early);
            }
        }
    }

    /// The account's latest debit count, and what it has paid since its cursor if that has grown.
    /// It gives `None` if the cursor is of no use.
    async fn read(
        &self,
        wallet: WalletId,
        payer: &Payer,
        currency: Currency,
        cursor: Option<Cursor>,
    ) -> Result<Option<(DebitCount, Option<Stretch>)>, ReadError> {
        let present @ DebitCount(closing) =
            self.client.confirmed_debit_count(wallet, currency).await?;
        let Balance { height, timestamp, count, .. } = closing;
        let since = oldest_needed(self.horizon_of(wallet), timestamp);
        if let Some(cursor) = cursor
            && (cursor.since > since
                || !self.client.leads_to(payer.voucher(currency, cursor), closing).await?)
        {
            return Ok(None);
        }
        let Cursor { timestamp: after, count: known, .. } = cursor.unwrap_or_default();
        // Whoever shares the storage may have heard of a later block.
        if count.checked_sub(known).ok_or(ReadError::Unconfirmed)? == 0 {
            return Ok(Some((present, None)));
        }
        let opening = cursor.map(|Cursor { height, count, .. }| Checkpoint {
            height,
            count,
            timestamp: None,
        });
        let debits = self.between(payer, opening, since, present).await?;
        let end = Cursor { height, timestamp, count, since: cursor.map_or(since, |it| it.since) };
        Ok(Some((present, Some(Stretch { currency, after, end, debits }))))
    }

    /// The debits after a count, or else since a time, from their receipts or from a statement.
    async fn between(
        &self,
        payer: &Payer,
        opening: Option<Checkpoint>,
        since: Timestamp,
        end @ DebitCount(closing): DebitCount,
    ) -> Result<Vec<Debit>, ReadError> {
        let debit =
            |LogRecord { transfer, outcome, .. }| self.debit_in(&transfer, outcome, closing.wallet);
        let start = opening.map_or(Start::Since(since), Start::After);
        let mut reading = std::pin::pin!(self.client.history(start, end.into(), debit));
        let witnessed = || {
            payer.witnessed.lock().all_between(
                closing.currency,
                opening.unwrap_or_default(),
                closing.into(),
            )
        };
        // Some receipts may still be on their way.
        let (debits, blocks) = loop {
            if let Some(all) = witnessed() {
                break all;
            }
            if let Ok(read) = tokio::time::timeout(POLL_INTERVAL, &mut reading).await {
                return read;
            }
        };
        for block in blocks {
            if !self.client.leads_to(block, closing).await? {
                return reading.await;
            }
        }
        Ok(debits)
    }
}

impl Payer {
    fn reading_for(&self, need: Need) -> Option<Arc<Reading>> {
        self.last_reading
            .lock()
            .clone()
            .filter(|it| need.is_met_by(it.began, it.serves_until, it.is_ahead))
    }

    /// The newest block that is known to follow the cursor's. An old one is slow to ask about.
    fn voucher(&self, currency: Currency, cursor: Cursor) -> (Height, Timestamp) {
        let last = self.last_reading.lock();
        let counts = last
            .iter()
            .filter(|it| it.cursors.get(&currency) == Some(&cursor))
            .flat_map(|it| &it.counts);
        let count =
            counts.map(|it| it.0).find(|it| it.currency == currency && it.height > cursor.height);
        count.map_or((cursor.height, cursor.timestamp), |it| (it.height, it.timestamp))
    }
}

impl Reading {
    /// Whether these cursors leave out nothing that it has read, from `since` on.
    fn is_within(&self, stored: &Cursors, since: Timestamp) -> bool {
        self.cursors.iter().all(|(currency, read)| {
            stored
                .get(currency)
                .is_some_and(|it| it.timestamp >= read.timestamp && it.since <= since)
        })
    }
}

/// Gives the error back, unless another try may help and there is time for one.
async fn pause_after(error: OutboxError, is_in_time: bool) -> Result<(), OutboxError> {
    if !matches!(error, OutboxError::Unchecked(_)) || !is_in_time {
        return Err(error);
    }
    tokio::time::sleep(POLL_INTERVAL).await;
    Ok(())
}

/// Wrong clocks can leave the ledger's time far ahead, and yesterday's payments must not age by that.
fn oldest_needed(horizon: Option<Duration>, ledger_time: Timestamp) -> Timestamp {
    horizon.map_or(Timestamp(0), |it| ledger_time.min(SystemTime::now().into()) - it)
}

/// The ledger's time has yet to come near enough to a deadline, or the storage to catch up.
fn too_early() -> OutboxError {
    ReadError::Unconfirmed.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_that_was_ahead_of_our_clock_ages() {
        let is_met = |age_s, is_ahead| {
            let began = Instant::now() - Duration::from_secs(age_s);
            Need::Until(Timestamp(1)).is_met_by(began, Timestamp(2), is_ahead)
        };
        assert_eq!([is_met(0, true), is_met(31, true), is_met(31, false)], [true, false, true]);
    }

    #[test]
    fn a_ledger_whose_time_is_far_ahead_ages_no_payment() {
        let now = Timestamp::from(SystemTime::now());
        let horizon = Duration::from_hours(35 * 24);
        assert!(oldest_needed(Some(horizon), now + 10 * horizon) < now - horizon / 2);
    }
}
