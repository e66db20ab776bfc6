//! Keeps the programs of the first release from paying a key again (O9 and O10 in sdk/once.md).
//!
//! They know no books. But they take the key's file with the highest number for their own latest order,
//! and stop if they cannot read that. A fence that cannot be made is no error: nor can they store an order.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::Reference;

use super::earlier::EarlierFiles;
use crate::book::{Snapshot, blocking};
use crate::sync_name;

const FENCE: &[u8] = b"fence\n";

pub(super) struct Fences {
    files: EarlierFiles,
    /// The file that says that the book's older keys have theirs.
    mark: PathBuf,
    /// Whoever writes next takes all of these, so that many callers share one sync.
    unwritten: Mutex<Vec<Reference>>,
    /// A fence to which the next is a link, so that it costs only a name. It is held while they are written.
    model: Arc<tokio::sync::Mutex<Option<PathBuf>>>,
}

impl Fences {
    pub fn new(files: EarlierFiles, mark: PathBuf) -> Self {
        Self { files, mark, unwritten: Mutex::default(), model: Arc::default() }
    }

    /// Returns once the key's fence is synced.
    pub async fn add(&self, key: Reference) {
        self.unwritten.lock().push(key);
        let mut model = self.model.clone().lock_owned().await;
        let (files, keys) = (self.files.clone(), std::mem::take(&mut *self.unwritten.lock()));
        if !keys.is_empty() {
            _ = blocking(move || write_all(&files, keys.into_iter().map(Ok), &mut model)).await;
        }
    }

    /// For a key that is used up, perhaps from another folder. Mostly it has one.
    pub async fn add_if_lacking(&self, key: Reference) {
        if !(1..)
            .map(|it| self.files.path(key, it))
            .take_while(|it| it.exists())
            .any(|it| is_fence(&it))
        {
            self.add(key).await;
        }
    }

    /// Gives one to each key of a book's copy, the first time.
    pub async fn add_older(&self, snapshot: Arc<Snapshot>) {
        let (files, mark) = (self.files.clone(), self.mark.clone());
        let write = move || {
            if !mark.exists() {
                write_all(&files, snapshot.keys(), &mut None)?;
                fs::write(mark, "")?;
            }
            io::Result::Ok(())
        };
        _ = blocking(write).await;
    }
}

pub(super) fn is_fence(path: &Path) -> bool {
    fs::read(path).is_ok_and(|it| it == FENCE)
}

fn write_all(
    files: &EarlierFiles,
    keys: impl Iterator<Item = io::Result<Reference>>,
    model: &mut Option<PathBuf>,
) -> io::Result<()> {
    let mut last = None;
    for key in keys {
        let key = key?;
        for path in (1..).map(|number| files.path(key, number)) {
            match write(&path, model) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
                Err(_) if !is_fence(&path) => continue,
                _ => last = Some(path),
            }
            break;
        }
    }
    last.map_or(Ok(()), |it| File::open(std::path::absolute(it)?.with_file_name(""))?.sync_all())
}

/// A file can have only so many links, so there is a new model now and then.
fn write(path: &Path, model: &mut Option<PathBuf>) -> io::Result<()> {
    match model.as_ref().map(|it| fs::hard_link(it, path)) {
        Some(Err(error)) if error.kind() != io::ErrorKind::AlreadyExists => {}
        Some(linked) => return linked,
        None => {}
    }
    let folder = std::path::absolute(path)?.with_file_name("");
    fs::create_dir_all(&folder)?;
    let mut scratch = tempfile::Builder::new().make_in(folder, |it| File::create_new(it))?;
    scratch.write_all(FENCE)?;
    scratch.as_file().sync_all()?;
    scratch.persist_noclobber(path)?;
    sync_name(path)?;
    *model = Some(path.into());
    Ok(())
}
