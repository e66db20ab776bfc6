//! The one thread that owns the state machine. It never waits for a disk, a socket or a client.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_protocol::{Block, Lane, Timestamp};
use tidewater_validator::{Action, Event, Execution, Input, Machine, Write};
use tokio::sync::watch;

use super::{Stop, peers};
use crate::NodeError;
use crate::mailboxes::{Arrival, Hold};
use crate::metrics::{Stage, Tracer};
use crate::parts::Parts;
use crate::queries::Progress;

/// How stale the published status may be.
const PUBLISH_GAP: Duration = Duration::from_millis(50);
/// The core wakes at least this often, so that silence from it means that it is stuck.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);

pub(crate) struct Core<'a> {
    machine: Box<dyn Machine>,
    parts: &'a Parts,
    progress: watch::Sender<Progress>,
    tracer: Tracer,
    actions: Vec<Action>,
    published_at: Timestamp,
    publish_at: Timestamp,
    must_restart: bool,
}

impl<'a> Core<'a> {
    pub(crate) fn new(
        machine: Box<dyn Machine>,
        parts: &'a Parts,
        progress: watch::Sender<Progress>,
    ) -> Self {
        let tracer = Tracer::new(parts.identity.signer.index());
        let (actions, published_at, publish_at, must_restart) = Default::default();
        Self { machine, parts, progress, tracer, actions, published_at, publish_at, must_restart }
    }

    pub(crate) fn run(mut self) -> Result<(), Stop> {
        self.step(Input::Tick, None);
        let mut arrivals = Vec::new();
        while !self.must_restart {
            let wake_at = self.machine.next_wake().min(self.publish_at);
            let deadline = Instant::now() + wake_at.since(self.parts.clock.now());
            self.parts.mailboxes.core.take_before(deadline, |inbox| {
                inbox.take_turns(&mut arrivals);
                (!arrivals.is_empty()).then_some(())
            })?;
            // Arrivals first: after a stall, what we were about to time out on may be among them.
            arrivals.drain(..).for_each(|arrival| self.receive(arrival));
            let now = self.parts.clock.now();
            if self.machine.next_wake() <= now {
                self.step(Input::Tick, None);
            }
            if self.publish_at <= now {
                self.publish(now);
            }
        }
        Err(Stop::Failed(NodeError::Restart))
    }

    fn receive(&mut self, arrival: Arrival) {
        match arrival {
            Arrival::Local(input, hold) => {
                if let Input::Execution(Execution::Done(executed)) = &input {
                    let (height, now) = (executed.results.height, self.parts.clock.now());
                    self.tracer.on_block(Stage::Execute, height, now, &self.parts.metrics);
                }
                self.step(input, hold);
            }
            // Votes must flow however slow the disk is, so they hold nothing beyond this step.
            Arrival::Message { from, lane: Lane::Control, message, credit: _credit } => {
                self.step(Input::Message { from, message }, None);
            }
            Arrival::Message { from, message, credit, .. } => {
                self.step(Input::Message { from, message }, Some(Arc::new(credit)));
            }
            Arrival::Transfers { ticket, client, arrived_at, transfers } => {
                let now = self.parts.clock.now();
                self.parts.metrics.observe_stage(Stage::Door, now.since(arrived_at));
                self.tracer.on_submitted(now, now.since(arrived_at), &transfers[0]);
                self.step(Input::Submit { ticket, client, transfers }, None);
            }
        }
    }

    fn step(&mut self, input: Input, hold: Hold) {
        let now = self.parts.clock.now();
        let mut actions = std::mem::take(&mut self.actions);
        self.machine.handle(now, input, &mut actions);
        for action in actions.drain(..) {
            self.tracer.on_action(now, &action, &self.parts.metrics);
            self.carry_out(action, &hold);
        }
        self.actions = actions;
        self.publish_at = self.publish_at.min(self.published_at + PUBLISH_GAP);
    }

    fn carry_out(&mut self, action: Action, hold: &Hold) {
        let mailboxes = &self.parts.mailboxes;
        match action {
            Action::Send { to, message } => peers::send(self.parts, &to, &message),
            Action::Run(job) => mailboxes.workers.push_job(job, hold),
            Action::Persist(record) => mailboxes.votes.push(record),
            Action::Write(write @ Write::Batch(_)) => mailboxes.writes.push((write, hold.clone())),
            Action::Write(write) => mailboxes.writes.push((write, None)),
            Action::Read(read) => mailboxes.reads.put_quietly(|reads| reads.push(read)),
            Action::Execute(assignment) => mailboxes.executions.push(assignment),
            Action::Report(event) => self.report(event),
            Action::Restart | Action::EnterEpoch(_) => self.must_restart = true,
        }
    }

    fn report(&mut self, event: Event) {
        match event {
            Event::Admission { ticket, verdicts } => {
                self.parts.admission.on_verdicts(ticket, &verdicts);
            }
            Event::ResultsCertified(results) => self.parts.mailboxes.receipts.push(results),
            Event::Committed(block) => self.on_committed(&block),
            Event::Readiness(readiness) => {
                tracing::info!(?readiness, "readiness changed");
                self.publish_at = Timestamp(0);
            }
            Event::Evidence(evidence) => self.parts.evidence.add(*evidence),
            Event::Flood(peer, time) => {
                tracing::debug!(%peer, ?time, "not reading a peer that sends too many batches");
                self.parts.links.mute(peer, Lane::Batches, time);
            }
            Event::BatchCertified(_) | Event::Proposed(_) => {}
        }
    }

    fn on_committed(&self, block: &Block) {
        self.parts.metrics.count_committed(block, self.parts.clock.now());
        self.parts.admission.on_committed(block);
    }

    fn publish(&mut self, now: Timestamp) {
        let status = self.machine.status();
        let (round, leader) = (status.ordering.round, status.ordering.leader);
        if let Some(new) =
            leader.filter(|_| leader != self.progress.borrow().status.ordering.leader)
        {
            tracing::info!(%round, leader = %new, "a new leader");
        }
        self.progress.send_replace(Progress::new(status));
        (self.published_at, self.publish_at) = (now, now + LONGEST_SLEEP);
    }
}
