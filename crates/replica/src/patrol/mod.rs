//! The slow scrub of all history, which finds the damage that no reader has met (W10).
//!
//! It only reads, and notes what is lacking. The keeper then has that repaired.

mod rounds;
mod spot_check;

use std::ops::Range;
use std::sync::Arc;

use tidewater_protocol::{Height, codec};
use tidewater_storage::Error;
use tidewater_validator::Missing;

pub(crate) use self::rounds::Rounds;
use self::spot_check::Resampling;
pub(crate) use self::spot_check::SpotCheck;
use crate::record::Record;
use crate::shared::{Shared, unless_fatal};

/// A step ends once it has read this much.
const STEP_BYTES: usize = 8 << 20;

/// Reads every block in turn, with its record, batches, signatures and id runs. Several of these
/// share the work of a round.
pub struct Patrol {
    shared: Arc<Shared>,
    is_stalled: bool,
    resampling: Resampling,
}

impl Patrol {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, is_stalled: false, resampling: Resampling::default() }
    }

    /// Reads one block of the sample that comes first after a start, and says whether one could be
    /// read now. History is not whole until all have been, so call it again later (W15).
    pub fn spot_check(&mut self) -> Result<bool, Error> {
        self.shared.spot_check.step(&self.shared)
    }

    /// Reads one block of the samples that follow that one. The caller sets the pace.
    pub fn resample(&mut self) -> Result<(), Error> {
        let newest = self.newest();
        if self.is_nothing_lacking() { self.resampling.step(&self.shared, newest) } else { Ok(()) }
    }

    fn newest(&self) -> Height {
        self.shared.executed_height().min(self.shared.durable_height())
    }

    /// While anything is known to be lacking, the keeper is reading history already.
    fn is_nothing_lacking(&self) -> bool {
        self.shared.store.damage().is_empty() && self.shared.unfilled.lock().is_empty()
    }

    /// Whether history gets too old to count as whole unless steps come faster (W15).
    pub fn is_late(&self) -> bool {
        let head = self.shared.head();
        self.shared.rounds.lock().is_late(&head)
    }

    /// Whether the last step could read nothing, so that the next should wait.
    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Reads a few blocks, and says whether that ended a round. The caller sets the pace.
    ///
    /// This waits for the archive, so give it a thread that nothing else depends on.
    pub fn step(&mut self) -> Result<bool, Error> {
        let shared = self.shared.clone();
        let (head, Shared { store, rounds, .. }) = (shared.head(), &*shared);
        let (has_begun, stretch) = {
            let mut rounds = rounds.lock();
            let has_begun = rounds.begin(&head);
            if has_begun {
                store.forget_reads();
            }
            (has_begun, rounds.take())
        };
        if has_begun {
            unless_fatal(store.mend_handovers())?;
        }
        let left = stretch.clone().map(|stretch| self.read_some(stretch)).transpose()?;
        self.is_stalled = left == stretch;
        let mut rounds = rounds.lock();
        left.into_iter().for_each(|left| rounds.give_back(left));
        let has_ended = rounds.settle(&head);
        unless_fatal(rounds.save(store))?;
        Ok(has_ended)
    }

    /// Reads the first of these blocks, and returns the rest.
    fn read_some(&mut self, mut heights: Range<Height>) -> Result<Range<Height>, Error> {
        let (newest, mut read_bytes) = (self.newest(), 0);
        while heights.start < heights.end.min(newest.next())
            && read_bytes < STEP_BYTES
            && self.is_nothing_lacking()
        {
            // What is only out of reach is read again later.
            let Some(bytes) = check(&self.shared, heights.start)? else {
                break;
            };
            (read_bytes, heights.start) = (read_bytes + bytes, heights.start.next());
        }
        Ok(heights)
    }
}

/// Reads a block, notes it if it is not whole, and says how many bytes that took. `None` if a part
/// of it is out of reach, which is no damage.
fn check(shared: &Shared, height: Height) -> Result<Option<usize>, Error> {
    match read(shared, height) {
        Ok(None) | Err(Error::Damaged { .. }) => {
            tracing::warn!(height = height.0, "found an old block that is not whole");
            shared.store.damage().add(height);
            Ok(Some(0))
        }
        read => unless_fatal(read).map(Option::flatten),
    }
}

/// How many bytes the block has, unless a part of it is lacking.
fn read(shared: &Shared, height: Height) -> Result<Option<usize>, Error> {
    let store = &shared.store;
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
