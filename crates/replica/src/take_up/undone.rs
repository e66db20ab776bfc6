//! Keeping out what an accepted loss has undone (H12).
//!
//! An archive that is restored from a backup may hold such blocks, and nothing in the loss's own epoch
//! contradicts them. But they were all made before the acceptance. Once that epoch has ended, its
//! handover tells the two logs apart.

use tidewater_history::Item;
use tidewater_ordering::VotingRecord;
use tidewater_protocol::{Digest, Height, Rank, Round, Timestamp};
use tidewater_storage::VotingEntry;

use super::{Folder, votes};

/// A loss that this validator's operator has accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Undone {
    /// The hash of the handover that began its epoch, or of genesis.
    pub handover: Digest,
    /// No block that it has undone is dated after this.
    pub until: Timestamp,
    /// How far the folder went that accepted it, and so how far an empty one may take earlier blocks.
    /// Without this it takes them all, and the caller must judge it like any backup.
    pub kept: Option<(Round, Height)>,
}

impl Folder<'_> {
    /// For a block of the folder's newest epoch. Its timestamp would not do, since that may be ahead (T2).
    pub(super) fn may_be_undone(&self, date: Timestamp) -> bool {
        let newest = self.epochs.hashes().last().unwrap_or(self.epochs.first().genesis_hash());
        self.undone.is_some_and(|it| it.handover == newest && date <= it.until)
    }

    /// Whether an ending or a seal must stay out.
    pub(super) fn shuns(&self, object: &str) -> bool {
        let is_beyond = |kept| self.reaches(object).any(|(_, it)| kept < (it.round, it.height));
        self.kept.is_some_and(|kept| self.may_hold_undone_blocks(object) && is_beyond(kept))
    }

    /// One with any block from after the loss was written by a folder that had accepted it.
    pub(super) fn may_hold_undone_blocks(&self, object: &str) -> bool {
        self.may_be_undone(Timestamp::default())
            && self.reaches(object).all(|(date, _)| self.may_be_undone(date))
    }

    /// The date and the certified rank of each of its votes and runs of blocks.
    fn reaches(&self, object: &str) -> impl Iterator<Item = (Timestamp, Rank)> {
        self.archive.items(object).map_while(Result::ok).flat_map(|item| match item {
            Item::Blocks(blocks, _) => {
                Vec::from_iter(blocks.last().map(|it| (it.date(), it.reference().rank())))
            }
            Item::Votes(votes) => {
                let entry = |(epoch, keep_until, body)| VotingEntry { epoch, keep_until, body };
                let entries = Vec::from_iter(votes.into_iter().map(entry));
                let reach = |it: VotingRecord| {
                    (it.block.map(|it| it.date()).unwrap_or_default(), it.sync_info.highest_rank())
                };
                votes::records(&entries, self.store.epoch()).into_iter().map(reach).collect()
            }
            _ => Vec::new(),
        })
    }
}
