//! The `[archive]` table of a node's configuration.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};
use tidewater_storage::Options;
use tidewater_storage::disk::create_folder;

use crate::objects::{ObjectArchive, SEGMENT_TIMEOUT};

const S3_SCHEME: &str = "s3://";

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
        let Options { segment_bytes, local_segments, .. } = Options::default();
        Self {
            location: "archive".into(),
            needs_marker: true,
            endpoint: String::new(),
            credentials: None,
            segment_kib: (segment_bytes >> 10) as u32,
            local_segments,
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
        let objects = self.objects()?;
        // The client follows symbolic links once too, and both must mean the same folder.
        let folder = self.is_folder().then(|| fs::canonicalize(&self.location)).transpose();
        let folder =
            folder.map_err(|source| ConfigError::File { path: (&self.location).into(), source })?;
        Ok(Options {
            archive: Some(Arc::new(ObjectArchive::new(objects, folder))),
            // A bucket that is not there refuses objects by itself.
            archive_needs_marker: self.needs_marker && self.is_folder(),
            segment_bytes: u64::from(self.segment_kib) << 10,
            local_segments: self.local_segments,
            ..Options::default()
        })
    }

    /// The same for a store that is only read. A folder that is not there is not made.
    pub fn options_to_read(&self) -> Result<Options, ConfigError> {
        let is_absent = self.is_folder() && !Path::new(&self.location).exists();
        if is_absent { Ok(Options::default()) } else { self.store_options() }
    }

    fn is_folder(&self) -> bool {
        !self.location.is_empty() && !self.location.contains("://")
    }

    fn objects(&self) -> Result<Arc<dyn ObjectStore>, ConfigError> {
        if self.is_folder() {
            let path = Path::new(&self.location);
            prepare_folder(path)
                .map_err(|source| ConfigError::File { path: path.into(), source })?;
            return Ok(Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)));
        }
        let path = self.location.strip_prefix(S3_SCHEME).unwrap_or_default();
        match path.split_once('/').unwrap_or((path, "")) {
            ("", _) => Err(ConfigError::Location(self.location.clone())),
            (bucket, prefix) => Ok(Arc::new(PrefixStore::new(self.s3(bucket)?.build()?, prefix))),
        }
    }

    fn s3(&self, bucket: &str) -> Result<AmazonS3Builder, ConfigError> {
        // Callers try again by themselves, and are better served by a quick failure.
        let retry = RetryConfig {
            max_retries: 2,
            retry_timeout: Duration::from_secs(2),
            ..RetryConfig::default()
        };
        let timeout = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_retry(retry)
            .with_config(timeout, format!("{}s", SEGMENT_TIMEOUT.as_secs()));
        if !self.endpoint.is_empty() {
            builder = builder
                .with_endpoint(&self.endpoint)
                .with_allow_http(self.endpoint.starts_with("http://"));
        }
        if let Some(path) = &self.credentials {
            let (id, secret) = read_credentials(path)
                .map_err(|source| ConfigError::File { path: path.clone(), source })?;
            builder = builder.with_access_key_id(id).with_secret_access_key(secret);
        }
        Ok(builder)
    }
}

/// Makes every name in the folder durable. A process may have been killed just after it had named
/// an object, and the next takes that object for a finished copy.
fn prepare_folder(path: &Path) -> io::Result<()> {
    create_folder(path)?;
    let inner = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    inner.filter(|path| path.is_dir()).try_for_each(|path| create_folder(&path))
}

fn read_credentials(path: &Path) -> io::Result<(String, String)> {
    match fs::read_to_string(path)?.split_whitespace().collect::<Vec<_>>()[..] {
        [id, secret] => Ok((id.into(), secret.into())),
        _ => Err(io::Error::other(
            "it must hold the access key's id, and on a second line its secret",
        )),
    }
}
