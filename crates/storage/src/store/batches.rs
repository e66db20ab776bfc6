//! Batches, by digest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use borsh::BorshDeserialize;
use rayon::prelude::*;
use tidewater_protocol::{Batch, BatchDigest, BatchHeader, Block, Height, Timestamp};

use super::Store;
use super::chain::intact;
use crate::Error;
use crate::record::{Key, Kind, Location, Record};

/// A batch's header is at the start of its record, and is shorter than this.
const HEADER_PREFIX_BYTES: u32 = 128;

/// So many headers are read by one thread. Those that need the disk lie together, at the end.
const HEADERS_AT_ONCE: usize = 32;

/// The stored batches that no executed block names.
#[derive(Debug, Default)]
pub struct Uncommitted {
    /// In the order of their expiry.
    pub headers: Vec<BatchHeader>,
    /// False if any is left out because it could not be read.
    pub is_complete: bool,
}

pub(super) fn key(digest: BatchDigest) -> Key {
    Key::numbered_with(Kind::Batch, digest.expiry().0, &digest.0)
}

pub(super) fn keys_in(block: &Block) -> impl Iterator<Item = Key> {
    block.batches().iter().map(|header| key(header.digest()))
}

impl Store {
    /// Makes `batches` durable, and all that is staged with them, in one sync.
    /// After [`Error::Full`] none of them is stored.
    pub fn write_batches(&self, batches: &[Batch]) -> Result<(), Error> {
        let size_bytes = batches.iter().map(|batch| batch.payload().len() as u64).sum();
        self.require_room_for_bulk(size_bytes)
            .inspect_err(|_| _ = self.refused_bytes.fetch_max(size_bytes, Ordering::Relaxed))?;
        let to_record = |batch: &Batch| Record {
            bulk: batch.payload().clone(),
            ..Record::new(key(batch.digest()), batch.encoding_before_payload())
        };
        self.log.write(&batches.iter().map(to_record).collect::<Vec<_>>())?;
        batches.iter().for_each(|batch| self.cache.add_written(batch));
        Ok(())
    }

    /// The batch, from the cache or the disk.
    pub fn batch(&self, digest: BatchDigest) -> Result<Option<Batch>, Error> {
        if let Some(batch) = self.cache.get(&digest) {
            return Ok(Some(batch));
        }
        Ok(self.read_batch(digest)?.inspect(|batch| self.cache.add_read(batch)))
    }

    /// Says that a chunk has the batch, so that the cache need not keep it for long.
    pub fn on_chunked(&self, digest: BatchDigest) {
        self.cache.spend(&digest);
    }

    fn read_batch(&self, digest: BatchDigest) -> Result<Option<Batch>, Error> {
        let Some(record) = self.log.get(key(digest))? else { return Ok(None) };
        let batch = Batch::read_in_place(&Arc::unwrap_or_clone(record).body.into());
        let batch = batch.filter(|batch| batch.digest() == digest);
        batch.map(Some).ok_or_else(|| Error::damaged(&format!("batch {digest}"), 0))
    }

    /// Whether the batch was stored. Only reading it shows whether it is still intact.
    pub fn has_batch(&self, digest: BatchDigest) -> Result<bool, Error> {
        Ok(self.log.locate(key(digest)).is_some())
    }

    /// Whether the batch was stored and its header can be read.
    pub fn can_reach_batch(&self, digest: BatchDigest) -> Result<bool, Error> {
        let Some(location) = self.log.locate(key(digest)) else { return Ok(false) };
        Ok(intact(self.header_at(key(digest), location))?.is_some())
    }

    /// Gives up a batch that has expired uncommitted. It is gone, and its space comes back,
    /// only once the commits that were put before this call are durable too.
    pub fn release(&self, digest: BatchDigest) -> Result<(), Error> {
        self.cache.remove(&digest);
        if self.log.locate(key(digest)).is_none() {
            return Ok(());
        }
        self.log.stage(Record::new(Key { kind: Kind::Release, ..key(digest) }, Vec::new()))
    }

    /// The stored batches that are in force at `time` or later and that `recent` does not name.
    /// `recent` are the last executed blocks, oldest first.
    ///
    /// A batch that an earlier block could have named is left out: to forget an uncommitted batch
    /// only wastes its space, while to release a committed one loses data.
    pub fn uncommitted_batches(
        &self,
        recent: &[Arc<Block>],
        time: Timestamp,
    ) -> Result<Uncommitted, Error> {
        self.unexecuted_batches(recent, std::iter::empty(), time)
    }

    /// The same for a start. A header that one of the `later` blocks holds is not read again, so a
    /// backlog costs no read for each of its batches.
    pub fn unexecuted_batches<'a>(
        &self,
        recent: &[Arc<Block>],
        later: impl Iterator<Item = &'a Arc<Block>>,
        time: Timestamp,
    ) -> Result<Uncommitted, Error> {
        let named = later.flat_map(|block| block.batches());
        let known = BTreeMap::from_iter(named.map(|header| (key(header.digest()), header)));
        let committed: BTreeSet<Key> = recent.iter().flat_map(|block| keys_in(block)).collect();
        let oldest = recent.first().filter(|block| block.height() > Height(1));
        let complete_from = oldest.map_or(Timestamp(0), |block| block.timestamp());
        let in_force = Key::numbered(Kind::Batch, time.0)..=Key::last_of(Kind::Batch);
        let mut found = Uncommitted { headers: Vec::new(), is_complete: true };
        let mut stored = self.log.locate_all(in_force);
        stored.retain(|(key, _)| !committed.contains(key));
        let read = |&(key, location): &(Key, Location)| match known.get(&key) {
            Some(&&header) => Ok(Some(header)),
            None => self.header_at(key, location),
        };
        let read_all = || stored.par_iter().with_max_len(HEADERS_AT_ONCE).map(read).collect();
        for header in self.options().on_start_threads::<Vec<_>>(read_all) {
            let header = match header {
                Err(error) if !error.is_fatal() => None,
                read => read?,
            };
            found.is_complete &= header.is_some();
            found.headers.extend(header.filter(|header| header.not_before >= complete_from));
        }
        Ok(found)
    }

    /// Reads a batch's header without its payload. The digest in the key stands in for the
    /// record's checksum. `None` if it has changed.
    fn header_at(&self, listed: Key, location: Location) -> Result<Option<BatchHeader>, Error> {
        let prefix = self.log.read_unchecked_prefix(location, HEADER_PREFIX_BYTES)?;
        let header = BatchHeader::deserialize(&mut &*prefix).ok();
        Ok(header.filter(|header| key(header.digest()) == listed))
    }
}
