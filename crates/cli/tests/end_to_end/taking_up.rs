//! A feed that answers 200 lacks nothing of a wallet that has been added to its options.

use serde_json::{Value, json};

use crate::connector::{Connector, TOKEN, amounts_of};
use crate::feed::{NOTARY, network_that_can_accept_a_loss, pay, refusal, rewind, shell, watching};
use crate::harness::{BOB, Folder, eventually};
use crate::postgres::Postgres;

pub const CAROL: &str = "localnet/wallets/carol.key";
/// Takes from the files what a2ceeff6 did not keep.
const AS_OF_THE_LAST_RELEASE: &str = "python3 -c \"import sqlite3; sqlite3.connect('connector.db').executescript(\
    'DELETE FROM unproven; DROP TABLE surveyed; DROP TABLE left_out; ALTER TABLE feed DROP returns; \
    ALTER TABLE feed DROP losses; ALTER TABLE feed DROP upgraded_at; ALTER TABLE feed DROP noted_losses; \
    UPDATE feed SET steps = 15')\"";

/// That release noted no omission. Under another name, the feed heeds none of those on the ledger.
pub fn forget_all_that_the_last_release_lacked(folder: &Folder) {
    let rename = "python3 -c \"import sqlite3; sqlite3.connect('connector.db').executescript('UPDATE feed SET name = secret')\"";
    shell(folder, &format!("{AS_OF_THE_LAST_RELEASE}; {rename}; rm localnet/watched-*"));
}

#[track_caller]
pub fn wait_for(connector: &Connector, amounts: &[&str]) {
    eventually("the feed has every credit", || {
        let page = connector.call("movements", None).1;
        page["movements"].as_array().is_some_and(|it| amounts_of(it) == amounts)
    });
}

#[track_caller]
fn wait_for_a_stop(connector: &Connector, words: &str) {
    eventually("it has named the cause", || {
        let answers = ["status", "movements"].map(|it| connector.call(it, None));
        assert!(answers.iter().all(|it| it.0 == 503), "{answers:?}");
        answers.iter().all(|it| it.1.to_string().contains(words))
    });
}

/// Bob's feed, from position 1, has passed this wallet's credit of 5.00 at position 1.
fn after_a_credit_to(folder: &Folder, wallet: &str, options: &str) {
    let connector = Connector::start(folder, &format!("--from 1 --key {BOB} {options}"));
    pay(folder, wallet, "5");
    pay(folder, BOB, "1");
    wait_for(&connector, &["1.00"]);
}

pub fn with_carol(folder: &Folder, options: &str) -> Connector {
    Connector::start(folder, &format!("--key {BOB} --key {CAROL} --group-key {BOB} {options}"))
}

#[test]
fn a_wallet_that_has_moved_before_it_was_added_stops_the_feed_until_it_is_watched_from_earlier() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let (_localnet, database) = (folder.localnet(1), format!("--database {}", postgres.url));
    after_a_credit_to(&folder, CAROL, &database);
    // A later credit must not hide the earlier one.
    pay(&folder, CAROL, "7");
    let (connector, carol) = (with_carol(&folder, &database), folder.wallet(CAROL).id());
    wait_for_a_stop(&connector, "watched/unproven");
    let unproven = json!([{ "wallet": carol, "complete_from": 4, "missing_from": 1 }]);
    assert_eq!(connector.call("watched/unproven", None).1, unproven);
    assert_eq!(connector.call("watched", Some(json!({ "wallets": [carol], "from": 1 }))).0, 200);
    wait_for(&connector, &["5.00", "1.00", "7.00"]);
}

#[test]
fn the_banks_word_that_it_needs_no_earlier_movement_lasts() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    after_a_credit_to(&folder, CAROL, "");
    let connector = with_carol(&folder, "");
    wait_for_a_stop(&connector, "watched/unproven");
    assert_eq!(
        connector
            .call("watched", Some(json!({ "wallets": [], "acknowledge": connector.stop_number() })))
            .0,
        200
    );
    drop(connector);
    pay(&folder, CAROL, "7");
    wait_for(&with_carol(&folder, ""), &["1.00", "7.00"]);
}

#[test]
fn a_wallet_that_has_moved_only_before_the_feed_began_or_since_it_was_added_stops_nothing() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    pay(&folder, CAROL, "5");
    let connector = Connector::start(&folder, &format!("--from 2 --key {BOB}"));
    pay(&folder, BOB, "1");
    wait_for(&connector, &["1.00"]);
    drop(connector);
    with_carol(&folder, "").wait_for_status(200);
    pay(&folder, CAROL, "7");
    wait_for(&with_carol(&folder, ""), &["1.00", "7.00"]);
}

#[test]
fn a_database_whose_release_has_left_out_a_wallets_first_credit_stops() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    after_a_credit_to(&folder, CAROL, "");
    drop(with_carol(&folder, ""));
    shell(&folder, AS_OF_THE_LAST_RELEASE);
    wait_for_a_stop(&with_carol(&folder, ""), "watched/unproven");
}

#[test]
fn no_wallet_is_added_without_a_note_that_a_restored_feed_would_meet() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    wait_for(&Connector::start(&folder, &watching(&folder, &[BOB])), &["25.00"]);
    let both = watching(&folder, &[BOB, CAROL]);
    assert!(refusal(&folder, &both, &[]).contains("is new in --watch"));

    folder.run("--json wallet new new.key").json(0);
    let connector = Connector::start(&folder, &format!("{both} --group-key new.key"));
    wait_for_a_stop(&connector, "key with an account");
    pay(&folder, CAROL, "2");
    pay(&folder, "new.key", "1");
    wait_for(&connector, &["25.00", "2.00"]);
}

#[test]
fn balances_show_no_wallet_that_the_feed_does_not_watch() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let connector = Connector::start(&folder, &format!("--key {BOB} {NOTARY}"));
    let (balances, bob) = (connector.call("balances", None).1, json!(folder.wallet(BOB).id()));
    let balances = balances["balances"].as_array().unwrap();
    assert!(!balances.is_empty() && balances.iter().all(|it| it["wallet"] == bob), "{balances:?}");
}

#[test]
fn an_expired_hold_that_is_filed_late_is_released() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let payment = json!({ "to": folder.wallet(BOB).id(), "amount": "5", "currency": "USD" });
    let placer = Connector::named(&folder, "placer", &format!("--key {CAROL}"));
    let hold = |connector: &Connector, key| {
        let body = json!({ "payment": payment, "expires_in": "1s" });
        assert_eq!(connector.order("holds", key, body).1["status"], "applied");
    };
    hold(&placer, "EARLY");
    let options = format!("--from 2 --key {CAROL} --release-expired-holds");
    let connector = Connector::start(&folder, &options);
    let is_released = |key: &str| placer.movements(&format!("reference={key}")).len() == 2;
    hold(&connector, "LATE");
    eventually("it has read beyond the first hold", || is_released("LATE"));
    let body = json!({ "wallets": [folder.wallet(CAROL).id()], "from": 1 });
    assert_eq!(connector.call("watched", Some(body)).0, 200);
    eventually("that is released too", || is_released("EARLY"));
}

#[track_caller]
pub fn wait_for_a_stop_for_carol(folder: &Folder, connector: &Connector) -> u64 {
    eventually("it has stopped", || {
        connector.call("movements", None).1.to_string().contains("watched/unproven")
    });
    let listed = connector.call("watched/unproven", None).1[0].take();
    assert_eq!(listed["wallet"], json!(folder.wallet(CAROL).id()));
    listed["complete_from"].as_u64().unwrap()
}

pub fn watch_carol(folder: &Folder, connector: &Connector, from: u64) {
    let body = json!({ "wallets": [folder.wallet(CAROL).id()], "from": from });
    assert_eq!(connector.call("watched", Some(body)).0, 200);
}

#[test]
fn a_from_that_leaves_the_gap_does_not_end_the_stop() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    after_a_credit_to(&folder, CAROL, "");
    let connector = with_carol(&folder, "");
    watch_carol(&folder, &connector, wait_for_a_stop_for_carol(&folder, &connector));
    wait_for_a_stop(&connector, "watched/unproven");
    watch_carol(&folder, &connector, 1);
    wait_for(&connector, &["5.00", "1.00"]);
}

#[test]
fn a_restore_under_a_running_connector_does_not_end_the_stop() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let (_localnet, url) = (folder.localnet(1), &postgres.url);
    after_a_credit_to(&folder, CAROL, &format!("--database {url}"));
    shell(&folder, &format!("pg_dump -Fc -f backup {url}"));
    let connector = with_carol(&folder, &format!("--database {url}"));
    wait_for_a_stop_for_carol(&folder, &connector);
    shell(&folder, &format!("pg_restore --clean --if-exists -1 -d {url} backup"));
    wait_for_a_stop_for_carol(&folder, &connector);
}

#[test]
fn a_wallet_that_is_added_to_a_lost_database_is_not_filed_behind_the_readers() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    after_a_credit_to(&folder, CAROL, "");
    shell(&folder, "rm connector.db*");
    let connector = with_carol(&folder, "--from 1");
    assert_eq!(wait_for_a_stop_for_carol(&folder, &connector), 3);
    watch_carol(&folder, &connector, 1);
    wait_for(&connector, &["5.00", "1.00"]);
}

#[test]
fn a_wallet_that_has_moved_while_it_was_unwatched_stops_the_feed_when_it_is_back() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--private --validators 1");
    wait_for(&with_carol(&folder, "--from 1"), &[]);
    after_a_credit_to(&folder, CAROL, &format!("--unwatch {}", folder.wallet(CAROL).id()));
    let connector = with_carol(&folder, "");
    // The feed's note may come before Bob's credit, and the feed may have passed it.
    assert!((3..=4).contains(&wait_for_a_stop_for_carol(&folder, &connector)));
    watch_carol(&folder, &connector, 1);
    wait_for(&connector, &["5.00", "1.00"]);
}

#[test]
fn a_second_rewind_for_a_loss_files_nothing_from_before_a_later_wallet_was_added() {
    let folder = Folder::new();
    let (localnet, accept_loss) = network_that_can_accept_a_loss(&folder);
    let connector = Connector::start(&folder, &format!("--key {BOB}"));
    pay(&folder, BOB, "2");
    wait_for(&connector, &["25.00", "2.00"]);
    let _localnet = accept_loss(localnet);
    rewind(&folder, &connector);
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "1");
    wait_for(&connector, &["25.00", "1.00"]);
    drop(connector);
    let connector = with_carol(&folder, "");
    let acknowledge = |connector: &Connector| {
        wait_for_a_stop_for_carol(&folder, connector);
        let body = json!({ "wallets": [], "acknowledge": connector.stop_number() });
        assert_eq!(connector.call("watched", Some(body)).0, 200);
    };
    acknowledge(&connector);
    pay(&folder, CAROL, "7");
    wait_for(&connector, &["25.00", "1.00", "7.00"]);
    drop(connector);
    shell(&folder, "rm connector.db*");
    let connector = with_carol(&folder, "");
    eventually("it asks for a rewind", || connector.status().1.to_string().contains("--rewind-to"));
    rewind(&folder, &connector);
    acknowledge(&connector);
    wait_for(&connector, &["25.00", "1.00", "7.00"]);
}

/// Follows the advice of a feed that stops for new wallets, or for a loss, until it has these credits.
#[track_caller]
pub fn acknowledge_and_rewind(
    folder: &Folder,
    connector: &Connector,
    options: &str,
    last: &str,
) -> Vec<String> {
    let credits = || connector.call("movements", None).1["movements"].as_array().cloned();
    eventually("the feed has the last credit", || {
        connector.call(
            "watched",
            Some(json!({ "wallets": [], "acknowledge": connector.stop_number() })),
        );
        let status = connector.call("status", None).1.to_string();
        if let Some(advice) = status.split('`').find(|it| it.starts_with("--rewind-to")) {
            folder.run(&format!("connect --api-token {TOKEN} {options} {advice}"));
        }
        credits().is_some_and(|it| it.last().is_some_and(|it| it["amount"] == last))
    });
    credits().unwrap().iter().map(|it| it["amount"].as_str().unwrap().into()).collect()
}

#[test]
fn a_later_wallet_keeps_its_beginning_through_a_rewind_from_another_folder_or_after_a_restore() {
    let folder = Folder::new();
    let (localnet, lose) = network_that_can_accept_a_loss(&folder);
    let connector = Connector::start(&folder, &format!("--key {BOB}"));
    pay(&folder, BOB, "9");
    wait_for(&connector, &["25.00", "9.00"]);
    shell(
        &folder,
        "python3 -c \"from sqlite3 import *; connect('connector.db').backup(connect('backup'))\"",
    );
    let _localnet = lose(localnet);
    rewind(&folder, &connector);
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "1");
    wait_for(&connector, &["25.00", "1.00"]);
    drop(connector);
    let start =
        |last, options| acknowledge_and_rewind(&folder, &with_carol(&folder, ""), options, last);
    wait_for_a_stop(&with_carol(&folder, ""), "watched/unproven");
    pay(&folder, CAROL, "7");
    let mut credits = vec!["25.00", "1.00", "7.00"];
    assert_eq!(start("7.00", ""), credits);
    for (step, amount, options) in
        [("", "2.00", "--handovers elsewhere/handovers"), ("cp backup connector.db", "3.00", "")]
    {
        shell(&folder, &format!("rm connector.db*; {step}"));
        pay(&folder, CAROL, amount);
        credits.push(amount);
        assert_eq!(start(amount, options), credits);
    }
}

/// These files are put back to before Carol's credit, and she is added at the next start.
fn a_wallet_is_added_at_a_restore(files: &str) {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    Connector::start(&folder, &format!("--from 1 --key {BOB}")).wait_for_status(200);
    shell(&folder, &format!("tar -cf backup {files}"));
    after_a_credit_to(&folder, CAROL, "");
    shell(&folder, &format!("rm -r {files}; tar -xf backup"));
    let connector = with_carol(&folder, "");
    let is_listed = || connector.call("watched/unproven", None).1[0].is_object();
    eventually("it has surveyed her", || is_listed() || connector.call("status", None).0 == 200);
    assert!(is_listed(), "readers are not told");
    let body = json!({ "wallets": [folder.wallet(CAROL).id()], "from": 1 });
    assert_eq!(connector.call("watched", Some(body)).1["after"], 16);
    wait_for(&connector, &["5.00", "1.00"]);
}

#[test]
fn a_wallet_that_is_added_at_a_restore_stops_the_feed_if_readers_have_passed_its_credit() {
    a_wallet_is_added_at_a_restore("connector.db*");
}

#[test]
fn a_wallet_that_is_added_at_a_restore_of_the_whole_machine_stops_the_feed() {
    a_wallet_is_added_at_a_restore("connector.db* localnet/watched-*");
}

#[test]
fn a_from_that_leaves_a_movement_out_does_not_end_the_stop() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    pay(&folder, BOB, "2");
    let first = Connector::start(&folder, &format!("--from 1 --key {BOB}"));
    pay(&folder, CAROL, "5");
    pay(&folder, BOB, "1");
    wait_for(&first, &["2.00", "1.00"]);
    drop(first);
    let (connector, carol) = (with_carol(&folder, ""), folder.wallet(CAROL).id());
    wait_for_a_stop(&connector, "watched/unproven");
    let watch = |from| connector.call("watched", Some(json!({ "wallets": [carol], "from": from })));
    for from in [4, 3] {
        assert_eq!(watch(from).0, 200);
        wait_for_a_stop(&connector, "watched/unproven");
    }
    assert_eq!(watch(2).0, 200);
    wait_for(&connector, &["2.00", "5.00", "1.00"]);
}

#[test]
fn a_stop_that_a_running_connectors_database_has_lost_comes_back() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let (_localnet, database) = (folder.localnet(1), format!("--database {}", postgres.url));
    after_a_credit_to(&folder, CAROL, &database);
    let connector = with_carol(&folder, &database);
    wait_for_a_stop(&connector, "watched/unproven");
    postgres.ask("DELETE FROM unproven; DELETE FROM surveyed");
    eventually("it has stopped again", || {
        connector.call("watched/unproven", None).1[0].is_object()
    });
    wait_for_a_stop(&connector, "watched/unproven");
}

#[test]
fn a_wallet_that_comes_back_stops_the_feed_only_if_it_has_moved_meanwhile() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet_with("--private --validators 1");
    let carol = folder.wallet(CAROL).id();
    let databases = ["--from 1".into(), format!("--from 1 --database {}", postgres.url)];
    let all_with_carol = || databases.each_ref().map(|it| with_carol(&folder, it));
    let all_without = || {
        let options = |it| format!("--key {BOB} --unwatch {carol} {it}");
        databases.each_ref().map(|it| Connector::start(&folder, &options(it)))
    };
    pay(&folder, CAROL, "1");
    all_with_carol().iter().for_each(|it| wait_for(it, &["1.00"]));
    pay(&folder, BOB, "2");
    all_without().iter().for_each(|it| wait_for(it, &["1.00", "2.00"]));
    let back = all_with_carol();
    pay(&folder, CAROL, "3");
    back.iter().for_each(|it| wait_for(it, &["1.00", "2.00", "3.00"]));
    drop(back);
    let position_of = |paid: Value| paid["receipt"]["inclusion"]["entry"]["position"].as_u64();
    let gap = position_of(pay(&folder, CAROL, "4")).unwrap();
    pay(&folder, BOB, "5");
    all_without().iter().for_each(|it| wait_for(it, &["1.00", "2.00", "3.00", "5.00"]));
    for connector in all_with_carol() {
        wait_for_a_stop(&connector, "watched/unproven");
        let unproven = connector.call("watched/unproven", None).1;
        // It ends after her credit and Bob's, or after this feed's note or the other's.
        let ends = gap + 2..=gap + 4;
        let fits = |end| json!([{ "wallet": carol, "complete_from": end, "missing_from": gap }]);
        assert!(ends.map(fits).any(|it| it == unproven), "{unproven}");
        assert_eq!(
            connector.call("watched", Some(json!({ "wallets": [carol], "from": gap }))).0,
            200
        );
        wait_for(&connector, &["1.00", "2.00", "3.00", "4.00", "5.00"]);
    }
}

/// Carol's credit of 5.00 at position 1 is left out. After this command she is back, and the feed has stopped.
fn back_after_a_gap(folder: &Folder, command: &str) -> Connector {
    with_carol(folder, "--from 1").wait_for_status(200);
    after_a_credit_to(folder, CAROL, &format!("--unwatch {}", folder.wallet(CAROL).id()));
    shell(folder, command);
    let connector = with_carol(folder, "--from 1");
    wait_for_a_stop(&connector, "watched/unproven");
    connector
}

#[test]
fn a_wallet_that_comes_back_to_a_new_database_stops_the_feed() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--private --validators 1");
    let connector = back_after_a_gap(&folder, "rm connector.db*");
    let body = json!({ "wallets": [folder.wallet(CAROL).id()], "from": 1 });
    assert_eq!(connector.call("watched", Some(body)).0, 200);
    wait_for(&connector, &["5.00", "1.00"]);
}

#[test]
fn an_acknowledged_gap_is_never_filed() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--private --validators 1");
    let connector = back_after_a_gap(&folder, "true");
    let body = json!({ "wallets": [folder.wallet(BOB).id()], "from": 1, "acknowledge": connector.stop_number() });
    assert_eq!(connector.call("watched", Some(body)).0, 200);
    pay(&folder, BOB, "2");
    wait_for(&connector, &["1.00", "2.00"]);
    drop(connector);

    // Nor by a new database, which asks once more.
    shell(&folder, "rm connector.db*");
    pay(&folder, CAROL, "3");
    let connector = with_carol(&folder, "--from 1");
    assert_eq!(acknowledge_and_rewind(&folder, &connector, "", "3.00"), ["1.00", "2.00", "3.00"]);
    let body = json!({ "wallets": [folder.wallet(CAROL).id()], "from": 1 });
    assert_eq!(connector.call("watched", Some(body)).0, 200);
    wait_for(&connector, &["5.00", "1.00", "2.00", "3.00"]);
}

#[test]
fn a_gap_that_an_earlier_release_has_left_stops_the_feed() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--private --validators 1");
    drop(back_after_a_gap(&folder, "true"));
    // That release went on unasked.
    shell(
        &folder,
        "python3 -c \"import sqlite3; sqlite3.connect('connector.db').executescript('DELETE FROM unproven')\"",
    );
    pay(&folder, CAROL, "7");
    wait_for(&with_carol(&folder, ""), &["1.00", "7.00"]);
    forget_all_that_the_last_release_lacked(&folder);

    let (connector, carol) = (with_carol(&folder, "--from 1"), folder.wallet(CAROL).id());
    eventually("it has found the gap", || {
        connector.call("watched/unproven", None).1[0].is_object()
    });
    wait_for_a_stop(&connector, "watched/unproven");
    let unproven = json!([{ "wallet": carol, "complete_from": 2, "missing_from": 1 }]);
    assert_eq!(connector.call("watched/unproven", None).1, unproven);
    assert_eq!(connector.call("watched", Some(json!({ "wallets": [carol], "from": 1 }))).0, 200);
    wait_for(&connector, &["5.00", "1.00", "7.00"]);
}

#[test]
fn an_acknowledgement_leaves_out_nothing_that_its_call_asks_for() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    after_a_credit_to(&folder, CAROL, "");
    pay(&folder, CAROL, "7");
    let connector = with_carol(&folder, "");
    wait_for_a_stop(&connector, "watched/unproven");
    let body = json!({ "wallets": [folder.wallet(CAROL).id()], "from": 3, "acknowledge": connector.stop_number() });
    assert_eq!(connector.call("watched", Some(body)).0, 200);
    wait_for(&connector, &["1.00", "7.00"]);
}
