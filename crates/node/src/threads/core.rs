//! The one thread that owns the state machine. It never waits for a disk, a socket or a client,
//! except between two epochs, when it has no machine.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_protocol::{Block, Epoch, Lane, Now, Recipients, Uptime, ValidatorIndex};
use tidewater_replica::Error;
use tidewater_validator::{
    Action, Carryover, Config, Contact, Event, Execution, Input, LossMessage, Machine, Message,
    Restored, Status, Validator, Write,
};
use tokio::sync::watch;

use super::too_old::Mute;
use super::{Stop, TooOld, peers};
use crate::clients::queries::Progress;
use crate::identity::Seat;
use crate::mailboxes::{Arrival, Hold};
use crate::metrics::{Stage, Tracer};
use crate::parts::Parts;
use crate::recovery::loss_inquiry::LossInquiry;
use crate::recovery::reception::Listener;
use crate::recovery::standstill::Standstill;
use crate::reports::members::Members;
use crate::{FileError, MemoryPlan, NodeError, WrapMachine};

/// How stale the published status may be.
const PUBLISH_GAP: Duration = Duration::from_millis(50);
/// The core wakes at least this often, so that silence from it means that it is stuck.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);

/// Makes each epoch's state machine.
pub(crate) struct Machines {
    pub(crate) settings: Config,
    pub(crate) wrap: WrapMachine,
    /// What the last machine was told of the signer.
    pub(crate) signer: Contact,
    pub(crate) newest_version: u32,
}

impl Machines {
    pub(crate) fn make(
        &mut self,
        seat: &Seat,
        memory: &MemoryPlan,
        restored: Restored,
        now: Now,
    ) -> Box<dyn Machine> {
        let committee = &seat.committee;
        let settings =
            Config { dissemination: memory.sizes.dissemination, ..self.settings.clone() };
        let handover_hashes = seat.epochs.hashes().collect();
        let restored = Restored {
            signer: self.signer,
            handover_hashes,
            roll_call: seat.roll_call(),
            has_accepted_loss: seat.loss.is_some(),
            acceptance: seat.acceptance.clone(),
            ..restored
        };
        let link_key = Arc::new(seat.keys.declaring_key());
        let make = |me| Validator::new(committee.clone(), me, link_key, settings, restored, now);
        let configuration = committee.configuration();
        if configuration.only_upgrades_with(self.newest_version) && !configuration.is_former() {
            tracing::warn!("{}", tidewater_api::Reason::Upgrading);
        }
        if let Some(too_old) = TooOld::for_epoch(committee, self.newest_version) {
            tracing::error!("{too_old}");
            return match too_old {
                TooOld::Build { .. } => Box::new(too_old),
                TooOld::Network(..) => {
                    Box::new(Mute(make(ValidatorIndex(committee.size() as u16))))
                }
            };
        }
        let validator = make(seat.me());
        if !seat.is_member() {
            let epoch = committee.epoch();
            tracing::warn!(%epoch, "the committee does not name this validator's keys; it follows without a vote, if it is invited");
        }
        (self.wrap)(Box::new(validator), committee, seat.me())
    }
}

pub(crate) struct Core<'a> {
    machine: Box<dyn Machine>,
    machines: Machines,
    seat: Arc<Seat>,
    parts: &'a Parts,
    progress: watch::Sender<Progress>,
    tracer: Tracer,
    members: Members,
    listener: Listener,
    standstill: Standstill,
    /// Whether the signer has told of any loss that was accepted.
    has_recalled: bool,
    inquiry: Option<LossInquiry>,
    actions: Vec<Action>,
    published_at: Uptime,
    publish_at: Uptime,
    /// Set once the machine has asked to be stopped.
    ending: Option<NodeError>,
    is_clock_wrong: bool,
    is_ledger_off_date: bool,
    /// Set once the machine has ended its epoch.
    carryover: Option<Box<Carryover>>,
}

impl<'a> Core<'a> {
    pub(crate) fn new(
        (machine, machines): (Box<dyn Machine>, Machines),
        parts: &'a Parts,
        progress: watch::Sender<Progress>,
    ) -> Self {
        let (seat, has_recalled) = (parts.seat(), parts.signer.has_answered_the_start);
        Self {
            machine,
            machines,
            tracer: Tracer::new(seat.me()),
            members: Members::new(&seat, parts.release()),
            listener: Listener::new(),
            standstill: Standstill::default(),
            has_recalled,
            inquiry: LossInquiry::if_needed(&seat).filter(|_| !has_recalled),
            seat,
            parts,
            progress,
            actions: Vec::new(),
            published_at: Uptime(0),
            publish_at: Uptime(0),
            ending: None,
            is_clock_wrong: false,
            is_ledger_off_date: false,
            carryover: None,
        }
    }

    pub(crate) fn run(mut self) -> Result<(), Stop> {
        let ending = self.serve();
        if matches!(ending, Err(Stop::Asked)) {
            // A client may hold a receipt for the very last block, so it must reach the archive.
            for commit in self.machine.unsynced_commits() {
                self.parts.store.put_commit(&commit)?;
            }
        }
        ending
    }

    fn serve(&mut self) -> Result<(), Stop> {
        self.step(Input::Tick, None);
        let mut arrivals = Vec::new();
        loop {
            self.flush();
            if let Some(ending) = self.ending.take() {
                return Err(Stop::Failed(ending));
            }
            let wake_at = self.machine.next_wake().min(self.publish_at);
            let deadline = Instant::now() + wake_at.since(self.parts.clock.now().uptime);
            self.parts.mailboxes.core.take_before(deadline, |inbox| {
                inbox.take_turns(&mut arrivals);
                (!arrivals.is_empty()).then_some(())
            })?;
            // Arrivals first: after a stall, what we were about to time out on may be among them.
            for arrival in arrivals.drain(..) {
                self.receive(arrival);
                if let Some(carryover) = self.carryover.take() {
                    self.enter_epoch(*carryover)?;
                }
            }
            let now = self.parts.clock.now().uptime;
            if self.machine.next_wake() <= now {
                self.step(Input::Tick, None);
            }
            if self.publish_at <= now {
                self.publish(now);
                self.watch_clock();
            }
            if self.inquiry.as_mut().is_some_and(|it| it.is_question_due(now)) {
                self.send_of_loss(Recipients::All, LossMessage::Question);
            }
        }
    }

    /// The frames and batches of one turn share a wake-up of each thread that they go to.
    fn flush(&self) {
        self.parts.links.flush();
        self.parts.mailboxes.workers.wake();
        self.parts.mailboxes.writes.wake();
    }

    /// Replaces the machine. The ledger, the store, the links and the waiting clients all stay.
    fn enter_epoch(&mut self, carryover: Carryover) -> Result<(), Stop> {
        let (parts, began) = (self.parts, Instant::now());
        parts.queries.reader.await_ledger().then_some(()).ok_or(Stop::Asked)?;
        self.note_ending(&self.machine.status());
        let restored = parts.executor.lock().enter_epoch(carryover)?;
        let old = std::mem::replace(&mut self.seat, parts.enter_epoch().map_err(Stop::Failed)?);
        // The signer is called anew with new keys. Until it answers, a first vote would be lost (S10).
        if let Contact::Present(mark) = self.machines.signer
            && old.caller != self.seat.caller
        {
            self.machines.signer = Contact::Away(mark);
        }
        self.machine =
            self.machines.make(&self.seat, &parts.memory.read(), restored, parts.clock.now());
        (self.tracer, self.publish_at) = (Tracer::new(self.seat.me()), Uptime(0));
        self.members = Members::new(&self.seat, parts.release());
        let committee = &self.seat.committee;
        tracing::info!(
            epoch = %committee.epoch(),
            last_height = %committee.root().height,
            members = committee.size(),
            validator = %self.seat.me(),
            took = ?began.elapsed(),
            "entered a new epoch",
        );
        self.step(Input::Tick, None);
        Ok(())
    }

    fn receive(&mut self, arrival: Arrival) {
        match arrival {
            Arrival::Answer(epoch, ..) | Arrival::Message { epoch, .. }
                if epoch != self.seat.committee.epoch() => {}
            Arrival::Message { from, .. } if self.seat.leaves_out(from) => {}
            Arrival::Message { from, message: Message::Loss(it), .. } => self.on_loss(from, it),
            Arrival::Message { .. }
            | Arrival::Speakers(_)
            | Arrival::Answer(_, Input::Arriving { .. }, _)
                if self.inquiry.is_some() => {}
            Arrival::Speakers(speakers) => {
                let now = self.parts.clock.now().uptime;
                for (peer, epoch) in speakers {
                    if epoch == self.seat.committee.epoch() && !self.seat.leaves_out(peer) {
                        self.listener.on_message(now, peer);
                    }
                }
            }
            Arrival::Local(Input::Signer(contact)) => self.on_contact(contact),
            Arrival::Local(input) => self.step(input, None),
            Arrival::Answer(_, input, hold) => {
                if let Input::Execution(Execution::Done(executed)) = &input {
                    let (height, now) = (executed.results.height, self.parts.clock.now().uptime);
                    self.tracer.on_block(Stage::Execute, height, now, &self.parts.metrics);
                }
                self.step(input, hold);
            }
            // Votes must flow however slow the disk is, so they hold nothing beyond this step.
            Arrival::Message { from, lane: Lane::Control, message, credit: _credit, .. } => {
                self.step(Input::Message { from, message }, None);
            }
            Arrival::Message { from, message, credit, .. } => {
                self.step(Input::Message { from, message }, Some(Arc::new(credit)));
            }
            Arrival::Transfers { ticket, client, arrived_at, checked_in, transfers } => {
                let now = self.parts.clock.now().uptime;
                self.parts.metrics.observe_stage(Stage::Door, now.since(arrived_at));
                self.tracer.on_submitted(now, now.since(arrived_at), &transfers[0].1);
                self.step(
                    Input::Submit { ticket, client, arrived_at, checked_in, transfers },
                    None,
                );
            }
        }
    }

    fn on_contact(&mut self, contact: Box<Contact>) {
        let before = std::mem::replace(&mut self.machines.signer, *contact).anchor();
        if let Some(new) = contact.anchor().filter(|&it| it.epoch > Epoch(0) && Some(it) != before)
        {
            self.parts.links.pin(new.hash);
        }
        self.has_recalled |= contact.mark().is_some();
        self.step(Input::Signer(contact), None);
        if self.has_recalled {
            self.end_inquiry();
        }
    }

    /// H12.
    fn on_loss(&mut self, peer: ValidatorIndex, message: LossMessage) {
        let knows_of_none = self.has_recalled && self.seat.loss.is_none();
        if message == LossMessage::Question && knows_of_none {
            self.send_of_loss(Recipients::One(peer), LossMessage::Denial);
        } else if message == LossMessage::Denial
            && self.inquiry.as_mut().is_some_and(|it| it.on_denial(peer, &self.seat))
        {
            self.end_inquiry();
        }
    }

    fn send_of_loss(&self, to: Recipients, message: LossMessage) {
        peers::send(self.parts, &self.seat, &to, &Message::Loss(message));
    }

    /// To the machine, its links come up only now.
    fn end_inquiry(&mut self) {
        if self.inquiry.take().is_some() {
            let connected = self.parts.links.statistics().filter(|(_, link)| link.is_connected());
            for peer in Vec::from_iter(connected.map(|(peer, _)| peer)) {
                self.step(Input::Connected(peer), None);
            }
        }
    }

    fn step(&mut self, input: Input, hold: Hold) {
        let mut actions = std::mem::take(&mut self.actions);
        let now = self.parts.clock.on_input(&input, &self.seat, &mut actions);
        if let Input::Connected(peer) = input {
            self.listener.on_connected(peer);
        }
        self.members.on_input(now.uptime, &input, &mut actions);
        self.machine.handle(now, input, &mut actions);
        for action in actions.drain(..) {
            self.members.on_action(now.uptime, &action);
            self.tracer.on_action(now.uptime, &action, &self.parts.metrics);
            self.carry_out(action, &hold);
        }
        self.actions = actions;
        self.publish_at = self.publish_at.min(self.published_at + PUBLISH_GAP);
    }

    fn carry_out(&mut self, action: Action, hold: &Hold) {
        let (mailboxes, epoch) = (&self.parts.mailboxes, self.seat.committee.epoch());
        match action {
            Action::Send { .. } if self.inquiry.is_some() => {}
            Action::Send { to, message } => peers::send(self.parts, &self.seat, &to, &message),
            Action::Run(job) => mailboxes.workers.push_job(job, epoch, hold),
            Action::Persist(record) => mailboxes.votes.push(record),
            Action::Write(write @ Write::Batch(_)) => {
                mailboxes.writes.push_quietly((write, hold.clone()))
            }
            Action::Write(write) => mailboxes.writes.push((write, None)),
            Action::Read(read) => mailboxes.reads.put_quietly(|reads| reads.push(epoch, read)),
            Action::Execute(assignment) => mailboxes.executions.push((epoch, assignment)),
            Action::Report(event) => self.report(event),
            Action::Restart => _ = self.ending.get_or_insert(NodeError::Restart),
            Action::Sign(unsigned) => self.parts.signer.sign_for_core(&self.seat, unsigned),
            Action::Forked(height) => self.ending = Some(Error::Forked(height).into()),
            Action::EnterEpoch(carryover) => self.carryover = Some(carryover),
        }
    }

    fn report(&mut self, event: Event) {
        match event {
            Event::Admission { ticket, verdict } => {
                self.parts.admission.on_verdict(ticket, verdict)
            }
            Event::Room(room, refusal) => self.parts.admission.on_room(room, refusal),
            Event::ResultsCertified(it) => {
                self.parts.mailboxes.receipts.push((it.statement.results, Some(it)))
            }
            Event::ResultsAnchored(results) => self.parts.mailboxes.receipts.push((results, None)),
            Event::Committed(block) => self.on_committed(&block),
            Event::Readiness(readiness) => {
                tracing::info!(?readiness, "readiness changed");
                self.publish_at = Uptime(0);
            }
            Event::Current(as_of) => {
                // A laggard's poll has ended long before it is executed.
                if self.parts.covered_as_of.borrow().is_none_or(|it| it.as_of < as_of) {
                    self.on_poll(as_of);
                }
                self.parts.current_as_of.send_replace(as_of);
                self.parts.admission.on_current(as_of, self.seat.committee.epoch());
            }
            Event::Covered(cover) => {
                self.on_poll(cover.as_of);
                self.parts.covered_as_of.send_replace(Some(*cover));
            }
            Event::ReviewWanted(ticket) => self.parts.queries.reader.want_review(ticket),
            Event::Evidence(evidence) => self.parts.evidence.add(*evidence),
            Event::Flood(peer, time) => {
                tracing::debug!(%peer, ?time, "not reading a peer that sends too many batches");
                self.parts.links.mute(peer, Lane::Batches, time);
            }
            Event::Stale(header) => peers::withdraw(self.parts, &header),
            Event::Proposed(_) => {}
        }
    }

    fn on_poll(&self, began_at: Uptime) {
        self.parts.patience.lock().on_poll(self.parts.clock.now().uptime.since(began_at));
    }

    fn on_committed(&self, block: &Block) {
        self.parts.metrics.count_committed(block, self.parts.clock.now().ledger);
        self.parts.clock.timekeeper().on_committed(block);
    }

    /// S16.
    fn note_ending(&self, status: &Status) {
        if let Some(ending) = status.ending_of_acceptance() {
            self.parts.identity.note_ending(ending).unwrap_or_else(warn_of_unnoted_end);
        }
    }

    fn watch_clock(&mut self) {
        let fault = self.parts.clock.fault();
        match (std::mem::replace(&mut self.is_clock_wrong, fault.is_some()), fault) {
            (false, Some(fault)) => tracing::error!("not serving clients: {fault}"),
            (true, None) => tracing::info!("the system clock agrees with the network again"),
            _ => {}
        }
        let Now { ledger, date, .. } = self.parts.clock.now();
        if !std::mem::replace(&mut self.is_ledger_off_date, ledger != date) && ledger != date {
            tracing::warn!(%ledger, %date, "deadlines go by the ledger's time, which differs from the date");
        }
    }

    fn publish(&mut self, now: Uptime) {
        let status = self.machine.status();
        self.note_ending(&status);
        let (round, leader) = (status.ordering.round, status.ordering.leader);
        if let Some(new) =
            leader.filter(|_| leader != self.progress.borrow().status.ordering.leader)
        {
            tracing::info!(%round, leader = %new, "a new leader");
        }
        let (committee, is_member) = (&self.seat.committee, self.seat.is_member());
        let is_too_old = TooOld::for_epoch(committee, self.machines.newest_version).is_some();
        let is_shunned = self.listener.is_shunned(now, committee, &self.parts.links);
        let is_exempt = status.readiness.is_caught_up() || !is_member || is_too_old;
        let members = self.members.standings(now, &self.parts.links);
        let lacks_blocks = self.standstill.has_lasted(now, &status);
        let mut progress = Progress::new(status, is_member, is_shunned && !is_exempt, members);
        progress.lacks_blocks = lacks_blocks;
        self.progress.send_replace(progress);
        (self.published_at, self.publish_at) = (now, now + LONGEST_SLEEP);
    }
}

/// A full disk must not stop a validator for this.
fn warn_of_unnoted_end(error: FileError) {
    tracing::warn!(%error, "cannot note that the accepted loss has ended; a restart may wait for more members");
}
