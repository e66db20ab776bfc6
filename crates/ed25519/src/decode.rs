//! From encodings to points. An encoding is y and the sign of x, so each costs a square root.
//!
//! As ZIP-215 demands, y may be spelled with p added, and x = 0 may have either sign.

use std::array::from_fn;

use crate::backend::{Backend, Row};
use crate::field::Element;
use crate::number::Number;

/// A point as a [`crate::point::Addend`], and then its negative.
pub(crate) type Signs = [Row; 2];

/// A root is one long chain of squarings. Two chains in turn keep the processor busy.
const CHAINS: usize = 2;

/// The points with these encodings, unless one is not on the curve.
pub(crate) fn all<B: Backend>(backend: B, encodings: &[[u8; 32]]) -> Option<Vec<Signs>> {
    let mut points = Vec::with_capacity(encodings.len());
    for group in encodings.chunks(CHAINS * B::LANES) {
        let parts: [_; CHAINS] = from_fn(|part| group.chunks(B::LANES).nth(part).unwrap_or(&[]));
        let questions = parts.map(|part| {
            backend.run(
                #[inline(always)]
                || Question::new(backend, part),
            )
        });
        let powers = backend.run(
            #[inline(always)]
            || powers_for_roots(questions.each_ref().map(|question| question.uv)),
        );
        for (question, power) in questions.iter().zip(powers) {
            backend.run(
                #[inline(always)]
                || question.answer(power, &mut points),
            )?;
        }
    }
    Some(points)
}

/// For one encoding in each lane: which x has v·x² = u, where u = y² − 1 and v = d·y² + 1?
struct Question<'a, B: Backend> {
    backend: B,
    encodings: &'a [[u8; 32]],
    y: Element<B>,
    u: Element<B>,
    v: Element<B>,
    uv: Element<B>,
}

impl<'a, B: Backend> Question<'a, B> {
    /// Spare lanes get the identity.
    #[inline(always)]
    fn new(backend: B, encodings: &'a [[u8; 32]]) -> Self {
        let y = Element::from_lanes(backend, |lane| {
            encodings.get(lane).map_or(Number::ONE, |&bytes| Number::from_bytes(bytes))
        });
        let (one, y_squared) = (Element::splat(backend, Number::ONE).wide(), y.square());
        let u = (y_squared - one).carry();
        let v = (y_squared.carry() * Element::splat(backend, Number::D) + one).carry();
        Self { backend, encodings, y, u, v, uv: times(u, v) }
    }

    #[inline(always)]
    fn answer(&self, power: Element<B>, points: &mut Vec<Signs>) -> Option<()> {
        let (backend, y, x) = (self.backend, self.y, self.either_x(power)?);
        let (difference, sum) = ((y.wide() - x.wide()).carry(), (y.wide() + x.wide()).carry());
        let product = times(times(x, y), Element::splat(backend, Number::TWICE_D));
        let negated = (Element::splat(backend, Number::ZERO).wide() - product.wide()).carry();
        for (lane, encoding) in self.encodings.iter().enumerate() {
            let found = Row::new([difference.lane(lane), sum.lane(lane), product.lane(lane)]);
            let other = Row::new([sum.lane(lane), difference.lane(lane), negated.lane(lane)]);
            let is_meant = x.lane(lane).is_odd() == (encoding[31] >> 7 == 1);
            points.push(if is_meant { [found, other] } else { [other, found] });
        }
        Some(())
    }

    /// `power` is (u·v)^((p−5)/8). If there is a solution, then u times that is one, or is one when
    /// multiplied by the root of −1.
    #[inline(always)]
    fn either_x(&self, power: Element<B>) -> Option<Element<B>> {
        let guess = times(self.u, power);
        let turned = times(guess, Element::splat(self.backend, Number::ROOT_OF_MINUS_ONE));
        let (left_side, u) = (self.v * guess.square().carry(), self.u.wide());
        let (excess, turned_excess) = ((left_side - u).carry(), (left_side + u).carry());
        let mut is_solved = true;
        let x = Element::from_lanes(self.backend, |lane| {
            if excess.lane(lane).is_zero() {
                guess.lane(lane)
            } else {
                is_solved &= turned_excess.lane(lane).is_zero();
                turned.lane(lane)
            }
        });
        is_solved.then_some(x)
    }
}

/// Raises to (p − 5)/8 = 2^252 − 3, which in binary is 250 ones, a zero and a one.
#[inline(always)]
fn powers_for_roots<B: Backend>(bases: [Element<B>; CHAINS]) -> [Element<B>; CHAINS] {
    /// Each step shifts the exponent so far by so many bits, and adds the one that an earlier step
    /// began with. The runs of ones are then 2, 4, 5, 10, 20, 40, 50, 100, 200 and 250 long.
    const SHIFTS: [u32; 11] = [1, 2, 1, 5, 10, 20, 10, 50, 100, 50, 2];
    const EARLIER: [usize; 11] = [0, 1, 0, 3, 4, 5, 4, 7, 8, 7, 0];
    let (mut history, [mut first, mut second]) = ([bases; SHIFTS.len()], bases);
    for (step, (shift, earlier)) in SHIFTS.into_iter().zip(EARLIER).enumerate() {
        history[step] = [first, second];
        for _ in 0..shift {
            (first, second) = (first.square().carry(), second.square().carry());
        }
        (first, second) = (times(first, history[earlier][0]), times(second, history[earlier][1]));
    }
    [first, second]
}

#[inline(always)]
fn times<B: Backend>(left: Element<B>, right: Element<B>) -> Element<B> {
    (left * right).carry()
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
    use curve25519_dalek::edwards::CompressedEdwardsY;

    use super::*;
    use crate::backend::{Avx2, Ifma};

    /// A verdict cannot show this: a point off the curve would spoil the sum anyway, unless it had
    /// been chosen with care.
    fn check(backend: impl Backend) {
        for place in (0..37).cycle().take(2_000) {
            let mut encodings = [ED25519_BASEPOINT_COMPRESSED.0; 37];
            encodings[place] = rand::random();
            let expected =
                CompressedEdwardsY(encodings[place]).decompress().map(|_| encodings.len());
            assert_eq!(all(backend, &encodings).map(|points| points.len()), expected);
        }
    }

    #[test]
    fn an_encoding_that_is_off_the_curve_is_refused_in_any_lane() {
        Ifma::try_new().into_iter().for_each(check);
        Avx2::try_new().into_iter().for_each(check);
    }
}
