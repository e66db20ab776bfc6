//! Getting the certified batches that never reached us, and giving others theirs.

mod fetcher;
mod pushes;
mod server;
mod sources;

use std::time::Duration;

use tidewater_protocol::{BatchHeader, Block, SignerSet, ValidatorIndex};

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

    /// The member that passes it on as part of a backlog (D13). Those who were away have not vouched,
    /// so a draw among such members deals the backlog out among them, and all draw alike.
    fn relay(&self, committee_size: usize) -> Option<ValidatorIndex> {
        let members = (0..committee_size as u16).map(ValidatorIndex);
        let mut others = members.filter(|&member| !self.holders.contains(member));
        let [low, high, ..] = self.header.digest().0;
        let lot = usize::from(u16::from_le_bytes([low, high]));
        others.nth(lot.checked_rem(others.clone().count())?)
    }
}

/// An older batch is part of a backlog: only a validator that has been away still lacks it.
pub(crate) const BACKLOG_AFTER: Duration = Duration::from_secs(3);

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
