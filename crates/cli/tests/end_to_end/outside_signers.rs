//! Keys that never enter the command: in SoftHSM, through PKCS #11.

use std::process::Command;

use serde_json::json;

use crate::connector::Connector;
use crate::harness::{ALICE, BOB, Finished, Folder};

/// Makes a key in a token of its own, and gives its signer command and its public key.
pub fn hsm_key(folder: &Folder, name: &str) -> (String, String) {
    let printed = |command: &mut Command| {
        let ended = command.output().unwrap();
        assert!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
        String::from_utf8(ended.stdout).unwrap().trim().to_owned()
    };
    let mut script =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/ci/soft-hsm"));
    let line = printed(script.arg(folder.path(name)).arg(env!("CARGO_BIN_EXE_tidewater")));
    let key = printed(Command::new("sh").args(["-c", &format!("{line} --public-key")]));
    (line, key)
}

pub fn new_file(folder: &Folder, options: &str, line: &str, key: &str) -> Finished {
    let mut command = folder.command(&format!("--json wallet new {options} --public-key {key}"));
    Finished::of(command.args(["--signer", line]))
}

#[test]
fn a_key_in_an_hsm_does_all_that_a_key_in_a_file_does() {
    let folder = Folder::new();
    let _network = folder.localnet_with("--validators 1 --private");
    let (line, key) = hsm_key(&folder, "hsm");
    let bob = folder.wallet(BOB).id().to_string();
    new_file(&folder, "hsm.key", &line, &bob).assert_fails_with("signature by the key");
    new_file(&folder, "hsm.key", "echo signed", &key).assert_fails_with("64 bytes");
    new_file(&folder, "hsm.key", "exit 3", &key).assert_fails_with("exit status: 3");
    new_file(&folder, "hsm.key", &line, &key).json(0);
    let (vault, recovery) = hsm_key(&folder, "vault");
    new_file(&folder, "hsm.recovery --for hsm.key", &vault, &recovery).json(0);
    let opened = folder.run(&format!("--json wallet open hsm.key --from {ALICE} --amount 50"));
    assert_eq!(opened.json(0)["recovery_key"], recovery);

    let send = format!("--json send --from hsm.key --to {BOB} --amount 7 --reference");
    let long = format!("{send} INV-1 --memo {}", "m".repeat(4096));
    assert_eq!(folder.run(&long).json(0)["id"], folder.run(&long).json(0)["id"]);
    folder.run(&format!("--json payment draft --leg hsm.key {BOB} 1 USD --out draft")).json(0);
    folder.run("--json payment sign draft --key hsm.key").json(0);
    folder.run("--json submit draft").json(0);
    let pass = folder.run("pass --wallet hsm.key").output;
    folder.assert_balance(&format!("{key} --pass {pass}"), 4200);

    let pay_file = |name: &str| {
        let rows: String = (0..20).map(|row| format!("{key},1,{name}-{row}\n")).collect();
        folder.write("rows.csv", format!("to,amount,reference\n{rows}"));
        let control = format!("--run {name} --count 20 --total 20");
        folder.run(&format!("--json pay-file rows.csv --from hsm.key --results out.csv {control}"))
    };
    assert_eq!(pay_file("FIRST").json(0)["applied"], 20);

    new_file(&folder, "second.key", &vault, &recovery).json(0);
    let pass = folder.run("pass --member localnet/validator-0/governance.key").output;
    let options = format!("--key hsm.key --key second.key --group-key hsm.key --pass {pass}");
    let body = json!({ "from": key, "to": key, "amount": "1", "currency": "USD" });
    let answer = Connector::start(&folder, &options).order("payments", "GROUP", body).1;
    assert_eq!(answer["status"], "applied");

    folder.write("hsm/pin", "0000");
    pay_file("SECOND").assert_fails_with("cannot log in");
    folder.run(&format!("{send} INV-2")).assert_fails_with("cannot log in");
    // A payee's command is not run, or these would fail too.
    folder.run(&format!("--json payment draft --leg {BOB} hsm.key 1 USD")).json(0);
    folder.run(&format!("--json send --from {BOB} --to hsm.key --amount 1 --sign-only")).json(0);
    folder.run("--json wallet show hsm.key").json(0);
    folder.run("--json wallet replace-key --key hsm.recovery --new fresh.key").json(0);
    folder.assert_balance("fresh.key", 4200);
}

#[test]
fn a_pin_that_a_token_has_refused_is_not_tried_again() {
    let folder = Folder::new();
    let (line, key) = hsm_key(&folder, "hsm");
    for pin in ["0000", "0001"] {
        folder.write("hsm/pin", pin);
        new_file(&folder, "hsm.key", &line, &key).assert_fails_with("PIN is incorrect");
    }
    let note = "hsm/.local/state/tidewater/refused-pins";
    folder.write(note, [folder.read(note).as_bytes(), b"\xff"].concat());
    folder.write("hsm/pin", "0000\n");
    new_file(&folder, "hsm.key", &line, &key).assert_fails_with("has refused this PIN");
    folder.write("hsm/pin", "1234");
    let homeless = line.replace("HOME='", "HOME='/dev/null");
    new_file(&folder, "hsm.key", &homeless, &key).assert_fails_with("has counted a wrong PIN");
    new_file(&folder, "hsm.key", &line, &key).json(0);
    new_file(&folder, "again.key", &homeless, &key).json(0);
}

#[test]
fn a_tokens_last_try_is_left_to_its_operator() {
    let folder = Folder::new();
    let (line, key) = hsm_key(&folder, "hsm");
    // SoftHSM never counts that far. Its file has the flags' attribute, type and value, in 8 bytes each.
    let token = std::fs::read_dir(folder.path("hsm/tokens")).unwrap().next().unwrap().unwrap();
    let (path, attribute) = (token.path().join("token.object"), 0x8000_534b_u64.to_be_bytes());
    let mut bytes = std::fs::read(&path).unwrap();
    let start = bytes.windows(8).position(|it| it == attribute).unwrap() + 16;
    let (flags, final_try) = (bytes[start..].first_chunk_mut().unwrap(), 0x2_0000);
    *flags = (u64::from_be_bytes(*flags) | final_try).to_be_bytes();
    std::fs::write(&path, &bytes).unwrap();
    folder.write("hsm/pin", "0000");
    new_file(&folder, "hsm.key", &line, &key).assert_fails_with("one more wrong PIN would lock it");
    assert!(std::fs::read(&path).unwrap() == bytes, "the token has counted a try");
}

#[test]
fn a_resident_signer_is_started_once_and_again_after_it_has_ended() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let (line, key) = hsm_key(&folder, "hsm");
    new_file(&folder, "hsm.key --resident", "exit 3", &key).assert_fails_with("without an answer");
    new_file(&folder, "hsm.key --resident", "cat", &key).assert_fails_with("64 bytes");
    let starts = folder.path("starts");
    // It ends after 30 answers.
    let line = format!("echo >>{}; sed -u 30q | {line} --resident", starts.display());
    new_file(&folder, "hsm.key --resident", &line, &key).json(0);
    folder.run(&format!("--json send --from {ALICE} --to hsm.key --amount 50")).json(0);
    folder.write("starts", "");
    let rows: String = (0..40).map(|row| format!("{key},1,ROW-{row}\n")).collect();
    folder.write("rows.csv", format!("to,amount,reference\n{rows}"));
    let pay =
        "--json pay-file rows.csv --from hsm.key --results out.csv --run R --count 40 --total 40";
    assert_eq!(folder.run(pay).json(0)["applied"], 40);
    assert!((2..5).contains(&folder.read("starts").len()), "each start is a line");
}
