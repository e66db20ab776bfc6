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

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use hashbrown::HashMap;
use rand::RngExt;

use crate::backend::{Backend, MAX_LANES};
use crate::number::Number;
use crate::weighted_sum::{WeightedSum, words};
use crate::{Hint, SignedMessage};

/// The base point's encoding, with the other sign.
const NEGATED_BASE: [u8; 32] = {
    let mut encoding = ED25519_BASEPOINT_COMPRESSED.0;
    encoding[31] ^= 0x80;
    encoding
};

/// Points, each with the scalar `low + 2^128 × high`.
pub(crate) struct Equation {
    /// The negated base point, each key once, and then every R.
    pub points: Vec<[u8; 32]>,
    /// What each is said to have for x.
    pub hints: Vec<Option<Number>>,
    pub low_halves: Vec<i128>,
    /// The Rs have none.
    pub high_halves: Vec<i128>,
}

impl Equation {
    /// `None` if some s is too large.
    pub fn of(
        backend: impl Backend,
        batch: &[SignedMessage],
        hints: &[Option<&Hint>],
    ) -> Option<Self> {
        // Messages are hashed side by side, so neighbours should be about equally long.
        let mut order: Vec<_> = batch.iter().map(|signed| signed.message.len()).zip(0..).collect();
        order.sort_unstable_by_key(|&(size_bytes, _)| size_bytes);
        let batch: Vec<_> = order.iter().map(|&(_, index)| &batch[index]).collect();
        let hint = |place: usize, half: usize| {
            let hint: &[[u8; 32]; 2] = bytemuck::cast_ref((*hints.get(order[place].1)?)?);
            Some(Number::from_bytes(hint[half]))
        };
        let mut random = rand::rng();
        let weights: Vec<i128> =
            batch.iter().map(|_| random.random::<i128>() & i128::MAX).collect();

        let mut base_sum = WeightedSum::default();
        let mut key_places = HashMap::with_capacity(batch.len());
        let mut key_sums = Vec::with_capacity(batch.len());
        for (place, (signed, hash)) in batch.iter().zip(hashes(backend, &batch)).enumerate() {
            let s = Some(halves(signed)[1]).filter(is_below_group_order)?;
            base_sum.add::<4>(weights[place], words(&s));
            let key_place = *key_places.entry(&signed.key).or_insert_with(|| {
                key_sums.push((place, WeightedSum::default()));
                key_sums.len() - 1
            });
            key_sums[key_place].1.add(weights[place], hash);
        }

        let mut equation = Self::with_capacity(1 + key_sums.len() + batch.len());
        equation.push(NEGATED_BASE, Some(Number::BASE_X), &base_sum);
        for (place, sum) in &key_sums {
            equation.push(batch[*place].key, hint(*place, 0), sum);
        }
        equation.points.extend(batch.iter().map(|signed| halves(signed)[0]));
        equation.hints.extend((0..batch.len()).map(|place| hint(place, 1)));
        equation.low_halves.extend(weights);
        Some(equation)
    }

    fn with_capacity(count: usize) -> Self {
        Self {
            points: Vec::with_capacity(count),
            hints: Vec::with_capacity(count),
            low_halves: Vec::with_capacity(count),
            high_halves: Vec::with_capacity(count),
        }
    }

    fn push(&mut self, point: [u8; 32], hint: Option<Number>, sum: &WeightedSum) {
        let (low, high) = sum.reduce();
        self.points.push(point);
        self.hints.push(hint);
        self.low_halves.push(low);
        self.high_halves.push(high);
    }
}

/// Nearly every s is below 2^252, which the order is not.
fn is_below_group_order(s: &[u8; 32]) -> bool {
    s[31] < 0x10 || Scalar::from_canonical_bytes(*s).is_some().into()
}

/// R and s.
pub(crate) fn halves(signed: &SignedMessage) -> [[u8; 32]; 2] {
    bytemuck::cast(signed.signature)
}

/// Each signature's h.
fn hashes<B: Backend>(backend: B, batch: &[&SignedMessage]) -> Vec<[u64; 8]> {
    // These copies stay in the nearest cache.
    let mut inputs: [Vec<u8>; MAX_LANES] = Default::default();
    let mut hashes = vec![[0; 8]; batch.len()];
    for (group, hashes) in batch.chunks(B::LANES).zip(hashes.chunks_mut(B::LANES)) {
        for (input, signed) in inputs.iter_mut().zip(group) {
            input.clear();
            input.extend_from_slice([halves(signed)[0], signed.key].as_flattened());
            input.extend_from_slice(signed.message);
        }
        backend.hash(&mut inputs[..group.len()], hashes);
    }
    hashes
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Weights that were short or came again would still refuse every fault that a test can make.
    #[test]
    fn every_signature_gets_a_fresh_weight_of_127_bits() {
        let batch = [SignedMessage { key: [1; 32], signature: [2; 64], message: b"" }; 100];
        let Some(backend) = crate::backend::Avx2::try_new() else { return };
        let draw = |_| Equation::of(backend, &batch, &[]).unwrap().low_halves.split_off(2);
        let weights: BTreeSet<_> = (0..2).flat_map(draw).collect();
        assert_eq!(weights.len(), 200);
        for bit in 0..127 {
            let ones = weights.iter().filter(|&weight| weight >> bit & 1 == 1).count();
            assert!((40..=160).contains(&ones), "bit {bit}");
        }
    }
}
