//! The queue before an outside signer, for a program that signs for many callers at once.
//!
//! The signer gets one job at a time, since some tokens fail under two logins at once. No caller waits
//! without end, a job whose caller has gone is dropped, and a refusal fails only its own job.

use std::error::Error;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, sleep_until};

use crate::keys::signer_command::{COMMAND_TIMEOUT, silence};
use crate::{SignError, Signer};

/// The orders that may have a deadline while they wait: the one that is being signed, and the next.
const PLACES: usize = 2;
/// How long a signer that is down is left alone. A wrong PIN must not be tried for every order.
const PAUSE: Duration = Duration::from_secs(1);
/// What a job is taken to need until one has been timed, and at most.
const SLOWEST_PACE: Duration = Duration::from_secs(1);

/// Serves jobs in the order of their arrival. Clones are the same queue.
#[derive(Clone)]
pub struct SignerQueue {
    places: Arc<Semaphore>,
    /// Held while a job runs.
    health: Arc<tokio::sync::Mutex<Health>>,
    /// Since when the signer has been asked, and has given no answer.
    silent_since: Arc<Mutex<Option<Instant>>>,
    /// How long its last job took.
    pace: Arc<Mutex<Duration>>,
    patience: Duration,
}

enum Health {
    Well,
    /// This one has failed the last job, or has refused only that.
    InDoubt(Signer),
    /// Since then, and why.
    Down(Instant, String),
}

impl Default for SignerQueue {
    fn default() -> Self {
        Self {
            places: Semaphore::new(PLACES).into(),
            health: Arc::new(Health::Well.into()),
            silent_since: Arc::default(),
            pace: Arc::new(SLOWEST_PACE.into()),
            patience: COMMAND_TIMEOUT,
        }
    }
}

impl SignerQueue {
    /// Waits until an order's turn is near, and so it can be dated. Keep the place until it is signed.
    /// It fails once the signer has given nobody an answer for 30 s, of the time since the call `began`.
    pub async fn place(&self, began: Instant) -> io::Result<OwnedSemaphorePermit> {
        tokio::select! {
            biased;
            () = self.has_hung(began) => Err(silence()),
            place = self.places.clone().acquire_owned() => Ok(place.expect("it is never closed")),
        }
    }

    /// About how long the signer takes for a job.
    pub fn pace(&self) -> Duration {
        *self.pace.lock()
    }

    /// Lets `job` use the signer, on a thread that may block. It fails as [`Self::place`] does, and
    /// after 30 s in any case. A key in memory waits for nothing.
    pub async fn run<T: Send + 'static>(
        &self,
        signer: &Signer,
        began: Instant,
        job: impl FnOnce(&Signer) -> Result<T, SignError> + Send + 'static,
    ) -> Result<T, SignError> {
        if !signer.is_outside() {
            return job(signer);
        }
        let failed = |why| SignError::Failed(signer.id(), why);
        let signing = async {
            let mut health = self.health.clone().lock_owned().await;
            let (queue, signer) = (self.clone(), signer.clone());
            let running =
                tokio::task::spawn_blocking(move || queue.serve(&mut health, &signer, job));
            running.await.unwrap_or_else(|error| Err(failed(error.into())))
        };
        tokio::select! {
            biased;
            () = self.has_hung(began) => Err(failed(silence())),
            answer = signing => answer,
            () = sleep(self.patience) => Err(failed(silence())),
        }
    }

    async fn has_hung(&self, began: Instant) {
        loop {
            let (now, since) = (Instant::now(), *self.silent_since.lock());
            let due = since.unwrap_or(now).max(began) + self.patience;
            if due <= now {
                return;
            }
            sleep_until(due.into()).await;
        }
    }

    fn serve<T>(
        &self,
        health: &mut Health,
        signer: &Signer,
        job: impl FnOnce(&Signer) -> Result<T, SignError>,
    ) -> Result<T, SignError> {
        if let Health::InDoubt(doubted) = health
            && let Err(error) = self.ask(|| doubted.check())
        {
            *health = Health::Down(Instant::now(), error.to_string());
        }
        if let Health::Down(since, why) = health
            && since.elapsed() < PAUSE
        {
            return Err(SignError::Failed(signer.id(), io::Error::other(why.clone())));
        }
        let began = Instant::now();
        let answer = self.ask(|| job(signer));
        *self.pace.lock() = SLOWEST_PACE.min(began.elapsed());
        // A call that hangs says nothing of the next.
        let is_refused = answer.as_ref().is_err_and(|it| !is_silence(it));
        *health = if is_refused { Health::InDoubt(signer.clone()) } else { Health::Well };
        answer
    }

    fn ask<T>(&self, call: impl FnOnce() -> Result<T, SignError>) -> Result<T, SignError> {
        self.silent_since.lock().get_or_insert_with(Instant::now);
        let answer = call().inspect_err(|error| tracing::warn!(cause = error.source(), "{error}"));
        if !answer.as_ref().is_err_and(is_silence) {
            *self.silent_since.lock() = None;
        }
        answer
    }
}

fn is_silence(error: &SignError) -> bool {
    matches!(error, SignError::Failed(_, cause) if cause.kind() == ErrorKind::TimedOut)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    use std::sync::mpsc::sync_channel;

    use futures_util::future::join_all;
    use tidewater_protocol::WalletKey;

    use super::*;

    /// It counts its calls, and signs what `allows` lets through.
    fn signer(allows: impl Fn(&[u8]) -> bool + Send + Sync + 'static) -> (Signer, Arc<AtomicU32>) {
        let (key, calls) = (WalletKey::from_seed(&[1; 32]), Arc::new(AtomicU32::new(0)));
        let count = calls.clone();
        let signer = Signer::new(key.id(), move |message| {
            count.fetch_add(1, Relaxed);
            allows(message).then(|| key.signature(message).into()).ok_or(ErrorKind::Other.into())
        });
        (signer, calls)
    }

    async fn signs(queue: &SignerQueue, signer: &Signer, length: usize) -> bool {
        queue.run(signer, Instant::now(), move |it| it.signature(&vec![0; length])).await.is_ok()
    }

    #[tokio::test]
    async fn a_refusal_fails_only_its_own_job() {
        let (queue, (signer, _)) = (SignerQueue::default(), signer(|it| it.len() < 2000));
        let lengths = [2500, 100, 2500, 2500, 100, 100];
        let answers = join_all(lengths.map(|it| signs(&queue, &signer, it))).await;
        assert_eq!(answers, lengths.map(|it| it < 2000));
    }

    #[tokio::test]
    async fn a_signer_that_is_down_is_asked_at_most_twice_a_second() {
        let (queue, (signer, calls)) = (SignerQueue::default(), signer(|_| false));
        let began = Instant::now();
        join_all((0..200).map(|_| signs(&queue, &signer, 100))).await;
        assert!(u64::from(calls.load(Relaxed)) <= 2 * (began.elapsed().as_secs() + 1));
    }

    #[tokio::test]
    async fn all_calls_behind_a_hung_signer_end_and_their_jobs_are_dropped() {
        let (release, hanging) = sync_channel::<()>(0);
        let hanging = Mutex::new(hanging);
        let (signer, calls) = signer(move |_| hanging.lock().recv().is_err());
        let queue = SignerQueue { patience: Duration::from_millis(300), ..SignerQueue::default() };
        let began = Instant::now();
        let call = async || {
            let _place = queue.place(began).await.ok()?;
            queue.run(&signer, began, |it| it.signature(b"order")).await.ok()
        };
        let ending = tokio::time::timeout(COMMAND_TIMEOUT, join_all((0..1000).map(|_| call())));
        assert!(ending.await.expect("they wait in turn").iter().all(Option::is_none));
        let (key, queue) =
            (WalletKey::from_seed(&[2; 32]), SignerQueue { patience: COMMAND_TIMEOUT, ..queue });
        assert!(signs(&queue, &key.into(), 100).await, "a key in memory waits for it");
        drop(release);
        assert!(signs(&queue, &signer, 100).await);
        assert_eq!(calls.load(Relaxed), 2);
    }
}
