//! Hashes: SHA-256 for what clients check, BLAKE3 for the bulk that validators check.

use borsh::BorshSerialize;
use sha2::{Digest as _, Sha256};

use crate::codec::{self, byte_string};

byte_string! {
    /// A 256-bit hash.
    #[derive(Default)]
    Digest, 32
}

impl Digest {
    /// SHA-256, which every client platform has.
    pub fn sha256(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }

    /// SHA-256 of each. With AVX-512, sixteen are hashed side by side.
    pub fn sha256_of_each<const SIZE: usize>(messages: &[[u8; SIZE]]) -> Vec<Self> {
        tidewater_sha256::of_each_short(messages).into_iter().map(Self).collect()
    }

    /// BLAKE3, several times faster on large inputs.
    pub fn blake3(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// BLAKE3 of a value's encoding, behind a `purpose` that keeps the digests
    /// of different things apart.
    pub fn of(purpose: &str, value: &impl BorshSerialize) -> Self {
        Self::blake3(&codec::encode(&(purpose, value)))
    }
}
