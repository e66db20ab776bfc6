//! The x that goes with an encoding's y, which takes a square root.

use std::array::from_fn;

use crate::backend::Backend;
use crate::field::Element;
use crate::number::Number;

/// A root is one long chain of squarings. Two chains in turn keep the processor busy.
const CHAINS: usize = 2;

/// Each point's x, with either sign. For an encoding that is off the curve it means nothing.
pub(crate) fn of<B: Backend>(backend: B, encodings: &[[u8; 32]]) -> Vec<Number> {
    let mut xs = Vec::with_capacity(encodings.len().next_multiple_of(CHAINS * B::LANES));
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
                || question.answer(backend, power, &mut xs),
            );
        }
    }
    xs.truncate(encodings.len());
    xs
}

/// The y of one encoding in each lane. Spare lanes get the identity's.
#[inline(always)]
pub(crate) fn ys<B: Backend>(backend: B, encodings: &[[u8; 32]]) -> Element<B> {
    Element::from_lanes(backend, |lane| {
        encodings.get(lane).map_or(Number::ONE, |&bytes| Number::from_bytes(bytes))
    })
}

/// For one encoding in each lane: which x has v·x² = u, where u = y² − 1 and v = d·y² + 1?
struct Question<B: Backend> {
    u: Element<B>,
    v: Element<B>,
    uv: Element<B>,
}

impl<B: Backend> Question<B> {
    #[inline(always)]
    fn new(backend: B, encodings: &[[u8; 32]]) -> Self {
        let one = Element::splat(backend, Number::ONE).wide();
        let y_squared = ys(backend, encodings).square();
        let u = (y_squared - one).carry();
        let v = (y_squared.carry() * Element::splat(backend, Number::D) + one).carry();
        Self { u, v, uv: times(u, v) }
    }

    /// `power` is (u·v)^((p−5)/8). If there is a solution, then u times that is one, or is one when
    /// multiplied by the root of −1.
    #[inline(always)]
    fn answer(&self, backend: B, power: Element<B>, xs: &mut Vec<Number>) {
        let guess = times(self.u, power);
        let turned = times(guess, Element::splat(backend, Number::ROOT_OF_MINUS_ONE));
        let excess = (self.v * guess.square().carry() - self.u.wide()).carry();
        for lane in 0..B::LANES {
            xs.push(if excess.lane(lane).is_zero() { guess.lane(lane) } else { turned.lane(lane) });
        }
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
pub(crate) fn times<B: Backend>(left: Element<B>, right: Element<B>) -> Element<B> {
    (left * right).carry()
}
