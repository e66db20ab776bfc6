//! A resolver that is a desk's key, and has no account.

use crate::harness::{ALICE, BOB, Folder};

#[test]
fn a_resolver_without_an_account_or_a_pass_learns_that_its_hold_has_ended() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--validators 1 --private");
    let run = |command: &str, code| folder.run(&format!("--json {command}")).json(code);
    run("wallet new desk.key", 0);
    let terms = "--amount 9 --resolver desk.key --expires-in 1h";
    let placed = run(&format!("hold --from {ALICE} --to {BOB} {terms}"), 0);
    let hold = placed["id"].as_str().unwrap();
    run(&format!("settle {hold} --key desk.key --reference DESK-1"), 0);
    let second = run(&format!("settle {hold} --key desk.key --reference DESK-2"), 8);
    assert_eq!(second["refusal"]["reason"], "no_hold");
    let state = |options: &str| run(&format!("hold-status {hold} {options}"), 0)["state"].take();
    let states = ["", "--as desk.key", &format!("--as {BOB}")].map(state);
    assert_eq!(states, ["ended", "ended", "settled"]);
}
