//! No single validator, dead pass or stranger stops a feed, and a connector that cannot pay says so.

use serde_json::json;

use crate::connector::{Connector, amounts_of};
use crate::connector_keys::payment;
use crate::feed::{pay, shell};
use crate::harness::{ALICE, BOB, Folder, Localnet, eventually, signal};

const CAROL: &str = "localnet/wallets/carol.key";
const FOUR: &str = "--private --validators 4";

#[track_caller]
fn wait_for(connector: &Connector, amounts: &[&str]) {
    eventually("the feed has every credit", || amounts_of(&connector.movements("")) == amounts);
}

fn watch_carol(folder: &Folder, connector: &Connector) -> u16 {
    connector.call("watched", Some(json!({ "wallets": [folder.wallet(CAROL).id()] }))).0
}

/// Starts the folder's network again, with this credential at validator 3. It gives Bob's options too.
pub fn with_credential(folder: &Folder, credential: &str) -> (Localnet, String) {
    let made = folder.run(&format!("--json credential {credential}")).json(0);
    let settings = "localnet/validator-3/node.toml";
    folder.write(settings, folder.read(settings) + "\n" + made["settings"].as_str().unwrap());
    let (member, token) =
        (folder.genesis().validators[3].governance_key, made["token"].as_str().unwrap());
    (folder.localnet_with(FOUR), format!("--key {BOB} --validator {member} --token {token}"))
}

fn sponsored(folder: &Folder) -> (Localnet, String) {
    drop(folder.localnet_with(FOUR));
    with_credential(folder, &format!("bank --wallet {}", folder.wallet(BOB).id()))
}

#[test]
fn a_feed_starts_again_while_its_sponsor_is_down() {
    let folder = Folder::new();
    let (localnet, options) = sponsored(&folder);
    wait_for(&Connector::start(&folder, &options), &["25.00"]);
    signal("KILL", localnet.validator_processes()[3]);
    pay(&folder, BOB, "2");
    wait_for(&Connector::start(&folder, &options), &["25.00", "2.00"]);
}

#[test]
fn a_feed_begins_while_its_sponsor_is_down() {
    let folder = Folder::new();
    let (localnet, options) = sponsored(&folder);
    signal("KILL", localnet.validator_processes()[3]);
    wait_for(&Connector::start(&folder, &options), &["25.00"]);
}

#[test]
fn a_feed_begins_while_its_sponsor_is_down_with_a_token_of_an_earlier_release() {
    let folder = Folder::new();
    let (localnet, options) = sponsored(&folder);
    signal("KILL", localnet.validator_processes()[3]);
    let options = options.replace(tidewater_client::SPONSORED_TOKEN_PREFIX, "");
    let connector = Connector::start(&folder, &options);
    eventually("it has filed, or given up", || {
        let (code, status) = connector.status();
        code == 503 || status["next_position"] == 1
    });
    let movements = connector.movements("");
    tidewater_testkit::expect_failure("remit-2", "it waits for its sponsor", || {
        assert!(!movements.is_empty(), "it waits for its sponsor");
    });
}

#[test]
fn a_feed_with_only_a_members_token_misses_no_hold_if_it_begins_in_an_outage() {
    let folder = Folder::new();
    drop(folder.localnet_with(FOUR));
    let (localnet, options) = with_credential(&folder, "connector");
    signal("KILL", localnet.validator_processes()[3]);
    let terms = format!("--to {BOB} --amount 1 --resolver {BOB} --expires-in 1h");
    folder.run(&format!("--json hold --from {ALICE} {terms}")).json(0);
    pay(&folder, BOB, "2");
    let connector = Connector::start(&folder, &options);
    connector.wait_for_status(503);
    drop((connector, localnet));
    let _localnet = folder.localnet_with(FOUR);
    let connector = Connector::start(&folder, &options);
    wait_for(&connector, &["25.00", "2.00"]);
    assert!(connector.call("movements", None).1.get("holds").is_some());
}

#[test]
fn one_validator_with_open_reads_gives_no_right_to_watch() {
    let folder = Folder::new();
    drop(folder.localnet_with(FOUR));
    let settings = "localnet/validator-0/node.toml";
    let text = folder.read(settings);
    assert!(text.contains("open_reads = false"));
    folder.write(settings, text.replace("open_reads = false", "open_reads = true"));
    let _localnet = folder.localnet_with(FOUR);
    let connector = Connector::start(&folder, &format!("--key {BOB} --validator 0"));
    assert_eq!(watch_carol(&folder, &connector), 422);
    wait_for(&connector, &["25.00"]);
}

#[test]
fn a_pass_that_has_expired_or_is_no_members_does_not_hide_the_wallets_own() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--private --validators 1");
    let expired = "localnet/validator-0/governance.key --valid-for 1s";
    let passes = [CAROL, expired].map(|it| folder.run(&format!("pass --member {it}")).output);
    std::thread::sleep(std::time::Duration::from_secs(2));
    for (name, pass) in ["stranger", "expired"].into_iter().zip(passes) {
        let connector = Connector::named(&folder, name, &format!("--key {ALICE} --pass {pass}"));
        assert_eq!(watch_carol(&folder, &connector), 422, "{name}");
        assert_eq!(connector.order("payments", name, payment(&folder, ALICE)).0, 200, "{name}");
        eventually("it is filed", || !connector.movements(&format!("reference={name}")).is_empty());
    }
}

#[test]
fn a_page_of_long_entries_is_cut_by_its_bytes_and_pruning_gets_through_them() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let connector = Connector::start(&folder, &format!("--from 1 --key {ALICE}"));
    let (mut long, leg) = (payment(&folder, ALICE), payment(&folder, ALICE));
    (long["memo"], long["more_legs"]) = ("\u{1}".repeat(4096).into(), vec![leg; 7].into());
    let item = |it| json!({ "reference": format!("K-{it}"), "payment": long });
    assert_eq!(connector.call("payments/batch", Some((0..30).map(item).collect())).0, 200);
    eventually("all are filed", || connector.status().1["next_position"] == 31);
    let first = connector.call("movements", None).1;
    assert!(first.to_string().len() < 5 << 20);
    let rest = connector.movements(&format!("after={}", first["next"]));
    assert_eq!(first["movements"].as_array().unwrap().len() + rest.len(), 240);
    drop(connector);
    let connector = Connector::start(&folder, &format!("--key {ALICE} --keep 1s"));
    eventually("all are deleted", || connector.movements("").is_empty());
}

#[test]
fn a_memo_takes_its_room_once_for_all_legs() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let connector = Connector::start(&folder, &format!("--from 1 --key {ALICE}"));
    let (mut long, leg) = (payment(&folder, ALICE), payment(&folder, ALICE));
    (long["memo"], long["more_legs"]) = ("a".repeat(4096).into(), vec![leg; 7].into());
    assert_eq!(connector.order("payments", "K", long).0, 200);
    wait_for(&connector, &["1.00"; 8]);
    let sum = "sqlite3.connect('connector.db').execute('SELECT sum(length(json)) FROM movements')";
    shell(&folder, &format!("python3 -c \"import sqlite3; print(*{sum}.fetchone())\" > bytes"));
    let bytes: usize = folder.read("bytes").trim().parse().unwrap();
    tidewater_testkit::expect_failure("remit-3", "it is stored for each leg", || {
        assert!(bytes < 4 * 4096, "it is stored for each leg");
    });
}

#[test]
fn pruning_does_not_overtake_the_reader_of_a_wallet_that_rests() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let options = format!("--from 1 --key {BOB} --key {CAROL} --group-key {BOB}");
    let connector = Connector::start(&folder, &options);
    pay(&folder, BOB, "1");
    wait_for(&connector, &["1.00"]);
    let carols = format!("movements?wallet={}", folder.wallet(CAROL).id());
    let next = connector.call(&carols, None).1["next"].take();
    drop(connector);
    let connector = Connector::start(&folder, &format!("{options} --keep 1s"));
    wait_for(&connector, &[]);
    assert_eq!(connector.call(&format!("{carols}&after={next}"), None).0, 200);
}

#[test]
fn a_connector_whose_key_has_been_replaced_says_so() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    crate::withdrawals::amend(&folder, "short", "--set max_deadline_ahead_ms=10000");
    assert_eq!(folder.run("governance wait short").code, 0);
    let connector = Connector::start(&folder, &format!("--key {ALICE}"));
    let body = payment(&folder, ALICE);
    folder.run(&format!("--json wallet replace-key --key {ALICE} --new other.key")).json(0);
    for (code, answer) in [connector.order("payments", "K", body), connector.status()] {
        assert!(code >= 422 && answer.to_string().contains("no longer signs for"), "{answer}");
    }
}
