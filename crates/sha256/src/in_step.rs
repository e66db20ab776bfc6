//! Short messages of one length, such as a tree's nodes. All lanes begin and end together, so the
//! padding is laid out once and nobody takes turns.

use crate::lanes::{Block, COUNT, Lanes};
use crate::turns::{INITIAL_STATE, digest, pad, padded_blocks, words_in};

/// Appends each message's digest to `digests`.
pub(crate) fn hash<const SIZE: usize>(
    lanes: Lanes,
    messages: &[[u8; SIZE]],
    digests: &mut Vec<[u8; 32]>,
) {
    const { assert!(padded_blocks(SIZE) <= 2, "the messages are short") };
    let mut blank: [Block; 2] = [[0; _]; 2];
    pad(blank[..padded_blocks(SIZE)].as_flattened_mut(), SIZE, SIZE);
    let mut padded = [blank; COUNT];
    lanes.run(
        #[inline(always)]
        || {
            for group in messages.chunks(COUNT) {
                for (blocks, message) in padded.iter_mut().zip(group) {
                    blocks.as_flattened_mut()[..SIZE].copy_from_slice(message);
                }
                let mut state = INITIAL_STATE.map(|word| [word; COUNT]);
                for place in 0..padded_blocks(SIZE) {
                    lanes.compress(&mut state, padded.each_ref().map(|blocks| &blocks[place]));
                }
                let mut found = [[0; 32]; COUNT];
                for (lane, found) in found.iter_mut().enumerate() {
                    *found = digest(words_in(&state, lane));
                }
                digests.extend_from_slice(&found[..group.len()]);
            }
        },
    );
}
