//! Four lanes of ten limbs, of 26 and 25 bits in turn, for AVX2 with its 32-bit multiplier.
//!
//! A carried limb is over its width by less than 2^19. A column of a product is then below
//! 127 × 2^52, and a limb times 19 still fits the multiplier.

use std::arch::x86_64::__m256i as Vector;
use std::hint::black_box;

use bytemuck::{cast, cast_mut, cast_ref};
use seq_macro::seq;

use super::{Backend, MAX_LANES, Row};
use crate::number::Number;

pulp::simd_type! {
    pub(crate) struct Avx2 {
        base: "avx2",
    }
}

const EVEN_MASK: u64 = (1 << 26) - 1;
const ODD_MASK: u64 = (1 << 25) - 1;

/// A limb of 2^35 × p.
const fn bias(limb: usize) -> u64 {
    let limb_of_p = match limb {
        0 => EVEN_MASK - 18,
        _ if limb.is_multiple_of(2) => EVEN_MASK,
        _ => ODD_MASK,
    };
    limb_of_p << 35
}

impl Avx2 {
    #[inline(always)]
    fn splat(self, word: u64) -> Vector {
        cast([word; 4])
    }

    #[inline(always)]
    fn plus(self, left: Vector, right: Vector) -> Vector {
        self.base._mm256_add_epi64(left, right)
    }

    #[inline(always)]
    fn times(self, left: Vector, right: Vector) -> Vector {
        self.base._mm256_mul_epu32(left, right)
    }

    /// What limbs `i` and `j` add to column `i + j`, modulo ten. Two odd limbs lie half a bit
    /// too high each, and 2^255 is 19.
    #[inline(always)]
    fn term(self, (i, mut left): (usize, Vector), (j, mut right): (usize, Vector)) -> Vector {
        if i % 2 == 1 && j % 2 == 1 {
            left = self.plus(left, left);
        }
        if i + j >= 10 {
            right = self.times(right, self.splat(19));
        }
        self.times(left, right)
    }

    /// The bits that belong in this limb, and the rest.
    #[inline(always)]
    fn split(self, limb: usize, word: Vector) -> (Vector, Vector) {
        let (mask, over) = if limb.is_multiple_of(2) {
            (EVEN_MASK, self.base._mm256_srli_epi64::<26>(word))
        } else {
            (ODD_MASK, self.base._mm256_srli_epi64::<25>(word))
        };
        (self.base._mm256_and_si256(word, self.splat(mask)), over)
    }

    #[inline(always)]
    fn carry_from(self, limb: usize, limbs: &mut [Vector; 10]) {
        let (kept, mut over) = self.split(limb, limbs[limb]);
        if limb == 9 {
            // Too wide for the multiplier.
            let sixteen_times = self.base._mm256_slli_epi64::<4>(over);
            over = self.plus(self.plus(over, self.plus(over, over)), sixteen_times);
        }
        limbs[limb] = kept;
        limbs[(limb + 1) % 10] = self.plus(limbs[(limb + 1) % 10], over);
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

    type Limbs = [Vector; 10];

    #[inline(always)]
    fn run<T>(self, work: impl FnOnce() -> T) -> T {
        self.vectorize(work)
    }

    #[inline(always)]
    fn add(self, left: Self::Limbs, right: Self::Limbs) -> Self::Limbs {
        seq!(I in 0..10 { [#(self.plus(left[I], right[I]),)*] })
    }

    #[inline(always)]
    fn subtract(self, left: Self::Limbs, right: Self::Limbs) -> Self::Limbs {
        seq!(I in 0..10 {
            [#(self.base._mm256_sub_epi64(self.plus(left[I], self.splat(bias(I))), right[I]),)*]
        })
    }

    #[inline(always)]
    fn multiply(self, left: Self::Limbs, right: Self::Limbs) -> Self::Limbs {
        let mut columns = [self.splat(0); 10];
        seq!(J in 0..10 { seq!(I in 0..10 {
            let term = self.term((I, left[I]), (J, right[J]));
            columns[(I + J) % 10] = self.plus(columns[(I + J) % 10], term);
        }); });
        columns
    }

    #[inline(always)]
    fn square(self, limbs: Self::Limbs) -> Self::Limbs {
        let (mut columns, doubled) = ([self.splat(0); 10], self.add(limbs, limbs));
        seq!(J in 0..10 { seq!(I in 0..=J {
            let term = self.term((I, if I == J { limbs[I] } else { doubled[I] }), (J, limbs[J]));
            columns[(I + J) % 10] = self.plus(columns[(I + J) % 10], term);
        }); });
        columns
    }

    /// Two chains that do not wait for each other. Each ends in the limb after the other's first.
    #[inline(always)]
    fn carry(self, mut limbs: Self::Limbs) -> Self::Limbs {
        seq!(STEP in 0..6 {
            self.carry_from(STEP, &mut limbs);
            self.carry_from((STEP + 5) % 10, &mut limbs);
        });
        // A compiler that knows these to be narrow drops the hint that they are, forgets why, and
        // then multiplies all 64 bits in three steps.
        black_box(limbs)
    }

    #[inline(always)]
    fn lane(limbs: &Self::Limbs, lane: usize) -> Number {
        let words: &[[[u64; 4]; 2]; 5] = cast_ref(limbs);
        Number(words.each_ref().map(|[even, odd]| even[lane] + (odd[lane] << 26)))
    }

    #[inline(always)]
    fn set_lane(limbs: &mut Self::Limbs, lane: usize, number: Number) {
        let words: &mut [[[u64; 4]; 2]; 5] = cast_mut(limbs);
        for ([even, odd], limb) in words.iter_mut().zip(number.0) {
            (even[lane], odd[lane]) = (limb & EVEN_MASK, limb >> 26);
        }
    }

    #[inline(always)]
    fn gather(self, rows: [&Row; MAX_LANES]) -> [Self::Limbs; 3] {
        let [a, b, c, d]: [[Vector; 4]; 4] = seq!(I in 0..4 { [#(cast(rows[I].0),)*] });
        let words: [Vector; 16] =
            cast(seq!(I in 0..4 { [#(self.transpose([a[I], b[I], c[I], d[I]]),)*] }));
        cast(seq!(I in 0..15 { [#(<[Vector; 2]>::from(self.split(0, words[I])),)*] }))
    }
}
