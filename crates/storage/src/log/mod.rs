//! The write log: recent records by key, whatever they hold.
//!
//! The newest record under a key is the one that counts, which is how damage is repaired. Records
//! become durable in the order in which they were handed in, so a crash leaves a prefix. The index is
//! only in memory, and a start makes it anew from the [`contents`] of the segments.
//!
//! Readers take no lock that is ever held across a write to the disk.

mod checking;
mod contents;
mod index;
mod reading;
mod recovery;
mod segments;
mod space;

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use self::contents::OpenSegment;
use self::index::Index;
pub use self::recovery::Recovery;
use self::segments::Segments;
use crate::record::{Extent, Kind, Location, Record};
use crate::record_file::RecordWriter;
use crate::volume::Volume;
use crate::{Error, Options};

/// Staging more than either of these syncs first, which bounds memory and the search of it.
const MAX_STAGED_RECORDS: usize = 1024;
const MAX_STAGED_BYTES: usize = 16 << 20;

pub struct Log {
    volume: Volume,
    options: Options,
    segments: Segments,
    /// Writes the open segment, which is only created when there is something to write.
    writer: Mutex<Option<OpenSegment>>,
    state: RwLock<State>,
}

/// What readers see. A record passes from `staged` to `index` in one step.
#[derive(Default)]
struct State {
    /// Handed in and not yet durable, oldest first.
    staged: Vec<Arc<Record>>,
    staged_bytes: usize,
    index: Index,
    /// The number of the segment that is being written, or will be.
    open_segment: u64,
}

impl Log {
    pub fn volume(&self) -> &Volume {
        &self.volume
    }

    pub fn options(&self) -> &Options {
        &self.options
    }

    /// Makes `record` readable now, and durable with the next write.
    pub fn stage(&self, record: Record) -> Result<(), Error> {
        if self.state.read().is_staging_full() {
            self.write(&[])?;
        }
        let mut state = self.state.write();
        state.staged_bytes += record.body.len();
        state.staged.push(Arc::new(record));
        Ok(())
    }

    /// Makes all that is staged durable, and then `records`, with one write and one sync.
    ///
    /// After [`Error::Full`] what was staged still is, and none of `records` is stored.
    pub fn write(&self, records: &[Record]) -> Result<(), Error> {
        self.append(records, false)
    }

    fn append(&self, records: &[Record], frees_space: bool) -> Result<(), Error> {
        let mut slot = self.writer.lock();
        let staged = self.state.read().staged.clone();
        let group: Vec<&Record> = staged.iter().map(Arc::as_ref).chain(records).collect();
        if group.is_empty() {
            return Ok(());
        }
        self.require_room(&group, frees_space)?;
        let OpenSegment { writer, contents } = match slot.take() {
            Some(segment) => slot.insert(segment),
            None => slot.insert(OpenSegment::new(self.create_open_segment()?)),
        };
        let extents = writer.append(&group)?;
        writer.sync()?;

        contents.extend(group.iter().map(|record| record.key).zip(extents.iter().copied()));
        self.state.write().publish(&group, extents, staged.len());
        let is_segment_full = writer.size_bytes() >= self.options.segment_bytes;
        if is_segment_full { self.close(&mut slot) } else { Ok(()) }
    }

    /// Makes all that is staged durable, and leaves no record for the next start to read.
    pub fn close_segment(&self) -> Result<(), Error> {
        self.write(&[])?;
        self.close(&mut self.writer.lock())
    }

    fn close(&self, slot: &mut Option<OpenSegment>) -> Result<(), Error> {
        let Some(segment) = slot.take() else { return Ok(()) };
        self.state.write().open_segment += 1;
        segment.close()
    }

    /// Releases and trimming are let into the votes' reserve, because they are how a disk gets room.
    fn require_room(&self, group: &[&Record], frees_space: bool) -> Result<(), Error> {
        let frees_space =
            frees_space || group.iter().any(|record| record.key.kind == Kind::Release);
        let reserve_bytes = self.options.reserve_bytes / if frees_space { 4 } else { 2 };
        let group_bytes: usize = group.iter().map(|record| record.size_bytes()).sum();
        self.volume.require_space(reserve_bytes + group_bytes as u64)
    }

    fn create_open_segment(&self) -> Result<RecordWriter, Error> {
        let number = self.state.read().open_segment;
        let writer = self.segments.create(number)?;
        self.state.write().index.add_segment(number);
        Ok(writer)
    }
}

impl State {
    fn is_staging_full(&self) -> bool {
        self.staged.len() >= MAX_STAGED_RECORDS || self.staged_bytes >= MAX_STAGED_BYTES
    }

    /// Indexes a group that has become durable, whose first `staged_count` records were staged.
    fn publish(&mut self, group: &[&Record], extents: Vec<Extent>, staged_count: usize) {
        let segment = self.open_segment;
        for (record, extent) in group.iter().zip(extents) {
            self.index.insert(record.key, Location { segment, extent });
        }
        let drained = self.staged.drain(..staged_count);
        self.staged_bytes -= drained.map(|record| record.body.len()).sum::<usize>();
    }
}
