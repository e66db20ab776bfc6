//! Where clients' transfers enter, and where their answers leave.
//!
//! ```text
//! submit ─► line ─► check (on a worker) ─► the core's verdict ─► wait ─► receipt
//!             │       │         └─ seen before ─► first receipt    │
//!             └───────┴───────────► refused ◄──────┘               └─► pending
//! ```
//!
//! Each submitted transfer gets exactly one answer. A transfer starts to wait *before* the ledger
//! is asked about it, so a block that is certified in between cannot pass it by.

mod line;
mod receipts;
mod signatures;
mod triage;
mod waiters;

use std::sync::Arc;
use std::time::Duration;

use tidewater_api::{Answer, Answers, Reason, Refusal};
use tidewater_protocol::{
    Committee, Position, Receipt, Transfer, TransferError, TransferId, Verified,
};
use tidewater_replica::{Lookup, ReadError, Screening};
use tidewater_validator::{self as validator, ClientId};

use self::line::{Line, Submission};
pub(crate) use self::receipts::hand_out_receipts;
use self::signatures::Signatures;
use self::triage::Triage;
use self::waiters::Waiters;
use crate::clock::Clock;
use crate::mailboxes::{Arrival, Checked, Mailboxes, Ticket};
use crate::memory::Sizes;
use crate::metrics::Metrics;
use crate::queries::Queries;

const RETRY_WHEN_BUSY: Duration = Duration::from_millis(250);
const RETRY_WHEN_BEHIND: Duration = Duration::from_secs(1);
const RETRY_WHEN_DISK_FULL: Duration = Duration::from_secs(5);
/// A busy validator has a queue that lasts far longer than this, so the wait delays nobody.
const GATHERING_WHEN_BUSY: Duration = Duration::from_millis(25);

pub(crate) struct Door {
    committee: Arc<Committee>,
    clock: Arc<Clock>,
    queries: Queries,
    mailboxes: Arc<Mailboxes>,
    metrics: Arc<Metrics>,
    line: Line,
    signatures: Signatures,
    triage: Triage,
    waiters: Waiters,
}

type Sound = (TransferId, Verified<Transfer>);

impl Door {
    pub(crate) fn new(
        committee: &Arc<Committee>,
        clock: &Arc<Clock>,
        queries: &Queries,
        mailboxes: &Arc<Mailboxes>,
        metrics: &Arc<Metrics>,
        sizes: &Sizes,
    ) -> Self {
        Self {
            committee: committee.clone(),
            clock: clock.clone(),
            queries: queries.clone(),
            mailboxes: mailboxes.clone(),
            metrics: metrics.clone(),
            line: Line::new(sizes.door_line_bytes),
            signatures: Signatures::default(),
            triage: Triage::default(),
            waiters: Waiters::new(sizes.waiting_transfers),
        }
    }

    /// How many submitted transfers wait for their receipts.
    pub(crate) fn waiting(&self) -> usize {
        self.waiters.len()
    }

    /// Puts transfers in line for their check, without blocking.
    pub(crate) fn submit(&self, client: ClientId, transfers: Vec<Transfer>, answers: &Answers) {
        self.metrics.submitted.inc_by(transfers.len() as u64);
        let turned_away = self.line.join(client, transfers, answers);
        if !turned_away.is_empty() {
            self.turn_away(&turned_away, answers, RETRY_WHEN_BUSY);
        }
        self.call_worker();
    }

    /// Checks the next group in line. It takes milliseconds, and belongs on a worker.
    pub(crate) fn check(self: &Arc<Self>) {
        let mut group = self.line.next_group(|submission| self.shed(submission));
        self.call_worker();
        group.sort_by_key(|submission| submission.client);
        let parts: Vec<_> = group.iter().map(|it| (it.client, &it.transfers[..])).collect();
        let mut verdicts =
            self.signatures.check(&self.committee, self.clock.now(), &parts).into_iter();
        for submission in group {
            let sound = self.keep_sound(&submission, &mut verdicts);
            self.admit(submission, sound);
        }
    }

    /// Passes on what the core said about the transfers of `ticket`.
    pub(crate) fn on_verdicts(&self, ticket: &Ticket, verdicts: &[Result<(), validator::Refusal>]) {
        for (&id, verdict) in ticket.ids.iter().zip(verdicts) {
            match *verdict {
                Ok(()) => ticket.answers.accepted(id),
                Err(refusal) => self.withdraw(id, ticket.number, explain(refusal)),
            }
        }
        if let Some(Err(validator::Refusal::Busy { retry_after })) = verdicts.last() {
            self.line.pause(ticket.client, *retry_after);
            self.triage.on_no_room(self.clock.now());
        }
    }

    /// Notes how long a batch of ours took from its sealing into a block.
    pub(crate) fn on_batch_committed(&self, delay: Duration) {
        self.triage.on_batch_committed(self.clock.now(), delay);
    }

    /// Refuses what is not worth its check, and returns the rest.
    fn shed(&self, mut submission: Submission) -> Option<Submission> {
        let Submission { client, transfers, answers, .. } = &mut submission;
        if let Some(earliest) = self.triage.earliest_deadline(self.clock.now()) {
            // The validator has no need of rest: it is only this transfer that comes too late.
            for late in transfers.extract_if(.., |transfer| transfer.deadline() < earliest) {
                self.refuse(late.id(), answers, Refusal::busy(Duration::ZERO));
            }
        }
        let pause = self.line.pause_of(*client);
        let wait = pause.or_else(|| self.line.is_stale(&submission).then_some(RETRY_WHEN_BUSY));
        match wait {
            Some(wait) => self.turn_away(&submission.transfers, &submission.answers, wait),
            None if !submission.transfers.is_empty() => return Some(submission),
            None => {}
        }
        None
    }

    /// Signatures cost several times more one by one than in bulk, so a busy door lets them gather.
    fn call_worker(&self) {
        if !self.line.needs_worker() {
            return;
        }
        if self.triage.is_busy(self.clock.now()) && self.line.is_short() {
            let mailboxes = self.mailboxes.clone();
            self.queries.after(GATHERING_WHEN_BUSY, move || mailboxes.workers.push_door());
        } else {
            self.mailboxes.workers.push_door();
        }
    }

    fn keep_sound(
        &self,
        submission: &Submission,
        verdicts: impl Iterator<Item = Result<Verified<Transfer>, TransferError>>,
    ) -> Vec<Sound> {
        let latest_deadline = self.clock.now() + self.committee.parameters().max_deadline_ahead();
        let mut sound = Vec::with_capacity(submission.transfers.len());
        for (id, verdict) in submission.transfers.iter().map(Transfer::id).zip(verdicts) {
            match verdict {
                Err(error) => self.refuse(id, &submission.answers, error.into()),
                Ok(_) if id.deadline() > latest_deadline => {
                    self.refuse(id, &submission.answers, Reason::DeadlineTooFar.into());
                }
                Ok(transfer) => sound.push((id, transfer)),
            }
        }
        sound
    }

    fn admit(self: &Arc<Self>, submission: Submission, sound: Vec<Sound>) {
        let Submission { client, answers, arrived, room, .. } = submission;
        let Some(number) = self.waiters.add(sound.iter().map(|(id, _)| *id), &answers) else {
            let busy = Refusal::busy(RETRY_WHEN_BUSY);
            return sound.iter().for_each(|(id, _)| self.refuse(*id, &answers, busy));
        };
        let (ids, transfers): (Vec<_>, _) = self.keep_new(sound, number).into_iter().unzip();
        if !ids.is_empty() {
            let ticket = Ticket { number, client, arrived, ids, answers, _room: room };
            let arrival = Arrival::Transfers(Checked { transfers, ticket });
            self.mailboxes.core.put(|inbox| inbox.push(arrival));
        }
    }

    /// Asks the ledger, and keeps the transfers that could still enter the log.
    fn keep_new(self: &Arc<Self>, sound: Vec<Sound>, ticket: u64) -> Vec<Sound> {
        let now = self.clock.now();
        let screenings =
            self.queries.reader.screen(sound.iter().map(|(id, it)| (*id, it.sender())));
        let (mut new, mut old) = (Vec::with_capacity(sound.len()), Vec::new());
        for ((id, transfer), screening) in sound.into_iter().zip(screenings) {
            match screening {
                Screening::Logged(position) => old.push((id, Some(position))),
                Screening::Late => old.push((id, None)),
                _ if id.deadline() < now => {
                    self.withdraw(id, ticket, self.unless_behind(Reason::DeadlinePassed));
                }
                Screening::NoWallet => {
                    self.withdraw(id, ticket, self.unless_behind(Reason::UnknownSender));
                }
                Screening::New => new.push((id, transfer)),
            }
        }
        if !old.is_empty() {
            self.answer_old(old, ticket);
        }
        new
    }

    /// Their receipts may have to be read from the disk, which no worker should wait for.
    fn answer_old(self: &Arc<Self>, old: Vec<(TransferId, Option<Position>)>, ticket: u64) {
        let Ok(turn) = self.queries.try_turn() else {
            let busy = Refusal::busy(RETRY_WHEN_BUSY);
            return old.into_iter().for_each(|(id, _)| self.withdraw(id, ticket, busy));
        };
        let door = self.clone();
        turn.spawn(move || {
            for (id, position) in old {
                match door.first_receipt(id, position) {
                    Ok(Some(receipt)) => door.settle(receipt),
                    Ok(None) => door.withdraw(id, ticket, Reason::DeadlinePassed.into()),
                    Err(ReadError::Uncertified) => {} // It waits, like a new one.
                    Err(_) => door.withdraw(id, ticket, Refusal::behind(RETRY_WHEN_BEHIND)),
                }
            }
        });
    }

    /// `None` if the transfer expired without one.
    fn first_receipt(
        &self,
        id: TransferId,
        position: Option<Position>,
    ) -> Result<Option<Receipt>, ReadError> {
        let reader = &self.queries.reader;
        if let Some(position) = position {
            return reader.receipt(position).map(Some);
        }
        match reader.transfer(id)? {
            Lookup::Settled(entry) => Ok(Some(entry.receipt)),
            Lookup::Expired(_) => Ok(None),
            Lookup::Pending => Err(ReadError::Uncertified),
        }
    }

    /// A validator that lags cannot tell what the ledger lacks.
    fn unless_behind(&self, reason: Reason) -> Refusal {
        if self.queries.is_caught_up() { reason.into() } else { Refusal::behind(RETRY_WHEN_BEHIND) }
    }

    /// Refuses a transfer that has begun to wait, unless it has been answered since.
    fn withdraw(&self, id: TransferId, ticket: u64, refusal: Refusal) {
        if let Some(answers) = self.waiters.withdraw(id, ticket) {
            self.refuse(id, &answers, refusal);
        }
    }

    fn turn_away(&self, transfers: &[Transfer], answers: &Answers, retry_after: Duration) {
        self.triage.on_no_room(self.clock.now());
        let refusal = Refusal::busy(retry_after);
        transfers.iter().for_each(|transfer| self.refuse(transfer.id(), answers, refusal));
    }

    fn refuse(&self, id: TransferId, answers: &Answers, refusal: Refusal) {
        self.metrics.count_refusal(refusal.reason);
        answers.send(Answer::refused(id, refusal));
    }
}

fn explain(refusal: validator::Refusal) -> Refusal {
    match refusal {
        validator::Refusal::Busy { retry_after } => Refusal::busy(retry_after),
        validator::Refusal::Behind => Refusal::behind(RETRY_WHEN_BEHIND),
        validator::Refusal::DiskFull => Refusal::busy(RETRY_WHEN_DISK_FULL),
    }
}
