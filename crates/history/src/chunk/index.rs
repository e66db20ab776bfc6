//! Sorted rows of one size, which can be searched in a few reads.
//!
//! After the rows comes a copy of every 128th, then of every 128th of those, and so on.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_protocol::codec;
use tidewater_storage::Error;

use crate::{PageWriter, Pages};

pub(super) const FAN_OUT: u64 = 128;

/// A value whose encoding always has one size.
pub(super) trait Row: BorshSerialize + BorshDeserialize {
    const SIZE_BYTES: u64;
}

macro_rules! row_sizes {
    ($($row:ty: $size_bytes:literal),*) => {
        $(impl Row for $row { const SIZE_BYTES: u64 = $size_bytes; })*
    };
}
pub(super) use row_sizes;

/// Reads some of the rows that begin at `offset`.
pub(super) fn read_rows<R: Row>(
    pages: &Pages,
    offset: u64,
    rows: Range<u64>,
) -> Result<Vec<R>, Error> {
    let bytes = read_bytes::<R>(pages, offset, rows)?;
    let rows = bytes.chunks(R::SIZE_BYTES as usize).map(codec::decode);
    rows.collect::<Result<_, _>>().map_err(|_| pages.id().damaged_at(offset))
}

fn read_bytes<R: Row>(pages: &Pages, offset: u64, rows: Range<u64>) -> Result<Bytes, Error> {
    let at = |row: u64| offset.saturating_add(row.saturating_mul(R::SIZE_BYTES));
    pages.read(at(rows.start)..at(rows.end))
}

/// Where an index lies in its chunk.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Index {
    pub offset: u64,
    pub count: u32,
}

impl Index {
    pub fn write<R: Row>(out: &mut PageWriter, rows: Vec<R>) -> Self {
        let mut writer = IndexWriter::new(out);
        rows.into_iter().for_each(|row| writer.push(out, row));
        writer.finish(out)
    }

    /// The first row that `has_reached` holds for. It must hold for all after it too.
    pub fn first<R: Row>(
        self,
        pages: &Pages,
        has_reached: impl Fn(&R) -> bool,
    ) -> Result<Option<R>, Error> {
        let above = |it: &Range<u64>| Some(it.end..it.end + (it.end - it.start) / FAN_OUT);
        let levels = std::iter::successors(Some(0..u64::from(self.count)), above);
        let levels: Vec<_> = levels.take_while(|level| !level.is_empty()).collect();
        let (mut passed, mut found) = (0, None);
        for level in levels.into_iter().rev() {
            let start = level.end.min(level.start + passed * FAN_OUT);
            let bytes = read_bytes::<R>(pages, self.offset, start..level.end.min(start + FAN_OUT))?;
            let rows = Vec::from_iter(bytes.chunks(R::SIZE_BYTES as usize));
            let decode = |row: &&[u8]| {
                codec::decode::<R>(row).map_err(|_| pages.id().damaged_at(self.offset))
            };
            let before =
                rows.partition_point(|row| decode(row).is_ok_and(|row| !has_reached(&row)));
            (passed, found) =
                (passed * FAN_OUT + before as u64, rows.get(before).map(decode).transpose()?);
        }
        Ok(found)
    }
}

/// Writes an index a row at a time. Nothing else may be written meanwhile.
pub(super) struct IndexWriter<R> {
    index: Index,
    above: Vec<R>,
}

impl<R: Row> IndexWriter<R> {
    pub fn new(out: &PageWriter) -> Self {
        Self { index: Index { offset: out.offset(), count: 0 }, above: Vec::new() }
    }

    pub fn push(&mut self, out: &mut PageWriter, row: R) {
        let written = out.encode(&row);
        assert_eq!(written.end - written.start, R::SIZE_BYTES, "rows have one size");
        self.index.count += 1;
        if u64::from(self.index.count).is_multiple_of(FAN_OUT) {
            self.above.push(row);
        }
    }

    pub fn finish(self, out: &mut PageWriter) -> Index {
        if !self.above.is_empty() {
            Index::write(out, self.above);
        }
        self.index
    }
}
