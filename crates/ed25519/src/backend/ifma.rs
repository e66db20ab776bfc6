//! Eight lanes of five 51-bit limbs, for AVX-512 with its 52-bit multiplier.
//!
//! A carried limb is below 2^51 + 2^44. A column of a product adds at most five low halves (2^52)
//! and five doubled high halves (about 2^51), and folding multiplies that by at most 20.

use std::arch::x86_64::__m512i as Vector;

use bytemuck::{cast, cast_mut, cast_ref};
use commonware_cryptography::{Hasher, Sha512};
use commonware_parallel::Sequential;
use seq_macro::seq;

use super::{BIAS, Backend, LIMB_MASK, MAX_LANES, Row};
use crate::number::Number;
use crate::weighted_sum::words;

pulp::simd_type! {
    pub(crate) struct Ifma {
        base: "avx512f",
        multiplier: "avx512ifma",
    }
}

impl Ifma {
    #[inline(always)]
    fn splat(self, word: u64) -> Vector {
        cast([word; 8])
    }

    #[inline(always)]
    fn plus(self, left: Vector, right: Vector) -> Vector {
        self.base._mm512_add_epi64(left, right)
    }

    /// `sum` and the low 52 bits of the product.
    #[inline(always)]
    fn plus_low(self, sum: Vector, left: Vector, right: Vector) -> Vector {
        self.multiplier._mm512_madd52lo_epu64(sum, left, right)
    }

    /// `sum` and the rest of the product. That belongs to the next column, and counts twice there.
    #[inline(always)]
    fn plus_high(self, sum: Vector, left: Vector, right: Vector) -> Vector {
        self.multiplier._mm512_madd52hi_epu64(sum, left, right)
    }

    #[inline(always)]
    fn double(self, columns: &mut [Vector; 10]) {
        seq!(K in 1..10 { columns[K] = self.plus(columns[K], columns[K]); });
    }

    /// Brings the upper five columns down, since 2^255 is 19.
    #[inline(always)]
    fn fold(self, columns: [Vector; 10]) -> [Vector; 5] {
        seq!(K in 0..5 { [#(self.plus(columns[K], self.times_19(columns[K + 5])),)*] })
    }

    /// The top bits are zero, so this rotation is a shift. Given a shift, the compiler would see a
    /// multiplication, and spend twice as much on it.
    #[inline(always)]
    fn times_19(self, once: Vector) -> Vector {
        self.plus(self.plus(once, self.plus(once, once)), self.base._mm512_rol_epi64::<4>(once))
    }

    /// Swaps rows and columns, in blocks of one word, then two, then four.
    #[inline(always)]
    fn transpose(self, mut rows: [Vector; 8]) -> [Vector; 8] {
        const PICKS: [[[u64; 8]; 2]; 3] = [
            [[0, 8, 2, 10, 4, 12, 6, 14], [1, 9, 3, 11, 5, 13, 7, 15]],
            [[0, 1, 8, 9, 4, 5, 12, 13], [2, 3, 10, 11, 6, 7, 14, 15]],
            [[0, 1, 2, 3, 8, 9, 10, 11], [4, 5, 6, 7, 12, 13, 14, 15]],
        ];
        seq!(STAGE in 0..3 {
            let (before, block) = (rows, 1 << STAGE);
            seq!(I in 0..8 {
                let picks = cast(PICKS[STAGE][usize::from(I & block != 0)]);
                let (upper, lower) = (before[I & !block], before[I | block]);
                rows[I] = self.base._mm512_permutex2var_epi64(upper, picks, lower);
            });
        });
        rows
    }
}

impl Backend for Ifma {
    const LANES: usize = 8;

    type Limbs = [Vector; 5];

    #[inline(always)]
    fn run<T>(self, work: impl FnOnce() -> T) -> T {
        self.vectorize(work)
    }

    fn hash(self, messages: &mut [Vec<u8>], hashes: &mut [[u64; 8]]) {
        let digests = Sha512::hash_many(messages, &Sequential);
        hashes.iter_mut().zip(digests).for_each(|(hash, digest)| *hash = words(&digest.0));
    }

    #[inline(always)]
    fn add(self, left: Self::Limbs, right: Self::Limbs) -> Self::Limbs {
        seq!(I in 0..5 { [#(self.plus(left[I], right[I]),)*] })
    }

    #[inline(always)]
    fn subtract(self, left: Self::Limbs, right: Self::Limbs) -> Self::Limbs {
        seq!(I in 0..5 {
            [#(self.base._mm512_sub_epi64(self.plus(left[I], self.splat(BIAS[I])), right[I]),)*]
        })
    }

    #[inline(always)]
    fn multiply(self, left: Self::Limbs, right: Self::Limbs) -> Self::Limbs {
        let mut columns = [self.splat(0); 10];
        seq!(I in 0..5 { seq!(J in 0..5 {
            columns[I + J + 1] = self.plus_high(columns[I + J + 1], left[I], right[J]);
        }); });
        self.double(&mut columns);
        seq!(I in 0..5 { seq!(J in 0..5 {
            columns[I + J] = self.plus_low(columns[I + J], left[I], right[J]);
        }); });
        self.fold(columns)
    }

    /// A product of two different limbs counts twice, so the parts go in by their weight: 4, 2, 1.
    #[inline(always)]
    fn square(self, limbs: Self::Limbs) -> Self::Limbs {
        let mut columns = [self.splat(0); 10];
        seq!(I in 0..5 { seq!(J in 0..I {
            columns[I + J + 1] = self.plus_high(columns[I + J + 1], limbs[I], limbs[J]);
        }); });
        self.double(&mut columns);
        seq!(I in 0..5 {
            columns[I + I + 1] = self.plus_high(columns[I + I + 1], limbs[I], limbs[I]);
            seq!(J in 0..I { columns[I + J] = self.plus_low(columns[I + J], limbs[I], limbs[J]); });
        });
        self.double(&mut columns);
        seq!(I in 0..5 { columns[I + I] = self.plus_low(columns[I + I], limbs[I], limbs[I]); });
        self.fold(columns)
    }

    #[inline(always)]
    fn carry(self, limbs: Self::Limbs) -> Self::Limbs {
        let mask = self.splat(LIMB_MASK);
        let kept = seq!(I in 0..5 { [#(self.base._mm512_and_si512(limbs[I], mask),)*] });
        let over = seq!(I in 0..5 { [#(self.base._mm512_srli_epi64::<51>(limbs[I]),)*] });
        let first = self.plus_low(kept[0], over[4], self.splat(19));
        seq!(I in 1..5 { [first, #(self.plus(kept[I], over[I - 1]),)*] })
    }

    #[inline(always)]
    fn lane(limbs: &Self::Limbs, lane: usize) -> Number {
        let words: &[[u64; 8]; 5] = cast_ref(limbs);
        Number(std::array::from_fn(|limb| words[limb][lane]))
    }

    #[inline(always)]
    fn set_lane(limbs: &mut Self::Limbs, lane: usize, number: Number) {
        let words: &mut [[u64; 8]; 5] = cast_mut(limbs);
        for (lanes, limb) in words.iter_mut().zip(number.0) {
            lanes[lane] = limb;
        }
    }

    #[inline(always)]
    fn gather(self, rows: [&Row; MAX_LANES]) -> [Self::Limbs; 3] {
        let halves: [[Vector; 2]; 8] = seq!(I in 0..8 { [#(cast(rows[I].0),)*] });
        let front = self.transpose(seq!(I in 0..8 { [#(halves[I][0],)*] }));
        let back = self.transpose(seq!(I in 0..8 { [#(halves[I][1],)*] }));
        let words: [Vector; 16] = cast([front, back]);
        cast(*words.first_chunk::<15>().expect("a row has one word to spare"))
    }
}
