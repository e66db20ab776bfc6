//! A wallet's time under `--unwatch`, among several copies, databases and ways of reading.

use serde_json::json;
use tidewater_testkit::expect_failure;

use crate::acknowledgements::{
    FILES, PRIVATE, acknowledge, leave_a_credit_out, members_pass, restore, stops, without_carol,
};
use crate::connector::Connector;
use crate::feed::{pay, shell};
use crate::feed_sources::with_credential;
use crate::harness::{BOB, Folder, Localnet, eventually};
use crate::postgres::Postgres;
use crate::taking_up::{
    CAROL, forget_all_that_the_last_release_lacked, wait_for, wait_for_a_stop_for_carol, with_carol,
};

fn in_the_database(folder: &Folder, statements: &str) {
    let script =
        format!("import sqlite3; sqlite3.connect('connector.db').executescript('{statements}')");
    shell(folder, &format!("python3 -c \"{script}\""));
}

/// Gives the options of Bob's connector.
fn with_a_members_token(folder: &Folder) -> (Localnet, String) {
    drop(folder.localnet_with("--private --validators 4"));
    let (localnet, options) = with_credential(folder, "connector");
    (localnet, options + " --from 1")
}

#[test]
fn a_feed_with_a_members_token_and_a_customers_wallet_answers_after_an_upgrade() {
    let folder = Folder::new();
    let (_localnet, options) = with_a_members_token(&folder);
    let connector = Connector::start(&folder, &options);
    let carol = json!({ "wallets": [folder.wallet(CAROL).id()] });
    assert_eq!(connector.call("watched", Some(carol)).0, 200);
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "1");
    wait_for(&connector, &["5.00", "1.00"]);
    drop(connector);
    forget_all_that_the_last_release_lacked(&folder);
    // As if `--unwatch` had left it out.
    in_the_database(
        &folder,
        "DELETE FROM movements WHERE number = (SELECT min(number) FROM movements)",
    );
    let has_stopped = stops(&Connector::start(&folder, &options));
    expect_failure("sluice-3", "without the credit", || {
        assert!(has_stopped, "it answers 200 without the credit");
    });
}

#[test]
fn a_replaced_key_stops_no_feed_that_has_a_members_token() {
    let folder = Folder::new();
    let (_localnet, options) = with_a_members_token(&folder);
    pay(&folder, BOB, "1");
    wait_for(&Connector::start(&folder, &options), &["1.00"]);
    folder.run(&format!("--json wallet replace-key --key {BOB} --new next.key")).json(0);
    let connector = Connector::start(&folder, &options);
    pay(&folder, BOB, "2");
    wait_for(&connector, &["1.00", "2.00"]);
}

#[test]
fn a_return_in_one_copy_after_another_stops_no_later_start() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet_with(PRIVATE);
    let database = format!("--database {}", postgres.url);
    let back = with_carol(&folder, &format!("--from 1 {database}"));
    back.wait_for_status(200);
    crate::harness::signal("STOP", back.process.0.id().into());
    pay(&folder, BOB, "1");
    wait_for(&without_carol(&folder, &database), &["1.00"]);
    crate::harness::signal("CONT", back.process.0.id().into());
    let is_over = format!(
        "test -z \"$(psql -Atc 'SELECT 1 FROM absences WHERE is_open = 1' {})\"",
        postgres.url
    );
    eventually("the absence has ended", || {
        std::process::Command::new("sh").args(["-c", &is_over]).status().unwrap().success()
    });
    drop(back);
    pay(&folder, CAROL, "5");
    wait_for(&with_carol(&folder, &database), &["1.00", "5.00"]);
}

#[test]
fn what_an_earlier_releases_copy_leaves_out_after_the_upgrade_stops_the_feed() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    let connector = with_carol(&folder, "--from 1");
    pay(&folder, BOB, "2");
    wait_for(&connector, &["2.00"]);
    drop(connector);
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "1");
    wait_for(&without_carol(&folder, ""), &["2.00", "1.00"]);
    forget_all_that_the_last_release_lacked(&folder);
    without_carol(&folder, "").wait_for_status(200);
    // The tables had changed before that copy passed the credit.
    in_the_database(&folder, "UPDATE feed SET upgraded_at = 2");
    wait_for_a_stop_for_carol(&folder, &with_carol(&folder, "--from 1"));
}

#[test]
fn a_backup_from_before_a_new_database_asks_once() {
    for files in ["connector.db*", FILES] {
        let folder = Folder::new();
        let _localnet = folder.localnet_with(PRIVATE);
        with_carol(&folder, "--from 1").wait_for_status(200);
        pay(&folder, BOB, "2");
        wait_for(&with_carol(&folder, ""), &["2.00"]);
        shell(&folder, &format!("tar -cf backup {files}; rm connector.db*"));
        pay(&folder, CAROL, "5");
        pay(&folder, BOB, "1");
        wait_for(&without_carol(&folder, ""), &["2.00", "1.00"]);
        shell(&folder, &format!("rm -r {files}; tar -xf backup"));
        let connector = with_carol(&folder, "");
        acknowledge(&folder, &connector);
        wait_for(&connector, &["2.00", "1.00"]);
    }
}

#[test]
fn a_restored_feed_with_a_pass_and_a_leftover_unwatch_stops() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    leave_a_credit_out(&folder);
    restore(&folder);
    assert!(stops(&without_carol(&folder, &members_pass(&folder))));
}

#[test]
fn a_backup_from_before_a_lost_disk_heeds_the_later_notes() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    // A feed that has not run yet has not dated its secret, and believes every note.
    pay(&folder, BOB, "2");
    wait_for(&with_carol(&folder, "--from 1"), &["2.00"]);
    shell(&folder, &format!("tar -cf backup {FILES}; rm -r {FILES}"));
    wait_for(&with_carol(&folder, "--from 1"), &["2.00"]);
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "1");
    wait_for(&without_carol(&folder, ""), &["2.00", "1.00"]);
    restore(&folder);
    let (connector, mut has_stopped) = (with_carol(&folder, ""), false);
    eventually("it has stopped or filed", || {
        has_stopped = connector.call("watched/unproven", None).1[0].is_object();
        has_stopped || has_the_credit(&connector)
    });
    expect_failure("purser-1", "behind its readers", || {
        assert!(has_stopped, "it files the credit behind its readers");
    });
}

fn has_the_credit(connector: &Connector) -> bool {
    connector.call("movements", None).1.to_string().contains(r#""5.00""#)
}

/// Whether it answers without Carol's 5.00, and does not ask about it.
fn lacks_the_credit(connector: &Connector) -> bool {
    !stops(connector) && !has_the_credit(connector)
}

#[test]
fn what_an_earlier_releases_copy_leaves_out_after_the_comparison_stops_the_feed() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    pay(&folder, BOB, "2");
    wait_for(&with_carol(&folder, "--from 1"), &["2.00"]);
    forget_all_that_the_last_release_lacked(&folder);
    wait_for(&with_carol(&folder, ""), &["2.00"]);
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "1");
    wait_for(&without_carol(&folder, ""), &["2.00", "1.00"]);
    // As if that copy had been of a2ceeff6, which notes no omission, here or on the ledger.
    in_the_database(
        &folder,
        "DELETE FROM left_out; DELETE FROM absences; UPDATE feed SET name = lower(hex(randomblob(32)))",
    );
    shell(&folder, "rm localnet/watched-*");
    let is_lost = lacks_the_credit(&with_carol(&folder, ""));
    expect_failure("purser-2", "without the credit", || {
        assert!(!is_lost, "it answers 200 without the credit");
    });
}

#[test]
fn an_acknowledgement_in_an_earlier_releases_copy_ends_no_stop_for_a_gap() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    leave_a_credit_out(&folder);
    forget_all_that_the_last_release_lacked(&folder);
    wait_for_a_stop_for_carol(&folder, &with_carol(&folder, ""));
    // What a2ceeff6 does for `acknowledge: 0`, which it advises if there was no loss.
    in_the_database(&folder, "DELETE FROM unproven");
    let is_lost = lacks_the_credit(&with_carol(&folder, ""));
    expect_failure("purser-3", "without the credit", || {
        assert!(!is_lost, "it answers 200 without the credit");
    });
}

#[test]
fn a_feed_with_a_pass_does_not_stop_for_a_wallet_that_has_never_moved() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    let with_pass = format!("--from 1 --key {BOB} {}", members_pass(&folder));
    let connector = Connector::start(&folder, &with_pass);
    let carol = json!({ "wallets": [folder.wallet(CAROL).id()] });
    assert_eq!(connector.call("watched", Some(carol)).0, 200);
    pay(&folder, BOB, "2");
    wait_for(&connector, &["2.00"]);
    drop(connector);
    pay(&folder, BOB, "1");
    wait_for(&without_carol(&folder, ""), &["2.00", "1.00"]);
    let has_stopped = stops(&Connector::start(&folder, &with_pass));
    expect_failure("purser-4", "lacks nothing", || {
        assert!(!has_stopped, "it stops although it lacks nothing");
    });
}

#[test]
fn a_stop_does_not_list_a_filed_credit_between_two_gaps_as_missing() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    for amount in ["5", "7", "9"] {
        pay(&folder, CAROL, amount);
    }
    wait_for(&with_carol(&folder, "--from 1"), &["5.00", "7.00", "9.00"]);
    forget_all_that_the_last_release_lacked(&folder);
    // As if `--unwatch` had left out those at positions 1 and 3.
    in_the_database(
        &folder,
        "DELETE FROM movements WHERE number IN (SELECT min(number) FROM movements UNION SELECT max(number) FROM movements)",
    );
    let connector = with_carol(&folder, "");
    assert_eq!(wait_for_a_stop_for_carol(&folder, &connector), 4);
    let listed = connector.call("watched/unproven", None).1[0].take();
    assert_eq!(listed["missing_from"], 1);
    expect_failure("purser-5", "spans a filed credit", || {
        assert_eq!(listed["missing"], json!([[1, 2], [3, 4]]), "the list spans a filed credit");
    });
}
