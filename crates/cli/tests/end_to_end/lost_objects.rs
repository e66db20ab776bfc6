//! Every member's archive loses the same kind of object, and a rebuild still gives every receipt (A6).

use std::fs;
use std::path::{Path, PathBuf};

use crate::coded::Bank;
use crate::handovers::amend;
use crate::harness::{ALICE, BOB, Folder, eventually, signal};
use crate::signers::wait_for;

fn objects(bank: &Bank, name: &str, kind: &str) -> PathBuf {
    let inside = fs::read_dir(bank.path(name, "archive")).unwrap().map(|it| it.unwrap().path());
    inside.filter(|it| it.is_dir()).map(|it| it.join(kind)).next().unwrap()
}

/// At once, because its validator may be adding to them.
fn lose(bank: &Bank, name: &str, kind: &str) {
    fs::rename(objects(bank, name, kind), bank.path(name, kind)).unwrap();
}

#[test]
fn a6_clean_stops_leave_archives_that_rebuild_whatever_those_had_lost() {
    let mut bank = Bank::start(4, 50_000);
    bank.pay(40);
    amend(&bank.folder, "vote", "--set code_after_ms=10000", &bank.names());
    bank.wait_until("no member has a copy of the first chunk", |bank| {
        bank.pay(2);
        bank.oldest_copy() > Some(0)
    });
    for kind in ["state", "checkpoints", "seals", "handovers"] {
        bank.names().iter().for_each(|name| lose(&bank, name, kind));
        bank.stop_all_and_wipe();
        bank.start_the_rest();
        bank.pay(1);
    }
    bank.assert_all_serve();

    bank.stop_all_and_wipe();
    let audit = "audit --archive localnet/validator-0/archive --parts 1";
    assert_eq!(bank.folder.run(audit).code, 0);
    for file in fs::read_dir(objects(&bank, "validator-0", "state/000000000")).unwrap() {
        let path = file.unwrap().path();
        fs::write(&path, Vec::from_iter(fs::read(&path).unwrap().iter().map(|it| !it))).unwrap();
    }
    bank.folder.run(audit).assert_fails_with("could not rebuild its validator");
    fs::remove_dir_all(objects(&bank, "validator-0", "handovers")).unwrap();
    bank.folder.run(audit).assert_fails_with("the handover to epoch 1 is missing");
    bank.folder
        .run(&format!("{audit} --handovers mistyped.json"))
        .assert_fails_with("mistyped.json");
}

#[test]
fn w19_members_without_any_checkpoint_replay_coded_history_from_their_pieces() {
    let mut bank = Bank::start(4, 50_000);
    bank.pay(40);
    amend(&bank.folder, "vote", "--set code_after_ms=10000", &bank.names());
    bank.wait_until("no member has a copy of the first chunk", |bank| {
        bank.pay(2);
        bank.oldest_copy() > Some(0)
    });
    bank.stop_all_and_wipe();
    bank.names().iter().for_each(|name| lose(&bank, name, "state"));
    bank.start_the_rest();
    bank.pay(1);
    bank.assert_all_serve();
}

#[test]
fn a6_an_audit_says_how_far_the_archive_alone_leads() {
    let (folder, settings) = (Folder::new(), "localnet/validator-0/node.toml");
    drop(folder.localnet(1));
    let mut node = folder.node(settings);
    wait_for(&folder, settings, "ready");
    // Without its only seal, an archive would look as after a crash.
    for run in 0..2 {
        let change = format!("--set max_batch_lifetime_ms=4{run}000");
        amend(&folder, &format!("cut-{run}"), &change, &["validator-0".into()]);
    }
    let find = |kind| {
        let inside = fs::read_dir(folder.path("localnet/validator-0/archive")).unwrap().flatten();
        inside.map(|it| it.path().join(kind)).find(|it| it.exists())
    };
    let has_second = |seals: PathBuf| seals.join("000000000/000000000001").exists();
    eventually("both seals are archived", || find("seals").is_some_and(has_second));
    folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1")).json(0);
    signal("TERM", node.0.id().into());
    eventually("it has stopped", || node.0.try_wait().unwrap().is_some());
    assert!(node.0.wait().unwrap().success());

    let audit = |options| folder.run(&format!("{options} audit --config {settings}"));
    let sound = audit("--json").json(0);
    let endings = find("endings").unwrap();
    for ending in fs::read_dir(&endings).unwrap() {
        fs::File::options().write(true).open(ending.unwrap().path()).unwrap().set_len(100).unwrap();
    }
    audit("").assert_fails_with("could not rebuild its validator");
    assert_eq!(sound["archived"], sound["height"]);
    fs::remove_dir_all(endings).unwrap();
    assert!(audit("").output.contains("Keep this data folder"));
    for kind in ["seals", "handovers"] {
        fs::remove_dir_all(find(kind).unwrap()).unwrap();
    }
    audit("").assert_fails_with("it lacks its newest seal");
}

#[test]
fn a6_a_crash_before_the_newest_seal_is_archived_fails_no_audit() {
    let (folder, settings) = (Folder::new(), "localnet/validator-0/node.toml");
    drop(folder.localnet(1));
    let archive = folder.path("localnet/validator-0/archive");
    let copy = |from: &Path, to: &str| {
        let mut copy = std::process::Command::new("cp");
        assert!(copy.arg("-a").args([from, &folder.path(to)]).status().unwrap().success());
    };
    let audit_beside = |copy: &str| {
        fs::rename(&archive, archive.with_extension("own")).unwrap();
        fs::rename(folder.path(copy), &archive).unwrap();
        let audit = folder.run(&format!("audit --config {settings}"));
        fs::rename(&archive, folder.path(copy)).unwrap();
        fs::rename(archive.with_extension("own"), &archive).unwrap();
        audit
    };
    for run in 0..3 {
        copy(&archive, &format!("before-{run}"));
        let mut node = folder.node(settings);
        wait_for(&folder, settings, "ready");
        let change = format!("--set max_batch_lifetime_ms=4{run}000");
        amend(&folder, &format!("cut-{run}"), &change, &["validator-0".into()]);
        let own = fs::read_dir(&archive).unwrap().flatten().find(|it| it.path().is_dir()).unwrap();
        eventually("the seal is archived", || {
            let groups = fs::read_dir(own.path().join("seals")).into_iter().flatten().flatten();
            let mut seals = groups.flat_map(|it| fs::read_dir(it.path()).unwrap()).flatten();
            seals.any(|it| it.file_name().to_string_lossy().parse() == Ok(run))
        });
        signal("TERM", node.0.id().into());
        eventually("it has stopped", || node.0.try_wait().unwrap().is_some());
        assert!(node.0.wait().unwrap().success());
        if run == 0 {
            audit_beside("before-0").assert_fails_with("it holds none of the history");
            // A chunk is copied at its cut, before its seal comes.
            let inside = format!("before-0/{}", own.file_name().to_str().unwrap());
            fs::create_dir_all(folder.path(&inside)).unwrap();
            copy(&own.path().join("chunks"), &inside);
        }
        let after_a_crash = audit_beside(&format!("before-{run}"));
        assert_eq!(after_a_crash.code, 0, "{run}: {}", after_a_crash.errors);
        assert!(after_a_crash.output.contains("Keep this data folder"));
    }
    audit_beside("before-0").assert_fails_with("it lacks its newest seal");
    audit_beside("before-1").assert_fails_with("it lacks its newest seal");
}
