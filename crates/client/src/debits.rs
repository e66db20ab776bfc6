//! The references that wallets have paid, from their proven debits in every currency.
//!
//! What is paid after a reading is claimed in the ledger (E22). So one reading serves every order
//! whose deadline comes before such a claim can end.
//!
//! A statement is far slower to read than to pay. But if the outbox has seen the receipts of as many
//! distinct debits as the signed count has grown by, those are all of them, and it reads nothing.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::try_join_all;
use parking_lot::{Mutex, RwLock};
use tidewater_protocol::{
    Currency, DebitCount, Digest, Height, Outcome, Position, Receipt, Reference, Timestamp,
    Transfer, TransferId, WalletId, codec,
};
use tidewater_rpc::LogRecord;

use crate::reads::Start;
use crate::waits::POLL_INTERVAL;
use crate::{Checkpoint, Client, OutboxError, OutboxStorage, ReadError};

/// How long a debit is remembered.
const HORIZON: Duration = Duration::from_secs(35 * 24 * 3600);
/// A file of more lines is written anew, without the debits beyond the horizon.
const MAX_LINES: usize = 1000;

/// Which reading will do.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    /// One after which every claim holds until this deadline.
    Until(Timestamp),
    /// One that began after this moment.
    After(Instant),
}

pub(crate) struct Debits {
    client: Client,
    storage: Arc<dyn OutboxStorage>,
    wallets: RwLock<BTreeMap<WalletId, Arc<Payer>>>,
}

#[derive(Default)]
struct Payer {
    known: Mutex<Known>,
    /// The debits whose receipts have been seen since the last reading.
    witnessed: Mutex<BTreeMap<(Currency, Height, Position), Option<Debit>>>,
    /// When a reading last failed, and why. Held during the next.
    last_failure: tokio::sync::Mutex<Option<(Instant, ReadError)>>,
}

/// A payment of a reference. Some debits are none, such as those that name only other payers.
type Debit = (Reference, TransferId);

/// What is known of one wallet.
#[derive(Default)]
struct Known {
    /// Each account's latest debit under each reference.
    paid: BTreeMap<Currency, HashMap<Reference, TransferId>>,
    line_count: usize,
    cursors: HashMap<Currency, Checkpoint>,
    is_loaded: bool,
    /// When the last reading began, and the latest deadline that it serves.
    last_reading: Option<(Instant, Timestamp)>,
}

/// The debits of one account between two of its debit counts. It is one line of the wallet's file.
struct Stretch {
    currency: Currency,
    /// The height of the cursor that it continues, or 0 if it begins at the horizon.
    after: Height,
    end: Checkpoint,
    debits: Vec<Debit>,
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
                let debit = transfer.is_paid_by(leg.from).then(|| (transfer.reference(), entry.id));
                payer.witnessed.lock().insert((leg.currency, height, entry.position), debit);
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
        let began = Instant::now();
        let payer = self.wallets.read().get(&wallet).cloned();
        let payer =
            payer.unwrap_or_else(|| self.wallets.write().entry(wallet).or_default().clone());
        while !payer.known.lock().meets(need) {
            match Box::pin(self.meet(wallet, &payer, need)).await {
                Err(OutboxError::Unchecked(_)) if began.elapsed() < patience => {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                result => result?,
            }
        }
        Ok(payer.known.lock().debit_under(reference))
    }

    async fn meet(&self, wallet: WalletId, payer: &Payer, need: Need) -> Result<(), OutboxError> {
        let asked = Instant::now();
        let mut last_failure = payer.last_failure.lock().await;
        if payer.known.lock().meets(need) {
            return Ok(());
        }
        // Those who have waited for one reading share its failure too.
        if let Some((_, error)) = last_failure.as_ref().filter(|(at, _)| *at > asked) {
            return Err(error.clone().into());
        }
        if !payer.known.lock().is_loaded {
            *payer.known.lock() = Known::load(&self.storage.debits(wallet).await?);
        }
        loop {
            let (began, committee) = (Instant::now(), self.client.network().committee());
            let accounts =
                committee.currencies().iter().map(|it| self.read(wallet, payer, it.currency));
            let read = try_join_all(accounts).await;
            *last_failure = read.as_ref().err().map(|error| (Instant::now(), error.clone()));
            let (times, stretches): (Vec<_>, Vec<_>) = read?.into_iter().unzip();
            for stretch in stretches.into_iter().flatten() {
                self.storage.append_debits(wallet, stretch.line()).await?;
                payer.known.lock().add(stretch);
            }
            let cursors = payer.known.lock().cursors.clone();
            payer.witnessed.lock().retain(|(currency, height, _), _| {
                cursors.get(currency).is_none_or(|cursor| *height > cursor.height)
            });
            // A new epoch may have another currency, or shorter claims.
            if self.client.network().committee().epoch() == committee.epoch() {
                let oldest = times.into_iter().min().unwrap_or_default();
                if payer.known.lock().line_count > MAX_LINES {
                    let text = payer.known.lock().forget_before(horizon(oldest));
                    self.storage.replace_debits(wallet, text).await?;
                }
                let mut known = payer.known.lock();
                known.last_reading =
                    Some((began, oldest + committee.parameters().claim_lifetime()));
                return known.meets(need).then_some(()).ok_or_else(too_early);
            }
        }
    }

    /// The time of the account's latest debit count, and what it has paid since its cursor if that has grown.
    async fn read(
        &self,
        wallet: WalletId,
        payer: &Payer,
        currency: Currency,
    ) -> Result<(Timestamp, Option<Stretch>), ReadError> {
        let cursor = payer.known.lock().cursors.get(&currency).copied();
        let end @ DebitCount(closing) = self.client.confirmed_debit_count(wallet, currency).await?;
        let opening @ Checkpoint { height: after, count } = cursor.unwrap_or_default();
        if closing.count == count {
            return Ok((closing.timestamp, None));
        }
        let start = cursor.map_or(Start::Since(horizon(closing.timestamp)), Start::After);
        let debit = |LogRecord { transfer, .. }| {
            Transfer::is_paid_by(&transfer, wallet).then(|| (transfer.reference(), transfer.id()))
        };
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
        Ok((closing.timestamp, Some(Stretch { currency, after, end: closing.into(), debits })))
    }
}

impl Payer {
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

impl Known {
    /// A line that is torn or lost costs only a longer reading, so the file is never synced.
    fn load(text: &[u8]) -> Self {
        let mut known = Self { is_loaded: true, ..Self::default() };
        text.split(|&it| it == b'\n').filter_map(Stretch::parse).for_each(|it| known.add(it));
        known
    }

    fn add(&mut self, Stretch { currency, after, end, debits }: Stretch) {
        let reached = self.cursors.get(&currency).map_or(Height(0), |cursor| cursor.height);
        if (after..end.height).contains(&reached) {
            self.cursors.insert(currency, end);
            self.paid.entry(currency).or_default().extend(debits);
        }
        self.line_count += 1;
    }

    fn debit_under(&self, reference: Reference) -> Option<TransferId> {
        self.paid.values().find_map(|debits| debits.get(&reference).copied())
    }

    /// Gives the file that holds the rest, in one line for each account.
    fn forget_before(&mut self, horizon: Timestamp) -> String {
        self.line_count = self.paid.len();
        let lines = self.paid.iter_mut().map(|(&currency, debits)| {
            debits.retain(|_, id| id.deadline() >= horizon);
            let (end, debits) = (self.cursors[&currency], debits.clone().into_iter().collect());
            Stretch { currency, after: Height(0), end, debits }.line()
        });
        lines.collect()
    }

    fn meets(&self, need: Need) -> bool {
        self.last_reading.is_some_and(|(began, serves_until)| match need {
            Need::Until(deadline) => deadline <= serves_until,
            Need::After(moment) => moment <= began,
        })
    }
}

impl Stretch {
    /// It begins with a line feed, which ends any torn line before it.
    fn line(&self) -> String {
        let Self { currency, after, end, debits } = self;
        let bytes = codec::encode(&(currency, after, end.height, end.count, debits));
        format!("\n{}{}", Digest::sha256(&bytes), hex::encode(&bytes))
    }

    fn parse(line: &[u8]) -> Option<Self> {
        let line = hex::decode(line).ok()?;
        let (_, bytes) = line.split_first_chunk().filter(|it| *it.0 == Digest::sha256(it.1).0)?;
        let (currency, after, height, count, debits) = codec::decode(bytes).ok()?;
        Some(Self { currency, after, end: Checkpoint { height, count }, debits })
    }
}

/// Wrong clocks can leave the ledger's time far ahead, and yesterday's payments must not age by that.
fn horizon(ledger_time: Timestamp) -> Timestamp {
    ledger_time.min(SystemTime::now().into()) - HORIZON
}

/// The ledger's time has yet to come near enough to a deadline.
fn too_early() -> OutboxError {
    ReadError::Unconfirmed.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(after: u8) -> String {
        let end = Checkpoint { height: Height(u64::from(after) + 1), count: u64::from(after) + 1 };
        let debits = vec![(Reference([after; 16]), TransferId([after; 32]))];
        Stretch { currency: Currency::USD, after: Height(after.into()), end, debits }.line()
    }

    #[test]
    fn a_file_that_is_written_anew_keeps_its_cursor_and_the_debits_within_the_horizon() {
        let mut known = Known::load((line(0) + &line(1)).as_bytes());
        let text = known.forget_before(TransferId([1; 32]).deadline());
        let known = Known::load((text + &line(2)).as_bytes());
        let is_known = |name| known.debit_under(Reference([name; 16])).is_some();
        assert_eq!(([0, 1, 2].map(is_known), known.line_count), ([false, true, true], 2));
    }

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
        assert!(horizon(now + 10 * HORIZON) < now - HORIZON / 2);
    }

    #[test]
    fn the_cursor_never_passes_a_line_that_is_lost_torn_or_altered() {
        let reached = |middle: &str| {
            let known = Known::load((line(0) + middle + &line(2)).as_bytes());
            (known.cursors[&Currency::USD].count, known.paid[&Currency::USD].len())
        };
        let (torn, altered) = (&line(1)[..99], line(1).replace("010101", "010102"));
        assert_eq!(["", torn, &altered].map(reached), [(1, 1); 3]);
        assert_eq!(reached(&(torn.to_owned() + &line(1) + &line(0))), (3, 3));
    }
}
