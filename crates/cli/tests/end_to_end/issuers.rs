//! What the members can allow an issuer, and the pass for one currency.

use crate::handovers::{amend, founders};
use crate::harness::{ALICE, BOB, Folder};

const ISSUER: &str = "localnet/wallets/issuer.key";

#[test]
fn a_quorum_cannot_seize_money_whose_holder_has_had_no_time_to_leave() {
    let folder = Folder::new();
    let _localnet = folder.localnet(4);
    let [signing, recovery] = ["ours.key", "spare.key"]
        .map(|it| folder.run(&format!("wallet new {it} --for {ISSUER}")).output.trim().to_owned());
    let reset = format!("--reset-issuer USD --signing-key {signing} --recovery-key {recovery}");
    let before = crate::pay_file::balance(&folder);
    folder
        .run(&format!("governance draft {reset} --set issuer_seizes_USD=1 --out both"))
        .assert_fails_with("only in genesis");
    amend(&folder, "coup", &reset, &founders());
    folder.run(&format!("--json wallet freeze {BOB} --key ours.key")).json(0);
    folder.run(&format!("wallet seize {BOB} --amount 2 --key ours.key"));
    let after = crate::pay_file::balance(&folder);
    assert!(after == before, "his money is taken");
}

#[test]
fn an_issuer_vets_and_seizes_only_while_the_members_allow_it() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--seizure");
    let seize = |reference| {
        folder.run(&format!(
            "--json wallet seize {BOB} --amount 2 --key {ISSUER} --reference {reference}"
        ))
    };
    let balance = || crate::pay_file::balance(&folder);
    folder.run(&format!("--json wallet freeze {BOB} --key {ISSUER}")).json(0);

    folder
        .run("governance draft --set issuer_seizes_UDS=1 --out typo")
        .assert_fails_with("does not carry");
    folder
        .run("governance draft --set issuer_seizes_USD=2 --out two")
        .assert_fails_with("from 0 to 1");
    amend(&folder, "powers", "--set issuer_opens_USD=1", &founders());
    assert_eq!(seize("COURT-1").json(0)["id"], seize("COURT-1").json(0)["id"]);
    let lines = folder.run(&format!("--json statement {BOB}")).json(0)["lines"].clone();
    let amounts =
        Vec::from_iter(lines.as_array().unwrap().iter().map(|it| it["amount"].as_str().unwrap()));
    assert_eq!(amounts, ["25.00", "-2.00"], "the network's first payment, and one seizure");

    // The issuer's reference is not one of Bob's.
    folder.run(&format!("--json wallet thaw {BOB} --key {ISSUER}")).json(0);
    folder
        .run(&format!("--json send --from {BOB} --to {ALICE} --amount 1 --reference COURT-1"))
        .json(0);

    folder.run("wallet new dave.key");
    let pay_dave = |from, reference| {
        folder.run(&format!("send --from {from} --to dave.key --amount 5 --reference {reference}"))
    };
    assert!(pay_dave(ALICE, "A").output.contains("only the issuer opens one"));
    assert_eq!((pay_dave(ISSUER, "B").code, pay_dave(ALICE, "C").code), (0, 0));

    amend(&folder, "no-more", "--set issuer_seizes_USD=0", &founders());
    folder.run(&format!("--json wallet freeze {BOB} --key {ISSUER}")).json(0);
    let before = balance();
    assert_ne!(seize("COURT-2").code, 0);
    assert_eq!(balance(), before);
    folder.run("--json audit --validator 1").json(0);
}

#[test]
fn a_currencys_pass_opens_its_balances_and_statements_and_nothing_else() {
    let folder = Folder::new();
    let localnet = folder.localnet_with("--private");
    folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1")).json(0);
    let bob = folder.wallet(BOB).id();
    for signer in [&format!("--wallet {ISSUER}"), "--member localnet/validator-2/governance.key"] {
        let pass = folder.run(&format!("pass {signer} --currency USD")).output;
        for command in ["balance", "statement"] {
            folder.run(&format!("--json {command} {bob} --pass {pass}")).json(0);
        }
        for call in ["MXN/balance", "MXN/statement", "MXN/settings", "book"] {
            assert_eq!(
                crate::passes::status_of(&localnet, &format!("wallets/{bob}/{call}"), Some(&pass)),
                403,
                "{call}"
            );
        }
        assert_eq!(crate::passes::status_of(&localnet, "log", Some(&pass)), 403);
    }
    folder.run(&format!("pass --wallet {ALICE} --currency USD")).assert_fails_with("issuer of USD");
    for signer in [ALICE, "localnet/wallets/mxn-issuer.key"] {
        let pass = folder.run(&format!("pass --member {signer} --currency USD")).output;
        assert_eq!(
            crate::passes::status_of(&localnet, &format!("wallets/{bob}/USD/balance"), Some(&pass)),
            403
        );
    }
}
