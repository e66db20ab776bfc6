//! What ends each message between validators, to name its sender's handovers (H3).
//!
//! After a lost handover, members begin an epoch with the same number and keys again. A member that
//! still holds the lost one has certificates that verify there, so the number alone is not enough.

use bytes::Bytes;
use tidewater_protocol::Epochs;

/// It guards against accidents, so a few bytes of the newest handover's hash are enough.
#[derive(Clone, Copy, Default)]
pub(crate) struct ChainTag(Option<[u8; 4]>);

impl ChainTag {
    /// Epoch 0 needs none, since every link names genesis.
    pub(crate) fn of(epochs: &Epochs) -> Self {
        let newest = epochs.newest();
        let hash = epochs
            .hash_of(newest.epoch())
            .filter(|_| newest.configuration().rules().losses_end_epochs);
        Self(hash.and_then(|it| it.0.first_chunk().copied()))
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        self.0.as_slice().as_flattened()
    }

    /// The message in a frame, unless its sender has other handovers.
    pub(crate) fn strip(self, mut frame: Bytes) -> Option<Bytes> {
        frame.truncate(frame.strip_suffix(self.bytes())?.len());
        Some(frame)
    }
}
