//! The rate at which one author may send (D6), as both the author and its peers count it.

use std::time::Duration;

use tidewater_protocol::{BatchHeader, Timestamp};

use crate::bucket::Bucket;
use crate::limits::Limits;

/// A transfer or a batch costs its checks however small it is, so each has a cap of its own.
#[derive(Clone)]
pub(crate) struct RateCap {
    bytes: Bucket,
    transfers: Bucket,
    batches: Bucket,
}

impl RateCap {
    pub fn new(limits: &Limits, burst: Duration) -> Self {
        let transfers_per_s = limits.transfers_in(Duration::from_secs(1)) as u64;
        Self {
            bytes: Bucket::new(limits.rate_bytes_per_s, burst),
            transfers: Bucket::new(transfers_per_s.max(1), burst),
            batches: Bucket::new(limits.batches_per_s(), burst),
        }
    }

    /// When the next batch may go.
    pub fn opens_at(&self) -> Timestamp {
        self.bytes.opens_at().max(self.transfers.opens_at()).max(self.batches.opens_at())
    }

    pub fn spend(&mut self, now: Timestamp, header: &BatchHeader) {
        self.bytes.spend(now, header.size_bytes.into());
        self.transfers.spend(now, header.transfer_count.into());
        self.batches.spend(now, 1);
    }
}
