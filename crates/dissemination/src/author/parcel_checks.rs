//! How much of peers' parcels the workers may be checking at once (D18).
//!
//! A repeat is dropped after its check, so no quota on what we author holds it back. Liars can
//! therefore keep the common room full permanently, and each peer has a little that is its own.

use tidewater_protocol::ValidatorIndex;

use super::sealing::PARCELS_PER_BATCH;
use crate::limits::Limits;

/// The most that the common room holds. A peer's own is an equal part of as much, or one parcel.
const ROOM_BYTES: u64 = 4 << 20;

pub(crate) struct ParcelChecks {
    bytes_by_peer: Vec<u64>,
    bytes: u64,
}

impl ParcelChecks {
    pub fn new(committee_size: usize) -> Self {
        Self { bytes_by_peer: vec![0; committee_size], bytes: 0 }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn has_room(&self, limits: &Limits, from: ValidatorIndex, size_bytes: u64) -> bool {
        let common_bytes = ROOM_BYTES.min(2 * limits.spare_bytes());
        let own_bytes = common_bytes
            .min((ROOM_BYTES / limits.size as u64).max(limits.max_batch_bytes / PARCELS_PER_BATCH));
        self.bytes < common_bytes || self.bytes_by_peer[from.as_usize()] + size_bytes <= own_bytes
    }

    pub fn started(&mut self, from: ValidatorIndex, size_bytes: u64) {
        self.bytes_by_peer[from.as_usize()] += size_bytes;
        self.bytes += size_bytes;
    }

    pub fn finished(&mut self, from: ValidatorIndex, size_bytes: u64) {
        self.bytes_by_peer[from.as_usize()] -= size_bytes;
        self.bytes -= size_bytes;
    }
}
