//! Small files, with errors that name them.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::Context;
use serde::Serialize;
use serde::de::DeserializeOwned;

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
    let folder = path.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."));
    let write = || {
        fs::create_dir_all(folder)?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(contents)?;
        file.sync_all()?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}

pub fn create_json(path: &Path, value: &impl Serialize, mode: u32) -> anyhow::Result<()> {
    create(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes(), mode)
}
