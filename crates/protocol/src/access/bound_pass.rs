//! A pass as it is shown to one validator, which can then use it nowhere else.
//!
//! The second half of an Ed25519 signature is a secret key, whose public key follows from the first half,
//! the signer and the message. The holder keeps that half back, and makes a Schnorr signature with it on the
//! validator's key. That is Galindo and Garcia's identity-based signature. So any pass can be bound, and
//! an HSM signs once for all validators.

use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest as _, Sha512};

use crate::{Digest, NetworkId, Pass, PassError, PublicKey, ValidatorPublicKey, codec};

const TAG: &[u8] = b"tidewater bound pass";

/// Lets whoever holds it read at one validator.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize, derive_more::Display)]
#[display("{}", hex::encode(codec::encode(self)))]
pub struct BoundPass {
    /// Its signature has the response in place of its second half.
    pub pass: Pass,
    commitment: [u8; 32],
    /// The voting key of the validator that takes it.
    pub audience: ValidatorPublicKey,
}

impl Pass {
    /// What to show to the validator with this voting key.
    pub fn bound_to(&self, network: NetworkId, audience: ValidatorPublicKey) -> BoundPass {
        // The nonce is an Ed25519 key, since that is all that some libraries can multiply by.
        let seed = Digest::sha256(&[TAG, &codec::encode(&(network, self, audience))].concat());
        let nonce = Scalar::from_bytes_mod_order(clamp_integer(half(&Sha512::digest(seed.0), 0)));
        let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
        let mut bound = BoundPass { pass: *self, commitment, audience };
        let secret = Scalar::from_bytes_mod_order(half(&self.approval.signature.0, 1));
        let response = nonce + bound.challenge(network) * secret;
        bound.pass.approval.signature.0[32..].copy_from_slice(response.as_bytes());
        bound
    }
}

impl BoundPass {
    /// The key that signed the pass for this network, unless the proof is bad.
    pub fn signer(&self, network: NetworkId) -> Option<PublicKey> {
        let (key, signature) = (self.pass.approval.key, self.pass.approval.signature.0);
        let point = |bytes| CompressedEdwardsY(bytes).decompress();
        let signer = point(key.0).filter(|it| !it.is_small_order())?;
        let signed = hash(&[&signature[..32], &key.0, &self.pass.message(network)]);
        let holder = point(half(&signature, 0))? + signed * signer;
        let response = Scalar::from_canonical_bytes(half(&signature, 1)).into_option()?;
        let expected = point(self.commitment)? + self.challenge(network) * holder;
        (EdwardsPoint::mul_base(&response) - expected).is_small_order().then_some(key)
    }

    fn challenge(&self, network: NetworkId) -> Scalar {
        let pass = codec::encode(&self.pass);
        hash(&[TAG, &network.0, &pass[..pass.len() - 32], &self.commitment, &self.audience.0])
    }
}

fn half(bytes: &[u8], index: usize) -> [u8; 32] {
    bytes.as_chunks().0[index]
}

fn hash(parts: &[&[u8]]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&Sha512::digest(parts.concat()).into())
}

impl FromStr for BoundPass {
    type Err = PassError;

    fn from_str(text: &str) -> Result<Self, PassError> {
        codec::decode(&hex::decode(text.trim()).map_err(|_| PassError)?).map_err(|_| PassError)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Scope, Timestamp, WalletKey};

    #[test]
    fn a_bound_pass_is_no_pass_and_no_byte_of_it_can_change() {
        let (key, network) = (WalletKey::from_seed(&[1; 32]), NetworkId([2; 16]));
        let pass = Pass::sign(network, Scope::Wallet(key.id()), Timestamp(3), &key);
        let bound = pass.bound_to(network, ValidatorPublicKey([4; 96]));
        assert_eq!(bound.signer(network), Some(key.id()));
        assert_eq!([bound.pass.signer(network), bound.signer(NetworkId([5; 16]))], [None; 2]);
        for index in 0..codec::encode(&bound).len() {
            let mut bytes = codec::encode(&bound);
            bytes[index] ^= 1;
            let changed = codec::decode::<BoundPass>(&bytes).ok();
            assert_eq!(changed.and_then(|it| it.signer(network)), None, "byte {index}");
        }
    }
}
