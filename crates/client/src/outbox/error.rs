//! How a call to an outbox can end without a receipt for its order.

use std::io;
use std::path::PathBuf;

use itertools::Itertools;
use tidewater_protocol::{Receipt, Transfer, TransferError, TransferId, Verified};

use crate::ReadError;

/// Why an outbox has paid nothing in this call.
#[derive(Debug, thiserror::Error)]
pub enum OutboxError {
    /// Final: another order has used up the reference.
    #[error("this reference belongs to transfer {0}, which has other contents")]
    ReferenceInUse(TransferId),
    /// Final: this note has used up the reference, and nothing was paid.
    #[error("this reference was cancelled by transfer {0}; a payment needs a new reference")]
    Cancelled(TransferId),
    /// Final: a caller has heard a "no" because of this transfer, and an accepted loss has undone its receipt.
    #[error(
        "transfer {0} used up the reference before the members accepted a loss; this needs a new reference"
    )]
    Undone(TransferId),
    /// The first has used up the reference. The others were paid under it without an outbox, and may be fees or the payment.
    #[error(
        "it is not known whether this was paid: transfer {0} has used up the reference, and these were \
         paid under it without an outbox: {ids}. Check the wallet's statement before you pay under a new reference",
        ids = .1.iter().join(", ")
    )]
    Unclear(TransferId, Vec<TransferId>),
    /// This order was rejected in a way that leaves the reference free. Correct the cause, and call
    /// again with the same reference.
    #[error("{}; correct that, and try again with the same reference", .0.1.entry().outcome)]
    Unpaid(Box<(Transfer, Verified<Receipt>)>),
    /// The order is not valid, or could not be signed.
    #[error(transparent)]
    Invalid(#[from] TransferError),
    /// A signer gave back another order than it was given.
    #[error("a signer returned another order than it was given")]
    Swapped,
    /// The book could not be read, so the reference may have been paid. Call again.
    #[error("cannot learn whether this reference has been paid; try again with the same reference")]
    Unchecked(#[source] ReadError),
    /// The client may not read a payer's wallet. See [`Client::read_as`](crate::Client::read_as).
    #[error("an outbox must read the book of the wallet that pays: {0}")]
    Forbidden(String),
    /// The network has no books yet.
    #[error(
        "paying under a reference needs protocol version 7; until the members have raised the \
         network to that, use the program of the earlier release"
    )]
    Upgrading,
    /// A rejection cannot be stored, or a file of an earlier release cannot be read.
    #[error("cannot use the outbox's file {}", .0.display())]
    Disk(PathBuf, #[source] io::Error),
}

impl From<ReadError> for OutboxError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Forbidden(why) => Self::Forbidden(why),
            error => Self::Unchecked(error),
        }
    }
}
