//! Payments among firms that hold none of one another's keys (docs/corridor.md).
//!
//! The payer's connector proposes one order to every firm that it names, and each asks its own bank whether
//! to sign. The payer signs last, and alone submits. Its claim decides that the key is paid once, so no
//! connector stores anything about a proposal.

mod answering;
mod asking;
mod directory;
mod proposal;
mod refunds;
mod tags;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, RwLock};

use hmac::{Hmac, Mac};
use sha2::Sha256;
use tidewater_protocol::{Digest, NetworkId, PublicKey, Reference};

pub(crate) use self::answering::Unanswered;
pub(crate) use self::asking::Circle;
pub use self::directory::{Bic, Directory, Firm};
pub(crate) use self::proposal::{Decision, Details, MAX_BYTES, Quote, SIGNATURE, Sealed, Subject};
pub(crate) use self::refunds::Refunds;
pub(crate) use self::tags::{Code, Refusal, Tags};
use crate::{Http, RETRY_DELAY, Webhook, webhook};

/// What a connector needs to deal with other firms.
pub struct Exchange {
    network: NetworkId,
    file: PathBuf,
    publisher: PublicKey,
    /// With the text from which it was read.
    directory: RwLock<(Arc<Directory>, String)>,
    /// Where its own bank decides on others' proposals.
    webhook: Option<Webhook>,
    secret: Option<Hmac<Sha256>>,
    http: Http,
}

impl Exchange {
    /// The directory in `file` must be signed by `publisher`. The salts of details follow from `secret`.
    pub fn new(
        http: Http,
        network: NetworkId,
        (file, publisher): (PathBuf, PublicKey),
        webhook: Option<Webhook>,
        secret: Option<&str>,
    ) -> Result<Arc<Self>, String> {
        let fault =
            "--details-secret must be at least 24 bytes in base64: `openssl rand -base64 32`";
        let secret = secret.map(|it| webhook::key_of(it).ok_or(fault)).transpose()?;
        let directory = RwLock::default();
        let exchange = Self { network, file, publisher, directory, webhook, secret, http };
        exchange.read().map(|()| exchange.into())
    }

    pub(crate) fn directory(&self) -> Arc<Directory> {
        self.directory.read().expect("nothing panics with it").0.clone()
    }

    fn read(&self) -> Result<(), String> {
        let fault = |why| format!("cannot use the directory {}: {why}", self.file.display());
        let text = std::fs::read_to_string(&self.file).map_err(|it| fault(it.to_string()))?;
        if text.is_empty() || self.directory.read().expect("nothing panics with it").1 != text {
            let directory =
                Directory::verify(&text, self.network, self.publisher).map_err(fault)?;
            *self.directory.write().expect("nothing panics with it") = (directory.into(), text);
        }
        Ok(())
    }

    /// Takes each new directory that is put in the file's place.
    pub(crate) async fn reread(self: Arc<Self>) -> Infallible {
        let mut last = Ok(());
        loop {
            tokio::time::sleep(RETRY_DELAY).await;
            let exchange = self.clone();
            let read = tokio::task::spawn_blocking(move || exchange.read()).await;
            let read = read
                .expect("it does not panic")
                .map_err(|why| why + "; going on with the last one");
            let read = read.and(self.directory().check_current());
            if let Some(why) = read.as_ref().err().filter(|_| read != last) {
                tracing::warn!("{why}");
            }
            last = read;
        }
    }

    /// A repeat gets the same salt on any copy, and so the same memo.
    pub(crate) fn seal(&self, key: Reference, details: Details) -> Result<Sealed, String> {
        let secret =
            self.secret.clone().ok_or("`details` need a connector with --details-secret")?;
        let salt = Digest(secret.chain_update(key.0).finalize().into_bytes().into());
        Ok(Sealed { details, salt })
    }
}
