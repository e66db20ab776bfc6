//! A message as the blocks that SHA-256 reads, without copying more than its end.

pub(crate) type Block = [u8; 64];

pub(crate) struct Padded<'a> {
    whole: &'a [Block],
    /// The rest of the message, a one bit, zeros, and the length in bits.
    end: [Block; 2],
    end_blocks: usize,
}

impl<'a> Padded<'a> {
    #[inline]
    pub fn new(message: &'a [u8]) -> Self {
        let (whole, rest) = message.as_chunks();
        let length = (8 * message.len() as u64).to_be_bytes();
        let end_blocks = (rest.len() + 1 + length.len()).div_ceil(size_of::<Block>());
        let mut end = [[0; _]; 2];
        end[0][..rest.len()].copy_from_slice(rest);
        end[0][rest.len()] = 0x80;
        *end[end_blocks - 1].last_chunk_mut().expect("a block has room for the length") = length;
        Self { whole, end, end_blocks }
    }

    #[inline]
    pub fn block_count(&self) -> usize {
        self.whole.len() + self.end_blocks
    }

    /// Past the last block it gives one that means nothing.
    #[inline]
    pub fn block(&self, index: usize) -> &Block {
        self.whole.get(index).unwrap_or(&self.end[usize::from(index > self.whole.len())])
    }
}
