//! Runs the scenarios of `sdk/once.json`, which `sdk/once.md` explains, through any [`Program`].

mod command;
mod connector;
mod files;
mod scenario;
mod sdk;
mod world;

use std::thread;

use tidewater_protocol::{Outcome, Receipt, Rejection, Transfer, TransferId};

pub use self::scenario::{Scenario, Step};
pub use self::world::World;
use crate::harness::Folder;

/// A program that pays once. One value runs all its copies in one scenario.
pub trait Program: Default + Sync {
    /// Whether it can express all steps of the scenario.
    fn can_run(_scenario: &Scenario) -> bool {
        true
    }

    /// Runs `pay`, `hold`, `settle`, `release` or `cancel` in the copy `step.outbox`. That keeps its
    /// files in [`World::files_of`].
    fn run(&self, world: &World, step: &Step) -> Answer;

    /// The signed transfer of a run that was killed before it had sent that.
    fn kill(&self, world: &World, step: &Step) -> Transfer {
        sdk::Sdk::default().kill(world, &Step { outbox: "killed".into(), ..step.clone() })
    }

    /// Stops a copy, so that its files can be changed. Its next step starts it again.
    fn stop(&self, _outbox: &str) {}
}

#[derive(Clone, Debug, Default)]
pub struct Answer {
    /// One of the words in `sdk/once.md`.
    pub word: &'static str,
    pub id: Option<TransferId>,
    /// A rejection's code, or else whatever explains a failure.
    pub reason: String,
}

impl Answer {
    pub fn bare(word: &'static str, reason: impl ToString) -> Self {
        Self { word, id: None, reason: reason.to_string() }
    }

    fn of(receipt: &Receipt) -> Self {
        let (word, reason) = match receipt.entry().outcome {
            Outcome::Applied => ("applied", String::new()),
            Outcome::Rejected { reason: Rejection::NoHold, .. } => ("hold_ended", String::new()),
            Outcome::Rejected { reason, .. } => {
                ("rejected", serde_json::to_value(reason).unwrap().as_str().unwrap().into())
            }
        };
        Self { word, id: Some(receipt.entry().id), reason }
    }
}

/// Runs all scenarios at once, on one network.
pub fn run_all<P: Program>() {
    let folder = &Folder::new();
    let _network = folder.localnet(4);
    let (runtime, all) = (tokio::runtime::Runtime::new().unwrap(), Scenario::all());
    let failed: Vec<_> = thread::scope(|scope| {
        let start = |scenario: &'static Scenario| {
            let runtime = runtime.handle().clone();
            let thread = thread::Builder::new().name(scenario.name.clone());
            let run = move || play(&P::default(), &World::new(folder, runtime, scenario), scenario);
            (&scenario.name, thread.spawn_scoped(scope, run).unwrap())
        };
        let running = Vec::from_iter(all.iter().filter(|it| P::can_run(it)).map(start));
        assert!(running.len() > all.len() / 3, "it runs only {} scenarios", running.len());
        running.into_iter().filter_map(|(name, it)| it.join().is_err().then_some(name)).collect()
    });
    assert!(failed.is_empty(), "{failed:?}");
}

fn play(program: &impl Program, world: &World, scenario: &Scenario) {
    for step in &scenario.steps {
        take(program, world, step);
    }
    for (name, &amount) in &scenario.balances {
        assert_eq!(world.balance(name), amount, "the balance of {name}");
    }
}

fn take(program: &impl Program, world: &World, step: &Step) -> Answer {
    let answer = match step.verb.as_str() {
        "pay" | "hold" | "settle" | "release" | "cancel" => program.run(world, step),
        "kill" => world.keep_unsent(program.kill(world, step)),
        "race" => race(program, world, step),
        "backup" | "restore" | "damage" => {
            program.stop(&step.outbox);
            files::change(&world.files_of(&step.outbox), step);
            Answer::default()
        }
        _ => world.run(step),
    };
    let check = |holds: bool| assert!(holds, "{answer:?} after {}", step.text());
    check(step.expect.as_ref().is_none_or(|it| it.allows(answer.word)));
    check(step.reason.as_ref().is_none_or(|it| *it == answer.reason));
    check(step.same.as_ref().is_none_or(|it| Some(world.named(it)) == answer.id));
    check(
        step.shown
            .as_ref()
            .is_none_or(|it| *it == world.logged(answer.id.unwrap()).reference_text()),
    );
    if let Some(name) = &step.name {
        world.name(name, answer.id.unwrap());
    }
    answer
}

fn race(program: &impl Program, world: &World, step: &Step) -> Answer {
    let answers = thread::scope(|scope| {
        let running =
            Vec::from_iter(step.steps.iter().map(|it| scope.spawn(|| take(program, world, it))));
        Vec::from_iter(running.into_iter().map(|it| it.join().unwrap()))
    });
    let mut words = Vec::from_iter(answers.iter().map(|it| it.word));
    words.sort_unstable();
    assert!(step.one_of.iter().any(|it| *it == words), "{answers:?} after {}", step.text());
    let paid = Vec::from_iter(step.steps.iter().zip(&answers).filter(|it| it.1.word == "applied"));
    for (one, answer) in &paid {
        let mut rivals = paid.iter().filter(|it| it.0.key == one.key || it.0.verb == "submit");
        assert!(rivals.all(|it| it.1.id == answer.id), "{answers:?} after {}", step.text());
    }
    Answer::default()
}
