//! Where an outbox keeps its orders. The rules by which it pays once are the same for every storage.

use std::collections::HashMap;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidewater_protocol::{
    Currency, Height, NetworkId, Reference, Timestamp, Transfer, TransferId, WalletId,
};

use crate::paid_file::Known;
use crate::{Checkpoint, OutboxError, sync_name};

/// A file of debits with more lines is written anew, without those that may be forgotten.
const MAX_LINES: usize = 1000;

/// For each account of a wallet, the debit count up to which its debits are stored.
pub type Cursors = HashMap<Currency, Checkpoint>;

/// The debits of one account between two of its debit counts.
pub struct Stretch {
    /// The account's.
    pub currency: Currency,
    /// The height of the cursor that it continues, or 0 if there was none.
    pub after: Height,
    /// The new cursor.
    pub end: Checkpoint,
    /// Those that have paid a reference.
    pub debits: Vec<(Reference, TransferId)>,
}

/// The storage of one network's [`Outbox`](crate::Outbox). Several processes may use it at once.
#[async_trait]
pub trait OutboxStorage: Send + Sync {
    /// Durably stores `order` as this attempt at its reference for `wallet`, and gives `None`. If that
    /// attempt has been made, it changes nothing, and gives the latest attempt and its order.
    async fn file(
        &self,
        wallet: WalletId,
        attempt: u32,
        order: &Transfer,
    ) -> Result<Option<(u32, Transfer)>, OutboxError>;

    /// Whether a reference that one of these wallets has used is used up for the other too.
    fn share_references(&self, one: WalletId, other: WalletId) -> bool {
        one == other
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

    /// Stores the debits and moves their cursor, if that lies in the stretch. Both may be lost again,
    /// but only together. It may forget debits whose deadlines are before `horizon`.
    async fn add_debits(
        &self,
        wallet: WalletId,
        stretch: Stretch,
        horizon: Timestamp,
    ) -> Result<(), OutboxError>;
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
        mut attempt: u32,
        order: &Transfer,
    ) -> Result<Option<(u32, Transfer)>, OutboxError> {
        let (name, order) = (order.reference().to_string(), order.clone());
        let work = move |stem: &Path| {
            let path = |attempt: u32| stem.with_extension(attempt.to_string());
            while path(attempt + 1).exists() {
                attempt += 1;
            }
            let is_repeat = path(attempt).exists();
            let stored = write_if_absent(&path(attempt), &order)?;
            Ok((is_repeat || stored != order).then_some((attempt, stored)))
        };
        self.on_disk(wallet, &name, work).await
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

    async fn add_debits(
        &self,
        wallet: WalletId,
        stretch: Stretch,
        horizon: Timestamp,
    ) -> Result<(), OutboxError> {
        let line = stretch.line();
        self.on_disk(wallet, "paid", move |path| append(path, &line)).await?;
        let whole = self.known(wallet).await.map(|mut known| {
            known.add(stretch);
            (known.line_count > MAX_LINES).then(|| known.forget_before(horizon))
        });
        let Some(text) = whole? else { return Ok(()) };
        self.on_disk(wallet, "paid", move |path| replace(path, &text)).await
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

fn append(path: &Path, line: &str) -> io::Result<()> {
    fs::create_dir_all(path.with_file_name(""))?;
    OpenOptions::new().append(true).create(true).open(path)?.write_all(line.as_bytes())
}

fn replace(path: &Path, text: &str) -> io::Result<()> {
    let mut scratch = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
    scratch.write_all(text.as_bytes())?;
    Ok(scratch.into_temp_path().persist(path)?)
}

/// The file appears whole or not at all, and never replaces one: the first writer wins.
fn write_if_absent(path: &Path, transfer: &Transfer) -> io::Result<Transfer> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().expect("it is a file in the outbox");
    fs::create_dir_all(folder)?;
    let mut scratch = tempfile::NamedTempFile::new_in(folder)?;
    writeln!(scratch, "{}", hex::encode(transfer.bytes()))?;
    scratch.as_file().sync_all()?;
    if let Err(failure) = scratch.persist_noclobber(&path)
        && failure.error.kind() != io::ErrorKind::AlreadyExists
    {
        return Err(failure.error);
    }
    sync_name(&path)?;
    read_order(&path, transfer.reference())
}

/// Several orders may share a file, with a line for each.
fn read_order(path: &Path, reference: Reference) -> io::Result<Transfer> {
    for line in fs::read_to_string(path)?.split_whitespace() {
        let bytes = hex::decode(line).map_err(io::Error::other)?;
        let order = Transfer::parse(bytes.into()).map_err(io::Error::other)?;
        if order.reference() == reference {
            return Ok(order);
        }
    }
    Err(io::Error::other(format!("{} has no order with its reference", path.display())))
}
