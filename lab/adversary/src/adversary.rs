//! The wrapper that puts tactics between an honest machine and the world.

use tidewater_protocol::{Now, Timestamp, Uptime};
use tidewater_scenario::FaultKind;
use tidewater_validator::{Action, Event, Input, Machine, Status};

use crate::liar::Liar;
use crate::tactics::{self, Heed, Outgoing, Tactic};
use crate::{Kit, Plot};

/// A validator that behaves honestly until its [`Plot`] says otherwise.
pub struct Adversary {
    honest: Box<dyn Machine>,
    liar: Liar,
    clocks: Now,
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
        Self {
            honest,
            liar: Liar::new(kit, plot),
            clocks: Now::default(),
            edition: 0,
            engaged: Vec::new(),
        }
    }

    fn follow_orders(&mut self) {
        self.edition = self.liar.plot.edition();
        let orders = self.liar.plot.orders();
        self.liar.join(orders.colluders);
        self.engaged.retain(|engaged| orders.kinds.contains(&engaged.kind));
        for kind in orders.kinds {
            if self.engaged.iter().all(|engaged| engaged.kind != kind) {
                let tactic = tactics::for_kind(kind, self.liar.kit.seed);
                self.engaged.push(Engaged { kind, tactic, next_strike: self.liar.now });
            }
        }
    }

    /// What the honest machine gets in place of `input`.
    fn intercept(&mut self, mut input: Input, actions: &mut Vec<Action>) -> Option<Input> {
        let (liar, mut tactics) = (&mut self.liar, self.engaged.iter_mut());
        let is_swallowed = match &mut input {
            Input::Message { from, message } => {
                liar.collude(*from, message);
                tactics.any(|engaged| engaged.tactic.hear(liar, *from, message) == Heed::Swallow)
            }
            Input::Submit { ticket, .. } => {
                let swallows = tactics.any(|engaged| engaged.tactic.take(liar) == Heed::Swallow);
                let admission = Event::Admission { ticket: *ticket, verdict: Ok(()) };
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
        self.honest.handle(self.clocks, input, &mut intended);
        for action in intended {
            let Action::Send { to, message } = action else {
                actions.push(action);
                continue;
            };
            let to = to.resolve(self.liar.me(), self.liar.committee().size());
            let mut outgoing = Outgoing { to, message };
            for engaged in &mut self.engaged {
                engaged.tactic.say(&mut self.liar, &mut outgoing);
            }
            self.liar.send(outgoing.to, outgoing.message);
        }
    }

    fn strike(&mut self) {
        let now = self.liar.now;
        for engaged in self.engaged.iter_mut().filter(|engaged| engaged.next_strike <= now) {
            let pause = engaged.tactic.strike(&mut self.liar, &*self.honest);
            engaged.next_strike = pause.map_or(Timestamp::NEVER, |pause| now + pause);
        }
    }
}

impl Machine for Adversary {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        (self.liar.now, self.liar.date, self.clocks) = (now.ledger, now.date, now);
        if self.edition != self.liar.plot.edition() {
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
        while let Some(input) = self.liar.next_to_hear() {
            self.pass_on(input, actions);
        }
        self.liar.release_due(actions);
    }

    fn next_wake(&self) -> Uptime {
        let strikes = self.engaged.iter().map(|engaged| engaged.next_strike);
        let due = strikes.fold(self.liar.next_due(), Timestamp::min);
        self.honest.next_wake().min(self.clocks.uptime_at(due))
    }

    fn status(&self) -> Status {
        self.honest.status()
    }
}
