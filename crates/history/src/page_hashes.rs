//! The BLAKE3 hashes of many pages at once.
//!
//! BLAKE3 hashes the kilobytes of one input side by side, so a page fills only four of sixteen
//! lanes. Here each lane has a page of its own, which is three times as fast. The library's kernel
//! does the work; this module only says how a page's four kilobytes are joined.

use blake3::IncrementCounter;
use blake3::platform::Platform;
use tidewater_protocol::Digest;

use crate::pages::PAGE;

pub(crate) const LANES: usize = 16;
/// The standard's key for plain hashing, and its flags.
const KEY: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;

/// One node of each page's tree.
type Nodes = [[u8; blake3::OUT_LEN]; LANES];

/// The hash of each whole page in `bytes`.
pub(crate) fn of(bytes: &[u8]) -> impl Iterator<Item = Digest> {
    let platform = Platform::detect();
    // Fewer than four would be hashed a kB at a time, while one page alone fills four lanes.
    let (together, alone) = bytes.as_chunks::<PAGE>().0.as_chunks::<4>();
    let together = together.as_flattened().chunks(LANES).flat_map(move |pages| {
        let count = pages.len();
        let [first, second, third, fourth] = [0, 1, 2, 3].map(|at| leaves(platform, pages, at));
        let left = join(platform, &first[..count], &second, PARENT);
        let right = join(platform, &third[..count], &fourth, PARENT);
        join(platform, &left[..count], &right, PARENT | ROOT).into_iter().take(count).map(Digest)
    });
    together.chain(alone.iter().map(|page| Digest::blake3(page)))
}

fn leaves(platform: Platform, pages: &[[u8; PAGE]], at: usize) -> Nodes {
    let mut inputs = [&[0; blake3::CHUNK_LEN]; LANES];
    inputs.iter_mut().zip(pages).for_each(|(input, page)| *input = &page.as_chunks().0[at]);
    let (inputs, mut nodes) = (&inputs[..pages.len()], Nodes::default());
    let (counter, out) = (at as u64, nodes.as_flattened_mut());
    platform.hash_many(inputs, &KEY, counter, IncrementCounter::No, 0, CHUNK_START, CHUNK_END, out);
    nodes
}

fn join(platform: Platform, left: &[[u8; blake3::OUT_LEN]], right: &Nodes, flags: u8) -> Nodes {
    let mut blocks = [[0; blake3::BLOCK_LEN]; LANES];
    for ((block, left), right) in blocks.iter_mut().zip(left).zip(right) {
        block.copy_from_slice([*left, *right].as_flattened());
    }
    let (inputs, mut nodes) = (&blocks.each_ref()[..left.len()], Nodes::default());
    platform.hash_many(
        inputs,
        &KEY,
        0,
        IncrementCounter::No,
        flags,
        0,
        0,
        nodes.as_flattened_mut(),
    );
    nodes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_pages_get_their_plain_hashes() {
        let bytes: Vec<u8> = (0..50 * PAGE as u32 / 4).flat_map(u32::to_le_bytes).collect();
        for size_bytes in (0..=50 * PAGE).step_by(PAGE / 2) {
            let expected = bytes[..size_bytes].chunks_exact(PAGE).map(Digest::blake3);
            assert!(of(&bytes[..size_bytes]).eq(expected), "{size_bytes} bytes");
        }
    }
}
