//! From encodings to points. An encoding is y and the sign of x. The rest of x comes from a hint or
//! from a square root, and counts only if the point is then on the curve. Only x and −x pass that
//! test, and the encoding chooses between them, so no hint can change a point.
//!
//! As ZIP-215 demands, y may be spelled with p added, and x = 0 may have either sign.

use crate::backend::{Backend, Row};
use crate::field::Element;
use crate::number::Number;
use crate::roots::{self, times};

/// A point as a [`crate::point::Addend`], and then its negative.
pub(crate) type Signs = [Row; 2];

/// The points with these encodings, unless one is not on the curve. One false hint voids them all.
pub(crate) fn all<B: Backend>(
    backend: B,
    encodings: &[[u8; 32]],
    hints: &[Option<Number>],
) -> Option<Vec<Signs>> {
    assert_eq!(encodings.len(), hints.len());
    let unhinted = encodings.iter().zip(hints).filter(|(_, hint)| hint.is_none());
    let unhinted: Vec<_> = unhinted.map(|(&encoding, _)| encoding).collect();
    let mut found = roots::of(backend, &unhinted).into_iter();
    let xs = hints.iter().map(|hint| hint.or_else(|| found.next()).expect("one for each"));
    with_xs(backend, encodings, &Vec::from_iter(xs))
        .or_else(|| with_xs(backend, encodings, &roots::of(backend, encodings)))
}

fn with_xs<B: Backend>(backend: B, encodings: &[[u8; 32]], xs: &[Number]) -> Option<Vec<Signs>> {
    let mut points = Vec::with_capacity(encodings.len());
    for (encodings, xs) in encodings.chunks(B::LANES).zip(xs.chunks(B::LANES)) {
        backend.run(
            #[inline(always)]
            || push_points(backend, encodings, xs, &mut points),
        )?;
    }
    Some(points)
}

/// The curve's equation is (y − x)·(y + x) = 1 + d·(x·y)². Here it is doubled.
#[inline(always)]
fn push_points<B: Backend>(
    backend: B,
    encodings: &[[u8; 32]],
    xs: &[Number],
    points: &mut Vec<Signs>,
) -> Option<()> {
    let x = Element::from_lanes(backend, |lane| xs.get(lane).copied().unwrap_or(Number::ZERO));
    let y = roots::ys(backend, encodings);
    let (difference, sum) = ((y.wide() - x.wide()).carry(), (y.wide() + x.wide()).carry());
    let (xy, half_left) = (times(x, y), difference * sum);
    let product = times(xy, Element::splat(backend, Number::TWICE_D));
    let right = (product * xy + Element::splat(backend, Number::TWO).wide()).carry();
    let excess = (half_left + half_left - right.wide()).carry();
    let negated = (Element::splat(backend, Number::ZERO).wide() - product.wide()).carry();
    for (lane, (encoding, x)) in encodings.iter().zip(xs).enumerate() {
        if !excess.lane(lane).is_zero() {
            return None;
        }
        // The sign is random, so it picks a place and not a branch.
        let found = usize::from(x.is_odd()) ^ usize::from(encoding[31] >> 7);
        let signs = points.push_mut([Row::ZERO; 2]);
        signs[found].set([difference.lane(lane), sum.lane(lane), product.lane(lane)]);
        signs[1 - found].set([sum.lane(lane), difference.lane(lane), negated.lane(lane)]);
    }
    Some(())
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use curve25519_dalek::Scalar;
    use curve25519_dalek::constants::{ED25519_BASEPOINT_COMPRESSED, ED25519_BASEPOINT_POINT};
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
            let mut hints = [Some(Number::BASE_X); 37];
            for hint in [None, Some(Number::BASE_X), Some(Number::from_bytes(rand::random()))] {
                hints[place] = hint;
                assert_eq!(all(backend, &encodings, &hints).map(|points| points.len()), expected);
            }
        }
    }

    /// A verdict cannot show this either, since a refused hint only costs time.
    #[test]
    fn true_hints_are_taken() {
        let Some(backend) = Avx2::try_new() else { return };
        let point = |n: u8| (ED25519_BASEPOINT_POINT * Scalar::from(n)).compress().0;
        let encodings: Vec<_> = (1..=37).map(point).collect();
        let xs = roots::of(backend, &encodings).into_iter().map(Number::least_residue);
        let mut xs: Vec<_> = xs.map(Number::from_bytes).collect();
        xs[0] = Number::BASE_X;
        assert!(with_xs(backend, &encodings, &xs).is_some());
        xs.swap(35, 36);
        assert!(with_xs(backend, &encodings, &xs).is_none());
    }

    #[test]
    fn an_encoding_that_is_off_the_curve_is_refused_in_any_lane() {
        Ifma::try_new().into_iter().for_each(check);
        Avx2::try_new().into_iter().for_each(check);
    }
}
