//! Keys and signatures for millions of lab wallets, at a fraction of the usual cost.
//!
//! Deriving a key or a signature's nonce is a scalar multiplication. Here each secret is the last
//! one plus a fixed step, so its point costs one addition. The results are ordinary, distinct
//! Ed25519 keys and signatures, which cost a validator as much to check as any others. They are
//! also **worthless as secrets**: two signatures give away every key. Never use this for money.

use curve25519_dalek::{EdwardsPoint, Scalar};
use rayon::prelude::*;
use sha2::{Digest, Sha512};

/// Points are compressed this many at a time, which share one field inversion.
const POINTS_AT_ONCE: usize = 1024;

/// The scalars `first + n * step`.
#[derive(Clone, Copy)]
struct Progression {
    first: Scalar,
    step: Scalar,
}

impl Progression {
    fn new(purpose: &str, seed: &[u8]) -> Self {
        let scalar = |part: &str| hash_to_scalar(&[purpose.as_bytes(), part.as_bytes(), seed]);
        Self { first: scalar("first"), step: scalar("step") }
    }

    fn secret(&self, index: u64) -> Scalar {
        self.first + Scalar::from(index) * self.step
    }

    /// The points of [`POINTS_AT_ONCE`] secrets, from `index` on.
    fn points(&self, index: u64) -> Vec<[u8; 32]> {
        let step = EdwardsPoint::mul_base(&self.step);
        let first = EdwardsPoint::mul_base(&self.secret(index));
        let all = std::iter::successors(Some(first), |point| Some(point + step));
        let points: Vec<EdwardsPoint> = all.take(POINTS_AT_ONCE).collect();
        EdwardsPoint::compress_batch_alloc(&points).iter().map(|point| point.to_bytes()).collect()
    }
}

fn hash_to_scalar(parts: &[&[u8]]) -> Scalar {
    let hash = parts.iter().fold(Sha512::new(), |hash, part| hash.chain_update(part));
    Scalar::from_bytes_mod_order_wide(&hash.finalize().into())
}

/// The key pairs of all funded wallets, by index.
pub struct Keyring {
    secrets: Progression,
    public_keys: Vec<[u8; 32]>,
}

impl Keyring {
    /// Derives the wallets of a seed.
    pub fn derive(seed: u64, wallets: u32) -> Self {
        let secrets = Progression::new("wallets", &seed.to_le_bytes());
        let mut public_keys = vec![[0; 32]; wallets as usize];
        public_keys.par_chunks_mut(POINTS_AT_ONCE).enumerate().for_each(|(chunk, keys)| {
            keys.copy_from_slice(&secrets.points((chunk * POINTS_AT_ONCE) as u64)[..keys.len()]);
        });
        Self { secrets, public_keys }
    }

    /// Every wallet's public key.
    pub fn public_keys(&self) -> &[[u8; 32]] {
        &self.public_keys
    }

    /// Signs a message as a wallet.
    pub fn sign(&self, wallet: u32, message: &[u8], nonces: &mut Nonces) -> [u8; 64] {
        let (nonce, point) = nonces.draw();
        let challenge = hash_to_scalar(&[&point, &self.public_keys[wallet as usize], message]);
        let response = nonce + challenge * self.secrets.secret(wallet.into());
        let mut signature = [0; 64];
        signature[..32].copy_from_slice(&point);
        signature[32..].copy_from_slice(response.as_bytes());
        signature
    }
}

/// One signing thread's supply of nonces, none of them used twice.
pub struct Nonces {
    secrets: Progression,
    next: Scalar,
    drawn: u64,
    points: Vec<[u8; 32]>,
}

impl Nonces {
    /// Starts a supply. Each needs a seed of its own.
    pub fn new(seed: [u8; 32]) -> Self {
        let secrets = Progression::new("nonces", &seed);
        Self { secrets, next: secrets.first, drawn: 0, points: Vec::new() }
    }

    fn draw(&mut self) -> (Scalar, [u8; 32]) {
        let offset = self.drawn as usize % POINTS_AT_ONCE;
        if offset == 0 {
            self.points = self.secrets.points(self.drawn);
        }
        let nonce = self.next;
        self.next += self.secrets.step;
        self.drawn += 1;
        (nonce, self.points[offset])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use ed25519_consensus::{Signature, VerificationKey};

    use super::*;

    #[test]
    fn an_ordinary_verifier_accepts_the_signatures_and_nothing_repeats() {
        let keyring = Keyring::derive(7, 2500);
        let mut nonces = Nonces::new([1; 32]);
        let mut points = BTreeSet::new();
        for (wallet, &public_key) in (0..).zip(keyring.public_keys()) {
            let signature = keyring.sign(wallet, b"pay", &mut nonces);
            let verifier = VerificationKey::try_from(public_key).unwrap();
            verifier.verify(&Signature::from(signature), b"pay").unwrap();
            assert!(points.insert(public_key.to_vec()) && points.insert(signature[..32].to_vec()));
        }
    }
}
