//! The sum of many multiples of points, by the bucket method with one window in each lane.
//!
//! Each scalar is cut into windows of a few bits, read as signed digits. For one window we need
//! the sum of digit × point. Walk the points from the largest digit to the smallest, adding each
//! to a running sum, and note that sum each time the digit is about to drop by one. A point with
//! digit 5 is then in five of the notes, so the notes add up to what we need.
//!
//! Every window walks all the points, only in another order. So the lanes stay in step, none is
//! ever idle, and the running sums never leave the registers.

use std::array::from_fn;

use crate::backend::{Backend, MAX_LANES};
use crate::decode::Signs;
use crate::field::Element;
use crate::point::Point;

const SCALAR_BITS: u32 = i128::BITS;
/// The notes of a wider window would not fit in the cache.
const MAX_WIDTH_BITS: u32 = 11;

/// 2^128 × `start`, and each point times its scalar, in the first lane. Points beyond the last
/// scalar are left out.
pub(crate) fn onto<B: Backend>(start: Point<B>, points: &[Signs], scalars: &[i128]) -> Point<B> {
    let (backend, mut total, mut end_bit) = (start.backend(), start, SCALAR_BITS);
    for width_bits in widths(B::LANES, scalars.len()) {
        let first_bit = end_bit - width_bits * B::LANES as u32;
        let walks = backend.run(
            #[inline(always)]
            || Walks::new::<B>(scalars, first_bit, width_bits),
        );
        let notes = backend.run(
            #[inline(always)]
            || walks.notes(backend, points),
        );
        let windows = notes[0].plus_all(&notes[1..]);
        total = shift_in(total, &windows, width_bits);
        end_bit = first_bit;
    }
    total
}

/// The windows' width in each pass over the points. Wide windows need few passes and many notes.
fn widths(lanes: usize, points: usize) -> impl Iterator<Item = u32> {
    let lane_bits = SCALAR_BITS / lanes as u32;
    let evenly = move |passes: u32| (0..passes).map(move |pass| (lane_bits + pass) / passes);
    let multiplications = |width_bits: u32| 7 * points + (12 << (width_bits - 1));
    let choices = lane_bits.div_ceil(MAX_WIDTH_BITS)..=lane_bits;
    let best = choices.min_by_key(|&passes| evenly(passes).map(multiplications).sum::<usize>());
    evenly(best.expect("one bit a pass is always a choice"))
}

/// The windows from `first_bit` up, in Booth's recoding: a window's top bit counts as negative, and
/// the window above makes up for that by adding it.
#[inline(always)]
fn digits(scalar: i128, first_bit: u32, width_bits: u32) -> [i16; MAX_LANES] {
    /// So many of the widest windows fit in a word.
    const PER_WORD: u32 = 4;
    let with_bit_below = if first_bit == 0 { scalar << 1 } else { scalar >> (first_bit - 1) };
    let words = [with_bit_below as i64, (with_bit_below >> (PER_WORD * width_bits)) as i64];
    let (mut digits, unused_bits) = ([0; MAX_LANES], i64::BITS - (width_bits + 1));
    for (lane, digit) in (0..).zip(&mut digits) {
        let window = words[(lane / PER_WORD) as usize] >> (lane % PER_WORD * width_bits);
        *digit = (((window << unused_bits) >> unused_bits) as i16).wrapping_add(1) >> 1;
    }
    digits
}

/// The order in which each lane takes the points.
struct Walks {
    /// Twice each point's number, and one more if it is negated.
    steps: Vec<[u32; MAX_LANES]>,
    /// For each magnitude from the largest down to one, how many points have at least that.
    drops: Vec<[u32; MAX_LANES]>,
}

impl Walks {
    /// A counting sort for each lane's window, from `first_bit` up. They go side by side, so that
    /// no count waits for the one before.
    #[inline(always)]
    fn new<B: Backend>(scalars: &[i128], first_bit: u32, width_bits: u32) -> Self {
        let largest_magnitude = 1 << (width_bits - 1);
        let mut all_digits = vec![[0; MAX_LANES]; scalars.len()];
        for (row, &scalar) in all_digits.iter_mut().zip(scalars) {
            *row = digits(scalar, first_bit, width_bits);
        }
        let mut places = vec![[0_u32; MAX_LANES]; largest_magnitude + 1];
        for row in &all_digits {
            for (lane, digit) in row[..B::LANES].iter().enumerate() {
                places[usize::from(digit.unsigned_abs())][lane] += 1;
            }
        }
        let mut before = [0; MAX_LANES];
        for counts in places.iter_mut().rev() {
            (*counts, before) = (before, from_fn(|lane| before[lane] + counts[lane]));
        }
        let mut steps = vec![[0; MAX_LANES]; scalars.len()];
        for (point, row) in (0..).zip(&all_digits) {
            for (lane, &digit) in row[..B::LANES].iter().enumerate() {
                let place = &mut places[usize::from(digit.unsigned_abs())][lane];
                steps[*place as usize][lane] = 2 * point + u32::from(digit < 0);
                *place += 1;
            }
        }
        places.reverse();
        places.pop();
        Self { steps, drops: places }
    }

    /// The running sums at each drop of the digit. Points with the digit zero come after the last note.
    ///
    /// Drops come at random, so they are picked out of each stretch afterwards: the additions never branch.
    #[inline(always)]
    fn notes<B: Backend>(&self, backend: B, points: &[Signs]) -> Vec<Point<B>> {
        /// So many sums stay in the nearest cache.
        const STRETCH: usize = 16;
        let (points, identity) = (points.as_flattened(), Point::identity(backend));
        let (mut notes, mut sums) = (vec![identity; self.drops.len()], [identity; STRETCH + 1]);
        let mut noted = [0; MAX_LANES];
        for (before, stretch) in (0..).step_by(STRETCH).zip(self.steps.chunks(STRETCH)) {
            sums[0] = sums[STRETCH];
            for (place, step) in stretch.iter().enumerate() {
                let rows = from_fn(|lane| &points[step[lane] as usize]);
                sums[place + 1] = sums[place].plus_addend(Element::gather(backend, rows));
            }
            for (lane, noted) in noted.iter_mut().enumerate().take(B::LANES) {
                while let Some(counts) = self.drops.get(*noted)
                    && let Some(sum) = sums.get(counts[lane] as usize - before)
                {
                    notes[*noted].copy_lane(lane, sum, lane);
                    *noted += 1;
                }
            }
        }
        notes
    }
}

/// Horner's rule in the first lane, from the highest window down.
fn shift_in<B: Backend>(mut total: Point<B>, windows: &Point<B>, width_bits: u32) -> Point<B> {
    let mut window = *windows;
    for lane in (0..B::LANES).rev() {
        window.copy_lane(0, windows, lane);
        total = total.times_two_to_the(width_bits).plus_all(std::slice::from_ref(&window));
    }
    total
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{EdwardsPoint, Scalar};

    use super::*;

    #[test]
    fn the_digits_of_every_plan_spell_the_scalar() {
        let plans = [4, 8].map(|lanes| (0..18).map(move |power| (lanes, 1 << power)));
        for (lanes, points) in plans.into_iter().flatten() {
            for scalar in [0, 1, -1, i128::MIN, i128::MAX, i128::MAX / 3, rand::random()] {
                let (mut spelled, mut first_bit) = (0_i128, SCALAR_BITS);
                for width_bits in widths(lanes, points) {
                    first_bit -= width_bits * lanes as u32;
                    for &digit in digits(scalar, first_bit, width_bits)[..lanes].iter().rev() {
                        assert!(digit.abs() <= 1 << (width_bits - 1));
                        spelled = (spelled << width_bits).wrapping_add(digit.into());
                    }
                }
                assert_eq!((spelled, first_bit), (scalar, 0));
            }
        }
    }

    /// The weights are random, so no signature could steer the digits to these edges.
    #[cfg(target_arch = "x86_64")]
    #[test]
    fn scalars_at_the_edges_give_the_sum_that_another_library_does() {
        use crate::backend::{Avx2, Ifma};
        const EDGES: [i128; 7] = [0, 1, -1, i128::MIN, i128::MAX, i128::MAX / 3, i128::MIN / 255];
        for count in [0, 1, 7, 16, 17, 200, 1_500] {
            let mixed = EDGES.into_iter().cycle().take(count).collect();
            for scalars in EDGES.map(|edge| vec![edge; count]).into_iter().chain([mixed]) {
                Ifma::try_new().into_iter().for_each(|backend| check_sum(backend, &scalars));
                Avx2::try_new().into_iter().for_each(|backend| check_sum(backend, &scalars));
            }
        }
    }

    /// Nobody can sign for a point with a tiny y, so only a sum shows whether its sign is read right.
    /// Few distinct scalars put many drops at one place, and the counts put that anywhere in a stretch.
    #[cfg(target_arch = "x86_64")]
    #[test]
    fn points_in_any_spelling_give_the_sum_that_another_library_does() {
        use curve25519_dalek::edwards::CompressedEdwardsY;
        use rand::seq::IndexedRandom;

        use crate::backend::{Avx2, Ifma};

        fn vanishes(backend: impl Backend, encodings: &[[u8; 32]], scalars: &[i128]) -> bool {
            let points = crate::decode::all(backend, encodings, &vec![None; encodings.len()]);
            onto(Point::identity(backend), &points.unwrap(), scalars).has_small_order()
        }
        let tiny = (0..19).flat_map(|y| [[y, 0], [u128::MAX - 18 + y, u128::MAX >> 1]]);
        let ys = tiny.chain(rand::random_iter().take(40));
        let spelled = ys.flat_map(|[low, high]| [[low, high], [low, high ^ 1 << 127]]);
        let known = Vec::from_iter(spelled.filter_map(|halves| {
            let encoding = bytemuck::cast(halves.map(u128::to_le_bytes));
            Some((encoding, CompressedEdwardsY(encoding).decompress()?))
        }));
        let random = &mut rand::rng();
        for count in (0..70).chain([127, 128, 399, 1_023]) {
            for distinct in [1, 3, 1_000] {
                let choices = Vec::from_iter(rand::random_iter::<i128>().take(distinct));
                let (mut encodings, mut scalars) = (Vec::new(), Vec::new());
                let mut expected = EdwardsPoint::default();
                for &(encoding, point) in known.choose_iter(random).unwrap().take(count) {
                    let scalar = choices[rand::random_range(0..distinct)];
                    let product = point * Scalar::from(scalar.unsigned_abs());
                    expected += if scalar < 0 { -product } else { product };
                    encodings.push(encoding);
                    scalars.push(scalar);
                }
                encodings.push(expected.compress().0);
                for (last, verdict) in [(-1, true), (1, expected.is_small_order())] {
                    let scalars = [&scalars[..], &[last]].concat();
                    let ifma = Ifma::try_new().map(|it| vanishes(it, &encodings, &scalars));
                    let avx2 = Avx2::try_new().map(|it| vanishes(it, &encodings, &scalars));
                    assert!(![ifma, avx2].contains(&Some(!verdict)), "{encodings:?} {scalars:?}");
                }
            }
        }
    }

    /// Takes the expected sum off again. Few points are distinct, so that some meet themselves.
    fn check_sum(backend: impl Backend, scalars: &[i128]) {
        let encode = |factor: Scalar| EdwardsPoint::mul_base(&factor).compress().0;
        let factors = || (1_u8..4).map(Scalar::from).cycle().take(scalars.len());
        let wide = |it: i128| Scalar::from(it as u128 ^ (1 << 127)) - Scalar::from(1_u128 << 127);
        let expected: Scalar = factors().zip(scalars).map(|(factor, &it)| factor * wide(it)).sum();
        let encodings: Vec<_> = factors().chain([expected]).map(encode).collect();
        let points = crate::decode::all(backend, &encodings, &vec![None; encodings.len()]).unwrap();
        let vanishes_with = |last| {
            onto(Point::identity(backend), &points, &[scalars, &[last]].concat()).has_small_order()
        };
        assert_eq!([-1, 0].map(vanishes_with), [true, expected == Scalar::ZERO]);
    }
}
