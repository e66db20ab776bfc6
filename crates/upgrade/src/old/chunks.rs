//! The chunks of a folder of format 5, which hold the blocks that have left its write log.
//!
//! They are found through the folder's own table of cuts, which names each by its hash. So whoever
//! runs the archive cannot slip in another.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use tidewater_history::{Archive, Caching, Chunk, FileId, History, Remote, Shelf};
use tidewater_protocol::{Batch, BatchDigest, Height};
use tidewater_storage::disk::Objects;
use tidewater_storage::{self as storage, Folder};

use super::OldFolder;
use super::log::AUDITED_AT_ONCE;
use crate::Error;

pub struct Chunks {
    history: History,
    /// Those that were read last, newest first. A batch lies in the chunk of its block.
    recent: VecDeque<FileId>,
    folder: OldFolder,
    archive: Option<Arc<dyn Remote>>,
}

impl Chunks {
    pub fn open(folder: &OldFolder, objects: Option<&Arc<dyn Objects>>) -> Result<Self, Error> {
        let own = format!("{}-{:016x}", folder.network, folder.owner);
        let found = objects.map(|objects| Archive::find(objects, folder.network)).transpose();
        let mut found = found.map_err(|error| away(&own, error))?.into_iter().flatten();
        let archive = found.find(|it| it.0 == own).map(|it| Arc::new(it.1) as Arc<dyn Remote>);
        let history = history_of(folder, archive.clone())?;
        Ok(Self { history, recent: VecDeque::new(), folder: folder.clone(), archive })
    }

    /// The last block of the last cut.
    pub fn last_height(&self) -> Height {
        self.history.table().newest().map_or(Height(0), |cut| cut.last_height)
    }

    /// Reads from the chunk that holds the block at `height`, if there is an intact one.
    pub fn at<T>(
        &mut self,
        height: Height,
        read: impl Fn(&Chunk, Height) -> Result<T, storage::Error>,
    ) -> Result<Option<T>, Error> {
        if height > self.last_height() {
            // A running validator may have cut and trimmed since.
            self.history = history_of(&self.folder, self.archive.clone())?;
        }
        let Ok(Some(cut)) = self.history.table().by_height(height) else { return Ok(None) };
        let id = FileId::chunk(&cut);
        if self.recent.front() != Some(&id) {
            self.recent.push_front(id);
            self.recent.truncate(AUDITED_AT_ONCE);
        }
        self.read(id, |chunk| read(chunk, height).map(Some))
    }

    /// A batch of a block that was read lately.
    pub fn batch(&self, digest: BatchDigest) -> Result<Option<Batch>, Error> {
        let found = |id: &FileId| self.read(*id, |chunk| chunk.batch(digest)).transpose();
        self.recent.iter().find_map(found).transpose()
    }

    fn read<T>(
        &self,
        id: FileId,
        read: impl Fn(&Chunk) -> Result<Option<T>, storage::Error>,
    ) -> Result<Option<T>, Error> {
        match self.history.read(id, Caching::Allowed, read) {
            Err(storage::Error::Damaged { .. }) => Ok(None),
            read => read.map_err(|error| away(&id.name(), error)),
        }
    }
}

fn history_of(folder: &OldFolder, archive: Option<Arc<dyn Remote>>) -> Result<History, Error> {
    Ok(History::open(Shelf::new(Arc::new(Folder::look_into(&folder.path)?), 0), archive))
}

fn away(object: &str, error: storage::Error) -> Error {
    Error::Archive { object: object.into(), source: io::Error::other(error) }
}
