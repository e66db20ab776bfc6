//! What an operator sees, and can do, when data folders are wiped or restored (S7, S8).

use std::fs;
use std::path::Path;

use tidewater_node::{Hooks, Node, NodeError, accept_loss};
use tidewater_protocol::{Digest, Epoch};

use crate::harness::Testnet;

pub const BEHIND_MARK: &str = "forgot: its data folder is behind its mark, so it waits for peers";
pub const WITHOUT_MARK: &str =
    "forgot: its mark is lost, so it waits for a quorum of the other members";

pub fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

#[test]
fn s7_a_network_that_is_restored_as_a_whole_waits_until_its_operator_accepts_the_loss() {
    let mut testnet = Testnet::running(1);
    let (config, backup) = (testnet.configs[0].clone(), testnet.folder.path().join("backup"));
    testnet.stop(0);
    copy_folder(&config.data, &backup);
    testnet.start_the_rest();
    testnet.pay(0, &testnet.transfer()).unwrap();
    testnet.stop(0);
    fs::remove_dir_all(&config.data).unwrap();
    fs::rename(&backup, &config.data).unwrap();

    testnet.start(0, Hooks::default());
    testnet.wait_for_readiness(0, BEHIND_MARK);
    let genesis = testnet.genesis.hash();
    assert!(accept_loss(&config, genesis).unwrap_err().to_string().contains("another process"));
    testnet.stop(0);
    let error = accept_loss(&config, Digest::default());
    assert!(matches!(error, Err(NodeError::OtherHandover(Epoch(0), held)) if held == genesis));
    assert_eq!(accept_loss(&config, genesis).unwrap(), Epoch(0));
    testnet.start_the_rest();
    testnet.wait_for_handover(0, 1);
    testnet.pay(0, &testnet.transfer()).unwrap();
}

#[test]
fn s8_a_validator_on_a_new_machine_waits_for_a_quorum_of_the_others_and_then_has_a_mark_again() {
    let mut testnet = Testnet::running(4);
    [2, 3].into_iter().for_each(|index| testnet.stop(index));
    testnet.wipe(3);
    fs::remove_file(testnet.mark_path(3)).unwrap();
    for _ in 0..2 {
        testnet.start(3, Hooks::default());
        testnet.wait_for_readiness(3, WITHOUT_MARK);
        testnet.stop(3);
    }
    testnet.start_the_rest();
    [2, 3].into_iter().for_each(|index| testnet.stop(index));
    testnet.start(3, Hooks::default());
    testnet.wait_for_readiness(3, "ready");
}

/// The operators' guide says to stop the signer, move the mark, and start it.
#[test]
fn s8_founders_who_have_started_without_their_marks_can_still_bring_them() {
    for (size, late) in [(1, 1), (4, 2)] {
        let mut testnet = Testnet::write(size);
        let paths = Vec::from_iter((0..late).map(|index| testnet.mark_path(index)));
        let marks = Vec::from_iter(paths.iter().map(|it| fs::read(it).unwrap()));
        paths.iter().for_each(|it| fs::remove_file(it).unwrap());
        (0..size).for_each(|index| testnet.start(index, Hooks::default()));
        (0..late).for_each(|index| testnet.wait_for_readiness(index, WITHOUT_MARK));
        (0..late).for_each(|index| testnet.stop(index));
        paths.iter().zip(marks).for_each(|(path, mark)| fs::write(path, mark).unwrap());
        testnet.start_the_rest();
    }
}

#[test]
fn s7_a_loss_that_is_not_accepted_leaves_the_mark_of_the_ceremony_as_it_was() {
    let mut testnet = Testnet::write(1);
    let (config, first) = (&testnet.configs[0], fs::read(testnet.mark_path(0)).unwrap());
    assert!(matches!(accept_loss(config, Digest::default()), Err(NodeError::OtherHandover(..))));
    assert!(fs::read(testnet.mark_path(0)).unwrap() == first, "the mark has changed");
    testnet.start_the_rest();
}

#[test]
fn s7_a_mark_that_cannot_be_written_stops_the_start() {
    let testnet = Testnet::write(1);
    fs::remove_file(testnet.mark_path(0)).unwrap();
    fs::create_dir(testnet.mark_path(0)).unwrap();
    let error = Node::start(&testnet.configs[0], Hooks::default()).err().unwrap().to_string();
    assert!(error.contains("can be written"), "{error}");
}
