//! How much of our rate cap is to be had by peers that hand us parcels (D18).
//!
//! A liar's junk looks like a busy bank's transfers, and goes out under our name. If it could fill
//! every honest author's cap, the committee would carry twice what its machines are sized for.

use std::time::Duration;

use tidewater_protocol::{BatchHeader, CAP_BYTES_PER_TRANSFER, Uptime};

use crate::bucket::Bucket;
use crate::limits::Limits;

/// What we have authored counts for about this long, whether it was little or much.
const MEMORY: Duration = Duration::from_millis(500);

/// We help while all that we author stays within the helping limit.
pub(crate) struct Spare(Bucket);

impl Spare {
    pub fn new(limits: &Limits) -> Self {
        Self(Bucket::new(limits.helping_bytes_per_s(), MEMORY))
    }

    pub fn is_left(&self, now: Uptime) -> bool {
        self.0.opens_at() <= now
    }

    pub fn spend(&mut self, now: Uptime, header: &BatchHeader) {
        if self.0.opens_at() <= now + MEMORY {
            let by_count = u64::from(header.weight) * CAP_BYTES_PER_TRANSFER;
            self.0.spend(now, by_count.max(header.size_bytes.into()));
        }
    }
}
