//! Carrying out the machines' actions, each after its delay.

use std::time::Duration;

use tidewater_ordering::{Action, Message, Ordering, Outcome, Unsigned, VotingRecord};
use tidewater_protocol::{BatchHeader, Commit, Signature, Timestamp, ValidatorIndex, Verified};

use super::{Letter, Network, Node, ms};

const SYNC: Duration = ms(1);
const SIGNATURE_CHECK: Duration = Duration::from_micros(500);

pub(super) enum Event {
    Message(u16, Message),
    Outcome(Outcome),
    Synced(VotingRecord),
    Signed(Unsigned, Option<Signature>),
    CaughtUp(Verified<Commit>),
    Connected(u16),
    Vouched(BatchHeader),
    Tick,
}

impl Network {
    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), (index, life, event)) = next.remove_entry();
            self.now = at;
            let Node { life: present, stalled_until, .. } = *self.node(index);
            if life == present && at < stalled_until {
                self.schedule(stalled_until.since(at), index, event);
            } else if life == present {
                self.deliver(index, event);
            }
        }
        self.now = end;
    }

    /// Stops every validator for a while. All that fell due meanwhile happens as they thaw.
    pub fn freeze(&mut self, duration: Duration) {
        self.now = self.now + duration;
        for ((at, _), event) in std::mem::take(&mut self.events) {
            self.counter += 1;
            self.events.insert((at.max(self.now), self.counter), event);
        }
    }

    pub(super) fn schedule(&mut self, delay: Duration, index: u16, event: Event) {
        self.counter += 1;
        self.events.insert((self.now + delay, self.counter), (index, self.node(index).life, event));
    }

    fn deliver(&mut self, index: u16, event: Event) {
        let now = self.now;
        let node = self.node_mut(index);
        node.tick_at.take_if(|at| matches!(event, Event::Tick) && *at <= now);
        if let Event::Synced(record) = &event {
            node.disk.records.push(record.clone());
        }
        self.drive(index, |machine, now, actions| match event {
            Event::Message(from, message) => {
                machine.on_message(now.into(), ValidatorIndex(from), message, actions);
            }
            Event::Outcome(outcome) => machine.on_outcome(now.into(), outcome, actions),
            Event::Synced(record) => machine.on_persisted(now.into(), record.sequence, actions),
            Event::Signed(it, signature) => machine.on_signed(now.into(), it, signature, actions),
            Event::Vouched(header) => machine.on_vouched(now.into(), header, actions),
            Event::CaughtUp(commit) => machine.adopt(now.into(), commit, actions),
            Event::Connected(peer) => {
                machine.on_connected(now.into(), ValidatorIndex(peer), actions)
            }
            Event::Tick if machine.next_wake().0 <= now.0 => {
                machine.tick(now.into(), actions);
                assert!(machine.next_wake().0 > now.0, "a tick must not ask for another at once");
            }
            Event::Tick => {}
        });
    }

    pub(super) fn drive(
        &mut self,
        index: u16,
        input: impl FnOnce(&mut Ordering, Timestamp, &mut Vec<Action>),
    ) {
        let (now, mut actions) = (self.now, Vec::new());
        let node = self.node_mut(index);
        let Some(machine) = &mut node.machine else { return };
        input(machine, now - node.clock_lag, &mut actions);
        let wake = (Timestamp(machine.next_wake().0) + node.clock_lag).max(now);
        if node.tick_at.is_none_or(|at| wake < at) {
            node.tick_at = Some(wake);
            self.schedule(wake.since(now), index, Event::Tick);
        }
        actions.into_iter().for_each(|action| self.carry_out(index, action));
        self.bundle_oldest(index);
    }

    fn carry_out(&mut self, index: u16, action: Action) {
        let slowness = self.node(index).slowness;
        match action {
            Action::Send { to, message } => {
                self.audit(index, &message);
                for peer in to.resolve(ValidatorIndex(index), self.nodes.len()) {
                    self.post(index, peer.0, message.clone());
                }
            }
            Action::Run(job) => {
                let checks = job.signature_checks();
                self.node_mut(index).signature_checks += checks;
                let slowness = if checks == 0 { Duration::ZERO } else { slowness };
                let (outcome, time) = match &mut self.cores {
                    Some(cores) => cores.run(index, job, self.now),
                    None => (job.run(&self.keys.committee), SIGNATURE_CHECK * checks as u32),
                };
                self.schedule(time + slowness, index, Event::Outcome(outcome));
            }
            Action::Persist(record) => {
                let delay = SYNC + slowness + self.node(index).disk_slowness;
                self.schedule(delay, index, Event::Synced(record));
            }
            Action::Sign(unsigned) => {
                let key = self.keys.signer(ValidatorIndex(index));
                let signature =
                    unsigned.message(&self.keys.committee).map(|it| key.sign_message(&it));
                let (now, node) = (self.now, self.node_mut(index));
                node.signed_at = node.signed_at.max(now + node.signer_distance);
                let delay = node.signed_at.since(now);
                self.schedule(delay, index, Event::Signed(unsigned, signature));
            }
            Action::Commit(commit) => self.record_commit(index, commit),
            Action::Keep(commit) => self.node_mut(index).landmarks.push(commit),
            Action::Forked(height) => panic!("P1: the log has forked at or below {height}"),
            Action::Behind { .. } => {
                let committed = self.machine(index).status().committed;
                let logs = self.nodes.iter().map(|node| &node.disk.commits);
                let known =
                    logs.max_by_key(|log| log.last().map(|it| it.tip().height)).unwrap().iter();
                let newer: Vec<_> =
                    known.filter(|it| it.tip().height > committed).cloned().collect();
                newer.into_iter().for_each(|it| self.schedule(ms(100), index, Event::CaughtUp(it)));
            }
            Action::Evidence(evidence) => self.node_mut(index).evidence.push(evidence),
            Action::Named(block) => {
                block.check_proofs(&self.keys.committee).expect("V4: they are sound");
            }
            Action::Liar(liar) => self.node_mut(index).liars.push(liar.0),
            Action::Seen(_) | Action::Voted(_) => {}
        }
    }

    fn post(&mut self, from: u16, to: u16, message: Message) {
        let delay = self.delays[usize::from(from)][usize::from(to)];
        let mut letter = Letter { from, to, message, delay, is_lost: false };
        (self.meddler)(&mut letter);
        if !letter.is_lost {
            self.schedule(letter.delay, letter.to, Event::Message(letter.from, letter.message));
        }
    }
}
