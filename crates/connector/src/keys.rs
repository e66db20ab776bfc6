//! The keys that a connector holds for one wallet.

use std::error::Error;
use std::io::ErrorKind;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use tidewater_client::{SignError, Signer};
use tidewater_protocol::Transfer;
use tokio::sync::Semaphore;

use crate::RETRY_DELAY;
use crate::payer::Failure;

/// The most orders that have a deadline but no signature yet.
const MAX_UNSIGNED: usize = 4096;
/// The same with an outside signer, which may be slow: the one that it signs, and the next.
const MAX_UNSIGNED_OUTSIDE: usize = 2;

pub(crate) struct Keys {
    pub signers: Vec<Signer>,
    pub unsigned: Arc<Semaphore>,
    /// When an outside signer last failed, and why. A wrong PIN must not be tried for every order.
    /// Held while one signs, since some tokens fail under two logins at once.
    last_failure: Mutex<Option<(Instant, String)>>,
}

impl Keys {
    pub fn new(signers: Vec<Signer>) -> Arc<Self> {
        let is_outside = signers.iter().any(Signer::is_outside);
        let places = if is_outside { MAX_UNSIGNED_OUTSIDE } else { MAX_UNSIGNED };
        Self { signers, unsigned: Semaphore::new(places).into(), last_failure: None.into() }.into()
    }

    pub fn is_outside(&self) -> bool {
        self.signers.iter().any(Signer::is_outside)
    }

    /// One key is enough to read and to claim.
    pub fn quickest(&self) -> &Signer {
        self.signers.iter().min_by_key(|it| it.is_outside()).expect("a wallet has a key")
    }

    /// Adds the signatures that the transfer wants of them.
    pub async fn cosign(self: Arc<Self>, transfer: Transfer) -> Result<Transfer, Failure> {
        let wanted = Vec::from_iter(transfer.missing_signers().map(|it| it.key));
        if !self.signers.iter().any(|it| wanted.contains(&it.id())) {
            return Ok(transfer);
        }
        self.with(move |keys| {
            let mut signers = keys.signers.iter().filter(|it| wanted.contains(&it.id()));
            signers.try_fold(transfer, |it, signer| signer.cosign(&it))
        })
        .await
    }

    /// Lets `sign` use them, on a thread that may block if it has to.
    pub async fn with<T: Send + 'static>(
        self: Arc<Self>,
        sign: impl FnOnce(&Self) -> Result<T, SignError> + Send + 'static,
    ) -> Result<T, Failure> {
        if !self.is_outside() {
            return sign(&self).map_err(|error| Failure::Signer(error.to_string()));
        }
        let signing = tokio::task::spawn_blocking(move || {
            let mut last_failure = self.last_failure.lock().expect("nothing panics with it");
            if let Some((_, why)) = last_failure.clone().filter(|it| it.0.elapsed() < RETRY_DELAY) {
                return Err(why);
            }
            sign(&self).map_err(|error| {
                tracing::warn!(cause = error.source(), "{error}");
                // A call that hangs says nothing of the next.
                if !matches!(&error, SignError::Failed(_, it) if it.kind() == ErrorKind::TimedOut) {
                    *last_failure = Some((Instant::now(), error.to_string()));
                }
                error.to_string()
            })
        });
        signing.await.unwrap_or_else(|error| Err(error.to_string())).map_err(Failure::Signer)
    }
}
