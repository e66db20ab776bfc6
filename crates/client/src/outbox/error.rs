//! How a call to an outbox can end without an outcome for its reference.

use std::io;
use std::path::PathBuf;

use tidewater_protocol::{Receipt, Transfer, TransferError, TransferId, Verified};

use crate::ReadError;

/// Why an outbox has paid nothing in this call.
#[derive(Debug, thiserror::Error)]
pub enum OutboxError {
    /// Final: another order has used up the reference.
    #[error("this reference belongs to transfer {0}, which has other contents")]
    ReferenceInUse(TransferId),
    /// Final: this transfer was called rejected, and an accepted loss has undone its receipt.
    #[error(
        "transfer {0} was rejected before the members accepted a loss; it needs a new reference"
    )]
    Undone(TransferId),
    /// Another order holds the reference for now. If that expires, the reference is free again.
    #[error(
        "this reference is held by transfer {0}, which has other contents and no outcome yet; \
         try again after its deadline"
    )]
    Contested(TransferId),
    /// This order was rejected, but the ledger has not kept that (E33), so the reference is still free.
    /// Correct the cause, and call again with the same reference.
    #[error("{}; correct that, and try again with the same reference", .0.1.entry().outcome)]
    Unpaid(Box<(Transfer, Verified<Receipt>)>),
    /// The order is not valid, or could not be signed.
    #[error(transparent)]
    Invalid(#[from] TransferError),
    /// A signer gave back another order than it was given.
    #[error("a signer returned another order than it was given")]
    Swapped,
    /// A statement could not be read, so the reference may have been paid. Call again.
    #[error("cannot learn whether this reference has been paid; try again with the same reference")]
    Unchecked(#[source] ReadError),
    /// The client may not read a payer's wallet. See [`Client::read_as`](crate::Client::read_as).
    #[error("an outbox must read the statements of the wallet that pays: {0}")]
    Forbidden(String),
    /// The wallet can make no [veto](crate::Outbox::keep_early_rejections).
    #[error(
        "the ledger keeps them only by a present key, and for a wallet that has an account in a \
         currency which it does not issue"
    )]
    NoVeto,
    /// The folder cannot be used.
    #[error("cannot keep the order in {}", .0.display())]
    Disk(PathBuf, #[source] io::Error),
    /// Another [`OutboxStorage`](crate::OutboxStorage) has failed.
    #[error("the outbox's database has failed: {0}")]
    Database(String),
}

impl From<ReadError> for OutboxError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Forbidden(why) => Self::Forbidden(why),
            error => Self::Unchecked(error),
        }
    }
}
