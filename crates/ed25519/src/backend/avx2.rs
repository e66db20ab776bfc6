//! Four lanes of five 51-bit limbs, for AVX2 with its fused multiply-add.
//!
//! The integer multiplier has only 32 bits, and needs a hundred products. A double holds a whole
//! limb, and two fused operations give both halves of a product exactly, so 25 will do.
//!
//! A carried limb is below 2^51 + 2^44. A low half is then within 2^50 of zero, a high half is below
//! 1.02 × 2^51, and a folded column with its bias is positive and below 2^59.

use std::arch::x86_64::{__m256d as Doubles, __m256i as Vector};

use bytemuck::{cast, cast_mut, cast_ref};
use seq_macro::seq;

use super::{BIAS, Backend, LIMB_MASK, MAX_LANES, Row};
use crate::number::Number;

pulp::simd_type! {
    pub(crate) struct Avx2 {
        pub(super) base: "avx2",
        doubles: "avx",
        fused: "fma",
    }
}

/// A limb plus this has the limb as its lowest bits.
const WHOLE: f64 = (1_u64 << 52) as f64;
/// A product plus this is rounded to a multiple of 2^51, and has that high half as its lowest bits.
const HIGH: f64 = (1_u128 << 103) as f64;
/// The same as [`WHOLE`] for a low half, which may be negative.
const LOW: f64 = (3_u64 << 51) as f64;

/// What takes the bits of [`HIGH`] and [`LOW`] out of a folded column again, and adds a limb of 2^6 × p.
const fn correction(limb: usize) -> u64 {
    const fn surplus(column: usize) -> u64 {
        let lows = 5_usize.saturating_sub(column.abs_diff(4)) as u64;
        let highs = 5_usize.saturating_sub(column.abs_diff(5)) as u64;
        LOW.to_bits().wrapping_mul(lows).wrapping_add(HIGH.to_bits().wrapping_mul(highs))
    }
    (BIAS[limb] >> 4).wrapping_sub(surplus(limb)).wrapping_sub(surplus(limb + 5).wrapping_mul(19))
}

impl Avx2 {
    #[inline(always)]
    pub(super) fn splat(self, word: u64) -> Vector {
        self.doubles._mm256_set1_epi64x(word.cast_signed())
    }

    #[inline(always)]
    pub(super) fn plus(self, left: Vector, right: Vector) -> Vector {
        self.base._mm256_add_epi64(left, right)
    }

    #[inline(always)]
    fn as_doubles(self, limbs: [Vector; 5]) -> [Doubles; 5] {
        let doubles = self.doubles;
        seq!(I in 0..5 { [#({
            let shifted = self.base._mm256_or_si256(limbs[I], self.splat(WHOLE.to_bits()));
            doubles._mm256_sub_pd(doubles._mm256_castsi256_pd(shifted), doubles._mm256_set1_pd(WHOLE))
        },)*] })
    }

    /// Adds the low half of a product to its `column`, and the high half to the next. Only the first
    /// step rounds, and the last one finds exactly what that has left out.
    #[inline(always)]
    fn add_product(self, columns: &mut [Vector; 10], column: usize, left: Doubles, right: Doubles) {
        // With `cast` in place of these intrinsics, a debug build takes many minutes.
        let doubles = self.doubles;
        let high = self.fused._mm256_fmadd_pd(left, right, doubles._mm256_set1_pd(HIGH));
        let without_high = doubles._mm256_sub_pd(doubles._mm256_set1_pd(HIGH + LOW), high);
        let low = self.fused._mm256_fmadd_pd(left, right, without_high);
        columns[column] = self.plus(columns[column], doubles._mm256_castpd_si256(low));
        columns[column + 1] = self.plus(columns[column + 1], doubles._mm256_castpd_si256(high));
    }

    /// Brings the upper five columns down, since 2^255 is 19.
    #[inline(always)]
    fn fold(self, columns: [Vector; 10]) -> [Vector; 5] {
        seq!(K in 0..5 { [#({
            let corrected = self.plus(columns[K], self.splat(const { correction(K) }));
            self.plus(corrected, self.times_19(columns[K + 5]))
        },)*] })
    }

    #[inline(always)]
    fn times_19(self, once: Vector) -> Vector {
        let sixteen_times = self.base._mm256_slli_epi64::<4>(once);
        self.plus(self.plus(once, self.plus(once, once)), sixteen_times)
    }

    #[inline(always)]
    fn transpose(self, [a, b, c, d]: [Vector; 4]) -> [Vector; 4] {
        let base = self.base;
        let evens = (base._mm256_unpacklo_epi64(a, b), base._mm256_unpacklo_epi64(c, d));
        let odds = (base._mm256_unpackhi_epi64(a, b), base._mm256_unpackhi_epi64(c, d));
        [
            base._mm256_permute2x128_si256::<0x20>(evens.0, evens.1),
            base._mm256_permute2x128_si256::<0x20>(odds.0, odds.1),
            base._mm256_permute2x128_si256::<0x31>(evens.0, evens.1),
            base._mm256_permute2x128_si256::<0x31>(odds.0, odds.1),
        ]
    }
}

impl Backend for Avx2 {
    const LANES: usize = 4;

    type Limbs = [Vector; 5];

    #[inline(always)]
    fn run<T>(self, work: impl FnOnce() -> T) -> T {
        self.vectorize(work)
    }

    fn hash(self, messages: &mut [Vec<u8>], hashes: &mut [[u64; 8]]) {
        self.sha512(messages, hashes);
    }

    #[inline(always)]
    fn add(self, left: Self::Limbs, right: Self::Limbs) -> Self::Limbs {
        seq!(I in 0..5 { [#(self.plus(left[I], right[I]),)*] })
    }

    #[inline(always)]
    fn subtract(self, left: Self::Limbs, right: Self::Limbs) -> Self::Limbs {
        seq!(I in 0..5 {
            [#(self.base._mm256_sub_epi64(self.plus(left[I], self.splat(BIAS[I])), right[I]),)*]
        })
    }

    #[inline(always)]
    fn multiply(self, left: Self::Limbs, right: Self::Limbs) -> Self::Limbs {
        let (left, right) = (self.as_doubles(left), self.as_doubles(right));
        let mut columns = [self.splat(0); 10];
        seq!(I in 0..5 { seq!(J in 0..5 {
            self.add_product(&mut columns, I + J, left[I], right[J]);
        }); });
        self.fold(columns)
    }

    /// A product of two different limbs counts twice.
    #[inline(always)]
    fn square(self, limbs: Self::Limbs) -> Self::Limbs {
        let (limbs, mut columns) = (self.as_doubles(limbs), [self.splat(0); 10]);
        seq!(I in 0..5 { seq!(J in 0..I {
            self.add_product(&mut columns, I + J, limbs[I], limbs[J]);
        }); });
        seq!(K in 1..9 { columns[K] = self.plus(columns[K], columns[K]); });
        seq!(I in 0..5 { self.add_product(&mut columns, I + I, limbs[I], limbs[I]); });
        self.fold(columns)
    }

    #[inline(always)]
    fn carry(self, limbs: Self::Limbs) -> Self::Limbs {
        let mask = self.splat(LIMB_MASK);
        let kept = seq!(I in 0..5 { [#(self.base._mm256_and_si256(limbs[I], mask),)*] });
        let over = seq!(I in 0..5 { [#(self.base._mm256_srli_epi64::<51>(limbs[I]),)*] });
        let first = self.plus(kept[0], self.base._mm256_mul_epu32(over[4], self.splat(19)));
        seq!(I in 1..5 { [first, #(self.plus(kept[I], over[I - 1]),)*] })
    }

    #[inline(always)]
    fn lane(limbs: &Self::Limbs, lane: usize) -> Number {
        let words: &[[u64; 4]; 5] = cast_ref(limbs);
        Number(std::array::from_fn(|limb| words[limb][lane]))
    }

    #[inline(always)]
    fn set_lane(limbs: &mut Self::Limbs, lane: usize, number: Number) {
        let words: &mut [[u64; 4]; 5] = cast_mut(limbs);
        for (lanes, limb) in words.iter_mut().zip(number.0) {
            lanes[lane] = limb;
        }
    }

    #[inline(always)]
    fn gather(self, rows: [&Row; MAX_LANES]) -> [Self::Limbs; 3] {
        let [a, b, c, d]: [[Vector; 4]; 4] = seq!(I in 0..4 { [#(cast(rows[I].0),)*] });
        let words: [Vector; 16] =
            cast(seq!(I in 0..4 { [#(self.transpose([a[I], b[I], c[I], d[I]]),)*] }));
        cast(*words.first_chunk::<15>().expect("a row has one word to spare"))
    }
}
