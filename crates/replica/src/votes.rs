//! Syncing what ordering must remember before a signature leaves.

use std::sync::Arc;

use tidewater_storage::{Error, VotingEntry, VotingLog};
use tidewater_validator::VotingRecord;

use crate::shared::{Shared, unless_fatal};

/// Writes voting records, in order.
pub struct VoteWriter {
    shared: Arc<Shared>,
    log: VotingLog,
    /// What a full disk refused. No vote leaves meanwhile, so there are few.
    unsynced: Vec<VotingRecord>,
}

impl VoteWriter {
    pub(crate) fn new(shared: Arc<Shared>, log: VotingLog) -> Self {
        Self { shared, log, unsynced: Vec::new() }
    }

    /// Syncs `records` together, and returns the last sequence number that is now durable.
    ///
    /// If the disk is full they wait for the next call, which need not bring any more.
    pub fn persist(&mut self, records: Vec<VotingRecord>) -> Result<Option<u64>, Error> {
        self.unsynced.extend(records);
        // Nobody waits for those of an epoch that has ended.
        let epoch = self.shared.store.epoch();
        self.unsynced.retain(|record| record.epoch == epoch);
        let Some(sequence) = self.unsynced.last().map(|record| record.sequence) else {
            return Ok(None);
        };
        unless_fatal(self.log.prune(self.shared.durable.height()))?;

        let entries = self.unsynced.iter().map(|record| VotingEntry {
            epoch,
            keep_until: record.keep_until,
            body: record.body.clone(),
        });
        let synced = unless_fatal(self.log.append(entries.collect()))?;
        Ok(synced.map(|()| {
            self.unsynced.clear();
            sequence
        }))
    }

    /// Whether records are waiting for room, so that [`Self::persist`] should be called again.
    pub fn is_waiting(&self) -> bool {
        !self.unsynced.is_empty()
    }
}
