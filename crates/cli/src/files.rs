//! Small files, with errors that name them.

use std::fs::{self, File, Metadata, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::Builder;
use tidewater_client::{Outbox, sync_name};

pub const PRIVATE: u32 = 0o600;
pub const PUBLIC: u32 = 0o666;

pub fn read(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> anyhow::Result<T> {
    serde_json::from_str(&read(path)?).with_context(|| format!("{} is not {what}", path.display()))
}

/// Writes a file that survives a power cut. It never replaces one: that might
/// be a key, or the only record of a transfer that is still under way.
pub fn create(path: &Path, contents: &[u8], mode: u32) -> anyhow::Result<()> {
    let write = || {
        fs::create_dir_all(folder_of(path))?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(contents)?;
        sync(path)
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}

/// Makes a file durable, with its name and the names of the folders above it.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()?;
    sync_name(path)
}

/// Fails unless writing to `path` would lose nothing but a text that `is_same_kind`. A mistyped name
/// must not cost somebody a key, or an outbox its record of a payment.
pub fn check_replaceable(path: &Path, is_same_kind: impl Fn(&str) -> bool) -> anyhow::Result<()> {
    let is_replaceable = match path.metadata() {
        Ok(it) if holds_nothing(&it) => true,
        Ok(_) if path.canonicalize().is_ok_and(|it| Outbox::owns(&it)) => false,
        Ok(it) => it.is_file() && fs::read_to_string(path).is_ok_and(|text| is_same_kind(&text)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => true,
        Err(error) => return Err(error).context(format!("cannot read {}", path.display())),
    };
    ensure!(is_replaceable, "{} holds something else; name a new file", path.display());
    Ok(())
}

/// Writes a public file that may take the place of one of the same kind. If that fails, as on a full
/// disk, the old one is still there.
pub fn replace(path: &Path, text: &str, is_same_kind: impl Fn(&str) -> bool) -> anyhow::Result<()> {
    check_replaceable(path, is_same_kind)?;
    let write = || {
        let old = path.metadata().ok();
        if old.as_ref().is_some_and(holds_nothing) {
            return OpenOptions::new().append(true).open(path)?.write_all(text.as_bytes());
        }
        let path = if old.is_some() { path.canonicalize()? } else { path.into() };
        let mode = old.as_ref().map_or(Permissions::from_mode(PUBLIC), Metadata::permissions);
        let mut scratch = Builder::new().permissions(mode).tempfile_in(folder_of(&path))?;
        scratch.write_all(text.as_bytes())?;
        scratch.as_file().sync_all()?;
        if old.is_some() { scratch.persist(&path) } else { scratch.persist_noclobber(&path) }?;
        sync_name(&path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// An empty file, or a pipe or terminal such as `/dev/stdout`.
fn holds_nothing(file: &Metadata) -> bool {
    let kind = file.file_type();
    kind.is_fifo() || kind.is_char_device() || (kind.is_file() && file.len() == 0)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."))
}

pub fn create_json(path: &Path, value: &impl Serialize, mode: u32) -> anyhow::Result<()> {
    create(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes(), mode)
}
