//! A piece as it is stored: a record for each 16 rows, with the root, the path to it, and the pages.
//!
//! So one read serves any stripe, and a piece can be checked without the chunk or any peer.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use tidewater_protocol::Digest;
use tidewater_storage::Error;

use super::code::column_of;
use super::stripe::{PIECE_LEVELS, climb, node_over, row_levels};
use super::{PAGE, ROW_BYTES, Slice, Stripe};
use crate::pages::HASH_BYTES;
use crate::{FileId, GROUP_CUTS};

/// A check reads about 4 MB at a time.
const RECORDS_AT_ONCE: usize = 64;

/// A piece's name in a validator's archive.
pub fn name(chunk: FileId, piece: u8) -> String {
    format!("{}/{}", Object::folder(piece, chunk.number.0 / GROUP_CUTS), chunk.name())
}

/// The root under which all of a stored piece verifies, if there is one.
pub fn root_of(chunk: FileId, piece: u8, object: &[u8]) -> Option<Digest> {
    Object { chunk, piece }.check(in_memory(object)).ok()
}

pub(super) fn in_memory(object: &[u8]) -> impl Fn(Range<u64>) -> io::Result<Bytes> {
    move |range| {
        let [start, end] = [range.start, range.end].map(|it| object.len().min(it as usize));
        Ok(Bytes::copy_from_slice(&object[start..end]))
    }
}

/// One piece of one chunk.
#[derive(Clone, Copy)]
pub(crate) struct Object {
    pub chunk: FileId,
    pub piece: u8,
}

impl Object {
    pub const FOLDER: &str = "pieces";

    pub fn folder(piece: u8, group: u64) -> String {
        format!("{}/{piece:02}/{group:09}", Self::FOLDER)
    }

    /// The lowest 20 need no decoding.
    pub fn column(self) -> usize {
        column_of(self.chunk, self.piece)
    }

    pub(super) fn header_bytes(self) -> usize {
        (1 + row_levels(self.chunk) - Stripe::STORED_LEVEL + PIECE_LEVELS) as usize * HASH_BYTES
    }

    /// The last may be shorter.
    pub(super) fn record_bytes(self) -> usize {
        self.header_bytes() + (PAGE << Stripe::STORED_LEVEL)
    }

    pub fn size_bytes(self) -> u64 {
        let rows = self.chunk.size_bytes.div_ceil(ROW_BYTES);
        rows * PAGE as u64 + rows.div_ceil(1 << Stripe::STORED_LEVEL) * self.header_bytes() as u64
    }

    /// Reads all of it, and gives its root.
    pub fn check(self, read: impl Fn(Range<u64>) -> io::Result<Bytes>) -> Result<Digest, Error> {
        let mut root = None;
        for stripes in self.stored(0..self.chunk.size_bytes).chunks(RECORDS_AT_ONCE) {
            self.records(stripes, &mut root, &read)?;
        }
        root.ok_or_else(|| self.damaged_at(0))
    }

    /// Its part of a stripe.
    pub fn slice(
        self,
        stripe: Stripe,
        read: impl Fn(Range<u64>) -> io::Result<Bytes>,
    ) -> Result<Slice, Error> {
        if stripe.range().is_empty() {
            return Err(Error::Unavailable("the chunk has no such rows".into()));
        }
        let mut records = self.records(&self.stored(stripe.range()), &mut None, &read)?;
        let mut slice = records.remove(0);
        if let Some(skipped) = stripe.level.checked_sub(Stripe::STORED_LEVEL) {
            slice.path.drain(..skipped as usize * HASH_BYTES);
            records.iter().for_each(|it| slice.pages.extend_from_slice(&it.pages));
            return Ok(slice);
        }
        let (levels, parts) = (
            Stripe::STORED_LEVEL - stripe.level,
            Vec::from_iter(slice.pages.chunks(PAGE << stripe.level)),
        );
        let index = stripe.index as usize % (1 << levels);
        let (_, lower) =
            climb(parts.iter().map(|it| node_over(it, stripe.level)).collect(), levels, index);
        Ok(Slice { path: [lower, slice.path].concat(), pages: parts[index].to_vec(), ..slice })
    }

    fn stored(self, range: Range<u64>) -> Vec<Stripe> {
        Stripe::covering(self.chunk, Stripe::STORED_LEVEL, range).collect()
    }

    /// Consecutive records, which must all have one `root`.
    fn records(
        self,
        stripes: &[Stripe],
        root: &mut Option<Digest>,
        read: impl Fn(Range<u64>) -> io::Result<Bytes>,
    ) -> Result<Vec<Slice>, Error> {
        let start = u64::from(stripes[0].index) * self.record_bytes() as u64;
        let end = self.size_bytes().min(start + (stripes.len() * self.record_bytes()) as u64);
        let failed = |error| Error::reading(&name(self.chunk, self.piece), start, &error);
        let bytes = read(start..end).map_err(failed)?;
        let mut records = bytes.chunks(self.record_bytes());
        let parse = |&stripe: &Stripe| {
            let (header, pages) = records.next()?.split_at_checked(self.header_bytes())?;
            let (&own, path) = header.split_first_chunk()?;
            let slice = Slice {
                piece: self.piece,
                root: Digest(own),
                path: path.into(),
                pages: pages.into(),
            };
            (*root.get_or_insert(slice.root) == slice.root && slice.is_of(stripe)).then_some(slice)
        };
        stripes.iter().map(parse).collect::<Option<_>>().ok_or_else(|| self.damaged_at(start))
    }

    fn damaged_at(self, offset: u64) -> Error {
        Error::damaged(&name(self.chunk, self.piece), offset)
    }
}
