//! Joining the votes of all endings with the folder's own.
//!
//! A restored folder goes on from an older record, so neither the order of endings nor sequence numbers
//! tell which is the furthest. Any of them may have the certificate that the mark needs (S7), or the
//! last copy of a certified block. So the folder gets one record that has the highest of everything.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_ordering::{SyncInfo, VotingRecord};
use tidewater_protocol::{Epoch, codec};
use tidewater_storage::{Error, VotingEntry};

use super::Folder;

/// Those of a former protocol cannot be read, and mean nothing any more.
pub(super) fn records(entries: &[VotingEntry], epoch: Epoch) -> Vec<VotingRecord> {
    let due = entries.iter().filter(|it| it.epoch == epoch);
    due.filter_map(|it| codec::decode(&it.body).ok()).collect()
}

fn is_ahead(one: &SyncInfo, other: &SyncInfo) -> bool {
    !other.reach().covers(one.reach()) || one.committed_rank() > other.committed_rank()
}

fn join(one: VotingRecord, other: &VotingRecord) -> VotingRecord {
    VotingRecord {
        sequence: one.sequence.max(other.sequence),
        rules: one.rules.join(other.rules),
        sync_info: Arc::new(one.sync_info.join(&other.sync_info)),
        block: None,
    }
}

impl Folder<'_> {
    /// If the endings add anything, this appends every block that is not final yet, and then that record.
    pub(super) fn take_votes(&mut self) -> Result<(), Error> {
        if !self.is_trial {
            self.store.sync()?;
        }
        let Some(epoch) = self.voted.iter().chain(&self.votes).map(|it| it.epoch).max() else {
            return Ok(());
        };
        let [own, archived] = [&self.voted, &self.votes].map(|it| records(it, epoch));
        let committed = self.store.last_commit_height()?.max(Some(self.store.root_height()));
        let is_open = epoch >= self.store.epoch();
        let open_block = |it: &VotingRecord| {
            let block = it.block.as_ref().filter(|it| is_open && Some(it.height()) > committed);
            block.map(|it| it.digest())
        };
        let held = BTreeSet::from_iter(own.iter().filter_map(open_block));
        let is_new = |it: &VotingRecord| {
            own.last().is_none_or(|own| is_ahead(&it.sync_info, &own.sync_info))
                || open_block(it).is_some_and(|it| !held.contains(&it))
        };
        if !(archived.iter().any(is_new) && self.gains()) {
            return Ok(());
        }
        let mut records = [own, archived].concat();
        let newest = records.iter().fold(records[0].clone(), join);
        let mut kept = BTreeSet::new();
        records.retain(|it| open_block(it).is_some_and(|block| kept.insert(block)));
        // A start reads only the last run of rising numbers.
        let mut least = 0;
        let entries = records.into_iter().chain([newest]).map(|mut record| {
            record.sequence = record.sequence.max(least);
            least = record.sequence + 1;
            VotingEntry { epoch, keep_until: record.keep_until(), body: codec::encode(&record) }
        });
        self.store.open_voting_log()?.0.append(entries.collect())
    }
}
