//! Every write to a volume goes through its fuse, so that one failed sync stops them all.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::Error;

/// Blows at the first fatal failure, and stays blown. Cheap to clone; clones are the same fuse.
#[derive(Clone, Default)]
pub struct Fuse {
    has_blown: Arc<AtomicBool>,
}

impl Fuse {
    /// Runs a write for which a lack of space is an answer and any other failure is fatal.
    pub fn write<T>(
        &self,
        operation: &'static str,
        name: &str,
        write: impl FnOnce() -> io::Result<T>,
    ) -> Result<T, Error> {
        self.guard(|| write().map_err(|source| Error::writing(operation, name, source)))
    }

    /// Runs a write for which every failure is fatal.
    pub fn insist(
        &self,
        operation: &'static str,
        name: &str,
        write: impl FnOnce() -> io::Result<()>,
    ) -> Result<(), Error> {
        self.guard(|| write().map_err(|source| Error::io(operation, name, source)))
    }

    fn guard<T>(&self, write: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        if self.has_blown.load(Ordering::Acquire) {
            return Err(Error::Stopped);
        }
        write().inspect_err(|error| {
            self.has_blown.fetch_or(error.is_fatal(), Ordering::AcqRel);
        })
    }
}
