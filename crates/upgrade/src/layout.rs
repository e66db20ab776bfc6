//! Where the new files grow, and how they take the place of the old.
//!
//! All of it happens inside the data folder, which may be a mount point, and the only place that the
//! validator can write. The folder's `identity` is replaced last. So until every other file has
//! moved, the folder counts as old, and the next start finishes the move.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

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
    /// Refuses root in another user's folder, since the validator could not use what root made.
    pub fn of(folder: &'a OldFolder) -> Result<Self, Error> {
        let data = folder.path.as_path();
        let identity = data.join(IDENTITY);
        let is_anothers = identity.metadata().in_file(&identity)?.uid() != 0;
        let is_refused = is_anothers && rustix::process::geteuid().is_root();
        if is_refused { Err(Error::OtherUser(data.into())) } else { Ok(Self(data)) }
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
        remove_folder(&trial).map(|()| trial)
    }

    pub fn accept_trial(&self) -> Result<(), Error> {
        remove_folder(&self.new_folder())?;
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
            if !move_all(self.0, &leaving, is_replaced)? {
                let copy = leaving.join(IDENTITY);
                fs::copy(self.0.join(IDENTITY), &copy).in_file(&copy)?;
                sync(&copy).and_then(|()| sync(&leaving))?;
                rename(&leaving, &old)?;
            }
        } else if !move_all(&new, self.0, |_| true)? {
            rename(&new.join(IDENTITY), &self.0.join(IDENTITY))?;
            sync(self.0)?;
            return remove_folder(&new).map(|()| false);
        }
        sync(self.0).map(|()| true)
    }
}

/// Evidence of lies stays where it is, since nothing can make it again.
fn is_replaced(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default();
    path.is_file() && !name.as_encoded_bytes().starts_with(b"evidence-")
}

/// Durably moves what is chosen, but never the identity. Says whether there was any.
fn move_all(from: &Path, to: &Path, is_chosen: fn(&Path) -> bool) -> Result<bool, Error> {
    let entries: Vec<_> = from.read_dir().and_then(Iterator::collect).in_file(from)?;
    let mut has_moved = false;
    for entry in entries.iter().filter(|it| it.file_name() != IDENTITY && is_chosen(&it.path())) {
        rename(&entry.path(), &to.join(entry.file_name()))?;
        has_moved = true;
    }
    sync(to).and_then(|()| sync(from)).map(|()| has_moved)
}

fn rename(from: &Path, to: &Path) -> Result<(), Error> {
    fs::rename(from, to).in_file(from)
}

fn sync(path: &Path) -> Result<(), Error> {
    File::open(path).and_then(|file| file.sync_all()).in_file(path)
}

fn remove_folder(path: &Path) -> Result<(), Error> {
    if path.exists() { fs::remove_dir_all(path).in_file(path) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn until_the_last_step_of_a_switch_the_folder_counts_as_old_and_no_file_is_lost() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path();
        let names = [IDENTITY, "segment-0", "votes-0"];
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
