//! Commands whose wallet, currency or outcome is open to doubt.

use std::fs;
use std::process::Stdio;
use std::time::{Duration, Instant};

use tidewater_protocol::{Currency, Reference};

use crate::harness::{ALICE, BOB, Folder, Process, eventually};
use crate::outside_signers::{hsm_key, new_file};
use crate::pay_file::{balance, pay};

const CAROL: &str = "localnet/wallets/carol.key";
const ISSUER: &str = "localnet/wallets/issuer.key";
const PROVIDER: &str = "localnet/wallets/provider.key";

/// Makes `hsm.key`, whose signer runs these shell commands before it signs an order with the memo `MARKED`.
fn signer_with(folder: &Folder, commands: &str) {
    let (line, key) = hsm_key(folder, "hsm");
    let line = format!("cat >m$$; if grep -qa MARKED m$$; then {commands}; fi; {line} <m$$");
    new_file(folder, "hsm.key", &line, &key).json(0);
}

#[test]
fn a_credit_in_pesos_stops_no_repeat() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let run = |words: String| folder.run(&format!("--json {words}"));
    let send = |key| run(format!("send --from {ALICE} --to {BOB} --amount 1 --reference {key}"));
    let payout = |name| {
        let file = format!("to,amount,reference\n@,1,ROW-{name}");
        pay(&folder, &file, &format!("--run {name} --count 1 --total 1"))
    };
    let first = send("A").json(0);
    payout("A").json(0);
    run(format!("send --from {PROVIDER} --to {ALICE} --amount 100 --currency MXN")).json(0);
    assert_eq!(send("A").json(0)["id"], first["id"]);
    assert_eq!(payout("A").json(0)["paid_before"], 1);
    assert_eq!([send("B").code, payout("B").code], [2, 2]);
    send("C --currency MXN").json(0);
    assert_eq!(send("C").code, 2);
}

#[test]
fn a_file_pays_no_number_twice_however_long_it_is() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let before = balance(&folder);
    pay(&folder, "to,amount,reference\n@,1,000123\n@,1,123", "--run A --count 2 --total 2")
        .assert_fails_with("row 3: 123 repeats row 2");
    pay(&folder, &format!("to,amount,reference\n@,1,{:027}", 88), "--run A --count 1 --total 1")
        .json(0);
    pay(&folder, "to,amount,reference\n@,1,88", "--run B --count 1 --total 1")
        .assert_fails_with("has been paid as");
    assert_eq!(balance(&folder), before + 100);
}

#[test]
fn a_run_that_has_begun_is_open_after_a_freeze_and_pays_no_other_runs_row() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let run = |words: String| folder.run(&format!("--json {words}"));
    // The row cannot be signed at first, so the run has only its note.
    signer_with(&folder, "[ -e held ] && exit 1");
    run(format!("send --from {ALICE} --to hsm.key --amount 50")).json(0);
    let payout = |name: &str, reference: &str| {
        let bob = folder.wallet(BOB).id();
        folder.write("pay.csv", format!("to,amount,reference,memo\n{bob},1,{reference},MARKED"));
        run(format!(
            "pay-file pay.csv --from hsm.key --results out.csv --run {name} --count 1 --total 1"
        ))
    };
    let before = balance(&folder);
    folder.write("held", "");
    assert_ne!(payout("A", "007").code, 0);
    fs::remove_file(folder.path("held")).unwrap();

    run(format!("wallet freeze hsm.key --key {ISSUER}")).json(0);
    let frozen = payout("A", "007");
    assert!(frozen.code == 6 && frozen.errors.contains("frozen"), "{}", frozen.errors);
    run(format!("wallet thaw hsm.key --key {ISSUER}")).json(0);
    payout("B", "7").json(0);
    payout("A", "007").assert_fails_with("007 has been paid as 7");
    assert_eq!(balance(&folder), before + 100);
    fs::remove_file(folder.path("hsm.key")).unwrap();
    assert_eq!(payout("B", "7").code, 6);
}

#[test]
fn a_run_that_has_begun_goes_on_beside_a_row_that_was_cancelled() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    signer_with(&folder, "[ -e held ] && exit 1");
    folder.run(&format!("--json send --from {ALICE} --to hsm.key --amount 50")).json(0);
    let bob = folder.wallet(BOB).id();
    folder
        .write("pay.csv", format!("to,amount,reference,memo\n{bob},1,A,MARKED\n{bob},2,B,MARKED"));
    let payout = |name: &str| {
        folder.run(&format!(
            "pay-file pay.csv --from hsm.key --results out.csv --run {name} --count 2 --total 3"
        ))
    };
    let before = balance(&folder);
    folder.write("held", "");
    assert_eq!(payout("FIRST").code, 6);
    fs::remove_file(folder.path("held")).unwrap();
    folder.run("--json cancel --from hsm.key --reference A").json(0);
    payout("OTHER").assert_fails_with("it needs a new reference");
    assert_eq!(payout("FIRST").code, 1);
    assert_eq!(balance(&folder), before + 200);
    assert!(folder.read("out.csv").contains("conflict"));
}

#[test]
fn a_key_with_its_own_wallet_must_say_whether_it_acts_for_an_issuer() {
    let folder = Folder::new();
    let _localnet = folder.localnet(4);
    let run = |words: &str| folder.run(&format!("--json {words}"));
    let signing = folder.run(&format!("wallet new minting.key --for {ISSUER}")).output;
    let reset = format!("--signing-key {signing} --recovery-key {}", folder.wallet(ALICE).id());
    crate::upgrade::amend(&folder, "reset", &format!("--reset-issuer USD {reset}"));
    run(&format!("wallet freeze {BOB} --key {ALICE}")).assert_fails_with("not a key of the issuer");
    let replace = |new: &str| run(&format!("wallet replace-key --key {ALICE} --new {new}"));
    replace("own.key").assert_fails_with("--for");
    replace(&format!("own.key --for {ALICE}")).json(0);
    let send = |key| run(&format!("send --from {key} --to {BOB} --amount 2000000")).code;
    assert_eq!([send("own.key"), send("minting.key")], [3, 0]);
    replace(&format!("next.key --for {ISSUER}")).json(0);
    assert_eq!(send("next.key"), 0);
}

#[test]
fn a_draft_that_comes_after_its_holds_expiry_is_not_called_final() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let run = |words: String| folder.run(&format!("--json {words}"));
    let terms = format!("--from {ALICE} --to {BOB} --amount 5 --resolver {BOB} --expires-in 8s");
    let hold = run(format!("hold {terms}")).json(0)["id"].as_str().unwrap().to_owned();
    let settle = format!("settle {hold} --key {BOB} --reference LATE");
    run(format!("{settle} --out draft")).json(0);
    eventually("it has expired", || {
        run(format!("hold-status {hold}")).output.contains("\"expired\"")
    });
    run("submit draft".into()).json(8);
    run(settle).json(3);
}

/// The signature is held back until too little time is left for another. On a busy machine it expires.
#[test]
fn an_order_that_a_handover_has_made_stale_is_not_called_refused() {
    let folder = Folder::new();
    let _localnet = folder.localnet(4);
    signer_with(&folder, ": >asked; while [ -e held ]; do sleep 0.02; done");
    folder.run(&format!("--json send --from {ALICE} --to hsm.key --amount 50")).json(0);
    folder.write("held", "");
    let send =
        format!("--json send --from hsm.key --to {BOB} --amount 1 --reference R --memo MARKED");
    let (mut command, began) = (folder.command(&format!("{send} --valid-for 8s")), Instant::now());
    let mut sending = Process(command.stdout(Stdio::null()).spawn().unwrap());
    eventually("it is being signed", || folder.path("asked").exists());
    crate::upgrade::amend(&folder, "any", "--set issuer_opens_MXN=1");
    std::thread::sleep(Duration::from_millis(7_200).saturating_sub(began.elapsed()));
    fs::remove_file(folder.path("held")).unwrap();
    let code = sending.0.wait().unwrap().code();
    assert!(matches!(code, Some(4 | 6)), "{code:?}");
    folder.run(&send).json(0);
}

#[tokio::test]
async fn a_cancellation_does_not_deny_a_corrected_payment_that_was_made_plainly() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    folder
        .run(&format!("--json send --from {ALICE} --to {BOB} --amount 2000000 --reference R"))
        .json(3);
    let client = folder.client();
    let mut order = client.order(folder.wallet(BOB).id(), Currency::USD, 20_000_000).await;
    order.reference = Reference::from_text("R").unwrap();
    let paid = client.submit(folder.wallet(ALICE).sign(&order).unwrap()).await.unwrap();
    let cancelled = folder.run(&format!("cancel --from {ALICE} --reference R"));
    assert_eq!(cancelled.code, 6, "it says that nothing was paid");
    assert!(cancelled.errors.contains(&paid.entry().id.to_string()), "{}", cancelled.errors);
}

#[tokio::test]
async fn a_no_names_what_was_paid_plainly_to_somebody_else() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let send = format!("send --from {ALICE} --to {BOB} --amount 2000000 --reference R");
    assert_eq!(folder.run(&send).code, 3);
    let client = folder.client();
    let mut order = client.order(folder.wallet(CAROL).id(), Currency::USD, 150).await;
    order.reference = Reference::from_text("R").unwrap();
    let fee = client.submit(folder.wallet(ALICE).sign(&order).unwrap()).await.unwrap();
    for (command, code) in [(send, 3), (format!("cancel --from {ALICE} --reference R"), 0)] {
        let run = folder.run(&command);
        assert_eq!(run.code, code);
        assert!(run.errors.contains(&fee.entry().id.to_string()), "{command}: {}", run.errors);
    }
}
