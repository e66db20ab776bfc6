//! FIPS 180-4, section 6.2, with one message in each 32-bit lane of AVX-512.
//!
//! The instructions are emitted only in code that is inlined into `Lanes::run`, which is why all
//! that touches a vector is always inlined, and loops where it might have used a closure.

#![allow(clippy::identity_op, clippy::erasing_op, clippy::eq_op, reason = "`seq!` unrolls loops")]

use std::arch::x86_64::__m512i as Vector;

use bytemuck::cast;
use seq_macro::seq;

pub(crate) const COUNT: usize = 16;

pub(crate) type Block = [u8; 64];
/// Each of the eight words, in each lane.
pub(crate) type State = [[u32; COUNT]; 8];

const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// Truth tables for three inputs.
const PARITY: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

pulp::simd_type! {
    pub(crate) struct Lanes {
        base: "avx512f",
        bytes: "avx512bw",
    }
}

/// The standard's Σ and σ: the parity of a word turned three ways, the last of them perhaps a shift.
macro_rules! mix {
    ($base:expr, $word:expr, $first:literal, $second:literal, $last:ident $third:literal) => {
        $base._mm512_ternarylogic_epi32::<PARITY>(
            $base._mm512_ror_epi32::<$first>($word),
            $base._mm512_ror_epi32::<$second>($word),
            $base.$last::<$third>($word),
        )
    };
}

impl Lanes {
    /// Taking an `FnOnce` makes the closure one. Any other kind is called through a shim, which
    /// is not inlined, and twenty times slower.
    #[inline(always)]
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        self.vectorize(work)
    }

    #[inline(always)]
    pub fn compress(self, state: &mut State, blocks: [&Block; COUNT]) {
        let blocks = seq!(LANE in 0..16 { [#(self.words(blocks[LANE]),)*] });
        let before: [Vector; 8] = cast(*state);
        let mixed = self.rounds(before, self.transpose(blocks));
        *state = cast(seq!(I in 0..8 { [#(self.plus(before[I], mixed[I]),)*] }));
    }

    /// Reads sixteen big-endian words.
    #[inline(always)]
    fn words(self, block: &Block) -> Vector {
        const REVERSED: [u8; 16] = [3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12];
        self.bytes._mm512_shuffle_epi8(cast(*block), cast([REVERSED; 4]))
    }

    /// From one block in each vector to one in each lane. Four perfect shuffles do that.
    #[inline(always)]
    fn transpose(self, mut rows: [Vector; 16]) -> [Vector; 16] {
        const INTERLEAVED: [[u32; 16]; 2] = [
            [0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23],
            [8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31],
        ];
        seq!(_ in 0..4 {
            let before = rows;
            seq!(I in 0..16 {
                let (upper, lower) = (before[I / 2], before[I / 2 + 8]);
                rows[I] = self.base._mm512_permutex2var_epi32(upper, cast(INTERLEAVED[I % 2]), lower);
            });
        });
        rows
    }

    /// `schedule` holds the latest sixteen words, word `t` at `t % 16`.
    #[inline(always)]
    fn rounds(self, mut state: [Vector; 8], mut schedule: [Vector; 16]) -> [Vector; 8] {
        for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
            if pass > 0 {
                seq!(T in 0..16 { schedule[T] = self.next_word(&schedule, T); });
            }
            seq!(T in 0..16 {
                state = self.round(state, self.plus(schedule[T], cast([constants[T]; COUNT])));
            });
        }
        state
    }

    #[inline(always)]
    fn next_word(self, schedule: &[Vector; 16], t: usize) -> Vector {
        let early = mix!(self.base, schedule[(t + 1) % 16], 7, 18, _mm512_srli_epi32 3);
        let late = mix!(self.base, schedule[(t + 14) % 16], 17, 19, _mm512_srli_epi32 10);
        self.plus(self.plus(schedule[t], early), self.plus(schedule[(t + 9) % 16], late))
    }

    #[inline(always)]
    fn round(self, [a, b, c, d, e, f, g, h]: [Vector; 8], input: Vector) -> [Vector; 8] {
        let choice = self.base._mm512_ternarylogic_epi32::<CHOICE>(e, f, g);
        let majority = self.base._mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
        let from_e = self.plus(choice, mix!(self.base, e, 6, 11, _mm512_ror_epi32 25));
        let from_a = self.plus(majority, mix!(self.base, a, 2, 13, _mm512_ror_epi32 22));
        let common = self.plus(self.plus(h, input), from_e);
        [self.plus(common, from_a), a, b, c, self.plus(d, common), e, f, g]
    }

    #[inline(always)]
    fn plus(self, left: Vector, right: Vector) -> Vector {
        self.base._mm512_add_epi32(left, right)
    }
}
