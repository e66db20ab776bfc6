//! SHA-512 (FIPS 180-4, section 6.4) with one message in each lane of AVX2. The libraries hash side
//! by side only with AVX-512.

use std::arch::x86_64::__m256i as Vector;

use bytemuck::cast;
use seq_macro::seq;

use super::{Avx2, Backend};

const BLOCK_BYTES: usize = 128;
type Block = [u8; BLOCK_BYTES];

#[rustfmt::skip]
const INITIAL_STATE: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
    0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];
#[rustfmt::skip]
const ROUND_CONSTANTS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc,
    0x3956c25bf348b538, 0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118,
    0xd807aa98a3030242, 0x12835b0145706fbe, 0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2,
    0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235, 0xc19bf174cf692694,
    0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5,
    0x983e5152ee66dfab, 0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4,
    0xc6e00bf33da88fc2, 0xd5a79147930aa725, 0x06ca6351e003826f, 0x142929670a0e6e70,
    0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed, 0x53380d139d95b3df,
    0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30,
    0xd192e819d6ef5218, 0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8,
    0x19a4c116b8d2d0c8, 0x1e376c085141ab53, 0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8,
    0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373, 0x682e6ff3d6b2b8a3,
    0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b,
    0xca273eceea26619c, 0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178,
    0x06f067aa72176fba, 0x0a637dc5a2c898a6, 0x113f9804bef90dae, 0x1b710b35131c471b,
    0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc, 0x431d67c49c100d4c,
    0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];

impl Avx2 {
    /// The hashes of up to four messages, as little-endian words. It pads the messages.
    pub(super) fn sha512(self, messages: &mut [Vec<u8>], hashes: &mut [[u64; 8]]) {
        for message in messages.iter_mut() {
            let length = (8 * message.len() as u128).to_be_bytes();
            message.push(0x80);
            message.resize((message.len() + 16).next_multiple_of(BLOCK_BYTES) - 16, 0);
            message.extend(length);
        }
        let blocks_of = |lane| messages.get(lane).map_or(&[][..], |it: &Vec<u8>| it.as_chunks().0);
        let lanes: [&[Block]; 4] = std::array::from_fn(blocks_of);
        let mut state = INITIAL_STATE.map(|word| [word; 4]);
        for number in 0..lanes.iter().map(|blocks| blocks.len()).max().unwrap_or(0) {
            // A lane whose message has ended hashes zeros, which nobody reads.
            let blocks = lanes.map(|blocks| blocks.get(number).unwrap_or(&[0; _]));
            self.run(
                #[inline(always)]
                || self.compress(&mut state, blocks),
            );
            for lane in (0..4).filter(|&lane| lanes[lane].len() == number + 1) {
                hashes[lane] = state.map(|words| words[lane].swap_bytes());
            }
        }
    }

    #[inline(always)]
    fn compress(self, state: &mut [[u64; 4]; 8], blocks: [&Block; 4]) {
        let mut words = [[0; 4]; 16];
        for (place, lanes) in words.iter_mut().enumerate() {
            *lanes = blocks.map(|block| u64::from_be_bytes(block.as_chunks().0[place]));
        }
        // Word `t` of the schedule is at `t % 16`.
        let (mut schedule, before): ([Vector; 16], [Vector; 8]) = (cast(words), cast(*state));
        let mut mixed = before;
        for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
            seq!(T in 0..16 {
                if pass > 0 {
                    let early = self.mix(schedule[(T + 1) % 16], [1, 8], 7, false);
                    let late = self.mix(schedule[(T + 14) % 16], [19, 61], 6, false);
                    let sum = self.plus(self.plus(schedule[T], early), schedule[(T + 9) % 16]);
                    schedule[T] = self.plus(sum, late);
                }
                mixed = self.round(mixed, self.plus(schedule[T], self.splat(constants[T])));
            });
        }
        *state = cast(seq!(I in 0..8 { [#(self.plus(before[I], mixed[I]),)*] }));
    }

    #[inline(always)]
    fn round(self, [a, b, c, d, e, f, g, h]: [Vector; 8], input: Vector) -> [Vector; 8] {
        let choice = self.xor(self.base._mm256_and_si256(self.xor(f, g), e), g);
        let majority = self.xor(self.base._mm256_and_si256(self.xor(a, b), self.xor(b, c)), b);
        let from_e = self.plus(choice, self.mix(e, [14, 18], 41, true));
        let from_a = self.plus(majority, self.mix(a, [28, 34], 39, true));
        let common = self.plus(self.plus(h, input), from_e);
        [self.plus(common, from_a), a, b, c, self.plus(d, common), e, f, g]
    }

    /// The standard's Σ, whose `last` is a turn too, and its σ, whose `last` is a shift.
    #[inline(always)]
    fn mix(self, word: Vector, [first, second]: [u64; 2], last: u64, is_turn: bool) -> Vector {
        let shifted = self.base._mm256_srlv_epi64(word, self.splat(last));
        let third = if is_turn { self.turn(word, last) } else { shifted };
        self.xor(self.xor(self.turn(word, first), self.turn(word, second)), third)
    }

    #[inline(always)]
    fn turn(self, word: Vector, bits: u64) -> Vector {
        let left = self.base._mm256_sllv_epi64(word, self.splat(64 - bits));
        self.xor(left, self.base._mm256_srlv_epi64(word, self.splat(bits)))
    }

    #[inline(always)]
    fn xor(self, left: Vector, right: Vector) -> Vector {
        self.base._mm256_xor_si256(left, right)
    }
}
