//! Every data folder is lost, and the archives are all that is left (A3).

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewater_client::{LogQuery, Lookup};
use tidewater_node::{Hooks, NodeError, accept_loss};
use tidewater_protocol::{AddedParameter, LogEntry, Parameters, Position, TransferOrder};

use crate::harness::{Testnet, now, payer, wait_until};

/// Every few payments make a cut, and every few cuts an archived checkpoint.
pub fn network(size: usize) -> Testnet {
    let parameters = Parameters::for_committee_of(size).with(AddedParameter::CutBytes, 1 << 20);
    let mut testnet = Testnet::write_with(size, parameters);
    testnet.start_the_rest();
    testnet
}

pub fn pay(testnet: &Testnet, index: usize, count: usize) -> Vec<LogEntry> {
    let order = |_| TransferOrder { memo: vec![7; 4_000], ..testnet.order() };
    let transfers: Vec<_> = (0..count).map(|it| payer().sign(&order(it)).unwrap()).collect();
    let mut entries = Err(tidewater_client::Reason::Behind);
    wait_until("they are paid", || {
        entries =
            testnet.submit(index, &transfers).into_iter().map(|it| Ok(*it?.entry())).collect();
        entries.is_ok()
    });
    entries.unwrap()
}

pub fn in_archive(testnet: &Testnet, index: usize, folder: &str) -> PathBuf {
    let inside = fs::read_dir(&testnet.configs[index].archive.location).unwrap();
    inside.map(|it| it.unwrap().path()).find(|it| it.is_dir()).unwrap().join(folder)
}

fn pay_until_all_have(testnet: &Testnet, folder: &str) -> Vec<LogEntry> {
    let mut paid = Vec::new();
    wait_until(folder, || {
        paid.extend(pay(testnet, 0, 60));
        (0..testnet.configs.len()).all(|index| in_archive(testnet, index, folder).exists())
    });
    paid
}

pub fn stop_and_wipe_all(testnet: &mut Testnet) {
    std::thread::scope(|scope| {
        for node in testnet.nodes.iter_mut().filter_map(Option::take) {
            scope.spawn(|| node.run_until(async {}).unwrap());
        }
    });
    testnet.configs.iter().for_each(|config| fs::remove_dir_all(&config.data).unwrap());
}

pub fn accept(testnet: &Testnet, index: usize) -> Result<(), String> {
    let hash = testnet.genesis.committee().unwrap().genesis_hash();
    accept_loss(&testnet.configs[index], hash).map(drop).map_err(|error| error.to_string())
}

/// Before the next payment, the log has just these entries, and declarations of accepted losses.
fn assert_goes_on_after(testnet: &Testnet, index: usize, paid: &[LogEntry]) {
    let next = pay(testnet, index, 1)[0].position;
    let others = (0..next.0).map(Position).filter(|&at| paid.iter().all(|it| it.position != at));
    assert_eq!(next.0 as usize, paid.len() + others.clone().count());
    let last = paid.iter().max_by_key(|it| it.position).map(|it| (it.position, Some(it.id)));
    for (from, payment) in others.map(|at| (at, None)).chain(last) {
        wait_until("the log has that entry", || {
            let query = LogQuery { from, limit: 1, proofs: false };
            let page = testnet.ask(index, async |it| it.log(query).await).unwrap_or_default();
            page.first()
                .map(|it| &it.transfer)
                .is_some_and(|it| it.governance_entry().is_none().then(|| it.id()) == payment)
        });
    }
}

/// The next position shows that the network goes on from the true end.
pub fn assert_all_have(testnet: &Testnet, paid: &[LogEntry]) {
    for index in 0..testnet.configs.len() {
        testnet.ask(index, async |validator| {
            for entry in paid.iter().rev().step_by(20) {
                let mut found = validator.transfer(entry.id).await;
                for _ in 0..600 {
                    if matches!(found, Ok(Lookup::Settled(..) | Lookup::Expired(..))) {
                        break;
                    }
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    found = validator.transfer(entry.id).await;
                }
                assert!(
                    matches!(&found, Ok(Lookup::Settled(_, it)) if it.entry() == entry),
                    "{found:?}"
                );
            }
        });
    }
    assert_goes_on_after(testnet, 0, paid);
}

#[test]
fn a3_all_are_wiped_at_once_just_after_a_receipt_and_go_on_unaided() {
    for size in [1, 4] {
        let mut testnet = network(size);
        let mut paid = pay(&testnet, 0, 1);
        for folder in ["endings", "checkpoints"] {
            stop_and_wipe_all(&mut testnet);
            testnet.start_the_rest();
            paid.extend(pay_until_all_have(&testnet, folder));
        }
        stop_and_wipe_all(&mut testnet);
        testnet.start_the_rest();
        assert_all_have(&testnet, &paid);
    }
}

#[test]
fn a3_all_are_wiped_in_turn_and_nobody_waits_until_the_last_is_whole() {
    let mut testnet = network(4);
    let mut paid = pay_until_all_have(&testnet, "seals");
    for index in 0..4 {
        paid.extend(pay(&testnet, index, 60));
        testnet.stop(index);
        fs::remove_dir_all(&testnet.configs[index].data).unwrap();
        testnet.start(index, Hooks::default());
    }
    testnet.start_the_rest();
    assert_all_have(&testnet, &paid);
}

#[test]
fn a3_with_the_ends_cut_off_nobody_votes_or_says_expired_unasked() {
    let mut testnet = network(4);
    let sealed = pay_until_all_have(&testnet, "seals")[0];
    let deadline = now() + Duration::from_secs(4);
    let last = payer().sign(&TransferOrder { deadline, ..testnet.order() }).unwrap();
    testnet.pay(0, &last).unwrap();
    stop_and_wipe_all(&mut testnet);
    for index in 0..4 {
        fs::remove_dir_all(in_archive(&testnet, index, "endings")).unwrap();
        testnet.start(index, Hooks::default());
    }
    while now() < deadline + Duration::from_secs(3) {
        for index in 0..4 {
            assert_eq!(testnet.admin(index, "/ready").0, 503);
            let found = testnet.ask(index, async |it| it.transfer(last.id()).await);
            assert!(!matches!(found, Ok(Lookup::Expired(..))));
        }
        std::thread::sleep(Duration::from_millis(200));
    }
    for index in 0..4 {
        assert!(testnet.admin(index, "/ready").1.starts_with("forgot"));
        testnet.stop(index);
        accept(&testnet, index).unwrap();
    }
    testnet.start_the_rest();
    assert!(pay(&testnet, 0, 1)[0].position > sealed.position);
}

#[test]
fn a3_a_loss_cannot_be_accepted_while_the_archive_holds_more_than_can_be_read() {
    let mut testnet = network(1);
    let paid = pay_until_all_have(&testnet, "seals");
    stop_and_wipe_all(&mut testnet);
    _ = fs::remove_dir_all(in_archive(&testnet, 0, "checkpoints"));
    let chunks = in_archive(&testnet, 0, "chunks");
    let rename = |from: &Path, to: &Path| fs::rename(from, to).unwrap();
    rename(&chunks, &chunks.with_extension("away"));
    assert!(accept(&testnet, 0).unwrap_err().contains("cannot be read"));

    rename(&chunks.with_extension("away"), &chunks);
    accept(&testnet, 0).unwrap();
    testnet.start_the_rest();
    assert_all_have(&testnet, &paid);
}

/// Oldest first.
fn seals(testnet: &Testnet, index: usize) -> Vec<PathBuf> {
    let inside = fs::read_dir(in_archive(testnet, index, "seals/000000000")).into_iter().flatten();
    let mut seals = Vec::from_iter(inside.map(|it| it.unwrap().path()));
    seals.sort();
    seals
}

/// Nobody then has a vote, so nobody has a QC for the last block.
#[test]
fn l9_the_archive_of_a_member_that_is_gone_is_enough_for_the_others() {
    let mut testnet = network(4);
    let paid = pay_until_all_have(&testnet, "seals");
    testnet.stop(0);
    stop_and_wipe_all(&mut testnet);
    for index in 1..4 {
        let own = in_archive(&testnet, index, "");
        fs::remove_dir_all(&own).unwrap();
        let mut copy = std::process::Command::new("cp");
        assert!(
            copy.arg("-r").args([in_archive(&testnet, 0, ""), own]).status().unwrap().success()
        );
        let (config, gone) = (&testnet.configs[index], ["validator-0".into()]);
        tidewater_node::accept_loss_without(config, testnet.genesis.hash(), &gone).unwrap();
        testnet.start(index, Hooks::default());
    }
    (1..4).for_each(|index| testnet.wait_for_readiness(index, "ready"));
    assert_goes_on_after(&testnet, 1, &paid);
}

#[test]
fn l9_after_a_crash_of_all_the_network_goes_on_from_the_furthest_archive() {
    let mut testnet = network(4);
    let first = pay(&testnet, 0, 1)[0];
    wait_until("there are three seals", || {
        pay(&testnet, 0, 60);
        (0..4).all(|index| seals(&testnet, index).len() >= 3)
    });
    stop_and_wipe_all(&mut testnet);
    for index in (0..4).rev() {
        fs::remove_dir_all(in_archive(&testnet, index, "endings")).unwrap();
        seals(&testnet, index)[index..].iter().for_each(|it| fs::remove_file(it).unwrap());
        // A join needs a restart, and no process is here to do it.
        testnet.configs[index].snapshots.join_lead_s = u32::MAX;
        accept(&testnet, index).unwrap();
        testnet.start(index, Hooks::default());
    }
    testnet.start_the_rest();
    assert!(pay(&testnet, 0, 1)[0].position > first.position + 500);
}

#[test]
fn a3_a_loss_that_is_accepted_on_a_restored_folder_gives_up_nothing_that_is_archived() {
    let mut testnet = network(1);
    let (data, backup) = (testnet.configs[0].data.clone(), testnet.folder.path().join("backup"));
    let mut paid = pay(&testnet, 0, 1);
    testnet.stop(0);
    crate::forgetting::copy_folder(&data, &backup);
    for (folder, losses) in [("endings", 0), ("seals", 1)] {
        testnet.start_the_rest();
        let newest =
            if losses == 0 { testnet.genesis.hash() } else { testnet.wait_for_handover(0, losses) };
        paid.extend(pay_until_all_have(&testnet, folder));
        stop_and_wipe_all(&mut testnet);
        crate::forgetting::copy_folder(&backup, &data);
        accept_loss(&testnet.configs[0], newest).unwrap();
    }
    testnet.start_the_rest();
    assert_goes_on_after(&testnet, 0, &paid);
}

#[test]
fn a3_restored_folders_take_up_their_archives_if_no_peer_has_more() {
    let mut testnet = Testnet::write_with_small_cuts(4);
    let pay = |testnet: &Testnet| {
        let transfer = testnet.transfer();
        (0..3).for_each(|index| wait_until("it is paid", || testnet.pay(index, &transfer).is_ok()));
        transfer
    };
    let folders = [0, 1, 2].map(|index| testnet.configs[index].data.clone());
    testnet.start_the_rest();
    pay(&testnet);
    (0..4).for_each(|index| testnet.stop(index));
    folders.iter().for_each(|it| crate::forgetting::copy_folder(it, &it.with_extension("backup")));
    testnet.start_the_rest();
    let paid = Vec::from_iter((0..5).map(|_| pay(&testnet)));
    (0..4).for_each(|index| testnet.stop(index));
    for (index, folder) in folders.iter().enumerate() {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(folder.with_extension("backup"), folder).unwrap();
        testnet.start(index, Hooks::default());
    }
    for index in 0..3 {
        let patience = async { tokio::time::sleep(Duration::from_secs(60)).await };
        let ending = testnet.nodes[index].take().unwrap().run_until(patience);
        assert!(matches!(ending, Err(NodeError::Restart)), "it waits for ever: {ending:?}");
    }
    (0..3).for_each(|index| testnet.start(index, Hooks::default()));
    pay(&testnet);
    wait_until("it has every receipt", || paid.iter().all(|it| testnet.pay(0, it).is_ok()));
}

/// A copy that passes `chunks` before a cut, and `seals` after it.
#[test]
fn a3_a_backup_with_a_seal_that_lacks_its_chunk_gives_back_all_before_that() {
    let mut testnet = network(1);
    let paid = pay(&testnet, 0, 3);
    testnet.stop(0);
    let (data, backup) = (testnet.configs[0].data.clone(), testnet.folder.path().join("backup"));
    crate::forgetting::copy_folder(&data, &backup);
    testnet.start_the_rest();
    pay_until_all_have(&testnet, "seals");
    stop_and_wipe_all(&mut testnet);
    fs::rename(backup, data).unwrap();
    let lose = |folder| fs::remove_dir_all(in_archive(&testnet, 0, folder)).unwrap();
    ["chunks", "checkpoints", "endings"]
        .into_iter()
        .filter(|it| in_archive(&testnet, 0, it).exists())
        .for_each(lose);
    let refusal = accept(&testnet, 0).unwrap_err();
    lose("seals");
    accept(&testnet, 0).expect("the refusal has left the folder as it was");
    assert!(refusal.contains("seals/"), "{refusal}");
    testnet.start_the_rest();
    assert_goes_on_after(&testnet, 0, &paid);
}
