//! The archive at a start and at a stop.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use tidewater_archive::{ArchiveConfig, PARALLEL_FILES};
use tidewater_history::{Archive, Archiver, History, Signposts, Work};
use tidewater_protocol::Committee;
use tidewater_replica::{take_up, take_up_all};
use tidewater_storage::{Error, Store};

use crate::NodeError;
use crate::setup::Identity;

/// A service manager waits 30 s for a stop.
const STOP_TIMEOUT: Duration = Duration::from_secs(25);
/// A stop gives up after this many failures, so that an archive that is down delays no restart.
const MOST_FAILURES: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Archiving {
    pub history: Arc<History>,
    pub archiver: Archiver,
    pub signposts: Signposts,
    archive: Arc<Archive>,
    /// Stopping the threads closes the other, to end their requests.
    for_the_stop: Arc<Archive>,
    store: Store,
    founders: Arc<Committee>,
}

impl Archiving {
    pub(crate) fn open(
        config: &ArchiveConfig,
        identity: &Identity,
        store: &Store,
    ) -> Result<Self, NodeError> {
        let (founders, identity) = (identity.founders.clone(), identity.of_folder());
        let connect = || -> Result<_, NodeError> {
            Ok(Arc::new(Archive::new(config.objects()?, identity, store.options().secret)))
        };
        let (archive, for_the_stop) = (connect()?, connect()?);
        let history = History::beside(store, Some(archive.clone()));
        // A converted folder has cuts before its first seal, and those may have left for the archive.
        let needs_marker = config.needs_marker || history.table().count() > 0;
        if store.newest_seal().is_none()
            && let Err(error) = (ArchiveConfig { needs_marker, ..config.clone() })
                .begin(&Archive::prefix_of(identity))
        {
            tracing::warn!(%error, "starting without the archive");
        }
        let archiver =
            Archiver::new(archive.clone(), history.clone(), store.clone(), config.local_bytes());
        let signposts = Signposts::new(archive.clone(), history.clone());
        Ok(Self {
            history,
            archiver,
            signposts,
            archive,
            for_the_stop,
            store: store.clone(),
            founders,
        })
    }

    pub(crate) fn take_up_all(&self) -> Result<(), Error> {
        take_up_all(&self.store, self.history.table(), &self.archive, self.founders.clone())
    }

    /// An archive that is down must not keep a validator from its peers.
    pub(crate) fn taken_up(self) -> Result<Arc<Self>, Error> {
        match take_up(&self.store, self.history.table(), &self.archive, self.founders.clone()) {
            Err(error) if !error.is_fatal() => {
                tracing::error!(%error, "cannot rebuild from the archive; the next start tries again");
            }
            outcome => outcome?,
        }
        Ok(Arc::new(self))
    }

    /// Ends the requests that threads are waiting for.
    pub(crate) fn interrupt(&self) {
        self.archive.close();
    }

    /// Adds all that the archive lacks (A1). Every other thread must have ended.
    pub(crate) fn finish(&self) {
        let Self { for_the_stop: archive, history, store, .. } = self;
        let archiver = Archiver::for_a_stop(archive.clone(), history.clone(), store.clone());
        let (began, failures) = (Instant::now(), AtomicUsize::new(0));
        let work = || {
            while archiver.is_behind() && failures.load(Relaxed) < MOST_FAILURES {
                match archiver.step(began.elapsed()) {
                    Ok(Work::None) => thread::sleep(POLL_INTERVAL),
                    Ok(_) => {}
                    Err(error) => {
                        failures.fetch_add(1, Relaxed);
                        tracing::warn!(%error, "cannot archive");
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
            _ = all_ended.recv_timeout(STOP_TIMEOUT);
            failures.store(MOST_FAILURES, Relaxed);
            archive.close();
        });
        if archiver.is_behind() {
            tracing::error!("the archive lacks the newest history, so keep this data folder");
        }
    }
}
