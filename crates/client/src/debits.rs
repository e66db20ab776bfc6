//! The references that wallets have paid, from their proven debits in every currency.
//!
//! What is paid after a reading is claimed in the ledger (E22). So one reading serves every order
//! whose deadline comes before such a claim can end.
//!
//! A statement is far slower to read than to pay. But if the outbox has seen the receipts of as many
//! distinct debits as the signed count has grown by, those are all of them, and it reads nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::try_join_all;
use parking_lot::{Mutex, RwLock};
use tidewater_protocol::{
    Currency, DebitCount, Height, Outcome, Position, Receipt, Reference, Timestamp, Transfer,
    TransferId, WalletId,
};
use tidewater_rpc::LogRecord;

use crate::reads::Start;
use crate::waits::POLL_INTERVAL;
use crate::{Checkpoint, Client, Cursors, Outbox, OutboxError, OutboxStorage, ReadError, Stretch};

/// Which reading of a wallet's debits will do.
#[derive(Clone, Copy)]
pub enum Need {
    /// One after which every claim holds until this deadline.
    Until(Timestamp),
    /// One that began after this moment.
    After(Instant),
}

impl Need {
    /// Whether a reading will do that began then, and serves deadlines until then.
    pub fn is_met_by(self, began: Instant, serves_until: Timestamp) -> bool {
        match self {
            Self::Until(deadline) => deadline <= serves_until,
            Self::After(moment) => moment <= began,
        }
    }
}

pub(crate) struct Debits {
    client: Client,
    storage: Arc<dyn OutboxStorage>,
    wallets: RwLock<BTreeMap<WalletId, Arc<Payer>>>,
}

#[derive(Default)]
struct Payer {
    last_reading: Mutex<Option<Arc<Reading>>>,
    /// The debits whose receipts have been seen since the last reading.
    witnessed: Mutex<BTreeMap<(Currency, Height, Position), Option<Debit>>>,
    /// When a reading last failed, and why. Held during the next.
    last_failure: tokio::sync::Mutex<Option<(Instant, ReadError)>>,
}

/// A payment of a reference. Some debits are none, such as those that name only other payers.
type Debit = (Reference, TransferId);

/// One look at all of a wallet's accounts.
pub struct Reading {
    began: Instant,
    /// The ledger's time up to which it has every debit.
    pub through: Timestamp,
    /// The latest deadline that it serves.
    pub serves_until: Timestamp,
    /// One for each currency.
    pub counts: Vec<DebitCount>,
}

impl Debits {
    pub fn new(client: Client, storage: Arc<dyn OutboxStorage>) -> Self {
        Self { client, storage, wallets: Default::default() }
    }

    /// Takes transfers with their verified receipts.
    pub fn witness<'a>(&self, settled: impl IntoIterator<Item = (&'a Transfer, &'a Receipt)>) {
        let wallets = self.wallets.read();
        let applied = settled.into_iter().filter(|it| it.1.entry().outcome == Outcome::Applied);
        for (transfer, receipt) in applied {
            for leg in transfer.legs() {
                let Some(payer) = wallets.get(&leg.from) else { continue };
                let (entry, height) = (receipt.entry(), receipt.results.statement.height);
                let debit = self.debit_in(transfer, leg.from);
                payer.witnessed.lock().insert((leg.currency, height, entry.position), debit);
            }
        }
    }

    /// The end of a hold uses up a reference only if the wallet's own outbox has made it.
    fn debit_in(&self, transfer: &Transfer, wallet: WalletId) -> Option<Debit> {
        let is_own_ending = transfer.resolves()
            && transfer.deadline().payer_count().is_some()
            && transfer.signers().any(|it| self.storage.share_references(wallet, it.wallet));
        (transfer.is_paid_by(wallet) || is_own_ending)
            .then(|| (transfer.reference(), transfer.id()))
    }

    fn payer(&self, wallet: WalletId) -> Arc<Payer> {
        let payer = self.wallets.read().get(&wallet).cloned();
        payer.unwrap_or_else(|| self.wallets.write().entry(wallet).or_default().clone())
    }

    /// Stores the wallet's debits up to the present. It keeps asking for `patience`.
    pub async fn read_all(
        &self,
        wallet: WalletId,
        patience: Duration,
    ) -> Result<Arc<Reading>, OutboxError> {
        let (began, payer) = (Instant::now(), self.payer(wallet));
        loop {
            match self.meet(wallet, &payer, Need::After(began)).await {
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

    /// The transfer by which the wallet has paid the reference. It keeps asking for `patience`.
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
                    (None, stored) if !reading.is_within(&stored) => {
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
            let cursors = self.storage.cursors(wallet).await?;
            let currencies = committee.currencies().iter().map(|it| it.currency);
            let accounts =
                currencies.map(|it| self.read(wallet, payer, it, cursors.get(&it).copied()));
            let read = try_join_all(accounts).await;
            *last_failure = read.as_ref().err().map(|error| (Instant::now(), error.clone()));
            let (counts, stretches): (Vec<_>, Vec<_>) = read?.into_iter().unzip();
            let oldest = counts.iter().map(|it| it.0.timestamp).min().unwrap_or_default();
            for stretch in stretches.into_iter().flatten() {
                self.storage.add_debits(wallet, stretch, horizon(oldest)).await?;
            }
            payer.witnessed.lock().retain(|&(currency, height, _), _| {
                counts.iter().all(|it| it.0.currency != currency || it.0.height < height)
            });
            // A new epoch may have another currency, or shorter claims.
            if self.client.network().committee().epoch() == committee.epoch() {
                let serves_until = oldest + committee.parameters().claim_lifetime();
                *payer.last_reading.lock() =
                    Some(Reading { began, through: oldest, serves_until, counts }.into());
                return payer.reading_for(need).ok_or_else(too_early);
            }
        }
    }

    /// The account's latest debit count, and what it has paid since its cursor if that has grown.
    async fn read(
        &self,
        wallet: WalletId,
        payer: &Payer,
        currency: Currency,
        cursor: Option<Checkpoint>,
    ) -> Result<(DebitCount, Option<Stretch>), ReadError> {
        let end @ DebitCount(closing) = self.client.confirmed_debit_count(wallet, currency).await?;
        let opening @ Checkpoint { height: after, count } = cursor.unwrap_or_default();
        // Whoever shares the storage may have heard of a later block.
        if closing.count.checked_sub(count).ok_or(ReadError::Unconfirmed)? == 0 {
            return Ok((end, None));
        }
        let start = cursor.map_or(Start::Since(horizon(closing.timestamp)), Start::After);
        let debit = |LogRecord { transfer, .. }| self.debit_in(&transfer, wallet);
        // Some receipts may still be on their way.
        let witnessing = async {
            loop {
                match payer.all_between(currency, opening, closing.into()) {
                    Some(debits) => return debits,
                    None => tokio::time::sleep(POLL_INTERVAL).await,
                }
            }
        };
        let debits = tokio::select! {
            biased;
            debits = witnessing => debits,
            read = self.client.history(start, end.into(), debit) => read?,
        };
        Ok((end, Some(Stretch { currency, after, end: closing.into(), debits })))
    }
}

impl Payer {
    fn reading_for(&self, need: Need) -> Option<Arc<Reading>> {
        self.last_reading.lock().clone().filter(|it| need.is_met_by(it.began, it.serves_until))
    }

    /// An account's debits between two of its debit counts, if every one has been witnessed.
    fn all_between(
        &self,
        currency: Currency,
        opening: Checkpoint,
        closing: Checkpoint,
    ) -> Option<Vec<Debit>> {
        let due = closing.count.checked_sub(opening.count)?;
        let after = |it: Checkpoint| (currency, Height(it.height.0 + 1), Position(0));
        let witnessed = self.witnessed.lock();
        let debits = witnessed.range(after(opening)..after(closing).max(after(opening)));
        (debits.clone().count() as u64 == due).then(|| debits.filter_map(|it| *it.1).collect())
    }
}

impl Reading {
    fn is_within(&self, stored: &Cursors) -> bool {
        let count = |currency| stored.get(currency).map_or(0, |cursor| cursor.count);
        self.counts.iter().all(|it| it.0.count <= count(&it.0.currency))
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
fn horizon(ledger_time: Timestamp) -> Timestamp {
    ledger_time.min(SystemTime::now().into()) - Outbox::HORIZON
}

/// The ledger's time has yet to come near enough to a deadline, or the storage to catch up.
fn too_early() -> OutboxError {
    ReadError::Unconfirmed.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn witnessed_debits_stand_for_a_statement_only_if_they_are_all_of_it() {
        let payer = Payer::default();
        let other = "MXN".parse().unwrap();
        for (currency, at) in [
            (Currency::USD, 5),
            (Currency::USD, 6),
            (other, 7),
            (Currency::USD, 8),
            (Currency::USD, 9),
        ] {
            let debit = (at != 6).then_some((Reference([at; 16]), TransferId([at; 32])));
            payer
                .witnessed
                .lock()
                .insert((currency, Height(at.into()), Position(at.into())), debit);
        }
        let at = |height, count| Checkpoint { height: Height(height), count };
        let all = payer.all_between(Currency::USD, at(5, 10), at(8, 12));
        assert_eq!(all, Some(vec![(Reference([8; 16]), TransferId([8; 32]))]));
        assert_eq!(payer.all_between(Currency::USD, at(5, 10), at(8, 13)), None);
    }

    #[test]
    fn a_ledger_whose_time_is_far_ahead_ages_no_payment() {
        let now = Timestamp::from(SystemTime::now());
        assert!(horizon(now + 10 * Outbox::HORIZON) < now - Outbox::HORIZON / 2);
    }
}
