//! A start turns to its peers if its archive is slow or away, and back to the archive if they cannot help.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewater_node::{Hooks, Node, NodeError};

use crate::harness::Testnet;
use crate::rebuilding::{assert_all_have, in_archive, network, pay, stop_and_wipe_all};

/// Named pipes that pass for endings. A rebuild that waited for one would take 30 s.
fn add_endings_that_hang(testnet: &Testnet, index: usize) -> Vec<PathBuf> {
    let endings = fs::read_dir(in_archive(testnet, index, "endings")).unwrap();
    let pipes =
        Vec::from_iter(endings.map(|it| format!("{}1", it.unwrap().path().display()).into()));
    assert!(std::process::Command::new("mkfifo").args(&pipes).status().unwrap().success());
    pipes
}

fn await_restarts(testnet: &mut Testnet) {
    std::thread::scope(|scope| {
        for node in testnet.nodes.iter_mut().filter_map(Option::take) {
            scope.spawn(|| {
                let ending =
                    node.run_until(async { tokio::time::sleep(Duration::from_secs(60)).await });
                assert!(
                    matches!(ending, Err(NodeError::Restart)),
                    "it never tries its archive again"
                );
            });
        }
    });
}

#[test]
fn a3_members_that_all_start_before_their_archives_rebuild_once_those_are_there() {
    let mut testnet = network(4);
    let paid = pay(&testnet, 0, 1);
    stop_and_wipe_all(&mut testnet);
    for index in 0..4 {
        testnet.configs[index].archive.needs_marker = true;
        let archive = Path::new(&testnet.configs[index].archive.location).to_owned();
        fs::rename(&archive, archive.with_extension("away")).unwrap();
        testnet.start(index, Hooks::default());
        fs::rename(&archive, archive.with_extension("bare")).unwrap();
        fs::rename(archive.with_extension("away"), &archive).unwrap();
    }
    await_restarts(&mut testnet);
    testnet.start_the_rest();
    assert_all_have(&testnet, &paid);
}

#[test]
fn a3_members_whose_archives_are_all_slow_ask_each_other_and_then_rebuild() {
    let mut testnet = network(2);
    let paid = pay(&testnet, 0, 1);
    stop_and_wipe_all(&mut testnet);
    let pipes = [0, 1].map(|index| add_endings_that_hang(&testnet, index)).concat();
    let starts = [0, 1].map(|index| {
        let config = testnet.configs[index].clone();
        std::thread::spawn(move || Node::start(&config, Hooks::default()).unwrap())
    });
    testnet.nodes = starts.map(|it| Some(it.join().unwrap())).into();
    pipes.iter().for_each(|it| fs::remove_file(it).unwrap());
    await_restarts(&mut testnet);
    testnet.start_the_rest();
    assert_all_have(&testnet, &paid);
}

#[test]
fn a3_a_rebuild_is_tried_again_if_its_ending_seemed_spoiled() {
    let mut testnet = network(1);
    let paid = pay(&testnet, 0, 1);
    stop_and_wipe_all(&mut testnet);
    let endings = fs::read_dir(in_archive(&testnet, 0, "endings")).unwrap();
    let ending = endings.map(|it| it.unwrap().path()).max().unwrap();
    let sound = fs::read(&ending).unwrap();
    fs::write(&ending, &sound[..50]).unwrap();
    testnet.start(0, Hooks::default());
    fs::write(&ending, sound).unwrap();
    await_restarts(&mut testnet);
    testnet.start_the_rest();
    assert_all_have(&testnet, &paid);
}
