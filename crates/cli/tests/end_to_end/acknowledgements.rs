//! An acknowledgement covers the movements that the feed had found missing, and never any others.

use serde_json::json;

use crate::connector::{Connector, TOKEN};
use crate::feed::{network_that_can_accept_a_loss, pay, rewind, rewind_with, shell};
use crate::harness::{ALICE, BOB, Folder, Localnet, curl, eventually};
use crate::postgres::Postgres;
use crate::taking_up::{
    CAROL, acknowledge_and_rewind, forget_all_that_the_last_release_lacked, wait_for,
    wait_for_a_stop_for_carol, watch_carol, with_carol,
};

pub const PRIVATE: &str = "--private --validators 1";
/// All that a connector keeps about its feed.
pub const FILES: &str = "connector.db* localnet/watched-*";

/// Gives the `complete_from` that it has answered.
#[track_caller]
pub fn acknowledge(folder: &Folder, connector: &Connector) -> u64 {
    let complete_from = wait_for_a_stop_for_carol(folder, connector);
    assert_eq!(
        connector
            .call("watched", Some(json!({ "wallets": [], "acknowledge": connector.stop_number() })))
            .0,
        200
    );
    complete_from
}

fn with_bob(folder: &Folder) -> Connector {
    Connector::start(folder, &format!("--from 1 --key {BOB}"))
}

pub fn without_carol(folder: &Folder, options: &str) -> Connector {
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
        connector.call(
            "watched",
            Some(json!({ "wallets": [], "acknowledge": connector.stop_number() })),
        );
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
        folder.run(&format!("connect --api-token {} --rewind-to 3", TOKEN)).code == 0
    });
    assert_eq!(acknowledge(&folder, &connector), 3);
    wait_for(&connector, &["1.00", "7.00", "3.00", "4.00"]);
}

/// The feed's last sound bookmark is older than the credit, and the loss undoes the note that added Carol.
#[test]
fn a_rewind_to_before_a_wallet_was_added_files_none_of_its_acknowledged_credits() {
    let postgres = Postgres::start();
    for database in [String::new(), format!("--database {}", postgres.url)] {
        let folder = Folder::new();
        let (localnet, lose) = network_that_can_accept_a_loss(&folder);
        pay(&folder, BOB, "1");
        wait_for(
            &Connector::start(&folder, &format!("--from 1 --key {BOB} {database}")),
            &["1.00"],
        );
        pay(&folder, CAROL, "5");
        pay(&folder, BOB, "2");
        let localnet = back_up(&folder, localnet);
        pay(&folder, BOB, "3");
        let connector = with_carol(&folder, &database);
        acknowledge(&folder, &connector);
        wait_for(&connector, &["1.00", "2.00", "3.00"]);
        let _localnet = lose(localnet);
        let position = rewind_with(&folder, &connector, &database);
        assert!(position <= 2, "it does not pass the credit again");
        pay(&folder, CAROL, "7");
        wait_for(&connector, &["1.00", "2.00", "7.00"]);
        drop(connector);
        let connector = with_carol(&folder, &database);
        pay(&folder, BOB, "8");
        wait_for(&connector, &["1.00", "2.00", "7.00", "8.00"]);
    }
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
pub fn leave_a_credit_out(folder: &Folder) {
    wait_for(&with_carol(folder, "--from 1"), &[]);
    shell(folder, &format!("tar -cf backup {FILES}"));
    pay(folder, CAROL, "5");
    pay(folder, BOB, "1");
    wait_for(&without_carol(folder, ""), &["1.00"]);
}

pub fn restore(folder: &Folder) {
    shell(folder, &format!("rm -r {FILES}; tar -xf backup"));
}

/// Whether it stops for Carol before it answers with a movement.
pub fn stops(connector: &Connector) -> bool {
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

pub fn members_pass(folder: &Folder) -> String {
    format!("--pass {}", folder.run("pass --member localnet/validator-0/governance.key").output)
}

#[test]
fn a_machine_that_is_restored_to_before_an_unanswered_omission_stops() {
    for has_pass in [false, true] {
        let folder = Folder::new();
        let _localnet = folder.localnet_with(PRIVATE);
        leave_a_credit_out(&folder);
        restore(&folder);
        let options = if has_pass { members_pass(&folder) } else { String::new() };
        let connector = with_carol(&folder, &options);
        assert!(stops(&connector), "it files the credit behind its readers");
        watch_carol(&folder, &connector, 1);
        wait_for(&connector, &["5.00", "1.00"]);
    }
}

#[test]
fn a_machine_that_is_restored_to_the_middle_of_an_omission_stops() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    wait_for(&with_carol(&folder, "--from 1"), &[]);
    pay(&folder, BOB, "1");
    wait_for(&without_carol(&folder, ""), &["1.00"]);
    shell(&folder, &format!("tar -cf backup {FILES}"));
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "2");
    wait_for(&without_carol(&folder, ""), &["1.00", "2.00"]);
    let mut credits = vec!["1.00", "2.00"];
    // The second time, the ledger shows that she was back before her credit of 7.00.
    for amount in ["7.00", "8.00"] {
        restore(&folder);
        let connector = with_carol(&folder, "");
        acknowledge(&folder, &connector);
        pay(&folder, CAROL, amount);
        credits.push(amount);
        wait_for(&connector, &credits);
    }
}

#[test]
fn a_restored_feed_that_may_now_read_the_log_files_no_acknowledged_credit() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    leave_a_credit_out(&folder);
    acknowledge(&folder, &with_carol(&folder, ""));
    pay(&folder, CAROL, "7");
    restore(&folder);
    let connector = with_carol(&folder, &members_pass(&folder));
    assert!(stops(&connector), "it files what was acknowledged");
    acknowledge(&folder, &connector);
    wait_for(&connector, &["1.00", "7.00"]);
}

#[test]
fn a_feed_that_read_the_log_at_its_backup_stops_for_a_later_omission() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    let pass = members_pass(&folder);
    wait_for(&with_carol(&folder, &format!("--from 1 {pass}")), &[]);
    shell(&folder, &format!("tar -cf backup {FILES}"));
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "1");
    wait_for(&without_carol(&folder, ""), &["1.00"]);
    restore(&folder);
    assert!(stops(&with_carol(&folder, &pass)));
}

#[test]
fn a_from_that_fails_leaves_an_acknowledgement_as_it_was() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    leave_a_credit_out(&folder);
    let connector = with_carol(&folder, "");
    acknowledge(&folder, &connector);
    let [alice, bob, carol] = [ALICE, BOB, CAROL].map(|it| folder.wallet(it).id());
    let watch =
        |wallets| connector.call("watched", Some(json!({ "wallets": wallets, "from": 1 }))).0;
    assert_eq!(watch(vec![carol, alice]), 422);
    assert_eq!(watch(vec![bob]), 200);
    pay(&folder, BOB, "2");
    assert_eq!(credits_up_to(&connector, "2.00"), ["1.00", "2.00"]);
    assert_eq!(watch(vec![carol]), 200);
    wait_for(&connector, &["5.00", "1.00", "2.00"]);
}

#[test]
fn a_gap_of_an_earlier_release_stops_a_feed_that_may_now_read_the_log() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    leave_a_credit_out(&folder);
    forget_all_that_the_last_release_lacked(&folder);
    let connector = with_carol(&folder, &format!("--from 1 {}", members_pass(&folder)));
    assert!(stops(&connector), "it answers 200 without the credit");
    assert_eq!(connector.call("watched/unproven", None).1[0]["missing_from"], 1);
}

#[test]
fn a_new_database_files_again_what_was_filed_in_an_absence() {
    for is_cured in [false, true] {
        let folder = Folder::new();
        let _localnet = folder.localnet_with(PRIVATE);
        pay(&folder, CAROL, "7");
        wait_for(&with_carol(&folder, "--from 1"), &["7.00"]);
        let connector = without_carol(&folder, "");
        let again = json!({ "wallets": [folder.wallet(BOB).id()], "from": 1 });
        assert_eq!(connector.call("watched", Some(again)).0, 200);
        pay(&folder, CAROL, "5");
        pay(&folder, BOB, "1");
        wait_for(&connector, &["7.00", "1.00"]);
        drop(connector);
        let (connector, mut credits) = (with_carol(&folder, ""), vec!["7.00", "1.00", "2.00"]);
        if is_cured {
            wait_for_a_stop_for_carol(&folder, &connector);
            watch_carol(&folder, &connector, 1);
            credits.insert(1, "5.00");
        } else {
            acknowledge(&folder, &connector);
        }
        pay(&folder, BOB, "2");
        wait_for(&connector, &credits);
        drop(connector);
        shell(&folder, "rm connector.db*");
        assert_eq!(credits_up_to(&with_carol(&folder, "--from 1"), "2.00"), credits);
    }
}

#[test]
fn a_restore_to_before_an_absence_does_not_end_a_running_connectors_stop() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let (_localnet, url) = (folder.localnet_with(PRIVATE), &postgres.url);
    let database = format!("--database {url}");
    wait_for(&with_carol(&folder, &format!("--from 1 {database}")), &[]);
    shell(&folder, &format!("pg_dump -Fc -f backup {url}"));
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "1");
    wait_for(&without_carol(&folder, &database), &["1.00"]);
    let connector = with_carol(&folder, &database);
    wait_for_a_stop_for_carol(&folder, &connector);
    shell(&folder, &format!("pg_restore --clean --if-exists -1 -d {url} backup"));
    assert!(stops(&connector), "it files the credit behind its readers");
}

#[test]
fn an_acknowledgement_whose_note_a_loss_has_undone_is_noted_again() {
    let folder = Folder::new();
    drop(folder.localnet_with(PRIVATE));
    let (localnet, lose) = network_that_can_accept_a_loss(&folder);
    wait_for(&with_carol(&folder, "--from 1"), &[]);
    shell(&folder, &format!("tar -cf backup {FILES}"));
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "1");
    let localnet = back_up(&folder, localnet);
    wait_for(&without_carol(&folder, ""), &["1.00"]);
    let connector = with_carol(&folder, "");
    acknowledge(&folder, &connector);
    let _localnet = lose(localnet);
    rewind(&folder, &connector);
    pay(&folder, BOB, "2");
    wait_for(&connector, &["1.00", "2.00"]);
    drop(connector);
    restore(&folder);
    let connector = with_carol(&folder, "");
    assert_eq!(acknowledge_and_rewind(&folder, &connector, "", "2.00"), ["1.00", "2.00"]);
}

#[test]
fn an_acknowledgement_goes_on_after_its_caller_has_given_up() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let gate = "grep -q booked m$$ && touch asked && for _ in $(seq 600); do test -e go && break; sleep 0.05; done";
    crate::connector_keys::outside_key(&folder, gate);
    Connector::start(&folder, "--from 1 --key slow.key").wait_for_status(200);
    pay(&folder, CAROL, "5");
    let connector =
        Connector::start(&folder, &format!("--key slow.key --key {CAROL} --group-key slow.key"));
    wait_for_a_stop_for_carol(&folder, &connector);
    let body = json!({ "wallets": [], "acknowledge": connector.stop_number() }).to_string();
    let options = ["--oauth2-bearer", TOKEN, "-H", "content-type: application/json", "-m", "2"];
    eventually("it is being signed", || {
        assert_eq!(curl(&format!("{}/v1/watched", connector.url), &options, Some(&body)).0, 0);
        folder.path("asked").exists()
    });
    folder.write("go", "");
    connector.wait_for_status(200);
}

#[test]
fn the_late_repeat_of_an_acknowledgement_ends_no_later_stop() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with(PRIVATE);
    leave_a_credit_out(&folder);
    let connector = with_carol(&folder, "");
    wait_for_a_stop_for_carol(&folder, &connector);
    let first = json!({ "wallets": [], "acknowledge": connector.stop_number() });
    for _ in 0..2 {
        assert_eq!(connector.call("watched", Some(first.clone())).0, 200);
    }
    drop(connector);
    pay(&folder, CAROL, "7");
    pay(&folder, BOB, "2");
    wait_for(&without_carol(&folder, ""), &["1.00", "2.00"]);
    let connector = with_carol(&folder, "");
    wait_for_a_stop_for_carol(&folder, &connector);
    assert_eq!(connector.call("watched", Some(first)).0, 503);
    wait_for_a_stop_for_carol(&folder, &connector);
}
