//! Each thing that the archiver does to the archive. None remembers anything, so any can be repeated.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_protocol::{Cut, CutNumber, codec};
use tidewater_scheduler::Pace;
use tidewater_storage::disk::Caching;
use tidewater_storage::{Error, Store};

use super::ending::{Ending, cuts_up_to};
use super::{
    Archive, CHECKPOINTS, ENDINGS, GROUP_CUTS, Item, Lack, file_name, numbered, table_name,
};
use crate::shelf::Checked;
use crate::{Checkpoint, Chunk, FileId, FileKind, History, Pages, Place};

/// The most that the archiver puts off: under a minute at the target. A stop must copy it within 25 s.
const MOST_BACKLOG_BYTES: u64 = 4 << 30;

/// Why an object is not in the archive.
pub(super) enum Failure {
    /// It could not be stored.
    Unstored(Error),
    /// The store took it, and does not give all of it back. More of the same will hardly help.
    Unreadable(Error),
    /// A rebuild would miss it.
    Lacking(Lack),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Unstored(error)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Unstored(error) | Failure::Unreadable(error) => error,
            Failure::Lacking(lack) => Self::Unavailable(format!("the archive lacks {lack}")),
        }
    }
}

pub(super) struct Copier {
    pub archive: Arc<Archive>,
    pub history: Arc<History>,
    pub store: Store,
    /// Without one, it never waits.
    pub pace: Option<Pace>,
    /// The size of the chunks that have a task, and how many cuts there were at the last survey.
    pub planned: Mutex<(u64, u64)>,
    /// The local chunks that have been read in full under a second name in the archive.
    pub linked: Mutex<BTreeSet<FileId>>,
}

impl Copier {
    /// Makes sure that the archive has a sound copy of a local file. Says whether it had none.
    pub fn file(&self, id: FileId) -> Result<bool, Failure> {
        if self.check_copy(&self.archive, id).is_ok() {
            return Ok(false);
        }
        self.put(id)?;
        self.check_copy(&self.archive, id).map(|()| true).map_err(Failure::Unreadable)
    }

    /// Stores a chunk that the archive has never had, and reads that copy, on which a clean stop relies (A1).
    /// One that `is_leaving` may be given a second name instead.
    pub fn new_chunk(&self, id: FileId, is_leaving: bool) -> Result<(), Failure> {
        let is_linked = is_leaving && self.link(id);
        if !is_linked {
            self.put(id)?;
        }
        self.check_copy(&self.archive, id).map_err(Failure::Unreadable)?;
        self.history.shelf().on_read_back(id, Checked::LocalCopy);
        self.linked.lock().extend(is_linked.then_some(id));
        Ok(())
    }

    /// Says whether the marked archive's copy of a chunk is now the local file itself.
    fn link(&self, id: FileId) -> bool {
        self.history.shelf().path_of(id).is_some_and(|path| self.archive.link(id, &path))
    }

    fn put(&self, id: FileId) -> Result<(), Error> {
        let local = self.history.shelf().pages(id, Caching::Bypassed);
        let note = |_: &Error| self.history.note(id, Place::Shelf);
        self.archive.put(&file_name(id), self.parts(&local).map(|it| it.inspect_err(note)))?;
        self.history.shelf().on_read_back(id, Checked::LocalCopy);
        Ok(())
    }

    /// Deletes a local chunk, just after all of it has been read from the marked archive (A2). One
    /// that has been read as a link, and still is one, only loses a name. So it is not read again.
    pub fn evict(&self, id: FileId) -> Result<(), Failure> {
        let (archive, was_linked) = (self.archive.pinned()?, self.linked.lock().remove(&id));
        let checked = match was_linked && self.link(id) {
            true => probe(archive.pages(id, Caching::Bypassed)),
            false => self.check_copy(&archive, id),
        };
        checked.map_err(Failure::Unreadable)?;
        self.history.shelf().on_read_back(id, Checked::ArchivedCopy);
        Ok(self.history.shelf().remove(id)?)
    }

    /// Reads every page, and makes each call that a reader makes.
    fn check_copy(&self, archive: &Archive, id: FileId) -> Result<(), Error> {
        let pages = archive.pages(id, Caching::Bypassed);
        self.parts(&pages).try_for_each(|part| part.map(drop))?;
        if id.kind == FileKind::Chunk { probe(pages) } else { Ok(()) }
    }

    /// It must follow new cuts and the disk while every thread waits, and none surveys. What is put off
    /// also stays in the write log, so it may take only half of the spare room.
    pub fn backlog(&self) -> f64 {
        let (planned_bytes, surveyed) = *self.planned.lock();
        let newer = |it: Cut| it.number.next().0.saturating_sub(surveyed) * it.chunk_size_bytes;
        let size_bytes = planned_bytes + self.history.table().newest().map_or(0, newer);
        (1 + size_bytes) as f64 / MOST_BACKLOG_BYTES.min(self.store.spare_bytes() / 2) as f64
    }

    fn parts(&self, pages: &Pages) -> impl Iterator<Item = Result<Bytes, Error>> {
        pages.parts_by(self.history.shelf().sums(pages.id())).inspect(|part| {
            if let Some((pace, part)) = self.pace.as_ref().zip(part.as_ref().ok()) {
                pace.pay(part.len(), || self.backlog());
            }
        })
    }

    /// Makes sure that the archive has a sound object of that name.
    pub fn object(&self, name: &str, items: Vec<Item>) -> Result<(), Failure> {
        self.archive.check_items(name).or_else(|_| self.replace(name, items.into_iter().map(Ok)))
    }

    /// A seal that is there stays. One that is read again after a start can be far larger, because the
    /// voting record nearest to its cut has gone.
    pub fn seal(&self, name: &str, items: Vec<Item>) -> Result<(), Failure> {
        match (self.archive.items(name).next(), &items[0]) {
            (Some(Ok(Item::Seal(old))), Item::Seal(new)) if old.statement == new.statement => {
                self.object(name, items)
            }
            _ => self.replace(name, items.into_iter().map(Ok)),
        }
    }

    /// After `accept-loss` a number can be used again, so an object of that name is not enough.
    pub fn table(&self, group: u64) -> Result<(), Failure> {
        let cuts = cuts_up_to(self.history.table(), CutNumber((group + 1) * GROUP_CUTS - 1))?;
        if self.archive.cuts(group).is_ok_and(|archived| archived == cuts) {
            return Ok(());
        }
        self.replace(&table_name(group), [Ok(Item::Cuts(cuts))])
    }

    /// Copies the checkpoint of `cut`, if history of `factor` times its size lies between it and the last one.
    pub fn checkpoint(&self, cut: &Cut, factor: u64) -> Result<(), Failure> {
        let Some(saved) = self.store.checkpoint::<Checkpoint>(cut.last_height)? else {
            return Ok(());
        };
        let last = self.archive.checkpoints()?.next().transpose()?;
        let size_bytes: u64 = saved.files().iter().map(|file| file.size_bytes).sum();
        let mut wanted_bytes = size_bytes.saturating_mul(factor);
        let mut between = last.map_or(0, |(last, _)| last.0.saturating_add(1))..=cut.number.0;
        while wanted_bytes > 0 {
            let Some(number) = between.next() else { return Ok(()) };
            let row = self.history.table().get(CutNumber(number))?;
            wanted_bytes = wanted_bytes.saturating_sub(row.map_or(0, |it| it.chunk_size_bytes));
        }
        *self.history.archiving.lock() = saved.files().to_vec();
        let copied = saved.files().iter().try_for_each(|&id| self.file(id).map(drop));
        self.history.archiving.lock().clear();
        copied?;
        let record = Item::Record(codec::encode(&saved.description));
        self.replace(&numbered(CHECKPOINTS, cut.number), [Ok(record)])
    }

    /// Adds an ending. It never replaces one, and adds a second for the same block only at a stop, or
    /// with more batches. One with a flaw is stored too, and is then a failure.
    pub fn ending(&self, is_stopping: bool) -> Result<(), Failure> {
        // Readers cut an ending off at the end of the epoch in its name, so it must not span a handover.
        let (epoch, mut ending) = loop {
            let epoch = self.store.epoch();
            let ending = Ending::of(&self.store, self.history.table(), is_stopping)?;
            if self.store.epoch() == epoch {
                break (epoch, ending);
            }
        };
        let start = format!("{ENDINGS}/{:010}-{:020}-", epoch.0, ending.height.0);
        let number_of = |(_, name): (_, String)| name.strip_prefix(&start)?.parse::<u32>().ok();
        let last = self.archive.endings()?.into_iter().find_map(number_of);
        let name = |number: u64| format!("{start}{number:010}");
        let has_as_much = |number: u32| {
            let stored = self.archive.contents_of(&name(number.into()));
            stored.is_ok_and(|it| it.batches.is_superset(&ending.committed))
        };
        if is_stopping || !last.is_some_and(has_as_much) {
            self.replace(&name(last.map_or(0, |it| u64::from(it) + 1)), ending.items(&self.store))?;
        }
        ending.flaw.map_or(Ok(()), |flaw| Err(Failure::Unreadable(flaw)))
    }

    fn replace(
        &self,
        name: &str,
        items: impl IntoIterator<Item = Result<Item, Error>>,
    ) -> Result<(), Failure> {
        self.archive.put_items(name, items)?;
        self.archive.check_items(name).map_err(Failure::Unreadable)
    }
}

fn probe(chunk: Pages) -> Result<(), Error> {
    Chunk::open(chunk)?.probe(0)
}
