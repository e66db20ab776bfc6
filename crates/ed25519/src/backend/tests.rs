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
        let mut rows = [Row::ZERO; 8];
        rows.iter_mut().zip(numbers).for_each(|(row, numbers)| row.set(numbers));
        let [a, b, c] = Element::gather(backend, rows.each_ref());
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

/// The same limbs in every lane.
fn spread<B: Backend>(limbs: &[u64]) -> B::Limbs {
    let words: Vec<u64> = limbs.iter().flat_map(|&limb| vec![limb; B::LANES]).collect();
    bytemuck::pod_read_unaligned(bytemuck::cast_slice(&words))
}

fn first_lane<B: Backend>(limbs: &B::Limbs) -> Vec<u64> {
    let words: &[u64] = bytemuck::cast_slice(std::slice::from_ref(limbs));
    words.iter().step_by(B::LANES).copied().collect()
}

/// What limbs of these widths spell, however far they run over.
fn value(limbs: &[u64], widths_bits: &[u32]) -> Number {
    limbs.iter().zip(widths_bits).rfold(Number::ZERO, |above, (&limb, &width_bits)| {
        let shifted = product(above, Number([1 << width_bits, 0, 0, 0, 0]));
        sum(shifted, Number([limb % (1 << 51), limb >> 51, 0, 0, 0]))
    })
}

/// Holds a backend to the three rules of [`super`], with each limb either zero or as large as its
/// documentation allows, in every combination. No chain of real results comes that close.
fn check_bounds<B: Backend>(backend: B, widths_bits: &[u32], excess: u64) {
    let largest_carried: Vec<u64> = widths_bits.iter().map(|it| (1 << it) + excess - 1).collect();
    let corners = |largest: &[u64]| -> Vec<Vec<u64>> {
        let corner = |bits: u64| largest.iter().zip(0..).map(move |(it, at)| it * (bits >> at & 1));
        (0..1 << largest.len()).map(|bits| corner(bits).collect()).collect()
    };
    let assert_carries_to = |wide: B::Limbs, expected: Number| {
        let carried = backend.carry(wide);
        assert!(first_lane::<B>(&carried).iter().zip(&largest_carried).all(|(it, top)| it <= top));
        assert_same(B::lane(&carried, 0), expected);
    };
    let (largest, zero) = (spread::<B>(&largest_carried), spread::<B>(&vec![0; widths_bits.len()]));
    for limbs in corners(&largest_carried) {
        let (vector, number) = (spread::<B>(&limbs), value(&limbs, widths_bits));
        let largest_number = value(&largest_carried, widths_bits);
        for (wide, factor) in
            [(backend.multiply(vector, largest), largest_number), (backend.square(vector), number)]
        {
            assert!(first_lane::<B>(&wide).iter().all(|&limb| limb < 3 << 58));
            assert_carries_to(wide, product(number, factor));
        }
    }
    for limbs in corners(&vec![(3 << 58) - 1; widths_bits.len()]) {
        let difference = backend.subtract(zero, spread::<B>(&limbs));
        assert!(first_lane::<B>(&difference).iter().all(|&limb| limb < 1 << 61));
        assert_carries_to(difference, negative(value(&limbs, widths_bits)));
    }
    for limbs in corners(&vec![(1 << 63) - 1; widths_bits.len()]) {
        assert_carries_to(spread::<B>(&limbs), value(&limbs, widths_bits));
    }
}

#[test]
fn no_limb_overflows_at_any_corner_of_the_documented_bounds() {
    Ifma::try_new().into_iter().for_each(|it| check_bounds(it, &[51; 5], 1 << 44));
    Avx2::try_new().into_iter().for_each(|it| check_bounds(it, &[51; 5], 1 << 44));
}

#[test]
fn the_constants_are_what_they_are_called() {
    let small = |number| Number([number, 0, 0, 0, 0]);
    assert!(sum(negative(Number::ONE), Number::ONE).is_zero());
    assert!(sum(product(Number::D, small(121_666)), small(121_665)).is_zero());
    assert_same(Number::TWICE_D, sum(Number::D, Number::D));
}

#[test]
fn messages_of_any_lengths_get_the_hashes_that_another_library_gives() {
    use sha2::{Digest, Sha512};

    fn check<B: Backend>(backend: B) {
        for first_bytes in 0..700 {
            let count = 1 + first_bytes % 11 % B::LANES;
            let size_bytes =
                |lane| if lane == 0 { first_bytes } else { rand::random_range(0..700) };
            let message = |lane| Vec::from_iter(rand::random_iter().take(size_bytes(lane)));
            let mut messages = Vec::from_iter((0..count).map(message));
            messages.rotate_left(rand::random_range(0..count));
            let hash = |it: &Vec<u8>| crate::weighted_sum::words(&Sha512::digest(it));
            let (expected, mut hashes) =
                (Vec::from_iter(messages.iter().map(hash)), vec![[0; 8]; count]);
            backend.hash(&mut messages, &mut hashes);
            assert_eq!(hashes, expected);
        }
    }
    Ifma::try_new().into_iter().for_each(check);
    Avx2::try_new().into_iter().for_each(check);
}
