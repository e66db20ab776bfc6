//! A follower skips no credit, and does not look like a quiet wallet when it is stuck.

use std::fs::File;

use serde_json::Value;

use crate::feed::{network_that_can_go_back, pay};
use crate::harness::{BOB, Folder, Process, eventually};

fn start(folder: &Folder, name: &str, arguments: &str) -> Process {
    let [output, errors] =
        [name, &format!("{name}.err")].map(|it| File::create(folder.path(it)).unwrap());
    Process(
        folder
            .command(&format!("--json {arguments}"))
            .stdout(output)
            .stderr(errors)
            .spawn()
            .unwrap(),
    )
}

/// That of its `line`th answer.
fn checkpoint(folder: &Folder, name: &str, line: usize) -> String {
    eventually("it has answered", || folder.read(name).matches('\n').count() > line);
    let answer: Value = serde_json::from_str(folder.read(name).lines().nth(line).unwrap()).unwrap();
    answer["checkpoint"].as_str().unwrap().into()
}

#[track_caller]
fn assert_ends(folder: &Folder, name: &str, mut follower: Process, cause: &str) {
    eventually("it has ended", || follower.0.try_wait().unwrap().is_some_and(|it| !it.success()));
    let errors = folder.read(&format!("{name}.err"));
    assert!(errors.contains(cause), "{name}: {errors}");
}

#[test]
fn a_follower_that_is_restarted_before_its_first_movement_misses_none() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let first = start(&folder, "first", &format!("follow {BOB}"));
    let after = checkpoint(&folder, "first", 0);
    drop(first);
    let id = pay(&folder, BOB, "1")["id"].as_str().unwrap().to_owned();
    let _second = start(&folder, "second", &format!("follow {BOB} --after {after}"));
    eventually("it has the credit", || folder.read("second").contains(&id));
}

#[test]
fn each_ends_when_the_log_has_gone_back_although_as_many_credits_have_come_since() {
    let folder = Folder::new();
    let (localnet, go_back) = network_that_can_go_back(&folder);
    let id = pay(&folder, BOB, "1")["id"].as_str().unwrap().to_owned();
    let wallet = start(&folder, "wallet", &format!("follow {BOB} --after 0:0"));
    let log = start(&folder, "log", "log --follow");
    let after = checkpoint(&folder, "wallet", 0);
    eventually("it has the credit", || folder.read("log").contains(&id));
    let _localnet = go_back(localnet);
    pay(&folder, BOB, "2");
    let resumed = start(&folder, "resumed", &format!("follow {BOB} --after {after}"));
    for (name, follower) in [("wallet", wallet), ("log", log), ("resumed", resumed)] {
        assert_ends(&folder, name, follower, "does not lead to");
    }
}

#[test]
fn each_names_what_holds_it_up() {
    let folder = Folder::new();
    let localnet = folder.localnet(1);
    let foreign = start(&folder, "foreign", &format!("follow {BOB} --after 1:7"));
    assert_ends(&folder, "foreign", foreign, "another account's");

    std::fs::create_dir(folder.path("disk")).unwrap();
    let commands = [format!("follow {BOB} --after 0:0"), "log --follow".into()];
    let both = |name: &str, options: &str| {
        [0, 1].map(|index| {
            let name = format!("{name}-{index}");
            let follower = start(&folder, &name, &format!("{} {options}", commands[index]));
            eventually("it follows", || !folder.read(&name).is_empty());
            (name, follower)
        })
    };
    let (unsaved, waiting) = (both("unsaved", "--handovers disk/handovers"), both("waiting", ""));
    std::fs::remove_dir_all(folder.path("disk")).unwrap();
    folder.write("disk", "");
    crate::withdrawals::amend(&folder, "change", "--set max_deadline_ahead_ms=50000");
    assert_eq!(folder.run("governance wait change").code, 0);
    pay(&folder, BOB, "1");
    for (name, follower) in unsaved {
        assert_ends(&folder, &name, follower, "cannot save the handovers");
    }

    drop(localnet);
    for (name, _follower) in waiting {
        eventually("it warns", || folder.read(&format!("{name}.err")).contains("cannot follow"));
    }
}
