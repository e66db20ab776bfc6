//! The clients, and the record of all that they were told.
//!
//! A client sits beside one validator and is cut off with it. It is not told who is faulty, and
//! believes only a receipt that it has verified or f+1 signatures on "expired". It either uses the
//! SDK's dispatcher, or is as simple as a bank's own code might be: it sends the same signed
//! transfer again, elsewhere, when it is refused or hears nothing.

mod orders;
mod questions;
mod sdk;
mod wallets;

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::time::Duration;

use rand::RngExt;
use tidewater_checker::{Ending, Promise, Record, Submission};
use tidewater_client::{Failure, Reason, Refusal};
use tidewater_protocol::{
    Action, Head, Outcome, Reference, Rejection, SignerSet, Timestamp, Transfer, TransferId,
    ValidatorIndex,
};
use tidewater_scenario::{Claimed, Payment};
use tidewater_validator::ClientId;

use self::orders::Order;
pub use self::questions::{believe, lookup};
use self::sdk::Sdk;
pub use self::wallets::FUNDED_WALLETS;
use self::wallets::WalletOwners;
use crate::event::{Answer, Caller, ClientEvent, Event, HostId, Request, Task};
use crate::host::Host;
use crate::surroundings::Surroundings;

/// The most validators that one attempt goes to.
const WIDEST: u32 = 3;
const SHUNNED_FOR: Duration = Duration::from_secs(5);
/// How long after its deadline a client keeps asking what became of a transfer.
const ASKING_TIME: Duration = Duration::from_secs(4);

/// One transfer, from its first sending to its last answer.
pub struct Flight {
    transfer: Transfer,
    client: ClientId,
    attempt: u32,
    tried: SignerSet,
    /// Who was asked last, until it answers.
    asked: Option<ValidatorIndex>,
    /// How many attempts in a row got no answer.
    silences: u32,
    is_open: bool,
    is_with_sdk: bool,
    /// Whether it repeats a transfer that had its receipt already.
    was_acked: bool,
    pub submission: Submission,
    /// Where a simple client sent it first: at home, unless it was shunning that validator.
    pub first_asked: Option<ValidatorIndex>,
    /// Whether a partition lay between the client and that validator at the time.
    pub was_cut_off: bool,
    /// When its caller first heard "busy". What a validator tells an SDK is not heard.
    pub told_busy_at: Option<Timestamp>,
    pub is_repeat: bool,
}

impl Flight {
    /// Whether a simple client had a receipt without asking a second validator.
    pub fn was_served_at_once(&self) -> bool {
        self.attempt == 1 && self.submission.position().is_some()
    }
}

pub struct Clients {
    origin: Timestamp,
    payments: Peekable<Box<dyn Iterator<Item = Payment>>>,
    claimed: Claimed<(Reference, Head)>,
    owners: WalletOwners,
    /// By home, for those that have sent anything.
    sdks: BTreeMap<ValidatorIndex, Sdk>,
    /// The flights that SDKs have.
    by_id: BTreeMap<TransferId, usize>,
    flights: Vec<Flight>,
    open_count: usize,
    /// By a client's home, and whom it avoids.
    shunned_until: BTreeMap<(ValidatorIndex, ValidatorIndex), Timestamp>,
    /// The lookups, the balances and late receipts. Each transfer's first ending is in its flight.
    record: Record,
}

impl Clients {
    /// Starts the workload now.
    pub fn start(world: &mut Surroundings<'_>) -> Self {
        let mut clients = Self {
            origin: world.now(),
            payments: orders::payments(world.scenario).peekable(),
            claimed: Claimed::default(),
            owners: WalletOwners::new(world),
            sdks: BTreeMap::new(),
            by_id: BTreeMap::new(),
            flights: Vec::new(),
            open_count: 0,
            shunned_until: BTreeMap::new(),
            record: Record::default(),
        };
        clients.await_arrival(world);
        clients
    }

    pub fn are_done(&mut self) -> bool {
        self.open_count == 0 && self.payments.peek().is_none()
    }

    /// Ends a load that is open-ended. The payment that is due next is the last.
    pub fn stop(&mut self) {
        let last: Box<dyn Iterator<Item = Payment>> = Box::new(self.payments.next().into_iter());
        self.payments = last.peekable();
    }

    /// Submits an operator's entry. Its receipt is checked like any other, but P6 does not time it.
    pub fn submit_entry(
        &mut self,
        transfer: Transfer,
        home: ValidatorIndex,
        hosts: &[Host],
        world: &mut Surroundings<'_>,
    ) {
        let order = Order { transfer, client: ClientId(u64::MAX - 1), home, via: Vec::new() };
        self.launch(order, true, hosts, world);
    }

    /// The transfers that ended with a receipt.
    pub fn acked(&self) -> Vec<TransferId> {
        let submissions = self.flights.iter().map(|flight| flight.submission);
        submissions.filter_map(|it| it.position().map(|_| it.id)).collect()
    }

    /// How many receipts came for transfers that had already ended.
    pub fn late_receipt_count(&self) -> usize {
        self.record.submissions.len()
    }

    /// The transfers that got a receipt after they had ended, with one or without.
    pub fn acked_late(&self) -> Vec<TransferId> {
        self.record.submissions.iter().filter_map(|it| it.position().map(|_| it.id)).collect()
    }

    /// All that clients have been told so far.
    pub fn record(&self) -> Record {
        let mut record = self.record.clone();
        record.submissions.extend(self.flights.iter().map(|flight| flight.submission));
        record
    }

    #[cfg(test)]
    pub fn transfer(&self, flight: usize) -> Transfer {
        self.flights[flight].transfer.clone()
    }

    /// How often each kind of order has had a receipt, for the report.
    pub fn order_counts(&self) -> [(&'static str, u64); 8] {
        let count = |is_wanted: fn(&Action, Outcome) -> bool| {
            let has_it =
                |flight: &&Flight| match (flight.submission.ending, flight.transfer.action()) {
                    (Ending::Settled { outcome, .. }, Ok(action)) => is_wanted(&action, outcome),
                    _ => false,
                };
            self.flights
                .iter()
                .filter(|it| it.transfer.plain_leg().is_none())
                .filter(has_it)
                .count() as u64
        };
        [
            (
                "payments of several legs",
                count(
                    |it, outcome| matches!((it, outcome), (Action::Pay { legs }, Outcome::Applied) if legs.len() > 1),
                ),
            ),
            (
                "payments undone",
                count(|_, outcome| matches!(outcome, Outcome::Rejected { leg: 1.., .. })),
            ),
            (
                "wallets changed",
                count(|it, outcome| {
                    matches!((it, outcome), (Action::Change { .. }, Outcome::Applied))
                }),
            ),
            (
                "freezes and thaws",
                count(|it, outcome| {
                    matches!((it, outcome), (Action::Freeze { .. }, Outcome::Applied))
                }),
            ),
            (
                "holds settled",
                count(|it, end| matches!(it, Action::Settle { .. }) && end == Outcome::Applied),
            ),
            (
                "holds released",
                count(|it, end| matches!(it, Action::Release { .. }) && end == Outcome::Applied),
            ),
            (
                "holds met too late",
                count(|_, end| end == Outcome::rejected(Rejection::HoldExpired)),
            ),
            (
                "orders short of keys",
                count(|_, end| end == Outcome::rejected(Rejection::ApprovalRequired)),
            ),
        ]
    }

    /// The same for the transfers with claims in books, if there are any.
    pub fn claim_counts(&self) -> Vec<(&'static str, u64)> {
        let claiming = self.flights.iter().filter(|it| it.transfer.claims().next().is_some());
        let endings = Vec::from_iter(claiming.map(|it| it.submission.ending));
        let count = |wanted| {
            let is_wanted =
                |it: &&Ending| matches!(it, Ending::Settled { outcome, .. } if *outcome == wanted);
            endings.iter().filter(is_wanted).count() as u64
        };
        let counts = [
            ("claims applied", Outcome::Applied),
            ("claims of a used key", Outcome::rejected(Rejection::DuplicateReference)),
            ("claims with a stale head", Outcome::rejected(Rejection::StaleBook)),
        ];
        let counts = counts.into_iter().map(|(name, outcome)| (name, count(outcome)));
        counts.filter(|_| !endings.is_empty()).collect()
    }

    pub fn failovers(&self) -> u64 {
        self.sdks.values().map(Sdk::failovers).sum()
    }

    pub fn close(self) -> Vec<Flight> {
        self.flights
    }

    pub fn handle(&mut self, event: ClientEvent, hosts: &mut [Host], world: &mut Surroundings<'_>) {
        match event {
            ClientEvent::Arrival => {
                let payment = self.payments.next().expect("its arrival was scheduled");
                let order =
                    Order::new(&payment, self.flights.len(), &mut self.claimed, hosts, world);
                let process = hosts[HostId::first(order.home).index()].process.as_mut();
                if let Some(machine) = process.and_then(|process| process.machine.as_mut()) {
                    machine.sign_and_verify_transfer(world);
                }
                let wallet_order = self.owners.draw(order.home, hosts, world);
                let treasurers = self.owners.draw_for_treasurers(order.home, hosts, world);
                for order in [order].into_iter().chain(wallet_order).chain(treasurers) {
                    self.launch(order, false, hosts, world);
                }
                self.await_arrival(world);
            }
            ClientEvent::Retry(caller) if self.is_latest(caller) => {
                self.retry(caller, hosts, world)
            }
            ClientEvent::Poll(caller) if self.is_latest(caller) => self.poll(caller, world),
            ClientEvent::Retry(_) | ClientEvent::Poll(_) => {}
            ClientEvent::Answer { caller, from, answer } => {
                if self.flights[caller.flight].is_with_sdk {
                    self.hear_through_sdk(caller, from, answer, world);
                    self.flush(caller.home, hosts, world);
                } else {
                    self.hear(caller, from, answer, world);
                }
            }
            ClientEvent::Tick(home) => {
                self.sdk(home, world).tick(hosts, world);
                self.flush(home, hosts, world);
            }
            ClientEvent::Status { home, of, checked } => {
                self.sdk(home, world).on_status(of, checked, world.now());
                self.flush(home, hosts, world);
            }
            ClientEvent::Repeat(_) if self.payments.peek().is_none() => {}
            ClientEvent::Repeat(flight) => {
                self.launch(
                    Order::repeat(self.flights[flight].transfer.clone(), world),
                    true,
                    hosts,
                    world,
                );
                let was_acked = self.flights[flight].submission.position().is_some();
                self.flights.last_mut().expect("it was just launched").was_acked = was_acked;
            }
        }
    }

    fn await_arrival(&mut self, world: &mut Surroundings<'_>) {
        if let Some(payment) = self.payments.peek() {
            let due = self.origin + Duration::from_micros(payment.at_us);
            world.agenda.schedule(due, Event::Client(ClientEvent::Arrival));
        }
    }

    fn launch(
        &mut self,
        order: Order,
        is_repeat: bool,
        hosts: &[Host],
        world: &mut Surroundings<'_>,
    ) {
        let Order { transfer, client, home, via } = order;
        let is_with_sdk = world.scenario.uses_sdk && !is_repeat;
        let (id, now, ending) = (transfer.id(), world.now(), Ending::Unanswered);
        self.flights.push(Flight {
            transfer,
            client,
            attempt: 0,
            tried: SignerSet::default(),
            asked: None,
            first_asked: None,
            was_cut_off: false,
            silences: 0,
            is_open: true,
            is_with_sdk,
            was_acked: false,
            submission: Submission { id, home: home.0, sent_at: now, ended_at: now, ending },
            told_busy_at: None,
            is_repeat,
        });
        self.open_count += 1;
        let flight = self.flights.len() - 1;
        if is_with_sdk {
            self.by_id.insert(id, flight);
            let transfer = self.flights[flight].transfer.clone();
            self.sdk(home, world).submit(flight, &transfer, &via, world);
            return self.flush(home, hosts, world);
        }
        for validator in via {
            self.post(Caller { flight, attempt: 0, home }, validator, world);
        }
        self.attempt(flight, world);
    }

    fn sdk(&mut self, home: ValidatorIndex, world: &Surroundings<'_>) -> &mut Sdk {
        self.sdks.entry(home).or_insert_with(|| Sdk::new(home, world))
    }

    /// What the SDK calls "busy" in time is sent again, so the load is no lighter for that. All else
    /// that it has given up without a final refusal is looked up after its deadline.
    fn flush(&mut self, home: ValidatorIndex, hosts: &[Host], world: &mut Surroundings<'_>) {
        let sdk = self.sdks.get_mut(&home).expect("it has just been told something");
        let find = |id| (self.by_id[&id], self.flights[self.by_id[&id]].transfer.clone());
        let mut is_any_sent_again = false;
        for (flight, failure) in sdk.flush(find, hosts, world) {
            let Flight { is_open, submission, .. } = self.flights[flight];
            if matches!(failure, Failure::Refused(it) if it.reason == Reason::Busy) {
                self.flights[flight].told_busy_at.get_or_insert(world.now());
                if is_open && world.now() < world.true_time_of(submission.id.deadline()) {
                    let transfer = self.flights[flight].transfer.clone();
                    self.sdk(home, world).submit(flight, &transfer, &[], world);
                    is_any_sent_again = true;
                    continue;
                }
            }
            if is_open && matches!(failure, Failure::Refused(it) if !it.reason.is_about_timing()) {
                self.end(flight, Ending::Refused, world);
            } else if matches!(failure, Failure::Refused(it) if it.reason == Reason::DeadlinePassed)
            {
                self.poll(Caller { flight, attempt: 0, home }, world);
            } else {
                let retry = ClientEvent::Retry(Caller { flight, attempt: 0, home });
                let overdue_at =
                    world.true_time_of(submission.id.deadline()) + Duration::from_micros(1);
                world.agenda.schedule(overdue_at, Event::Client(retry));
            }
        }
        if is_any_sent_again {
            self.flush(home, hosts, world);
        }
    }

    /// Validators' clocks may have jumped before the log has. The real SDK asks until it has a proof,
    /// so it learns of the expiry with the jump, and not at the deadline that it had reckoned.
    fn poll(&self, caller: Caller, world: &mut Surroundings<'_>) {
        let deadline = world.true_time_of(self.flights[caller.flight].submission.id.deadline());
        let (overdue_at, next_at) = (deadline.next(), world.now() + Duration::from_secs(1));
        match overdue_at <= next_at {
            true => world.agenda.schedule(overdue_at, Event::Client(ClientEvent::Retry(caller))),
            false => world.agenda.schedule(next_at, Event::Client(ClientEvent::Poll(caller))),
        }
    }

    /// A receipt counts for the checker even if it comes on a stream that the SDK has closed.
    fn hear_through_sdk(
        &mut self,
        caller: Caller,
        from: ValidatorIndex,
        answer: Answer,
        world: &mut Surroundings<'_>,
    ) {
        let (id, now) = (self.flights[caller.flight].submission.id, world.now());
        let sdk = self.sdk(caller.home, world);
        let epoch = match &answer {
            Answer::Receipt(receipt) => receipt.results.statement.epoch.min(world.watch.newest),
            _ => sdk.epoch,
        };
        sdk.learn(epoch, world);
        let is_listening = sdk.is_listening(caller, from);
        // An SDK believes only the newest epoch that it knows, and asks again.
        let is_outdated = epoch < sdk.epoch;
        if is_listening && is_outdated {
            sdk.on_refusal(from, id, Refusal::behind(Duration::ZERO), now);
        }
        let is_listening = is_listening && !is_outdated;
        match answer {
            Answer::Receipt(receipt) => match believe(*receipt, id, from, world) {
                Some(ending) if is_listening => {
                    sdk.on_receipt(from, id, now);
                    self.end(caller.flight, ending, world);
                }
                Some(ending) => {
                    let first = self.flights[caller.flight].submission;
                    self.record.submissions.push(Submission { ending, ended_at: now, ..first });
                }
                None if is_listening => sdk.on_lie(from, now),
                None => {}
            },
            Answer::Refused(refusal) if is_listening => sdk.on_refusal(from, id, refusal, now),
            Answer::Pending if is_listening => sdk.on_pending(from, id, now),
            Answer::Refused(_) | Answer::Pending => {}
        }
    }

    fn is_latest(&self, caller: Caller) -> bool {
        let flight = &self.flights[caller.flight];
        flight.is_open && flight.attempt == caller.attempt
    }

    /// Silence widens the next attempt, so that a run of faulty validators is soon passed.
    fn attempt(&mut self, index: usize, world: &mut Surroundings<'_>) {
        let flight = &mut self.flights[index];
        flight.attempt += 1;
        let home = ValidatorIndex(flight.submission.home);
        let caller = Caller { flight: index, attempt: flight.attempt, home };
        let width = flight.silences.clamp(1, WIDEST);
        let patience = world.scenario.client_patience * width.min(2);
        world.agenda.schedule(world.now() + patience, Event::Client(ClientEvent::Retry(caller)));
        for _ in 0..width {
            let validator = self.choose(caller, world);
            let is_in_reach = self.post(caller, validator, world);
            let flight = &mut self.flights[index];
            flight.asked = Some(validator);
            if flight.first_asked.is_none() {
                (flight.first_asked, flight.was_cut_off) = (Some(validator), !is_in_reach);
            }
        }
    }

    /// Home first, then any that this transfer has not tried, preferring those not shunned.
    fn choose(&mut self, caller: Caller, world: &mut Surroundings<'_>) -> ValidatorIndex {
        let (now, roster) = (world.now(), world.watch.newest_roster());
        let (members, tried) = (&roster.numbers, &mut self.flights[caller.flight].tried);
        if members.iter().all(|&it| tried.contains(it)) {
            *tried = SignerSet::default();
        }
        let first = match caller.attempt {
            1 => roster.index(caller.home).as_usize() % members.len(),
            _ => world.random.random_range(0..members.len()),
        };
        let everyone = members[first..].iter().chain(&members[..first]).copied();
        let untried = everyone.filter(|&validator| !tried.contains(validator));
        let is_welcome =
            |&it: &_| self.shunned_until.get(&(caller.home, it)).is_none_or(|&until| until <= now);
        let choice = untried.clone().find(is_welcome).or_else(|| untried.clone().next());
        let choice = choice.expect("some validator is untried");
        tried.insert(choice);
        choice
    }

    /// Returns false if a partition is in the way of the request, or of its answer.
    fn post(
        &self,
        caller: Caller,
        validator: ValidatorIndex,
        world: &mut Surroundings<'_>,
    ) -> bool {
        let [first, twin] = HostId::copies(validator);
        let host = if caller.flight % 2 == 1 && world.life(twin).is_some() { twin } else { first };
        let home = HostId::first(caller.home);
        let is_open = world.network.is_open(home, host);
        if is_open {
            let Flight { client, transfer, .. } = &self.flights[caller.flight];
            let request = Request { caller, client: *client, transfer: transfer.clone() };
            let arrival = world.now().0 + world.network.one_way_us(caller.home, validator);
            world.assign(Timestamp(arrival), host, Task::Request(Box::new(request)));
        }
        is_open && world.network.is_open(host, home)
    }

    fn retry(&mut self, caller: Caller, hosts: &[Host], world: &mut Surroundings<'_>) {
        let Flight { asked, submission, told_busy_at, .. } = self.flights[caller.flight];
        let (now, deadline) = (world.now(), world.true_time_of(submission.id.deadline()));
        if now <= deadline {
            if let Some(silent) = asked {
                self.shunned_until.insert((caller.home, silent), now + SHUNNED_FOR);
                self.flights[caller.flight].silences += 1;
            }
            return self.attempt(caller.flight, world);
        }
        match questions::resolve(submission.id, caller.home, hosts, world) {
            Some(ending) => self.end(caller.flight, ending, world),
            None if now < deadline.max(submission.sent_at) + ASKING_TIME => {
                let again = Event::Client(ClientEvent::Retry(caller));
                world.agenda.schedule(now + Duration::from_secs(1), again);
            }
            None if told_busy_at.is_some() => self.end(caller.flight, Ending::Refused, world),
            None => self.end(caller.flight, Ending::Unanswered, world),
        }
    }

    fn hear(
        &mut self,
        caller: Caller,
        from: ValidatorIndex,
        answer: Answer,
        world: &mut Surroundings<'_>,
    ) {
        let is_latest = self.is_latest(caller);
        let flight = &mut self.flights[caller.flight];
        let is_denial = match &answer {
            Answer::Receipt(_) => false,
            Answer::Refused(refusal) => !refusal.reason.is_temporary(),
            Answer::Pending => true,
        };
        if flight.was_acked && is_denial {
            let detail = format!("answered {answer:?} to the acked {:?}", flight.submission.id);
            world.watch.accuse(from, Promise::AckedIsSaved, &detail);
        }
        let least_pause = match answer {
            Answer::Receipt(receipt) => {
                if let Some(ending) = believe(*receipt, flight.submission.id, from, world) {
                    return self.end(caller.flight, ending, world);
                }
                Duration::ZERO
            }
            Answer::Refused(refusal) if refusal.reason == Reason::Busy => {
                flight.told_busy_at.get_or_insert(world.now());
                if is_latest && flight.attempt > world.scenario.most_busy_retries {
                    return self.end(caller.flight, Ending::Refused, world);
                }
                refusal.retry_after
            }
            Answer::Refused(_) => Duration::ZERO,
            Answer::Pending => return,
        };
        if is_latest && flight.asked == Some(from) {
            (flight.asked, flight.silences) = (None, 0);
            let backoff = Duration::from_millis(25 << flight.attempt.min(6));
            let again = Event::Client(ClientEvent::Retry(caller));
            world.agenda.schedule(world.now() + backoff.max(least_pause), again);
        }
    }

    fn end(&mut self, index: usize, ending: Ending, world: &mut Surroundings<'_>) {
        let flight = &mut self.flights[index];
        let submission = Submission { ending, ended_at: world.now(), ..flight.submission };
        if !flight.is_open {
            // A second receipt must agree with the first, so the checker gets to see it too.
            return self.record.submissions.push(submission);
        }
        let (id, waited) = (submission.id, world.now().since(submission.sent_at));
        world.note(format_args!(
            "client at v{}: {id:?} {ending:?} after {waited:?}",
            submission.home
        ));
        (flight.submission, flight.is_open) = (submission, false);
        self.open_count -= 1;
        if world.scenario.has_odd_clients && world.random.random_ratio(1, 10) {
            let at = world.soon(0..=20_000_000);
            world.agenda.schedule(at, Event::Client(ClientEvent::Repeat(index)));
        }
    }
}
