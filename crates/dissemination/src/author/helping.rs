//! How much of our time is to be had by peers that hand us parcels (D18).
//!
//! A liar's junk looks like a busy bank's transfers, and goes out under our name. If it could fill
//! every honest author's cap, the committee would carry three times what liars can send themselves.

use tidewater_protocol::{
    BatchHeader, CAP_BYTES_PER_TRANSFER, RateLimiter, Uptime, ValidatorIndex,
};

use crate::limits::Limits;

/// How far parcels may fill our cap and our window. The rest is for our own clients alone.
pub(super) fn share_of(bytes: u64) -> u64 {
    bytes - bytes / 3
}

pub(super) struct Helping {
    /// All that we author, against the helping limit.
    authored: RateLimiter,
    /// What the workers are checking of each peer's parcels.
    checking_bytes: Vec<u64>,
}

impl Helping {
    pub fn new(limits: &Limits) -> Self {
        let authored = RateLimiter::new(share_of(limits.rate_bytes_per_s), limits.step());
        Self { authored, checking_bytes: vec![0; limits.size] }
    }

    pub fn is_open(&self, now: Uptime) -> bool {
        self.authored.opens_at() <= now
    }

    /// An old burst of our own clients' is not held against parcels for long.
    pub fn sealed(&mut self, now: Uptime, limits: &Limits, header: &BatchHeader) {
        if self.authored.opens_at() <= now + limits.step() {
            let by_count = u64::from(header.weight) * CAP_BYTES_PER_TRANSFER;
            self.authored.spend(now, by_count.max(header.size_bytes.into()));
        }
    }

    /// A repeat is dropped after its check, so liars can keep all the room in use. A peer may
    /// therefore always have one parcel checked.
    pub fn reserve(&mut self, from: ValidatorIndex, size_bytes: u64, room_bytes: u64) -> bool {
        let has_room = self.checking_bytes[from.as_usize()] == 0
            || self.checking_bytes.iter().sum::<u64>() + size_bytes <= room_bytes;
        self.checking_bytes[from.as_usize()] += size_bytes * u64::from(has_room);
        has_room
    }

    pub fn release(&mut self, from: ValidatorIndex, size_bytes: u64) {
        self.checking_bytes[from.as_usize()] -= size_bytes;
    }
}
