//! A validator tells of its log only while members bear witness that they have not gone on without it (H11).

use std::time::{Duration, Instant};

use tidewater_node::Hooks;
use tidewater_protocol::Transfer;

use crate::harness::{Testnet, get, payer, wait_until};
use crate::losses::{
    after_a_loss, after_a_loss_of, find_again, go_on_without_member_0, has_receipt, pay,
};

/// Longer than any witness counts.
const LEASE_AND_MORE: Duration = Duration::from_secs(8);

fn wait_for_replay(testnet: &Testnet, index: usize, entries: u64) {
    wait_until("it has replayed its log", || {
        let status = testnet.ask(index, async |it| it.status().await);
        status.is_ok_and(|it| it.log_length.0 >= entries)
    });
}

fn assert_tells_nothing(testnet: &Testnet, index: usize, void: &Transfer) {
    let (api, began) = (testnet.configs[index].api.listen, Instant::now());
    let account = format!("/v1/wallets/{}/USD", payer().id());
    let paths = [
        "/v1/log?from=0".into(),
        "/v1/governance".into(),
        format!("{account}/balance?height=1"),
        format!("{account}/statement"),
    ];
    while began.elapsed() < LEASE_AND_MORE {
        assert!(!has_receipt(testnet, index, void), "it gives a void receipt");
        assert!(testnet.pay(index, void).is_err(), "it answers a repeat with a void receipt");
        paths.iter().for_each(|path| assert_eq!(get(api, path).0, 503, "{path}"));
        std::thread::sleep(Duration::from_millis(200));
    }
}

#[test]
fn h11_a_member_that_reaches_nobody_gives_no_void_receipt() {
    let (mut testnet, void) = after_a_loss(Testnet::write(4), 1);
    go_on_without_member_0(&mut testnet);
    (1..4).for_each(|index| testnet.nodes[index] = None);
    testnet.start(0, Hooks::default());
    wait_for_replay(&testnet, 0, 2);
    assert_tells_nothing(&testnet, 0, &void);

    testnet.stop(0);
    testnet.configs[0].is_alone = true;
    testnet.start(0, Hooks::default());
    wait_until("it answers on its operator's word", || has_receipt(&testnet, 0, &void));
}

/// It cannot tell an outage from a loss that the others have accepted without it.
#[test]
fn p2_a_member_that_reaches_nobody_still_gives_a_true_receipt() {
    let mut testnet = Testnet::running(4);
    let paid = testnet.transfer();
    wait_until("it is paid", || testnet.pay(0, &paid).is_ok());
    (0..4).for_each(|index| testnet.stop(index));
    testnet.start(0, Hooks::default());
    wait_for_replay(&testnet, 0, 1);
    let is_given = has_receipt(&testnet, 0, &paid);
    tidewater_testkit::expect_failure("listed-24", "behind", || {
        assert!(is_given, "it says behind")
    });
}

#[test]
fn h11_a_member_that_reaches_nobody_gives_no_lost_handover() {
    let (mut testnet, _) = after_a_loss_of(Testnet::write(4), 1, 1);
    (1..4).for_each(|index| std::fs::remove_file(testnet.mark_path(index)).unwrap());
    go_on_without_member_0(&mut testnet);
    (1..4).for_each(|index| testnet.nodes[index] = None);
    testnet.start(0, Hooks::default());
    assert_eq!(get(testnet.configs[0].api.listen, "/v1/handovers").0, 503, "a lost handover");
}

/// One was left out, and the other is restored from before the loss.
#[test]
fn h11_two_members_that_hear_only_each_other_give_nothing_void() {
    let (mut testnet, void) = after_a_loss(Testnet::write(4), 1);
    go_on_without_member_0(&mut testnet);
    testnet.wait_for_handover(1, 1);
    // While its signer knows of the loss, the restored folder does not even start (H12).
    let record = testnet.mark_path(1).with_file_name("signer.left-out");
    wait_until("its signer has left that epoch", || !record.exists());
    (1..4).for_each(|index| testnet.stop(index));
    let home = testnet.configs[1].data.parent().unwrap().with_extension("lost");
    for part in Vec::from_iter(home.read_dir().unwrap().flatten()) {
        if part.path().is_dir() {
            find_again(&testnet, 1, part.file_name().to_str().unwrap());
        }
    }
    (0..2).for_each(|index| testnet.start(index, Hooks::default()));
    wait_until("they are linked", || {
        testnet.metric(1, "tidewater_peer_up{peer=\"0\"}") == Some(1.0)
    });
    for index in 0..2 {
        wait_for_replay(&testnet, index, 2);
        assert_tells_nothing(&testnet, index, &void);
    }
}

#[test]
fn h11_without_a_quorum_it_gives_receipts_for_as_long_as_f_others_answer() {
    let mut testnet = Testnet::running(4);
    let paid = pay(&testnet, 0);
    (2..4).for_each(|index| testnet.stop(index));
    std::thread::sleep(LEASE_AND_MORE);
    wait_until("a witness answers", || has_receipt(&testnet, 0, &paid));

    testnet.stop(1);
    std::thread::sleep(LEASE_AND_MORE);
    assert_tells_nothing(&testnet, 0, &paid);
    testnet.start_the_rest();
    assert!(has_receipt(&testnet, 0, &paid));
}
