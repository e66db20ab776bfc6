//! Getting the certified batches that never reached us, and giving others theirs.

mod fetcher;
mod overdue;
mod pushes;
mod server;
mod sources;

use std::time::Duration;

use tidewater_protocol::{BatchHeader, Block, SignerSet};

pub(crate) use fetcher::{Fetcher, Urgency};
pub(crate) use server::Server;

/// A batch that a block orders.
#[derive(Clone)]
pub(crate) struct Ordered {
    pub header: BatchHeader,
    /// Who has vouched for it. At least f+1 of them are honest, and have it.
    pub holders: SignerSet,
}

impl Ordered {
    pub fn of(block: &Block, index: usize) -> Self {
        Self { header: block.batches()[index], holders: block.holders(index) }
    }
}

/// An older batch is part of a backlog: only a validator that has been away still lacks it.
pub(crate) const BACKLOG_AFTER: Duration = Duration::from_secs(3);

/// By now the asker has turned to someone else.
const STALE_AFTER: Duration = Duration::from_secs(10);

/// A fetcher waits for at most this many batches at once.
const MAX_ASKED: usize = 2_048;

/// One request names at most this many batches.
const MAX_IN_A_REQUEST: usize = 64;

/// One request names at most this much payload, unless it names a single batch.
const MAX_REQUEST_BYTES: u64 = 1 << 20;

/// How many of the first `headers` fit in one request.
fn request_length(headers: &[BatchHeader]) -> usize {
    let mut bytes = 0;
    let fitting = headers.iter().take(MAX_IN_A_REQUEST).take_while(|header| {
        bytes += u64::from(header.size_bytes);
        bytes <= MAX_REQUEST_BYTES
    });
    fitting.count().max(1)
}
