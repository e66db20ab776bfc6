//! No single validator, dead pass or stranger stops a feed, and a connector that cannot pay says so.

use serde_json::json;

use crate::connector::{Connector, amounts_of};
use crate::connector_keys::payment;
use crate::feed::pay;
use crate::harness::{ALICE, BOB, Folder, eventually, signal};

const CAROL: &str = "localnet/wallets/carol.key";
const FOUR: &str = "--private --validators 4";

#[track_caller]
fn wait_for(connector: &Connector, amounts: &[&str]) {
    eventually("the feed has every credit", || amounts_of(&connector.movements("")) == amounts);
}

fn watch_carol(folder: &Folder, connector: &Connector) -> u16 {
    connector.call("watched", Some(json!({ "wallets": [folder.wallet(CAROL).id()] }))).0
}

#[test]
fn a_feed_begins_while_its_sponsor_is_down() {
    let folder = Folder::new();
    let localnet = folder.localnet_with(FOUR);
    let sponsor = folder.genesis().validators[3].governance_key;
    signal("KILL", localnet.validator_processes()[3]);
    let options = format!("--key {BOB} --validator {sponsor} --token a-credential-of-that-member");
    wait_for(&Connector::start(&folder, &options), &["25.00"]);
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
