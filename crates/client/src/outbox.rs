//! Pays each reference at most once, however often the caller crashes and repeats itself.
//!
//! An order is on disk before anyone signs it, and a repeat takes that order up again. A new one
//! takes its place only when f+1 validators have signed that it expired. Threads and processes may
//! share a folder, also with the other SDKs and the command line (docs/formats.md).

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewater_protocol::{
    Action, NetworkId, Order, Receipt, Transfer, TransferError, TransferId, Verified, WalletId,
};

use crate::{Client, Resolution, SubmitError, sync_name, unsigned};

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

    /// Whether `path` is named like a file of an outbox. To replace one is to pay its reference again.
    pub fn owns(path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        matches!(
            name.split(['-', '.']).collect::<Vec<_>>()[..],
            [network, wallet, _reference, attempt] if network.parse::<NetworkId>().is_ok()
                && wallet.parse::<WalletId>().is_ok()
                && attempt.parse::<u32>().is_ok()
        )
    }

    /// Submits the order, or gives the outcome that its reference already has, with the transfer
    /// that had it. `sign` adds every signature, also those of other parties. If it fails, a party
    /// may still hold a complete copy, so the payment has not failed until it has expired.
    pub async fn submit<E: From<OutboxError>>(
        &self,
        order: &Order,
        sign: impl AsyncFn(&Transfer) -> Result<Transfer, E>,
    ) -> Result<(Transfer, Result<Verified<Receipt>, SubmitError>), E> {
        let lifetime = self.lifetime_of(order).await;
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
        self.store_for(order, self.lifetime_of(order).await).await
    }

    /// No more than the network allows. The order may have been dated by a later time than this
    /// client knows (K7), and a stored deadline holds the reference until it has passed.
    async fn lifetime_of(&self, order: &Order) -> Duration {
        let left = order.deadline.since(self.client.now().await);
        left.min(self.client.network().committee().parameters().max_deadline_ahead())
    }

    /// Files the order under each of its wallets. All writers go through those in the same order, so
    /// an order that is found under one is under the earlier ones too, and can be taken up.
    async fn store_for(&self, order: &Order, lifetime: Duration) -> Result<Stored, OutboxError> {
        // Only a network's own validators can say what has expired on it.
        if order.network != self.client.network().committee().network() {
            return Err(TransferError::WrongNetwork.into());
        }
        let deadline = self.client.now().await + lifetime;
        let fresh = unsigned(&Order { deadline, ..order.clone() })?;
        let mut chosen = fresh.clone();
        for wallet in wallets_of(order) {
            let name = format!("{}-{wallet}-{}", order.network, order.reference);
            match self.store_under(&name, chosen).await? {
                Stored::New(transfer) | Stored::Open(transfer) => chosen = transfer,
                settled => return Ok(settled),
            }
        }
        Ok(if chosen == fresh { Stored::New(chosen) } else { Stored::Open(chosen) })
    }

    async fn store_under(&self, name: &str, wanted: Transfer) -> Result<Stored, OutboxError> {
        let path = |attempt: u32| self.folder.join(format!("{name}.{attempt}"));
        let mut attempt = 0;
        loop {
            while path(attempt + 1).exists() {
                attempt += 1;
            }
            let stored = self.store_if_absent(path(attempt), wanted.clone()).await?;
            if stored == wanted {
                return Ok(Stored::New(stored));
            }
            let is_same = stored.action() == wanted.action() && stored.memo() == wanted.memo();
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

    async fn store_if_absent(&self, path: PathBuf, new: Transfer) -> Result<Transfer, OutboxError> {
        let writing = tokio::task::spawn_blocking(move || write_if_absent(&path, &new));
        let written = writing.await.unwrap_or_else(|error| Err(error.into()));
        written.map_err(|error| OutboxError::Disk(self.folder.clone(), error))
    }
}

/// The addresses for which the order uses up its reference: those debited, and the first signer.
fn wallets_of(order: &Order) -> BTreeSet<String> {
    let legs = if let Action::Pay { legs } = &order.action { &legs[..] } else { &[] };
    let first = order.signers.first().map(|signer| signer.wallet);
    legs.iter().map(|leg| leg.from).chain(first).map(|wallet| wallet.to_string()).collect()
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
