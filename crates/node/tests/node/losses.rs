//! Three of four members lose their newest blocks, and the fourth still has them (S11, G15, H11).

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_api::Reason;
use tidewater_client::{Lookup, Validator};
use tidewater_node::{
    Hooks, Node, NodeConfig, NodeError, SignerConfig, accept_loss, accept_loss_and_drop_incomplete,
    accept_loss_without,
};
use tidewater_ordering::Message::{Pong, PongAfterLoss};
use tidewater_protocol::{Now, Transfer, Uptime};
use tidewater_storage::Error::Forked;
use tidewater_validator::{Action, CatchUpMessage, Input, Machine, Message, Status};
use tokio::time::timeout;

use crate::harness::{Testnet, now, wait_until};
use crate::signers::move_signer_out;

const OTHERS: [usize; 3] = [1, 2, 3];

/// Why it does not start. A child that another test is starting holds this process's sockets until its
/// `exec`, so a port that has just been closed can be in use for a moment.
fn refusal_of(config: &NodeConfig) -> Option<NodeError> {
    let ports = [config.peers.listen, config.api.listen, config.admin.listen];
    wait_until("its ports are free", || ports.iter().all(|it| TcpStream::connect(it).is_err()));
    Node::start(config, Hooks::default()).err()
}

pub fn pay(testnet: &Testnet, index: usize) -> Transfer {
    let mut transfer = testnet.transfer();
    wait_until("it is paid", || {
        let outcome = testnet.pay(index, &transfer);
        // A loss block has come since it was signed.
        if matches!(outcome, Err(Reason::DeadlinePassed))
            && testnet.now() > transfer.id().deadline()
            && now() <= transfer.id().deadline()
        {
            transfer = testnet.transfer();
        }
        outcome.is_ok()
    });
    transfer
}

pub fn is_pong(message: &Message) -> bool {
    matches!(message, Message::Ordering(Pong(_) | PongAfterLoss(..)))
}

pub fn has_receipt(testnet: &Testnet, index: usize, transfer: &Transfer) -> bool {
    let found = testnet.ask(index, async |it| it.transfer(transfer.id()).await);
    matches!(found, Ok(Lookup::Settled(..)))
}

/// All are stopped, and only member 0 holds the payment that is returned.
pub fn after_a_loss(testnet: Testnet, lost_blocks: usize) -> (Testnet, Transfer) {
    after_a_loss_of(testnet, 0, lost_blocks)
}

pub fn after_a_loss_of(
    testnet: Testnet,
    lost_handovers: u32,
    lost_blocks: usize,
) -> (Testnet, Transfer) {
    after_a_loss_with(testnet, lost_handovers, 0, lost_blocks)
}

/// Each restart takes the lost branch some rounds further.
fn after_a_loss_with(
    mut testnet: Testnet,
    lost_handovers: u32,
    lost_restarts: usize,
    lost_blocks: usize,
) -> (Testnet, Transfer) {
    let homes = OTHERS.map(|index| testnet.configs[index].data.parent().unwrap().to_owned());
    testnet.start_the_rest();
    pay(&testnet, 0);
    (0..4).for_each(|index| testnet.stop(index));
    for home in &homes {
        let mut copy = Command::new("cp");
        assert!(
            copy.arg("-a").arg(home).arg(home.with_extension("old")).status().unwrap().success()
        );
    }
    // An accepted loss is the shortest way to a handover.
    (1..=lost_handovers).fold(testnet.genesis.hash(), |newest, epoch| {
        testnet.configs.iter().for_each(|it| _ = accept_loss(it, newest).unwrap());
        testnet.start_the_rest();
        let next = testnet.wait_for_handover(0, epoch);
        (0..4).for_each(|index| _ = pay(&testnet, index));
        (0..4).for_each(|index| testnet.stop(index));
        next
    });
    for _ in 0..lost_restarts {
        testnet.start_the_rest();
        pay(&testnet, 0);
        (0..4).for_each(|index| testnet.stop(index));
    }
    testnet.start_the_rest();
    let last = Vec::from_iter((0..lost_blocks).map(|_| pay(&testnet, 0))).pop().unwrap();
    // A stop may drop the newest block's signatures, which only peers could give again.
    pay(&testnet, 0);
    (0..4).for_each(|index| testnet.stop(index));
    for home in &homes {
        fs::rename(home, home.with_extension("lost")).unwrap();
        fs::rename(home.with_extension("old"), home).unwrap();
    }
    (testnet, last)
}

fn of_version_5() -> Testnet {
    Testnet::write(4).in_version(5)
}

fn start_without_member_0(testnet: &mut Testnet) {
    for index in OTHERS {
        let absent = ["validator-0".into()];
        accept_loss_without(&testnet.configs[index], testnet.genesis.hash(), &absent).unwrap();
        testnet.start(index, Hooks::default());
    }
}

pub fn go_on_without_member_0(testnet: &mut Testnet) {
    start_without_member_0(testnet);
    OTHERS.into_iter().for_each(|index| testnet.wait_for_readiness(index, "ready"));
}

#[test]
fn s11_the_member_with_the_furthest_archive_may_start_last() {
    let (mut testnet, archived) = after_a_loss(Testnet::write(4), 5);
    fs::remove_dir_all(&testnet.configs[0].data).unwrap();
    testnet.configs.iter().for_each(|it| _ = accept_loss(it, testnet.genesis.hash()).unwrap());
    OTHERS.into_iter().for_each(|index| testnet.start(index, Hooks::default()));
    testnet.stop(1);
    testnet.start(1, Hooks::default());
    for pause_s in [3, 0] {
        for index in OTHERS {
            testnet.wait_for_readiness(index, "recovering: it waits for validator-0");
        }
        std::thread::sleep(Duration::from_secs(pause_s));
    }
    testnet.start_the_rest();
    testnet.wait_for_handover(1, 1);
    wait_until("all have it", || (0..4).all(|index| has_receipt(&testnet, index, &archived)));
}

#[test]
fn s11_a_member_that_has_forgotten_counts_only_once_it_has_taken_up_its_archive() {
    let mut testnet = Testnet::running(4);
    let (config, backup) = (testnet.configs[0].clone(), testnet.folder.path().join("backup"));
    testnet.stop(0);
    crate::forgetting::copy_folder(&config.data, &backup);
    let (mut testnet, archived) = after_a_loss(testnet, 5);
    fs::remove_dir_all(&config.data).unwrap();
    fs::rename(backup, &config.data).unwrap();
    for index in OTHERS {
        accept_loss(&testnet.configs[index], testnet.genesis.hash()).unwrap();
    }
    (0..4).for_each(|index| testnet.start(index, Hooks::default()));
    testnet.wait_for_readiness(0, crate::forgetting::BEHIND_MARK);
    std::thread::sleep(Duration::from_secs(3));
    testnet.wait_for_readiness(1, "recovering: it waits for validator-0");

    testnet.nodes[0] = None;
    accept_loss(&config, testnet.genesis.hash()).unwrap();
    testnet.start_the_rest();
    wait_until("all have it", || (0..4).all(|index| has_receipt(&testnet, index, &archived)));
}

#[test]
fn s11_a_member_that_is_restored_after_it_has_accepted_the_loss_does_not_count() {
    let mut testnet = Testnet::running(4);
    let (config, backup) = (testnet.configs[0].clone(), testnet.folder.path().join("backup"));
    testnet.stop(0);
    crate::forgetting::copy_folder(&config.data, &backup);
    let (mut testnet, archived) = after_a_loss(testnet, 5);
    testnet.configs.iter().for_each(|it| _ = accept_loss(it, testnet.genesis.hash()).unwrap());
    fs::remove_dir_all(&config.data).unwrap();
    fs::rename(backup, &config.data).unwrap();
    (0..4).for_each(|index| testnet.start(index, Hooks::default()));
    testnet.wait_for_readiness(0, crate::forgetting::BEHIND_MARK);
    std::thread::sleep(Duration::from_secs(3));
    testnet.wait_for_readiness(1, "recovering: it waits for validator-0");

    testnet.nodes[0] = None;
    accept_loss(&config, testnet.genesis.hash()).unwrap();
    testnet.start_the_rest();
    wait_until("all have it", || (0..4).all(|index| has_receipt(&testnet, index, &archived)));
}

#[test]
fn h11_a_member_that_returns_with_abandoned_blocks_stops_only_itself_and_votes_after_a_wipe() {
    for (lost_blocks, new_blocks) in [(60, 1), (1, 30)] {
        let (mut testnet, void) = after_a_loss(Testnet::write(4), lost_blocks);
        go_on_without_member_0(&mut testnet);
        let paid = Vec::from_iter((0..new_blocks).map(|_| pay(&testnet, 1)));
        testnet.start(0, Hooks::default());
        assert!(!has_receipt(&testnet, 0, &void), "it gives a void receipt");
        let patience = async { tokio::time::sleep(Duration::from_secs(60)).await };
        let ending = testnet.nodes[0].take().unwrap().run_until(patience);
        assert!(matches!(ending, Err(NodeError::Storage(Forked(_)))), "{ending:?}");
        pay(&testnet, 1);

        testnet.wipe(0);
        testnet.start_the_rest();
        wait_until("it has the new log", || has_receipt(&testnet, 0, &paid[0]));
        testnet.stop(3);
        pay(&testnet, 0);
    }
}

/// Its epochs have the same numbers and keys as those that the others begin.
#[test]
fn h3_a_member_that_returns_with_lost_handovers_harms_nobody_and_gives_no_void_receipt() {
    for lost_handovers in [1, 2] {
        let (mut testnet, void) = after_a_loss_of(Testnet::write(4), lost_handovers, 60);
        OTHERS.into_iter().for_each(|index| fs::remove_file(testnet.mark_path(index)).unwrap());
        go_on_without_member_0(&mut testnet);
        OTHERS.into_iter().for_each(|index| _ = testnet.wait_for_handover(index, 1));
        testnet.start(0, Hooks::default());
        wait_until("it is left out", || testnet.admin(0, "/ready").1.starts_with("left out"));
        assert!(!has_receipt(&testnet, 0, &void), "it gives a void receipt");
        assert_eq!(crate::harness::get(testnet.configs[0].api.listen, "/v1/handovers").0, 503);
        OTHERS.into_iter().for_each(|index| _ = pay(&testnet, index));
    }
}

#[test]
fn g15_a_later_rebuild_does_not_revive_abandoned_blocks_that_turn_up_in_the_archives() {
    let (mut testnet, void) = after_a_loss(Testnet::write(4), 60);
    go_on_without_member_0(&mut testnet);
    OTHERS.into_iter().for_each(|index| _ = testnet.wait_for_handover(index, 1));
    let paid = pay(&testnet, 1);
    crate::rebuilding::stop_and_wipe_all(&mut testnet);
    for index in OTHERS {
        let (home, mut copy) = (testnet.configs[index].data.parent().unwrap(), Command::new("cp"));
        copy.arg("-r").arg(home.with_extension("lost").join("archive")).arg(home);
        assert!(copy.status().unwrap().success());
        testnet.start(index, Hooks::default());
    }
    pay(&testnet, 1);
    assert!(has_receipt(&testnet, 1, &paid) && !has_receipt(&testnet, 1, &void));
}

#[test]
fn h11_before_version_6_a_member_stays_left_out_through_wipes_and_gives_no_void_receipt() {
    let (mut testnet, void) = after_a_loss(of_version_5(), 60);
    go_on_without_member_0(&mut testnet);
    testnet.start(0, Hooks::default());
    assert!(!has_receipt(&testnet, 0, &void) && testnet.pay(0, &void).is_err());
    assert!(testnet.admin(0, "/ready").1.starts_with("left out"));
    for (restarted, is_wiped) in [(1, false), (2, true)] {
        testnet.stop(restarted);
        if is_wiped {
            fs::remove_dir_all(&testnet.configs[restarted].data).unwrap();
        }
        testnet.start(restarted, Hooks::default());
        OTHERS.into_iter().for_each(|index| _ = pay(&testnet, index));
        wait_until("it is left out", || testnet.admin(0, "/ready").1.starts_with("left out"));
    }
}

#[test]
fn h11_a_member_whose_record_of_the_loss_is_damaged_starts_and_still_leaves_the_other_out() {
    let (mut testnet, _) = after_a_loss(of_version_5(), 5);
    go_on_without_member_0(&mut testnet);
    testnet.stop(1);
    fs::write(testnet.configs[1].data.join("accepted-loss"), "z").unwrap();
    (0..2).for_each(|index| testnet.start(index, Hooks::default()));
    pay(&testnet, 1);
    wait_until("it is left out", || testnet.admin(0, "/ready").1.starts_with("left out"));
}

/// Returns what puts the folder back as it is now.
pub fn back_up(folder: &Path) -> impl FnOnce() + use<> {
    let (folder, image) = (folder.to_owned(), folder.with_extension("image"));
    assert!(Command::new("cp").arg("-a").args([&folder, &image]).status().unwrap().success());
    move || fs::remove_dir_all(&folder).and_then(|()| fs::rename(image, folder)).unwrap()
}

fn restore_from_before_the_loss(with_archive: bool, is_signer_away: bool) {
    let (mut testnet, void) = after_a_loss(of_version_5(), 60);
    let config = testnet.configs[1].clone();
    let restore = back_up(if with_archive { config.data.parent().unwrap() } else { &config.data });
    go_on_without_member_0(&mut testnet);
    pay(&testnet, 1);
    OTHERS.into_iter().for_each(|index| testnet.stop(index));
    restore();
    if is_signer_away {
        let port = tidewater_testkit::claim_ports(1).unwrap().next().unwrap();
        testnet.configs[1].signer = Some(SignerConfig::Address(format!("127.0.0.1:{port}")));
    }
    (0..2).for_each(|index| testnet.start(index, Hooks::default()));
    wait_until("they are linked", || {
        testnet.metric(1, "tidewater_peer_up{peer=\"0\"}") == Some(1.0)
    });
    for _ in 0..if with_archive && is_signer_away { 50 } else { 4 } {
        std::thread::sleep(Duration::from_secs(1));
        assert!(!has_receipt(&testnet, 1, &void), "it has taken the abandoned blocks");
    }
    if is_signer_away {
        (testnet.nodes[1], testnet.configs[1]) = (None, config);
        testnet.start(1, Hooks::default());
    }
    (2..4).for_each(|index| testnet.start(index, Hooks::default()));
    OTHERS.into_iter().for_each(|index| _ = pay(&testnet, index));
}

#[test]
fn h11_a_member_that_is_restored_from_before_the_loss_still_leaves_the_other_out() {
    restore_from_before_the_loss(true, false);
}

#[test]
fn h11_a_restored_member_that_starts_before_its_signer_leaves_the_other_out() {
    restore_from_before_the_loss(false, true);
}

#[test]
fn h11_a_restored_member_leaves_the_other_out_with_neither_its_signer_nor_its_archive() {
    restore_from_before_the_loss(true, true);
}

/// A process does the next start by itself.
fn wait_for_restart(testnet: &mut Testnet, index: usize) {
    let patience = async { tokio::time::sleep(Duration::from_secs(60)).await };
    let ending = testnet.nodes[index].take().unwrap().run_until(patience);
    assert!(matches!(ending, Err(NodeError::Restart)), "{ending:?}");
}

/// What [`after_a_loss`] has taken from a member.
pub fn find_again(testnet: &Testnet, index: usize, part: &str) {
    let home = testnet.configs[index].data.parent().unwrap();
    _ = fs::remove_dir_all(home.join(part));
    fs::rename(home.with_extension("lost").join(part), home.join(part)).unwrap();
}

#[test]
fn h12_no_backup_of_a_folder_or_an_archive_brings_undone_blocks_back() {
    let (mut testnet, _) = after_a_loss(of_version_5(), 5);
    go_on_without_member_0(&mut testnet);
    pay(&testnet, 1);
    for (index, part) in [(1, "data"), (2, "archive")] {
        testnet.stop(index);
        fs::remove_dir_all(&testnet.configs[index].data).unwrap();
        find_again(&testnet, index, part);
        for _ in 0..2 {
            let refusal = refusal_of(&testnet.configs[index]);
            assert!(matches!(refusal, Some(NodeError::HoldsUndoneBlocks)), "{part}: {refusal:?}");
        }
    }
}

/// The folder has the record of the loss before it first sees the backup. It gets that from its signer,
/// or from the backup itself, into which the validator has put it while it ran.
#[test]
fn h12_an_archive_that_turns_up_late_brings_no_undone_blocks_back() {
    for has_run_with_it in [false, true] {
        let (mut testnet, void) = after_a_loss(of_version_5(), 60);
        go_on_without_member_0(&mut testnet);
        let (paid, config) = (pay(&testnet, 2), testnet.configs[1].clone());
        OTHERS.into_iter().for_each(|index| testnet.stop(index));
        if has_run_with_it {
            find_again(&testnet, 1, "archive");
            testnet.start(1, Hooks::default());
            let record = crate::rebuilding::in_archive(&testnet, 1, "accepted-loss");
            wait_until("it has archived its record", || record.exists());
            testnet.stop(1);
            fs::remove_dir_all(&config.data).unwrap();
        } else {
            testnet.wipe(1);
            testnet.start(1, Hooks::default());
            testnet.nodes[1] = None;
            find_again(&testnet, 1, "archive");
        }
        OTHERS.into_iter().for_each(|index| testnet.start(index, Hooks::default()));
        wait_until("it has the new log", || {
            let holder = OTHERS.into_iter().find(|&it| has_receipt(&testnet, it, &void));
            assert_eq!(holder, None, "it gives a void receipt");
            has_receipt(&testnet, 1, &paid)
        });
        pay(&testnet, 1);
    }
}

#[test]
fn h12_a_backup_gives_no_void_receipts_if_its_signer_is_away_or_has_a_damaged_record() {
    let (mut testnet, void) = after_a_loss(of_version_5(), 5);
    go_on_without_member_0(&mut testnet);
    testnet.stop(1);
    let config = testnet.configs[1].clone();
    fs::write(testnet.mark_path(1).with_extension("left-out"), [0; 8192]).unwrap();
    find_again(&testnet, 1, "data");
    let refusal = refusal_of(&config);
    assert!(matches!(refusal, Some(NodeError::HoldsUndoneBlocks)), "{refusal:?}");

    find_again(&testnet, 1, "archive");
    let _away = move_signer_out(&mut testnet, 1);
    (0..2).for_each(|index| testnet.start(index, Hooks::default()));
    wait_until("they are linked", || {
        (2..4).all(|it| {
            testnet.metric(1, &format!("tidewater_peer_up{{peer=\"{it}\"}}")) == Some(1.0)
        })
    });
    let api = config.api.listen;
    wait_until("it knows that it is cut off", || {
        crate::harness::get(api, "/v1/handovers").0 == 503
    });
    assert!(!has_receipt(&testnet, 1, &void), "it gives a void receipt");
}

#[test]
fn h12_an_archive_with_another_members_record_of_the_loss_is_no_backup_from_before_it() {
    let (mut testnet, _) = after_a_loss(of_version_5(), 5);
    go_on_without_member_0(&mut testnet);
    pay(&testnet, 1);
    testnet.stop(1);
    let [own, other] = [1, 2].map(|index| {
        let inside = fs::read_dir(&testnet.configs[index].archive.location).unwrap().flatten();
        inside.map(|it| it.path().join("accepted-loss")).find(|it| it.exists()).unwrap()
    });
    fs::copy(other, own).unwrap();
    fs::remove_dir_all(&testnet.configs[1].data).unwrap();
    testnet.start(1, Hooks::default());
    pay(&testnet, 1);
}

#[test]
fn h12_a_backup_from_just_before_a_second_acceptance_starts() {
    let (mut testnet, _) = after_a_loss(of_version_5(), 5);
    go_on_without_member_0(&mut testnet);
    pay(&testnet, 1);
    OTHERS.into_iter().for_each(|index| testnet.stop(index));
    let restore = back_up(&testnet.configs[1].data);
    go_on_without_member_0(&mut testnet);
    testnet.stop(1);
    restore();
    let refusal = refusal_of(&testnet.configs[1]);
    assert!(refusal.is_none(), "{refusal:?}");
}

#[test]
fn h12_undone_blocks_stay_out_although_every_record_of_the_loss_is_gone() {
    let (mut testnet, _) = after_a_loss(of_version_5(), 5);
    go_on_without_member_0(&mut testnet);
    testnet.stop(1);
    fs::write(testnet.mark_path(1).with_extension("left-out"), [0; 8192]).unwrap();
    ["data", "archive"].into_iter().for_each(|part| find_again(&testnet, 1, part));
    let refusal = refusal_of(&testnet.configs[1]);
    assert!(matches!(refusal, Some(NodeError::DamagedLossRecord)), "{refusal:?}");
}

#[test]
fn h12_an_archive_from_between_two_losses_is_refused_although_its_record_is_unreadable() {
    let (mut testnet, _) = after_a_loss(of_version_5(), 5);
    go_on_without_member_0(&mut testnet);
    OTHERS.into_iter().for_each(|index| testnet.stop(index));
    let restores = OTHERS.map(|index| back_up(testnet.configs[index].data.parent().unwrap()));
    OTHERS.into_iter().for_each(|index| testnet.start(index, Hooks::default()));
    (0..5).for_each(|_| _ = pay(&testnet, 1));
    OTHERS.into_iter().for_each(|index| testnet.stop(index));
    let (config, between) = (testnet.configs[1].clone(), testnet.folder.path().join("between"));
    fs::rename(&config.archive.location, &between).unwrap();
    restores.into_iter().for_each(|restore| restore());
    go_on_without_member_0(&mut testnet);
    testnet.stop(1);

    let mut records =
        fs::read_dir(&between).unwrap().map(|it| it.unwrap().path().join("accepted-loss"));
    fs::write(records.find(|it| it.exists()).unwrap(), "z").unwrap();
    fs::remove_dir_all(&config.data).unwrap();
    fs::remove_dir_all(&config.archive.location).unwrap();
    fs::rename(between, &config.archive.location).unwrap();
    let refusal = refusal_of(&config);
    assert!(matches!(refusal, Some(NodeError::HoldsUndoneBlocks)), "{refusal:?}");
}

/// Members 1 to 3 run. [`find_again`] gives their parts from between the losses, which hold undone blocks.
fn after_two_losses() -> Testnet {
    let (mut testnet, _) = after_a_loss(of_version_5(), 5);
    go_on_without_member_0(&mut testnet);
    pay(&testnet, 1);
    OTHERS.into_iter().for_each(|index| testnet.stop(index));
    let homes = OTHERS.map(|index| testnet.configs[index].data.parent().unwrap().to_owned());
    let restores = homes.each_ref().map(|home| back_up(home));
    OTHERS.into_iter().for_each(|index| testnet.start(index, Hooks::default()));
    (0..5).for_each(|_| OTHERS.into_iter().for_each(|index| _ = pay(&testnet, index)));
    OTHERS.into_iter().for_each(|index| testnet.stop(index));
    for (home, restore) in homes.iter().zip(restores) {
        fs::remove_dir_all(home.with_extension("lost")).unwrap();
        fs::rename(home, home.with_extension("lost")).unwrap();
        fs::create_dir(home).unwrap();
        restore();
    }
    go_on_without_member_0(&mut testnet);
    testnet
}

/// Member 1 is left with nothing but a copy of member 2's archive, with that member's record.
fn rebuild_from_member_2(testnet: &Testnet) -> Option<NodeError> {
    let [own, other] = [1, 2].map(|index| {
        let inside = fs::read_dir(&testnet.configs[index].archive.location).unwrap().flatten();
        inside.map(|it| it.path()).find(|it| it.join("accepted-loss").exists()).unwrap()
    });
    [&own, &testnet.configs[1].data].into_iter().for_each(|it| fs::remove_dir_all(it).unwrap());
    assert!(Command::new("cp").arg("-a").args([other, own]).status().unwrap().success());
    refusal_of(&testnet.configs[1])
}

#[test]
fn h12_after_two_losses_another_members_archive_serves_only_if_it_is_from_after_both() {
    let mut testnet = after_two_losses();
    pay(&testnet, 2);
    pay(&testnet, 2);
    OTHERS.into_iter().for_each(|index| testnet.stop(index));
    let refusal = rebuild_from_member_2(&testnet);
    assert!(refusal.is_none(), "{refusal:?}");
    find_again(&testnet, 2, "archive");
    let refusal = rebuild_from_member_2(&testnet);
    assert!(matches!(refusal, Some(NodeError::HoldsUndoneBlocks)), "{refusal:?}");
}

#[test]
fn h12_a_folder_from_between_two_losses_is_refused_after_a_third_acceptance_and_if_damaged() {
    let mut testnet = after_two_losses();
    (0..40).for_each(|_| _ = pay(&testnet, 1));
    OTHERS.into_iter().for_each(|index| testnet.stop(index));
    accept_loss(&testnet.configs[1], testnet.genesis.hash()).unwrap();
    find_again(&testnet, 1, "data");
    for _ in 0..2 {
        let refusal = refusal_of(&testnet.configs[1]);
        assert!(matches!(refusal, Some(NodeError::HoldsUndoneBlocks)), "{refusal:?}");
        fs::write(testnet.configs[1].data.join("accepted-loss"), "z").unwrap();
    }
}

#[test]
fn h12_undone_blocks_stay_out_although_only_an_earlier_loss_has_a_record() {
    let mut testnet = after_two_losses();
    testnet.stop(1);
    fs::write(testnet.mark_path(1).with_extension("left-out"), [0; 8192]).unwrap();
    ["data", "archive"].into_iter().for_each(|part| find_again(&testnet, 1, part));
    let refusal = refusal_of(&testnet.configs[1]);
    assert!(matches!(refusal, Some(NodeError::DamagedLossRecord)), "{refusal:?}");
}

#[test]
fn h12_a_current_folder_starts_once_the_signers_damaged_record_is_deleted() {
    let (mut testnet, void) = after_a_loss(of_version_5(), 5);
    go_on_without_member_0(&mut testnet);
    testnet.stop(1);
    let record = testnet.mark_path(1).with_extension("left-out");
    fs::write(&record, [0; 8192]).unwrap();
    let refusal = refusal_of(&testnet.configs[1]);
    assert!(matches!(refusal, Some(NodeError::DamagedLossRecord)), "{refusal:?}");
    fs::remove_file(record).unwrap();
    (0..2).for_each(|index| testnet.start(index, Hooks::default()));
    pay(&testnet, 1);
    assert!(!has_receipt(&testnet, 1, &void));
}

/// Before version 6 no handover follows the loss, and nothing on that machine tells of it.
#[test]
fn h11_a_member_that_never_accepted_the_loss_gives_no_void_receipt_from_an_undone_archive() {
    undone_archive_gives_no_void_receipt(0);
}

/// Its certificates then outrank those of the true branch, so it can stand in an election.
#[test]
fn s11_no_void_receipt_comes_from_an_undone_branch_that_has_a_later_round() {
    undone_archive_gives_no_void_receipt(3);
}

fn undone_archive_gives_no_void_receipt(lost_restarts: usize) {
    for new_blocks in [1, 150] {
        let (mut testnet, void) = after_a_loss_with(of_version_5(), 0, lost_restarts, 30);
        let home = testnet.configs[0].data.parent().unwrap().to_owned();
        fs::create_dir(home.with_extension("lost")).unwrap();
        fs::rename(home.join("archive"), home.with_extension("lost").join("archive")).unwrap();
        fs::remove_dir_all(home.join("data")).unwrap();
        testnet.give_up_mark(0);
        testnet.configs.iter().for_each(|it| _ = accept_loss(it, testnet.genesis.hash()).unwrap());
        testnet.start_the_rest();
        (0..new_blocks).for_each(|_| _ = pay(&testnet, 1));
        testnet.stop(0);
        fs::remove_file(testnet.mark_path(0).with_extension("left-out")).unwrap();
        fs::remove_dir_all(home.join("data")).unwrap();
        find_again(&testnet, 0, "archive");
        testnet.start(0, Hooks::default());
        for _ in 0..3 {
            assert!(!has_receipt(&testnet, 0, &void), "a void receipt, {new_blocks} blocks on");
        }
        // The others go on, whatever it has shown them.
        let transfer = testnet.transfer();
        let submit = async |it: &Validator| {
            timeout(Duration::from_secs(30), it.submit(std::slice::from_ref(&transfer)))
                .await
                .is_ok()
        };
        assert!(testnet.ask(1, submit), "they stand still, {new_blocks} blocks on");
        wait_until("all have it", || OTHERS.iter().all(|&it| has_receipt(&testnet, it, &transfer)));
    }
}

#[test]
fn h12_a_lost_mark_does_not_bring_back_a_loss_whose_epoch_has_ended() {
    let (mut testnet, _) = after_a_loss(Testnet::write(4), 1);
    go_on_without_member_0(&mut testnet);
    OTHERS.into_iter().for_each(|index| _ = testnet.wait_for_handover(index, 1));
    pay(&testnet, 1);
    testnet.stop(1);
    // As in a folder that was begun after that epoch.
    fs::remove_file(testnet.configs[1].data.join("accepted-loss")).unwrap();
    fs::remove_file(testnet.mark_path(1)).unwrap();
    let refusal = refusal_of(&testnet.configs[1]);
    assert!(refusal.is_none(), "{refusal:?}");
}

#[test]
fn h12_a_further_backup_that_turns_up_in_time_is_kept() {
    let (mut testnet, saved) = after_a_loss(of_version_5(), 5);
    accept_loss(&testnet.configs[1], testnet.genesis.hash()).unwrap();
    find_again(&testnet, 1, "data");
    go_on_without_member_0(&mut testnet);
    wait_until("all have it", || OTHERS.iter().all(|&it| has_receipt(&testnet, it, &saved)));
}

#[test]
fn h12_without_a_loss_a_member_that_starts_before_its_signer_serves_its_clients() {
    let mut testnet = of_version_5();
    let start_signer = move_signer_out(&mut testnet, 3);
    (0..4).for_each(|index| testnet.start(index, Hooks::default()));
    pay(&testnet, 3);
    let _signer = start_signer();
    testnet.start_the_rest();
    wait_until("it has a turn", || testnet.ask_for_turn(3).0 == 200);
    testnet.stop(0);
    pay(&testnet, 3);
}

#[test]
fn h12_a_backup_from_before_a_drop_shows_nothing_while_its_signer_is_away() {
    let mut testnet = of_version_5();
    testnet.start_the_rest();
    lose_the_others_during_catch_up(&mut testnet, is_pong);
    let restore = back_up(testnet.configs[0].data.parent().unwrap());
    for config in &testnet.configs {
        accept_loss_and_drop_incomplete(config, testnet.genesis.hash(), &[], true).unwrap();
    }
    testnet.start_the_rest();
    testnet.stop(0);
    restore();
    let start_signer = move_signer_out(&mut testnet, 0);
    testnet.start(0, Hooks::default());
    wait_until("they are linked", || {
        testnet.metric(0, "tidewater_peer_up{peer=\"1\"}") == Some(1.0)
    });
    std::thread::sleep(Duration::from_secs(3));
    let metrics = testnet.admin(0, "/metrics").1;
    let is_of_blocks = |it: &&str| it.contains("sent") && it.contains("\"ordering\"");
    assert_eq!(metrics.lines().find(is_of_blocks), None, "it has shown its certificates");

    let _signer = start_signer();
    wait_for_restart(&mut testnet, 0);
    let refusal = refusal_of(&testnet.configs[0]);
    assert!(matches!(refusal, Some(NodeError::HoldsDroppedBlocks)));
}

#[test]
fn h11_a_member_that_is_restored_to_an_earlier_epoch_takes_no_lost_handover() {
    let mut testnet = Testnet::running(4);
    (0..4).for_each(|index| testnet.stop(index));
    let home =
        |testnet: &Testnet, index: usize| testnet.configs[index].data.parent().unwrap().to_owned();
    let first = testnet.folder.path().join("first");
    crate::forgetting::copy_folder(&testnet.configs[1].data, &first);
    let hand_over = |testnet: &mut Testnet, newest, epoch| {
        testnet.configs.iter().for_each(|it| _ = accept_loss(it, newest).unwrap());
        testnet.start_the_rest();
        let next = [0, 1, 2, 3].map(|index| testnet.wait_for_handover(index, epoch))[0];
        (0..4).for_each(|index| _ = pay(testnet, index));
        (0..4).for_each(|index| testnet.stop(index));
        next
    };
    let genesis = testnet.genesis.hash();
    let kept = hand_over(&mut testnet, genesis, 1);
    let restore = back_up(&home(&testnet, 1));
    hand_over(&mut testnet, kept, 2);
    restore();
    fs::remove_file(testnet.mark_path(1)).unwrap();
    accept_loss_without(&testnet.configs[1], kept, &["validator-0".into()]).unwrap();
    testnet.wipe(1);
    fs::rename(first, &testnet.configs[1].data).unwrap();
    (0..2).for_each(|index| testnet.start(index, Hooks::default()));
    let has_handover =
        |epoch: u32| testnet.configs[1].data.join(format!("handover-{epoch:010}")).exists();
    wait_until("it has been greeted", || has_handover(1));
    std::thread::sleep(Duration::from_secs(2));
    assert!(!has_handover(2), "it has taken the lost handover");
}

#[test]
fn h11_the_holder_of_a_lost_handover_harms_nobody_if_it_returns_before_the_new_epoch() {
    let (mut testnet, void) = after_a_loss_of(Testnet::write(4), 1, 5);
    OTHERS.into_iter().for_each(|index| fs::remove_file(testnet.mark_path(index)).unwrap());
    testnet.start(0, Hooks::default());
    let lost = testnet.wait_for_handover(0, 1);
    for index in OTHERS {
        let absent = ["validator-0".into()];
        accept_loss_without(&testnet.configs[index], testnet.genesis.hash(), &absent).unwrap();
        testnet.start(index, Hooks::default());
        std::thread::sleep(Duration::from_secs(1));
    }
    for index in OTHERS {
        assert_ne!(testnet.wait_for_handover(index, 1), lost, "it has taken the lost handover");
        pay(&testnet, index);
        assert!(!has_receipt(&testnet, index, &void));
    }
}

/// It stands still while the test keeps the lock, and so sees no link go down.
struct Pausable(Box<dyn Machine>, Arc<Mutex<()>>);

impl Machine for Pausable {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        drop(self.1.lock());
        self.0.handle(now, input, actions);
    }

    fn next_wake(&self) -> Uptime {
        self.0.next_wake()
    }

    fn status(&self) -> Status {
        self.0.status()
    }
}

#[test]
fn h11_a_member_that_is_left_out_notices_although_it_saw_no_link_go_down() {
    let (mut testnet, pause) = (of_version_5(), Arc::new(Mutex::new(())));
    let lock = pause.clone();
    let machine = Box::new(move |honest, _: &_, _| Box::new(Pausable(honest, lock.clone())) as _);
    testnet.start(0, Hooks { machine, ..Hooks::default() });
    testnet.start_the_rest();
    let void = pay(&testnet, 0);
    let paused = pause.lock();
    std::thread::sleep(Duration::from_secs(1));
    for index in OTHERS {
        testnet.nodes[index] = None;
        testnet.wipe(index);
    }
    go_on_without_member_0(&mut testnet);
    wait_until("its links are up again", || {
        OTHERS.iter().all(|&it| testnet.metric(it, "tidewater_peer_up{peer=\"0\"}") == Some(1.0))
    });
    // What they said before the pause is still queued, and must not pass for new.
    std::thread::sleep(Duration::from_secs(6));
    drop(paused);
    wait_until("it is left out", || testnet.admin(0, "/ready").1.starts_with("left out"));
    for _ in 0..20 {
        assert!(!has_receipt(&testnet, 0, &void), "it gives a void receipt");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_loss_is_accepted_only_without_other_members_and_only_if_a_quorum_is_left() {
    let testnet = Testnet::write(4);
    for (names, reason) in [
        (&["nobody"][..], "no other member"),
        (&["validator-0"], "no other member"),
        (&["validator-1", "validator-2"], "a quorum of 3"),
    ] {
        let names = Vec::from_iter(names.iter().map(ToString::to_string));
        let refusal = accept_loss_without(&testnet.configs[0], testnet.genesis.hash(), &names);
        assert!(refusal.unwrap_err().to_string().contains(reason));
    }
}

/// As if it died as soon as it had sent the chosen messages.
struct SendsOnly(Box<dyn Machine>, fn(&Message) -> bool);

impl Machine for SendsOnly {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        self.0.handle(now, input, actions);
        actions.retain(|action| match action {
            Action::Send { message, .. } => self.1(message),
            _ => true,
        });
    }

    fn next_wake(&self) -> Uptime {
        self.0.next_wake()
    }

    fn status(&self) -> Status {
        self.0.status()
    }
}

fn go_on_without_a_member_that_dies(has_sent: fn(&Message) -> bool) {
    let (mut testnet, _) = after_a_loss(Testnet::write(4), 5);
    let machine = Box::new(move |honest, _: &_, _| Box::new(SendsOnly(honest, has_sent)) as _);
    testnet.start(0, Hooks { machine, ..Hooks::default() });
    for index in OTHERS {
        accept_loss(&testnet.configs[index], testnet.genesis.hash()).unwrap();
    }
    OTHERS.into_iter().for_each(|index| testnet.start(index, Hooks::default()));
    wait_until("it has answered all", || {
        OTHERS.iter().all(|&it| testnet.admin(it, "/ready").1.contains("known to validator-0"))
    });
    // Time to sign and to store all that they would.
    std::thread::sleep(Duration::from_secs(5));
    testnet.stop(1);
    testnet.nodes.iter_mut().for_each(|node| *node = None);
    start_without_member_0(&mut testnet);
    // They must first wait for member 0's lease to end (S11).
    std::thread::sleep(Duration::from_secs(9));
    std::thread::sleep(Duration::from_secs(10));
    assert_eq!(testnet.admin(1, "/ready").0, 200, "the network stands still");
    pay(&testnet, 1);
}

#[test]
fn s11_the_members_can_go_on_without_one_that_dies_before_its_blocks_are_fetched() {
    go_on_without_a_member_that_dies(is_pong);
}

#[test]
fn s11_the_members_can_go_on_without_one_that_dies_before_its_batches_are_fetched() {
    go_on_without_a_member_that_dies(|it| !matches!(it, Message::Dissemination(_)));
}

/// As if it was catching up, and had got only the chosen messages so far.
pub struct HearsOnly(pub Box<dyn Machine>, pub fn(&Message) -> bool);

impl Machine for HearsOnly {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        if !matches!(&input, Input::Message { message, .. } if !self.1(message)) {
            self.0.handle(now, input, actions);
        }
    }

    fn next_wake(&self) -> Uptime {
        self.0.next_wake()
    }

    fn status(&self) -> Status {
        self.0.status()
    }
}

/// All are stopped afterwards. Member 0 knows of the payment that is returned, and nobody has it.
fn lose_the_others_during_catch_up(
    testnet: &mut Testnet,
    has_heard: fn(&Message) -> bool,
) -> Transfer {
    testnet.stop(0);
    let void = Vec::from_iter((0..5).map(|_| pay(testnet, 1))).pop().unwrap();
    let (mark, genesis) = (fs::read(testnet.mark_path(0)).unwrap(), testnet.genesis.hash());
    let machine = Box::new(move |honest, _: &_, _| Box::new(HearsOnly(honest, has_heard)) as _);
    testnet.start(0, Hooks { machine, ..Hooks::default() });
    wait_until("it has signed", || fs::read(testnet.mark_path(0)).unwrap() != mark);
    if has_heard(&Message::CatchUp(CatchUpMessage::Reply(Vec::new()))) {
        let height = testnet.pay(1, &void).unwrap().results.statement.height.0 as f64;
        wait_until("it has the blocks", || {
            testnet.metric(0, "tidewater_committed_height") >= Some(height)
        });
    }
    for index in OTHERS {
        testnet.nodes[index] = None;
        testnet.wipe(index);
        accept_loss(&testnet.configs[index], genesis).unwrap();
    }
    testnet.stop(0);
    (0..4).for_each(|index| testnet.start(index, Hooks::default()));
    wait_until("it says why", || testnet.admin(1, "/ready").1.contains("blocks that are known to"));

    (0..4).for_each(|index| testnet.stop(index));
    void
}

/// In version 5 the epoch goes on, so what was dropped would do harm if it came back.
fn go_on_from_a_member_that_was_catching_up(has_heard: fn(&Message) -> bool) {
    let mut testnet = of_version_5();
    testnet.start_the_rest();
    let held = pay(&testnet, 0);
    pay(&testnet, 0);
    let (void, genesis) =
        (lose_the_others_during_catch_up(&mut testnet, has_heard), testnet.genesis.hash());
    let restore = back_up(&testnet.configs[0].data);
    for config in &testnet.configs {
        accept_loss_and_drop_incomplete(config, genesis, &[], true).unwrap();
    }
    testnet.start_the_rest();
    let paid = pay(&testnet, 1);
    crate::rebuilding::stop_and_wipe_all(&mut testnet);
    testnet.start_the_rest();
    for index in 0..4 {
        wait_until("it has both", || {
            [&held, &paid].iter().all(|it| has_receipt(&testnet, index, it))
        });
        assert!(!has_receipt(&testnet, index, &void));
    }
    testnet.stop(0);
    restore();
    let refusal = refusal_of(&testnet.configs[0]);
    assert!(matches!(refusal, Some(NodeError::HoldsDroppedBlocks)), "it would spread them again");
}

#[test]
fn s11_the_members_can_give_up_certificates_whose_blocks_nobody_has() {
    go_on_from_a_member_that_was_catching_up(is_pong);
}

#[test]
fn s11_the_members_can_give_up_blocks_whose_batches_nobody_has() {
    go_on_from_a_member_that_was_catching_up(|it| !matches!(it, Message::Dissemination(_)));
}

/// Member 0 gets one payment's batch at once, and its block later, under one proof with the next's.
fn keep_the_start_of_an_incomplete_commit(
    mut testnet: Testnet,
    earlier_payments: usize,
    remaining: usize,
) {
    testnet.start_the_rest();
    testnet.stop(0);
    let is_batch: fn(&Message) -> bool = |it| matches!(it, Message::Dissemination(_));
    let machine = Box::new(move |honest, _: &_, _| Box::new(HearsOnly(honest, is_batch)) as _);
    testnet.start(0, Hooks { machine, ..Hooks::default() });
    wait_until("all have reached it", || {
        OTHERS.iter().all(|&it| testnet.metric(it, "tidewater_peer_up{peer=\"0\"}") == Some(1.0))
            && (1..4).all(|it| {
                testnet.metric(0, &format!("tidewater_peer_up{{peer=\"{it}\"}}")) == Some(1.0)
            })
    });
    (0..earlier_payments).for_each(|_| _ = pay(&testnet, 1));
    let held = pay(&testnet, 1);
    wait_until("it has stored the batch", || {
        let files = fs::read_dir(&testnet.configs[0].data).unwrap().flatten();
        let mut files = files.filter_map(|it| fs::read(it.path()).ok());
        files.any(|it| it.windows(64).any(|it| it == held.signature()))
    });
    let block = testnet.pay(1, &held).unwrap().results.statement.results.block;
    lose_the_others_during_catch_up(&mut testnet, |it| {
        !matches!(it, Message::Dissemination(_)) && is_no_offer(it)
    });
    let absent = Vec::from_iter((remaining..4).map(|it| format!("validator-{it}")));
    let drop_all = |testnet: &Testnet| {
        let drop = |it| accept_loss_and_drop_incomplete(it, testnet.genesis.hash(), &absent, false);
        Vec::from_iter(testnet.configs[..remaining].iter().filter_map(|it| drop(it).err()))
    };
    let mut refusals = drop_all(&testnet);
    // They were stopped at once, so they have seldom had the second that the proof takes.
    if matches!(refusals[..], [NodeError::WouldUndoHeld(..)]) {
        // Nobody is a witness during a recovery.
        testnet.configs.iter_mut().for_each(|it| it.is_alone = true);
        (0..remaining).for_each(|index| testnet.start(index, never_joining()));
        testnet.configs.iter_mut().for_each(|it| it.is_alone = false);
        wait_until("all have it", || {
            (0..remaining).all(|index| has_receipt(&testnet, index, &held))
        });
        std::thread::sleep(Duration::from_secs(5));
        (0..remaining).for_each(|index| testnet.stop(index));
        refusals = drop_all(&testnet);
    }
    assert!(refusals.is_empty(), "{refusals:?}");
    for is_rebuilt in [false, true] {
        if is_rebuilt && remaining < 4 {
            return;
        } else if is_rebuilt {
            crate::rebuilding::stop_and_wipe_all(&mut testnet);
        }
        (0..remaining).for_each(|index| testnet.start(index, never_joining()));
        (0..remaining).for_each(|index| testnet.wait_for_readiness(index, "ready"));
        pay(&testnet, 0);
        for index in 0..remaining {
            wait_until("it has a receipt", || {
                let found = testnet.ask(index, async |it| it.transfer(held.id()).await);
                let Ok(Lookup::Settled(_, receipt)) = found else { return false };
                // Its batch is still in force, so it may be paid anew, in another block.
                assert_eq!(receipt.results.statement.results.block, block, "it has been undone");
                true
            });
        }
    }
}

fn is_no_offer(message: &Message) -> bool {
    !matches!(message, Message::History(tidewater_validator::HistoryMessage::Reply(_)))
}

/// A member that stands still for 4 s joins whatever the lead. That would give it what it is to lack.
fn never_joining() -> Hooks {
    let machine = Box::new(|honest, _: &_, _| Box::new(HearsOnly(honest, is_no_offer)) as _);
    Hooks { machine, ..Hooks::default() }
}

#[test]
fn s12_no_payment_that_a_member_holds_in_full_goes_with_an_incomplete_commit() {
    keep_the_start_of_an_incomplete_commit(Testnet::write(4), 0, 4);
}

/// The proof then needs the vote of the member that holds the blocks.
#[test]
fn s12_no_payment_held_in_full_is_dropped_if_another_member_is_left_out() {
    keep_the_start_of_an_incomplete_commit(Testnet::write(4), 0, 3);
}

/// In version 5 the epoch goes on, so a checkpoint must not bring the dropped blocks back.
#[test]
fn s12_no_payment_held_in_full_is_dropped_after_a_checkpoint_inside_that_commit() {
    let mut testnet = Testnet::write_with_small_cuts(4).in_version(5);
    testnet.configs[0].archive.history_per_checkpoint = std::num::NonZeroU64::MIN;
    keep_the_start_of_an_incomplete_commit(testnet, 3, 4);
}

/// A stopped member that has dropped blocks, and what restores its data folder from before that.
fn after_a_drop() -> (Testnet, impl FnOnce()) {
    let mut testnet = of_version_5();
    testnet.start_the_rest();
    (0..4).for_each(|index| testnet.stop(index));
    let restore = back_up(&testnet.configs[0].data);
    accept_loss_and_drop_incomplete(&testnet.configs[0], testnet.genesis.hash(), &[], true)
        .unwrap();
    (testnet, restore)
}

#[test]
fn s11_a_backup_from_before_a_drop_is_refused_after_another_acceptance_too() {
    let (testnet, restore) = after_a_drop();
    accept_loss(&testnet.configs[0], testnet.genesis.hash()).unwrap();
    restore();
    let refusal = refusal_of(&testnet.configs[0]);
    assert!(matches!(refusal, Some(NodeError::HoldsDroppedBlocks)));
}

#[test]
fn s11_no_acceptance_on_an_emptied_folder_or_a_backup_from_before_a_drop_lets_that_start() {
    let (testnet, restore) = after_a_drop();
    let (config, genesis) = (&testnet.configs[0], testnet.genesis.hash());
    fs::remove_dir_all(&config.data).unwrap();
    accept_loss(config, genesis).unwrap();
    restore();
    for refusal in [refusal_of(config), accept_loss(config, genesis).err()] {
        assert!(matches!(refusal, Some(NodeError::HoldsDroppedBlocks)), "{refusal:?}");
    }
    accept_loss_and_drop_incomplete(config, genesis, &[], false).unwrap();
    Node::start(config, Hooks::default()).unwrap();
}

#[test]
fn s11_a_folder_that_is_begun_after_a_drop_while_the_signer_is_away_starts_again() {
    let (mut testnet, _) = after_a_drop();
    testnet.wipe(0);
    let start_signer = move_signer_out(&mut testnet, 0);
    testnet.start(0, Hooks::default());
    let _signer = start_signer();
    wait_for_restart(&mut testnet, 0);
    testnet.start_the_rest();
    // Only with its vote can the others pay now.
    testnet.stop(3);
    pay(&testnet, 0);
    testnet.stop(0);
    let refusal = refusal_of(&testnet.configs[0]);
    assert!(refusal.is_none(), "{refusal:?}");
    // Nor does its new archive pass for an old one.
    fs::remove_dir_all(&testnet.configs[0].data).unwrap();
    testnet.start(0, Hooks::default());
}
