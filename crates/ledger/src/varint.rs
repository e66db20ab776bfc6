//! Numbers that are stored as LEB128, because most of them are small.

use std::io::{self, Read, Write};

use tidewater_protocol::codec;

#[inline]
pub(crate) fn write(number: &u64, writer: &mut impl Write) -> io::Result<()> {
    leb128::write::unsigned(writer, *number).map(drop)
}

#[inline]
pub(crate) fn read(reader: &mut impl Read) -> io::Result<u64> {
    leb128::read::unsigned(reader).map_err(codec::invalid)
}
