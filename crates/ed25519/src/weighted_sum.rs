//! A sum of products, kept as a whole number, so that it is reduced by the group's order only once.

use std::iter::repeat;

use curve25519_dalek::Scalar;

/// 2^448 modulo the group's order.
const TWO_TO_THE_448: [u64; 4] =
    [0x79daf520a00acb65, 0xe24babbe38d1d7a9, 0xb399411b7c309a3d, 0x0ed9ce5a30a2c131];

/// A product has at most 639 bits, and there is room for 704.
#[derive(Default)]
pub(crate) struct WeightedSum([u64; 11]);

impl WeightedSum {
    /// `weight` is not negative, and `number` is little-endian and at most 64 bytes long.
    pub fn add(&mut self, weight: i128, number: &[u8]) {
        let words = number.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
        add_product(&mut self.0, &[weight as u64, (weight >> 64) as u64], words);
    }

    /// The top 256 bits times a constant of 253 fit beside the rest in 512.
    pub fn reduce(&self) -> Scalar {
        let ((low, high), mut folded) = (self.0.split_at(7), [0; 8]);
        folded[..low.len()].copy_from_slice(low);
        add_product(&mut folded, high, TWO_TO_THE_448.into_iter());
        Scalar::from_bytes_mod_order_wide(&bytemuck::cast(folded.map(u64::to_le_bytes)))
    }
}

fn add_product(sum: &mut [u64], left: &[u64], right: impl Iterator<Item = u64> + Clone) {
    for (shift, factor) in left.iter().enumerate() {
        let mut carry = 0;
        for (sum, word) in sum[shift..].iter_mut().zip(right.clone().chain(repeat(0))) {
            (*sum, carry) = factor.carrying_mul_add(word, *sum, carry);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_reducing_at_every_step() {
        let (mut sum, mut expected) = (WeightedSum::default(), Scalar::ZERO);
        let random = || (rand::random::<i128>() & i128::MAX, rand::random());
        for (weight, number) in (0..5_000).flat_map(|_| [(i128::MAX, [0xff; 64]), random()]) {
            sum.add(weight, &number);
            expected += Scalar::from(weight as u128) * Scalar::from_bytes_mod_order_wide(&number);
            assert_eq!(sum.reduce(), expected);
        }
    }
}
