//! Pays each reference at most once, however often the caller crashes and repeats itself.
//!
//! An order is on disk before anyone signs it, and a repeat takes that order up again. A new one
//! takes its place only when f+1 validators have signed that it expired. Threads and processes may
//! share a folder, also with the other SDKs and the command line (docs/formats.md).

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tidewater_protocol::{
    Order, Receipt, Timestamp, Transfer, TransferError, TransferId, Verified,
};

use crate::{Client, Resolution, SubmitError, unsigned};

/// A folder of the orders that have been made, by reference.
#[derive(Clone)]
pub struct Outbox {
    client: Client,
    folder: PathBuf,
}

/// What an outbox holds under a reference. Only a settled transfer has its signatures.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "there is one at a time")]
pub enum Stored {
    /// The order that was just given.
    New(Transfer),
    /// The same order from an earlier call. It may still take effect.
    Open(Transfer),
    /// The same order from an earlier call, with its receipt.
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
    /// The folder cannot be used.
    #[error("cannot keep the order in {}", .0.display())]
    Disk(PathBuf, #[source] io::Error),
}

impl Outbox {
    /// The folder is made when it is first needed. Back it up as you would your books.
    pub fn new(client: Client, folder: impl Into<PathBuf>) -> Self {
        Self { client, folder: folder.into() }
    }

    /// Submits the order, or gives the outcome that its reference already has, with the transfer
    /// that had it. `sign` adds every signature, also those of other parties. If it fails, a party
    /// may still hold a complete copy, so the payment has not failed until it has expired.
    pub async fn submit<E: From<OutboxError>>(
        &self,
        order: &Order,
        sign: impl AsyncFn(&Transfer) -> Result<Transfer, E>,
    ) -> Result<(Transfer, Result<Verified<Receipt>, SubmitError>), E> {
        let lifetime = order.deadline.since(now());
        loop {
            let (stored, is_new) = match self.store_for(order, lifetime).await? {
                Stored::Settled(transfer, receipt) => return Ok((transfer, Ok(receipt))),
                Stored::Open(transfer) => (transfer, false),
                Stored::New(transfer) => (transfer, true),
            };
            // If a key was replaced meanwhile, the stored order cannot be signed, and must run out.
            let (result, transfer) = if stored.signers().eq(order.signers.iter().copied()) {
                let signed = sign(&stored).await?;
                if signed.id() != stored.id() {
                    return Err(OutboxError::Swapped.into());
                }
                (self.client.submit(signed.clone()).await, signed)
            } else {
                (self.client.resolve(stored.id()).await, stored)
            };
            if is_new || !matches!(result, Err(SubmitError::Expired(_))) {
                return Ok((transfer, result));
            }
        }
    }

    /// The order to sign under this reference, for parties that sign and submit by themselves.
    pub async fn store(&self, order: &Order) -> Result<Stored, OutboxError> {
        self.store_for(order, order.deadline.since(now())).await
    }

    async fn store_for(&self, order: &Order, lifetime: Duration) -> Result<Stored, OutboxError> {
        let mut attempt = 0;
        loop {
            let fresh = unsigned(&Order { deadline: now() + lifetime, ..order.clone() })?;
            while self.path(&fresh, attempt + 1).exists() {
                attempt += 1;
            }
            let stored = self.store_if_absent(self.path(&fresh, attempt), fresh.clone()).await?;
            if stored == fresh {
                return Ok(Stored::New(stored));
            }
            let is_same = stored.action() == fresh.action() && stored.memo() == fresh.memo();
            match self.client.lookup(stored.id()).await {
                Ok(Resolution::Expired(_)) => attempt += 1,
                _ if !is_same => return Err(OutboxError::ReferenceInUse(stored.id())),
                Ok(Resolution::Settled(sent, receipt)) => {
                    return Ok(Stored::Settled(sent, receipt));
                }
                Ok(Resolution::Pending) | Err(_) => return Ok(Stored::Open(stored)),
            }
        }
    }

    fn path(&self, transfer: &Transfer, attempt: u32) -> PathBuf {
        let (network, wallet) = (transfer.network(), transfer.sender());
        self.folder.join(format!("{network}-{wallet}-{}.{attempt}", transfer.reference()))
    }

    async fn store_if_absent(&self, path: PathBuf, new: Transfer) -> Result<Transfer, OutboxError> {
        let writing = tokio::task::spawn_blocking(move || write_if_absent(&path, &new));
        let written = writing.await.unwrap_or_else(|error| Err(error.into()));
        written.map_err(|error| OutboxError::Disk(self.folder.clone(), error))
    }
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
    File::open(folder)?.sync_all()?;
    // The folders above may be new. One that we may not even read is not ours, and is not new.
    for above in folder.ancestors().skip(1).map_while(|above| File::open(above).ok()) {
        above.sync_all().or_else(|error| match error.kind() {
            io::ErrorKind::InvalidInput | io::ErrorKind::ReadOnlyFilesystem => Ok(()),
            _ => Err(error),
        })?;
    }
    let bytes = hex::decode(fs::read_to_string(&path)?.trim()).map_err(io::Error::other)?;
    Transfer::parse(bytes.into()).map_err(io::Error::other)
}

fn now() -> Timestamp {
    SystemTime::now().into()
}
