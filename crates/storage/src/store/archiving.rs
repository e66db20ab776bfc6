//! The archive: filling it, and taking it up again after a wipe.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_protocol::{Block, BlockResults, Height, Timestamp};

use super::{Store, batches};
use crate::log::Stamp;
use crate::record::FolderKey;
use crate::volume::Volume;
use crate::{Checkpoint, DamageNotes, Disk, Error};

impl Store {
    /// Moves one old segment to the archive if one is due, and says whether one was.
    ///
    /// This waits for the archive, so give it a thread that nothing else depends on. Several
    /// threads may call it at once, and each then moves another segment.
    pub fn archive_one_segment(&self) -> Result<bool, Error> {
        self.log.archive_one_segment()
    }

    /// Does one step of moving the old part of the index to the archive, and of keeping the
    /// archive's catalog up to date. The first call also looks for an earlier data folder's archive.
    ///
    /// Call it every few seconds, and again at once while it returns `true`. It waits for the
    /// archive too.
    pub fn archive_index(&self) -> Result<bool, Error> {
        self.log.archive_index()
    }

    /// Keeps in the data folder what a start from the snapshot after `head` would replay, so that
    /// it needs no archive (W12). `recent` are the blocks of the batch lifetime up to there.
    ///
    /// While there is room, what the call before has kept stays too, in case this snapshot is
    /// damaged. At the first call that is everything.
    pub fn keep_for_replay(&self, head: &BlockResults, recent: &[Arc<Block>]) {
        let spent: BTreeSet<_> = recent.iter().flat_map(|block| batches::keys_in(block)).collect();
        self.log.keep_for_replay((head.height, head.timestamp), |key| spent.contains(key));
    }

    /// Lets those segments go after all. A start needs the archive or a peer until a snapshot is
    /// above them.
    pub fn give_up_replay(&self) {
        self.log.give_up_replay();
    }

    /// Whether a newer snapshot would let segments go that are due for the archive.
    pub fn is_waiting_for_a_snapshot(&self) -> bool {
        self.log.is_held_for_replay()
    }

    /// Whether the disk is short of space, and those segments are all that is left to go.
    pub fn can_only_a_snapshot_make_room(&self) -> bool {
        self.log.can_only_a_snapshot_make_room()
    }

    /// Whether the archive was last seen to be another than the one that holds the old history,
    /// as when its mount is missing (W11).
    pub fn is_archive_missing(&self) -> bool {
        self.log.is_history_stranded()
    }

    /// Whether the index of some segments has yet to be copied back or rebuilt.
    pub fn lacks_index(&self) -> bool {
        self.log.newest_unindexed().is_some()
    }

    /// The same, unless that part cannot come back because the archive is missing (W11).
    pub fn awaits_index(&self) -> bool {
        self.log.awaits_index()
    }

    /// Has all history checked if archived segments keep the index from being rebuilt, and then lets
    /// the rebuild give them up. Call it with each step of upkeep. Any later check must reach up to
    /// `head`, the last executed block, or to the newest `durable` one if that is lower.
    pub fn watch_rebuild(
        &self,
        head: &BlockResults,
        durable: Height,
        now: Timestamp,
    ) -> Result<(), Error> {
        self.log.watch_rebuild(head, durable, now)
    }

    /// Whether the right archive answers just now. This waits for it.
    pub fn does_archive_answer(&self) -> bool {
        self.log.does_archive_answer()
    }

    /// How often a missing archive has come back since the start. Segments may have moved each time.
    pub fn archive_returns(&self) -> u64 {
        self.log.archive_returns()
    }

    /// Gives up an archive that is lost for good, so that the next start uses whichever it is
    /// given. All history is then checked, and fetched from peers where it is lacking.
    ///
    /// This makes only an empty file that nobody opens, so any user may do it.
    pub fn replace_archive(disk: Arc<dyn Disk>) -> Result<(), Error> {
        let volume = Volume::new(disk, FolderKey { secret: [0; 32], salt: 0 });
        DamageNotes::load(volume.clone())?.add_everywhere()?;
        Stamp::forget(&volume)
    }

    /// Frees every thread that is waiting for the archive, permanently, so that a validator can
    /// stop.
    pub fn close_archive(&self) {
        self.log.options().archive.iter().for_each(|archive| archive.close());
    }

    /// Notes that all history up to `checkpoint` has been put. Once that is all in the archive,
    /// a validator that loses this data folder can take the archive up from there.
    pub fn put_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), Error> {
        self.log.put_checkpoint(checkpoint)
    }

    /// How far the archive of this validator's earlier data folders goes, if one has been found
    /// and is neither taken up nor refused yet. Nothing is read from it until it is taken up.
    pub fn earlier_archive(&self) -> Option<Checkpoint> {
        self.log.offered()
    }

    /// Takes up the [earlier archive](Self::earlier_archive) permanently if it ends at `agreed`,
    /// and otherwise refuses it. `agreed` must come from the network's log. Says whether it took it
    /// up.
    pub fn take_up_archive(&self, agreed: Checkpoint) -> Result<bool, Error> {
        self.log.settle_offer(agreed)
    }

    /// How far the archive goes that this data folder has taken up.
    pub fn inherited(&self) -> Option<Checkpoint> {
        self.log.inherited()
    }
}
