//! The state machine.

use std::time::Duration;

use hashbrown::HashMap;
use tidewater_protocol::{
    CAP_BYTES_PER_TRANSFER, Epoch, Now, Receipt, Transfer, TransferError, TransferId, Uptime,
};
use tidewater_replica::Screening;
use tidewater_rpc::{Answer, Reason, Refusal};
use tidewater_validator::{self as validator, ClientId, Room};

use crate::held::{Doubt, Held};
use crate::job::{Clue, Finding, Purpose, Sound};
use crate::queue::{GROUP_TRANSFERS, Origin, Queue, Submission};
use crate::shares::Shares;
use crate::waiters::Waiters;
use crate::{Action, Check, Checked, LookUp, LookedUp, Screen, Screened};

/// How often [`Admission::sweep`] is to be called.
pub const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A block dated just before a transfer's deadline gets its receipts some time after it.
const WAIT_PAST_DEADLINE: Duration = Duration::from_secs(3);
/// How long a refusal waits for the validator to confirm that it is current.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
/// The most waiters that one sweep has looked up again.
const MAX_LOOKED_UP_AGAIN: usize = 1_024;

const RETRY_WHEN_BEHIND: Duration = Duration::from_secs(1);
const RETRY_WHEN_DISK_FULL: Duration = Duration::from_secs(5);
/// The least time between two small checks. A transfer that comes alone does not wait.
const GATHERING: Duration = Duration::from_micros(2_500);
/// A busy validator has a queue that lasts far longer than this, so the wait delays nobody.
const GATHERING_WHEN_BUSY: Duration = Duration::from_millis(25);
/// Signatures are much cheaper to check together, but a bad one slows the check of all that are
/// with it. So for this long after a forgery clients are kept apart, and a forger slows only itself.
const KEPT_APART_FOR: Duration = Duration::from_secs(10);

/// The memory and the time that admission may use.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Of transfers that the validator has not yet given its verdict on.
    pub queue_bytes: usize,
    /// How many transfers may wait for their receipts.
    pub waiting_transfers: usize,
    /// How many transfers a worker gathers for one check. Votes may have to wait for that check.
    pub group_transfers: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { queue_bytes: 32 << 20, waiting_transfers: 600_000, group_transfers: GROUP_TRANSFERS }
    }
}

/// One validator's admission control. `C` names the connection on which a transfer is answered.
pub struct Admission<C> {
    queue: Queue<C>,
    queue_bytes: usize,
    /// What the validator last reported, and what a client hears who finds no room.
    room: Room,
    refusal: Refusal,
    shares: Shares,
    /// When somebody last found no room.
    refused_at: Option<Uptime>,
    waiters: Waiters<C>,
    held: Held<C>,
    /// When a sweep asked whether the validator is current, and the last ticket at that time.
    question: Option<(Uptime, u64)>,
    /// The ledger holds all that was acked before this ticket was given (C9).
    confirmed_ticket: u64,
    /// By ticket, what the validator has yet to give its verdict on. Never iterated.
    submitted: HashMap<u64, (Origin<C>, Vec<TransferId>)>,
    checked_at: Uptime,
    kept_apart_until: Uptime,
    /// Output: take these after each call.
    pub actions: Vec<Action<C>>,
}

impl<C: Clone> Admission<C> {
    /// Until the validator has reported its room, only a single transfer at a time finds any.
    pub fn new(limits: Limits) -> Self {
        Self {
            queue: Queue::new(limits.group_transfers),
            queue_bytes: limits.queue_bytes,
            room: Room {
                free_bytes: 1,
                reserve_bytes: 0,
                retry_after: RETRY_WHEN_BEHIND,
                horizon: Duration::ZERO,
                needed_at: Uptime(0),
            },
            refusal: Refusal::behind(RETRY_WHEN_BEHIND),
            shares: Shares::default(),
            refused_at: None,
            waiters: Waiters::new(limits.waiting_transfers),
            held: Held::new(),
            question: None,
            confirmed_ticket: 0,
            submitted: HashMap::new(),
            checked_at: Uptime(0),
            kept_apart_until: Uptime(0),
            actions: Vec::new(),
        }
    }

    /// How many submitted transfers wait for their receipts.
    pub fn waiting(&self) -> usize {
        self.waiters.len()
    }

    /// Whether anybody waits for this transfer's receipt.
    pub fn is_awaited(&self, id: &TransferId) -> bool {
        self.waiters.contains(id)
    }

    /// Whether any answer waits for [`Self::on_current`].
    pub fn awaits_confirmation(&self) -> bool {
        !self.held.is_empty() || self.question.is_some()
    }

    /// What this client's next transfer would hear for lack of room, if anything. A request need
    /// not be read to be refused.
    pub fn refusal(&mut self, now: Uptime, client: ClientId) -> Option<Refusal> {
        (self.free_bytes(client) <= 0).then(|| {
            self.refused_at = Some(now);
            self.shares.note_refusal(client, CAP_BYTES_PER_TRANSFER);
            self.refusal
        })
    }

    /// A client has sent transfers, which are given here each with its id. Those for which it has no
    /// room are refused at once.
    pub fn submit(
        &mut self,
        clocks: Now,
        client: ClientId,
        connection: C,
        mut transfers: Vec<(TransferId, Transfer)>,
    ) {
        let (now, in_time_from) = (clocks.uptime, clocks.ledger + self.room.horizon);
        if self.is_room_scarce(now) {
            // Scarce room is not for what would expire on the way.
            for (id, _) in transfers.extract_if(.., |(id, _)| id.deadline() < in_time_from) {
                self.refuse(
                    id,
                    &connection,
                    Refusal { retry_after: Duration::ZERO, ..self.refusal },
                );
            }
        }
        let (free_bytes, mut taken_bytes) = (self.free_bytes(client), 0);
        let fits = |(_, transfer): &&(_, Transfer)| {
            let fits = taken_bytes < free_bytes;
            taken_bytes += Room::bytes_for(transfer) as i64 * i64::from(fits);
            fits
        };
        let fitting = transfers.iter().take_while(fits).count();
        for (id, transfer) in transfers.drain(fitting..) {
            self.refused_at = Some(now);
            self.shares.note_refusal(client, Room::bytes_for(&transfer) as u64);
            self.refuse(id, &connection, self.refusal);
        }
        if fitting > 0 {
            self.shares.charge(client, taken_bytes as u64);
            self.queue.join(now, client, &connection, transfers);
            self.call_worker(now);
        }
    }

    fn is_room_scarce(&self, now: Uptime) -> bool {
        self.refused_at.is_some_and(|at| now < at + self.room.horizon)
    }

    fn free_bytes(&self, client: ClientId) -> i64 {
        // Half of our own memory is the reserve.
        let half_bytes = self.queue_bytes.div_ceil(2);
        let own =
            Room { free_bytes: half_bytes as i64, reserve_bytes: half_bytes as u64, ..self.room };
        let room_bytes =
            self.shares.of(client, &self.room) - self.queue.bytes_ahead_of(client) as i64;
        room_bytes.min(self.shares.of(client, &own) - self.queue.used_bytes() as i64)
    }

    /// The validator has this much room, beside what it has yet to give its verdict on. If it would
    /// refuse new transfers anyway, the room is for repeats, which can get their receipts.
    pub fn on_room(&mut self, room: Room, unfit: Option<validator::Refusal>) {
        self.room = room;
        self.refusal = unfit.map_or(self.busy(), explain);
    }

    /// A worker that was called is free. It is to run this, and pass the result to
    /// [`Self::on_checked`].
    pub fn next_check(&mut self, now: Now) -> Check<C> {
        let submissions = self.queue.take_group();
        self.checked_at = now.uptime;
        self.call_worker(now.uptime);
        Check { submissions, may_mix_clients: self.kept_apart_until <= now.uptime }
    }

    /// Signatures have been checked.
    pub fn on_checked(&mut self, now: Uptime, checked: Checked<C>) {
        let Checked { submissions, verdicts, epoch, deadline_limit } = checked;
        if verdicts.iter().any(|verdict| matches!(verdict, Err(TransferError::BadSignature))) {
            self.kept_apart_until = now + KEPT_APART_FOR;
        }
        let mut verdicts = verdicts.into_iter();
        for Submission { mut origin, transfers } in submissions {
            let (mut sound, mut faults) = (Vec::with_capacity(transfers.len()), Vec::new());
            for ((id, _), verdict) in transfers.into_iter().zip(&mut verdicts) {
                match verdict.map_err(|error| Refusal::from(error).reason) {
                    Err(reason) if reason.is_permanent() || reason == Reason::BadSignature => {
                        self.refuse(id, &origin.connection, reason.into());
                    }
                    Err(reason) => faults.push((id, reason)),
                    Ok(_) if id.deadline() > deadline_limit => {
                        faults.push((id, Reason::DeadlineTooFar));
                    }
                    Ok(transfer) => sound.push((id, transfer)),
                }
            }
            if !faults.is_empty()
                && let Some(ticket) = self.start_waiting(&origin, &faults)
            {
                self.hold(now, Doubt::Unfit { epoch, ticket, origin: origin.split_off(0), faults });
            }
            self.screen(origin, (sound, epoch), false);
        }
    }

    /// The ledger has been asked. Those that could still enter the log go to the validator.
    pub fn on_screened(&mut self, now: Now, Screened { screen, screenings }: Screened<C>) {
        let Screen { ticket, mut origin, transfers: sound, checked_in, is_current } = screen;
        let has_room = !is_current || self.take_room_again(&mut origin);
        let (mut new, mut repeats, mut doubted) = (Vec::new(), Vec::new(), Vec::new());
        for ((id, transfer), screening) in sound.into_iter().zip(screenings) {
            match (screening, objection(screening, id.deadline() < now.ledger)) {
                (Screening::Logged(position), _) => repeats.push((id, Clue::Logged(position))),
                (Screening::Late, _) => repeats.push((id, Clue::None)),
                (_, Some(reason)) if is_current => self.withdraw(id, ticket, reason.into()),
                (_, Some(_)) => doubted.push((id, transfer)),
                (_, None) if has_room => new.push((id, transfer)),
                (_, None) => self.withdraw(id, ticket, self.refusal),
            }
        }
        if !repeats.is_empty() {
            let look_up = LookUp { purpose: Purpose::Answer(ticket), repeats };
            self.actions.push(Action::LookUp(origin.connection.clone(), look_up));
        }
        if !doubted.is_empty() {
            let mut origin =
                origin.split_off(doubted.iter().map(|(_, it)| Room::bytes_for(it)).sum());
            self.queue.set_aside(&mut origin);
            let screen = Screen { ticket, origin, transfers: doubted, checked_in, is_current };
            self.hold(now.uptime, Doubt::Screened(screen));
        }
        if new.is_empty() {
            return self.queue.release(&origin);
        }
        let Origin { client, arrived_at, .. } = origin;
        let (ids, transfers) = (new.iter().map(|(id, _)| *id).collect(), new);
        self.submitted.insert(ticket, (origin, ids));
        self.actions.push(Action::Submit { ticket, client, arrived_at, checked_in, transfers });
    }

    /// Says whether the room of a submission that was set aside is still there.
    fn take_room_again(&mut self, origin: &mut Origin<C>) -> bool {
        self.queue.release(origin);
        let has_room = self.free_bytes(origin.client) > 0;
        self.queue.readmit(origin);
        has_room
    }

    /// The validator, which is in `epoch`, has executed all that had been acked by `as_of`.
    pub fn on_current(&mut self, as_of: Uptime, epoch: Epoch) {
        if let Some((_, ticket)) = self.question.take_if(|(asked_at, _)| *asked_at <= as_of) {
            self.confirmed_ticket = ticket;
        }
        while let Some(doubt) = self.held.pop_since(as_of) {
            match doubt {
                Doubt::Screened(Screen { ticket, origin, mut transfers, checked_in, .. }) => {
                    // They need a ticket of their own: the validator may still have the old one.
                    transfers.retain(|(id, _)| self.waiters.withdraw(*id, ticket).is_some());
                    self.screen(origin, (transfers, checked_in), true);
                }
                Doubt::Unfit { epoch: checked_in, ticket, origin, faults }
                    if checked_in == epoch =>
                {
                    let repeats =
                        faults.into_iter().map(|(id, it)| (id, Clue::Unfit(it))).collect();
                    let look_up = LookUp { purpose: Purpose::Answer(ticket), repeats };
                    self.actions.push(Action::LookUp(origin.connection, look_up));
                }
                Doubt::Unfit { .. } => self.give_up(doubt),
            }
        }
    }

    /// The validator cannot confirm that it is current.
    pub fn on_behind(&mut self) {
        self.give_up_held_since(Uptime::NEVER);
    }

    /// Repeats have been looked up.
    pub fn on_looked_up(&mut self, LookedUp { purpose, findings }: LookedUp) {
        for (id, finding) in findings {
            match (finding, purpose) {
                (Finding::Receipt(receipt), _) => self.settle(*receipt),
                (Finding::Open | Finding::Refused(_), Purpose::Again { confirmed_ticket }) => {
                    self.waiters.mark_as_unacked(id, confirmed_ticket);
                }
                (_, Purpose::Again { .. }) | (Finding::Open | Finding::Unsigned, _) => {}
                (Finding::Refused(reason), Purpose::Answer(ticket)) => {
                    self.withdraw(id, ticket, reason.into())
                }
                (Finding::Unreadable, Purpose::Answer(ticket)) => {
                    self.withdraw(id, ticket, Refusal::behind(RETRY_WHEN_BEHIND));
                }
                (Finding::NotLookedUp, Purpose::Answer(ticket)) => {
                    self.withdraw(id, ticket, self.busy());
                }
            }
        }
    }

    /// The validator has taken or refused the transfers of `ticket`.
    pub fn on_verdict(&mut self, ticket: u64, verdict: Result<(), validator::Refusal>) {
        let (origin, ids) = self.submitted.remove(&ticket).expect("a ticket is answered once");
        self.queue.release(&origin);
        match verdict {
            Ok(()) => self.actions.push(Action::Accepted(origin.connection, ids)),
            Err(it) => ids.into_iter().for_each(|id| self.withdraw(id, ticket, explain(it))),
        }
    }

    /// Changes its memory. What is held beyond a lower limit is still dealt with.
    pub fn resize(&mut self, limits: Limits) {
        self.queue_bytes = limits.queue_bytes;
        self.waiters.capacity = limits.waiting_transfers;
    }

    /// Gives a receipt to all who wait for it.
    pub fn settle(&mut self, receipt: Receipt) {
        let connections = self.waiters.take(receipt.entry().id);
        let answers = std::iter::repeat_n(Answer::Settled(receipt), connections.len());
        self.actions.extend(connections.zip(answers).map(|(to, it)| Action::Answer(to, it)));
    }

    /// The validator has left the committee, and has dropped what it had taken. Nobody waits on.
    pub fn leave_committee(&mut self) {
        for (id, connection) in self.waiters.take_all() {
            self.refuse(id, &connection, Refusal::behind(RETRY_WHEN_BEHIND));
        }
    }

    /// Ends the waits that are well past their deadlines, and those of clients that have left.
    /// Looks for the receipts of some that remain: not every block's signatures come unasked.
    pub fn sweep(&mut self, now: Now, is_closed: impl Fn(&C) -> bool) {
        self.give_up_held_since(now.uptime - LONGEST_HOLD);
        self.shares.sweep();
        for (id, waiter) in self.waiters.sweep(now.ledger - WAIT_PAST_DEADLINE, is_closed) {
            let answer = if waiter.is_unacked { Answer::Pending(id) } else { Answer::Behind(id) };
            self.actions.push(Action::Answer(waiter.connection, answer));
        }
        let waiting = self.waiters.next_long_waiting(MAX_LOOKED_UP_AGAIN);
        // C9: their waits will soon end. One poll for each sweep serves them all.
        if waiting.iter().any(|id| id.deadline() < now.ledger) {
            self.question.get_or_insert((now.uptime, self.waiters.last_ticket()));
            self.actions.push(Action::ConfirmCurrent);
        }
        if !waiting.is_empty() {
            let repeats = waiting.into_iter().map(|id| (id, Clue::None)).collect();
            let purpose = Purpose::Again { confirmed_ticket: self.confirmed_ticket };
            self.actions.push(Action::LookUpAgain(LookUp { purpose, repeats }));
        }
    }

    fn hold(&mut self, now: Uptime, doubt: Doubt<C>) {
        self.held.push(now, doubt);
        self.actions.push(Action::ConfirmCurrent);
    }

    fn give_up_held_since(&mut self, time: Uptime) {
        while let Some(doubt) = self.held.pop_since(time) {
            self.give_up(doubt);
        }
    }

    fn give_up(&mut self, doubt: Doubt<C>) {
        let (ticket, origin, ids) = doubt.into_parts();
        self.queue.release(&origin);
        for id in ids {
            self.withdraw(id, ticket, Refusal::behind(RETRY_WHEN_BEHIND));
        }
    }

    /// Signatures cost several times more one by one than in bulk, so they gather for three quarters
    /// of the time until the next batch. A large check then has long to end, and only small ones are close.
    fn call_worker(&mut self, now: Uptime) {
        if self.queue.needs_worker() {
            let delay = if self.is_room_scarce(now) {
                (self.checked_at + GATHERING_WHEN_BUSY).since(now)
            } else {
                (self.checked_at + GATHERING).since(now).max(self.room.needed_at.since(now) * 3 / 4)
            };
            self.actions.push(Action::CallWorker(delay * u32::from(self.queue.is_short())));
        }
    }

    fn screen(
        &mut self,
        origin: Origin<C>,
        (transfers, checked_in): (Vec<Sound>, Epoch),
        is_current: bool,
    ) {
        match self.start_waiting(&origin, &transfers) {
            Some(ticket) => {
                let screen = Screen { ticket, origin, transfers, checked_in, is_current };
                self.actions.push(Action::Screen(screen));
            }
            None => self.queue.release(&origin),
        }
    }

    /// Returns their ticket, or refuses them all for lack of room.
    fn start_waiting<T>(&mut self, origin: &Origin<C>, all: &[(TransferId, T)]) -> Option<u64> {
        let ticket = self.waiters.add(all.iter().map(|(id, _)| *id), &origin.connection);
        for (id, _) in all.iter().filter(|_| ticket.is_none()) {
            self.refuse(*id, &origin.connection, self.busy());
        }
        ticket
    }

    /// Refuses a transfer that has begun to wait, unless it has been answered since.
    fn withdraw(&mut self, id: TransferId, ticket: u64, refusal: Refusal) {
        if let Some(connection) = self.waiters.withdraw(id, ticket) {
            self.refuse(id, &connection, refusal);
        }
    }

    fn busy(&self) -> Refusal {
        Refusal::busy(self.room.retry_after)
    }

    fn refuse(&mut self, id: TransferId, connection: &C, refusal: Refusal) {
        self.actions.push(Action::Answer(connection.clone(), Answer::refused(id, refusal)));
    }
}

/// Why the ledger would not take a transfer, if it is not in the log.
fn objection(screening: Screening, is_past_deadline: bool) -> Option<Reason> {
    match screening {
        _ if is_past_deadline => Some(Reason::DeadlinePassed),
        Screening::NoWallet => Some(Reason::UnknownSender),
        Screening::NoHold => Some(Reason::NoHold),
        Screening::WrongKey => Some(Reason::WrongKey),
        Screening::WouldBeRejected => Some(Reason::WouldBeRejected),
        Screening::Upgrading => Some(Reason::Upgrading),
        Screening::New | Screening::Logged(_) | Screening::Late => None,
    }
}

fn explain(refusal: validator::Refusal) -> Refusal {
    match refusal {
        validator::Refusal::Busy { retry_after } => Refusal::busy(retry_after),
        validator::Refusal::Behind => Refusal::behind(RETRY_WHEN_BEHIND),
        validator::Refusal::DiskFull => Refusal::busy(RETRY_WHEN_DISK_FULL),
    }
}

#[cfg(test)]
mod crowd_tests;
#[cfg(test)]
mod held_tests;
#[cfg(test)]
mod tests;
