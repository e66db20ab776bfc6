//! Neither a stop nor `accept-loss` takes an archive that it cannot use for a complete one (A1, A3).

use std::fs;
use std::path::PathBuf;

use tidewater_node::Hooks;

use crate::forgetting::BEHIND_MARK;
use crate::harness::{Testnet, wait_until};
use crate::rebuilding::{accept, assert_all_have, in_archive, network, pay, stop_and_wipe_all};

#[test]
fn a1_a_stop_fails_if_its_archive_is_away() {
    let mut testnet = network(1);
    pay(&testnet, 0, 1);
    let archive = PathBuf::from(&testnet.configs[0].archive.location);
    fs::rename(&archive, archive.with_extension("away")).unwrap();
    let stop = testnet.nodes[0].take().unwrap().run_until(async {});
    assert!(stop.unwrap_err().to_string().contains("keep this data folder"));
}

#[test]
fn a3_no_loss_is_accepted_on_a_bare_mount_point_or_at_a_wrong_location() {
    let mut testnet = network(1);
    let paid = pay(&testnet, 0, 1);
    stop_and_wipe_all(&mut testnet);
    testnet.configs[0].archive.needs_marker = true;
    let archive = PathBuf::from(&testnet.configs[0].archive.location);
    fs::rename(&archive, archive.with_extension("away")).unwrap();
    assert!(accept(&testnet, 0).unwrap_err().contains("cannot rely on the archive"));
    fs::create_dir(&archive).unwrap();
    assert!(accept(&testnet, 0).unwrap_err().contains("is mounted"));
    fs::write(archive.join("tidewater-archive"), "").unwrap();
    assert!(accept(&testnet, 0).unwrap_err().contains("has never used the archive"));

    fs::remove_dir_all(&archive).unwrap();
    fs::rename(archive.with_extension("away"), &archive).unwrap();
    accept(&testnet, 0).unwrap();
    testnet.start_the_rest();
    assert_all_have(&testnet, &paid);
}

#[test]
fn a3_no_loss_is_accepted_while_an_ending_cannot_be_read() {
    let mut testnet = network(1);
    testnet.stop(0);
    testnet.start_the_rest();
    let paid = pay(&testnet, 0, 1);
    stop_and_wipe_all(&mut testnet);
    let endings = fs::read_dir(in_archive(&testnet, 0, "endings")).unwrap();
    let ending = endings.map(|it| it.unwrap().path()).max().unwrap();
    let sound = fs::read(&ending).unwrap();
    fs::write(&ending, &sound[..50]).unwrap();
    let name = ending.file_name().unwrap().to_str().unwrap();
    assert!(accept(&testnet, 0).unwrap_err().contains(name));

    fs::write(&ending, sound).unwrap();
    accept(&testnet, 0).unwrap();
    testnet.start_the_rest();
    assert_all_have(&testnet, &paid);
}

/// The validator was first started there, so the mount point has its folder, and takes copies.
#[test]
fn a1_no_stop_is_clean_on_a_bare_mount_point() {
    let mut testnet = network(1);
    let paid = pay(&testnet, 0, 1);
    let marker = PathBuf::from(&testnet.configs[0].archive.location).join("tidewater-archive");
    fs::remove_file(marker).unwrap();
    let stop = testnet.nodes[0].take().unwrap().run_until(async {});
    assert!(stop.unwrap_err().to_string().contains("its disk is mounted"));

    // The folder may be the right one after all, so it has got everything.
    fs::remove_dir_all(&testnet.configs[0].data).unwrap();
    testnet.start_the_rest();
    assert_all_have(&testnet, &paid);
}

#[test]
fn a1_no_stop_is_clean_after_a_rebuild_that_failed() {
    let mut testnet = network(1);
    let paid = pay(&testnet, 0, 1);
    stop_and_wipe_all(&mut testnet);
    let endings = fs::read_dir(in_archive(&testnet, 0, "endings")).unwrap();
    let ending = endings.map(|it| it.unwrap().path()).max().unwrap();
    let sound = fs::read(&ending).unwrap();
    fs::write(&ending, &sound[..50]).unwrap();
    for _ in 0..2 {
        testnet.start(0, Hooks::default());
        testnet.wait_for_readiness(0, BEHIND_MARK);
        let stop = testnet.nodes[0].take().unwrap().run_until(async {});
        let name = ending.file_name().unwrap().to_str().unwrap();
        assert!(stop.unwrap_err().to_string().contains(name));
    }

    fs::write(&ending, sound).unwrap();
    testnet.start_the_rest();
    assert_all_have(&testnet, &paid);
    testnet.stop(0);
}

/// A clean stop allows a wipe. Only `/whole` speaks of all history.
#[test]
fn a1_a_wipe_loses_nothing_more_if_an_old_chunk_was_gone_before_the_clean_stop() {
    let mut testnet = network(1);
    wait_until("a checkpoint is archived", || {
        pay(&testnet, 0, 60);
        in_archive(&testnet, 0, "checkpoints").exists() && in_archive(&testnet, 0, "seals").exists()
    });
    let paid = Vec::from_iter((0..15).flat_map(|_| pay(&testnet, 0, 60)));
    stop_and_wipe_all(&mut testnet);
    let chunks = fs::read_dir(in_archive(&testnet, 0, "chunks/000000000")).unwrap();
    fs::remove_file(chunks.map(|it| it.unwrap().path()).min().unwrap()).unwrap();
    testnet.start(0, Hooks::default());
    let paid = [paid, pay(&testnet, 0, 1)].concat();
    wait_until("it knows", || testnet.admin(0, "/whole").1.starts_with("refilling"));
    stop_and_wipe_all(&mut testnet);

    testnet.start(0, Hooks::default());
    assert_eq!(pay(&testnet, 0, 1)[0].position, paid[paid.len() - 1].position + 1);
    for entry in paid.iter().rev().step_by(50) {
        wait_until("it has the receipt", || {
            let found = testnet.ask(0, async |it| it.transfer(entry.id).await);
            matches!(found, Ok(tidewater_client::Lookup::Settled(_, it)) if it.entry() == entry)
        });
    }
}

#[test]
fn a1_a_first_start_on_a_bare_mount_point_counts_as_a_failure_of_the_archive() {
    let mut testnet = Testnet::write(1);
    testnet.configs[0].archive.needs_marker = true;
    let archive = PathBuf::from(&testnet.configs[0].archive.location);
    _ = fs::remove_dir_all(&archive);
    fs::create_dir(&archive).unwrap();
    testnet.start_the_rest();
    pay(&testnet, 0, 1);
    wait_until("it is counted", || {
        testnet.metric(0, "tidewater_archive_failures_total") > Some(0.0)
    });
    fs::write(archive.join("tidewater-archive"), "").unwrap();
    testnet.stop(0);
}
