//! The references that wallets have paid, from their proven debits in every currency.
//!
//! What is paid after a reading is claimed in the ledger (E22). So one reading serves every order
//! whose deadline comes before such a claim can end.

use std::collections::{BTreeMap, HashMap};
use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::try_join_all;
use tidewater_protocol::{
    Currency, DebitCount, Digest, Height, Reference, Timestamp, Transfer, TransferId, WalletId,
    codec,
};
use tidewater_rpc::LogRecord;
use tokio::sync::Mutex;

use crate::outbox::on_disk;
use crate::reads::Start;
use crate::waits::POLL_INTERVAL;
use crate::{Checkpoint, Client, OutboxError, ReadError};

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
    folder: PathBuf,
    wallets: parking_lot::Mutex<HashMap<WalletId, Arc<Mutex<Known>>>>,
}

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
    /// When one last failed, and why.
    last_failure: Option<(Instant, ReadError)>,
}

/// The debits of one account between two of its debit counts. It is one line of the wallet's file.
struct Stretch {
    currency: Currency,
    /// The height of the cursor that it continues, or 0 if it begins at the horizon.
    after: Height,
    end: Checkpoint,
    debits: Vec<(Reference, TransferId)>,
}

impl Debits {
    pub fn new(client: Client, folder: PathBuf) -> Self {
        Self { client, folder, wallets: Default::default() }
    }

    /// The transfer by which the wallet has paid the reference. It keeps asking for `patience`.
    pub async fn find(
        &self,
        wallet: WalletId,
        reference: Reference,
        need: Need,
        patience: Duration,
    ) -> Result<Option<TransferId>, OutboxError> {
        let (began, shared) =
            (Instant::now(), self.wallets.lock().entry(wallet).or_default().clone());
        loop {
            let asked = Instant::now();
            let mut known = shared.lock().await;
            // Those who have waited for one reading share its failure too.
            let result = match &known.last_failure {
                _ if known.meets(need) => Ok(()),
                Some((at, error)) if *at > asked => Err(error.clone().into()),
                _ => self.catch_up(wallet, &mut known).await,
            };
            let result =
                result.and_then(|()| known.meets(need).then_some(()).ok_or_else(too_early));
            match result {
                Err(OutboxError::Unchecked(_)) if began.elapsed() < patience => drop(known),
                result => return result.map(|()| known.debit_under(reference)),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn catch_up(&self, wallet: WalletId, known: &mut Known) -> Result<(), OutboxError> {
        let network = self.client.network();
        let path = self.folder.join(format!("{}-{wallet}-paid", network.committee().network()));
        if !known.is_loaded {
            *known = on_disk(path.clone(), Known::load).await?;
        }
        loop {
            let (began, committee) = (Instant::now(), network.committee());
            let accounts = committee.currencies().iter().map(|rules| {
                self.read(wallet, rules.currency, known.cursors.get(&rules.currency).copied())
            });
            let read = try_join_all(accounts).await;
            known.last_failure = read.as_ref().err().map(|error| (Instant::now(), error.clone()));
            let (times, stretches): (Vec<_>, Vec<_>) = read?.into_iter().unzip();
            for stretch in stretches.into_iter().flatten() {
                let line = stretch.line();
                on_disk(path.clone(), move |path| append(path, &line)).await?;
                known.add(stretch);
            }
            // A new epoch may have another currency, or shorter claims.
            if network.committee().epoch() == committee.epoch() {
                let oldest = times.into_iter().min().unwrap_or_default();
                if known.line_count > MAX_LINES {
                    let text = known.forget_before(horizon(oldest));
                    on_disk(path, move |path| replace(path, &text)).await?;
                }
                known.last_reading =
                    Some((began, oldest + committee.parameters().claim_lifetime()));
                return Ok(());
            }
        }
    }

    /// The time of the account's latest debit count, and what it has paid since `cursor` if that has grown.
    async fn read(
        &self,
        wallet: WalletId,
        currency: Currency,
        cursor: Option<Checkpoint>,
    ) -> Result<(Timestamp, Option<Stretch>), ReadError> {
        let end @ DebitCount(closing) = self.client.confirmed_debit_count(wallet, currency).await?;
        let Checkpoint { height: after, count } = cursor.unwrap_or_default();
        if closing.count == count {
            return Ok((closing.timestamp, None));
        }
        let start = cursor.map_or(Start::Since(horizon(closing.timestamp)), Start::After);
        let debit = |LogRecord { transfer, .. }| {
            Transfer::is_paid_by(&transfer, wallet).then(|| (transfer.reference(), transfer.id()))
        };
        let debits = self.client.history(start, end.into(), debit).await?;
        Ok((closing.timestamp, Some(Stretch { currency, after, end: closing.into(), debits })))
    }
}

impl Known {
    /// A line that is torn or lost costs only a longer reading, so the file is never synced.
    fn load(path: &Path) -> io::Result<Self> {
        let mut known = Self { is_loaded: true, ..Self::default() };
        if path.try_exists()? {
            for line in BufReader::new(File::open(path)?).split(b'\n') {
                Stretch::parse(&line?).into_iter().for_each(|stretch| known.add(stretch));
            }
        }
        Ok(known)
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

fn append(path: &Path, line: &str) -> io::Result<()> {
    OpenOptions::new().append(true).create(true).open(path)?.write_all(line.as_bytes())
}

fn replace(path: &Path, text: &str) -> io::Result<()> {
    let mut scratch = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
    scratch.write_all(text.as_bytes())?;
    Ok(scratch.into_temp_path().persist(path)?)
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
        let file = tempfile::NamedTempFile::new().unwrap();
        append(file.path(), &(line(0) + &line(1))).unwrap();
        let text = Known::load(file.path()).unwrap().forget_before(TransferId([1; 32]).deadline());
        replace(file.path(), &(text + &line(2))).unwrap();
        let known = Known::load(file.path()).unwrap();
        let is_known = |name| known.debit_under(Reference([name; 16])).is_some();
        assert_eq!(([0, 1, 2].map(is_known), known.line_count), ([false, true, true], 2));
    }

    #[test]
    fn a_ledger_whose_time_is_far_ahead_ages_no_payment() {
        let now = Timestamp::from(SystemTime::now());
        assert!(horizon(now + 10 * HORIZON) < now - HORIZON / 2);
    }

    #[test]
    fn the_cursor_never_passes_a_line_that_is_lost_torn_or_altered() {
        let reached = |middle: &str| {
            let file = tempfile::NamedTempFile::new().unwrap();
            append(file.path(), &(line(0) + middle + &line(2))).unwrap();
            let known = Known::load(file.path()).unwrap();
            (known.cursors[&Currency::USD].count, known.paid[&Currency::USD].len())
        };
        let (torn, altered) = (&line(1)[..99], line(1).replace("010101", "010102"));
        assert_eq!(["", torn, &altered].map(reached), [(1, 1); 3]);
        assert_eq!(reached(&(torn.to_owned() + &line(1) + &line(0))), (3, 3));
    }
}
