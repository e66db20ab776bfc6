//! What the workers share. Each part has one writer, named beside it, and no lock is held
//! during a disk access.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::{Mutex, RwLock};
use tidewater_ledger::Ledger;
use tidewater_protocol::Committee;
use tidewater_storage::Store;
use tidewater_validator::Missing;

use crate::Error;
use crate::fresh::FreshBlocks;
use crate::snapshot::Pinned;

/// Damage beyond this is reported by the next reader to meet it.
const MAX_MISSING: usize = 256;

pub(crate) struct Shared {
    pub committee: Arc<Committee>,
    pub store: Store,
    /// Written by the executor, one batch at a time. The keeper only unpins it.
    pub ledger: RwLock<Ledger>,
    /// The executor adds blocks, and their signatures are added as they come.
    pub fresh: RwLock<FreshBlocks>,
    /// The height of the newest synced commit. Written by the log writer.
    pub durable_height: AtomicU64,
    /// A snapshot on its way from the executor to the keeper.
    pub pinned: Mutex<Option<Pinned>>,
    /// On their way from whoever met them to the keeper.
    pub missing: Mutex<Vec<Missing>>,
}

impl Shared {
    pub fn report(&self, lost: Missing) {
        let mut missing = self.missing.lock();
        if missing.len() < MAX_MISSING && !missing.contains(&lost) {
            missing.push(lost);
        }
    }
}

/// Separates what must stop the validator from what may work at the next try, which is `None`.
pub(crate) fn unless_fatal<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if !error.is_fatal() => {
            tracing::debug!(%error, "storage put some work off");
            Ok(None)
        }
        result => result.map(Some),
    }
}
