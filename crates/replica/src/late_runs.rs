//! Id runs that are too large to be written by the block that seals them (E10).
//!
//! Senders can aim at one second of deadlines for as long as deadlines may lie ahead, and the first
//! block after an outage seals many seconds at once. Such a block only notes each bucket's size, and
//! the keeper writes the runs. Until it has, the buckets answer from memory and no later snapshot begins,
//! so a restart executes that block again. A join counts that block among those to fill in.

use std::collections::BTreeMap;
use std::iter::Peekable;

use parking_lot::Mutex;
use tidewater_ledger::{Bucket, Fingerprint, SealedIds};
use tidewater_protocol::{Height, Position, Timestamp};
use tidewater_storage::{Error, Store};

use crate::record::SealedRun;

/// The most ids that a block writes itself, in about 70 ms. Its record depends on this.
const MAX_PROMPT_IDS: u64 = 1 << 18;
/// What the keeper writes in one step: 1.5 MB.
const IDS_PER_STEP: usize = 1 << 16;

type Id = (Fingerprint, Position);

/// The sealed buckets whose runs are not wholly staged, each with the block that sealed it.
#[derive(Default)]
pub(crate) struct LateRuns(Mutex<BTreeMap<Bucket, (Height, SealedIds)>>);

/// The run that the keeper is writing.
pub(crate) struct Writing {
    bucket: Bucket,
    /// The fingerprint from which `part` speaks.
    from: Fingerprint,
    /// It stays here until the store has taken it.
    part: Vec<Id>,
    rest: Peekable<Box<dyn Iterator<Item = Id> + Send>>,
}

impl LateRuns {
    /// Takes the buckets that one committed block seals, and says what its record is to list.
    pub fn store_or_keep(
        &self,
        store: &Store,
        sealer: Height,
        buckets: Vec<SealedIds>,
    ) -> Result<Vec<SealedRun>, Error> {
        if buckets.iter().map(|ids| u64::from(ids.count())).sum::<u64>() <= MAX_PROMPT_IDS {
            let runs = buckets.iter().map(SealedIds::run);
            return runs
                .map(|run| store.put_ids(run.bucket.0, &run.entries).map(|()| SealedRun::of(&run)))
                .collect();
        }
        let sealed = buckets.iter().map(SealedRun::late).collect();
        self.0.lock().extend(buckets.into_iter().map(|ids| (ids.bucket, (sealer, ids))));
        Ok(sealed)
    }

    /// A bucket that is not here has been staged whole, if it was ever here.
    pub fn get(&self, bucket: Bucket) -> Option<SealedIds> {
        self.0.lock().get(&bucket).map(|(_, ids)| ids.clone())
    }

    /// The lowest block whose runs are not all staged.
    pub fn first_sealer(&self) -> Option<Height> {
        self.0.lock().values().next().map(|&(sealer, _)| sealer)
    }

    /// Whether every run that the blocks up to this time have sealed is staged.
    pub fn are_staged_until(&self, time: Timestamp) -> bool {
        self.0.lock().range(..Bucket::at(time)).next().is_none()
    }

    /// Writes a part of a run, and says whether there was any to write.
    pub fn step(&self, store: &Store, slot: &mut Option<Writing>) -> Result<bool, Error> {
        if slot.is_none() {
            let oldest = self.0.lock().values().next().map(|(_, ids)| ids.clone());
            *slot = oldest.map(Writing::begin);
        }
        let Some(Writing { bucket, from, part, rest }) = slot else { return Ok(false) };
        part.extend(rest.take(IDS_PER_STEP - part.len()));
        let until = rest.peek().map(|next| next.0);
        store.put_some_ids(bucket.0, *from, part, until)?;
        part.clear();
        if let Some(until) = until {
            *from = until;
        } else {
            self.0.lock().remove(bucket);
            *slot = None;
        }
        Ok(true)
    }
}

impl Writing {
    fn begin(ids: SealedIds) -> Self {
        let (bucket, from) = (ids.bucket, Fingerprint::default());
        let rest: Box<dyn Iterator<Item = Id> + Send> = Box::new(ids.sorted());
        Self { bucket, from, part: Vec::new(), rest: rest.peekable() }
    }
}
