//! What the commands print, and their exit codes.

use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};

use crate::harness::{ALICE, BOB, Folder};

#[test]
fn each_outcome_has_its_own_exit_code() {
    let folder = Folder::new();
    let _network = folder.localnet(4);
    let send = |options: &str| folder.run(&format!("--json send --to {BOB} {options}"));

    assert_eq!(send(&format!("--from {ALICE} --amount 5")).json(0)["status"], "applied");
    let rejected = send(&format!("--from {ALICE} --amount 999999999")).json(3);
    let outcome = &rejected["receipt"]["inclusion"]["entry"]["outcome"];
    assert_eq!(outcome, &json!({ "rejected": "insufficient_funds" }));

    let late = send(&format!("--from {ALICE} --amount 6 --valid-for 0s --receipt expired.json"));
    assert_eq!(late.json(4)["status"], "expired");
    assert_eq!(folder.run("--json receipt verify expired.json").json(4), late.json(4));

    folder.run("--json wallet new stranger.key").json(0);
    let refused = send("--from stranger.key --amount 5").json(5);
    assert_eq!(refused["refusal"]["reason"], "unknown_sender");

    let unsent = send(&format!("--from {ALICE} --amount 8 --sign-only")).json(0);
    let pending = folder.run(&format!("--json receipt get {}", unsent["id"].as_str().unwrap()));
    assert_eq!(pending.json(6)["status"], "pending");

    assert_eq!(send("--amount nothing").code, 2);
    folder.assert_balance(BOB, 100_002_505);
    let log = folder.run("log").output;
    assert_eq!(log.lines().count(), 4, "{log}");
    assert!(log.ends_with("rejected: insufficient funds\n"));
}

#[test]
fn a_receipt_verifies_offline_and_no_altered_one_does() {
    let folder = Folder::new();
    let network = folder.localnet(1);
    let send = format!("--json send --from {ALICE} --to {BOB} --amount 5 --receipt receipt.json");
    let receipt = folder.run(&send).json(0);
    let other = network.welcome["first"].clone();
    drop(network);
    assert!(folder.run("receipt verify receipt.json").output.contains("applied"));

    let alterations = [
        ("/transfer/amount", json!(5000)),
        ("/transfer", other["transfer"].clone()),
        ("/receipt", other["receipt"].clone()),
        ("/status", json!("rejected")),
        ("/receipt/inclusion/entry/position", json!(0)),
        ("/receipt/results/statement/timestamp", json!(1)),
        ("/receipt", Value::Null),
    ];
    for (field, value) in alterations {
        let mut altered = receipt.clone();
        *altered.pointer_mut(field).unwrap() = value;
        folder.write("altered.json", altered.to_string());
        assert_eq!(folder.run("receipt verify altered.json").code, 7, "{field}");
    }
    let expecting = format!("receipt verify receipt.json --id {}", other["id"].as_str().unwrap());
    assert_eq!(folder.run(&expecting).code, 7);
    folder.write("other.json", folder.read("localnet/genesis.json").replace("localnet", "other"));
    assert_eq!(folder.run("receipt verify receipt.json --genesis other.json").code, 7);
}

#[test]
fn a_statement_pages_through_a_wallets_own_transfers() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let carol = "localnet/wallets/carol.key";
    for (from, to, amount) in [(BOB, carol, 1), (ALICE, carol, 2), (carol, BOB, 3)] {
        folder.run(&format!("--json send --from {from} --to {to} --amount {amount}")).json(0);
    }
    let page = |options: &str| folder.run(&format!("--json statement {BOB} {options}")).json(0);
    let amounts = |page: &Value| {
        let records = page["records"].as_array().unwrap().iter();
        records.map(|record| record["transfer"]["amount"].as_u64().unwrap()).collect::<Vec<_>>()
    };
    let first = page("--limit 2");
    let second = page(&format!("--limit 2 --cursor {}", first["next"]));
    assert_eq!([amounts(&first), amounts(&second)], [vec![3, 1], vec![2500]]);
    assert!(second["next"].is_null());
}

#[test]
fn a_key_file_is_private_and_is_never_replaced() {
    let folder = Folder::new();
    let made = folder.run("--json wallet new mine.key").json(0);
    let path = folder.path("mine.key");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    folder.run("wallet new mine.key").assert_fails_with("exists");
    assert_eq!(folder.run("--json wallet show mine.key").json(0), made);

    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
    folder.run("wallet show mine.key").assert_fails_with("chmod 600");
}

#[test]
fn without_a_network_the_error_says_what_to_do() {
    Folder::new().run("status").assert_fails_with("tidewater localnet");
}
