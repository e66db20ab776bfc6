//! The state machine.

use std::time::Duration;

use hashbrown::HashMap;
use tidewater_protocol::{
    Block, Epoch, Now, Parameters, Receipt, Transfer, TransferError, TransferId, Uptime,
    ValidatorIndex,
};
use tidewater_replica::Screening;
use tidewater_rpc::{Answer, Reason, Refusal};
use tidewater_validator::{self as validator, ClientId};

use crate::backpressure::Backpressure;
use crate::held::{Doubt, Held};
use crate::job::{Clue, Finding, Purpose, Sound};
use crate::queue::{GROUP_TRANSFERS, Origin, Queue, Submission};
use crate::spare_room::SpareRoom;
use crate::triage::Triage;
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

const RETRY_WHEN_BUSY: Duration = Duration::from_millis(250);
const RETRY_WHEN_BEHIND: Duration = Duration::from_secs(1);
const RETRY_WHEN_DISK_FULL: Duration = Duration::from_secs(5);
/// A transfer that is refused after its check has cost as much as this many that are refused before.
const REFUSALS_PER_CHECK: usize = 4;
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
    /// How many transfers it refuses in a second for lack of capacity, before it reads more slowly.
    pub refusals_per_s: f64,
    /// How many transfers a worker gathers for one check. Votes may have to wait for that check.
    pub group_transfers: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            queue_bytes: 32 << 20,
            waiting_transfers: 600_000,
            refusals_per_s: 50_000.0,
            group_transfers: GROUP_TRANSFERS,
        }
    }
}

/// One validator's admission control. `C` names the connection on which a transfer is answered.
pub struct Admission<C> {
    me: ValidatorIndex,
    queue: Queue<C>,
    spare_room: SpareRoom,
    triage: Triage,
    backpressure: Backpressure,
    waiters: Waiters<C>,
    held: Held<C>,
    /// When a sweep asked whether the validator is current, and the last ticket at that time.
    question: Option<(Uptime, u64)>,
    /// The ledger holds all that was acked before this ticket was given (C9).
    confirmed_ticket: u64,
    /// By ticket, what the validator has yet to give its verdict on. Never iterated.
    submitted: HashMap<u64, (Origin<C>, Vec<TransferId>)>,
    kept_apart_until: Uptime,
    /// Output: take these after each call.
    pub actions: Vec<Action<C>>,
}

impl<C: Clone> Admission<C> {
    /// For the validator `me`.
    pub fn new(me: ValidatorIndex, parameters: &Parameters, limits: Limits) -> Self {
        let mut queue = Queue::new(limits.queue_bytes);
        queue.group_transfers = limits.group_transfers;
        Self {
            me,
            queue,
            spare_room: SpareRoom::new(parameters),
            triage: Triage::default(),
            backpressure: Backpressure::new(limits.refusals_per_s),
            waiters: Waiters::new(limits.waiting_transfers),
            held: Held::new(),
            question: None,
            confirmed_ticket: 0,
            submitted: HashMap::new(),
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

    /// How long the client's next request is to stay unread, because so many of its transfers have
    /// just been refused.
    pub fn backpressure(&self, now: Uptime, client: ClientId) -> Duration {
        self.backpressure.wait_of(now, client)
    }

    /// A client has sent transfers, which are given here each with its id. If they are
    /// `sheddable`, those for which there is no room to spare are refused at once.
    pub fn submit(
        &mut self,
        now: Uptime,
        client: ClientId,
        connection: C,
        mut transfers: Vec<(TransferId, Transfer)>,
        is_sheddable: bool,
    ) {
        let size_bytes = |(_, transfer): &(_, Transfer)| transfer.bytes().len();
        if is_sheddable {
            let fitting = self.spare_room.count_fitting(now, transfers.iter().map(size_bytes));
            for (id, _) in transfers.drain(fitting..) {
                self.refuse(id, &connection, Refusal::busy(RETRY_WHEN_BUSY));
            }
        }
        self.spare_room.fill(now, transfers.iter().map(size_bytes));
        let turned_away = self.queue.join(now, client, &connection, transfers);
        if !turned_away.is_empty() {
            self.turn_away(now, client, &turned_away, &connection, Refusal::busy(RETRY_WHEN_BUSY));
        }
        self.call_worker(now);
    }

    /// A worker that was called is free. It is to run this, and pass the result to
    /// [`Self::on_checked`].
    pub fn next_check(&mut self, now: Now) -> Check<C> {
        let mut group = self.queue.start_group();
        while let Some(submission) = self.queue.pop_for(&mut group) {
            group.extend(self.shed(now, submission));
        }
        self.call_worker(now.uptime);
        Check {
            submissions: group.by_client(),
            may_mix_clients: self.kept_apart_until <= now.uptime,
        }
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
            self.screen(origin, sound, false);
        }
    }

    /// The ledger has been asked. Those that could still enter the log go to the validator.
    pub fn on_screened(&mut self, now: Now, Screened { screen, screenings }: Screened<C>) {
        let Screen { ticket, mut origin, transfers: sound, is_current } = screen;
        let (mut new, mut repeats, mut doubted) = (Vec::new(), Vec::new(), Vec::new());
        for ((id, transfer), screening) in sound.into_iter().zip(screenings) {
            match (screening, objection(screening, id.deadline() < now.ledger)) {
                (Screening::Logged(position), _) => repeats.push((id, Clue::Logged(position))),
                (Screening::Late, _) => repeats.push((id, Clue::None)),
                (_, Some(reason)) if is_current => self.withdraw(id, ticket, reason.into()),
                (_, Some(_)) => doubted.push((id, transfer)),
                (_, None) => new.push((id, transfer)),
            }
        }
        if !repeats.is_empty() {
            let look_up = LookUp { purpose: Purpose::Answer(ticket), repeats };
            self.actions.push(Action::LookUp(origin.connection.clone(), look_up));
        }
        if !doubted.is_empty() {
            let origin = origin.split_off(doubted.iter().map(|(_, it)| it.bytes().len()).sum());
            let screen = Screen { ticket, origin, transfers: doubted, is_current };
            self.hold(now.uptime, Doubt::Screened(screen));
        }
        if new.is_empty() {
            return self.queue.release(&origin);
        }
        let Origin { client, arrived_at, .. } = origin;
        let (ids, transfers) = new.into_iter().unzip();
        self.submitted.insert(ticket, (origin, ids));
        self.actions.push(Action::Submit { ticket, client, arrived_at, transfers });
    }

    /// The validator, which is in `epoch`, has executed all that had been acked by `as_of`.
    pub fn on_current(&mut self, as_of: Uptime, epoch: Epoch) {
        if let Some((_, ticket)) = self.question.take_if(|(asked_at, _)| *asked_at <= as_of) {
            self.confirmed_ticket = ticket;
        }
        while let Some(doubt) = self.held.pop_since(as_of) {
            match doubt {
                Doubt::Screened(Screen { ticket, origin, mut transfers, .. }) => {
                    // They need a ticket of their own: the validator may still have the old one.
                    transfers.retain(|(id, _)| self.waiters.withdraw(*id, ticket).is_some());
                    self.screen(origin, transfers, true);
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
                    self.withdraw(id, ticket, Refusal::busy(RETRY_WHEN_BUSY));
                }
            }
        }
    }

    /// The validator has taken or refused each of the transfers of `ticket`.
    pub fn on_verdicts(
        &mut self,
        now: Uptime,
        ticket: u64,
        verdicts: &[Result<(), validator::Refusal>],
    ) {
        let (origin, ids) = self.submitted.remove(&ticket).expect("a ticket is answered once");
        self.queue.release(&origin);
        let mut accepted = Vec::with_capacity(ids.len());
        for (id, verdict) in ids.into_iter().zip(verdicts) {
            match *verdict {
                Ok(()) => accepted.push(id),
                Err(refusal) => self.withdraw(id, ticket, explain(refusal)),
            }
        }
        let refused = verdicts.len() - accepted.len();
        self.backpressure.charge(now, origin.client, REFUSALS_PER_CHECK * refused);
        if let Some(&Err(refusal)) = verdicts.last() {
            self.queue.pause(now, &origin, explain(refusal));
            if matches!(refusal, validator::Refusal::Busy { .. }) {
                self.triage.on_no_room(now);
            }
        }
        self.actions.push(Action::Accepted(origin.connection, accepted));
    }

    /// The validator has entered a new epoch, as `me`. Those who wait for receipts wait on.
    pub fn enter_epoch(&mut self, me: ValidatorIndex, parameters: &Parameters) {
        (self.me, self.spare_room) = (me, SpareRoom::new(parameters));
    }

    /// Changes its room. What is held beyond a lower limit is still dealt with.
    pub fn resize(&mut self, limits: Limits) {
        self.queue.capacity_bytes = limits.queue_bytes;
        self.waiters.capacity = limits.waiting_transfers;
    }

    /// The validator has committed a block.
    pub fn on_committed(&mut self, now: Uptime, block: &Block) {
        let headers = block.batches().iter();
        let own = headers.filter(|header| header.author == self.me);
        if let Some(sealed_at) = own.map(|header| header.not_before).max() {
            self.triage.on_batch_committed(now, block.timestamp().since(sealed_at));
        }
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
        self.backpressure.sweep(now.uptime);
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

    /// Refuses what is not worth its check, and returns the rest.
    fn shed(&mut self, clocks: Now, mut submission: Submission<C>) -> Option<Submission<C>> {
        let now = clocks.uptime;
        let Submission { origin, transfers } = &mut submission;
        if let Some(earliest) = self.triage.earliest_deadline(clocks) {
            // The validator has no need of rest: it is only this transfer that comes too late.
            for (late, _) in transfers.extract_if(.., |(id, _)| id.deadline() < earliest) {
                self.refuse(late, &origin.connection, Refusal::busy(Duration::ZERO));
                self.backpressure.charge(now, origin.client, 1);
            }
        }
        let pause = self.queue.pause_of(now, origin.client);
        let busy = Refusal::busy(RETRY_WHEN_BUSY);
        match pause.or_else(|| self.queue.is_stale(now, origin).then_some(busy)) {
            Some(it) => self.turn_away(now, origin.client, transfers, &origin.connection, it),
            None if !transfers.is_empty() => return Some(submission),
            None => {}
        }
        self.queue.release(origin);
        None
    }

    /// Signatures cost several times more one by one than in bulk, so under load they may gather.
    fn call_worker(&mut self, now: Uptime) {
        if self.queue.needs_worker() {
            let may_gather = self.triage.is_busy(now) && self.queue.is_short();
            let delay = if may_gather { GATHERING_WHEN_BUSY } else { Duration::ZERO };
            self.actions.push(Action::CallWorker(delay));
        }
    }

    fn screen(&mut self, origin: Origin<C>, transfers: Vec<Sound>, is_current: bool) {
        match self.start_waiting(&origin, &transfers) {
            Some(ticket) => {
                self.actions.push(Action::Screen(Screen { ticket, origin, transfers, is_current }));
            }
            None => self.queue.release(&origin),
        }
    }

    /// Returns their ticket, or refuses them all for lack of room.
    fn start_waiting<T>(&mut self, origin: &Origin<C>, all: &[(TransferId, T)]) -> Option<u64> {
        let ticket = self.waiters.add(all.iter().map(|(id, _)| *id), &origin.connection);
        for (id, _) in all.iter().filter(|_| ticket.is_none()) {
            self.refuse(*id, &origin.connection, Refusal::busy(RETRY_WHEN_BUSY));
        }
        ticket
    }

    /// Refuses a transfer that has begun to wait, unless it has been answered since.
    fn withdraw(&mut self, id: TransferId, ticket: u64, refusal: Refusal) {
        if let Some(connection) = self.waiters.withdraw(id, ticket) {
            self.refuse(id, &connection, refusal);
        }
    }

    fn turn_away(
        &mut self,
        now: Uptime,
        client: ClientId,
        transfers: &[(TransferId, Transfer)],
        connection: &C,
        refusal: Refusal,
    ) {
        if refusal.reason == Reason::Busy {
            self.triage.on_no_room(now);
        }
        self.backpressure.charge(now, client, transfers.len());
        for (id, _) in transfers {
            self.refuse(*id, connection, refusal);
        }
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
        Screening::WrongKey => Some(Reason::WrongKey),
        Screening::WouldBeRejected => Some(Reason::WouldBeRejected),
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
mod tests {
    use tidewater_protocol::Timestamp;
    use tidewater_testkit::{START, START_UPTIME, TestNetwork};

    use super::*;

    #[test]
    fn lower_limits_keep_new_transfers_out_and_drop_none_that_are_held() {
        let (network, usual) = (TestNetwork::new(1), Limits::default());
        for lower in [Limits { queue_bytes: 1, ..usual }, Limits { waiting_transfers: 1, ..usual }]
        {
            let mut admission =
                Admission::new(ValidatorIndex(0), network.committee.parameters(), usual);
            for amount in 1..4 {
                let transfer = network.transfer(0, 1, amount);
                admission.submit(
                    START_UPTIME,
                    ClientId(1),
                    (),
                    vec![(transfer.id(), transfer)],
                    false,
                );
                let checked = admission.next_check(START.into()).run(&network.committee, START);
                admission.on_checked(START_UPTIME, checked);
                if amount == 2 {
                    admission.resize(lower);
                }
            }
            assert_eq!(admission.waiting(), 2);
        }
    }

    #[test]
    fn a_validator_that_leaves_the_committee_answers_all_who_wait() {
        let (network, limits) = (TestNetwork::new(1), Limits::default());
        let mut admission =
            Admission::new(ValidatorIndex(0), network.committee.parameters(), limits);
        let transfer = network.transfer(0, 1, 5);
        admission.submit(
            START_UPTIME,
            ClientId(1),
            (),
            vec![(transfer.id(), transfer.clone())],
            false,
        );
        let checked = admission.next_check(START.into()).run(&network.committee, START);
        admission.on_checked(START_UPTIME, checked);
        admission.leave_committee();
        let behind = Answer::refused(transfer.id(), Refusal::behind(RETRY_WHEN_BEHIND));
        assert!(matches!(admission.actions.last(), Some(Action::Answer((), it)) if *it == behind));
        assert_eq!(admission.waiting(), 0);
    }

    #[test]
    fn c9_a_wait_ends_with_pending_only_if_the_log_lacked_the_transfer_after_a_poll() {
        let network = TestNetwork::new(1);
        let id = network.transfer(0, 1, 5).id();
        // A poll that began at this time is complete, and from then on look-ups find this.
        let ending = |polled_at: Uptime, find: fn() -> Finding| {
            let parameters = network.committee.parameters();
            let mut admission = Admission::new(ValidatorIndex(0), parameters, Limits::default());
            admission.waiters.add([id].into_iter(), &());
            for now in (0..5).map(|count| id.deadline() + SWEEP_INTERVAL * count) {
                admission.sweep(now.into(), |_| false);
                // Before the poll, the ledger of a validator that lags has never heard of it.
                let find = if admission.confirmed_ticket > 0 { find } else { || Finding::Open };
                admission.on_current(polled_at.min(Uptime(now.0)), Epoch(0));
                for action in std::mem::take(&mut admission.actions) {
                    match action {
                        Action::LookUpAgain(LookUp { purpose, .. }) => {
                            let findings = vec![(id, find())];
                            admission.on_looked_up(LookedUp { purpose, findings });
                        }
                        Action::Answer((), answer) => return answer,
                        _ => {}
                    }
                }
            }
            panic!("the wait has no end");
        };
        assert_eq!(ending(Uptime::NEVER, || Finding::Open), Answer::Pending(id));
        assert_eq!(ending(START_UPTIME, || Finding::Open), Answer::Behind(id));
        assert_eq!(ending(Uptime::NEVER, || Finding::Unsigned), Answer::Behind(id));
        assert_eq!(ending(Uptime::NEVER, || Finding::Unreadable), Answer::Behind(id));
    }

    #[test]
    fn a_slow_refusal_is_repeated_unchecked_for_a_while_and_its_client_is_read_more_slowly() {
        let (network, client) = (TestNetwork::new(1), ClientId(1));
        let limits = Limits { refusals_per_s: 10.0, ..Limits::default() };
        let mut admission =
            Admission::new(ValidatorIndex(0), network.committee.parameters(), limits);
        let transfer = network.transfer(0, 1, 5);
        let check_at = |admission: &mut Admission<()>, now| {
            admission.submit(now, client, (), vec![(transfer.id(), transfer.clone())], false);
            admission.next_check(Timestamp(now.0).into()).submissions.pop()
        };
        let at = |ms| START_UPTIME + Duration::from_millis(ms);
        let origin = check_at(&mut admission, START_UPTIME).unwrap().origin;
        admission.submitted.insert(0, (origin, vec![transfer.id()]));
        admission.on_verdicts(at(200), 0, &[Err(validator::Refusal::Behind)]);
        assert!(!admission.backpressure(at(200), client).is_zero());
        assert!(admission.backpressure(at(200), ClientId(2)).is_zero());

        assert!(check_at(&mut admission, at(700)).is_none());
        let behind = Answer::refused(transfer.id(), Refusal::behind(RETRY_WHEN_BEHIND));
        assert!(matches!(admission.actions.last(), Some(Action::Answer((), it)) if *it == behind));
        assert!(check_at(&mut admission, at(800)).is_some());
    }

    #[test]
    fn sheddable_transfers_get_only_the_room_that_others_leave() {
        let (network, parameters) = (TestNetwork::new(1), Parameters::for_committee_of(100));
        let transfer = network.transfer(0, 1, 5);
        let half_of_cap = 0.5 / parameters.time_to_author(0).as_secs_f64();
        // For a second, 30 sheddable transfers every millisecond, and this many others.
        let taken_beside = |others| {
            let mut admission = Admission::new(ValidatorIndex(0), &parameters, Limits::default());
            let copies = |count| vec![(transfer.id(), transfer.clone()); count];
            for now in (0..1000).map(|ms| START_UPTIME + Duration::from_millis(ms)) {
                admission.submit(now, ClientId(1), "other", copies(others), false);
                admission.submit(now, ClientId(2), "large", copies(30), true);
                admission.next_check(Timestamp(now.0).into());
            }
            let refusals = |client| {
                let is_refusal = |it: &&_| matches!(it, Action::Answer(to, _) if *to == client);
                admission.actions.iter().filter(is_refusal).count()
            };
            assert_eq!(refusals("other"), 0);
            (30_000 - refusals("large")) as f64
        };
        assert!((half_of_cap..half_of_cap * 1.15).contains(&taken_beside(0)));
        assert!(taken_beside(3) < half_of_cap / 8.0);
    }

    #[test]
    fn clients_are_checked_together_but_for_a_while_after_a_forgery() {
        let network = TestNetwork::new(1);
        let mut admission =
            Admission::new(ValidatorIndex(0), network.committee.parameters(), Limits::default());
        let sound = network.transfer(0, 1, 5);
        let other_signature = network.transfer(0, 1, 6).signature();
        let forged = Transfer::assemble(sound.signed_bytes().to_vec(), &other_signature).unwrap();
        let check_at = |admission: &mut Admission<()>, now| {
            for (client, transfer) in [(1, &sound), (2, &forged)] {
                admission.submit(
                    now,
                    ClientId(client),
                    (),
                    vec![(sound.id(), transfer.clone())],
                    false,
                );
            }
            admission.next_check(Timestamp(now.0).into())
        };

        let check = check_at(&mut admission, START_UPTIME);
        assert_eq!(check.group_sizes().count(), 1);
        let checked = check.run(&network.committee, START);
        assert!(matches!(checked.verdicts[..], [Ok(_), Err(TransferError::BadSignature)]));
        admission.on_checked(START_UPTIME, checked);
        let times = [START_UPTIME, START_UPTIME + KEPT_APART_FOR];
        assert_eq!(times.map(|now| check_at(&mut admission, now).group_sizes().count()), [2, 1]);
    }
}
