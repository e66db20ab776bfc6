//! Arithmetic modulo p = 2^255 − 19, on one number in each lane of a vector.
//!
//! Limbs are 64 bits wide, and carrying between them is put off for as long as possible:
//!
//! - Only *carried* numbers may be multiplied. Each limb of a product is below 3 × 2^58.
//! - Subtracting first adds a multiple of p whose limbs lie between that and 2^61, so what is
//!   subtracted must be no more than one product or one carried number.
//! - Carrying takes any limbs below 2^63, which holds that multiple and eight products.
//!
//! A backend is a token that exists only if the processor has its instructions, so none of this is
//! `unsafe`. The instructions are emitted only in code that is inlined into [`Backend::run`], which
//! is why functions on vectors are always inlined, and loop where they might have used a closure.

#![allow(clippy::identity_op, clippy::erasing_op, clippy::eq_op, reason = "`seq!` unrolls loops")]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod ifma;
#[cfg(target_arch = "x86_64")]
mod sha512;
#[cfg(all(test, target_arch = "x86_64"))]
mod tests;

#[cfg(target_arch = "x86_64")]
pub(crate) use {avx2::Avx2, ifma::Ifma};

use crate::number::Number;

/// No backend has more lanes.
pub(crate) const MAX_LANES: usize = 8;

const LIMB_MASK: u64 = (1 << 51) - 1;
/// 2^10 × p.
const BIAS: [u64; 5] =
    [(LIMB_MASK - 18) << 10, LIMB_MASK << 10, LIMB_MASK << 10, LIMB_MASK << 10, LIMB_MASK << 10];

/// Three numbers, padded to two whole cache lines.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct Row([u64; 16]);

impl Row {
    pub const ZERO: Self = Self([0; _]);

    #[inline(always)]
    pub fn set(&mut self, numbers: [Number; 3]) {
        for (limbs, number) in self.0.as_chunks_mut().0.iter_mut().zip(numbers) {
            *limbs = number.0;
        }
    }
}

pub(crate) trait Backend: Copy {
    const LANES: usize;

    /// An array of vectors, one for each limb.
    type Limbs: bytemuck::Pod;

    /// Runs `work` with this backend's instructions enabled.
    fn run<T>(self, work: impl FnOnce() -> T) -> T;

    /// The SHA-512 of one message in each lane, or of fewer. It may spoil the messages.
    fn hash(self, messages: &mut [Vec<u8>], hashes: &mut [[u64; 8]]);

    fn add(self, left: Self::Limbs, right: Self::Limbs) -> Self::Limbs;
    fn subtract(self, left: Self::Limbs, right: Self::Limbs) -> Self::Limbs;
    fn multiply(self, left: Self::Limbs, right: Self::Limbs) -> Self::Limbs;
    fn square(self, limbs: Self::Limbs) -> Self::Limbs;
    fn carry(self, limbs: Self::Limbs) -> Self::Limbs;

    /// One lane of a carried number.
    fn lane(limbs: &Self::Limbs, lane: usize) -> Number;
    fn set_lane(limbs: &mut Self::Limbs, lane: usize, number: Number);

    /// Three carried numbers, whose lanes come from the first `LANES` rows.
    fn gather(self, rows: [&Row; MAX_LANES]) -> [Self::Limbs; 3];
}
