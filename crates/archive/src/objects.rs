//! Blocking calls, with deadlines, to an asynchronous object store.

use std::error::Error;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryError};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use tidewater_storage::Archive;
use tidewater_storage::disk::create_folder;
use tokio::runtime::{Builder, Handle, Runtime};

/// For a whole segment, which only background work waits for.
pub const SEGMENT_TIMEOUT: Duration = Duration::from_secs(120);
/// For one record, which a client or a peer waits for.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);
/// For this long after a call has timed out, the others fail at once. Readers of old history
/// can then keep the validator's few reading threads waiting only a small part of the time.
const REST_AFTER_TIMEOUT: Duration = Duration::from_secs(8);
/// A store that refuses calls takes a while to do so, with the retries. So after a read of a record
/// has failed, the next ones fail at once for this many times as long as it took.
const REST_PER_FAILED_READ: u32 = 4;
/// A wait is counted in steps, so that a freeze of our own process uses up only one, and is not
/// taken for the store's silence.
const WAIT_STEP: Duration = Duration::from_millis(100);
/// What a file system without hard links says when it is asked for one.
const NO_LINKS: [Errno; 4] = [Errno::PERM, Errno::NOSYS, Errno::NOTSUP, Errno::OPNOTSUPP];

pub struct ObjectArchive {
    objects: Arc<dyn ObjectStore>,
    /// Where they are, if that is a folder.
    folder: Option<PathBuf>,
    /// Whether the store has turned out to know no put that only creates.
    always_replaces: Arc<AtomicBool>,
    driver: Mutex<Driver>,
    last_timeout: Mutex<Option<Instant>>,
    /// Until then, or until any call succeeds, no record is asked for.
    reads_rest_until: Mutex<Option<Instant>>,
}

/// What runs the calls. It is started on first use, because a young validator never needs it.
enum Driver {
    Unstarted,
    Running(Runtime),
    Closed,
}

impl ObjectArchive {
    pub fn new(objects: Arc<dyn ObjectStore>, folder: Option<PathBuf>) -> Self {
        let (always_replaces, last_timeout, reads_rest_until) = Default::default();
        let driver = Mutex::new(Driver::Unstarted);
        Self { objects, folder, always_replaces, driver, last_timeout, reads_rest_until }
    }

    fn runtime(&self) -> io::Result<Handle> {
        let mut driver = self.driver.lock();
        if matches!(*driver, Driver::Unstarted) {
            let mut builder = Builder::new_multi_thread();
            *driver = Driver::Running(
                builder.worker_threads(1).thread_name("archive-io").enable_all().build()?,
            );
        }
        if let Driver::Running(runtime) = &*driver {
            Ok(runtime.handle().clone())
        } else {
            Err(closed())
        }
    }

    fn wait_for<T: Send + 'static>(
        &self,
        timeout: Duration,
        call: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let timed_out = || io::Error::new(io::ErrorKind::TimedOut, "the archive does not answer");
        if self.last_timeout.lock().is_some_and(|at| at.elapsed() < REST_AFTER_TIMEOUT) {
            return Err(timed_out());
        }
        let (sender, receiver) = mpsc::sync_channel(1);
        let task = self.runtime()?.spawn(async move { sender.send(call.await).is_ok() });
        for _ in 0..timeout.as_millis() / WAIT_STEP.as_millis() {
            match receiver.recv_timeout(WAIT_STEP) {
                Ok(outcome) => {
                    self.reads_rest_until.lock().take_if(|_| outcome.is_ok());
                    return Ok(outcome?);
                }
                Err(RecvTimeoutError::Disconnected) => return Err(closed()),
                Err(RecvTimeoutError::Timeout) => {}
            }
        }
        task.abort();
        *self.last_timeout.lock() = Some(Instant::now());
        Err(timed_out())
    }
}

fn closed() -> io::Error {
    io::Error::other("the archive has been closed")
}

/// Whether the store says that it has no put that only creates. An error that may pass never counts.
fn is_unsupported(error: &object_store::Error) -> bool {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    matches!(error, object_store::Error::NotImplemented { .. })
        || causes.any(|cause| {
            let status = cause.downcast_ref().and_then(RetryError::status);
            let errno = cause.downcast_ref().and_then(Errno::from_io_error);
            status.is_some_and(|it| it.as_u16() == 501)
                || errno.is_some_and(|it| NO_LINKS.contains(&it))
        })
}

/// `None` if it is absent. An open folder stays on its file system, whatever is mounted meanwhile,
/// so the witness and the object are looked for in the same one.
fn read_beside(folder: &File, name: &str, witness: &str) -> io::Result<Option<Vec<u8>>> {
    let open = |name: &str| {
        rustix::fs::openat(folder, name, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())
    };
    let object = open(name);
    open(witness).map_err(|error| io::Error::other(format!("cannot open {witness}: {error}")))?;
    if object.as_ref().is_err_and(|&error| error == Errno::NOENT) {
        return Ok(None);
    }
    let mut bytes = Vec::new();
    File::from(object?).read_to_end(&mut bytes)?;
    Ok(Some(bytes))
}

impl Archive for ObjectArchive {
    fn put(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let (objects, path) = (self.objects.clone(), Path::from(name));
        self.wait_for(
            SEGMENT_TIMEOUT,
            async move { objects.put(&path, bytes.into()).await.map(drop) },
        )
    }

    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        if self.always_replaces.load(Ordering::Relaxed) {
            return self.put(name, bytes);
        }
        let (objects, path) = (self.objects.clone(), Path::from(name));
        let (always_replaces, payload) = (self.always_replaces.clone(), PutPayload::from(bytes));
        let parent = self.folder.as_ref().and_then(|it| Some(it.join(name).parent()?.to_owned()));
        self.wait_for(SEGMENT_TIMEOUT, async move {
            match objects.put_opts(&path, payload.clone(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => {
                    // The try that gave the name may have failed before it had synced it.
                    let sync = move || parent.as_deref().map_or(Ok(()), create_folder);
                    let synced = tokio::task::spawn_blocking(sync).await?;
                    Ok(synced.and(Err(io::ErrorKind::AlreadyExists.into())))
                }
                // Refusing would fill the disk, and stop a validator whose archive is sound.
                Err(error) if is_unsupported(&error) => {
                    objects.put(&path, payload).await?;
                    if !always_replaces.swap(true, Ordering::Relaxed) {
                        tracing::warn!(%error, "the archive cannot refuse a name that is taken");
                    }
                    Ok(Ok(()))
                }
                outcome => outcome.map(|_| Ok(())),
            }
        })?
    }

    fn get(&self, name: &str) -> io::Result<Vec<u8>> {
        let (objects, path) = (self.objects.clone(), Path::from(name));
        self.wait_for(SEGMENT_TIMEOUT, async move { objects.get(&path).await?.bytes().await })
            .map(Vec::from)
    }

    fn get_beside(&self, name: &str, witness: &str) -> io::Result<Vec<u8>> {
        let Some(folder) = self.folder.clone() else { return self.get(name) };
        let (name, witness) = (name.to_owned(), witness.to_owned());
        let read = move || read_beside(&File::open(folder)?, &name, &witness);
        let found = self.wait_for(SEGMENT_TIMEOUT, async move {
            // No other failure may pass for an object that is absent or damaged.
            let failed = |error: io::Error| object_store::Error::Generic {
                store: "folder",
                source: error.into(),
            };
            tokio::task::spawn_blocking(read).await?.map_err(failed)
        })?;
        found.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (objects, path) = (self.objects.clone(), Path::from(name));
        let started = Instant::now();
        if self.reads_rest_until.lock().is_some_and(|until| started < until) {
            return Err(io::Error::other("the archive has just failed"));
        }
        let read = self.wait_for(RECORD_TIMEOUT, async move {
            match objects.get_range(&path, range.clone()).await {
                // Stores refuse a range that starts at or beyond the end, each in its own words.
                Err(_) if objects.head(&path).await?.size <= range.start => Ok(Vec::new()),
                outcome => outcome.map(Vec::from),
            }
        });
        if read.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
            let rest = (started.elapsed() * REST_PER_FAILED_READ).min(REST_AFTER_TIMEOUT);
            *self.reads_rest_until.lock() = Some(Instant::now() + rest);
        }
        read
    }

    fn close(&self) {
        // Merely dropping a runtime would wait for its work, and is not allowed inside another.
        if let Driver::Running(runtime) =
            std::mem::replace(&mut *self.driver.lock(), Driver::Closed)
        {
            runtime.shutdown_background();
        }
    }
}

impl Drop for ObjectArchive {
    fn drop(&mut self) {
        self.close();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn w11_an_object_and_its_witness_are_read_in_one_place_although_the_mount_changes() {
        let home = tempfile::tempdir().unwrap();
        let mount = |file: &str| {
            _ = std::fs::rename(home.path().join("archive"), home.path().join("away"));
            std::fs::create_dir(home.path().join("archive")).unwrap();
            std::fs::write(home.path().join("archive").join(file), file).unwrap();
            File::open(home.path().join("archive")).unwrap()
        };
        let (stamped, other) = (mount("stamp"), mount("object"));
        assert_eq!(read_beside(&stamped, "stamp", "stamp").unwrap().unwrap(), b"stamp");
        assert_eq!(read_beside(&stamped, "object", "stamp").unwrap(), None);
        for name in ["object", "absent"] {
            read_beside(&other, name, "stamp").unwrap_err();
        }
    }

    #[test]
    fn only_a_file_system_without_hard_links_gets_a_plain_put() {
        let counts = |errno: Errno| {
            let source = Box::new(io::Error::from(errno));
            is_unsupported(&object_store::Error::Generic { store: "folder", source })
        };
        assert!([Errno::PERM, Errno::NOSYS, Errno::OPNOTSUPP].into_iter().all(counts));
        assert!(![Errno::IO, Errno::NOSPC, Errno::ACCESS, Errno::STALE].into_iter().any(counts));
    }
}
