//! A validator's key file, and the newer ones that its operator has put beside it.
//!
//! Beside `validator.key`, every file named `validator.key.SOMETHING` is read too. The validator
//! uses whichever keys the committee names, so it changes keys at a handover without a restart.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tidewater_protocol::LinkKey;

use crate::ValidatorKeys;
use crate::files::FileError;

/// All the keys that a validator has had since it started.
pub struct Keyring {
    path: PathBuf,
    /// All others must belong to the same data folder.
    first: ValidatorKeys,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// In the order in which they were found. They stay when their files are renamed or removed.
    keys: Vec<ValidatorKeys>,
    /// What has been logged already.
    problems: BTreeSet<(PathBuf, String)>,
}

impl Keyring {
    /// The file at `path` may be gone, if its keys were stolen or retired and there are newer ones.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let first = ValidatorKeys::read(list(path).first().map_or(path, |first| first))?;
        let seen = Mutex::new(Seen { keys: vec![first.clone()], ..Seen::default() });
        Ok(Self { path: path.into(), first, seen })
    }

    /// The keys in the file that sorts first.
    pub fn first(&self) -> &ValidatorKeys {
        &self.first
    }

    /// Of the keys that the last scan knew.
    pub fn link_keys(&self) -> Vec<LinkKey> {
        self.seen.lock().keys.iter().map(ValidatorKeys::link_key).collect()
    }

    /// Reads the files again, and returns all keys that were ever in them, oldest first.
    pub fn scan(&self) -> Vec<ValidatorKeys> {
        let mut seen = self.seen.lock();
        for path in list(&self.path) {
            match self.read_successor(&path) {
                Ok(keys) if seen.keys.iter().any(|it| it.link_key() == keys.link_key()) => {}
                Ok(keys) => seen.keys.push(keys),
                Err(problem) => {
                    if seen.problems.insert((path.clone(), problem.clone())) {
                        tracing::warn!(file = %path.display(), problem, "not using a key file");
                    }
                }
            }
        }
        seen.keys.clone()
    }

    fn read_successor(&self, path: &Path) -> Result<ValidatorKeys, String> {
        let keys = ValidatorKeys::read(path).map_err(|error| error.problem)?;
        if keys.has_signer() != self.first.has_signer() {
            return Err("either all of a validator's key files name a signer, or none".into());
        }
        let problem =
            "it was not made from this validator's keys, so it cannot open the data folder";
        (keys.owner() == self.first.owner()).then_some(keys).ok_or(problem.into())
    }
}

/// The key files that exist, sorted by name.
pub(crate) fn list(path: &Path) -> Vec<PathBuf> {
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_key_file = |entry: &fs::DirEntry| {
        let found = entry.file_name();
        let suffix = found.to_str().and_then(|found| found.strip_prefix(&*name));
        suffix.is_some_and(|suffix| suffix.starts_with('.'))
    };
    let newer = fs::read_dir(folder).into_iter().flatten().flatten().filter(is_key_file);
    let mut newer: Vec<_> = newer.map(|entry| entry.path()).collect();
    newer.sort();
    path.exists().then(|| path.into()).into_iter().chain(newer).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_name_can_be_used_for_one_change_after_another_but_not_for_a_strangers_keys() {
        let folder = tempfile::tempdir().unwrap();
        let [path, next] = ["validator.key", "validator.key.2"].map(|it| folder.path().join(it));
        let mut expected = vec![ValidatorKeys::generate()];
        expected[0].write(&path).unwrap();
        ValidatorKeys::generate().write(&folder.path().join("validator.key.other")).unwrap();
        let keyring = Keyring::read(&path).unwrap();
        for change in 1..=2 {
            expected.push(expected[change - 1].successor());
            expected[change].write(&next).unwrap();
            assert!(keyring.scan() == expected);
            fs::rename(&next, &path).unwrap();
        }
    }
}
