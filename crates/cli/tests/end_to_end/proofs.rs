//! Files for a regulator, who has only genesis.

use std::time::{Duration, SystemTime};

use humantime::format_rfc3339_micros as rfc3339;
use serde_json::{Value, json};

use crate::harness::{ALICE, BOB, Folder};

const ISSUER: &str = "localnet/wallets/issuer.key";

#[track_caller]
fn assert_same_at_a_later_block(mut shown: Value, earlier: &Value) {
    let height = std::mem::replace(&mut shown["height"], earlier["height"].clone());
    assert!(height.as_u64().unwrap() >= earlier["height"].as_u64().unwrap());
    assert_eq!(&shown, earlier);
}

#[test]
fn a_statement_a_past_balance_and_a_supply_verify_offline_and_no_altered_one_does() {
    let folder = Folder::new();
    let network = folder.localnet(4);
    let run = |arguments: &str| folder.run(&format!("--json {arguments}")).json(0);
    let send = |from, to, amount| run(&format!("send --from {from} --to {to} --amount {amount}"));
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let earlier = send(ISSUER, BOB, "1");
    let first_supply = run("supply");
    send(ISSUER, BOB, "100");
    send(BOB, ISSUER, "30");
    let others = send(ISSUER, ALICE, "5");
    let rejected = folder.run(&format!("--json send --from {BOB} --to {ALICE} --amount 9999999"));
    let hold = |from, to| {
        run(&format!("hold --from {from} --to {to} --amount 8 --resolver {to} --expires-in 1h"))
    };
    let hidden = hold(BOB, ALICE);
    hold(ISSUER, BOB);
    run(&format!("settle {} --key {BOB} --amount 2", text(&hold(ISSUER, BOB)["id"])));
    let second_supply = run("supply");
    let later = send(ISSUER, BOB, "1000");

    let (since, until) = (text(&first_supply["at"]), text(&second_supply["at"]));
    let shown = [
        run(&format!("statement {BOB} --since {since} --until {until} --proof statement")),
        run(&format!("balance {BOB} --at {until} --proof then")),
        run(&format!("balance {BOB} --proof now")),
        run(&format!("supply --at {since} --proof supply")),
        {
            run(&format!("release {} --key {ALICE}", text(&hidden["id"])));
            run(&format!("balance {BOB} --at {until} --holds --proof held"))
        },
    ];
    assert_eq!([&shown[0]["opening"], &shown[0]["closing"]], ["1000026.00", "1000090.00"]);
    assert_eq!([&shown[1]["balance"], &shown[2]["balance"]], ["1000090.00", "1001090.00"]);
    assert_eq!(shown[2]["held"], "8.00");
    assert_same_at_a_later_block(shown[3].clone(), &first_supply);
    assert_eq!([&shown[4]["balance"], &shown[4]["held"]], ["1000090.00", "8.00"]);
    assert_eq!(run(&format!("balance {BOB} --at {since} --holds"))["held"], "0.00");
    assert_same_at_a_later_block(run(&format!("supply --at {until}")), &second_supply);
    run(&format!("balance {ALICE} --proof alices"));
    folder.run("supply --at 2999-01-01").assert_fails_with("future");
    folder.run(&format!("supply --proof {BOB}")).assert_fails_with("something else");
    let after = send(ISSUER, BOB, "3");
    drop(network);
    assert_eq!(
        ["statement", "then", "now", "supply", "held"].map(|it| run(&format!("verify {it}"))),
        shown
    );
    assert_no_altered_one_verifies(&folder, [earlier, others, rejected.json(3), later, after]);
}

/// All these transfers have genuine receipts, and only `later` is among the statement's records.
fn assert_no_altered_one_verifies(
    folder: &Folder,
    [earlier, others, rejected, later, after]: [Value; 5],
) {
    let read = |name| serde_json::from_str::<Value>(&folder.read(name)).unwrap();
    let record =
        |it: &Value| json!({ "transfer": it["transfer"]["bytes"], "receipt": it["receipt"] });
    let records = read("statement")["movements"]["records"].take();
    assert_eq!(records[4]["transfer"], later["transfer"]["bytes"]);
    let without_second = |it| json!([records[0], it, records[2], records[3], records[4]]);
    let alterations = [
        ("statement", "/movements/records", json!(records.as_array().unwrap()[1..])),
        ("statement", "/movements/records", without_second(records[0].clone())),
        ("statement", "/movements/records", without_second(record(&others))),
        ("statement", "/movements/records", without_second(record(&rejected))),
        ("statement", "/movements/records/0", record(&earlier)),
        ("statement", "/movements/records/4", record(&after)),
        ("statement", "/movements/records/0/transfer", later["transfer"]["bytes"].clone()),
        (
            "statement",
            "/movements/records/1/receipt/results",
            records[0]["receipt"]["results"].clone(),
        ),
        ("statement", "/movements/records/0/receipt/results/statement/timestamp", json!(1)),
        ("statement", "/movements/opening/statement/timestamp", json!(1)),
        ("statement", "/movements/opening", Value::Null),
        ("statement", "/movements/since", json!(0)),
        ("statement", "/until", json!(1_u64 << 52)),
        ("then", "/closing/statement/amount", json!("1")),
        ("now", "/balance/statement/amount", json!("1")),
        ("now", "/settings/statement/held", json!("1")),
        ("now", "/settings", read("alices")["settings"].take()),
        ("held", "/movements/records", json!([])),
        ("held", "/settings", read("now")["settings"].take()),
        ("supply", "/closing/statement/amount", json!("1")),
        ("supply", "/closing", read("now")["balance"].take()),
        ("supply", "/movements/records", json!([])),
    ];
    for (name, field, value) in alterations {
        let mut altered = read(name);
        *altered.pointer_mut(field).unwrap() = value;
        folder.write("altered", altered.to_string());
        assert_eq!(folder.run("verify altered").code, 7, "{name} {field}");
    }
    folder.write("other.json", folder.read("localnet/genesis.json").replace("localnet", "other"));
    assert_eq!(folder.run("verify supply --genesis other.json").code, 7);
}

#[test]
fn a_proof_outlasts_its_signers_only_if_it_was_received_before_they_retired() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let run = |arguments: &str| folder.run(&format!("--json {arguments}")).json(0);
    let old = run(&format!("statement {BOB} --proof old"));
    let began = SystemTime::now();
    for step in [
        "draft --set max_deadline_ahead_ms=50000 --out change",
        "sign change --key localnet/validator-0/governance.key --out approval",
        "submit change approval",
        "wait change",
    ] {
        let finished = folder.run(&format!("governance {step}"));
        assert_eq!(finished.code, 0, "{}", finished.errors);
    }
    folder.run("verify old").assert_fails_with("ask for a new proof");
    assert_eq!(run(&format!("verify old --received {}", old["until"].as_str().unwrap())), old);
    // A prover that has yet to hear of the handover writes such a file just after it (K3).
    let received = |time| folder.run(&format!("--json verify old --received {}", rfc3339(time)));
    assert_eq!(received(began + Duration::from_secs(60)).json(0), old);
    let late = SystemTime::now() + Duration::from_secs(61);
    received(late).assert_fails_with("it counts only if it came by");
    // Unless midnight is that near, its signers may have forged it later on that day.
    let day = &old["until"].as_str().unwrap()[..10];
    if rfc3339(late).to_string().starts_with(day) {
        folder
            .run(&format!("verify old --received {day}"))
            .assert_fails_with("ask for a new proof");
    }
    folder.run("verify old --received 2999-01-01").assert_fails_with("ask for a new proof");
    run(&format!("statement {BOB} --until {} --proof new", old["until"].as_str().unwrap()));
    for name in ["old", "new"] {
        folder.write("none.json", r#"{"handovers": []}"#);
        assert_same_at_a_later_block(run(&format!("verify {name} --handovers none.json")), &old);
    }
    folder.write("forged", folder.read("new").replace(":50000", ":50001"));
    assert_eq!(folder.run("verify forged --handovers none.json").code, 7);
}

#[test]
fn a_kept_proof_counts_only_if_the_log_still_has_each_of_its_blocks() {
    let folder = Folder::new();
    let (network, go_back) = crate::feed::network_that_can_go_back(&folder);
    let prove = |name: &str| {
        folder
            .run(&format!("--json send --from {ALICE} --to {BOB} --amount 1 --memo {name}"))
            .json(0);
        folder.run(&format!("--json statement {BOB} --proof {name}")).json(0)
    };
    let undone = prove("undone");
    let network = go_back(network);
    let height = || folder.run(&format!("--json statement {BOB}")).json(0)["height"].as_u64();
    crate::harness::eventually("the log is as long again", || height() > undone["height"].as_u64());
    let sound = prove("sound");
    let read = |name| serde_json::from_str::<Value>(&folder.read(name)).unwrap();
    let mut mixed = read("sound");
    mixed["movements"] = read("undone")["movements"].take();
    folder.write("mixed", mixed.to_string());
    folder.run("verify undone --received 2999-01-01").assert_fails_with("accepted a loss");
    crate::withdrawals::amend(&folder, "change", "--set max_deadline_ahead_ms=50000");
    assert_eq!(folder.run("governance wait change").code, 0);
    let received = sound["until"].as_str().unwrap();
    let verify = |name| folder.run(&format!("--json verify {name} --received {received}"));
    for name in ["undone", "mixed"] {
        verify(name).assert_fails_with("accepted a loss");
    }
    assert_eq!(verify("sound").json(0), sound);
    drop(network);
    verify("undone").assert_fails_with("only the validators");
}

/// An idle network's newest block is up to a second old.
#[test]
fn a_moment_that_has_only_just_passed_is_waited_for() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let balance = format!("balance {BOB}");
    for command in [&balance, &format!("{balance} --holds"), "supply"] {
        folder.run(&format!("--json {command} --at {}", rfc3339(SystemTime::now()))).json(0);
        folder.run(&format!("{command} --at 2999-01-01")).assert_fails_with("in the future");
    }
}

#[test]
fn retired_keys_prove_nothing_of_the_time_after_their_epoch() {
    let folder = Folder::new();
    let (network, go_back) = crate::feed::network_that_can_go_back(&folder);
    crate::withdrawals::amend(&folder, "change", "--set max_deadline_ahead_ms=50000");
    assert_eq!(folder.run("governance wait change --handovers known.json").code, 0);
    let _retired = go_back(network);
    folder.run(&format!("--json balance {BOB} --proof forged --handovers none.json")).json(0);
    assert_eq!(folder.run("verify forged --received 2020-01-01 --handovers known.json").code, 7);
}

#[test]
fn nothing_is_verified_against_a_file_of_handovers_that_is_absent() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let send = format!("--json send --from {ALICE} --to {BOB} --amount 1 --handovers known");
    folder.write("receipt", folder.run(&send).json(0).to_string());
    folder.run(&format!("--json balance {BOB} --proof proof")).json(0);
    for command in ["verify proof", "receipt verify receipt", "audit"] {
        folder.run(&format!("--json {command} --handovers known")).json(0);
        folder.run(&format!("{command} --handovers mistyped")).assert_fails_with("names no file");
    }
}
