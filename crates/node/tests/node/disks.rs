//! Disks and archives that fail, and what a validator then says of its history.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidewater_client::Lookup;
use tidewater_lab_disk::{Controls, FaultyDisk};
use tidewater_node::{Hooks, NodeError};
use tidewater_protocol::{Recipients, Transfer};
use tidewater_validator::{Action, HistoryMessage, Message};

use crate::faults::editing;
use crate::harness::{Testnet, wait_until};

fn hooks(controls: &Controls) -> Hooks {
    let switches = controls.clone();
    let disk = Box::new(move |disk, _: &_, _| Arc::new(FaultyDisk::new(disk, &switches)) as _);
    Hooks { disk, ..Hooks::default() }
}

/// Those in `folder` whose names begin with `prefix`, in order.
fn files(folder: &Path, prefix: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap());
    let wanted = all.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    let mut paths = Vec::from_iter(wanted.map(|entry| entry.path()));
    paths.sort();
    paths
}

fn is_settled(testnet: &Testnet, index: usize, transfer: &Transfer) -> bool {
    let lookup = testnet.ask(index, async |it| it.transfer(transfer.id()).await);
    matches!(lookup, Ok(Lookup::Settled(..)))
}

#[test]
fn c7_a_validator_whose_disk_refuses_commits_is_no_copy() {
    let (mut testnet, controls) = (Testnet::write(4), Controls::default());
    testnet.start(3, hooks(&controls));
    testnet.start_the_rest();
    wait_until("all are whole", || testnet.ask_for_turn(0).0 == 200);
    // Under half of the reserve, so commits are refused and votes are not.
    controls.set_space_left(Some(100 << 20));
    wait_until("nobody counts on it", || testnet.ask_for_turn(0).0 == 503);
    controls.set_space_left(None);
    wait_until("it counts again", || testnet.ask_for_turn(0).0 == 200);
}

#[test]
fn w10_damage_that_an_auditor_meets_is_repaired() {
    let mut testnet = Testnet::write_with_small_cuts(4);
    testnet.configs[3].archive.segment_kib = 4;
    testnet.start_the_rest();
    let early = testnet.transfer();
    let paid_at = testnet.pay(3, &early).unwrap().results.statement.results.height;
    let data = testnet.configs[3].data.clone();
    let segment = files(&data, "segment-").pop().unwrap();
    let passed = data.join(format!("checkpoint-{:020}", paid_at.0));
    wait_until("no start would read it", || {
        _ = testnet.pay(3, &testnet.transfer());
        let checkpoints = files(&data, "checkpoint-");
        checkpoints.len() > 1 && checkpoints[0] > passed && files(&data, "segment-")[0] > segment
    });
    let page = testnet.ask(3, async |it| it.blocks(paid_at).await.unwrap());
    let named = page.blocks[0].batches().iter();
    let digests = Vec::from_iter(named.map(|it| it.digest()));

    // A restart empties the cache. The damage comes after it, so that the auditor meets it first.
    testnet.stop(3);
    testnet.start_the_rest();
    wait_until("its start has read what it reads", || testnet.admin(3, "/whole").0 == 200);
    let holds_it = |path: &PathBuf| {
        fs::read(path).unwrap().windows(early.bytes().len()).any(|it| it == &early.bytes()[..])
    };
    let chunk = files(&data, "chunk-0").into_iter().find(holds_it).unwrap();
    let (mut bytes, wanted) = (fs::read(&chunk).unwrap(), early.bytes());
    let sound = bytes.clone();
    // A stalled author may have handed it off, so that two batches hold it.
    while let Some(at) = bytes.windows(wanted.len()).position(|it| it == &wanted[..]) {
        bytes[at + 20] ^= 1;
    }
    fs::File::options().write(true).open(&chunk).unwrap().write_all(&bytes).unwrap();
    let read_one = |one| testnet.ask(3, async |it| it.batches(one).await).map(drop);
    let read = || digests.chunks(1).try_for_each(read_one);
    wait_until("its peers' copies serve", || read().is_ok());
    wait_until("it is repaired", || fs::read(&chunk).is_ok_and(|it| it == sound));
}

/// A validator without peers, which has archived the chunk with this transfer and has stopped.
fn alone_with_an_archive() -> (Testnet, Transfer, PathBuf) {
    let mut testnet = Testnet::write_with_small_cuts(1);
    (testnet.configs[0].archive.segment_kib, testnet.configs[0].archive.local_segments) = (4, 1);
    testnet.start_the_rest();
    let (early, data) = (testnet.transfer(), testnet.configs[0].data.clone());
    testnet.pay(0, &early).unwrap();
    let newest = files(&data, "segment-").pop().unwrap();
    wait_until("it is archived", || {
        testnet.pay(0, &testnet.transfer()).is_ok()
            && !newest.exists()
            && files(&data, "chunk-0").len() == 1
    });
    testnet.stop(0);
    let archive = PathBuf::from(&testnet.configs[0].archive.location);
    (testnet, early, archive)
}

fn mount(archive: &Path) {
    // Whatever was copied under the mount point is hidden from now on.
    fs::rename(archive, archive.with_extension("hidden")).unwrap();
    fs::rename(archive.with_extension("volume"), archive).unwrap();
}

#[test]
fn w11_a_validator_that_starts_before_its_archive_is_mounted_works_and_hides_nothing() {
    let (mut testnet, early, archive) = alone_with_an_archive();
    fs::rename(&archive, archive.with_extension("volume")).unwrap();
    fs::create_dir(&archive).unwrap();
    testnet.start_the_rest();
    wait_until("it has tried to archive", || {
        testnet.pay(0, &testnet.transfer()).unwrap();
        testnet.metric(0, "tidewater_archive_failures_total") > Some(7.0)
    });
    wait_until("it says that it is not whole", || testnet.admin(0, "/whole").0 == 503);

    mount(&archive);
    wait_until("it is whole", || testnet.admin(0, "/whole").0 == 200);
    wait_until("it can be read", || is_settled(&testnet, 0, &early));
}

#[test]
fn w5_a_lone_validator_without_a_checkpoint_replays_its_archive_once_that_is_there() {
    let (mut testnet, early, archive) = alone_with_an_archive();
    files(&testnet.configs[0].data, "checkpoint-")
        .iter()
        .for_each(|it| fs::remove_file(it).unwrap());
    fs::rename(&archive, archive.with_extension("volume")).unwrap();
    fs::create_dir(&archive).unwrap();
    testnet.start(0, Hooks::default());
    wait_until("it has missed it", || {
        testnet.metric(0, "tidewater_archive_failures_total") > Some(0.0)
    });

    mount(&archive);
    let ending = testnet.nodes[0].take().unwrap().run_until(std::future::pending());
    assert!(matches!(ending, Err(NodeError::Restart)));
    testnet.start_the_rest();
    testnet.pay(0, &testnet.transfer()).unwrap();
    wait_until("it can be read", || is_settled(&testnet, 0, &early));
}

#[test]
fn w15_a_running_validator_finds_a_lost_object_that_nobody_asks_for() {
    let (mut testnet, _, archive) = alone_with_an_archive();
    testnet.configs[0].scrub.max_age_s = 15.try_into().unwrap();
    testnet.start_the_rest();
    wait_until("it is whole", || testnet.admin(0, "/whole").0 == 200);

    fs::remove_file(oldest_object(&archive)).unwrap();
    wait_until("it has found that", || testnet.admin(0, "/whole").0 == 503);
}

fn oldest_object(archive: &Path) -> PathBuf {
    let folder = files(archive, "").into_iter().find(|path| path.join("chunks").is_dir()).unwrap();
    files(&files(&folder.join("chunks"), "")[0], "chunk-").remove(0)
}

#[test]
fn w15_the_next_turn_does_not_count_a_copy_that_has_lost_one_old_object() {
    static MAY_FETCH: AtomicBool = AtomicBool::new(false);
    let mut testnet = Testnet::write_with_small_cuts(4);
    (testnet.configs[3].archive.segment_kib, testnet.configs[3].archive.local_segments) = (4, 1);
    testnet.start(
        3,
        editing(|action, _, _| {
            if let Action::Send { to, message: Message::History(HistoryMessage::PartWanted(_)) } =
                action
                && !MAY_FETCH.load(Relaxed)
            {
                *to = Recipients::Some(Vec::new());
            }
        }),
    );
    testnet.start_the_rest();
    let (data, archive) =
        (&testnet.configs[3].data, Path::new(&testnet.configs[3].archive.location));
    wait_until("its first chunks are only in the archive", || {
        _ = testnet.pay(0, &testnet.transfer());
        files(data, "chunk-0").first().is_some_and(|it| *it > data.join("chunk-000000000002"))
    });
    wait_until("all are whole", || testnet.metric(0, "tidewater_whole_members") == Some(4.0));

    let object = oldest_object(archive);
    fs::remove_file(&object).unwrap();
    assert!((0..3).all(|_| testnet.ask_for_turn(0).0 == 503));
    MAY_FETCH.store(true, Relaxed);
    wait_until("the copy counts again", || testnet.ask_for_turn(0).0 == 200);
    wait_until("the object is replaced", || object.exists());
}

/// A named pipe in place of its oldest chunk stands for an archive that hangs.
#[test]
fn a_start_without_checkpoints_asks_its_peers_while_its_archive_hangs() {
    let mut testnet = Testnet::write_with_small_cuts(4);
    (testnet.configs[0].archive.segment_kib, testnet.configs[0].archive.local_segments) = (4, 1);
    testnet.start_the_rest();
    let config = testnet.configs[0].clone();
    let newest = files(&config.data, "segment-").pop().unwrap();
    wait_until("it is archived", || {
        testnet.pay(3, &testnet.transfer()).is_ok()
            && !newest.exists()
            && files(&config.data, "chunk-000000000000").is_empty()
            && !files(&config.data, "chunk-0").is_empty()
    });
    testnet.stop(0);
    files(&config.data, "checkpoint-").iter().for_each(|it| fs::remove_file(it).unwrap());
    let chunk = oldest_object(Path::new(&config.archive.location));
    let kept = testnet.folder.path().join("kept");
    fs::rename(&chunk, &kept).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&chunk).status().unwrap().success());
    let is_linked = || testnet.metric(3, "tidewater_peer_up{peer=\"0\"}") == Some(1.0);
    wait_until("its link is down", || !is_linked());

    let start = std::thread::spawn(move || tidewater_node::Node::start(&config, Hooks::default()));
    std::thread::sleep(std::time::Duration::from_secs(3));
    let was_linked = is_linked();
    let pipe = fs::File::options().read(true).write(true).open(&chunk).unwrap();
    fs::rename(&kept, &chunk).unwrap();
    let _node = start.join().unwrap().unwrap();
    drop(pipe);
    wait_until("the archive's return ends the wait", is_linked);
    assert!(was_linked, "it had no link while its archive hung");
}

#[test]
fn w17_no_restart_gives_up_the_state_while_the_opening_balances_are_spoiled() {
    let mut testnet = Testnet::write_with_small_cuts(1);
    testnet.start_the_rest();
    let config = testnet.configs[0].clone();
    wait_until("it has made a cut", || {
        testnet.pay(0, &testnet.transfer()).is_ok() && files(&config.data, "checkpoint-").len() > 1
    });
    testnet.stop(0);
    fs::write(&config.opening_balances, []).unwrap();
    fs::remove_dir_all(&config.archive.location).unwrap();
    fs::write(&files(&config.data, "chunk-0")[0], []).unwrap();
    testnet.start(0, Hooks::default());
    let patience = async { tokio::time::sleep(std::time::Duration::from_secs(28)).await };
    let ending = testnet.nodes[0].take().unwrap().run_until(patience);
    testnet.start(0, Hooks::default());
    assert!(!matches!(ending, Err(NodeError::Restart)));
    wait_until("it pays", || testnet.pay(0, &testnet.transfer()).is_ok());
}
