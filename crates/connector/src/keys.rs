//! The keys that a connector holds for one wallet, and who gets a turn at an outside signer.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tidewater_client::{SignError, Signer, SignerQueue};
use tidewater_protocol::{Transfer, WalletId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::payer::Failure;

/// The most orders that have a deadline but no signature yet, with keys in memory.
const MAX_UNSIGNED: usize = 4096;

pub(crate) struct Keys {
    pub signers: Vec<Signer>,
    unsigned: Arc<Semaphore>,
    /// One for all of them, since two may be in the same token.
    queue: SignerQueue,
    /// Each listed firm may have one job in the queue.
    shares: Mutex<HashMap<WalletId, Arc<Semaphore>>>,
}

/// What an order holds from before it is dated until its signers have had it.
#[derive(Default)]
pub(crate) struct Places {
    held: Vec<OwnedSemaphorePermit>,
    /// The outside signer among them, and when it could have done this order's job.
    outside: Option<(SignerQueue, Instant)>,
    began: Option<Instant>,
    /// Why it has got none. It is still looked up, but not signed.
    refusal: Option<String>,
}

impl Places {
    /// Waits for room with each of these keys, up to the first that are outside: a wallet whose signer
    /// hangs must not hold another's places too. Each comes with whether all of its keys sign.
    pub async fn take(signing: Vec<(Arc<Keys>, bool)>, began: Instant) -> Self {
        let mut places = Self { began: Some(began), ..Self::default() };
        for (keys, do_all_sign) in signing {
            if keys.quickest().is_outside() || (do_all_sign && keys.is_outside()) {
                places.wait_at(keys.queue.clone()).await;
                break;
            }
            places.held.extend(keys.unsigned.clone().acquire_owned().await);
        }
        places
    }

    async fn wait_at(&mut self, queue: SignerQueue) {
        match queue.place(self.call_began()).await {
            Ok(place) => {
                self.held.push(place);
                self.outside = Some((queue.clone(), Instant::now() + queue.pace()));
            }
            Err(why) => self.refusal = Some(format!("the signer has failed: {why}")),
        }
    }

    /// From when the order's wait for a silent signer counts, unless that has ended.
    pub fn began(&self) -> Result<Instant, Failure> {
        self.refusal.clone().map_or(Ok(self.call_began()), |why| Err(Failure::Signer(why)))
    }

    pub fn call_began(&self) -> Instant {
        self.began.unwrap_or_else(Instant::now)
    }

    /// Lets the next order be dated while this one waits for other firms, but no faster than an outside
    /// signer signs. Otherwise a whole batch would come back to that at once.
    pub fn release(&mut self) {
        let held = std::mem::take(&mut self.held);
        if let Some(&(_, due)) = self.outside.as_ref().filter(|it| it.1 > Instant::now()) {
            tokio::spawn(tokio::time::sleep_until(due.into()).map(|()| drop(held)));
        }
    }

    /// Waits for a place at the outside signer again, so that no order is dated while others pile up there.
    pub async fn take_again(&mut self) -> Result<(), Failure> {
        if let Some((queue, _)) = self.outside.take() {
            self.wait_at(queue).await;
        }
        self.began().map(drop)
    }
}

impl Keys {
    pub fn new(signers: Vec<Signer>) -> Arc<Self> {
        let (unsigned, (queue, shares)) = (Semaphore::new(MAX_UNSIGNED).into(), Default::default());
        Self { signers, unsigned, queue, shares }.into()
    }

    pub fn is_outside(&self) -> bool {
        self.signers.iter().any(Signer::is_outside)
    }

    /// One key is enough to read and to claim.
    pub fn quickest(&self) -> &Signer {
        self.signers.iter().min_by_key(|it| it.is_outside()).expect("a wallet has a key")
    }

    /// Waits for this firm's share of an outside signer, so that no firm's calls can starve the rest.
    pub async fn share(
        &self,
        firm: WalletId,
        patience: Duration,
    ) -> Result<Option<OwnedSemaphorePermit>, Failure> {
        if !self.is_outside() {
            return Ok(None);
        }
        let share = {
            let mut shares = self.shares.lock().expect("nothing panics with it");
            shares.entry(firm).or_insert_with(|| Semaphore::new(1).into()).clone()
        };
        let busy = |_| Failure::Signer("the signer is busy with this firm's other calls".into());
        tokio::time::timeout(patience, share.acquire_owned()).await.map(Result::ok).map_err(busy)
    }

    /// Adds the signatures that the transfer wants of them.
    pub async fn cosign(
        &self,
        mut transfer: Transfer,
        began: Instant,
    ) -> Result<Transfer, Failure> {
        for signer in &self.signers {
            if transfer.missing_signers().any(|it| it.key == signer.id()) {
                transfer = self.with(signer, began, move |it| it.cosign(&transfer)).await?;
            }
        }
        Ok(transfer)
    }

    /// Lets `sign` use one of them, in its turn.
    pub async fn with<T: Send + 'static>(
        &self,
        signer: &Signer,
        began: Instant,
        sign: impl FnOnce(&Signer) -> Result<T, SignError> + Send + 'static,
    ) -> Result<T, Failure> {
        let signing = self.queue.run(signer, began, sign);
        // A box keeps each of the many open orders small.
        Box::pin(signing).await.map_err(|error| Failure::Signer(error.to_string()))
    }
}
