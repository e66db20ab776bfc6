//! Where an outbox keeps its orders. The rules by which it pays once are the same for every storage.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use tidewater_protocol::{NetworkId, Transfer, WalletId};

use crate::{OutboxError, sync_name};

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

    /// The text that says what has been read of the wallet's statements. Any part of it may be lost.
    async fn debits(&self, wallet: WalletId) -> Result<Vec<u8>, OutboxError>;

    /// Adds to the end of that text.
    async fn append_debits(&self, wallet: WalletId, text: String) -> Result<(), OutboxError>;

    /// Replaces that text.
    async fn replace_debits(&self, wallet: WalletId, text: String) -> Result<(), OutboxError>;
}

/// The layout that all SDKs share (docs/formats.md).
pub(crate) struct Folder {
    pub path: PathBuf,
    pub network: NetworkId,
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

    async fn debits(&self, wallet: WalletId) -> Result<Vec<u8>, OutboxError> {
        let read = |path: &Path| if path.try_exists()? { fs::read(path) } else { Ok(Vec::new()) };
        self.on_disk(wallet, "paid", read).await
    }

    async fn append_debits(&self, wallet: WalletId, text: String) -> Result<(), OutboxError> {
        self.on_disk(wallet, "paid", move |path| append(path, &text)).await
    }

    async fn replace_debits(&self, wallet: WalletId, text: String) -> Result<(), OutboxError> {
        self.on_disk(wallet, "paid", move |path| replace(path, &text)).await
    }
}

impl Folder {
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
    let bytes = hex::decode(fs::read_to_string(&path)?.trim()).map_err(io::Error::other)?;
    Transfer::parse(bytes.into()).map_err(io::Error::other)
}
