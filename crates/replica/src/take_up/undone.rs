//! Keeping out what an accepted loss has undone (H12).
//!
//! An archive that is restored from a backup may hold such blocks, and nothing in the loss's own epoch
//! contradicts them. But they were all made before the acceptance. Once that epoch has ended, its
//! handover tells the two logs apart.

use tidewater_history::Item;
use tidewater_protocol::{Digest, Timestamp};
use tidewater_storage::VotingEntry;

use super::{Folder, votes};

/// A loss that this validator's operator has accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Undone {
    /// The hash of the handover that began its epoch, or of genesis.
    pub handover: Digest,
    /// No block that it has undone is dated after this.
    pub until: Timestamp,
}

impl Folder<'_> {
    /// For a block of the folder's newest epoch. Its timestamp would not do, since that may be ahead (T2).
    pub(super) fn may_be_undone(&self, date: Timestamp) -> bool {
        let newest = self.epochs.hashes().last().unwrap_or(self.epochs.first().genesis_hash());
        self.undone.is_some_and(|it| it.handover == newest && date <= it.until)
    }

    /// An ending or a seal with any block from after the loss was written by a folder that had accepted it.
    pub(super) fn may_hold_undone_blocks(&self, object: &str) -> bool {
        let newest_date = |item| match item {
            Item::Blocks(blocks, _) => blocks.last().map(|it| it.date()),
            Item::Votes(votes) => {
                let entry = |(epoch, keep_until, body)| VotingEntry { epoch, keep_until, body };
                let entries = Vec::from_iter(votes.into_iter().map(entry));
                votes::records(&entries, self.store.epoch())
                    .into_iter()
                    .filter_map(|it| Some(it.block?.date()))
                    .max()
            }
            _ => None,
        };
        let dates = || self.archive.items(object).map_while(Result::ok).filter_map(newest_date);
        self.may_be_undone(Timestamp::default()) && dates().all(|it| self.may_be_undone(it))
    }
}
