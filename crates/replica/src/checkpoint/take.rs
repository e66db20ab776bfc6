//! Writing a checkpoint's new files, a little at a time, while execution goes on.

use std::sync::Arc;

use tidewater_history::{Draft, FileId, FileKind, Manifest, PageWriter, Tail};
use tidewater_ledger::{Capture, Progress, Writing};
use tidewater_protocol::{Block, Cut, CutNumber, Height, codec};
use tidewater_storage::Error;

use super::{Files, Root};
use crate::repair::reads_back;
use crate::shared::Shared;

/// What one step writes: with one more batch, two huge pages. A larger write would hold up the log's syncs.
pub(crate) const STEP_BYTES: usize = 3 << 20;

/// How far a step of a long write has come.
pub(crate) enum Step<T> {
    Advanced,
    /// To spare the disk, or for something that it needs.
    Waiting,
    Complete(T),
}

pub(crate) struct Taking {
    number: CutNumber,
    ledger: Writing<FileId>,
    blocks: Vec<(Height, FileId)>,
    /// The blocks that no file holds yet.
    new_blocks: Vec<Arc<Block>>,
    first_recent: Height,
    root: Option<FileId>,
    file: Option<NewFile>,
}

impl Taking {
    /// `recent` are the blocks of the last batch lifetime, oldest first.
    pub fn begin(
        number: CutNumber,
        capture: &Capture,
        previous: Option<&Files>,
        mut recent: Vec<Arc<Block>>,
    ) -> Self {
        let first_recent = recent.first().map(|block| block.height()).unwrap_or_default();
        let mut blocks = previous.map(|it| it.blocks.clone()).unwrap_or_default();
        blocks.retain(|&(last, _)| last >= first_recent);
        recent.retain(|block| blocks.last().is_none_or(|&(last, _)| block.height() > last));
        let ledger = Writing::new(capture, previous.map(|it| &it.ledger));
        Self { number, ledger, blocks, new_blocks: recent, first_recent, root: None, file: None }
    }

    /// Works on the files that the next checkpoint builds on. After an error that is not fatal, the
    /// next step goes on from the same place.
    pub fn step(&mut self, shared: &Shared, must_hurry: bool) -> Result<Step<()>, Error> {
        // Every validator writes at the same moment, so a burst would slow the syncs of a whole quorum.
        if let Some(file) = &mut self.file {
            if file.step(shared)? {
                self.ledger.reuse(std::mem::take(&mut file.pages));
                self.file = None;
            } else if !must_hurry {
                return Ok(Step::Waiting);
            }
            return Ok(Step::Advanced);
        }
        let progress = {
            let _turn = (!must_hurry).then(|| shared.turn.lock());
            self.ledger.step(&shared.ledger.read())
        };
        match (progress, self.new_blocks.last().map(|block| block.height())) {
            (Progress::Advanced, _) => {}
            (Progress::File(contents), _) => {
                let file = self.add(contents);
                self.ledger.name_file(file);
            }
            (Progress::Done, Some(last)) => {
                let contents = codec::encode(&std::mem::take(&mut self.new_blocks));
                let file = self.add(contents);
                self.blocks.push((last, file));
            }
            (Progress::Done, None) => return Ok(Step::Complete(())),
        }
        Ok(Step::Advanced)
    }

    /// Those files, once [`Self::step`] is complete.
    pub fn files(&self) -> Files {
        Files { ledger: self.ledger.layout().clone(), blocks: self.blocks.clone() }
    }

    /// Begins the root of `cut`, which follows `tail`. Once more steps have written it, this gives the
    /// manifest.
    pub fn end(&mut self, tail: &Tail, cut: Cut) -> Option<Manifest> {
        let (files, first_recent) = (self.files(), self.first_recent);
        let Some(root) = self.root else {
            let root = Root { files, first_recent, tail: tail.clone(), cut };
            self.root = Some(self.add(codec::encode(&root)));
            return None;
        };
        Some(Manifest { head: *files.ledger.head(), files: files.all().chain([root]).collect() })
    }

    fn add(&mut self, contents: Vec<u8>) -> FileId {
        self.file.insert(NewFile::of(self.number, contents)).id
    }
}

/// Makes a lost file again from memory, and says whether memory still has what it held.
pub(crate) fn remake(shared: &Shared, files: &Files, id: FileId) -> Result<bool, Error> {
    let contents = files.ledger.remake(&id, &shared.ledger.read());
    let Some(mut file) = contents.map(|it| NewFile::of(id.number, it)).filter(|it| it.id == id)
    else {
        return Ok(false);
    };
    for _ in 0..=file.pages.len() / STEP_BYTES {
        if file.step(shared)? {
            break;
        }
    }
    Ok(true)
}

/// A file on its way to the shelf.
struct NewFile {
    id: FileId,
    pages: Vec<u8>,
    draft: Option<Draft>,
}

impl NewFile {
    fn of(number: CutNumber, contents: Vec<u8>) -> Self {
        let (id, pages) = PageWriter::whole(FileKind::State, number, contents);
        Self { id, pages, draft: None }
    }

    /// Says whether it is there now, and has been read back.
    fn step(&mut self, shared: &Shared) -> Result<bool, Error> {
        let Shared { history, doubts, .. } = shared;
        let draft = match &mut self.draft {
            Some(draft) => draft,
            // A start or a join may have left it.
            None if history.shelf().has(self.id) && reads_back(history, self.id) => {
                return Ok(true);
            }
            none => none.insert(history.shelf().draft(&self.id.name())?),
        };
        let rest = &self.pages[draft.size_bytes() as usize..];
        if !rest.is_empty() {
            draft.append(&rest[..rest.len().min(STEP_BYTES)])?;
        }
        if draft.size_bytes() < self.id.size_bytes {
            return Ok(false);
        }
        draft.publish(self.id)?;
        self.draft = None;
        if !reads_back(history, self.id) {
            tracing::warn!(file = self.id.name(), "a new file of state does not read back");
            return Err(Error::damaged(&self.id.name(), 0));
        }
        doubts.dispel(self.id);
        Ok(true)
    }
}
