//! Numbers in lanes, with operators. The two types keep apart what may be multiplied and what
//! has yet to be carried. [`crate::backend`] says how much may be added up before that.

use std::ops::{Add, Mul, Sub};

use bytemuck::Zeroable;

use crate::backend::{Backend, MAX_LANES, Row};
use crate::number::Number;

/// A carried number in each lane.
#[derive(Clone, Copy)]
pub(crate) struct Element<B: Backend>(B, B::Limbs);

/// A product, sum or difference in each lane, not carried yet.
#[derive(Clone, Copy)]
pub(crate) struct Wide<B: Backend>(B, B::Limbs);

impl<B: Backend> Element<B> {
    #[inline(always)]
    pub fn from_lanes(backend: B, mut number_in: impl FnMut(usize) -> Number) -> Self {
        let mut limbs = B::Limbs::zeroed();
        for lane in 0..B::LANES {
            B::set_lane(&mut limbs, lane, number_in(lane));
        }
        Self(backend, limbs)
    }

    #[inline(always)]
    pub fn splat(backend: B, number: Number) -> Self {
        Self::from_lanes(backend, |_| number)
    }

    #[inline(always)]
    pub fn gather(backend: B, rows: [&Row; MAX_LANES]) -> [Self; 3] {
        let [first, second, third] = backend.gather(rows);
        [Self(backend, first), Self(backend, second), Self(backend, third)]
    }

    #[inline(always)]
    pub fn lane(&self, lane: usize) -> Number {
        B::lane(&self.1, lane)
    }

    #[inline(always)]
    pub fn square(self) -> Wide<B> {
        Wide(self.0, self.0.square(self.1))
    }

    #[inline(always)]
    pub fn wide(self) -> Wide<B> {
        Wide(self.0, self.1)
    }
}

impl<B: Backend> Wide<B> {
    #[inline(always)]
    pub fn backend(&self) -> B {
        self.0
    }

    #[inline(always)]
    pub fn carry(self) -> Element<B> {
        Element(self.0, self.0.carry(self.1))
    }

    /// Overwrites one lane with one of `source`'s.
    #[inline(always)]
    pub fn copy_lane(&mut self, lane: usize, source: &Self, source_lane: usize) {
        let to: &mut [u64] = bytemuck::cast_slice_mut(std::slice::from_mut(&mut self.1));
        let from: &[u64] = bytemuck::cast_slice(std::slice::from_ref(&source.1));
        for (to, from) in to.chunks_exact_mut(B::LANES).zip(from.chunks_exact(B::LANES)) {
            to[lane] = from[source_lane];
        }
    }
}

impl<B: Backend> Mul for Element<B> {
    type Output = Wide<B>;

    #[inline(always)]
    fn mul(self, other: Self) -> Wide<B> {
        Wide(self.0, self.0.multiply(self.1, other.1))
    }
}

impl<B: Backend> Add for Wide<B> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(self.0, self.0.add(self.1, other.1))
    }
}

impl<B: Backend> Sub for Wide<B> {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(self.0, self.0.subtract(self.1, other.1))
    }
}
