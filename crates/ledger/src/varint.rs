//! Numbers that are stored as LEB128, because most of them are small.

use std::io::{self, Read, Write};

use tidewater_protocol::codec;

/// The most that a number takes.
pub(crate) const MAX_BYTES: usize = 10;

/// Puts a number at the start of `room`, and gives its length. It may overwrite [`MAX_BYTES`].
/// Lengths are random, so the usual ones take no branch.
#[inline]
pub(crate) fn put(number: u64, mut room: &mut [u8]) -> usize {
    if number >= 1 << 56 {
        return leb128::write::unsigned(&mut room, number).expect("there is room");
    }
    let halves = number & 0x0fff_ffff | (number >> 28) << 32;
    let quarters = halves & 0x3fff_0000_3fff | (halves & 0x0fff_c000_0fff_c000) << 2;
    let eighths = quarters & 0x007f_007f_007f_007f | (quarters & 0x3f80_3f80_3f80_3f80) << 1;
    let last = (number | 1).ilog2() / 7;
    let continuations = 0x8080_8080_8080_8080 & !(u64::MAX << (8 * last));
    room[..8].copy_from_slice(&(eighths | continuations).to_le_bytes());
    last as usize + 1
}

pub(crate) fn write(number: &u64, writer: &mut impl Write) -> io::Result<()> {
    leb128::write::unsigned(writer, *number).map(drop)
}

pub(crate) fn read(reader: &mut impl Read) -> io::Result<u64> {
    leb128::read::unsigned(reader).map_err(codec::invalid)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_length_are_spelled_as_the_library_does() {
        let shifted = |bits| [u64::MAX, 1 << 63, rand::random(), 0].map(|it| it >> bits);
        for number in (0..64).flat_map(shifted) {
            let (mut room, mut expected) = ([0xff; MAX_BYTES], Vec::new());
            leb128::write::unsigned(&mut expected, number).unwrap();
            let length = put(number, &mut room);
            assert_eq!(room[..length], expected);
        }
    }
}
