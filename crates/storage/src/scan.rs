//! Reading a log file from its start, and telling a torn tail from damage.
//!
//! A log has at most one write that is not yet synced. So a flaw that is followed by a record
//! written after a sync is damage, to be stepped over; a flaw that is not may be a torn write,
//! and the file ends there. What is kept of a torn write is thus always a prefix of it.
//!
//! Damage to the very last write looks like tearing. To the protocol that is a disk that has
//! gone back in time, which it has to survive anyway.

use crate::record::{Extent, Header, Seal};

/// A record whose header is sound.
#[derive(Debug)]
pub struct Found<'a> {
    pub header: Header,
    pub extent: Extent,
    /// `None` if the body fails its checksum, as it also does once it has been discarded.
    pub body: Option<&'a [u8]>,
}

/// What a file holds.
#[derive(Debug)]
pub struct Scan<'a> {
    pub records: Vec<Found<'a>>,
    /// Where each stretch starts in which not even a header could be read.
    pub gaps: Vec<u64>,
    /// Where the first flaw is that may be a torn write.
    pub tear: Option<u64>,
}

impl<'a> Scan<'a> {
    pub fn of(seal: Seal, bytes: &'a [u8]) -> Self {
        Self::unless(seal, bytes, |_, _| false)
    }

    /// Only the [tear](Self::tear). A file in the space of an older one has a long one, which need
    /// not be searched byte by byte: writes are padded, so they begin only at multiples of a power of
    /// two that is larger than any padding.
    pub fn tear_in(seal: Seal, bytes: &'a [u8]) -> Option<u64> {
        let is_last_write = |gap: u64, most_padding_bytes: u16| {
            let step = (u64::from(most_padding_bytes) + 1).next_power_of_two();
            let starts = (gap.next_multiple_of(step)..bytes.len() as u64).step_by(step as usize);
            let mut headers = starts.filter_map(|at| seal.decode_header(&bytes[at as usize..], at));
            step > 1 && !headers.any(|header| header.follows_sync)
        };
        Self::unless(seal, bytes, is_last_write).tear
    }

    /// Ends at the first gap that `is_end`, given its offset and the most padding before it.
    fn unless(seal: Seal, bytes: &'a [u8], is_end: impl Fn(u64, u16) -> bool) -> Self {
        let mut scan = Self { records: Vec::new(), gaps: Vec::new(), tear: None };
        let mut offset = 0;
        let (mut is_in_gap, mut most_padding_bytes) = (false, 0);
        while let Some(rest) = bytes.get(offset as usize..).filter(|rest| !rest.is_empty()) {
            let Some(header) = seal.decode_header(rest, offset) else {
                if !std::mem::replace(&mut is_in_gap, true) {
                    scan.gaps.push(offset);
                    scan.tear.get_or_insert(offset);
                    if is_end(offset, most_padding_bytes) {
                        break;
                    }
                }
                offset += 1;
                continue;
            };
            (is_in_gap, most_padding_bytes) = (false, most_padding_bytes.max(header.padding_bytes));
            let body = seal.checked_body(&header, rest);
            scan.push(Found { header, extent: Extent::of(&header, offset), body });
            offset += header.stride_bytes();
        }
        scan
    }

    fn push(&mut self, found: Found<'a>) {
        if found.header.follows_sync {
            self.tear = None;
        }
        if found.body.is_none() {
            self.tear.get_or_insert(found.extent.offset);
        }
        self.records.push(found);
    }
}
