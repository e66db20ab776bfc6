//! Reading and writing whole files, with errors that name the file.

use std::fmt::Display;
use std::fs;
use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// A file or folder cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct FileError {
    /// Which.
    pub path: PathBuf,
    /// What is wrong with it, and where possible what to do.
    pub problem: String,
}

impl FileError {
    pub(crate) fn new(path: &Path, problem: impl Display) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }
}

/// Blames an error on a file.
pub(crate) trait InFile<T> {
    fn in_file(self, path: &Path) -> Result<T, FileError>;
}

impl<T, E: Display> InFile<T> for Result<T, E> {
    fn in_file(self, path: &Path) -> Result<T, FileError> {
        self.map_err(|error| FileError::new(path, error))
    }
}

/// Reads a text file and hands it to `parse`.
pub(crate) fn parse_file<T, E: Display>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T, FileError> {
    parse(&fs::read_to_string(path).in_file(path)?).in_file(path)
}

/// Writes a file, and the folders above it. It is synced, since a validator cannot start without it.
pub(crate) fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<(), FileError> {
    path.parent().map_or(Ok(()), fs::create_dir_all).in_file(path)?;
    let mut file = fs::File::create(path).in_file(path)?;
    file.write_all(contents.as_ref()).and_then(|()| file.sync_all()).in_file(path)
}

/// Writes a JSON file for its owner alone. It never replaces one.
pub(crate) fn write_secret(path: &Path, secret: &impl serde::Serialize) -> Result<(), FileError> {
    let text = serde_json::to_string_pretty(secret).expect("keys are plain data") + "\n";
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    let mut file = file.in_file(path)?;
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).in_file(path)
}
