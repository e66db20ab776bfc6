//! Where the new files grow, and how they take the place of the old.
//!
//! All of it happens inside the data folder, which may be a mount point, and the only place that the
//! validator can write. The folder's `identity` is replaced last. So until every other file has
//! moved, the folder counts as old, and the next start finishes the move. Only files with a validator's
//! names are moved or removed. Evidence of lies stays where it is, since nothing can make it again.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tidewater_storage::is_own_name;

use crate::OldFolder;
use crate::error::{Error, In};

const IDENTITY: &str = "identity";
pub(crate) const NEW: &str = "upgrade";
const OLD: &str = OldFolder::ASIDE;
const INDEX: &str = "upgrade-index";
/// Holds an ending of the log that counts for nothing until it is renamed to [`NEW`].
const TRIAL: &str = "upgrade-trial";

/// A data folder whose identity is of an old format.
pub(crate) struct Layout<'a>(&'a Path);

impl<'a> Layout<'a> {
    /// Refuses root in another user's folder, since the validator could not use what root made. It also
    /// refuses a folder in which somebody else has taken a name that the upgrade needs.
    pub fn of(folder: &'a OldFolder) -> Result<Self, Error> {
        let data = folder.path.as_path();
        let identity = data.join(IDENTITY);
        let is_anothers = identity.metadata().in_file(&identity)?.uid() != 0;
        if is_anothers && rustix::process::geteuid().is_root() {
            return Err(Error::OtherUser(data.into()));
        }
        // A switch makes that folder only once all old files are in it.
        if data.join(OLD).exists() {
            return if folder.has_log()? { Err(Error::Mixed(data.into())) } else { Ok(Self(data)) };
        }
        let is_new = |name: &str| is_own_name(name) && !OldFolder::is_its_name(name);
        match files_in(data, is_new)?.pop() {
            Some(name) => Err(Error::InTheWay(data.join(name))),
            None => Ok(Self(data)),
        }
    }

    pub fn new_folder(&self) -> PathBuf {
        self.0.join(NEW)
    }

    pub fn index(&self) -> PathBuf {
        self.0.join(INDEX)
    }

    /// Removes what an earlier trial has left.
    pub fn fresh_trial(&self) -> Result<PathBuf, Error> {
        let trial = self.0.join(TRIAL);
        vacate(&trial).map(|()| trial)
    }

    pub fn accept_trial(&self) -> Result<(), Error> {
        vacate(&self.new_folder())?;
        rename(&self.0.join(TRIAL), &self.new_folder())?;
        sync(self.0)
    }

    pub fn is_switching(&self) -> bool {
        self.leaving().exists() || self.0.join(OLD).exists()
    }

    /// Holds some of the old files, and is renamed once it holds all.
    fn leaving(&self) -> PathBuf {
        self.0.join(format!("{OLD}-partly"))
    }

    /// Moves the old files aside and the new ones up. The caller holds the folder's lock.
    pub fn switch(&self) -> Result<(), Error> {
        while self.switch_one_step()? {}
        Ok(())
    }

    /// Which step is next follows from the names alone. Returns whether any is left.
    fn switch_one_step(&self) -> Result<bool, Error> {
        let [new, leaving, old] = [self.new_folder(), self.leaving(), self.0.join(OLD)];
        if !new.join(IDENTITY).exists() {
            return Err(Error::Mixed(self.0.into()));
        }
        if self.index().exists() {
            fs::remove_file(self.index()).in_file(&self.index())?;
        } else if !self.is_switching() {
            fs::create_dir(&leaving).in_file(&leaving)?;
        } else if !old.exists() {
            if !move_all(self.0, &leaving, OldFolder::is_its_name)? {
                let copy = leaving.join(IDENTITY);
                fs::copy(self.0.join(IDENTITY), &copy).in_file(&copy)?;
                sync(&copy).and_then(|()| sync(&leaving))?;
                rename(&leaving, &old)?;
            }
        } else if !move_all(&new, self.0, is_written_here)? {
            rename(&new.join(IDENTITY), &self.0.join(IDENTITY))?;
            sync(self.0)?;
            return remove_folder(&new).map(|()| false);
        }
        sync(self.0).map(|()| true)
    }
}

/// What a validator may have written while it ran in the new folder.
fn is_written_here(name: &str) -> bool {
    is_own_name(name) || name.starts_with("evidence-epoch-")
}

fn files_in(folder: &Path, is_chosen: fn(&str) -> bool) -> Result<Vec<String>, Error> {
    let entries: Vec<_> = folder.read_dir().and_then(Iterator::collect).in_file(folder)?;
    let names = entries.iter().filter(|it| it.path().is_file()).map(fs::DirEntry::file_name);
    Ok(names.filter_map(|it| it.into_string().ok()).filter(|it| is_chosen(it)).collect())
}

/// Durably moves what is chosen, but never the identity. Says whether there was any.
fn move_all(from: &Path, to: &Path, is_chosen: fn(&str) -> bool) -> Result<bool, Error> {
    let mut names = files_in(from, is_chosen)?;
    names.retain(|it| it != IDENTITY);
    names.iter().try_for_each(|name| rename(&from.join(name), &to.join(name)))?;
    sync(to).and_then(|()| sync(from)).map(|()| !names.is_empty())
}

fn rename(from: &Path, to: &Path) -> Result<(), Error> {
    fs::rename(from, to).in_file(from)
}

fn sync(path: &Path) -> Result<(), Error> {
    File::open(path).and_then(|file| file.sync_all()).in_file(path)
}

fn vacate(path: &Path) -> Result<(), Error> {
    remove_folder(path)?;
    if path.exists() { Err(Error::InTheWay(path.into())) } else { Ok(()) }
}

/// Removes a validator's files. The folder stays if it holds any others.
fn remove_folder(path: &Path) -> Result<(), Error> {
    if !path.exists() {
        return Ok(());
    }
    let mut names = files_in(path, is_written_here)?;
    // Files without their label could not be told from a stranger's.
    names.sort_by_key(|it| it == IDENTITY);
    names.iter().try_for_each(|name| fs::remove_file(path.join(name)).in_file(path))?;
    match fs::remove_dir(path) {
        Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(()),
        removed => removed.in_file(path),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn until_the_last_step_of_a_switch_the_folder_counts_as_old_and_no_file_is_lost() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path();
        let names = [IDENTITY, "segment-0000000000", "votes-0000000000"];
        for (place, text) in [("", "old"), (NEW, "new")] {
            fs::create_dir_all(data.join(place)).unwrap();
            names.iter().for_each(|name| fs::write(data.join(place).join(name), text).unwrap());
        }
        fs::write(data.join(INDEX), "").unwrap();
        fs::write(data.join("evidence-epoch-0"), "kept").unwrap();
        fs::create_dir(data.join("lost+found")).unwrap();

        let read =
            |place: &str, name: &str| fs::read_to_string(data.join(place).join(name)).unwrap();
        while Layout(data).switch_one_step().unwrap() {
            assert_eq!(read("", IDENTITY), "old");
        }
        for name in names {
            assert_eq!([read("", name), read(OLD, name)], ["new", "old"]);
        }
        assert_eq!(read("", "evidence-epoch-0"), "kept");
        assert_eq!(data.read_dir().unwrap().count(), names.len() + 3);
    }
}
