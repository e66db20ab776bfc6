//! What repair needs of the store: which records are sound, and a place for its own notes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{BatchDigest, Block, Height};

use super::chain::intact;
use super::{Store, batches};
use crate::Error;
use crate::record::{Key, Kind, Record};

const NOTES_FILE: &str = "repair";

impl Store {
    /// Whether the block is stored, and no read has found it damaged. This reads nothing.
    pub fn holds_block(&self, height: Height) -> bool {
        self.log.holds(self.key_in_log(Kind::Block, height))
    }

    /// The same for a batch.
    pub fn holds_batch(&self, digest: BatchDigest) -> bool {
        self.log.holds(batches::key(digest))
    }

    /// Whether the block can be read, and all of its batches were stored.
    pub fn holds_whole_block(&self, height: Height) -> Result<bool, Error> {
        let has_all =
            |block: Arc<Block>| batches::keys_in(&block).all(|it| self.log.locate(it).is_some());
        Ok(self.block(height)?.is_some_and(has_all))
    }

    /// The block, if it can be read and no read has found any of its batches damaged.
    pub fn sound_block(&self, height: Height) -> Option<Arc<Block>> {
        self.block(height)
            .ok()?
            .filter(|block| batches::keys_in(block).all(|it| self.log.holds(it)))
    }

    /// Rises with each record that is found damaged.
    pub fn damage_count(&self) -> u64 {
        self.log.damage_count()
    }

    /// The numbers of the write log's segments, oldest first.
    pub fn segments(&self) -> Vec<u64> {
        self.log.segments()
    }

    /// Reads a whole segment past the cache, to find its damaged records.
    pub fn check_segment(&self, segment: u64) -> Result<(), Error> {
        self.log.check_segment(segment)
    }

    /// What was last saved by [`Self::save_repair_notes`], unless it is lost.
    pub fn repair_notes<T: BorshDeserialize>(&self) -> Result<Option<T>, Error> {
        intact(self.log.volume().load_either(NOTES_FILE))
    }

    /// Replaces those notes, durably. One thread at a time may call this.
    pub fn save_repair_notes(&self, notes: &impl BorshSerialize) -> Result<(), Error> {
        let record = Record::encoding(Key::numbered(Kind::RepairNotes, 0), notes);
        self.log.volume().save_twice(NOTES_FILE, &record)
    }
}
