//! The framing inside a connection: the message's length and the sender's epoch, each a
//! little-endian `u32`, and then the message.
//!
//! The two largest lengths stand alone, for a ping and its answer. The third is followed by
//! [the proof of a new key](crate::rekeying).

use bytes::Bytes;
use tidewater_protocol::Epoch;

pub(crate) const HEADER_BYTES: usize = size_of::<u32>();
pub(crate) const EPOCH_BYTES: usize = size_of::<Epoch>();
const PING: u32 = u32::MAX;
const PONG: u32 = u32::MAX - 1;
const PROOF: u32 = u32::MAX - 2;

/// A message ready for the wire. Clones share its bytes, so a broadcast is encoded once.
#[derive(Clone, Debug)]
pub struct Frame(Bytes);

impl Frame {
    pub(crate) const PING: Self = Self(Bytes::from_static(&PING.to_le_bytes()));
    pub(crate) const PONG: Self = Self(Bytes::from_static(&PONG.to_le_bytes()));

    /// Builds a frame from what `encode` appends, which is expected to be `size_hint_bytes` long.
    ///
    /// # Panics
    ///
    /// If the message is too long for a header, about 4 GiB.
    pub fn encode(epoch: Epoch, size_hint_bytes: usize, encode: impl FnOnce(&mut Vec<u8>)) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + EPOCH_BYTES + size_hint_bytes);
        bytes.extend_from_slice(&[0; HEADER_BYTES]);
        bytes.extend_from_slice(&epoch.0.to_le_bytes());
        encode(&mut bytes);
        let length = u32::try_from(bytes.len() - HEADER_BYTES - EPOCH_BYTES);
        let length = length.ok().filter(|&length| length < PROOF);
        let header = length.expect("a message is shorter than 4 GiB").to_le_bytes();
        bytes[..HEADER_BYTES].copy_from_slice(&header);
        Self(bytes.into())
    }

    pub(crate) fn proof(signature: &[u8]) -> Self {
        Self([&PROOF.to_le_bytes(), signature].concat().into())
    }

    /// The size on the wire before encryption, header included.
    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn is_pong(&self) -> bool {
        self.0 == PONG.to_le_bytes()[..]
    }

    pub(crate) fn message_bytes(&self) -> usize {
        self.0.len().saturating_sub(HEADER_BYTES + EPOCH_BYTES)
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// What a header announces.
pub(crate) enum Header {
    Ping,
    Pong,
    Proof,
    Message { size_bytes: usize },
}

impl From<[u8; HEADER_BYTES]> for Header {
    fn from(bytes: [u8; HEADER_BYTES]) -> Self {
        match u32::from_le_bytes(bytes) {
            PING => Self::Ping,
            PONG => Self::Pong,
            PROOF => Self::Proof,
            size => Self::Message { size_bytes: size as usize },
        }
    }
}
