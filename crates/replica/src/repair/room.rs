//! How much of the disk fetched chunks may take (W16).
//!
//! They leave it only through the archive. If that takes nothing, as when its mount is missing,
//! all history would otherwise be fetched until the disk is full.

use std::collections::BTreeSet;

use tidewater_history::{FileId, FileKind, Place};

use super::check::{Depth, Verdict, check};
use crate::shared::Shared;

/// Fetched chunks that the archive has yet to take may fill this share of the free space.
const SHARE_OF_FREE_SPACE: u64 = 8;

#[derive(Default)]
pub(super) struct Room {
    unarchived: BTreeSet<FileId>,
    unarchived_bytes: u64,
}

impl Room {
    /// Whether this file may be fetched now. If so, it is counted.
    pub fn admits(&mut self, shared: &Shared, id: FileId) -> bool {
        let Shared { store, history, doubts, .. } = shared;
        if id.kind != FileKind::Chunk || history.shelf().has(id) {
            return true;
        }
        if store.require_room_for_bulk(id.size_bytes).is_err() {
            return false;
        }
        let Some(archive) = history.archive() else { return true };
        if self.unarchived.contains(&id) {
            return true;
        }
        let most_bytes = store.available_bytes().unwrap_or(0) / SHARE_OF_FREE_SPACE;
        while self.unarchived_bytes > most_bytes {
            let is_settled = |id: &&FileId| !doubts.contains(**id);
            let Some(&fetched) = self.unarchived.iter().find(is_settled) else { return false };
            let is_dropped = history.is_spare(fetched) && !history.shelf().has(fetched);
            let is_archived = || {
                archive.is_marked()
                    && check(history, fetched, Place::Archive, Depth::Probe(0)) == Verdict::Sound
            };
            if !is_dropped && !is_archived() {
                return false;
            }
            self.release(fetched);
        }
        self.unarchived_bytes += id.size_bytes;
        self.unarchived.insert(id)
    }

    /// The file no longer counts.
    pub fn release(&mut self, id: FileId) {
        if self.unarchived.remove(&id) {
            self.unarchived_bytes -= id.size_bytes;
        }
    }
}
