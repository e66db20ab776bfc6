//! What each segment and run is called in the archive. No object is ever replaced (W13).
//!
//! A data folder and its backups share a salt, and so the names of their objects. Once a backup is
//! restored, it fills the same segments with other bytes. So a folder that finds a name taken uses
//! the next *version* of it, and remembers that it did. It looks before it stores, which is all
//! that protects an object in a store that cannot refuse a name.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};

use crate::archive::{IfTaken, get_beside, put_and_compare};
use crate::catalog::Inheritance;
use crate::log::Stamp;
use crate::record::{FolderKey, Key, Kind, Record};
use crate::volume::Volume;
use crate::{Archive, Error};

const VERSIONS_FILE: &str = "versions";
/// A name counts as taken once so many reads of it have failed. Sooner, every error that passes
/// would add to the versions.
const MOST_FAILURES: u32 = 100;

/// A file that has a copy in the archive.
#[derive(Clone, Copy)]
pub enum Archived<'a> {
    Segment(u64),
    /// The run over these segments.
    Run(&'a Range<u64>),
}

/// Which version of each name is one data folder's. Unless it was restored, that is always 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Versions {
    /// Each holds from its segment up to the next that is listed.
    segments: BTreeMap<u64, u32>,
    /// By the first of its segments, and the one after the last.
    runs: BTreeMap<(u64, u64), u32>,
}

impl Versions {
    fn of(&self, file: Archived<'_>) -> u32 {
        let listed = match file {
            Archived::Segment(segment) => {
                self.segments.range(..=segment).next_back().map(|it| it.1)
            }
            Archived::Run(segments) => self.runs.get(&(segments.start, segments.end)),
        };
        listed.copied().unwrap_or(0)
    }

    fn set(&mut self, file: Archived<'_>, version: u32) {
        match file {
            Archived::Run(segments) => {
                _ = self.runs.insert((segments.start, segments.end), version)
            }
            Archived::Segment(segment) => {
                let next = self.of(Archived::Segment(segment + 1));
                self.segments.extend([(segment, version), (segment + 1, next)]);
                let mut before = 0;
                self.segments
                    .retain(|_, version| std::mem::replace(&mut before, *version) != *version);
            }
        }
    }

    /// Whether both mean the same objects by these segments, and by every run among them.
    pub fn agree_on(&self, other: &Self, segments: &Range<u64>) -> bool {
        let agree = |file: Archived<'_>| self.of(file) == other.of(file);
        [self, other].iter().all(|one| {
            let changes = one.segments.range(segments.clone()).map(|(&first, _)| first);
            let runs = one.runs.keys().map(|&(start, end)| start..end);
            changes.chain([segments.start]).all(|it| agree(Archived::Segment(it)))
                && runs
                    .filter(|run| segments.start <= run.start && run.end <= segments.end)
                    .all(|run| agree(Archived::Run(&run)))
        })
    }
}

pub struct Objects {
    volume: Volume,
    /// Of this data folder and of those that it has inherited, by salt.
    versions: RwLock<BTreeMap<u64, Versions>>,
    /// Whether this folder's were damaged or gone, and the catalog is yet to replace them.
    are_versions_lost: AtomicBool,
    /// Held while this folder's versions are being saved.
    saving: Mutex<()>,
    /// What this process has found free, and has failed to store. Such an object may be spoiled, or
    /// not durable yet.
    unfinished: Mutex<BTreeSet<String>>,
    /// How often in a row it could not be told whether a name is free.
    failures: Mutex<BTreeMap<String, u32>>,
}

impl Objects {
    /// `has_moved` is whether a segment may have left the folder. Its versions were saved before that.
    pub fn load(volume: Volume, has_moved: bool) -> Result<Self, Error> {
        let (own, are_versions_lost) = match volume.load_either(VERSIONS_FILE) {
            Err(Error::Damaged { .. }) => (Versions::default(), true.into()),
            Ok(None) if has_moved => (Versions::default(), true.into()),
            loaded => (loaded?.unwrap_or_default(), false.into()),
        };
        let versions = RwLock::new([(volume.key().salt, own)].into());
        let (saving, unfinished, failures) = Default::default();
        Ok(Self { volume, versions, are_versions_lost, saving, unfinished, failures })
    }

    /// If so, a backup's objects may be read in place of ours. Their records are true, but ours may
    /// seem absent or damaged.
    pub fn are_versions_lost(&self) -> bool {
        self.are_versions_lost.load(Ordering::Acquire)
    }

    /// Makes these this folder's versions, durably.
    pub fn save_versions(&self, versions: Versions) -> Result<(), Error> {
        let record = Record::encoding(Key::numbered(Kind::Catalog, 0), &versions);
        self.volume.save_twice(VERSIONS_FILE, &record)?;
        self.versions.write().insert(self.volume.key().salt, versions);
        self.are_versions_lost.store(false, Ordering::Release);
        Ok(())
    }

    /// Saves them even if all are 0, so that a start can tell when the file has gone.
    pub fn save_versions_unless_saved(&self) -> Result<(), Error> {
        let _saving = self.saving.lock();
        if self.volume.open(VERSIONS_FILE)?.is_some() {
            return Ok(());
        }
        self.save_versions(self.own_versions())
    }

    pub fn inherit(&self, inheritance: &Inheritance) {
        let folders = inheritance.folders.iter().map(|it| (it.salt, it.versions.clone()));
        self.versions.write().extend(folders);
    }

    pub fn own_versions(&self) -> Versions {
        self.versions.read()[&self.volume.key().salt].clone()
    }

    /// The object that holds `folder`'s copy of a file.
    pub fn name(&self, folder: FolderKey, file: Archived<'_>) -> String {
        name_of(folder, file, self.version(folder, file))
    }

    /// This folder's copy of a file, if the archive has one.
    pub fn fetch_own(
        &self,
        archive: &dyn Archive,
        file: Archived<'_>,
    ) -> Result<Option<Vec<u8>>, Error> {
        fetch(archive, &self.name(self.volume.key(), file), None)
    }

    /// Leaves this folder's copy of a file behind, so that the next is stored under another name.
    pub fn pass_over(&self, file: Archived<'_>) -> Result<(), Error> {
        self.remember(file, self.version(self.volume.key(), file) + 1)
    }

    fn version(&self, folder: FolderKey, file: Archived<'_>) -> u32 {
        self.versions.read().get(&folder.salt).map_or(0, |versions| versions.of(file))
    }

    /// Stores `bytes` under the first version that is free, unless one holds them already.
    /// Once this returns, [`Self::name`] gives that version, even after a power loss.
    ///
    /// Read the stamp first, so that an outage is not held against a name.
    pub fn store(
        &self,
        archive: &dyn Archive,
        stamp: &Stamp,
        file: Archived<'_>,
        bytes: Vec<u8>,
    ) -> Result<(), Error> {
        if self.are_versions_lost() {
            return Err(Error::Unavailable("the archive's catalog has not been read yet".into()));
        }
        let (folder, witness) = (self.volume.key(), stamp.witness());
        let mut version = self.version(folder, file);
        let mut has_spoiled_one = false;
        loop {
            let object = name_of(folder, file, version);
            let is_unfinished = self.unfinished.lock().contains(&object);
            if self.failures.lock().get(&object).is_some_and(|&it| it >= MOST_FAILURES) {
                has_spoiled_one |= is_unfinished;
                version += 1;
                continue;
            }
            let read = || self.fetch_or_count(archive, &object, witness);
            match stamp.confirm(read()?, read)? {
                Some(stored) if stored != bytes => {
                    has_spoiled_one |= is_unfinished;
                    version += 1;
                }
                Some(_) if !is_unfinished => break stamp.check()?,
                _ => {
                    let put = |object: &str, if_taken, bytes| {
                        put_and_compare(archive, object, if_taken, bytes, witness, || stamp.check())
                    };
                    // Otherwise a store that gives nothing back unchanged would use up name after name.
                    if has_spoiled_one {
                        let trial = format!("{}.trial", name_of(folder, file, 0));
                        put(&trial, IfTaken::Replace, bytes.clone())?;
                    }
                    self.unfinished.lock().insert(object.clone());
                    put(&object, IfTaken::Keep, bytes)?;
                    self.unfinished.lock().remove(&object);
                    break;
                }
            }
        }
        // A full disk cannot note another version, so the names that have failed get another chance.
        self.remember(file, version).inspect_err(|_| self.failures.lock().clear())
    }

    fn fetch_or_count(
        &self,
        archive: &dyn Archive,
        object: &str,
        witness: Option<&str>,
    ) -> Result<Option<Vec<u8>>, Error> {
        fetch(archive, object, witness)
            .inspect(|_| _ = self.failures.lock().remove(object))
            .inspect_err(|_| *self.failures.lock().entry(object.into()).or_default() += 1)
    }

    fn remember(&self, file: Archived<'_>, version: u32) -> Result<(), Error> {
        if self.version(self.volume.key(), file) == version {
            return Ok(());
        }
        let (_saving, mut versions) = (self.saving.lock(), self.own_versions());
        versions.set(file, version);
        self.save_versions(versions)
    }
}

fn fetch(
    archive: &dyn Archive,
    object: &str,
    witness: Option<&str>,
) -> Result<Option<Vec<u8>>, Error> {
    match get_beside(archive, object, witness) {
        Ok(stored) => Ok(Some(stored)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(Error::Unavailable(format!("cannot read {object}: {error}"))),
    }
}

fn name_of(folder: FolderKey, file: Archived<'_>, version: u32) -> String {
    let name = folder.object_name(&match file {
        Archived::Segment(segment) => crate::log::file_name(segment),
        Archived::Run(segments) => crate::index::file_name(segments),
    });
    if version == 0 { name } else { format!("{name}.{version}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn w13_segments_that_move_out_of_order_end_up_as_one_stretch() {
        let mut versions = Versions::default();
        for (segment, version) in [(7, 1), (5, 1), (8, 2), (6, 1)] {
            versions.set(Archived::Segment(segment), version);
        }
        assert_eq!(versions.segments, [(5, 1), (8, 2), (9, 0)].into());

        let mut other = Versions::default();
        other.set(Archived::Run(&(12..16)), 1);
        let stretches = [0..5, 0..6, 6..7, 9..15, 9..16];
        let agreed = stretches.map(|segments| versions.agree_on(&other, &segments));
        assert_eq!(agreed, [true, false, false, true, false]);
    }
}
