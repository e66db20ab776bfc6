//! What a decoder allocates for bytes that are only claimed.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::codec;

/// Claims 1 MiB at each place of the value's encoding in turn, and cuts the rest off. Returns the
/// largest buffer that the decoder offered to be filled.
pub fn largest_buffer_for_a_false_length<T: BorshSerialize + BorshDeserialize>(value: &T) -> usize {
    let bytes = codec::encode(value);
    let largest_at = |place| {
        let forged = [&bytes[..place], &(1_u32 << 20).to_le_bytes()].concat();
        let mut reader = Watched { rest: &forged, largest_bytes: 0 };
        _ = T::deserialize_reader(&mut reader);
        reader.largest_bytes
    };
    (0..bytes.len()).map(largest_at).max().unwrap_or_default()
}

struct Watched<'a> {
    rest: &'a [u8],
    largest_bytes: usize,
}

impl Read for Watched<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.largest_bytes = self.largest_bytes.max(buffer.len());
        self.rest.read(buffer)
    }
}
