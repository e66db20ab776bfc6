//! Which message is in which lane. A lane takes the next as soon as it has ended one, and the
//! longest go first, so that all lanes end at about the same time.

use bytemuck::cast;
use sha2::block_api::compress256;

use crate::lanes::{Block, COUNT, Lanes, State};

/// With fewer lanes in use, one by one is quicker.
pub(crate) const LEAST_BUSY: usize = COUNT / 2;

pub(crate) const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// What is left of one lane's message, as the blocks that SHA-256 reads.
struct Turn<'a> {
    /// Which message. An idle lane has none, and hashes something that nobody reads.
    index: Option<usize>,
    whole: &'a [Block],
    /// The last one or both are the rest of the message, a one bit, zeros, and the length in bits.
    end: [Block; 2],
    /// How many blocks, in both.
    left: usize,
}

impl<'a> Turn<'a> {
    const IDLE: Self = Self { index: None, whole: &[], end: [[0; _]; 2], left: usize::MAX };

    #[inline(always)]
    fn begin(&mut self, index: usize, message: &'a [u8]) {
        let (whole, rest) = message.as_chunks();
        let end_blocks = padded_blocks(rest.len());
        *self = Self { index: Some(index), whole, left: whole.len() + end_blocks, ..Self::IDLE };
        let end = self.end[2 - end_blocks..].as_flattened_mut();
        end[..rest.len()].copy_from_slice(rest);
        pad(end, rest.len(), message.len());
    }

    #[inline(always)]
    fn next_block(&mut self) -> &Block {
        let in_end = self.left % 2;
        self.left -= 1;
        self.whole.split_off_first().unwrap_or(&self.end[in_end])
    }

    fn finish_alone(&self, mut state: [u32; 8]) -> [u32; 8] {
        compress256(&mut state, self.whole);
        compress256(&mut state, &self.end[2 - (self.left - self.whole.len())..]);
        state
    }
}

/// How many blocks so many bytes take, with their padding.
pub(crate) const fn padded_blocks(size_bytes: usize) -> usize {
    (size_bytes + 1 + size_of::<u64>()).div_ceil(size_of::<Block>())
}

/// Pads the last blocks of a message, which are zero from `used_bytes` on.
#[inline(always)]
pub(crate) fn pad(end: &mut [u8], used_bytes: usize, message_bytes: usize) {
    let length = 8 * message_bytes as u64;
    end[used_bytes] = 0x80;
    *end.last_chunk_mut().expect("a block has room for the length") = length.to_be_bytes();
}

pub(crate) fn hash(lanes: Lanes, messages: &[&[u8]]) -> Vec<[u8; 32]> {
    let mut waiting: Vec<_> = messages.iter().copied().enumerate().collect();
    waiting.sort_unstable_by_key(|(_, message)| message.len() / size_of::<Block>());
    let mut digests = vec![[0; 32]; messages.len()];
    let mut turns = [const { Turn { left: 0, ..Turn::IDLE } }; COUNT];
    let (mut state, mut unfinished): (State, _) = ([[0; COUNT]; 8], messages.len());
    lanes.run(
        #[inline(always)]
        || loop {
            let mut ended = turns.iter().rfold(0_u16, |set, it| set << 1 | u16::from(it.left == 0));
            while ended != 0 {
                let lane = ended.trailing_zeros() as usize;
                ended &= ended - 1;
                if let Some(index) = turns[lane].index {
                    digests[index] = digest(words_in(&state, lane));
                    unfinished -= 1;
                }
                match waiting.pop() {
                    Some((index, message)) => turns[lane].begin(index, message),
                    None => turns[lane] = Turn::IDLE,
                }
                state.iter_mut().zip(INITIAL_STATE).for_each(|(word, first)| word[lane] = first);
            }
            if unfinished < LEAST_BUSY {
                break;
            }
            let mut blocks = [&[0; _]; COUNT];
            blocks.iter_mut().zip(&mut turns).for_each(|(block, turn)| *block = turn.next_block());
            lanes.compress(&mut state, blocks);
        },
    );
    for (lane, turn) in turns.iter().enumerate() {
        if let Some(index) = turn.index {
            digests[index] = digest(turn.finish_alone(words_in(&state, lane)));
        }
    }
    digests
}

#[inline(always)]
pub(crate) fn words_in(state: &State, lane: usize) -> [u32; 8] {
    std::array::from_fn(|word| state[word][lane])
}

#[inline(always)]
pub(crate) fn digest(words: [u32; 8]) -> [u8; 32] {
    cast(words.map(u32::to_be_bytes))
}
