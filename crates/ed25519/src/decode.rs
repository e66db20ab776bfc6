//! From encodings to points. An encoding is y and the sign of x, so each costs a square root.
//!
//! As ZIP-215 demands, y may be spelled with p added, and x = 0 may have either sign.

use crate::backend::{Backend, Row};
use crate::field::Element;
use crate::number::Number;

/// A point as a [`crate::point::Addend`], and then its negative.
pub(crate) type Signs = [Row; 2];

/// The points with these encodings, unless one is not on the curve.
pub(crate) fn all<B: Backend>(backend: B, encodings: &[[u8; 32]]) -> Option<Vec<Signs>> {
    let mut points = Vec::with_capacity(encodings.len());
    for group in encodings.chunks(B::LANES) {
        backend.run(
            #[inline(always)]
            || one_in_each_lane(backend, group, &mut points),
        )?;
    }
    Some(points)
}

#[inline(always)]
fn one_in_each_lane<B: Backend>(
    backend: B,
    encodings: &[[u8; 32]],
    points: &mut Vec<Signs>,
) -> Option<()> {
    let y = Element::from_lanes(backend, |lane| {
        encodings.get(lane).map_or(Number::ONE, |&bytes| Number::from_bytes(bytes))
    });
    let x = either_x(backend, y)?;
    let (difference, sum) = ((y.wide() - x.wide()).carry(), (y.wide() + x.wide()).carry());
    let product = times(times(x, y), Element::splat(backend, Number::TWICE_D));
    let negated = (Element::splat(backend, Number::ZERO).wide() - product.wide()).carry();
    for (lane, encoding) in encodings.iter().enumerate() {
        let found = Row::new([difference.lane(lane), sum.lane(lane), product.lane(lane)]);
        let other = Row::new([sum.lane(lane), difference.lane(lane), negated.lane(lane)]);
        let is_meant = x.lane(lane).is_odd() == (encoding[31] >> 7 == 1);
        points.push(if is_meant { [found, other] } else { [other, found] });
    }
    Some(())
}

/// Solves v·x² = u, where u = y² − 1 and v = d·y² + 1. If there is a solution, then
/// u·(u·v)^((p−5)/8) is one, or is one when multiplied by the root of −1.
#[inline(always)]
fn either_x<B: Backend>(backend: B, y: Element<B>) -> Option<Element<B>> {
    let (one, y_squared) = (Element::splat(backend, Number::ONE).wide(), y.square());
    let u = (y_squared - one).carry();
    let v = (y_squared.carry() * Element::splat(backend, Number::D) + one).carry();
    let guess = times(u, power_for_root(times(u, v)));
    let turned = times(guess, Element::splat(backend, Number::ROOT_OF_MINUS_ONE));
    let left_side = v * guess.square().carry();
    let (excess, turned_excess) = ((left_side - u.wide()).carry(), (left_side + u.wide()).carry());
    let mut is_solved = true;
    let x = Element::from_lanes(backend, |lane| {
        if excess.lane(lane).is_zero() {
            guess.lane(lane)
        } else {
            is_solved &= turned_excess.lane(lane).is_zero();
            turned.lane(lane)
        }
    });
    is_solved.then_some(x)
}

/// Raises to (p − 5)/8 = 2^252 − 3, which in binary is 250 ones, a zero and a one.
#[inline(always)]
fn power_for_root<B: Backend>(base: Element<B>) -> Element<B> {
    /// Each step shifts the exponent so far by this many bits, and fills them from an earlier step.
    /// The runs of ones are then 2, 4, 5, 10, 20, 40, 50, 100, 200 and 250 long.
    const STEPS: [(u32, usize); 11] = [
        (1, 0),
        (2, 1),
        (1, 0),
        (5, 3),
        (10, 4),
        (20, 5),
        (10, 4),
        (50, 7),
        (100, 8),
        (50, 7),
        (2, 0),
    ];
    let (mut powers, mut power) = ([base; STEPS.len()], base);
    for (step, (bits, earlier)) in STEPS.into_iter().enumerate() {
        powers[step] = power;
        for _ in 0..bits {
            power = power.square().carry();
        }
        power = times(power, powers[earlier]);
    }
    power
}

#[inline(always)]
fn times<B: Backend>(left: Element<B>, right: Element<B>) -> Element<B> {
    (left * right).carry()
}
