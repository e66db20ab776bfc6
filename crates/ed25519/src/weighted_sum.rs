//! A sum of products, kept as a whole number, so that it is reduced by the group's order only once.

use std::array::from_fn;
use std::sync::LazyLock;

use curve25519_dalek::Scalar;

/// The group's order is 2^252 and this.
const ORDER_EXCESS: [u64; 2] = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6];

/// What each word above the lowest four counts for, modulo the order.
static PLACE_VALUES: LazyLock<[[u64; 4]; 7]> = LazyLock::new(|| {
    let power = |count| std::iter::repeat_n(Scalar::from(1_u128 << 64), count).product::<Scalar>();
    from_fn(|place| words(power(4 + place).as_bytes()))
});

/// A product has at most 639 bits, and there is room for 704.
#[derive(Default)]
pub(crate) struct WeightedSum([u64; 11]);

impl WeightedSum {
    /// `weight` is not negative, and `number` has at most eight words.
    pub fn add<const WORDS: usize>(&mut self, weight: i128, number: [u64; WORDS]) {
        add_product(&mut self.0, weight as u64, number);
        add_product(&mut self.0[1..], (weight >> 64) as u64, number);
    }

    /// Signed halves, such that `low + 2^128 × high` equals the sum modulo the order.
    pub fn reduce(&self) -> (i128, i128) {
        // Seven products below 2^316 and the four low words stay below 2^319.
        let mut folded = [self.0[0], self.0[1], self.0[2], self.0[3], 0];
        for (&word, &value) in self.0[4..].iter().zip(&*PLACE_VALUES) {
            add_product(&mut folded, word, value);
        }
        // Each 2^252 counts as minus the excess. That takes off less than 2^192.
        let (low, high) = (join(folded[0], folded[1]), join(folded[2], folded[3] << 4 >> 4));
        let mut taken = [0; 4];
        add_product(&mut taken, folded[3] >> 60 | folded[4] << 4, ORDER_EXCESS);
        add_product(&mut taken[1..], folded[4] >> 60, ORDER_EXCESS);
        let (low, borrows) = low.overflowing_sub(join(taken[0], taken[1]));
        let high = high as i128 - join(taken[2], taken[3]) as i128 - i128::from(borrows);
        // The low half is read as signed, and the high half makes up for that.
        (low as i128, high + (low >> 127) as i128)
    }
}

/// Reads a little-endian number.
pub(crate) fn words<const WORDS: usize>(bytes: &[u8]) -> [u64; WORDS] {
    assert_eq!(bytes.len(), WORDS * size_of::<u64>());
    from_fn(|place| u64::from_le_bytes(bytes.as_chunks().0[place]))
}

fn join(low: u64, high: u64) -> u128 {
    u128::from(low) | u128::from(high) << 64
}

#[inline(always)]
fn add_product<const WORDS: usize>(sum: &mut [u64], factor: u64, number: [u64; WORDS]) {
    let mut carry = 0;
    for (place, sum) in sum.iter_mut().enumerate() {
        (*sum, carry) = factor.carrying_mul_add(*number.get(place).unwrap_or(&0), *sum, carry);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scalar(sum: &WeightedSum) -> Scalar {
        let half = Scalar::from(1_u128 << 127);
        let signed = |it: i128| Scalar::from(it as u128 ^ (1 << 127)) - half;
        let (low, high) = sum.reduce();
        signed(low) + (half + half) * signed(high)
    }

    #[test]
    fn the_sum_agrees_with_reducing_at_every_step() {
        let (mut sum, mut expected) = (WeightedSum::default(), Scalar::ZERO);
        let random = || (rand::random::<i128>() & i128::MAX, rand::random());
        for (weight, number) in (0..5_000).flat_map(|_| [(i128::MAX, [0xff; 64]), random()]) {
            sum.add::<8>(weight, words(&number));
            expected += Scalar::from(weight as u128) * Scalar::from_bytes_mod_order_wide(&number);
            assert_eq!(scalar(&sum), expected);
        }
    }

    #[test]
    fn every_mix_of_full_and_empty_words_is_reduced_rightly() {
        for full in 0..1 << 11 {
            let sum = WeightedSum(from_fn(|place| u64::MAX * (full >> place & 1)));
            let shift_in = |high, &word| high * Scalar::from(1_u128 << 64) + Scalar::from(word);
            assert_eq!(scalar(&sum), sum.0.iter().rfold(Scalar::ZERO, shift_in));
        }
    }
}
