//! Telling a chunk that is lost from one that is on its way (W21).
//!
//! A chunk counts as lost once one page of it has been sought in vain: in the archive, in every member's
//! copy and in their pieces, while all members were connected. Repair goes on seeking it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_history::{FileId, FileKind};

use super::GIVE_WAY_AFTER;
use super::download::Download;
use crate::shared::Shared;

#[derive(Default)]
pub(super) struct Losses {
    /// Since when every other member has been connected.
    all_heard_since: Option<Duration>,
    /// When each chunk that nobody has supplied counts as lost.
    lost_at: BTreeMap<FileId, Duration>,
}

impl Losses {
    /// Nothing of `download` has come for `idle`.
    pub fn on_idle(&mut self, shared: &Shared, download: &Download, idle: Duration, now: Duration) {
        let (id, heard) = (download.file(), self.all_heard_since.map(|since| now - since));
        // A download is split only while nothing else comes, so this one has not merely waited its turn.
        if id.kind == FileKind::Chunk
            && download.waits_for_one_page()
            && heard.is_some_and(|heard| heard.min(idle) >= GIVE_WAY_AFTER)
        {
            self.lost_at.entry(id).or_insert_with(|| now + time_to_remake(shared, id));
        }
    }

    pub fn step(&mut self, shared: &Shared, now: Duration) {
        let hears_all = shared.outlook.now().hears_all_members;
        self.all_heard_since = self.all_heard_since.or(Some(now)).filter(|_| hears_all);
        self.lost_at.retain(|&id, _| hears_all && shared.doubts.contains(id));
        let lost = self.lost_at.iter().filter(|(_, at)| **at <= now).map(|(id, _)| id.number);
        shared.findings.0.write().lost_cuts = lost.collect();
    }
}

/// A write log may still have the blocks of a new chunk. The members then take turns to make it (W17).
fn time_to_remake(shared: &Shared, id: FileId) -> Duration {
    let cut = shared.found(shared.history.table().get(id.number));
    let is_new = cut.is_none_or(|cut| shared.store.holds_block(cut.last_height));
    GIVE_WAY_AFTER * if is_new { shared.durable.epochs().newest().size() as u32 } else { 0 }
}
