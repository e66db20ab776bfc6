//! A start turns to its peers if its archive is slow or away, and back to the archive if they cannot help.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tidewater_node::{Hooks, Node, NodeError, accept_loss};
use tidewater_validator::Message;

use crate::forgetting::copy_folder;
use crate::harness::{Testnet, wait_until};
use crate::losses::HearsOnly;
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

/// Member 0 has the newest certificates and blocks, so the others pass their marks without their archives.
#[test]
fn a3_late_archives_are_taken_up_although_a_member_without_batches_has_let_the_others_vote() {
    let mut testnet = network(4);
    testnet.stop(0);
    let paid = pay(&testnet, 1, 5);
    static PONGS: AtomicUsize = AtomicUsize::new(0);
    let has_heard = |it: &Message| {
        PONGS.fetch_add(crate::losses::is_pong(it).into(), Relaxed);
        !matches!(it, Message::Dissemination(_))
    };
    let machine = Box::new(move |honest, _: &_, _| Box::new(HearsOnly(honest, has_heard)) as _);
    testnet.start(0, Hooks { machine, ..Hooks::default() });
    let height = |testnet: &Testnet, index| testnet.metric(index, "tidewater_committed_height");
    let (goal, mark) = (height(&testnet, 1), fs::read(testnet.mark_path(0)).unwrap());
    wait_until("it has the blocks, and has signed", || {
        height(&testnet, 0) >= goal && fs::read(testnet.mark_path(0)).unwrap() != mark
    });
    (1..4).for_each(|index| testnet.stop(index));
    // Each shows member 0 its last certificate. Two are no quorum, so they make no new one.
    for index in 1..4 {
        testnet.start(index, Hooks::default());
        let before = PONGS.load(Relaxed);
        wait_until("it has answered", || PONGS.load(Relaxed) >= before + 3);
        testnet.stop(index);
    }
    let archives = [1, 2, 3].map(|index| PathBuf::from(&testnet.configs[index].archive.location));
    for (index, archive) in (1..).zip(&archives) {
        fs::remove_dir_all(&testnet.configs[index].data).unwrap();
        fs::rename(archive, archive.with_extension("away")).unwrap();
        fs::write(archive, "").unwrap();
    }
    let marks = [1, 2, 3].map(|index| fs::read(testnet.mark_path(index)).unwrap());
    (1..4).for_each(|index| testnet.start(index, Hooks::default()));
    wait_until("they have voted", || {
        (1..).zip(&marks).all(|(index, mark)| fs::read(testnet.mark_path(index)).unwrap() != *mark)
    });
    for archive in archives {
        fs::remove_file(&archive).unwrap();
        fs::rename(archive.with_extension("away"), archive).unwrap();
    }
    let laggard = testnet.nodes[0].take();
    await_restarts(&mut testnet);
    drop(laggard);
    testnet.start_the_rest();
    assert_all_have(&testnet, &paid);
}

/// Before version 6, that epoch lasts until the members end it.
#[test]
fn a3_restored_folders_take_up_their_archives_in_the_epoch_of_an_accepted_loss() {
    let mut testnet = Testnet::write(2);
    testnet.genesis.version = 5;
    fs::write(&testnet.configs[0].genesis, testnet.genesis.to_json()).unwrap();
    let run = |testnet: &mut Testnet| {
        testnet.start_the_rest();
        (0..2).for_each(|index| testnet.stop(index));
    };
    run(&mut testnet);
    let folders = [0, 1].map(|index| testnet.configs[index].data.clone());
    folders.iter().for_each(|it| copy_folder(it, &it.with_extension("backup")));
    testnet.configs.iter().for_each(|it| _ = accept_loss(it, testnet.genesis.hash()).unwrap());
    run(&mut testnet);
    for (index, folder) in folders.iter().enumerate() {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(folder.with_extension("backup"), folder).unwrap();
        testnet.start(index, Hooks::default());
    }
    await_restarts(&mut testnet);
    testnet.start_the_rest();
}
