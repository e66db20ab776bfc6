//! Reading and appending the records of one file.

use std::sync::Arc;

use crate::Error;
use crate::disk::{Buffer, File, SECTOR_BYTES, WRITE_BYTES};
use crate::fuse::Fuse;
use crate::record::{Extent, HEADER_BYTES, Header, Record, Seal};
use crate::scan::Scan;

/// An open file of records. Cheap to clone.
#[derive(Clone)]
pub struct RecordFile {
    name: Arc<str>,
    seal: Seal,
    file: Arc<dyn File>,
    fuse: Fuse,
}

impl RecordFile {
    pub fn new(name: &str, seal: Seal, file: Arc<dyn File>, fuse: Fuse) -> Self {
        Self { name: name.into(), seal, file, fuse }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn seal(&self) -> Seal {
        self.seal
    }

    pub fn size_bytes(&self) -> Result<u64, Error> {
        self.file.size_bytes().map_err(|error| Error::reading(&self.name, 0, &error))
    }

    /// The record at `extent`, checked.
    pub fn read(&self, extent: Extent) -> Result<Record, Error> {
        let bytes = self.read_bytes(extent.offset, extent.size_bytes.into())?;
        Record::decode(self.seal, extent.offset, bytes)
            .ok_or_else(|| Error::damaged(&self.name, extent.offset))
    }

    /// Bytes as they are, unchecked.
    pub fn read_bytes(&self, offset: u64, size_bytes: u64) -> Result<Vec<u8>, Error> {
        let mut bytes = vec![0; size_bytes as usize];
        let outcome = self.file.read_at(offset, &mut bytes);
        outcome.map(|()| bytes).map_err(|error| Error::reading(&self.name, offset, &error))
    }

    /// The same, from the device itself.
    pub fn read_uncached(&self, offset: u64, size_bytes: u64) -> Result<Buffer, Error> {
        let mut bytes = Buffer::unfilled(size_bytes as usize);
        let outcome = self.file.read_at_uncached(offset, &mut bytes);
        outcome.map(|()| bytes).map_err(|error| Error::reading(&self.name, offset, &error))
    }

    /// The whole file, with zeros in place of the sectors that fail a second read too.
    pub fn read_all_but_bad_sectors(&self) -> Result<Buffer, Error> {
        self.read_start_but_bad_sectors(u64::MAX)
    }

    /// The same, but only up to `end`.
    pub fn read_start_but_bad_sectors(&self, end: u64) -> Result<Buffer, Error> {
        let (mut bytes, _) = self.read_around_bad_sectors(end)?;
        bytes.truncate(end.try_into().unwrap_or(usize::MAX));
        Ok(bytes)
    }

    /// Also says where the last bad sector ends, or 0.
    fn read_around_bad_sectors(&self, end: u64) -> Result<(Buffer, u64), Error> {
        let size_bytes = self
            .size_bytes()?
            .min(end.checked_next_multiple_of(SECTOR_BYTES as u64).unwrap_or(end));
        match self.read_uncached(0, size_bytes) {
            Err(Error::Damaged { .. }) => {}
            outcome => return Ok((outcome?, 0)),
        }
        let (mut bytes, mut bad_until) = (Buffer::unfilled(size_bytes as usize), 0);
        bytes.fill(0);
        for (offset, sector) in (0..).step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES)) {
            match self.read_uncached(offset, sector.len() as u64) {
                Ok(read) => sector.copy_from_slice(&read),
                Err(Error::Damaged { .. }) => bad_until = offset + sector.len() as u64,
                Err(error) => return Err(error),
            }
        }
        Ok((bytes, bad_until))
    }

    /// For the file that was last written to: all of it but a torn write.
    ///
    /// A sector that cannot be read looks like a tear, but may hold what was synced, and may be
    /// readable again. So it is left in place, as damage.
    pub fn read_up_to_a_tear(&self) -> Result<Buffer, Error> {
        let (mut bytes, bad_until) = self.read_around_bad_sectors(u64::MAX)?;
        let tear = Scan::tear_in(self.seal, &bytes);
        bytes.truncate(tear.filter(|&tear| tear >= bad_until).map_or(usize::MAX, |it| it as usize));
        Ok(bytes)
    }

    /// Cuts the file to `size_bytes` and makes what is left durable. A start does that to an
    /// untorn file too: after a kill it may be in the page cache alone.
    pub fn cut(&self, size_bytes: u64) -> Result<(), Error> {
        self.fuse.insist("truncate", &self.name, || self.file.truncate(size_bytes))?;
        self.sync()
    }

    /// Gives back the space of a record's body. Its header stays, so scans can step over it.
    pub fn discard_body(&self, extent: Extent) -> Result<(), Error> {
        let body = extent.offset + HEADER_BYTES as u64..extent.end();
        self.fuse.write("discard from", &self.name, || self.file.discard(body))
    }

    pub fn sync(&self) -> Result<(), Error> {
        self.fuse.insist("sync", &self.name, || self.file.sync())
    }
}

/// The one writer of a new file.
pub struct RecordWriter {
    file: RecordFile,
    size_bytes: u64,
    synced_bytes: u64,
}

impl RecordWriter {
    pub fn new(file: RecordFile) -> Self {
        Self { file, size_bytes: 0, synced_bytes: 0 }
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// What [`Self::append`] pads to a multiple of.
    pub fn alignment_bytes(&self) -> usize {
        self.file.file.alignment_bytes()
    }

    /// Appends all of `records`, or on a full disk none of them.
    ///
    /// The write is padded to the disk's alignment, so no later one touches its blocks: a torn
    /// write cannot harm what was synced before it.
    pub fn append(&mut self, records: &[&Record]) -> Result<Vec<Extent>, Error> {
        self.append_aligned(records, self.alignment_bytes())
    }

    /// The same, but padded to a multiple of `alignment_bytes`.
    pub fn append_aligned(
        &mut self,
        records: &[&Record],
        alignment_bytes: usize,
    ) -> Result<Vec<Extent>, Error> {
        match self.write(records, alignment_bytes) {
            Err(Error::Full) => self.file.cut(self.size_bytes).and(Err(Error::Full)),
            outcome => outcome,
        }
    }

    /// Syncs for the last time. If the file has had an earlier use, what is left of that goes.
    pub fn finish(self) -> Result<(), Error> {
        self.file.cut(self.size_bytes)
    }

    pub fn sync(&mut self) -> Result<(), Error> {
        self.file.sync()?;
        self.synced_bytes = self.size_bytes;
        Ok(())
    }

    fn write(&mut self, records: &[&Record], alignment_bytes: usize) -> Result<Vec<Extent>, Error> {
        let RecordFile { name, file, fuse, .. } = &self.file;
        let append = |bytes: &[u8]| fuse.write("append to", name, || file.append(bytes));
        let unpadded: usize = records.iter().map(|record| record.size_bytes()).sum();
        let padded = unpadded.next_multiple_of(alignment_bytes);
        let mut bytes = Buffer::for_one_write(padded.min(WRITE_BYTES));
        let (mut extents, mut offset) = (Vec::with_capacity(records.len()), self.size_bytes);
        for (index, record) in records.iter().enumerate() {
            let padding_bytes = if index + 1 == records.len() { padded - unpadded } else { 0 };
            let whole_bytes = bytes.len() / alignment_bytes * alignment_bytes;
            if whole_bytes > 0 && bytes.len() + record.size_bytes() > WRITE_BYTES {
                append(&bytes[..whole_bytes])?;
                bytes.copy_within(whole_bytes.., 0);
                bytes.truncate(bytes.len() - whole_bytes);
            }
            offset = extents.push_mut(self.encode(record, offset, padding_bytes, &mut bytes)).end();
        }
        bytes.extend_from_slice(&vec![0; padded - unpadded]);
        append(&bytes)?;
        self.size_bytes += padded as u64;
        Ok(extents)
    }

    /// Adds a record to `bytes`, as it will lie at `offset` of the file.
    fn encode(
        &self,
        record: &Record,
        offset: u64,
        padding_bytes: usize,
        bytes: &mut Buffer,
    ) -> Extent {
        let (seal, start) = (self.file.seal, bytes.len());
        for part in [&[0; HEADER_BYTES], &record.body[..], &record.bulk[..]] {
            bytes.extend_from_slice(part);
        }
        let (header_place, body) = bytes[start..].split_at_mut(HEADER_BYTES);
        let header = Header {
            follows_sync: offset == self.synced_bytes,
            padding_bytes: padding_bytes.try_into().expect("alignment is at most 64 KiB"),
            ..Header::of(seal, record.key, body)
        };
        header_place.copy_from_slice(&seal.encode_header(&header, offset));
        Extent::of(&header, offset)
    }
}
