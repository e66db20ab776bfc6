//! Every final answer in the outbox of a real release is given again, and then outlasts that folder.

use std::process::Stdio;
use std::time::Duration;

use serde::Deserialize;
use serde_json::Value;

use crate::harness::{ALICE, BOB, Folder, Process};
use crate::upgrade::{take_turn, unpack};

#[derive(Debug, Deserialize)]
struct Answer {
    outbox: String,
    command: String,
    code: i32,
    id: String,
    /// There is none if a loss has undone it.
    outcome: Value,
    /// A part of the message, if it is a conflict.
    error: Option<String>,
}

impl Answer {
    fn repeat(&self, folder: &Folder, outbox: &str) {
        let finished = folder.run(&format!("--json {} --outbox {outbox}", self.command));
        if self.outcome.is_null() {
            let usual = || format!("{} used up the reference before", self.id);
            return finished.assert_fails_with(&self.error.clone().unwrap_or_else(usual));
        }
        let verdict = finished.json(self.code);
        let outcome = &verdict["receipt"]["inclusion"]["entry"]["outcome"];
        assert_eq!((&verdict["id"], outcome), (&self.id.clone().into(), &self.outcome), "{self:?}");
    }

    /// The book has a veto in place of the rejection.
    fn repeat_without_its_folder(&self, folder: &Folder) {
        let run = || folder.run(&format!("--json {} --outbox lost", self.command));
        match &self.command {
            it if it.ends_with("vetoed-NO") => _ = run().json(3),
            _ => self.repeat(folder, "lost"),
        }
    }
}

/// Kills a repeat ever later, so that some kills meet its reading of the files, and its notes.
fn kill_again_and_again(folder: &Folder, Answer { command, outbox, .. }: &Answer) {
    for step in 1..=12 {
        let mut command = folder.command(&format!("{command} --outbox {outbox}"));
        let _process =
            Process(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        std::thread::sleep(Duration::from_millis(2 * step * step));
    }
}

fn all_answer_as_before(sample: &str, first_port: u16, outboxes: &[&str]) {
    let (_turn, folder) = (take_turn(first_port), unpack(sample));
    let _network = folder.localnet(4);
    let mut old: Value = serde_json::from_str(&folder.read("answers.json")).unwrap();
    let answers: Vec<Answer> = serde_json::from_value(old["answers"].take()).unwrap();
    // One repeat is enough to carry all of a wallet's answers over.
    for outbox in outboxes {
        let first = answers.iter().find(|it| it.outbox == *outbox).unwrap();
        kill_again_and_again(&folder, first);
        first.repeat(&folder, outbox);
    }
    answers.iter().for_each(|it| it.repeat_without_its_folder(&folder));
    answers.iter().for_each(|it| it.repeat(&folder, &it.outbox));
    for (name, amount) in old["balances"].as_object().unwrap() {
        let amount = amount.as_str().unwrap().parse().unwrap();
        folder.assert_balance(&format!("localnet/wallets/{name}.key"), amount);
    }
    // The last has stored an order that it never sent. That was no answer, and its key is free.
    let outbox = outboxes[outboxes.len() - 1];
    let send = format!("--json send --from {ALICE} --to {BOB} --amount 2 --outbox {outbox}");
    folder.run(&format!("{send} --reference {outbox}-UNSENT")).json(0);
}

#[test]
fn the_outbox_of_eaedd3b_answers_as_before() {
    all_answer_as_before("eaedd3b-outbox", 6780, &["eaedd3b"]);
}

#[test]
fn later_outboxes_answer_as_before_with_a_veto_and_an_undone_rejection() {
    all_answer_as_before(
        "5a038357-outboxes",
        6760,
        &["0ee91255", "b1e7e849", "vetoed", "5a038357"],
    );
}

/// Each SDK has written one folder. A horizon must not apply to any of them.
#[test]
fn the_outboxes_of_a2ceeff6_answer_as_before() {
    let (_turn, folder) = (take_turn(6880), unpack("a2ceeff6-outboxes"));
    let _network = folder.localnet(4);
    let mut old: Value = serde_json::from_str(&folder.read("answers.json")).unwrap();
    let answers: Vec<Answer> = serde_json::from_value(old["answers"].take()).unwrap();
    for sdk in ["rust", "python", "java"] {
        let own = Vec::from_iter(answers.iter().filter(|it| it.outbox == sdk));
        assert!(own.len() >= 7 && own.iter().any(|it| it.outcome.is_null()));
        own.iter().for_each(|it| it.repeat(&folder, &format!("{sdk} --horizon 1s --currency USD")));
    }
    answers.iter().for_each(|it| it.repeat(&folder, "lost --currency USD"));
    for (name, amount) in old["balances"].as_object().unwrap() {
        let amount = amount.as_str().unwrap().parse().unwrap();
        folder.assert_balance(&format!("localnet/wallets/{name}.key"), amount);
    }
}
