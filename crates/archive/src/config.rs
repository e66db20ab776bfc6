//! The `[archive]` table of a node's configuration.

use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_storage::Options;

/// Where old segments go, and when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    /// A folder, or `s3://bucket/prefix`.
    pub location: String,
    /// Whether a folder is first used only once it holds the file `tidewater-archive`.
    pub needs_marker: bool,
    /// The URL of an S3-compatible server. Empty means Amazon's own.
    pub endpoint: String,
    /// A file with the access key's id on its first line and the secret on its second. Without
    /// one, they come from the `AWS_` environment variables or the machine's role.
    pub credentials: Option<PathBuf>,
    /// The size of a segment, and so of an object.
    pub segment_kib: u32,
    /// How many of the newest segments stay in the data folder.
    pub local_segments: u64,
}

/// A setting that cannot work.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The folder cannot be made, or the credentials read.
    #[error("the archive cannot use {}: {source}", path.display())]
    File {
        /// Which.
        path: PathBuf,
        /// Why not.
        source: io::Error,
    },
    /// The location is neither a folder nor a bucket.
    #[error("the archive's location must be a folder or s3://bucket/prefix, not {0:?}")]
    Location(String),
    /// The client refuses the settings.
    #[error("the archive's settings are wrong: {0}")]
    Client(#[from] object_store::Error),
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        let Options { segment_bytes, .. } = Options::default();
        Self {
            location: "archive".into(),
            needs_marker: true,
            endpoint: String::new(),
            credentials: None,
            segment_kib: (segment_bytes >> 10) as u32,
            local_segments: 1024,
        }
    }
}

impl ArchiveConfig {
    /// Makes relative paths start from `folder`.
    pub fn resolve_paths(&mut self, folder: &Path) {
        if self.is_folder() {
            self.location = folder.join(&self.location).display().to_string();
        }
        self.credentials = self.credentials.take().map(|path| folder.join(path));
    }

    /// Options for a store that archives as set here. The object store is not contacted, so one
    /// that is down cannot keep a validator from starting.
    pub fn store_options(&self) -> Result<Options, ConfigError> {
        Ok(Options { segment_bytes: u64::from(self.segment_kib) << 10, ..Options::default() })
    }

    /// The same for a store that is only read. A folder that is not there is not made.
    pub fn options_to_read(&self) -> Result<Options, ConfigError> {
        let is_absent = self.is_folder() && !Path::new(&self.location).exists();
        if is_absent { Ok(Options::default()) } else { self.store_options() }
    }

    fn is_folder(&self) -> bool {
        !self.location.is_empty() && !self.location.contains("://")
    }
}
