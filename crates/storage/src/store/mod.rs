//! The typed face of the log.

mod batches;
mod cache;
mod chain;
mod checking;
mod checkpoints;
mod handovers;
mod seal;
mod trimming;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::BorshDeserialize;
use parking_lot::{Mutex, RwLock};
use tidewater_protocol::{CertifiedHandover, CertifiedSeal, codec};

pub use self::batches::Uncommitted;
use self::cache::BatchCache;
pub use self::chain::page_of;
pub use self::trimming::TrimPoint;
use crate::log::Log;
use crate::record::{Key, Kind, Record};
use crate::volume::Volume;
use crate::voting::VotesEnd;
use crate::{Disk, Error, Identity, Options, Recovery, VotingEntry, VotingHistory, VotingLog};

/// A disk is short of space when less than this many times its reserve is free.
const RESERVES_IN_PLENTY: u64 = 4;

/// Everything that a validator keeps. Clones are the same store, for use on any thread.
///
/// [`write_batches`](Self::write_batches) is durable when it returns. Every `put_` and
/// [`release`](Self::release) is *staged*: readable at once, and durable, in order, with the
/// next `write_batches`, [`sync`](Self::sync) or [`maintain`](Self::maintain). Staging syncs by
/// itself only when much is waiting; if that fails, the new record is not taken.
///
/// Putting something again replaces it, and heights may come in any order. A read never waits
/// for a sync.
#[derive(Clone)]
pub struct Store {
    identity: Identity,
    log: Arc<Log>,
    cache: Arc<BatchCache>,
    handovers: Arc<RwLock<Vec<CertifiedHandover>>>,
    seal: Arc<RwLock<Option<CertifiedSeal>>>,
    /// The last proof of a commit in each of the segments that were trimmed lately.
    trimmed_proofs: Arc<Mutex<BTreeMap<Key, Record>>>,
    /// Held while their files are mended, since two drafts of one file would clash.
    mending: Arc<Mutex<()>>,
    /// The size of the largest write of batches that was refused, until there has been room for it.
    refused_bytes: Arc<AtomicU64>,
    /// What batches must leave free beyond the reserve.
    cut_bytes: Arc<AtomicU64>,
    votes_end: VotesEnd,
    recovery: Recovery,
}

impl Store {
    /// Opens the store on `disk`, or starts one if the disk is unused.
    ///
    /// A disk with another identity or format is refused before anything on it is changed.
    pub fn open(disk: Arc<dyn Disk>, identity: Identity, options: Options) -> Result<Self, Error> {
        let key = identity.claim(disk.as_ref(), &options.secret)?;
        let cache = Arc::new(BatchCache::new(options.cache_bytes));
        let (log, recovery) = Log::open(Volume::new(disk, key), options)?;
        let handovers = Arc::new(RwLock::new(handovers::load(log.volume())?));
        let seal = Arc::new(RwLock::new(seal::load(&log)?));
        let (trimmed_proofs, mending, refused_bytes, cut_bytes, votes_end) = Default::default();
        Ok(Self {
            identity,
            log: Arc::new(log),
            cache,
            handovers,
            seal,
            trimmed_proofs,
            mending,
            refused_bytes,
            cut_bytes,
            votes_end,
            recovery,
        })
    }

    /// The folder that it is in.
    pub fn disk(&self) -> Arc<dyn Disk> {
        self.log.volume().disk()
    }

    /// What it was opened with.
    pub fn options(&self) -> &Options {
        self.log.options()
    }

    /// Replaces [`Options::cache_bytes`], and drops what no longer fits.
    pub fn resize_cache(&self, cache_bytes: usize) {
        self.cache.resize(cache_bytes);
    }

    /// What opening had to do.
    pub fn recovery(&self) -> Recovery {
        self.recovery
    }

    /// Opens the voting log, which must be done only once, and returns what it holds.
    pub fn open_voting_log(&self) -> Result<(VotingLog, VotingHistory), Error> {
        let file_bytes = self.log.options().voting_file_bytes;
        VotingLog::open(self.log.volume().clone(), file_bytes, self.votes_end.clone())
    }

    /// What the voting log holds now, oldest first.
    pub fn votes(&self) -> Result<Vec<VotingEntry>, Error> {
        Ok(self.voting_history()?.entries)
    }

    /// The same, with a count of what is damaged.
    pub fn voting_history(&self) -> Result<VotingHistory, Error> {
        VotingHistory::peek(self.log.volume(), &self.votes_end)
    }

    /// Saves the identity file again, unless both copies in it read back. Otherwise only a start reads it (W15).
    pub fn mend_identity(&self) -> Result<(), Error> {
        let _mending = self.mending.lock();
        self.identity.mend(self.disk().as_ref(), self.log.volume().key())
    }

    /// Makes all that is staged durable. After [`Error::Full`] it is still staged.
    pub fn sync(&self) -> Result<(), Error> {
        self.log.write(&[])
    }

    /// The same before a stop, so that the next start need read no segment.
    pub fn sync_for_a_stop(&self) -> Result<(), Error> {
        self.log.close_segment()
    }

    /// Syncs, and gives back the space of released batches. Call it a few times a second.
    pub fn maintain(&self) -> Result<(), Error> {
        // This is what makes room, so a full disk must not skip it.
        let synced = self.sync();
        self.reclaim().and(synced)
    }

    /// The same without the sync, so it never holds up a writer.
    pub fn reclaim(&self) -> Result<(), Error> {
        self.log.reclaim(self.most_spare_segments())
    }

    /// It rises with every sync that has something to write.
    pub fn durable_count(&self) -> u64 {
        self.log.durable_count()
    }

    /// Whether a seal has been put, and is not durable yet.
    pub fn has_staged_seal(&self) -> bool {
        self.log.has_staged(Kind::Seal)
    }

    /// The free space on the disk, the reserve included.
    pub fn available_bytes(&self) -> Result<u64, Error> {
        self.log.volume().available_bytes()
    }

    /// Whether any batch would be refused for lack of space, or some that were would be again.
    /// Smaller ones may still fit meanwhile.
    pub fn is_full(&self) -> bool {
        let forget_if_it_fits = |bytes| self.require_room_for_bulk(bytes).ok().map(|()| 0);
        self.refused_bytes
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, forget_if_it_fits)
            .is_err()
    }

    /// Whether the disk is close to full, so that whatever can go should go.
    pub fn is_short_of_space(&self) -> bool {
        self.spare_bytes() == 0 || self.is_full()
    }

    /// How much can be written before that. A disk that cannot be measured counts as empty.
    pub fn spare_bytes(&self) -> u64 {
        let plenty_bytes = self.options().reserve_bytes.saturating_mul(RESERVES_IN_PLENTY);
        self.available_bytes().unwrap_or(u64::MAX).saturating_sub(plenty_bytes)
    }

    /// The share of the cache that holds batches which no chunk has yet.
    pub fn cache_fill(&self) -> f64 {
        self.cache.fill()
    }

    /// Keeps batches from taking the room that the next cut needs.
    pub fn reserve_for_cut(&self, bytes: u64) {
        self.cut_bytes.store(bytes, Ordering::Relaxed);
    }

    /// Fails with [`Error::Full`] unless batches of this size would be taken.
    pub fn require_room_for_bulk(&self, bytes: u64) -> Result<(), Error> {
        self.log.volume().require_space(self.reserved_bytes().saturating_add(bytes))
    }

    /// What batches must leave free.
    pub fn reserved_bytes(&self) -> u64 {
        self.options().reserve_bytes.saturating_add(self.cut_bytes.load(Ordering::Relaxed))
    }
}

/// A body that passes its checksum and still does not decode is as good as damaged.
fn decode<T: BorshDeserialize>(record: &Record) -> Result<T, Error> {
    let Key { kind, name } = record.key;
    codec::decode(&record.body)
        .map_err(|_| Error::damaged(&format!("{kind:?} {}", hex::encode(name)), 0))
}
