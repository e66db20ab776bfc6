//! What the commands print, and their exit codes.

use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};

use crate::harness::{ALICE, BOB, Folder};

#[test]
fn each_outcome_has_its_own_exit_code() {
    let folder = Folder::new();
    let _network = folder.localnet(4);
    let send = |options: &str| folder.run(&format!("--json send --to {BOB} {options}"));

    assert_eq!(send(&format!("--from {ALICE} --amount 0.05")).json(0)["status"], "applied");
    let rejected = send(&format!("--from {ALICE} --amount 9999999.99")).json(3);
    let outcome = &rejected["receipt"]["inclusion"]["entry"]["outcome"];
    assert_eq!(outcome, &json!({ "rejected": "insufficient_funds", "leg": 0 }));

    let late = send(&format!("--from {ALICE} --amount 0.06 --valid-for 0s --receipt expired.json"));
    assert_eq!(late.json(4)["status"], "expired");
    assert_eq!(folder.run("--json receipt verify expired.json").json(4), late.json(4));

    folder.run("--json wallet new stranger.key").json(0);
    let refused = send("--from stranger.key --amount 0.05").json(5);
    assert_eq!(refused["refusal"]["reason"], "unknown_sender");

    let unsent = send(&format!("--from {ALICE} --amount 0.08 --sign-only")).json(0);
    let pending = folder.run(&format!("--json receipt get {}", unsent["id"].as_str().unwrap()));
    assert_eq!(pending.json(6)["status"], "pending");

    assert_eq!(send("--amount nothing").code, 2);
    folder.assert_balance(BOB, 100_002_505);
    let log = folder.run("log").output;
    assert_eq!(log.lines().count(), 6, "{log}");
    assert!(log.lines().nth(4).unwrap().contains("insufficient funds"), "{log}");
}

#[test]
fn a_receipt_verifies_offline_and_no_altered_one_does() {
    let folder = Folder::new();
    let network = folder.localnet(1);
    let send =
        format!("--json send --from {ALICE} --to {BOB} --amount 0.05 --receipt receipt.json");
    let receipt = folder.run(&send).json(0);
    let other = network.welcome["first"].clone();
    drop(network);
    assert!(folder.run("receipt verify receipt.json").output.contains("applied"));

    let alterations = [
        ("/transfer/action/legs/0/amount", json!("5000")),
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
