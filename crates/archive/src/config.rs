//! The `[archive]` table of a node's configuration.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use object_store::aws::AmazonS3Builder;
use serde::{Deserialize, Serialize};
use tidewater_storage::Options;
use tidewater_storage::disk::{Objects, create_folder};

use crate::Patience;
use crate::bucket::Bucket;
use crate::caller::{Caller, LISTING_TIMEOUT};
use crate::folder::{Folder, MARKER, blocking};
use crate::key_file::KeyFile;

const S3_SCHEME: &str = "s3://";

/// Where history is archived, and how much of it stays in the data folder too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    /// A folder, or `s3://bucket/prefix`.
    pub location: String,
    /// Whether it is the operator who puts the file `tidewater-archive` in a folder. Otherwise the
    /// validator's first start does. No local copy is deleted while it is not there.
    pub needs_marker: bool,
    /// The URL of an S3-compatible server. Empty means Amazon's own.
    pub endpoint: String,
    /// A file with the access key's id on its first line and the secret on its second. Without
    /// one, they come from the `AWS_` environment variables or the machine's role.
    pub credentials: Option<PathBuf>,
    /// The size of a segment of the write log.
    pub segment_kib: u32,
    /// How many segments' worth of the newest chunks stay in the data folder.
    pub local_segments: u64,
    /// A checkpoint is archived whenever history has grown by this many times its size. More saves
    /// space, and makes a rebuild from the archive take longer.
    pub history_per_checkpoint: NonZeroU64,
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
        Self {
            location: "archive".into(),
            needs_marker: true,
            endpoint: String::new(),
            credentials: None,
            segment_kib: (Options::default().segment_bytes >> 10) as u32,
            local_segments: 1024,
            history_per_checkpoint: NonZeroU64::new(Options::default().history_per_checkpoint)
                .expect("the default is not zero"),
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

    /// Options for a store whose segments are as set here.
    pub fn store_options(&self) -> Options {
        Options {
            segment_bytes: u64::from(self.segment_kib) << 10,
            history_per_checkpoint: self.history_per_checkpoint.get(),
            ..Options::default()
        }
    }

    /// How much of the newest history stays in the data folder.
    pub fn local_bytes(&self) -> u64 {
        self.local_segments.saturating_mul(self.store_options().segment_bytes)
    }

    /// The object store. It is neither contacted nor changed, so one that is down cannot keep a
    /// validator from starting.
    pub fn objects(&self) -> Result<Arc<dyn Objects>, ConfigError> {
        self.objects_with(Arc::default())
    }

    /// The same, with calls that use up this `patience`.
    pub fn objects_with(&self, patience: Arc<Patience>) -> Result<Arc<dyn Objects>, ConfigError> {
        if self.is_folder() {
            let caller = Caller::of_a_mount(patience);
            return Ok(Arc::new(Folder::new(self.location.clone().into(), caller)));
        }
        let path = self.location.strip_prefix(S3_SCHEME).unwrap_or_default();
        let place = path.split_once('/').unwrap_or((path, ""));
        if place.0.is_empty() {
            return Err(ConfigError::Location(self.location.clone()));
        }
        let read = |path: &PathBuf| {
            KeyFile::open(path).map_err(|source| ConfigError::File { path: path.clone(), source })
        };
        let key = self.credentials.as_ref().map(read).transpose()?;
        let (key, caller) = (key.map(|it| Arc::new(it) as _), Caller::new(patience));
        Ok(Arc::new(Bucket::new(AmazonS3Builder::from_env(), place, &self.endpoint, key, caller)?))
    }

    /// Lets the folder that is there now take copies from the validator with this prefix. This is
    /// only for one that has no history yet. A bucket needs nothing.
    pub fn begin(&self, prefix: &str) -> io::Result<()> {
        let (config, prefix) = (self.clone(), prefix.to_owned());
        let begin = move || {
            config.mark_if_allowed()?;
            config.in_folder(|path| create_folder(&path.join(prefix)))
        };
        // The mount may hang.
        Caller::default().call(LISTING_TIMEOUT, blocking(|| begin().map_err(io::Error::other)))
    }

    /// Puts the marker in the folder, unless that is left to the operator. Says whether the archive
    /// is ready to be relied on.
    pub fn mark_if_allowed(&self) -> Result<bool, ConfigError> {
        let is_marked = !self.is_folder() || Path::new(&self.location).join(MARKER).exists();
        if is_marked || self.needs_marker {
            return Ok(is_marked);
        }
        self.in_folder(|path| {
            fs::create_dir_all(path)?;
            fs::write(path.join(MARKER), "")?;
            create_folder(path)
        })?;
        Ok(true)
    }

    fn in_folder(&self, change: impl FnOnce(&Path) -> io::Result<()>) -> Result<(), ConfigError> {
        let path = Path::new(&self.location);
        let outcome = if self.is_folder() { change(path) } else { Ok(()) };
        outcome.map_err(|source| ConfigError::File { path: path.into(), source })
    }

    fn is_folder(&self) -> bool {
        !self.location.is_empty() && !self.location.contains("://")
    }
}
