//! Blocking calls, with deadlines, to a store that may hang.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_storage::disk::Caching;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::Patience;
use crate::silence::Silence;

/// After a client's read has failed, the next ones fail at once for this many times as long as it
/// took. A store that hangs then holds the validator's few reading threads for a fifth of the time.
const REST_PER_FAILED_READ: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(8);
/// A wait is counted in steps, so that a freeze of our own process uses up only one, and is not
/// taken for the store's silence.
const WAIT_STEP: Duration = Duration::from_millis(100);

/// The most threads that may wait for a mount. It takes three weeks of [`Silence`] to use them up.
const MOST_THREADS: usize = 2_048;

/// For a listing, which a start on an empty folder waits for.
pub const LISTING_TIMEOUT: Duration = Duration::from_secs(5);

/// For background work on so many bytes. Half a Mbit/s is enough.
pub fn patience_for(size_bytes: u64) -> Duration {
    Duration::from_secs(30 + (size_bytes >> 16))
}

#[derive(Default)]
pub struct Caller {
    driver: Mutex<Driver>,
    /// Until then, or until any call succeeds, no client's read is tried.
    reads_rest_until: Mutex<Option<Instant>>,
    patience: Arc<Patience>,
    /// Only for calls that cannot be ended.
    silence: Option<Arc<Mutex<Silence>>>,
}

/// What runs the calls. It is started on first use.
#[derive(Default)]
enum Driver {
    #[default]
    Unstarted,
    Running(Runtime),
    Closed,
}

impl Caller {
    pub fn new(patience: Arc<Patience>) -> Self {
        Self {
            driver: Mutex::default(),
            reads_rest_until: Mutex::default(),
            patience,
            silence: None,
        }
    }

    /// For [blocking](crate::folder::blocking) calls, which go on after their deadlines.
    pub fn of_a_mount(patience: Arc<Patience>) -> Self {
        let mut caller = Self::new(patience);
        caller.silence = Some(Arc::default());
        caller
    }

    pub fn call<T: Send + 'static>(
        &self,
        timeout: Duration,
        call: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let (runtime, silence) = (self.runtime()?, self.silence.clone());
        if silence.as_ref().is_some_and(|it| !it.lock().admits(Instant::now())) {
            return Err(unanswered());
        }
        let (sender, receiver) = mpsc::sync_channel(1);
        let task = runtime.spawn(async move {
            let outcome = call.await;
            silence.iter().for_each(|it| *it.lock() = Silence::default());
            sender.send(outcome).is_ok()
        });
        for _ in 0..timeout.as_millis() / WAIT_STEP.as_millis() {
            let wait = || receiver.recv_timeout(WAIT_STEP);
            let Some(received) = self.patience.spend(WAIT_STEP, wait) else {
                task.abort();
                return Err(unanswered());
            };
            match received {
                Ok(outcome) => {
                    self.reads_rest_until.lock().take_if(|_| outcome.is_ok());
                    return outcome;
                }
                Err(RecvTimeoutError::Disconnected) => return Err(closed()),
                Err(RecvTimeoutError::Timeout) => {}
            }
        }
        match &self.silence {
            // The task stays, since a late answer shows that the mount is merely slow.
            Some(silence) => silence.lock().on_timeout(),
            None => task.abort(),
        }
        Err(unanswered())
    }

    /// A client or a peer waits for a read that may be cached. Only checks bypass the cache.
    pub fn read<T: Send + 'static>(
        &self,
        size_bytes: u64,
        caching: Caching,
        read: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        if caching == Caching::Bypassed {
            return self.call(patience_for(size_bytes), read);
        }
        // One may take many threads, so it is no probe.
        if self.silence.as_ref().is_some_and(|it| it.lock().is_long()) {
            return Err(unanswered());
        }
        let started = Instant::now();
        if self.reads_rest_until.lock().is_some_and(|until| started < until) {
            return Err(io::Error::other("the archive has just failed"));
        }
        let outcome = self.call(Duration::from_secs(2 + (size_bytes >> 20)), read);
        if outcome.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
            let rest = (started.elapsed() * REST_PER_FAILED_READ).min(LONGEST_REST);
            *self.reads_rest_until.lock() = Some(Instant::now() + rest);
        }
        outcome
    }

    pub fn close(&self) {
        // Merely dropping a runtime would wait for its work, and is not allowed inside another.
        if let Driver::Running(runtime) =
            std::mem::replace(&mut *self.driver.lock(), Driver::Closed)
        {
            runtime.shutdown_background();
        }
    }

    fn runtime(&self) -> io::Result<Handle> {
        let mut driver = self.driver.lock();
        if matches!(*driver, Driver::Unstarted) {
            let mut builder = Builder::new_multi_thread();
            builder.max_blocking_threads(MOST_THREADS);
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
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.close();
    }
}

/// The answers to `count` reads that have failed as one.
pub fn repeated<T>(error: &io::Error, count: usize) -> Vec<io::Result<T>> {
    (0..count).map(|_| Err(io::Error::new(error.kind(), error.to_string()))).collect()
}

fn unanswered() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "the archive does not answer")
}

fn closed() -> io::Error {
    io::Error::other("the archive has been closed")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::thread;

    use super::*;
    use crate::folder::blocking;

    #[test]
    fn a_mount_that_replaces_a_hung_one_is_used_however_many_calls_have_failed() {
        let (caller, begun) = (Caller::of_a_mount(Arc::default()), Arc::new(AtomicUsize::new(0)));
        let mount = Arc::new(Mutex::new(()));
        let hung = mount.lock();
        for _ in 0..3_000 {
            let (mount, begun) = (mount.clone(), begun.clone());
            let hang = move || {
                begun.fetch_add(1, SeqCst);
                drop(mount.lock());
                Ok(())
            };
            caller.call(Duration::ZERO, blocking(hang)).unwrap_err();
        }
        let answers = || caller.call(LISTING_TIMEOUT, blocking(|| Ok(()))).is_ok();
        assert!((0..60).inspect(|_| thread::sleep(Duration::from_millis(500))).any(|_| answers()));
        assert!(answers() && begun.load(SeqCst) < 20);
        drop(hung);
    }
}
