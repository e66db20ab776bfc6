//! Gathering the pieces of an object into parts of one size, without a copy.

use std::io;

use bytes::Bytes;
use object_store::PutPayload;
use tidewater_storage::disk::Pieces;

use crate::PART_BYTES;

pub struct Parts<'a> {
    source: Pieces<'a>,
    /// What the last part has left of its last piece.
    rest: Bytes,
}

impl<'a> Parts<'a> {
    pub fn of(source: Pieces<'a>) -> Self {
        Self { source, rest: Bytes::new() }
    }

    /// The next part, which is short only at the object's end.
    pub fn take(&mut self) -> io::Result<PutPayload> {
        let (mut pieces, mut lacking_bytes) = (Vec::new(), PART_BYTES);
        while lacking_bytes > 0 {
            if self.rest.is_empty() {
                let Some(piece) = self.source.next() else { break };
                self.rest = piece?;
            }
            let piece = self.rest.split_to(lacking_bytes.min(self.rest.len()));
            lacking_bytes -= piece.len();
            pieces.push(piece);
        }
        Ok(pieces.into_iter().collect())
    }
}
