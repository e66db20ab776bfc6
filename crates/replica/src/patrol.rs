//! The slow scrub of all history, which finds the damage that no reader has met (W10).
//!
//! It only reads, and notes what is lacking. The keeper then has that repaired.

use std::sync::Arc;

use tidewater_protocol::{Height, codec};
use tidewater_storage::Error;
use tidewater_validator::Missing;

use crate::record::Record;
use crate::shared::{Shared, unless_fatal};

/// A step ends at whichever of these it reaches first.
const STEP_BYTES: usize = 8 << 20;
const STEP_BLOCKS: u64 = 1_024;
/// How often its place is saved. A restart reads no more blocks than this again.
const BLOCKS_BETWEEN_SAVES: u64 = 4_096;

/// Reads every block in turn, with its record, batches, signatures and id runs.
pub struct Patrol {
    shared: Arc<Shared>,
    /// The last block that has been read in this round.
    cursor: Height,
}

impl Patrol {
    pub(crate) fn new(shared: Arc<Shared>) -> Result<Self, Error> {
        Ok(Self { cursor: shared.store.damage().scrubbed_up_to()?, shared })
    }

    /// Reads a few blocks, and says whether that ended a round. The caller sets the pace.
    ///
    /// This waits for the archive, so give it a thread that nothing else depends on.
    pub fn step(&mut self) -> Result<bool, Error> {
        let Shared { store, unfilled, .. } = &*self.shared;
        let newest = self.shared.executed_height().min(self.shared.durable_height());
        let (began, mut read_bytes) = (self.cursor, 0);
        // While anything is known to be lacking, the keeper is reading history already.
        let is_whole = || store.damage().is_empty() && unfilled.lock().is_empty();
        while self.cursor < newest.min(began + STEP_BLOCKS) && read_bytes < STEP_BYTES && is_whole()
        {
            let height = self.cursor.next();
            match self.read(height) {
                Ok(Some(bytes)) => read_bytes += bytes,
                Ok(None) | Err(Error::Damaged { .. }) if !store.is_archive_missing() => {
                    tracing::warn!(
                        height = height.0,
                        "the slow scrub found a block that is not whole"
                    );
                    store.damage().add(height);
                }
                Err(error) if error.is_fatal() => return Err(error),
                // What is only out of reach is no damage, and is read again later.
                _ => break,
            }
            self.cursor = height;
        }
        let has_ended = self.cursor >= newest;
        if has_ended {
            self.cursor = Height(0);
        }
        if self.cursor.0 / BLOCKS_BETWEEN_SAVES != began.0 / BLOCKS_BETWEEN_SAVES {
            unless_fatal(store.damage().set_scrubbed_up_to(self.cursor))?;
        }
        Ok(has_ended)
    }

    /// How many bytes the block has, unless a part of it is lacking.
    fn read(&self, height: Height) -> Result<Option<usize>, Error> {
        let (shared, store) = (&self.shared, &self.shared.store);
        let (Some(block), Some(bytes)) = (store.block(height)?, store.execution(height)?) else {
            return Ok(None);
        };
        let Ok(record) = codec::decode::<Record>(&bytes) else { return Ok(None) };
        let mut read_bytes = bytes.len();
        for certificate in block.certificates() {
            let digest = certificate.statement.digest();
            let Some(batch) = store.durable_batch(digest)? else { return Ok(None) };
            read_bytes += batch.payload().len();
        }
        for run in &record.sealed {
            if !shared.has_run(run.bucket)? {
                return Ok(None);
            }
        }
        // The signatures of the newest blocks may still be on their way.
        let is_old = shared.fresh.read().at_height(height).is_none();
        if is_old
            && shared.needs_signatures(&record.results)
            && shared.stored_signatures(height)?.is_none()
        {
            shared.report(Missing::Signatures(record.results));
        }
        Ok(Some(read_bytes))
    }
}
