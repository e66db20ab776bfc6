//! One small file for each checkpoint. It is written last, so it says that the checkpoint is whole.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::Height;

use super::Store;
use crate::Error;
use crate::record::{Key, Kind, Record};

const FILE_PREFIX: &str = "checkpoint-";

fn file_name(height: Height) -> String {
    format!("{FILE_PREFIX}{:020}", height.0)
}

impl Store {
    /// Saves the checkpoint after the block at `height`, durably. The log is synced first, so that no
    /// checkpoint is ahead of it. One thread at a time may call this.
    pub fn save_checkpoint(&self, height: Height, body: &impl BorshSerialize) -> Result<(), Error> {
        let record = Record::encoding(Key::numbered(Kind::Checkpoint, height.0), body);
        // A checkpoint is how the log gets trimmed, so it may go as far into the reserve as commits.
        let needed_bytes = self.options().reserve_bytes / 2 + 2 * record.body.len() as u64;
        self.log.volume().require_space(needed_bytes)?;
        self.sync()?;
        self.log.volume().save_twice(&file_name(height), &record)
    }

    /// The heights of the saved checkpoints, oldest first.
    pub fn checkpoints(&self) -> Result<Vec<Height>, Error> {
        Ok(self.log.volume().list_numbered(FILE_PREFIX)?.into_iter().map(Height).collect())
    }

    /// Reads the checkpoint at `height`, past the cache.
    pub fn checkpoint<T: BorshDeserialize>(&self, height: Height) -> Result<Option<T>, Error> {
        self.log.volume().load_either(&file_name(height))
    }

    /// Removes the checkpoint at `height` durably, if there is one.
    pub fn remove_checkpoint(&self, height: Height) -> Result<(), Error> {
        self.log.volume().remove(&file_name(height))?;
        self.log.volume().sync_names()
    }
}
