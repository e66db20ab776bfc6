//! Whoever ends a hold does not choose which invoice looks paid.

use std::process::Command;

use serde_json::{Value, json};
use tidewater_protocol::Reference;

use crate::connector::Connector;
use crate::harness::{ALICE, BOB, Folder, eventually};

const CAROL: &str = "localnet/wallets/carol.key";

/// Carol settles INV-1 as its resolver, and releases INV-3 as a stranger. Gives a moment between the
/// holds and their endings.
fn end_two_holds_under_other_references(folder: &Folder) -> String {
    let text = |command: &str, field: &str| {
        folder.run(&format!("--json {command}")).json(0)[field].as_str().unwrap().to_owned()
    };
    let hold = |terms| text(&format!("hold --from {ALICE} --to {BOB} --amount 9 {terms}"), "id");
    let first = hold(format!("--reference INV-1 --resolver {CAROL} --expires-in 1h"));
    let second = hold(format!("--reference INV-3 --resolver {BOB} --expires-in 15s"));
    let between = text("supply", "at");
    text(&format!("settle {first} --key {CAROL} --reference INV-2"), "id");
    eventually("it has expired", || text(&format!("hold-status {second}"), "state") == "expired");
    text(&format!("release {second} --key {CAROL} --reference INV-4"), "id");
    between
}

fn references(lines: &Value) -> Value {
    let steps = lines.as_array().unwrap().iter().filter(|it| it["hold"].is_string());
    steps.map(|it| json!([it["reference"], it["resolver_reference"]])).collect()
}

#[test]
fn statements_and_proofs_show_the_reference_that_the_payer_signed() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let since = format!("--since {}", end_two_holds_under_other_references(&folder));
    let shown = |it: &str| references(&folder.run(&format!("--json {it}")).json(0)["lines"]);
    assert_eq!(shown(&format!("statement {BOB}")), json!([["INV-1", "INV-2"]]));
    let alices = json!([["INV-1", "INV-2"], ["INV-1", "INV-2"], ["INV-3", null]]);
    assert_eq!(shown(&format!("statement {ALICE} {since} --proof proof")), alices);
    assert_eq!(shown("verify proof"), alices);
    for options in [BOB, ALICE].map(|it| [it.into(), format!("{it} --csv")]).as_flattened() {
        let text = folder.run(&format!("statement {options}")).output;
        assert_eq!(["INV-1", "INV-2", "INV-4"].map(|it| text.contains(it)), [true, false, false]);
    }

    let mut proof: Value = serde_json::from_str(&folder.read("proof")).unwrap();
    let records = &mut proof["movements"]["records"];
    let others = records[1].as_object_mut().unwrap().remove("hold").unwrap();
    folder.write("without", proof.to_string());
    assert_eq!(shown("verify without")[2], json!(["", null]));
    proof["movements"]["records"][0]["hold"] = others;
    folder.write("swapped", proof.to_string());
    let verdict = folder.run("verify swapped");
    assert!(verdict.code == 7 && verdict.output.contains("another's hold"), "{}", verdict.output);
}

#[test]
fn the_feed_files_and_finds_an_ending_under_its_holds_reference() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let connector = Connector::start(&folder, &crate::feed::watching(&folder, &[ALICE, BOB]));
    end_two_holds_under_other_references(&folder);
    let check = |connector: Connector| {
        eventually("all are filed", || {
            connector.call("movements", None).1.to_string().contains("\"release\"")
        });
        let found = |it| references(&connector.movements(&format!("reference={it}")).into());
        let settled = ["INV-1", "INV-2"];
        assert_eq!(found("INV-1"), json!([["INV-1", null], settled, settled, settled]));
        assert_eq!(found("INV-3"), json!([["INV-3", null], ["INV-3", null]]));
        assert_eq!([found("INV-2"), found("INV-4")], [json!([]), json!([])]);
    };
    check(connector);

    // A database with only the first step's tables, and with the endings under a signer's reference.
    let first_step = include_str!("../../../connector/src/schema/1.sql");
    let signers = Reference::from_text("INV-2").unwrap();
    let script = format!(
        "{first_step}; ATTACH 'connector.db' AS new;
        INSERT INTO feed SELECT only_row, network, next_position, 0, 0 FROM new.feed;
        INSERT INTO movements SELECT number, wallet, reference, json FROM new.movements;
        UPDATE movements SET reference = '{signers}',
            json = replace(replace(json, 'INV-1', 'INV-2'), 'INV-3', 'INV-2')
            WHERE json NOT LIKE '%\"step\":\"hold\"%';"
    );
    let load = "import sqlite3, sys; sqlite3.connect('old.db').executescript(sys.argv[1])";
    let mut python = Command::new("python3");
    assert!(
        python.current_dir(folder.path("")).args(["-c", load, &script]).status().unwrap().success()
    );
    check(Connector::start(&folder, "--database sqlite:old.db"));
}
