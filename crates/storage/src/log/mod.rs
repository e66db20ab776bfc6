//! The segment log and its index: records by key, whatever they hold.
//!
//! A record is written once and never moves within its segment. The newest record under a key
//! is the one that counts, which is how damage is repaired. Records become durable in the order
//! in which they were handed in, so a crash leaves a prefix.
//!
//! Readers take no lock that is ever held across a write to the disk.

mod archiving;
mod moved;
mod moving;
mod noting;
mod read_ahead;
mod reading;
mod recovery;
mod segments;
mod stall;
mod stamp;
mod upkeep;
mod watermark;

use std::sync::Arc;

use borsh::BorshDeserialize;
use parking_lot::{Mutex, RwLock};

use self::archiving::Archiving;
use self::moved::Moved;
use self::moving::Moving;
use self::noting::Noted;
pub use self::recovery::Recovery;
use self::segments::Segments;
pub(crate) use self::segments::{FILE_PREFIX, file_name};
pub use self::stamp::Stamp;
use self::upkeep::Upkeep;
use self::watermark::{End, Watermark};
use crate::index::{ArchivedRuns, Entry, Index};
use crate::objects::Objects;
use crate::record::{Extent, Key, Kind, Location, Record};
use crate::record_file::RecordWriter;
use crate::volume::Volume;
use crate::{DamageNotes, Error, Options};

/// Staging more than either of these syncs first, which bounds memory and the search of it.
const MAX_STAGED_RECORDS: usize = 1024;
const MAX_STAGED_BYTES: usize = 16 << 20;

pub struct Log {
    volume: Volume,
    options: Options,
    segments: Segments,
    archived_runs: ArchivedRuns,
    archiving: Archiving,
    objects: Arc<Objects>,
    moving: Mutex<Moving>,
    moved: Moved,
    stamp: Stamp,
    /// Writes the open segment, which is only created when there is something to write.
    writer: Mutex<Option<RecordWriter>>,
    state: RwLock<State>,
    upkeep: Mutex<Upkeep>,
    damage: DamageNotes,
    noted: Noted,
    watermark: Watermark,
}

/// What readers see. A record passes from `staged` to `index` in one step.
struct State {
    /// Handed in and not yet durable, oldest first.
    staged: Vec<Arc<Record>>,
    staged_bytes: usize,
    index: Index,
    /// Batches whose release is durable and whose space is still to be given back.
    released: Vec<(Key, Location)>,
    /// Where the last synced write ends.
    end: End,
}

impl Log {
    pub fn volume(&self) -> &Volume {
        &self.volume
    }

    pub fn damage(&self) -> &DamageNotes {
        &self.damage
    }

    pub fn resize_read_ahead(&self, cache_bytes: usize) {
        self.segments.read_ahead.resize(cache_bytes);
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
        let mut slot = self.writer.lock();
        let staged = self.state.read().staged.clone();
        let group: Vec<&Record> = staged.iter().map(Arc::as_ref).chain(records).collect();
        if group.is_empty() {
            return Ok(());
        }
        self.require_room(&group)?;
        let writer = match slot.take() {
            Some(writer) => slot.insert(writer),
            None => slot.insert(self.create_open_segment()?),
        };
        let extents = writer.append(&group)?;
        writer.sync()?;

        let is_segment_full = writer.size_bytes() >= self.options.segment_bytes;
        let mut state = self.state.write();
        state.publish(&group, extents, staged.len());
        state.end = End { segment: state.index.open_segment(), size_bytes: writer.size_bytes() };
        if is_segment_full {
            state.index.close_segment();
            *slot = None;
        }
        Ok(())
    }

    /// Syncs, and makes sure that no start takes damage to what is there now for a torn write.
    pub fn raise_watermark(&self) -> Result<(), Error> {
        self.write(&[])?;
        // The old one may be all that says that the log has lost its end.
        self.damage.save()?;
        self.watermark.move_to(|| self.state.read().end)
    }

    /// Releases are let into the votes' reserve, because they are how a full disk gets room.
    fn require_room(&self, group: &[&Record]) -> Result<(), Error> {
        let frees_space = group.iter().any(|record| record.key.kind == Kind::Release);
        let reserve_bytes = self.options.reserve_bytes / if frees_space { 4 } else { 2 };
        let group_bytes: usize = group.iter().map(|record| record.size_bytes()).sum();
        self.volume.require_space(reserve_bytes + group_bytes as u64)
    }

    fn create_open_segment(&self) -> Result<RecordWriter, Error> {
        let number = self.state.read().index.open_segment();
        self.volume.create(&segments::file_name(number))
    }
}

impl State {
    fn is_staging_full(&self) -> bool {
        self.staged.len() >= MAX_STAGED_RECORDS || self.staged_bytes >= MAX_STAGED_BYTES
    }

    /// Indexes a group that has become durable, whose first `staged_count` records were staged.
    fn publish(&mut self, group: &[&Record], extents: Vec<Extent>, staged_count: usize) {
        let segment = self.index.open_segment();
        for (record, extent) in group.iter().zip(extents) {
            self.index.insert(Entry::for_record(record.key, Location { segment, extent }));
            self.released.extend(released_batch(record.key, &record.body));
        }
        let drained = self.staged.drain(..staged_count);
        self.staged_bytes -= drained.map(|record| record.body.len()).sum::<usize>();
    }
}

/// If the record is a release, the batch that it frees.
fn released_batch(key: Key, body: &[u8]) -> Option<(Key, Location)> {
    let location = (key.kind == Kind::Release).then(|| Location::try_from_slice(body).ok())??;
    Some((Key { kind: Kind::Batch, ..key }, location))
}
