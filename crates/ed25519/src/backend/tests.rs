//! Each backend against Fiat Cryptography's proven arithmetic, at the ends of its bounds.

use fiat_crypto::curve25519_64 as fiat;
use rand::RngExt;

use super::{Avx2, Backend, Ifma, Row};
use crate::field::Element;
use crate::number::Number;

const LARGEST_LIMB: u64 = (1 << 51) + (1 << 44) - 1;

/// Limbs at the edges, where a carry is lost or a sum overflows, mixed with ordinary ones.
fn awkward_number() -> Number {
    const EDGES: [u64; 6] = [0, 1, (1 << 26) - 1, (1 << 51) - 19, (1 << 51) - 1, LARGEST_LIMB];
    let mut random = rand::rng();
    if random.random_ratio(1, 4) {
        return Number([EDGES[random.random_range(0..EDGES.len())]; 5]);
    }
    Number([(); 5].map(|()| match EDGES.get(random.random_range(0..2 * EDGES.len())) {
        Some(&edge) => edge,
        None => random.random_range(0..=LARGEST_LIMB),
    }))
}

fn product(left: Number, right: Number) -> Number {
    let [left, right] = [left.0, right.0].map(fiat::fiat_25519_loose_field_element);
    let mut product = fiat::fiat_25519_tight_field_element([0; 5]);
    fiat::fiat_25519_carry_mul(&mut product, &left, &right);
    Number(product.0)
}

fn sum(left: Number, right: Number) -> Number {
    product(Number(std::array::from_fn(|limb| left.0[limb] + right.0[limb])), Number::ONE)
}

fn negative(number: Number) -> Number {
    product(number, product(Number::ROOT_OF_MINUS_ONE, Number::ROOT_OF_MINUS_ONE))
}

fn assert_same(found: Number, expected: Number) {
    assert!(found.0.iter().all(|&limb| limb <= LARGEST_LIMB), "{found:?} is not carried");
    assert_eq!(found.least_residue(), expected.least_residue());
}

fn check<B: Backend>(backend: B) {
    for _ in 0..20_000 {
        let numbers = [(); 8].map(|()| [(); 3].map(|()| awkward_number()));
        let [a, b, c] = Element::gather(backend, numbers.map(Row::new).each_ref());
        let (ab, cc) = (a * b, c.square());
        let four_times = ab + ab + ab + ab;
        let results = [ab, cc, a.wide() - cc, four_times + four_times - cc].map(|it| it.carry());
        for (lane, [a, b, c]) in numbers.into_iter().enumerate().take(B::LANES) {
            let (ab, cc) = (product(a, b), product(c, c));
            let eight_times = product(ab, Number([8, 0, 0, 0, 0]));
            let expected = [ab, cc, sum(a, negative(cc)), sum(eight_times, negative(cc))];
            for (found, expected) in results.iter().zip(expected) {
                assert_same(found.lane(lane), expected);
            }
        }
    }
}

#[test]
fn every_backend_that_this_processor_has_agrees_with_proven_arithmetic() {
    Ifma::try_new().into_iter().for_each(check);
    Avx2::try_new().into_iter().for_each(check);
}

#[test]
fn the_constants_are_what_they_are_called() {
    let small = |number| Number([number, 0, 0, 0, 0]);
    assert!(sum(negative(Number::ONE), Number::ONE).is_zero());
    assert!(sum(product(Number::D, small(121_666)), small(121_665)).is_zero());
    assert_same(Number::TWICE_D, sum(Number::D, Number::D));
}
