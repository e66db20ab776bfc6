//! Payments of several legs, the control of a wallet, and idempotency.

use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};
use tidewater_node::{Hooks, Node, NodeConfig};

use crate::connector_keys::outside_key;
use crate::harness::{ALICE, BOB, Folder, Process, eventually, signal};

const PROVIDER: &str = "localnet/wallets/provider.key";
const MARIA: &str = "localnet/wallets/maria.key";
const ISSUER: &str = "localnet/wallets/issuer.key";

fn outcome(verdict: &Value) -> &Value {
    &verdict["receipt"]["inclusion"]["entry"]["outcome"]
}

fn exchange(pesos: &str) -> String {
    format!("payment draft --leg {ALICE} {PROVIDER} 25 USD --leg {PROVIDER} {MARIA} {pesos} MXN")
}

#[test]
fn an_exchange_passed_around_as_a_file_applies_whole_and_once() {
    let folder = Folder::new();
    let _network = folder.localnet(4);
    let draft = format!("--json {} --reference INV-7 --out exchange", exchange("426.25"));
    let id = folder.run(&draft).json(0)["id"].clone();
    folder.run(&format!("payment sign exchange --key {BOB}")).assert_fails_with("not among");
    let seen = folder.run(&format!("payment sign exchange --key {ALICE}")).output;
    let provider = folder.wallet(PROVIDER).id();
    assert!(seen.contains(&format!("426.25 MXN from {provider}")), "{seen}");
    assert!(seen.contains(&format!("must sign  {provider}")), "{seen}");
    folder.run("submit exchange").assert_fails_with(&format!("signature of {provider}"));
    let signed = folder.run(&format!("--json payment sign exchange --key {PROVIDER}")).json(0);
    assert_eq!(signed["missing"], json!([]));
    assert_eq!(folder.run("--json submit exchange --receipt receipt.json").json(0)["id"], id);
    assert!(folder.run("receipt verify receipt.json").output.contains("leg 1      426.25 MXN"));

    assert_eq!(folder.run(&draft).json(0)["id"], id, "the reference names the same payment");
    folder.run("--json submit exchange").json(0);
    folder.assert_balance(&format!("{MARIA} --currency MXN"), 42_625);
    folder.assert_balance(PROVIDER, 100_002_500);
    folder.run(&format!("{} --out {BOB}", exchange("1"))).assert_fails_with("something else");
}

#[test]
fn at_a_terminal_nothing_is_signed_until_it_has_been_shown_and_agreed_to() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    folder.run(&format!("--json {} --out exchange", exchange("426.25"))).json(0);
    let sign = format!("{} payment sign exchange --key {ALICE}", env!("CARGO_BIN_EXE_tidewater"));
    for (answer, missing) in [("n", 2), ("y", 1)] {
        let typing = format!("echo {answer} | script --command '{sign}' /dev/null");
        let terminal =
            Command::new("sh").args(["-c", &typing]).current_dir(folder.path("")).output();
        let shown = String::from_utf8(terminal.unwrap().stdout).unwrap();
        assert!(shown.split_once("Sign it?").unwrap().0.contains("426.25 MXN"), "{shown}");
        let state = folder.run("--json payment show exchange").json(0);
        assert_eq!(state["missing"].as_array().unwrap().len(), missing);
    }
}

#[test]
fn k7_the_time_that_a_draft_has_left_is_counted_from_the_ledgers() {
    let folder = Folder::new();
    drop(folder.localnet(1));
    let config = NodeConfig::read(&folder.path("localnet/validator-0/node.toml")).unwrap();
    let wall_clock = Arc::new(|| SystemTime::now() + Duration::from_secs(3600));
    let _node = Node::start(&config, Hooks { wall_clock, ..Hooks::default() }).unwrap();
    eventually("the ledger is ahead", || {
        let balance = folder.run(&format!("--json balance {BOB}"));
        let time =
            |it: Value| Duration::from_micros(it["statement"]["timestamp"].as_u64().unwrap());
        balance.code == 0 && SystemTime::UNIX_EPOCH + time(balance.json(0)) > SystemTime::now()
    });
    let mut left_s = None;
    eventually("a draft is shown", || {
        let shown = folder.run(&format!("{} --out exchange", exchange("426.25"))).output;
        left_s = shown.split_once("(in ").and_then(|(_, it)| it.split(' ').next()?.parse().ok());
        left_s.is_some()
    });
    assert!(left_s <= Some(60), "{left_s:?}");
}

#[test]
fn a_provider_that_is_short_of_pesos_keeps_no_dollars() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let mut digits = folder.run(&exchange("10000000.01")).output;
    for key in [ALICE, PROVIDER] {
        digits = folder.run(&format!("payment sign {digits} --key {key}")).output;
    }
    let rejected = folder.run(&format!("--json submit {digits}")).json(3);
    assert_eq!(outcome(&rejected), &json!({ "rejected": "insufficient_funds", "leg": 1 }));
    let text = folder.run(&format!("submit {digits}")).output;
    assert!(text.contains("rejected at leg 1:"), "{text}");
    assert!(text.contains("leg 1      10000000.01 MXN"), "{text}");
    folder.assert_balance(PROVIDER, 100_000_000);
    let nine_legs = format!("--leg {ALICE} {BOB} 1 USD ").repeat(9);
    folder.run(&format!("payment draft {nine_legs}")).assert_fails_with("at most 8 legs");
}

#[test]
fn the_recovery_key_takes_a_wallet_back_from_a_thief() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let open = format!("--json wallet open dave.key --from {ALICE} --amount 15");
    let opened = folder.run(&open).json(0);
    assert_eq!(folder.run(&open).json(0), opened, "a second run pays nothing");
    folder.run("--json wallet replace-key --key dave.key --new thief.key").json(0);
    let usurp = folder.run("--json wallet recovery-key --key thief.key --new other.key");
    assert!(usurp.code != 0 && usurp.output.contains("wrong_key"), "{}", usurp.output);
    folder.run("--json wallet replace-key --key dave.recovery --new fresh.key").json(0);

    let send = |key: &str| folder.run(&format!("--json send --from {key} --to {BOB} --amount 1"));
    for retired in ["dave.key", "thief.key", "dave.recovery"].map(send) {
        assert!(retired.code != 0 && retired.output.contains("wrong_key"), "{}", retired.output);
    }
    send("fresh.key").json(0);
    folder.assert_balance(opened["wallet"].as_str().unwrap(), 1400);
    let settings = folder.run("wallet settings dave.key").output;
    assert!(settings.contains(&format!("signing key   {}", folder.wallet("fresh.key").id())));
    assert!(settings.contains("reserves      2.00 USD"), "{settings}");
}

#[test]
fn consent_and_a_freeze_each_stop_a_credit() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    folder.run(&format!("--json wallet consent on --key {BOB}")).json(0);
    let unasked = folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1"));
    assert_eq!(outcome(&unasked.json(3))["rejected"], "consent_required");
    let pay_with_consent = || {
        folder.run(&format!("--json payment draft --leg {ALICE} {BOB} 1 USD --out it")).json(0);
        for key in [BOB, ALICE] {
            folder.run(&format!("--json payment sign it --key {key}")).json(0);
        }
        folder.run("--json submit it")
    };
    folder.run(&format!("wallet freeze {BOB} --key {ALICE}")).assert_fails_with("issuer of USD");
    folder.run(&format!("--json wallet freeze {BOB} --key {ISSUER}")).json(0);
    assert_eq!(outcome(&pay_with_consent().json(3))["rejected"], "frozen");
    folder.run(&format!("--json wallet thaw {BOB} --key {ISSUER}")).json(0);
    pay_with_consent().json(0);
    folder.assert_balance(BOB, 100_002_600);
}

#[test]
fn a_reference_is_paid_once_by_rivals_and_after_a_kill() {
    let folder = Folder::new();
    let network = folder.localnet(4);
    let send = format!("--json send --from {ALICE} --to {BOB} --reference INV-42 --amount");
    let validators = network.validator_processes();
    // Nothing is signed before the book has been read, so the signer holds all four until the pause.
    let hold = "grep -q INV-42 m$$ && { echo >> held; while [ -e gate ]; do sleep 0.05; done; echo >> freed; }";
    outside_key(&folder, hold);
    ["gate", "held", "freed"].into_iter().for_each(|name| folder.write(name, ""));
    let slow = format!("{send} 7").replace(ALICE, "slow.key");
    let start = || Process(folder.command(&slow).stdout(Stdio::null()).spawn().unwrap());
    let (mut victim, rivals) = (start(), [(); 3].map(|()| start()));
    eventually("all four are about to sign", || folder.read("held").len() == 4);
    validators.iter().for_each(|&process| signal("STOP", process));
    std::fs::remove_file(folder.path("gate")).unwrap();
    eventually("all four sign", || folder.read("freed").len() == 4);
    assert!(victim.0.try_wait().unwrap().is_none(), "the victim's order is open");
    drop(victim);
    validators.iter().for_each(|&process| signal("CONT", process));
    assert!(rivals.into_iter().all(|mut rival| rival.0.wait().unwrap().success()));

    let again = folder.run(&format!("{send} 7.00")).json(0);
    assert_eq!(again["receipt"]["inclusion"]["entry"]["position"], 1);
    folder.run(&format!("{send} 8")).assert_fails_with("other contents");
    folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1")).json(0);
    // Each run has signed an order of its own, and the ledger has rejected all but the first.
    let log = folder.run("--json log").output;
    assert_eq!(log.lines().filter(|it| !it.contains("duplicate_reference")).count(), 3, "{log}");
    folder.assert_balance(BOB, 100_003_300);
}

#[test]
fn a_reference_whose_transfer_expired_can_be_paid() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let send = format!("--json send --from {ALICE} --to {BOB} --amount 7 --reference INV-42");
    let expired = folder.run(&format!("{send} --valid-for 0s")).json(4);
    let paid = folder.run(&send).json(0);
    assert_ne!(paid["id"], expired["id"]);
    assert_eq!(folder.run(&send).json(0)["id"], paid["id"]);
    folder.assert_balance(BOB, 100_003_200);
}
