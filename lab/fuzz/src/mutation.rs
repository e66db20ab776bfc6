//! Blind changes to sound inputs, for the slice of fuzzing that runs with the tests.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

/// Lengths, heights and times at which arithmetic tends to go wrong.
const EDGES: [u64; 8] = [0, 1, 0x7f, 0xffff, 0x7fff_ffff, 0xffff_ffff, u64::MAX - 1, u64::MAX];

/// One of `examples`, with one to three changes.
pub fn mutate(examples: &[Vec<u8>], random: &mut impl Rng) -> Vec<u8> {
    let mut bytes = examples.choose(random).expect("there are examples").clone();
    for _ in 0..random.random_range(1..=3) {
        let at = random.random_range(0..=bytes.len());
        let tail = &mut bytes[at..];
        match random.random_range(0..10) {
            0..3 => overwrite(tail, &[random.random()]),
            3..5 => {
                tail.iter_mut().take(1).for_each(|byte| *byte ^= 1 << random.random_range(0..8))
            }
            5..7 => {
                let edge = EDGES.choose(random).expect("there are edges").to_le_bytes();
                overwrite(tail, &edge[..1 << random.random_range(0..4)]);
            }
            7 => bytes.truncate(at),
            8 => bytes.insert(at, random.random()),
            _ => {
                let other = examples.choose(random).expect("there are examples");
                let part = other.get(at..).unwrap_or_default();
                overwrite(tail, &part[..random.random_range(0..=part.len())]);
            }
        }
    }
    bytes
}

fn overwrite(bytes: &mut [u8], with: &[u8]) {
    bytes.iter_mut().zip(with).for_each(|(byte, new)| *byte = *new);
}
