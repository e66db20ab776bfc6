//! One point of the curve −x² + y² = 1 + d·x²·y² in each lane.
//!
//! The formulas and their letters are those of RFC 8032, section 5.1.4. They are complete: no
//! pair of points is a special case.

use crate::backend::Backend;
use crate::field::{Element, Wide};
use crate::number::Number;

/// The point (x/z, y/z), where t = x·y/z. No coordinate is more than one product.
#[derive(Clone, Copy)]
pub(crate) struct Point<B: Backend> {
    x: Wide<B>,
    y: Wide<B>,
    z: Wide<B>,
    t: Wide<B>,
}

/// A point with z = 1, as adding it needs it: y − x, y + x and 2·d·x·y.
pub(crate) type Addend<B> = [Element<B>; 3];

impl<B: Backend> Point<B> {
    #[inline(always)]
    pub fn identity(backend: B) -> Self {
        let zero = Element::splat(backend, Number::ZERO).wide();
        let one = Element::splat(backend, Number::ONE).wide();
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[inline(always)]
    pub fn backend(&self) -> B {
        self.x.backend()
    }

    /// Seven multiplications.
    #[inline(always)]
    pub fn plus_addend(self, [difference, sum, product]: Addend<B>) -> Self {
        let a = (self.y - self.x).carry() * difference;
        let b = (self.y + self.x).carry() * sum;
        let c = self.t.carry() * product;
        let d = self.z + self.z;
        Self::complete(b - a, d - c, d + c, b + a)
    }

    /// Nine multiplications for each.
    #[inline(never)]
    pub fn plus_all(&self, others: &[Self]) -> Self {
        self.backend().run(
            #[inline(always)]
            || {
                let mut sum = *self;
                for other in others {
                    sum = sum.add(other);
                }
                sum
            },
        )
    }

    #[inline(never)]
    pub fn times_two_to_the(mut self, power: u32) -> Self {
        self.backend().run(
            #[inline(always)]
            || {
                for _ in 0..power {
                    self = self.double();
                }
                self
            },
        )
    }

    #[inline(always)]
    fn add(self, other: &Self) -> Self {
        let twice_d = Element::splat(self.backend(), Number::TWICE_D);
        let a = (self.y - self.x).carry() * (other.y - other.x).carry();
        let b = (self.y + self.x).carry() * (other.y + other.x).carry();
        let c = self.t.carry() * (other.t.carry() * twice_d).carry();
        let d = (self.z + self.z).carry() * other.z.carry();
        Self::complete(b - a, d - c, d + c, b + a)
    }

    #[inline(always)]
    fn double(self) -> Self {
        let (a, b) = (self.x.carry().square(), self.y.carry().square());
        let half_c = self.z.carry().square();
        let (g, h) = (a - b, a + b);
        Self::complete(h - (self.x + self.y).carry().square(), half_c + half_c + g, g, h)
    }

    #[inline(always)]
    fn complete(e: Wide<B>, f: Wide<B>, g: Wide<B>, h: Wide<B>) -> Self {
        let (e, f, g, h) = (e.carry(), f.carry(), g.carry(), h.carry());
        Self { x: e * f, y: g * h, z: f * g, t: e * h }
    }

    /// Overwrites one lane with one of `source`'s.
    #[inline(always)]
    pub fn copy_lane(&mut self, lane: usize, source: &Self, source_lane: usize) {
        self.x.copy_lane(lane, &source.x, source_lane);
        self.y.copy_lane(lane, &source.y, source_lane);
        self.z.copy_lane(lane, &source.z, source_lane);
        self.t.copy_lane(lane, &source.t, source_lane);
    }

    /// Whether eight times the point in the first lane is the identity.
    pub fn has_small_order(self) -> bool {
        let Self { x, y, z, .. } = self.times_two_to_the(3);
        let is_zero = |number: Wide<B>| number.carry().lane(0).is_zero();
        // No point has z = 0. If a fault above ever made one, it must not pass.
        is_zero(x) && is_zero(y - z) && !is_zero(z)
    }
}
