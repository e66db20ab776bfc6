//! From signatures to the one equation that stands for them all.
//!
//! A signature (R, s) by the key A is valid if s is below the group's order and
//! 8·(R + h·A − s·B) = 0, where h is the hash of R, A and the message, and B is the base point.
//! Each is given a secret random weight z, so that faults cannot cancel, and they are added up:
//!
//! ```text
//! 8·( Σ z·R  +  Σ (z·h)·A  −  (Σ z·s)·B ) = 0
//! ```
//!
//! A key that signs several messages is one term.

use commonware_cryptography::{Hasher, Sha512};
use commonware_parallel::Sequential;
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use hashbrown::HashMap;
use rand::RngExt;

use crate::SignedMessage;
use crate::weighted_sum::WeightedSum;

/// Points, each with the scalar `low + 2^128 × high`.
pub(crate) struct Equation {
    /// The base point, each key once, and then every R.
    pub points: Vec<[u8; 32]>,
    pub low_halves: Vec<i128>,
    /// The Rs have none.
    pub high_halves: Vec<i128>,
}

impl Equation {
    /// `None` if some s is too large.
    pub fn of(batch: &[SignedMessage]) -> Option<Self> {
        // Messages are hashed side by side, so neighbours should be about equally long.
        let mut batch: Vec<_> = batch.iter().collect();
        batch.sort_unstable_by_key(|signed| signed.message.len());
        let mut random = rand::rng();
        let weights: Vec<i128> =
            batch.iter().map(|_| random.random::<i128>() & i128::MAX).collect();

        let mut base_sum = WeightedSum::default();
        let mut key_sums = HashMap::<_, WeightedSum>::with_capacity(batch.len());
        for ((signed, hash), &weight) in batch.iter().zip(hashes(&batch)).zip(&weights) {
            let s = Some(halves(signed)[1]).filter(is_below_group_order)?;
            base_sum.add(weight, &s);
            key_sums.entry(&signed.key).or_default().add(weight, &hash);
        }

        let terms = key_sums.into_iter().map(|(&key, sum)| (key, sum.reduce()));
        let terms = [(ED25519_BASEPOINT_COMPRESSED.0, -base_sum.reduce())].into_iter().chain(terms);
        let (mut points, (mut low_halves, high_halves)): (Vec<_>, (Vec<_>, Vec<_>)) =
            terms.map(|(point, scalar)| (point, split(&scalar))).unzip();
        points.extend(batch.iter().map(|signed| halves(signed)[0]));
        low_halves.extend(weights);
        Some(Self { points, low_halves, high_halves })
    }
}

/// Nearly every s is below 2^252, which the order is not.
fn is_below_group_order(s: &[u8; 32]) -> bool {
    s[31] < 0x10 || Scalar::from_canonical_bytes(*s).is_some().into()
}

/// R and s.
fn halves(signed: &SignedMessage) -> [[u8; 32]; 2] {
    bytemuck::cast(signed.signature)
}

/// Each signature's h.
fn hashes(batch: &[&SignedMessage]) -> impl Iterator<Item = [u8; 64]> {
    /// As many as are hashed side by side. Their copies stay in the nearest cache.
    const GROUP: usize = 8;
    let mut inputs: [Vec<u8>; GROUP] = Default::default();
    let digests = batch.chunks(GROUP).flat_map(move |group| {
        for (input, signed) in inputs.iter_mut().zip(group) {
            input.clear();
            for part in [&halves(signed)[0], &signed.key, signed.message] {
                input.extend_from_slice(part);
            }
        }
        Sha512::hash_many(&inputs[..group.len()], &Sequential)
    });
    digests.map(|digest| digest.0)
}

/// The low half is read as signed, and the high half makes up for that.
fn split(scalar: &Scalar) -> (i128, i128) {
    let [low, high] =
        bytemuck::cast::<_, [[u8; 16]; 2]>(scalar.to_bytes()).map(i128::from_le_bytes);
    (low, high + i128::from(low < 0))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Weights that were short or came again would still refuse every fault that a test can make.
    #[test]
    fn every_signature_gets_a_fresh_weight_of_127_bits() {
        let batch = [SignedMessage { key: [1; 32], signature: [2; 64], message: b"" }; 100];
        let draw = |_| Equation::of(&batch).unwrap().low_halves.split_off(2);
        let weights: BTreeSet<_> = (0..2).flat_map(draw).collect();
        assert_eq!(weights.len(), 200);
        for bit in 0..127 {
            let ones = weights.iter().filter(|&weight| weight >> bit & 1 == 1).count();
            assert!((40..=160).contains(&ones), "bit {bit}");
        }
    }
}
