//! The archiver's last word: whether the archive has all that a rebuild needs (A6).

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use tidewater_protocol::Height;
use tidewater_storage::Error;

use super::copying::{Copier, Failure};
use super::{Inventory, Lack};
use crate::{FileId, FileKind, GROUP_CUTS};

/// A stop reads so much of the files that a rebuild needs, and lists the others. It has only seconds.
const STOP_READ_BYTES: u64 = 64 << 20;

impl Copier {
    /// Takes an inventory, reads the files that are suspected, and at a stop some others, and
    /// tells the [standing](super::Standing). What is still lacking then is a failure.
    ///
    /// No other task stores the files of the base again, or can replace what the data folder no
    /// longer has. So this does, the latter with a newer checkpoint.
    pub fn check(&self, is_stopping: bool) -> Result<(), Failure> {
        let read_bytes = STOP_READ_BYTES * u64::from(is_stopping);
        let suspects = self.history.standing().lacks();
        let mut inventory = self.read_inventory(&suspects, read_bytes)?;
        let lost = Vec::from_iter(files_in(&inventory.lacks).filter(|&it| !self.is_copied(it)));
        if !lost.is_empty() {
            self.history.standing().note(inventory.lacks.iter().copied());
            let (local, gone): (Vec<_>, Vec<_>) =
                lost.into_iter().partition(|&it| self.history.shelf().has(it));
            local.into_iter().try_for_each(|file| self.file(file).map(drop))?;
            if !gone.is_empty() {
                self.new_base(&inventory)?;
            }
            inventory = self.read_inventory(&inventory.lacks, 0)?;
        }
        if is_stopping {
            inventory.lacks.extend(self.only_in_the_log()?.into_iter().map(Lack::File));
        }
        self.history.standing().on_checked(&suspects, &inventory);
        inventory.lacks.first().map_or(Ok(()), |&lack| Err(Failure::Lacking(lack)))
    }

    /// The lost chunks that could be made again from the write log (W17). A wipe would end that.
    fn only_in_the_log(&self) -> Result<Vec<FileId>, Error> {
        let Self { archive, history, store, .. } = self;
        let (mut logged, mut next) = (BTreeMap::<_, BTreeSet<_>>::new(), Height(1));
        while let Some(first) = store.first_block_from(next)
            && let Some(cut) = history.table().by_height(first)?
        {
            let id = FileId::chunk(&cut);
            let mut heights = (cut.first_height.0..=cut.last_height.0).map(Height);
            if !history.is_coded(id) && heights.all(|it| store.holds_block(it)) {
                logged.entry(id.number.0 / GROUP_CUTS).or_default().insert(id);
            }
            next = cut.last_height.next();
        }
        let unlisted = |(&group, ids): (_, &BTreeSet<_>)| Ok(ids - &archive.list_chunks(group)?);
        logged.iter().map(unlisted).flatten_ok().collect()
    }

    /// Whether it is a chunk that has a task of its own.
    fn is_copied(&self, file: FileId) -> bool {
        file.kind == FileKind::Chunk
            && self.history.shelf().has(file)
            && !self.history.is_spare(file)
    }

    fn read_inventory(
        &self,
        suspects: &BTreeSet<Lack>,
        read_bytes: u64,
    ) -> Result<Inventory, Error> {
        let mut inventory =
            self.history.standing().inventory(&self.archive, self.history.table())?;
        let within = |left_bytes: &mut u64, file: FileId| {
            *left_bytes = left_bytes.checked_sub(file.size_bytes)?;
            Some(file)
        };
        // A wipe deletes the local copies of older chunks too (A2).
        let mut local = if read_bytes > 0 { self.history.shelf().list()? } else { Vec::new() };
        let is_named = |id: &FileId| matches!(self.history.table().get(id.number), Ok(Some(cut)) if FileId::chunk(&cut) == *id);
        local.retain(|id| self.is_copied(*id) && is_named(id));
        let files = inventory.files().chain(local.into_iter().rev()).unique();
        let mut due = BTreeSet::from_iter(files.scan(read_bytes, within));
        due.extend(inventory.files().filter(|&it| suspects.contains(&Lack::File(it))));
        due.extend(files_in(suspects).filter(|&it| self.is_copied(it)));
        for file in due {
            if !inventory.lacks.contains(&Lack::File(file)) && !self.archive.gives_back(file)? {
                inventory.lacks.insert(Lack::File(file));
            }
        }
        Ok(inventory)
    }

    /// Stores the newest local checkpoint that the archived seal covers, or else the first that one will.
    fn new_base(&self, inventory: &Inventory) -> Result<(), Failure> {
        let heights = self.store.checkpoints()?.into_iter();
        let cuts: Vec<_> =
            heights.map(|it| self.history.table().by_height(it)).flatten_ok().try_collect()?;
        let sealed = cuts.iter().rfind(|cut| Some(cut.number) <= inventory.seal.map(|it| it.cut));
        sealed.or(cuts.first()).map_or(Ok(()), |cut| self.checkpoint(cut, 0))
    }
}

fn files_in(lacks: &BTreeSet<Lack>) -> impl Iterator<Item = FileId> {
    lacks.iter().filter_map(|lack| if let Lack::File(file) = lack { Some(*file) } else { None })
}
