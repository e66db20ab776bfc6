//! Where an outbox keeps its orders. The rules by which it pays once are the same for every storage.

use std::collections::HashMap;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidewater_protocol::{
    Currency, Height, NetworkId, Outcome, Reference, Timestamp, Transfer, TransferId, WalletId,
};

use crate::paid_file::Known;
use crate::{OutboxError, sync_name};

/// A file of debits with more lines is written anew, without those that may be forgotten.
const MAX_LINES: usize = 1000;
/// Ends a file of orders that are not [early](Filed::is_early).
const FORMAT_MARK: &str = "format-2";
/// Ends the name of the file that says that no early order needs a veto.
const KEPT: &str = "kept";

/// For each account of a wallet, how far its debits are stored.
pub type Cursors = HashMap<Currency, Cursor>;

/// A debit count, with the block that it rests on. The default is before an account's first debit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The block's.
    pub height: Height,
    /// The block's. No other block of that height has it, even after `accept-loss`.
    pub timestamp: Timestamp,
    /// How many debits the account had by then.
    pub count: u64,
    /// Those from before this time may be left out. It is 0 unless an outbox has a horizon.
    pub since: Timestamp,
}

/// The debits of one account between two of its debit counts.
pub struct Stretch {
    /// The account's.
    pub currency: Currency,
    /// The timestamp of the cursor that it continues, or 0 if there was none.
    pub after: Timestamp,
    /// The new cursor.
    pub end: Cursor,
    /// Those that have used up a reference.
    pub debits: Vec<(Reference, TransferId)>,
}

impl Stretch {
    /// Whether its cursor may take the place of a stored one, with no debit missing between them.
    pub fn continues(&self, stored: Cursor) -> bool {
        (self.after..self.end.timestamp).contains(&stored.timestamp)
            && stored.since <= self.end.since
    }
}

/// An order in a storage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filed {
    /// Its number among the attempts at its reference, from 0.
    pub attempt: u32,
    /// As it was given, with or without signatures.
    pub order: Transfer,
    /// Whether a release filed it that called every rejection final. Its caller may then have paid anew
    /// under another reference, so it is never tried again after one.
    pub is_early: bool,
}

/// The storage of one network's [`Outbox`](crate::Outbox). Several processes may use it at once.
#[async_trait]
pub trait OutboxStorage: Send + Sync {
    /// Durably stores `order` as this attempt at its reference for `wallet`, and gives `None`. If that
    /// attempt has been made, it changes nothing, and gives the latest attempt.
    async fn file(
        &self,
        wallet: WalletId,
        attempt: u32,
        order: &Transfer,
    ) -> Result<Option<Filed>, OutboxError>;

    /// The latest attempt at this reference for `wallet`.
    async fn latest(
        &self,
        wallet: WalletId,
        reference: Reference,
    ) -> Result<Option<Filed>, OutboxError>;

    /// Whether a reference that one of these wallets has used is used up for the other too.
    fn share_references(&self, one: WalletId, other: WalletId) -> bool {
        one == other
    }

    /// The wallet's [early](Filed::is_early) orders that may have been rejected, unless they are noted as kept
    /// in the epoch with this name. An empty name stands for any.
    async fn early_orders(
        &self,
        _wallet: WalletId,
        _epoch: &str,
    ) -> Result<Vec<Transfer>, OutboxError> {
        Ok(Vec::new())
    }

    /// The ledger now keeps all their rejections, until an accepted loss ends this epoch.
    async fn note_early_orders_kept(&self, _wallet: WalletId, _epoch: &str) {}

    /// Shows a debit that is about to be added. Where wallets share references, one that has paid must count
    /// before a rejection, and any before a [veto](crate::Outbox::is_veto).
    fn note_debit(&self, _transfer: &Transfer, _outcome: Outcome) {}

    /// Whether it holds orders of this wallet that only the debits show. No horizon applies then.
    fn hides_orders(&self, _wallet: WalletId) -> bool {
        false
    }

    /// How far the wallet's debits are stored.
    async fn cursors(&self, wallet: WalletId) -> Result<Cursors, OutboxError>;

    /// The stored debit that has used up this reference, and cursors up to which none is missing.
    /// It may leave out an order that [`Self::file`] would give.
    async fn debit(
        &self,
        wallet: WalletId,
        reference: Reference,
    ) -> Result<(Option<TransferId>, Cursors), OutboxError>;

    /// Stores the debits and moves their cursor, if the stretch [continues](Stretch::continues) that. Both may
    /// be lost again, but only together. It may forget debits whose deadlines are before `horizon`, and must
    /// then move [`Cursor::since`] there.
    async fn add_debits(
        &self,
        wallet: WalletId,
        stretch: Stretch,
        horizon: Timestamp,
    ) -> Result<(), OutboxError>;

    /// Forgets the wallet's cursors and debits, and any outcomes that it has stored, since some are no
    /// longer in the log. It may forget those of other wallets too, but no order.
    async fn forget(&self, wallet: WalletId) -> Result<(), OutboxError>;
}

/// The layout that all SDKs share (sdk/README.md).
pub(crate) struct Folder {
    path: PathBuf,
    network: NetworkId,
    known: Mutex<HashMap<WalletId, Known>>,
}

#[async_trait]
impl OutboxStorage for Folder {
    async fn file(
        &self,
        wallet: WalletId,
        attempt: u32,
        order: &Transfer,
    ) -> Result<Option<Filed>, OutboxError> {
        let (reference, order) = (order.reference(), order.clone());
        let work = move |stem: &Path| {
            let (attempt, path) = latest_from(stem, attempt)?;
            let is_new = !path.try_exists()? && write_if_absent(&path, &order)?;
            // An earlier writer may have died before this.
            sync_name(&path)?;
            (!is_new).then(|| read_order(&path, attempt, reference)).transpose()
        };
        self.on_disk(wallet, &reference.to_string(), work).await
    }

    async fn latest(
        &self,
        wallet: WalletId,
        reference: Reference,
    ) -> Result<Option<Filed>, OutboxError> {
        let work = move |stem: &Path| {
            let (attempt, path) = latest_from(stem, 0)?;
            path.try_exists()?.then(|| read_order(&path, attempt, reference)).transpose()
        };
        self.on_disk(wallet, &reference.to_string(), work).await
    }

    async fn early_orders(
        &self,
        wallet: WalletId,
        epoch: &str,
    ) -> Result<Vec<Transfer>, OutboxError> {
        let epoch = epoch.to_owned();
        let (folder, prefix) = (self.path.clone(), format!("{}-{wallet}-", self.network));
        let work = move |kept: &Path| {
            let mut orders = Vec::new();
            if fs::read_to_string(kept).is_ok_and(|it| it.contains(&epoch))
                || !folder.try_exists()?
            {
                return Ok(orders);
            }
            for entry in fs::read_dir(&folder)? {
                let name = entry?.file_name();
                let digits =
                    name.to_str().and_then(|it| it.strip_prefix(&prefix)?.strip_suffix(".0"));
                let Some(Ok(reference)) = digits.map(hex::FromHex::from_hex) else { continue };
                let (attempt, path) = latest_from(&folder.join(&name), 0)?;
                let filed = read_order(&path, attempt, Reference(reference))?;
                orders.extend(filed.is_early.then_some(filed.order));
            }
            Ok(orders)
        };
        self.on_disk(wallet, KEPT, work).await
    }

    /// The file only spares the next process a search.
    async fn note_early_orders_kept(&self, wallet: WalletId, epoch: &str) {
        let text = format!("The ledger keeps all of this wallet's rejections.\n{epoch}\n");
        _ = self.on_disk(wallet, KEPT, move |path| fs::write(path, text)).await;
    }

    /// Those in the database of `pay-file`.
    fn hides_orders(&self, wallet: WalletId) -> bool {
        self.path.join(format!("{}-{wallet}.db", self.network)).try_exists().unwrap_or(true)
    }

    async fn cursors(&self, wallet: WalletId) -> Result<Cursors, OutboxError> {
        Ok(self.known(wallet).await?.cursors.clone())
    }

    async fn debit(
        &self,
        wallet: WalletId,
        reference: Reference,
    ) -> Result<(Option<TransferId>, Cursors), OutboxError> {
        self.known(wallet).await.map(|it| (it.debit_under(reference), it.cursors.clone()))
    }

    /// The file only spares the next process a reading, so a full disk is no error.
    async fn add_debits(
        &self,
        wallet: WalletId,
        stretch: Stretch,
        horizon: Timestamp,
    ) -> Result<(), OutboxError> {
        let line = stretch.line();
        _ = self.on_disk(wallet, "paid", move |path| append(path, &line)).await;
        let whole = self.known(wallet).await.map(|mut known| {
            known.add(stretch);
            (known.line_count > MAX_LINES).then(|| known.forget_before(horizon))
        });
        if let Some(text) = whole? {
            _ = self.on_disk(wallet, "paid", move |path| replace(path, &text)).await;
        }
        Ok(())
    }

    async fn forget(&self, wallet: WalletId) -> Result<(), OutboxError> {
        self.known.lock().insert(wallet, Known::default());
        _ = self.on_disk(wallet, "paid", |path| fs::remove_file(path)).await;
        Ok(())
    }
}

impl Folder {
    pub fn new(path: PathBuf, network: NetworkId) -> Self {
        Self { path, network, known: Mutex::default() }
    }

    async fn known(&self, wallet: WalletId) -> Result<MappedMutexGuard<'_, Known>, OutboxError> {
        let mut text = Vec::new();
        if !self.known.lock().contains_key(&wallet) {
            let read =
                |path: &Path| if path.try_exists()? { fs::read(path) } else { Ok(Vec::new()) };
            text = self.on_disk(wallet, "paid", read).await?;
        }
        Ok(MutexGuard::map(self.known.lock(), |all| {
            all.entry(wallet).or_insert_with(|| Known::load(&text))
        }))
    }

    /// Works on one of a wallet's files, on a thread that may block.
    async fn on_disk<T: Send + 'static>(
        &self,
        wallet: WalletId,
        name: &str,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, OutboxError> {
        let path = self.path.join(format!("{}-{wallet}-{name}", self.network));
        let done = tokio::task::spawn_blocking(move || work(&path)).await;
        let done = done.unwrap_or_else(|error| Err(error.into()));
        done.map_err(|error| OutboxError::Disk(self.path.clone(), error))
    }
}

/// The latest attempt from this one on, and its file. Only this one's may be missing.
fn latest_from(stem: &Path, mut attempt: u32) -> io::Result<(u32, PathBuf)> {
    let path = |attempt: u32| stem.with_extension(attempt.to_string());
    while path(attempt + 1).try_exists()? {
        attempt += 1;
    }
    Ok((attempt, path(attempt)))
}

fn append(path: &Path, line: &str) -> io::Result<()> {
    fs::create_dir_all(path.with_file_name(""))?;
    OpenOptions::new().append(true).create(true).open(path)?.write_all(line.as_bytes())
}

fn replace(path: &Path, text: &str) -> io::Result<()> {
    let mut scratch = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
    scratch.write_all(text.as_bytes())?;
    Ok(scratch.into_temp_path().persist(path)?)
}

/// The file appears whole or not at all, and never replaces one: the first writer wins. Says whether
/// that was this one.
fn write_if_absent(path: &Path, transfer: &Transfer) -> io::Result<bool> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().expect("it is a file in the outbox");
    fs::create_dir_all(folder)?;
    let mut scratch = tempfile::NamedTempFile::new_in(folder)?;
    writeln!(scratch, "{}\n{FORMAT_MARK}", hex::encode(transfer.bytes()))?;
    scratch.as_file().sync_all()?;
    match scratch.persist_noclobber(&path) {
        Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
        result => Ok(result.is_ok()),
    }
}

/// Several orders may share a file, with a line for each.
fn read_order(path: &Path, attempt: u32, reference: Reference) -> io::Result<Filed> {
    let text = fs::read_to_string(path)?;
    let marked = text.trim_end().strip_suffix(FORMAT_MARK);
    for line in marked.unwrap_or(&text).split_whitespace() {
        let bytes = hex::decode(line).map_err(io::Error::other)?;
        let order = Transfer::parse(bytes.into()).map_err(io::Error::other)?;
        if order.reference() == reference {
            return Ok(Filed { attempt, order, is_early: marked.is_none() });
        }
    }
    Err(io::Error::other(format!("{} has no order with its reference", path.display())))
}
