//! The wrapper that puts tactics between an honest machine and the world.

use tidewater_protocol::Timestamp;
use tidewater_scenario::FaultKind;
use tidewater_validator::{Action, Event, Input, Machine, Status};

use crate::attacker::Attacker;
use crate::tactics::{self, Heed, Outgoing, Tactic};
use crate::{Kit, Plot};

/// A validator that behaves honestly until its [`Plot`] says otherwise.
pub struct Adversary {
    honest: Box<dyn Machine>,
    attacker: Attacker,
    edition: u64,
    engaged: Vec<Engaged>,
}

struct Engaged {
    kind: FaultKind,
    tactic: Box<dyn Tactic>,
    next_strike: Timestamp,
}

impl Adversary {
    /// Wraps `honest`, whose key is the one in `kit`.
    pub fn new(honest: Box<dyn Machine>, kit: Kit, plot: Plot) -> Self {
        Self { honest, attacker: Attacker::new(kit, plot), edition: 0, engaged: Vec::new() }
    }

    fn follow_orders(&mut self) {
        self.edition = self.attacker.plot.edition();
        let orders = self.attacker.plot.orders();
        self.attacker.join(orders.colluders);
        self.engaged.retain(|engaged| orders.kinds.contains(&engaged.kind));
        for kind in orders.kinds {
            if self.engaged.iter().all(|engaged| engaged.kind != kind) {
                let tactic = tactics::for_kind(kind, self.attacker.kit.seed);
                self.engaged.push(Engaged { kind, tactic, next_strike: self.attacker.now });
            }
        }
    }

    /// What the honest machine gets in place of `input`.
    fn intercept(&mut self, mut input: Input, actions: &mut Vec<Action>) -> Option<Input> {
        let (attacker, mut tactics) = (&mut self.attacker, self.engaged.iter_mut());
        let is_swallowed = match &mut input {
            Input::Message { from, message } => {
                attacker.collude(*from, message);
                tactics
                    .any(|engaged| engaged.tactic.hear(attacker, *from, message) == Heed::Swallow)
            }
            Input::Submit { ticket, transfers, .. } => {
                let swallows =
                    tactics.any(|engaged| engaged.tactic.take(attacker) == Heed::Swallow);
                let verdicts = vec![Ok(()); transfers.len()];
                let admission = Event::Admission { ticket: *ticket, verdicts };
                actions.extend(swallows.then_some(Action::Report(admission)));
                swallows
            }
            _ => false,
        };
        (!is_swallowed).then_some(input)
    }

    /// Gives the honest machine an input, and doctors what it wants to send.
    fn pass_on(&mut self, input: Input, actions: &mut Vec<Action>) {
        let mut intended = Vec::new();
        self.honest.handle(self.attacker.now, input, &mut intended);
        for action in intended {
            let Action::Send { to, message } = action else {
                actions.push(action);
                continue;
            };
            let to = to.resolve(self.attacker.me(), self.attacker.committee().size());
            let mut outgoing = Outgoing { to, message };
            for engaged in &mut self.engaged {
                engaged.tactic.say(&mut self.attacker, &mut outgoing);
            }
            self.attacker.send(outgoing.to, outgoing.message);
        }
    }

    fn strike(&mut self) {
        let now = self.attacker.now;
        for engaged in self.engaged.iter_mut().filter(|engaged| engaged.next_strike <= now) {
            let pause = engaged.tactic.strike(&mut self.attacker, &*self.honest);
            engaged.next_strike = pause.map_or(Timestamp::NEVER, |pause| now + pause);
        }
    }
}

impl Machine for Adversary {
    fn handle(&mut self, now: Timestamp, input: Input, actions: &mut Vec<Action>) {
        self.attacker.now = now;
        if self.edition != self.attacker.plot.edition() {
            self.follow_orders();
        }
        if self.engaged.is_empty() {
            self.honest.handle(now, input, actions);
        } else {
            self.strike();
            if let Some(input) = self.intercept(input, actions) {
                self.pass_on(input, actions);
            }
        }
        while let Some(input) = self.attacker.next_to_hear() {
            self.pass_on(input, actions);
        }
        self.attacker.release_due(actions);
    }

    fn next_wake(&self) -> Timestamp {
        let strikes = self.engaged.iter().map(|engaged| engaged.next_strike);
        strikes.fold(self.honest.next_wake().min(self.attacker.next_due()), Timestamp::min)
    }

    fn status(&self) -> Status {
        self.honest.status()
    }
}
