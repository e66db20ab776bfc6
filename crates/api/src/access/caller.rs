//! Runs reads for a client, on threads that count against that client alone.
//!
//! A read may wait seconds for the archive. So no thread is shared: each credential may keep a few
//! busy, and all strangers together a few more. Each read begins by a turn from the scheduler.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use tidewater_protocol::WalletId;
use tidewater_scheduler::{Party, Readers, Stage, Turn, thread_cpu_time};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{ALL_STRANGERS_READ_THREADS, Account, CREDENTIAL_READ_THREADS};
use crate::{ClientId, Limits, Unavailable};

/// Keeping a thread for this long costs as much as one read.
const TIME_PER_READ: Duration = Duration::from_millis(1);
/// While the strangers have threads to spare, waiting on one costs so many times less.
const SPARE_THREAD_DISCOUNT: u32 = 5;
/// About what it takes to receive a small request and to answer it.
pub(crate) const CALL_CPU: Duration = Duration::from_micros(100);
/// The longest that a credential's payments wait because its other work was turned away.
const LONGEST_PAYERS_PAUSE: Duration = Duration::from_millis(500);
/// The longest wait in a long line. A call passes up to three lines, and must still be wanted at the end.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// The turns that a small call needs: a read, another once the validator is current, and the writing.
const FIRST_STEPS: usize = 3;

/// Ends when a connection or a stream may be read again.
pub(crate) type Pause = BoxFuture<'static, ()>;

/// The client for whom a read is done. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Caller(pub(crate) Arc<Account>);

impl Caller {
    /// A caller inside the validator, such as its console, with a quota of its own.
    pub fn local() -> Self {
        let readers = Readers::new(CREDENTIAL_READ_THREADS as f64);
        Self(Account::new(b"local", false, Limits::LOCAL, None, &readers).into())
    }

    /// Which client it is.
    pub fn client(&self) -> ClientId {
        self.0.id
    }

    /// Whether it has shown a credential, or is inside the validator.
    pub fn has_credential(&self) -> bool {
        !self.0.is_stranger()
    }

    /// Whether its credential opens every wallet, and the log.
    pub(crate) fn reads_all(&self) -> bool {
        self.0.wallets.is_none()
    }

    /// Whether it opens this wallet.
    pub(crate) fn reads(&self, wallet: WalletId) -> bool {
        self.0.wallets.as_ref().is_none_or(|it| it.contains(&wallet))
    }

    /// Pays for reads that the API has not charged yet, unless the client is in debt.
    pub fn pay_for_reads(&self, count: usize) -> Result<(), Unavailable> {
        self.0.pay_for_reads(count, Instant::now()).map_err(|_| Unavailable::Busy)
    }

    /// Runs `work`, which may block, once it is this client's turn.
    ///
    /// If the future is dropped, work that still waits is not done. Work that has begun keeps its
    /// turn until it ends, and its time is charged all the same.
    pub async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Unavailable> {
        let semaphores: Vec<_> = (self.0.quotas().iter())
            .map(|quota| (quota.read_places.clone(), quota.read_threads.clone()))
            .collect();
        // Its own turn comes first, so that one stranger holds few places in the line of all.
        let mut permits = Vec::new();
        for (places, threads) in semaphores {
            permits.push(places.try_acquire_owned().map_err(|_| Unavailable::Busy)?);
            permits.push(self.thread(threads).await?);
        }
        self.run(permits, work).await
    }

    /// Runs `work`, which turns what was read into text. That can take far longer than the read,
    /// and on the API's own thread it would keep every other client waiting.
    pub(crate) async fn write<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Unavailable> {
        let semaphores: Vec<_> =
            self.0.quotas().iter().map(|quota| quota.write_threads.clone()).collect();
        let mut permits = Vec::new();
        for threads in semaphores {
            permits.push(self.thread(threads).await?);
        }
        self.run(permits, work).await
    }

    /// Waits for the turn in which a call begins.
    pub(super) async fn begin(&self) -> Result<(), Unavailable> {
        self.in_time(self.0.readers.pay(self.party(), Stage::Call, CALL_CPU)).await?;
        self.0.first_steps.store(FIRST_STEPS, Relaxed);
        Ok(())
    }

    async fn thread(&self, threads: Arc<Semaphore>) -> Result<OwnedSemaphorePermit, Unavailable> {
        self.in_time(threads.acquire_owned()).await?.map_err(|_| Unavailable::Busy)
    }

    /// Leaves a line that is long and slow. Otherwise the line grows until the wait is the client's
    /// timeout, and each call is served just as its client gives up.
    async fn in_time<T>(&self, line: impl Future<Output = T>) -> Result<T, Unavailable> {
        let overdue = async {
            let wait = self.0.backlog.join();
            loop {
                tokio::time::sleep(LONGEST_WAIT).await;
                if wait.is_in_long_line() {
                    return Unavailable::Busy;
                }
            }
        };
        tokio::select! {
            biased;
            served = line => Ok(served),
            busy = overdue => Err(busy),
        }
    }

    fn party(&self) -> Party {
        let party = if self.has_credential() { Party::Credential } else { Party::Stranger };
        party(self.0.id.0)
    }

    fn turn(&self) -> impl Future<Output = Turn> + use<> {
        let first = self.0.first_steps.try_update(Relaxed, Relaxed, |left| left.checked_sub(1));
        self.0.readers.turn(self.party(), first.map_or(Stage::Answer, |_| Stage::FirstSteps))
    }

    /// Pays for work that was turned away. Its client asks again, so refusing alone saves nothing.
    pub(crate) fn pause(&self, cpu: Duration, carries_payments: bool) -> Pause {
        let paid = self.0.readers.pay(self.party(), Stage::Refusal, cpu);
        match carries_payments && self.has_credential() {
            true => Box::pin(async { _ = tokio::time::timeout(LONGEST_PAYERS_PAUSE, paid).await }),
            false => Box::pin(paid),
        }
    }

    async fn run<T: Send + 'static>(
        &self,
        permits: Vec<OwnedSemaphorePermit>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Unavailable> {
        let (account, turn) = (self.0.clone(), self.turn().await);
        let crowdings = account.shared.as_ref().map(|all| {
            let mut all = all.lock();
            let (before, free) = (all.crowdings, all.read_threads.available_permits());
            all.crowdings += u64::from(2 * free < ALL_STRANGERS_READ_THREADS);
            before
        });
        let running = tokio::task::spawn_blocking(move || {
            let (_until_done, started, cpu_before) = (permits, Instant::now(), thread_cpu_time());
            let outcome = work();
            let cpu = thread_cpu_time() - cpu_before;
            turn.end(cpu);
            let mut charged = started.elapsed();
            if account.shared.as_ref().is_some_and(|all| Some(all.lock().crowdings) == crowdings) {
                charged -= charged.saturating_sub(cpu) * (SPARE_THREAD_DISCOUNT - 1)
                    / SPARE_THREAD_DISCOUNT;
            }
            // Only its own quota pays, so that one slow read cannot put all strangers in debt.
            let reads = &mut account.own.lock().reads;
            reads.available(Instant::now());
            reads.take(charged.div_duration_f64(TIME_PER_READ) as usize);
            outcome
        });
        running.await.map_err(|error| match error.is_cancelled() {
            true => Unavailable::Behind, // The validator is stopping, and its disk is not at fault.
            false => Unavailable::Storage(error.to_string()),
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::join_all;
    use tidewater_scheduler::SHORT_LINE;

    use super::*;
    use crate::ApiConfig;
    use crate::access::Gate;

    /// No core is idle, and its floor is used up for hours.
    async fn starved() -> Caller {
        let caller = Caller::local();
        caller.0.readers.set_taken_cores(CREDENTIAL_READ_THREADS);
        caller.turn().await.end(Duration::from_secs(10_000));
        caller
    }

    #[tokio::test]
    async fn a_read_does_not_wait_behind_its_clients_new_and_refused_calls() {
        let caller = starved().await;
        let mut calls = Vec::from_iter((0..20).map(|_| caller.begin().boxed()));
        assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
        let _pauses = Vec::from_iter((0..20).map(|_| caller.pause(CALL_CPU, false)));
        let mut read = caller.read(|| ()).boxed();
        assert!((&mut read).now_or_never().is_none());

        // Nobody keeps time, so only four turns are handed out.
        caller.0.readers.set_taken_cores(0);
        assert_eq!(tokio::time::timeout(Duration::from_secs(30), read).await, Ok(Ok(())));
    }

    #[tokio::test]
    async fn a_long_line_is_told_busy_and_a_short_one_waits_on() {
        async fn refused(call: impl AsyncFn(&Caller) -> Result<(), Unavailable>) -> usize {
            let caller = starved().await;
            let mut calls = Vec::from_iter((0..100).map(|_| call(&caller).boxed_local()));
            assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
            tokio::time::sleep(2 * LONGEST_WAIT).await;
            let answers = calls.iter_mut().filter_map(|call| call.now_or_never());
            answers.inspect(|answer| assert_eq!(*answer, Err(Unavailable::Busy))).count()
        }
        let counts = join_all([
            refused(async |it| it.begin().await).boxed_local(),
            refused(async |it| it.read(|| ()).await).boxed_local(),
            refused(async |it| it.write(|| ()).await).boxed_local(),
        ]);
        // Those that have a thread keep it.
        assert_eq!(
            tokio::task::unconstrained(counts).await,
            [0, 4, 2].map(|threads| 100 - SHORT_LINE - threads)
        );
    }

    fn strangers(count: u8) -> Vec<Caller> {
        let gate =
            Gate::for_test(&ApiConfig { anonymous: Some(Limits::STRANGER), ..Default::default() });
        (0..count).map(|host| Caller(gate.stranger(([10, 0, 0, host], 1).into()))).collect()
    }

    /// A page of coded history waits for peers like this.
    #[tokio::test]
    async fn a_stranger_owes_no_longer_for_a_read_than_that_has_waited() {
        let (caller, began) = (&strangers(1)[0], Instant::now());
        caller.read(|| std::thread::sleep(Duration::from_secs(1))).await.unwrap();
        let debt = caller.0.own.lock().reads.wait_for(1);
        assert!(
            debt <= began.elapsed().min(Duration::from_secs(3)),
            "its next page waits for {debt:?}"
        );
    }

    #[tokio::test]
    async fn strangers_that_keep_most_threads_together_all_pay_in_full() {
        let (crowd, all_run) = (strangers(9), Arc::new(std::sync::Barrier::new(9)));
        let reads = crowd.iter().map(async |caller| {
            let all_run = all_run.clone();
            let read = move || (all_run.wait(), std::thread::sleep(Duration::from_secs(1)));
            caller.read(read).await.unwrap();
            assert!(caller.0.own.lock().reads.wait_for(1) >= Duration::from_secs(4));
        });
        join_all(reads).await;
    }

    #[test]
    fn a_read_that_a_stop_cancels_is_not_blamed_on_the_disk() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let handle = runtime.handle().clone();
        drop(runtime);
        assert_eq!(handle.block_on(Caller::local().read(|| ())), Err(Unavailable::Behind));
    }
}
