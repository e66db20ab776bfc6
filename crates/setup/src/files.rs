//! Reading and writing whole files, with errors that name the file.

use std::fmt::Display;
use std::fs;
use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use tidewater_storage::disk::create_folder;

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
    /// Blames `problem` on `path`.
    pub fn new(path: &Path, problem: impl Display) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }
}

/// Blames an error on a file.
pub trait InFile<T> {
    /// Puts `path` before the error.
    fn in_file(self, path: &Path) -> Result<T, FileError>;
}

impl<T, E: Display> InFile<T> for Result<T, E> {
    fn in_file(self, path: &Path) -> Result<T, FileError> {
        self.map_err(|error| FileError::new(path, error))
    }
}

/// Reads a text file and hands it to `parse`.
pub fn parse_file<T, E: Display>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T, FileError> {
    parse(&fs::read_to_string(path).in_file(path)?).in_file(path)
}

/// Writes a file, and the folders above it. It is synced, since a validator cannot start without it.
pub fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<(), FileError> {
    let mut options = OpenOptions::new();
    write_durably(path, options.write(true).create(true).truncate(true), contents.as_ref())
}

/// Writes a JSON file for its owner alone. It never replaces one.
pub(crate) fn write_secret(path: &Path, secret: &impl serde::Serialize) -> Result<(), FileError> {
    let text = serde_json::to_string_pretty(secret).expect("keys are plain data") + "\n";
    write_durably(path, OpenOptions::new().write(true).create_new(true).mode(0o600), text.as_ref())
}

/// Once this returns, a power loss takes away neither the bytes nor any name that leads to them.
fn write_durably(path: &Path, options: &OpenOptions, bytes: &[u8]) -> Result<(), FileError> {
    let folder = path.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."));
    let write = || {
        fs::create_dir_all(folder)?;
        let mut file = options.open(path)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        create_folder(folder)
    };
    write().in_file(path)
}
