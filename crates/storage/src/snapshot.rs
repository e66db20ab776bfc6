//! Snapshot files: a list of opaque chunks that appears whole or not at all.
//!
//! Each chunk is a record, so it can be checked and served to a peer by itself. The file ends
//! with a record that lists their extents and, in its last eight bytes, its own offset.

use borsh::BorshDeserialize;

use crate::disk::WriteMode;
use crate::record::{Extent, Key, Kind, Record};
use crate::record_file::RecordFile;
use crate::volume::{Draft, Volume};
use crate::{Error, Store};

pub(crate) const FILE_PREFIX: &str = "snapshot-";

/// A snapshot is synced in steps of this size: one large flush would hold up the log's syncs.
const SYNC_STEP_BYTES: u64 = 2 << 20;

pub(crate) fn file_name(height: u64) -> String {
    format!("{FILE_PREFIX}{height:020}")
}

/// Writes one snapshot. Dropping it before [`finish`](Self::finish) leaves no trace.
pub struct SnapshotWriter {
    store: Store,
    draft: Draft,
    chunks: Vec<Extent>,
}

impl SnapshotWriter {
    pub(crate) fn new(store: Store, volume: &Volume, height: u64) -> Result<Self, Error> {
        let draft = volume.draft(&file_name(height), WriteMode::Buffered)?;
        Ok(Self { store, draft, chunks: Vec::new() })
    }

    /// Adds the next chunk.
    pub fn write_chunk(&mut self, chunk: Vec<u8>) -> Result<(), Error> {
        self.store.require_room_for_snapshot(chunk.len() as u64)?;
        let key = Key::numbered(Kind::SnapshotChunk, self.chunks.len() as u64);
        let writer = &mut self.draft.writer;
        self.chunks.extend(writer.append(&[&Record::new(key, chunk)])?);
        if writer.unsynced_bytes() >= SYNC_STEP_BYTES {
            writer.sync()?;
        }
        Ok(())
    }

    /// Publishes the snapshot, after syncing the log so that it is never ahead of that.
    pub fn finish(mut self) -> Result<(), Error> {
        let contents = (&self.chunks, self.draft.writer.size_bytes());
        let record = Record::encoding(Key::numbered(Kind::SnapshotContents, 0), &contents);
        self.draft.writer.append(&[&record])?;
        self.store.sync()?;
        self.draft.publish().map(drop)
    }
}

/// Reads one snapshot, even after it has been removed.
pub struct SnapshotReader {
    file: RecordFile,
    chunks: Vec<Extent>,
    contents: Extent,
}

impl SnapshotReader {
    pub(crate) fn open(file: RecordFile) -> Result<Self, Error> {
        let (record, extent) = file.read_last(Kind::SnapshotContents)?;
        let (chunks, _) = <(Vec<Extent>, u64)>::try_from_slice(&record.body)
            .map_err(|_| Error::damaged(file.name(), extent.offset))?;
        Ok(Self { file, chunks, contents: extent })
    }

    /// How many chunks there are.
    pub fn chunk_count(&self) -> usize {
        self.chunks.len()
    }

    /// The size of all chunks.
    pub fn size_bytes(&self) -> u64 {
        self.chunks.last().map_or(0, |last| last.end())
    }

    /// Reads every chunk past the cache, and the list of them.
    pub fn check(&self) -> Result<(), Error> {
        self.chunks.iter().chain([&self.contents]).try_for_each(|extent| {
            let bytes = self.file.read_uncached(extent.offset, extent.size_bytes.into())?;
            let record = Record::decode(self.file.seal(), extent.offset, bytes);
            record.map(drop).ok_or_else(|| Error::damaged(self.file.name(), extent.offset))
        })
    }

    /// The chunk at `index`, checked, or `None` past the last.
    pub fn chunk(&self, index: usize) -> Result<Option<Vec<u8>>, Error> {
        self.chunks.get(index).map(|extent| Ok(self.file.read(*extent)?.body)).transpose()
    }
}
