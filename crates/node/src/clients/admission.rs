//! Joins admission control to the API, the workers, the core and the ledger.
//!
//! The state machine is behind one lock, which is never held while a signature is checked, the
//! ledger is read or a client is answered. The core never waits for it: it leaves its news for
//! whoever holds the lock.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use tidewater_admission::{Action, Admission, LookUp, SWEEP_INTERVAL};
use tidewater_api::{Answer, Answers, Caller};
use tidewater_protocol::{
    BlockResults, CertifiedResults, Committee, Epoch, Now, Transfer, TransferId, Uptime, Verified,
};
use tidewater_validator::{ClientId, Input, Refusal, Room};
use tokio::sync::Semaphore;

use crate::MemoryPlan;
use crate::clients::queries::Queries;
use crate::clock::Clock;
use crate::identity::Seat;
use crate::mailboxes::{Arrival, Mailboxes};
use crate::metrics::Metrics;
use crate::threads::Stop;

/// Most repeats are recent, and their receipts are in memory. Time spent on the disk is charged too.
const REPEATS_PER_READ: usize = 64;

/// Receipts are handed out in parts of this size, so that submissions need not wait for a whole block.
const RECEIPTS_AT_ONCE: usize = 256;

/// What the core has to tell.
enum News {
    Verdict(u64, Result<(), Refusal>),
    Room(Room, Option<Refusal>),
    Current(Uptime, Epoch),
}

pub(crate) struct AdmissionDriver {
    machine: Mutex<Admission<Answers>>,
    news: Mutex<Vec<News>>,
    clock: Arc<Clock>,
    queries: Queries,
    mailboxes: Arc<Mailboxes>,
    metrics: Arc<Metrics>,
    /// One look-up at a time is at our own expense.
    own_look_ups: Arc<Semaphore>,
    newest_version: u32,
}

impl AdmissionDriver {
    pub(crate) fn new(
        memory: &MemoryPlan,
        queries: &Queries,
        mailboxes: &Arc<Mailboxes>,
        metrics: &Arc<Metrics>,
        newest_version: u32,
    ) -> Arc<Self> {
        Arc::new(Self {
            machine: Mutex::new(Admission::new(memory.sizes.admission)),
            news: Mutex::default(),
            clock: queries.clock.clone(),
            queries: queries.clone(),
            mailboxes: mailboxes.clone(),
            metrics: metrics.clone(),
            own_look_ups: Arc::new(Semaphore::new(1)),
            newest_version,
        })
    }

    /// How many submitted transfers wait for their receipts.
    pub(crate) fn waiting(self: &Arc<Self>) -> usize {
        self.step(|machine, _| machine.waiting())
    }

    /// What the client's next request is to hear without being read, if it has no room.
    pub(crate) fn refusal(self: &Arc<Self>, client: ClientId) -> Option<tidewater_api::Refusal> {
        self.step(|machine, now| machine.refusal(now.uptime, client))
    }

    /// Queues transfers for their check.
    pub(crate) fn submit(
        self: &Arc<Self>,
        client: ClientId,
        transfers: Vec<(TransferId, Transfer)>,
        answers: Answers,
    ) {
        self.metrics.submitted.inc_by(transfers.len() as u64);
        self.step(|machine, now| machine.submit(now, client, answers, transfers));
    }

    /// Checks the next group in the queue. It takes milliseconds, and belongs on a worker.
    pub(crate) fn check(self: &Arc<Self>, committee: &Committee) {
        let checked = self.step(Admission::next_check).run(committee, self.clock.now().ledger);
        self.step(|machine, now| machine.on_checked(now.uptime, checked));
    }

    pub(crate) fn on_verdict(self: &Arc<Self>, ticket: u64, verdict: Result<(), Refusal>) {
        self.tell(News::Verdict(ticket, verdict));
    }

    pub(crate) fn on_room(self: &Arc<Self>, room: Room, refusal: Option<Refusal>) {
        self.tell(News::Room(room, refusal));
    }

    pub(crate) fn on_current(self: &Arc<Self>, as_of: Uptime, epoch: Epoch) {
        self.tell(News::Current(as_of, epoch));
    }

    pub(crate) fn enter_epoch(self: &Arc<Self>, seat: &Seat) {
        if !seat.is_member() {
            self.step(|machine, _| machine.leave_committee());
        }
    }

    pub(crate) fn resize(self: &Arc<Self>, limits: tidewater_admission::Limits) {
        self.step(|machine, _| machine.resize(limits));
    }

    /// The main loop of the thread that turns certified results into receipts for those who wait.
    pub(crate) fn hand_out_receipts(self: &Arc<Self>) -> Result<(), Stop> {
        loop {
            let sweep_at = Instant::now() + SWEEP_INTERVAL;
            while Instant::now() < sweep_at
                && let Some((results, certified)) = self.mailboxes.receipts.pop_before(sweep_at)?
            {
                self.hand_out(&results, certified);
            }
            self.step(|machine, now| machine.sweep(now, Answers::is_closed));
        }
    }

    fn hand_out(
        self: &Arc<Self>,
        block: &BlockResults,
        certified: Option<Verified<CertifiedResults>>,
    ) {
        // Readable first, or a transfer that starts to wait just now could miss both ways.
        let reader = &self.queries.reader;
        certified.iter().for_each(|it| reader.on_certified(it));
        if self.waiting() == 0 {
            return;
        }
        // If the block cannot be read back, its waiters are looked up again.
        let receipts = reader.receipts(block, certified, |id| self.machine.lock().is_awaited(id));
        let mut receipts = receipts.into_iter().flatten().peekable();
        while receipts.peek().is_some() {
            let part = Vec::from_iter(receipts.by_ref().take(RECEIPTS_AT_ONCE));
            self.step(|machine, _| part.into_iter().for_each(|it| machine.settle(it)));
        }
        self.pass_on_news();
    }

    /// An old transfer is cheap to send again, and its receipt may lie in the archive.
    async fn look_up(self: Arc<Self>, caller: Caller, look_up: LookUp) {
        if !self.queries.wait_for_witnesses().await {
            return self.step(|machine, _| machine.on_looked_up(look_up.withhold()));
        }
        let (reader, job) = (self.queries.reader.clone(), look_up.clone());
        let read = async {
            caller.pay_for_reads(job.transfer_count().div_ceil(REPEATS_PER_READ))?;
            caller.read(move || job.run(&reader)).await
        };
        let looked_up = read.await.unwrap_or_else(|_| look_up.decline());
        self.step(|machine, _| machine.on_looked_up(looked_up));
    }

    fn look_up_again(self: &Arc<Self>, look_up: LookUp) {
        if !self.queries.may_tell_of_log() {
            return;
        }
        let Ok(turn) = self.own_look_ups.clone().try_acquire_owned() else { return };
        let this = self.clone();
        self.queries.run_blocking(move || {
            let (_until_done, looked_up) = (turn, look_up.run(&this.queries.reader));
            this.step(|machine, _| machine.on_looked_up(looked_up));
        });
    }

    fn step<T>(self: &Arc<Self>, event: impl FnOnce(&mut Admission<Answers>, Now) -> T) -> T {
        let mut machine = self.machine.lock();
        let result = event(&mut machine, self.clock.now());
        self.unlock(machine);
        self.pass_on_news();
        result
    }

    fn tell(self: &Arc<Self>, news: News) {
        self.news.lock().push(news);
        self.pass_on_news();
    }

    /// Whoever has held the lock calls this afterwards, so no news is left lying.
    fn pass_on_news(self: &Arc<Self>) {
        while !self.news.lock().is_empty()
            && let Some(mut machine) = self.machine.try_lock()
        {
            let all = std::mem::take(&mut *self.news.lock());
            for news in all {
                match news {
                    News::Verdict(ticket, verdict) => machine.on_verdict(ticket, verdict),
                    News::Room(room, refusal) => machine.on_room(room, refusal),
                    // Screening may wait for the ledger's lock, which the core must not.
                    News::Current(as_of, epoch) if machine.awaits_confirmation() => {
                        let this = self.clone();
                        let confirm = move || this.step(|it, _| it.on_current(as_of, epoch));
                        self.queries.run_blocking(confirm);
                    }
                    News::Current(..) => {}
                }
            }
            self.unlock(machine);
        }
    }

    fn unlock(self: &Arc<Self>, mut machine: MutexGuard<'_, Admission<Answers>>) {
        let actions = std::mem::take(&mut machine.actions);
        drop(machine);
        actions.into_iter().for_each(|action| self.carry_out(action));
    }

    fn carry_out(self: &Arc<Self>, action: Action<Answers>) {
        match action {
            Action::Answer(answers, answer) => {
                match &answer {
                    Answer::Settled(_) => _ = self.metrics.receipts.inc(),
                    Answer::Refused(_, refusal) => self.metrics.count_refusals(refusal.reason, 1),
                    Answer::Pending(_) | Answer::Behind(_) => {}
                }
                answers.send(answer);
            }
            Action::Accepted(answers, ids) => ids.into_iter().for_each(|id| answers.accepted(id)),
            Action::CallWorker(delay) if delay.is_zero() => self.mailboxes.workers.push_admission(),
            Action::CallWorker(delay) => {
                let mailboxes = self.mailboxes.clone();
                self.queries.after(delay, move || mailboxes.workers.push_admission());
            }
            Action::Screen(screen) => {
                let screened = screen.run(&self.queries.reader, self.newest_version);
                self.step(|machine, now| machine.on_screened(now, screened));
            }
            Action::LookUp(answers, look_up) => {
                self.queries.spawn(self.clone().look_up(answers.caller().clone(), look_up));
            }
            Action::LookUpAgain(look_up) => self.look_up_again(look_up),
            Action::ConfirmCurrent if self.queries.seems_current() => {
                self.mailboxes.tell_core(Input::ConfirmCurrent);
            }
            Action::ConfirmCurrent => self.step(|machine, _| machine.on_behind()),
            Action::Submit { ticket, .. } if self.clock.fault().is_some() => {
                self.on_verdict(ticket, Err(Refusal::Behind));
            }
            Action::Submit { ticket, client, arrived_at, checked_in, transfers } => {
                let arrival =
                    Arrival::Transfers { ticket, client, arrived_at, checked_in, transfers };
                self.mailboxes.core.put(|inbox| inbox.push(arrival));
            }
        }
    }
}
