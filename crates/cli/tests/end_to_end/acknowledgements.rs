//! An acknowledgement covers the movements that the feed had found missing, and never any others.

use serde_json::json;
use tidewater_testkit::expect_failure;

use crate::connector::Connector;
use crate::feed::{network_that_can_accept_a_loss, pay, rewind, shell};
use crate::harness::{BOB, Folder, Localnet, eventually};
use crate::postgres::Postgres;
use crate::taking_up::{
    AS_OF_THE_LAST_RELEASE, CAROL, wait_for, wait_for_a_stop_for_carol, watch_carol, with_carol,
};

const PRIVATE: &str = "--private --validators 1";
/// All that a connector keeps about its feed.
const FILES: &str = "connector.db* localnet/watched-*";

/// Gives the `complete_from` that it has answered.
#[track_caller]
fn acknowledge(folder: &Folder, connector: &Connector) -> u64 {
    let complete_from = wait_for_a_stop_for_carol(folder, connector);
    assert_eq!(connector.call("watched", Some(json!({ "wallets": [], "acknowledge": 0 }))).0, 200);
    complete_from
}

fn with_bob(folder: &Folder) -> Connector {
    Connector::start(folder, &format!("--from 1 --key {BOB}"))
}

fn without_carol(folder: &Folder, options: &str) -> Connector {
    let carol = folder.wallet(CAROL).id();
    Connector::start(folder, &format!("--from 1 --key {BOB} --unwatch {carol} {options}"))
}

/// A loss then spares all that the log has now.
fn back_up(folder: &Folder, localnet: Localnet) -> Localnet {
    drop(localnet);
    shell(folder, "rm -r image; cp -a localnet/validator-0 image");
    folder.localnet(1)
}

/// Gives the amounts once the last is this one. It acknowledges each stop.
#[track_caller]
fn credits_up_to(connector: &Connector, last: &str) -> Vec<String> {
    let credits = || {
        let page = connector.call("movements", None).1;
        let all = page["movements"].as_array().into_iter().flatten();
        Vec::from_iter(all.map(|it| it["amount"].as_str().unwrap().to_owned()))
    };
    eventually("the feed has the last credit", || {
        connector.call("watched", Some(json!({ "wallets": [], "acknowledge": 0 })));
        credits().last().is_some_and(|it| it == last)
    });
    credits()
}

#[test]
fn an_acknowledgement_after_a_loss_hides_no_credit_at_a_position_that_is_used_again() {
    let folder = Folder::new();
    let (localnet, lose) = network_that_can_accept_a_loss(&folder);
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "1");
    wait_for(&with_bob(&folder), &["1.00"]);
    let localnet = back_up(&folder, localnet);
    (0..2).for_each(|_| _ = pay(&folder, BOB, "2"));
    let connector = with_carol(&folder, "");
    assert_eq!(wait_for_a_stop_for_carol(&folder, &connector), 5);
    let _localnet = lose(localnet);
    for (to, amount) in [(CAROL, "7"), (BOB, "3"), (BOB, "4")] {
        pay(&folder, to, amount);
    }
    drop(connector);
    let connector = with_carol(&folder, "");
    eventually("it asks for a rewind", || {
        folder.run(&format!("connect --api-token {} --rewind-to 3", crate::connector::TOKEN)).code
            == 0
    });
    assert_eq!(acknowledge(&folder, &connector), 3);
    wait_for(&connector, &["1.00", "7.00", "3.00", "4.00"]);
}

/// The feed's last sound bookmark is older than the credit, and the loss undoes the note that added Carol.
#[test]
fn a_rewind_to_before_a_wallet_was_added_files_none_of_its_acknowledged_credits() {
    let folder = Folder::new();
    let (localnet, lose) = network_that_can_accept_a_loss(&folder);
    pay(&folder, BOB, "1");
    wait_for(&with_bob(&folder), &["1.00"]);
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "2");
    let localnet = back_up(&folder, localnet);
    pay(&folder, BOB, "3");
    let connector = with_carol(&folder, "");
    acknowledge(&folder, &connector);
    wait_for(&connector, &["1.00", "2.00", "3.00"]);
    let _localnet = lose(localnet);
    assert!(rewind(&folder, &connector) <= 2, "it does not pass the credit again");
    pay(&folder, CAROL, "7");
    wait_for(&connector, &["1.00", "2.00", "7.00"]);
}

#[test]
fn a_credit_between_two_omissions_is_filed_again_by_a_new_database() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    wait_for(&with_carol(&folder, "--from 1"), &[]);
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "1");
    wait_for(&without_carol(&folder, ""), &["1.00"]);
    let connector = with_carol(&folder, "");
    acknowledge(&folder, &connector);
    pay(&folder, CAROL, "7");
    wait_for(&connector, &["1.00", "7.00"]);
    drop(connector);
    pay(&folder, BOB, "2");
    wait_for(&without_carol(&folder, ""), &["1.00", "7.00", "2.00"]);
    shell(&folder, "rm connector.db*");
    assert_eq!(credits_up_to(&with_carol(&folder, "--from 1"), "2.00"), ["1.00", "7.00", "2.00"]);
}

#[test]
fn a_credit_that_was_filed_is_not_acknowledged_with_a_stretch_that_was_passed_again() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet_with(PRIVATE);
    let database = format!("--database {}", postgres.url);
    pay(&folder, CAROL, "7");
    wait_for(&with_carol(&folder, &format!("--from 1 {database}")), &["7.00"]);
    pay(&folder, CAROL, "5");
    let connector = without_carol(&folder, &database);
    let again = json!({ "wallets": [folder.wallet(BOB).id()], "from": 1 });
    assert_eq!(connector.call("watched", Some(again)).0, 200);
    pay(&folder, BOB, "1");
    wait_for(&connector, &["7.00", "1.00"]);
    drop(connector);
    acknowledge(&folder, &with_carol(&folder, &database));
    // The file beside the database still has the whole stretch, so the backup is from after it.
    postgres.ask("DELETE FROM movements; UPDATE feed SET next_position = 1");
    wait_for(&with_carol(&folder, &database), &["7.00", "1.00"]);
}

/// Backs the connector's files up. Carol's credit of 5.00 is then left out.
fn leave_a_credit_out(folder: &Folder) {
    wait_for(&with_carol(folder, "--from 1"), &[]);
    shell(folder, &format!("tar -cf backup {FILES}"));
    pay(folder, CAROL, "5");
    pay(folder, BOB, "1");
    wait_for(&without_carol(folder, ""), &["1.00"]);
}

fn restore(folder: &Folder) {
    shell(folder, &format!("rm -r {FILES}; tar -xf backup"));
}

/// Whether it stops for Carol before it answers with a movement.
fn stops(connector: &Connector) -> bool {
    let is_listed = || connector.call("watched/unproven", None).1[0].is_object();
    let mut has_answered = false;
    eventually("it has stopped or filed", || {
        has_answered = connector.call("movements", None).1["movements"][0].is_object();
        has_answered || is_listed()
    });
    !has_answered
}

#[test]
fn a_machine_that_is_restored_to_before_an_acknowledgement_asks_again() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    leave_a_credit_out(&folder);
    let connector = with_carol(&folder, "");
    acknowledge(&folder, &connector);
    pay(&folder, CAROL, "7");
    wait_for(&connector, &["1.00", "7.00"]);
    drop(connector);
    for is_booked in [true, false] {
        restore(&folder);
        let connector = with_carol(&folder, "");
        assert!(stops(&connector), "it files what was acknowledged");
        if is_booked {
            acknowledge(&folder, &connector);
            wait_for(&connector, &["1.00", "7.00"]);
        } else {
            watch_carol(&folder, &connector, 1);
            wait_for(&connector, &["5.00", "1.00", "7.00"]);
        }
    }
}

#[test]
fn a_machine_that_is_restored_to_before_an_unanswered_omission_stops() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    leave_a_credit_out(&folder);
    restore(&folder);
    let has_stopped = stops(&with_carol(&folder, ""));
    expect_failure("abacus-7", "behind its readers", || {
        assert!(has_stopped, "it files the credit behind its readers");
    });
}

#[test]
fn a_gap_of_an_earlier_release_stops_a_feed_that_may_now_read_the_log() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    leave_a_credit_out(&folder);
    shell(&folder, &format!("{AS_OF_THE_LAST_RELEASE}; rm localnet/watched-*"));
    let pass = folder.run("pass --member localnet/validator-0/governance.key").output;
    let connector = with_carol(&folder, &format!("--from 1 --pass {pass}"));
    let has_stopped = stops(&connector);
    expect_failure("sluice-3", "without the credit", || {
        assert!(has_stopped, "it answers 200 without the credit");
    });
}
