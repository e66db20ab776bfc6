//! Making id runs again, from the batches below the blocks that sealed them.

use std::collections::BTreeMap;

use tidewater_ledger::{Bucket, IdRun, fingerprint};
use tidewater_protocol::{Batch, Height};
use tidewater_storage::Error;

use crate::record::{BatchPlace, Record, SealedRun};
use crate::shared::Shared;

/// The runs that still lack some ids. Blocks are shown to them newest first.
#[derive(Default)]
pub(super) struct OpenRuns(BTreeMap<Bucket, OpenRun>);

struct OpenRun {
    sealer: Height,
    expected: SealedRun,
    /// Unsorted, with each block's ids together.
    run: IdRun,
}

impl OpenRuns {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn sealers(&self) -> impl Iterator<Item = Height> {
        self.0.values().map(|open| open.sealer)
    }

    /// Forgets what an earlier try at the same block gathered.
    pub fn begin_block(&mut self, record: &Record) {
        let end = record.results.next_position();
        for OpenRun { run, .. } in self.0.values_mut() {
            while run.entries.pop_if(|(_, position)| *position < end).is_some() {}
        }
    }

    pub fn open_those_not_whole(&mut self, shared: &Shared, record: &Record) -> Result<(), Error> {
        for &expected in &record.sealed {
            if !shared.has_run(expected.bucket)? {
                let run = IdRun { bucket: expected.bucket, entries: Vec::new() };
                self.0.insert(run.bucket, OpenRun { sealer: record.results.height, expected, run });
            }
        }
        Ok(())
    }

    pub fn gather(&mut self, record: &Record, place: BatchPlace, batch: &Batch) {
        if self.is_empty() {
            return;
        }
        for (offset, (transfer, _)) in (0..).zip(record.batches[place.index].logged(batch)) {
            if let Some(open) = self.0.get_mut(&Bucket::at(transfer.deadline())) {
                open.run.entries.push((fingerprint(&transfer.id()), place.first_position + offset));
            }
        }
    }

    /// Stores and closes the runs that have as many ids as their records say.
    pub fn store_complete(&mut self, shared: &Shared) -> Result<(), Error> {
        let is_complete = |open: &&OpenRun| open.run.entries.len() == open.expected.length as usize;
        while let Some(open) = self.0.values().find(is_complete) {
            // A copy, so that a full disk leaves the run as `begin_block` needs it.
            let mut run = open.run.clone();
            run.entries.sort_unstable();
            assert!(open.expected.describes(&run), "a run follows from the log");
            shared.store.put_ids(run.bucket.0, &run.entries)?;
            self.0.remove(&run.bucket);
        }
        Ok(())
    }
}
