//! The SDK's own dispatcher, joined to the virtual clock and to simulated connections.

use std::time::{Duration, Instant};

use tidewater_client::dispatch::{CheckResult, Dispatcher, Order, Outgoing, Slot, Start, TICK};
use tidewater_client::{Failure, Refusal};
use tidewater_protocol::{Epoch, Timestamp, Transfer, TransferId, ValidatorIndex};
use tidewater_testkit::START;
use tidewater_validator::ClientId;

use crate::event::{Caller, ClientEvent, Event, HostId, Request, Task};
use crate::host::Host;
use crate::roster::Roster;
use crate::surroundings::Surroundings;

/// How long the SDK waits for a connection, for a status, and for a sign of life on a stream.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const PING_TIMEOUT: Duration = Duration::from_secs(20);
/// An SDK that gets no receipt of a new epoch learns of it from statuses or seeds within this time.
const LEARNING_TIME: Duration = Duration::from_secs(1);

/// The submission stream to one validator.
#[derive(Clone, Copy)]
struct Stream {
    /// Tells its answers from those of an earlier stream.
    number: u32,
    host: HostId,
    /// The process at the other end.
    life: Option<u32>,
    open_at: Timestamp,
    /// Once something is lost on it: when the SDK gives it up, unless the host resets it sooner.
    given_up_at: Option<Timestamp>,
}

/// One bank's SDK. Its waiters are the numbers of flights.
pub struct Sdk {
    home: ValidatorIndex,
    dispatcher: Dispatcher<usize>,
    /// What the dispatcher's clock shows at [`START`]. It only takes differences.
    origin: Instant,
    /// The newest that it knows, and since when it has been ticking in ignorance of a newer one.
    pub epoch: Epoch,
    outdated_since: Option<Timestamp>,
    /// By slot: the home, and then the nearest first.
    endpoints: Vec<ValidatorIndex>,
    streams: Vec<Option<Stream>>,
    stream_count: u32,
    is_tick_scheduled: bool,
}

impl Sdk {
    pub fn new(home: ValidatorIndex, world: &Surroundings<'_>) -> Self {
        let roster = world.watch.newest_roster();
        let (endpoints, committee) = (endpoints(home, roster, world), &roster.committee);
        let (size, origin) = (endpoints.len(), Instant::now());
        let seed = world.scenario.seed << 16 ^ u64::from(home.0);
        let now = origin + world.now().since(START);
        Self {
            home,
            dispatcher: Dispatcher::new(
                size,
                committee.max_faulty(),
                committee.parameters(),
                seed,
                now,
            ),
            origin,
            epoch: roster.epoch(),
            outdated_since: None,
            endpoints,
            streams: vec![None; size],
            stream_count: 0,
            is_tick_scheduled: false,
        }
    }

    /// Moves on to this epoch's committee, unless it knows a newer one (F13).
    pub fn learn(&mut self, epoch: Epoch, world: &Surroundings<'_>) {
        if epoch <= self.epoch {
            return;
        }
        let (roster, now) = (world.watch.roster(epoch), self.instant(world.now()));
        let endpoints = endpoints(self.home, roster, world);
        let former: Vec<_> = endpoints.iter().map(|&it| self.find(it)).collect();
        let committee = &roster.committee;
        self.dispatcher.regroup(&former, committee.max_faulty(), committee.parameters(), now);
        self.streams = former.iter().map(|&slot| self.streams[slot?]).collect();
        (self.endpoints, self.epoch, self.outdated_since) = (endpoints, epoch, None);
    }

    pub fn failovers(&self) -> u64 {
        self.dispatcher.counters.failovers
    }

    /// The first attempt goes to all of `via`, or if that is empty, where the SDK likes.
    pub fn submit(
        &mut self,
        flight: usize,
        it: &Transfer,
        via: &[ValidatorIndex],
        world: &Surroundings<'_>,
    ) {
        let slots: Vec<Slot> = via.iter().filter_map(|&validator| self.find(validator)).collect();
        let start = if slots.is_empty() {
            Start::Prefer(None)
        } else {
            Start::AllOf(slots.into_iter().collect())
        };
        let (id, bytes, now) = (it.id(), it.bytes().clone(), self.instant(world.now()));
        let deadline = self.instant(world.true_time_of(it.deadline()));
        self.dispatcher.submit(Order { id, bytes, deadline, start, waiter: flight }, now);
    }

    /// Whether the stream on which `caller` asked is still open, so that the SDK hears the answer.
    pub fn is_listening(&self, caller: Caller, from: ValidatorIndex) -> bool {
        self.find(from)
            .and_then(|slot| self.streams[slot])
            .is_some_and(|stream| stream.number == caller.attempt)
    }

    pub fn on_receipt(&mut self, from: ValidatorIndex, id: TransferId, now: Timestamp) {
        self.dispatcher.settled(self.slot(from), id, self.instant(now));
    }

    pub fn on_refusal(
        &mut self,
        from: ValidatorIndex,
        id: TransferId,
        it: Refusal,
        now: Timestamp,
    ) {
        self.dispatcher.refused(self.slot(from), id, it, self.instant(now));
    }

    pub fn on_pending(&mut self, from: ValidatorIndex, id: TransferId, now: Timestamp) {
        self.dispatcher.dropped(self.slot(from), id, self.instant(now));
    }

    pub fn on_lie(&mut self, from: ValidatorIndex, now: Timestamp) {
        let slot = self.slot(from);
        self.streams[slot] = None;
        self.dispatcher.lied(slot, self.instant(now));
    }

    pub fn on_status(&mut self, of: ValidatorIndex, checked: CheckResult, now: Timestamp) {
        if let Some(slot) = self.find(of) {
            self.dispatcher.checked(slot, checked, self.instant(now));
        }
    }

    pub fn tick(&mut self, hosts: &[Host], world: &Surroundings<'_>) {
        self.is_tick_scheduled = false;
        let (now, instant) = (world.now(), self.instant(world.now()));
        if self.epoch < world.watch.newest
            && now.since(*self.outdated_since.get_or_insert(now)) >= LEARNING_TIME
        {
            self.learn(world.watch.newest, world);
        }
        for slot in 0..self.streams.len() {
            let Some(mut stream) = self.streams[slot] else { continue };
            let is_in_reach = self.is_in_reach(stream.host, hosts, world);
            if !is_in_reach || world.life(stream.host) != stream.life {
                stream.given_up_at.get_or_insert(now + PING_TIMEOUT);
            }
            let is_reset = is_in_reach && stream.open_at <= now;
            let is_closed = stream.given_up_at.is_some_and(|at| is_reset || at <= now);
            self.streams[slot] = (!is_closed).then_some(stream);
            if is_closed {
                // A health check shares the stream's connection, and fails with it.
                self.dispatcher.checked(slot, CheckResult::Silent, instant);
                self.dispatcher.disconnected(slot, instant);
            }
        }
        self.dispatcher.tick(instant);
    }

    /// Does what the dispatcher has asked for, and returns the flights that it has given up.
    /// To be called after each of the above. `find` gives a transfer and the number of its flight.
    pub fn flush(
        &mut self,
        find: impl Fn(TransferId) -> (usize, Transfer),
        hosts: &[Host],
        world: &mut Surroundings<'_>,
    ) -> Vec<(usize, Failure)> {
        let home = self.home;
        for Outgoing { slot, id, .. } in std::mem::take(&mut self.dispatcher.sends) {
            let mut stream = self.streams[slot].unwrap_or_else(|| self.open(slot, hosts, world));
            if !self.is_in_reach(stream.host, hosts, world) {
                stream.given_up_at.get_or_insert(world.now() + PING_TIMEOUT);
            } else if stream.given_up_at.is_none() && world.life(stream.host) == stream.life {
                let (flight, transfer) = find(id);
                let caller = Caller { flight, attempt: stream.number, home };
                let request = Request { caller, client: ClientId(2 * u64::from(home.0)), transfer };
                let arrival = world.now().max(stream.open_at) + self.one_way(slot, world);
                world.assign(arrival, stream.host, Task::Request(request.into()));
            }
            self.streams[slot] = Some(stream);
        }
        for slot in std::mem::take(&mut self.dispatcher.health_checks) {
            self.ask_status(slot, hosts, world);
        }
        if !self.dispatcher.is_idle() && !std::mem::replace(&mut self.is_tick_scheduled, true) {
            world.agenda.schedule(world.now() + TICK, Event::Client(ClientEvent::Tick(home)));
        }
        self.dispatcher.failures.drain(..).map(|(_, flight, failure)| (flight, failure)).collect()
    }

    fn open(&mut self, slot: Slot, hosts: &[Host], world: &Surroundings<'_>) -> Stream {
        let [first, twin] = HostId::copies(self.endpoints[slot]);
        let host = if self.home.0 % 2 == 1 && world.life(twin).is_some() { twin } else { first };
        let (now, life) = (world.now(), world.life(host));
        let is_accepted = life.is_some() && self.is_in_reach(host, hosts, world);
        self.stream_count += 1;
        Stream {
            number: self.stream_count,
            host,
            life,
            open_at: now + 2 * self.one_way(slot, world),
            given_up_at: (!is_accepted).then_some(now + CONNECT_TIMEOUT),
        }
    }

    fn ask_status(&self, slot: Slot, hosts: &[Host], world: &mut Surroundings<'_>) {
        let host = &hosts[HostId::first(self.endpoints[slot]).index()];
        let is_answered = self.is_in_reach(host.id, hosts, world) && !host.condition.is_paused;
        let time = match self.streams[slot] {
            Some(_) if is_answered => 2 * self.one_way(slot, world),
            None if is_answered => 4 * self.one_way(slot, world),
            Some(_) => READ_TIMEOUT,
            None => CONNECT_TIMEOUT,
        };
        let checked = match host.process.as_ref().filter(|_| is_answered) {
            Some(_) if host.is_stopping() => CheckResult::Behind,
            Some(process) if process.readiness.is_caught_up() => CheckResult::Up,
            Some(_) => CheckResult::Behind,
            None => CheckResult::Silent,
        };
        let status = ClientEvent::Status { home: self.home, of: self.endpoints[slot], checked };
        world.agenda.schedule(world.now() + time, Event::Client(status));
    }

    /// Whether the host's kernel answers, if only to say that no process listens.
    fn is_in_reach(&self, host: HostId, hosts: &[Host], world: &Surroundings<'_>) -> bool {
        let (home, network) = (HostId::first(self.home), &world.network);
        !hosts[host.index()].condition.is_without_power
            && network.is_open(home, host)
            && network.is_open(host, home)
    }

    fn one_way(&self, slot: Slot, world: &Surroundings<'_>) -> Duration {
        Duration::from_micros(world.network.one_way_us(self.home, self.endpoints[slot]))
    }

    fn slot(&self, validator: ValidatorIndex) -> Slot {
        self.find(validator).expect("only members are listened to")
    }

    fn find(&self, validator: ValidatorIndex) -> Option<Slot> {
        self.endpoints.iter().position(|&it| it == validator)
    }

    fn instant(&self, time: Timestamp) -> Instant {
        self.origin + time.since(START)
    }
}

fn endpoints(
    home: ValidatorIndex,
    roster: &Roster,
    world: &Surroundings<'_>,
) -> Vec<ValidatorIndex> {
    let nearest_first = world.placement.nearest_first(home.0).into_iter().map(ValidatorIndex);
    nearest_first.filter(|&it| roster.has_member(it)).collect()
}
