//! The archive at a start and at a stop.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_archive::{ArchiveConfig, PARALLEL_FILES, Patience};
use tidewater_history::{Archive, Archiver, History, Signposts, Work};
use tidewater_protocol::{Committee, Height};
use tidewater_replica::{Loader, Replica, Undone, take_up, take_up_all};
use tidewater_scheduler::{Pace, Strain};
use tidewater_storage::disk::Objects;
use tidewater_storage::{Error, Store};

use crate::NodeError;
use crate::identity::{Identity, OpeningFile};

/// A service manager waits 30 s for a stop.
const STOP_TIMEOUT: Duration = Duration::from_secs(25);
/// A stop gives up after this many failures, so that an archive that is down delays no restart.
const MOST_FAILURES: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long a start waits for the archive, in all, before it turns to its peers.
const START_PATIENCE: Duration = Duration::from_secs(1);
/// The same for a rebuild, which takes a hundred requests or more.
const REBUILD_PATIENCE: Duration = Duration::from_secs(10);
/// About four million transfers. A join from peers is quicker than a longer replay.
const LONGEST_REPLAY_BYTES: u64 = 2 << 30;

pub(crate) struct Archiving {
    pub history: Arc<History>,
    pub archiver: Archiver,
    pub signposts: Signposts,
    /// Holds the archiver and the chunker back.
    pub strain: Strain,
    pub objects: Arc<dyn Objects>,
    archive: Arc<Archive>,
    patience: Arc<Patience>,
    /// Stopping the threads closes the other, to end their requests.
    for_the_stop: Arc<Archive>,
    store: Store,
    founders: Arc<Committee>,
    /// Why the start could not take up all that the archive holds.
    failed_rebuild: OnceLock<String>,
    /// When to look for the marker next. The thread that looks holds the lock.
    marker_due_at: Mutex<Duration>,
}

impl Archiving {
    /// Also begins the archive, if the data folder has no history yet.
    pub(crate) fn open(
        config: &ArchiveConfig,
        identity: &Identity,
        store: &Store,
    ) -> Result<Self, NodeError> {
        let archiving = Self::as_it_is(config, identity, store)?;
        // A converted folder has cuts before its first seal, and those may have left for the archive.
        let needs_marker = config.needs_marker || archiving.history.table().count() > 0;
        if store.newest_seal().is_none()
            && let Err(error) = (ArchiveConfig { needs_marker, ..config.clone() })
                .begin(&Archive::prefix_of(identity.of_folder()))
        {
            tracing::warn!(%error, "starting without the archive");
        }
        Ok(archiving)
    }

    /// For a validator that is about to run. Until it has [recovered](Self::recover), an archive that
    /// is slow soon counts as one that is down, if peers may help.
    pub(crate) fn for_a_start(
        config: &ArchiveConfig,
        identity: &Identity,
        store: &Store,
    ) -> Result<Arc<Self>, NodeError> {
        let archiving = Self::open(config, identity, store)?;
        if Replica::may_turn_to_peers(store, &identity.founders) {
            archiving.patience.limit(if is_rebuild(store) {
                REBUILD_PATIENCE
            } else {
                START_PATIENCE
            });
        }
        Ok(Arc::new(archiving))
    }

    /// Takes up all that the archive holds, and fails if it may hold more than that.
    pub(crate) fn exhausted(
        config: &ArchiveConfig,
        identity: &Identity,
        store: &Store,
    ) -> Result<Self, NodeError> {
        // A bare mount point, or a wrong location, must not pass for an empty archive.
        let open = if config.needs_marker { Self::as_it_is } else { Self::open };
        let archiving = open(config, identity, store)?;
        let Self { archive, history, founders, .. } = &archiving;
        if !archive.is_used()? && store.votes()?.is_empty() && store.last_commit()?.is_none() {
            return Err(NodeError::UnusedArchive(config.location.clone()));
        }
        let undone = identity.undone(None);
        let spoiled = take_up_all(store, history.table(), archive, founders.clone(), undone)?;
        if !spoiled.is_empty() {
            return Err(NodeError::SpoiledArchive(spoiled));
        }
        // Any start uses the archive, so only a block shows that this is no second history from genesis.
        let has_history = history.table().count() > 0
            || store.first_block_from(Height(1)).is_some()
            || !store.votes()?.is_empty();
        if config.needs_marker && !has_history {
            return Err(NodeError::NoHistory);
        }
        Ok(archiving)
    }

    fn as_it_is(
        config: &ArchiveConfig,
        identity: &Identity,
        store: &Store,
    ) -> Result<Self, NodeError> {
        let (founders, identity) = (identity.founders.clone(), identity.of_folder());
        let connect = |objects| {
            Arc::new(Archive::new(objects, identity, store.options().secret).beside(store))
        };
        let patience = Arc::<Patience>::default();
        let objects = config.objects_with(patience.clone())?;
        let (archive, for_the_stop) = (connect(objects.clone()), connect(config.objects()?));
        let history = History::beside(store, Some(archive.clone()));
        let strain = Strain::default();
        let archiver =
            Archiver::new(archive.clone(), history.clone(), store.clone(), config.local_bytes())
                .at_pace(Pace::new(strain.clone()));
        let signposts = Signposts::new(archive.clone(), history.clone());
        Ok(Self {
            history,
            archiver,
            signposts,
            strain,
            objects,
            archive,
            patience,
            for_the_stop,
            store: store.clone(),
            founders,
            failed_rebuild: OnceLock::new(),
            marker_due_at: Mutex::default(),
        })
    }

    /// An archive that is down or slow must not keep a validator from its peers.
    pub(crate) fn recover(
        &self,
        identity: &Identity,
        opening: &OpeningFile,
        undone: Option<Undone>,
        may_load_later: bool,
    ) -> Result<(Replica, Option<Loader>), Error> {
        let (store, history, founders) =
            (self.store.clone(), self.history.clone(), self.founders.clone());
        match take_up(&store, history.table(), &self.archive, founders.clone(), undone) {
            Err(error) if !error.is_fatal() => {
                tracing::error!(%error, "cannot rebuild from the archive yet, so peers are asked first");
                _ = self.failed_rebuild.set(error.to_string());
            }
            spoiled => {
                if let Some(name) = spoiled?.first() {
                    _ = self.failed_rebuild.set(format!("{name} is spoiled"));
                }
            }
        }
        let longest = Some(LONGEST_REPLAY_BYTES);
        let (replica, loader) = if may_load_later && self.failed_rebuild.get().is_none() {
            Replica::open_to_vote(store, history, founders, opening, longest)?
        } else {
            (Replica::open_among_peers(store, history, founders, opening, longest)?, None)
        };
        undone.into_iter().for_each(|it| replica.keeper.keep_out(it));
        if self.patience.lift() {
            tracing::warn!("the archive is slow, so peers are asked first");
            replica.keeper.on_archive_passed_over();
        }
        replica
            .reader
            .set_link_keys(identity.keyring.scan().iter().map(|it| it.link_key()).collect());
        Ok((replica, loader))
    }

    /// Fails once in each `interval` while the archive lacks its marker. A first start fills a bare
    /// mount point as it would the archive, so no copy fails there.
    pub(crate) fn require_marker_every(
        &self,
        interval: Duration,
        now: Duration,
    ) -> Result<(), Error> {
        let Some(mut due_at) = self.marker_due_at.try_lock().filter(|it| **it <= now) else {
            return Ok(());
        };
        *due_at = now + interval;
        self.archive.pinned().map(drop)
    }

    /// Ends the requests that threads are waiting for.
    pub(crate) fn interrupt(&self) {
        self.archive.close();
        self.archiver.hurry();
    }

    /// Adds all that the archive lacks (A1). Every other thread must have ended.
    ///
    /// A folder without the marker gets its copies too, but may be a bare mount point. And unless the
    /// validator `has_rejoined`, peers have not made up for a rebuild that failed.
    pub(crate) fn finish(&self, has_rejoined: bool) -> Result<(), NodeError> {
        let began = Instant::now();
        let marked = self.for_the_stop.pinned().map(Arc::new);
        self.fill(marked.as_ref().unwrap_or(&self.for_the_stop), began)?;
        let failure = self.failed_rebuild.get().filter(|_| !has_rejoined);
        let failure = failure.map(|it| format!("the rebuild at the start has failed: {it}"));
        let doubt = marked.err().map(|it| it.to_string()).or(failure);
        doubt.map_or(Ok(()), |it| Err(NodeError::Unarchived(it)))
    }

    /// Makes the archive end where the data folder does, whose blocks after `last` have been dropped.
    pub(crate) fn end_at(&self, last: Height) -> Result<(), NodeError> {
        // The network goes on from the data folder. Older history may be coded, or be lacking here too.
        if let Err(error) = self.finish(true) {
            tracing::warn!(%error, "going on, although the archive could not rebuild the data folder");
        }
        self.store.commit_proof(last)?.iter().try_for_each(|it| self.archive.end_anchors_at(it))?;
        Ok(self.archive.empty_endings_after(self.store.epoch(), last)?)
    }

    fn fill(&self, archive: &Arc<Archive>, began: Instant) -> Result<(), NodeError> {
        let Self { history, store, .. } = self;
        let archiver = Archiver::for_a_stop(archive.clone(), history.clone(), store.clone());
        let (failures, reason) = (AtomicUsize::new(0), OnceLock::new());
        let work = || {
            while archiver.is_behind() && failures.load(Relaxed) < MOST_FAILURES {
                match archiver.step(began.elapsed()) {
                    Ok(Work::None) => thread::sleep(POLL_INTERVAL),
                    Ok(_) => {}
                    Err(error) => {
                        failures.fetch_add(1, Relaxed);
                        tracing::warn!(%error, "cannot archive");
                        _ = reason.set(error.to_string());
                    }
                }
            }
        };
        let (working, all_ended) = mpsc::sync_channel::<()>(0);
        thread::scope(|scope| {
            for working in vec![working; PARALLEL_FILES] {
                scope.spawn(|| {
                    work();
                    drop(working);
                });
            }
            _ = all_ended.recv_timeout(STOP_TIMEOUT.saturating_sub(began.elapsed()));
            _ = reason.set(format!("it took longer than {} s", STOP_TIMEOUT.as_secs()));
            failures.store(MOST_FAILURES, Relaxed);
            archive.close();
        });
        match reason.into_inner() {
            Some(reason) if archiver.is_behind() => Err(NodeError::Unarchived(reason)),
            _ => Ok(()),
        }
    }
}

/// Every start takes up the archive until the data folder has a vote.
fn is_rebuild(store: &Store) -> bool {
    store.votes().is_ok_and(|it| it.is_empty())
}
