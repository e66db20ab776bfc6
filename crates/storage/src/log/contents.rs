//! A closed segment ends with the list of its records, so that a start need not read them (W5).
//!
//! The list is written after all that it names has been synced. It is a record like any other, and so is
//! valid only in its own place. A segment that lacks a sound one is read in full.

use borsh::BorshDeserialize;
use tidewater_protocol::codec;

use crate::Error;
use crate::record::{Extent, HEADER_BYTES, Key, Kind, Record};
use crate::record_file::{RecordFile, RecordWriter};

/// The list's body ends with the offset of its header, and the file ends there.
const POINTER_BYTES: usize = size_of::<u64>();

/// The segment that is being written.
pub(super) struct OpenSegment {
    pub writer: RecordWriter,
    /// Its records, oldest first.
    pub contents: Vec<(Key, Extent)>,
}

impl OpenSegment {
    pub fn new(writer: RecordWriter) -> Self {
        Self { writer, contents: Vec::new() }
    }

    /// All of its records must be synced. A full disk only makes the next start slower.
    pub fn close(mut self) -> Result<(), Error> {
        let mut body = codec::encode(&self.contents);
        let record_bytes = (HEADER_BYTES + body.len() + POINTER_BYTES)
            .next_multiple_of(self.writer.alignment_bytes());
        body.resize(record_bytes - HEADER_BYTES - POINTER_BYTES, 0);
        body.extend(self.writer.size_bytes().to_le_bytes());
        match self.writer.append(&[&Record::new(Key::numbered(Kind::Contents, 0), body)]) {
            Err(Error::Full) => Ok(()),
            appended => appended.and_then(|_| self.writer.finish()),
        }
    }
}

/// What a segment lists, unless it was never closed or its end cannot be read.
pub(super) fn read(file: &RecordFile) -> Option<Vec<(Key, Extent)>> {
    let end = file.size_bytes().ok()?;
    let pointer = file.read_uncached(end.checked_sub(POINTER_BYTES as u64)?, POINTER_BYTES as u64);
    let offset = u64::from_le_bytes(*pointer.ok()?.first_chunk()?);
    // Any other record may end in bytes that point far back, so the header is looked at first.
    let header = file.read_uncached(Some(offset).filter(|&it| it < end)?, HEADER_BYTES as u64);
    let header = file.seal().decode_header(&header.ok()?, offset)?;
    if header.key.kind != Kind::Contents || offset + header.stride_bytes() != end {
        return None;
    }
    let bytes = file.read_uncached(offset, end - offset).ok()?;
    Vec::deserialize(&mut file.seal().checked_body(&header, &bytes)?).ok()
}
