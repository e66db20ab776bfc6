//! No validator votes without a signer, and those that have run without one can be given one.

use std::fs;
use std::process::{Command, Stdio};

use tidewater_node::ValidatorKeys;
use tidewater_protocol::Digest;

use crate::harness::{ALICE, BOB, Folder, Process, eventually};
use crate::upgrade::{
    HALTED, assert_carries_on, config, files, give_signer, home, learn_handover_and_accept_loss,
    mark_signer, raise_version, renew_receipts, start, take_turn, unpack, wait_for_at,
};

const WITHOUT_SIGNERS: &str = "b1e7e849-without-signers";

fn assert_refuses_to_start(folder: &Folder, member: usize) {
    let before = files(&home(folder, member, ""));
    let mut command = folder.command(&format!("node {}", config(member)));
    let mut node = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    eventually("it has refused to start", || node.0.try_wait().unwrap().is_some());
    let errors = std::io::read_to_string(node.0.stderr.take().unwrap()).unwrap();
    assert!(errors.contains("tidewater signer set-up"), "{errors}");
    assert!(files(&home(folder, member, "")) == before, "its keys or its mark have changed");
}

fn wait_for_readiness(folder: &Folder, member: usize, readiness: &str) {
    let settings = home(folder, member, "node.toml");
    crate::signers::wait_for(folder, settings.to_str().unwrap(), readiness);
}

fn copy(folder: &Folder, from: String, to: String) {
    let paths = [format!("{from}/."), to].map(|it| folder.path(it));
    assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
}

/// Unpacking has made the old mark a copy. This makes it one from a file system that has no times of
/// creation, which looks like one that never moved.
pub fn forget_creation_of_mark(folder: &Folder, member: usize) {
    let path = home(folder, member, "validator.mark");
    let slot = fs::read(&path).unwrap();
    let fields: [u8; 61] = [&slot[32..40], &[0], &slot[49..101]].concat().try_into().unwrap();
    let secret =
        ValidatorKeys::read(&home(folder, member, "validator.key")).unwrap().storage_secret();
    fs::write(path, [&Digest::of("mark 3", &(secret, fields)).0[..], &fields].concat()).unwrap();
}

/// Members 0 and 1 are restored, and get new signers. Member 2 is down then, and 3 starts only now.
#[test]
fn s10_second_signers_for_images_from_the_upgrade_give_no_second_receipt() {
    let (_turn, folder) = (take_turn(6800), unpack(HALTED));
    for member in 0..4 {
        forget_creation_of_mark(&folder, member);
        mark_signer(&folder, member);
        copy(&folder, format!("localnet/validator-{member}"), format!("image-{member}"));
        give_signer(&folder, member);
    }
    let nodes = [0, 1, 2].map(|member| start(&folder, member));
    (0..3).for_each(|member| wait_for_at(6800, "ready", member));
    let pay = |amount: u32| {
        let send = format!("--json send --from {ALICE} --to {BOB} --amount {amount}");
        folder.run(&send).json(0)["receipt"]["inclusion"]["entry"]["position"].as_u64().unwrap()
    };
    let first = pay(1);
    drop(nodes);
    for member in 0..2 {
        fs::remove_dir_all(home(&folder, member, "")).unwrap();
        let [own, first] = ["signer", "first"].map(|it| folder.path(format!("{it}-{member}")));
        fs::rename(own, first).unwrap();
        copy(&folder, format!("image-{member}"), format!("localnet/validator-{member}"));
        give_signer(&folder, member);
    }
    let nodes = [0, 1, 3].map(|member| start(&folder, member));
    for pause_s in [0, 5] {
        std::thread::sleep(std::time::Duration::from_secs(pause_s));
        (0..2).for_each(|member| wait_for_readiness(&folder, member, "forgot: its mark is lost"));
    }

    // With their first signers, and the member that has the payment, they go on after it.
    drop(nodes);
    for member in 0..2 {
        let [own, first] = ["signer", "first"].map(|it| folder.path(format!("{it}-{member}")));
        fs::remove_dir_all(&own).and_then(|()| fs::rename(first, own)).unwrap();
    }
    let _nodes = [0, 1, 2, 3].map(|member| start(&folder, member));
    (0..4).for_each(|member| wait_for_at(6800, "ready", member));
    assert!(pay(2) > first, "one position has two receipts");
}

/// The images are written over the very files, so nothing about the old marks gives them away.
#[test]
fn s10_upgraded_members_restart_together_and_their_images_from_the_upgrade_never_vote() {
    let (_turn, folder) = (take_turn(6800), unpack(HALTED));
    for member in 0..3 {
        forget_creation_of_mark(&folder, member);
        mark_signer(&folder, member);
        copy(&folder, format!("localnet/validator-{member}"), format!("image-{member}"));
        assert_refuses_to_start(&folder, member);
        give_signer(&folder, member);
    }
    for _ in 0..2 {
        let _nodes = [0, 1, 2].map(|member| start(&folder, member));
        (0..3).for_each(|member| wait_for_at(6800, "ready", member));
        folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1")).json(0);
    }
    for member in 0..2 {
        for name in ["data", "archive"] {
            fs::remove_dir_all(home(&folder, member, name)).unwrap();
        }
        copy(&folder, format!("image-{member}"), format!("localnet/validator-{member}"));
        assert_refuses_to_start(&folder, member);
        give_signer(&folder, member);
        let _node = start(&folder, member);
        wait_for_readiness(&folder, member, "forgot: its data folder is behind its mark");
    }
}

#[test]
fn a_program_that_is_started_before_the_handover_runs_without_a_signer_and_spares_the_old_mark() {
    let (_turn, folder) = (take_turn(6800), unpack(HALTED));
    let before = files(&home(&folder, 3, ""));
    let _node = start(&folder, 3);
    wait_for_readiness(&folder, 3, "too old");
    assert!(files(&home(&folder, 3, "")) == before);
}

/// All are stopped, so none can vouch for another's new mark. Member 0 has just accepted a loss, and
/// member 1 has a key file whose voting key is erased.
#[test]
fn a_network_that_has_run_without_signers_carries_on_with_them() {
    let (_turn, folder) = (take_turn(6980), unpack(WITHOUT_SIGNERS));
    for member in 0..4 {
        assert_refuses_to_start(&folder, member);
        give_signer(&folder, member);
    }
    let image = start(&folder, 0);
    wait_for_readiness(&folder, 0, "forgot: its mark is lost");
    drop(image);

    let accept = |member, hash: String| {
        folder.run(&format!("--json accept-loss {} --newest-handover {hash}", config(member)))
    };
    for name in ["data", "archive"] {
        fs::remove_dir_all(home(&folder, 3, name)).unwrap();
    }
    accept(3, folder.genesis().hash().to_string()).assert_fails_with("has signed in a later one");
    (0..3).for_each(|member| _ = accept(member, folder.read("handover")).json(0));
    let _nodes = [0, 1, 2].map(|member| start(&folder, member));
    let _wiped = learn_handover_and_accept_loss(&folder, 3, &folder.read("handover"));
    for page in ["ready", "whole"] {
        (0..4).for_each(|member| wait_for_at(6980, page, member));
    }
    raise_version(&folder);
    renew_receipts(&folder);
    assert_carries_on(&folder);
}

#[test]
fn a_real_networks_signer_is_not_set_up_on_its_validators_machine() {
    let folder = unpack(WITHOUT_SIGNERS);
    fs::remove_dir_all(home(&folder, 0, "data")).unwrap();
    let genesis = "localnet/genesis.json";
    folder.write(genesis, folder.read(genesis).replace("127.0.0.1", "bank.invalid"));
    let set_up = format!("signer set-up {} --address localhost:7403", config(0));
    folder.run(&set_up).assert_fails_with("another machine");
    assert!(!folder.path("signer").exists());
}
