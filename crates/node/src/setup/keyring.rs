//! A validator's key file, and the newer ones that its operator has put beside it.
//!
//! Beside `validator.key`, every file named `validator.key.SOMETHING` is read too. The validator
//! uses whichever keys the committee names, so it changes keys at a handover without a restart.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::ValidatorKeys;
use super::files::FileError;

pub(crate) struct Keyring {
    path: PathBuf,
    /// The keys in the file that sorts first, which all others must be successors of.
    first: ValidatorKeys,
    /// Every file that has been seen, and its keys or what was last wrong with it.
    files: Mutex<BTreeMap<PathBuf, Result<ValidatorKeys, String>>>,
}

impl Keyring {
    /// The file at `path` may be gone, if its keys were stolen or retired and there are newer ones.
    pub(crate) fn read(path: &Path) -> Result<Self, FileError> {
        let first = ValidatorKeys::read(list(path).first().map_or(path, |first| first))?;
        let keyring = Self { path: path.into(), first, files: Mutex::default() };
        keyring.scan();
        Ok(keyring)
    }

    pub(crate) fn first(&self) -> &ValidatorKeys {
        &self.first
    }

    /// Looks for new files, and returns all keys in the order of their files' names.
    pub(crate) fn scan(&self) -> Vec<ValidatorKeys> {
        let mut files = self.files.lock();
        for path in list(&self.path) {
            if !files.get(&path).is_some_and(Result::is_ok) {
                let keys = self.read_successor(&path);
                if let Err(problem) = &keys
                    && files.get(&path).and_then(|it| it.as_ref().err()) != Some(problem)
                {
                    tracing::warn!(file = %path.display(), problem, "not using a key file");
                }
                files.insert(path, keys);
            }
        }
        files.values().flatten().cloned().collect()
    }

    fn read_successor(&self, path: &Path) -> Result<ValidatorKeys, String> {
        let keys = ValidatorKeys::read(path).map_err(|error| error.problem)?;
        let problem =
            "it was not made from this validator's keys, so it cannot open the data folder";
        (keys.owner() == self.first.owner()).then_some(keys).ok_or(problem.into())
    }
}

/// The key files that exist, sorted by name.
fn list(path: &Path) -> Vec<PathBuf> {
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
