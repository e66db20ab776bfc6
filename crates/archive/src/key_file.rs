//! A bucket's access key, which the operator may replace while the validator runs.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, fs, io};

use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;

/// The file is read again after so long. A statement makes a thousand requests at once.
const KEPT_FOR: Duration = Duration::from_secs(1);

pub struct KeyFile {
    path: PathBuf,
    newest: Mutex<(Instant, Arc<AwsCredential>)>,
}

/// It shows no secret.
impl fmt::Debug for KeyFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(formatter)
    }
}

impl KeyFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.into(), newest: Mutex::new((Instant::now(), read(path)?)) })
    }
}

#[async_trait::async_trait]
impl CredentialProvider for KeyFile {
    type Credential = AwsCredential;

    /// While the file is unusable, as when it is being written, the last key stays in use.
    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (read_at, key) = &mut *self.newest.lock();
        if read_at.elapsed() >= KEPT_FOR {
            *read_at = Instant::now();
            *key = read(&self.path).unwrap_or_else(|_| key.clone());
        }
        Ok(key.clone())
    }
}

fn read(path: &Path) -> io::Result<Arc<AwsCredential>> {
    match fs::read_to_string(path)?.split_whitespace().collect::<Vec<_>>()[..] {
        [id, secret] => {
            Ok(AwsCredential { key_id: id.into(), secret_key: secret.into(), token: None }.into())
        }
        _ => Err(io::Error::other(
            "it must hold the access key's id, and on a second line its secret",
        )),
    }
}
