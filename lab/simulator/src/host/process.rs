//! What the node does with threads and sockets, done with events.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tidewater_adversary::{Adversary, ClientLies, Kit};
use tidewater_checker::Promise;
use tidewater_protocol::{Timestamp, TransferOrder};
use tidewater_replica::{Error, Reader, Replica};
use tidewater_scenario::FaultKind;
use tidewater_storage::{Identity, Store};
use tidewater_testkit::stand_in;
use tidewater_validator::{
    Action, Event, Execution, Input, Machine, Readiness, Status, Validator, Write,
};

use super::clock::Clock;
use super::door::Door;
use super::workers::Workers;
use super::{Condition, Host};
use crate::event::{HostId, Task};
use crate::surroundings::Surroundings;

/// A machine that wants this many ticks at one instant would keep a real core busy.
const MOST_TICKS_AT_ONCE: u32 = 1000;

pub struct Process {
    id: HostId,
    machine: Adversary,
    pub store: Store,
    pub reader: Reader,
    pub door: Door,
    pub readiness: Readiness,
    pub wants_restart: bool,
    workers: Workers,
    clock: Clock,
    extra_sync_us: u64,
    wake_at: Timestamp,
    ticks_at_once: u32,
    actions: Vec<Action>,
}

impl Process {
    pub(super) fn start(host: &Host, world: &mut Surroundings<'_>) -> Result<Self, Error> {
        let (id, scenario, committee) = (host.id, world.scenario, world.committee.clone());
        let identity = Identity { network: committee.network(), validator: id.validator };
        let store = Store::open(Arc::new(host.disk.clone()), identity, scenario.storage.clone())?;
        let opening = &world.keys.opening_balances;
        let replica = Replica::open(store.clone(), committee.clone(), opening, scenario.replica)?;
        world.watch.on_start(id.validator, &replica.restored, &store);

        let clock = Clock::new(world.now(), host.condition.skew_us);
        let kit = kit(host, world);
        let (signer, config) = (kit.signer.clone(), scenario.validator.clone());
        let now = clock.read(world.now());
        if let Some(newest) = replica.restored.blocks().last() {
            world.watch.on_lag(id.validator, now.since(newest.timestamp()));
        }
        let validator = Validator::new(committee, signer, config, replica.restored, now);
        let mut process = Self {
            id,
            machine: Adversary::new(Box::new(validator), kit.clone(), host.plot.clone()),
            door: Door::new(id, ClientLies::new(kit, host.plot.clone())),
            store,
            reader: replica.reader,
            readiness: Readiness::Starting,
            wants_restart: false,
            workers: Workers {
                vote_writer: replica.votes,
                votes: Default::default(),
                log_writer: replica.writer,
                writes: Default::default(),
                executor: replica.executor,
                blocks: Default::default(),
                keeper: replica.keeper,
            },
            clock,
            extra_sync_us: host.condition.extra_sync_us,
            wake_at: Timestamp::NEVER,
            ticks_at_once: 0,
            actions: Vec::new(),
        };
        world.set_running(id, true);
        process.schedule(Task::Keep, 0..=100_000, world);
        process.feed(Input::Tick, world);
        Ok(process)
    }

    pub(super) fn die(self) {
        self.workers.die(self.wake_at.0 as usize / 100 % 3);
    }

    pub fn status(&self) -> Status {
        self.machine.status()
    }

    pub fn clock_error(&self, now: Timestamp) -> Duration {
        Duration::from_micros(self.clock.read(now).0.abs_diff(now.0))
    }

    pub(super) fn set_condition(&mut self, condition: Condition, world: &mut Surroundings<'_>) {
        self.clock.set_skew(world.now(), condition.skew_us);
        self.extra_sync_us = condition.extra_sync_us;
        // New orders and a new time both count from the next input.
        self.wake_at = world.now();
        world.assign(self.wake_at, self.id, Task::Wake);
    }

    pub(super) fn perform(
        &mut self,
        task: Task,
        world: &mut Surroundings<'_>,
    ) -> Result<(), Error> {
        match task {
            Task::Receive { from, message } => {
                self.feed(Input::Message { from, message: Rc::unwrap_or_clone(message) }, world);
            }
            Task::Connected(peer) => self.feed(Input::Connected(peer), world),
            Task::Request(request) => {
                let now = self.clock.read(world.now());
                if let Some(submit) = self.door.admit(*request, now, &self.reader, world) {
                    self.feed(submit, world);
                }
            }
            Task::Run(job) => self.feed(Input::Done(job.run(&world.committee)), world),
            Task::Read(read) => self.feed(Input::Loaded(self.reader.read(*read)), world),
            Task::SyncVotes => self.sync_votes(world)?,
            Task::SyncLog => self.sync_log(world)?,
            Task::Execute => self.execute(world)?,
            Task::Keep => self.keep(world)?,
            Task::Wake => self.wake(world),
        }
        Ok(())
    }

    fn wake(&mut self, world: &mut Surroundings<'_>) {
        // A wake-up that an earlier one has replaced stays on the agenda, and is ignored here.
        if self.wake_at > world.now() {
            return;
        }
        self.wake_at = Timestamp::NEVER;
        self.feed(Input::Tick, world);
        self.ticks_at_once = if self.wake_at <= world.now() { self.ticks_at_once + 1 } else { 0 };
        if self.ticks_at_once >= MOST_TICKS_AT_ONCE {
            world.watch.report(Promise::Recovery, format!("{} spins on its timer", self.id));
        }
    }

    fn sync_votes(&mut self, world: &mut Surroundings<'_>) -> Result<(), Error> {
        let records = self.workers.votes.finish();
        if let Some(newest) = records.last() {
            world.watch.on_voting_record(self.id.validator, &newest.body);
        }
        if let Some(sequence) = self.workers.vote_writer.persist(records)? {
            world.watch.on_votes_synced(self.id.validator);
            self.feed(Input::Persisted(sequence), world);
        } else if self.workers.vote_writer.is_waiting() && self.workers.votes.begin(true) {
            world.meter.effect(FaultKind::FullDisk, "writes refused", 1);
            self.schedule(Task::SyncVotes, 200_000..=200_000, world);
        }
        self.begin_syncs(world);
        Ok(())
    }

    fn sync_log(&mut self, world: &mut Surroundings<'_>) -> Result<(), Error> {
        for written in self.workers.log_writer.write(self.workers.writes.finish())? {
            world.meter.effect(FaultKind::FullDisk, "writes refused", u64::from(!written.synced));
            self.feed(Input::Written(written), world);
        }
        self.begin_syncs(world);
        Ok(())
    }

    fn execute(&mut self, world: &mut Surroundings<'_>) -> Result<(), Error> {
        let block = self.workers.blocks.pop_front().expect("there is a task for each block");
        if let Some(execution) = self.workers.executor.execute(self.reader.prepare(block))? {
            if let Execution::Done(executed) = &execution {
                world.watch.on_executed(self.id.validator, &executed.results);
            }
            self.feed(Input::Execution(execution), world);
        }
        Ok(())
    }

    fn keep(&mut self, world: &mut Surroundings<'_>) -> Result<(), Error> {
        let pause_us = if self.workers.keeper.step()? { 1_000 } else { 100_000 };
        for missing in self.workers.keeper.take_missing() {
            self.feed(Input::Missing(missing), world);
        }
        if let Some(blocks_left) = self.workers.keeper.take_refill() {
            self.feed(Input::Refill(blocks_left), world);
        }
        self.door.forget_until(world.now());
        self.schedule(Task::Keep, pause_us..=pause_us, world);
        Ok(())
    }

    fn feed(&mut self, input: Input, world: &mut Surroundings<'_>) {
        world.detail(self.id, format_args!("<- {input:?}"));
        let mut actions = std::mem::take(&mut self.actions);
        self.machine.handle(self.clock.read(world.now()), input, &mut actions);
        for action in actions.drain(..) {
            world.detail(self.id, format_args!("-> {action:?}"));
            self.carry_out(action, world);
        }
        self.actions = actions;
        self.begin_syncs(world);

        let wanted = self.clock.when(self.machine.next_wake());
        if wanted < self.wake_at && wanted.since(world.now()).as_secs() < 86_400 {
            self.wake_at = wanted;
            world.assign(wanted, self.id, Task::Wake);
        }
    }

    fn carry_out(&mut self, action: Action, world: &mut Surroundings<'_>) {
        let work_us = 0..=world.scenario.hardware.work_us;
        match action {
            Action::Send { to, message } => {
                world.watch.on_send(self.id.validator, &message, &self.store);
                world.send(self.id, &to, message);
            }
            Action::Run(job) => self.schedule(Task::Run(Box::new(job)), work_us, world),
            Action::Read(read) => self.schedule(Task::Read(Box::new(read)), work_us, world),
            Action::Persist(record) => self.workers.votes.push(record),
            Action::Write(write) => {
                if let Write::Batch(batch) = &write {
                    world.meter.on_store(self.id.validator, batch);
                }
                self.workers.writes.push(write);
            }
            Action::Execute(block) => {
                self.workers.blocks.push_back(block);
                self.schedule(Task::Execute, work_us, world);
            }
            Action::Restart => self.wants_restart = true,
            Action::Report(event) => self.report(event, world),
        }
    }

    fn report(&mut self, event: Event, world: &mut Surroundings<'_>) {
        match event {
            Event::Admission { ticket, verdicts } => {
                self.door.on_admission(ticket, &verdicts, world)
            }
            Event::ResultsCertified(results) => {
                self.reader.on_certified(&results);
                self.door.on_certified(&results, &self.reader, world);
            }
            Event::Readiness(readiness) => {
                world.note(format_args!("{} is {readiness:?}", self.id));
                self.readiness = readiness;
                if readiness == Readiness::Ready {
                    world.meter.last_ready_at = world.now();
                }
            }
            Event::Committed(block) => {
                let lag = self.clock.read(world.now()).since(block.timestamp());
                world.watch.on_lag(self.id.validator, lag);
                world.watch.on_committed(self.id.validator, &block);
            }
            Event::Evidence(evidence) => world.watch.on_evidence(self.id.validator, &evidence),
            Event::Flood(peer, time) => {
                world.note(format_args!("{} mutes {peer}", self.id));
                world.meter.mutes += 1;
                world.network.mute((peer, self.id.validator), world.now() + time);
            }
            Event::BatchCertified(_) | Event::Proposed(_) => {}
        }
    }

    fn begin_syncs(&mut self, world: &mut Surroundings<'_>) {
        let begun = [
            self.workers.votes.begin(false).then_some(Task::SyncVotes),
            self.workers.writes.begin(false).then_some(Task::SyncLog),
        ];
        for task in begun.into_iter().flatten() {
            let (usual_us, extra_us) = (world.scenario.hardware.sync_us, self.extra_sync_us);
            world.meter.effect(FaultKind::SlowDisk, "syncs delayed", u64::from(extra_us > 0));
            // One sync in a hundred is slow, so that the two logs overtake each other.
            let longest_us = usual_us * if world.random.random_ratio(1, 100) { 20 } else { 2 };
            self.schedule(task, extra_us + usual_us / 2..=extra_us + longest_us, world);
        }
    }

    fn schedule(&self, task: Task, in_us: RangeInclusive<u64>, world: &mut Surroundings<'_>) {
        let at = world.soon(in_us);
        world.assign(at, self.id, task);
    }
}

fn kit(host: &Host, world: &Surroundings<'_>) -> Kit {
    let wallet = stand_in::wallet(1 << 40 | u64::from(host.id.validator.0));
    Kit {
        committee: world.keys.committee.clone(),
        signer: world.meter.signer(world.keys.signer(host.id.validator)),
        sign_transfer: Arc::new(move |order: &TransferOrder| {
            stand_in::sign_transfer(wallet, order)
        }),
        seed: world.scenario.seed,
        half: host.half,
    }
}
