//! The procedures of `docs/governance.md`, run as they are written, and the errors around them.

use std::cell::RefCell;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use serde_json::{Value, from_value, json};
use tidewater_protocol::{Approval, GovernanceEntry, Timestamp, Transfer, WalletKey};

use crate::browser::Browser;
use crate::harness::{ALICE, BOB, Folder, curl, eventually, free_ports, signal};

const GUIDE: &str = include_str!("../../../../docs/governance.md");
const SHARED_FUNCTION: &str = "Signing, in the examples below";

/// Runs the guide's shell commands in a folder.
struct Operator<'a> {
    folder: &'a Folder,
    /// Stands for the guide's port 7500.
    first_port: u16,
    /// The validators that a script starts stay in its process group.
    process_groups: RefCell<Vec<u32>>,
    followed: RefCell<Vec<String>>,
}

/// Each heading with the commands below it, if it has any.
fn procedures() -> impl Iterator<Item = (&'static str, String)> {
    let sections = GUIDE.split("\n## ").skip(1).map(|it| it.split_once('\n').unwrap());
    let commands = |text: &str| -> String {
        text.split("```sh\n").skip(1).map(|it| it.split_once("```").unwrap().0).collect()
    };
    sections.map(move |(heading, text)| (heading, commands(text))).filter(|it| !it.1.is_empty())
}

impl<'a> Operator<'a> {
    fn new(folder: &'a Folder) -> Self {
        let (process_groups, followed) = Default::default();
        Self { folder, first_port: free_ports(), process_groups, followed }
    }

    fn follow(&self, heading: &str) -> String {
        self.followed.borrow_mut().push(heading.into());
        let mut script = procedures().find(|it| it.0 == heading).expect(heading).1;
        for step in 0..10 {
            script =
                script.replace(&format!(":750{step}"), &format!(":{}", self.first_port + step));
        }
        self.run(&script)
    }

    /// Returns all that the script printed.
    fn run(&self, script: &str) -> String {
        let function = procedures().find(|it| it.0 == SHARED_FUNCTION).unwrap().1;
        let programs = Path::new(env!("CARGO_BIN_EXE_tidewater")).parent().unwrap().display();
        let path = format!("{programs}:{}", std::env::var("PATH").unwrap());
        let log = File::create(self.folder.path("script.log")).unwrap();
        let mut shell = Command::new("bash");
        shell.args(["-eux", "-c", &(function + script)]).env_clear().env("PATH", path);
        shell.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        let mut shell = shell.current_dir(self.folder.path("")).process_group(0).spawn().unwrap();
        self.process_groups.borrow_mut().push(shell.id());
        eventually("the script has ended", || shell.try_wait().unwrap().is_some());
        let printed = self.folder.read("script.log");
        assert!(shell.wait().unwrap().success(), "{printed}");
        printed
    }

    fn state(&self) -> Value {
        self.folder.run("--json governance status").json(0)
    }

    fn member(&self, name: &str) -> Value {
        let members = self.state()["configuration"]["validators"].take();
        members
            .as_array()
            .unwrap()
            .iter()
            .find(|it| it["name"] == name)
            .cloned()
            .unwrap_or_default()
    }

    #[track_caller]
    fn assert_pays_in_epoch(&self, epoch: u32) {
        assert_eq!(self.state()["epoch"], epoch);
        let send = format!("--json send --from {ALICE} --to {BOB} --amount 0.01 --currency USD");
        self.folder.run(&send).json(0);
    }
}

impl Drop for Operator<'_> {
    fn drop(&mut self) {
        for group in self.process_groups.take() {
            let _ = Command::new("bash").args(["-c", &format!("kill -KILL -- -{group}")]).output();
        }
        if std::thread::panicking() {
            let logs = "tail -n 15 *.log localnet/*/node.log";
            let mut tail = Command::new("bash");
            let logs = tail.args(["-c", logs]).current_dir(self.folder.path("")).output().unwrap();
            eprintln!("{}", String::from_utf8_lossy(&logs.stdout));
        }
    }
}

#[test]
fn every_procedure_in_the_guide_works() {
    let folder = Folder::new();
    let localnet = folder.localnet(4);
    let (operator, founders) = (Operator::new(&folder), folder.genesis().validators);

    folder.write("first.json", localnet.welcome["first"].to_string());

    let printed = operator.follow("Change a parameter");
    assert!(printed.contains("Change key_change_interval_ms from 600000 to 10000."), "{printed}");
    assert!(printed.contains("Not signed by: validator-3\nIt can be submitted."), "{printed}");
    operator.assert_pays_in_epoch(1);
    folder.run("governance submit faster.json faster.0.sig").assert_fails_with("submitted before");

    operator.follow("Add a currency");
    operator.follow("Reset an issuer's keys");
    folder.assert_balance(&format!("{ALICE} --currency EUR"), 5_500);
    let with_old_key = format!("send --from euro-issuer.key --to {BOB} --amount 9 --currency EUR");
    assert!(folder.run(&format!("--json {with_old_key}")).output.contains("wrong_key"));

    let printed = operator.follow("Admit a member");
    assert!(printed.contains("There will be 5 members, of which 1 may fail or lie."), "{printed}");
    operator.assert_pays_in_epoch(4);

    operator.follow("Replace your validator keys");
    assert_ne!(operator.member("validator-1")["public_key"], json!(founders[1].public_key));
    operator.follow("Move to another address");
    operator.follow("When your validator keys are stolen or lost");
    assert_ne!(operator.member("validator-2")["link_key"], json!(founders[2].link_key));
    operator.follow("Replace a lost governance key");
    operator.assert_pays_in_epoch(8);

    // The quorum of 4 now needs the newcomer at its new address, and both new pairs of keys.
    signal("KILL", localnet.validator_processes()[3]);
    operator.assert_pays_in_epoch(8);
    operator.follow("Go without a member that is down");
    operator.follow("Remove a member");
    assert_eq!(operator.member("validator-3"), Value::Null);
    operator.assert_pays_in_epoch(10);

    let printed = operator.follow("Raise the protocol version");
    assert!(
        printed.contains("Not ready: validator-0, validator-1, validator-2, east"),
        "{printed}"
    );
    operator.follow("Withdraw an amendment");
    assert_eq!(operator.state()["amendment"], Value::Null);
    operator.assert_pays_in_epoch(10);

    folder.write("none.json", r#"{"handovers": []}"#);
    folder.run("--json receipt verify first.json --handovers none.json").json(0);
    folder.run("receipt verify first.json").assert_fails_with("receipt renew");
    folder.run("--json receipt renew first.json").json(0);
    folder.run("--json receipt verify first.json").json(0);
    // Both the clean machine and the newcomer hold every epoch, though neither saw the first.
    for validator in [2, 3] {
        folder.run(&format!("--json audit --validator {validator}")).json(0);
    }

    let all: Vec<_> = procedures().map(|it| it.0).filter(|it| *it != SHARED_FUNCTION).collect();
    assert_eq!(operator.followed.take(), all);
}

#[test]
fn a_bad_proposal_gets_a_clear_error_and_changes_nothing() {
    let folder = Folder::new();
    let _localnet = folder.localnet(4);
    let operator = Operator::new(&folder);
    let before = operator.state();
    let fails = |command: &str, error: &str| {
        folder.run(&format!("governance {command}")).assert_fails_with(error);
    };
    let drafts = [
        ("--remove nobody", "no member is called nobody"),
        ("--remove validator-0 --remove validator-1", "only 2 members would stay, and 3 must"),
        ("--set max_deadline_ahead_ms=5", "max_deadline_ahead_ms must be from 10000"),
        ("--set speed=5", "names no parameter"),
        ("--raise-version 8", "the version is 8 already"),
        ("--admit localnet/genesis.json", "is not an application"),
        ("", "name a change"),
    ];
    for (options, error) in drafts {
        fails(&format!("draft {options} --out bad.json"), error);
    }
    fails("go-without validator-0 --out bad.json", "no amendment is pending");
    assert!(!folder.path("bad.json").exists());

    operator.run(
        "tidewater governance draft --remove validator-3 --out a.json
         tidewater governance draft --remove validator-3 --valid-for 0s --out late.json
         for n in 0 1 2; do
           tidewater governance sign a.json --key localnet/validator-$n/governance.key --out $n.sig
         done
         tidewater governance sign a.json --key localnet/wallets/alice.key --out stranger.sig",
    );
    fails(
        "submit a.json 0.sig 1.sig 1.sig stranger.sig",
        "the signatures of 2 members, and needs 3",
    );
    fails("submit late.json", "its expiry has passed");
    let [victim, other] =
        [3, 2].map(|it| folder.genesis().validators[it].governance_key.to_string());
    folder.write("changed.json", folder.read("a.json").replace(&victim, &other));
    fails("submit changed.json 0.sig 1.sig 2.sig", "0.sig signs another proposal");
    folder.write("false.sig", folder.read("2.sig").replace(&other, &victim));
    fails("submit a.json 0.sig 1.sig false.sig", "the signature in false.sig is false");
    folder.write("cut.json", &folder.read("a.json")[..100]);
    fails("submit cut.json", "cut.json is not a proposal");
    let hash = "0".repeat(64);
    fails(&format!("sign a.json --key {ALICE} --hash {hash} --out x.sig"), "its hash is");
    assert_eq!(operator.state(), before);
}

#[test]
fn validators_refuse_what_the_commands_would_and_carry_and_audit_a_large_amendment() {
    let folder = Folder::new();
    let localnet = folder.localnet(4);
    let operator = Operator::new(&folder);
    operator.run(
        "for n in $(seq 40); do
           tidewater governance apply --name new-$n --region far --dir new-$n \\
             --peer-address 127.0.0.1:9 --client-url http://127.0.0.1:9
         done
         tidewater governance draft $(printf -- '--admit %s ' new-*/application.json) --out a.json
         for n in 0 1 2; do
           tidewater governance sign a.json --key localnet/validator-$n/governance.key --out $n.sig
         done",
    );
    let parse = |name: &str| serde_json::from_str::<Value>(&folder.read(name)).unwrap();
    let mut deadline = Timestamp::from(SystemTime::now()) + Duration::from_secs(50);
    let mut submit = |signers: usize, is_forged: bool| {
        let mut entry: GovernanceEntry = from_value(parse("a.json")["entry"].take()).unwrap();
        for file in (0..signers).map(|it| parse(&format!("{it}.sig"))) {
            let approval = json!({ "key": file["key"], "signature": file["signature"] });
            let mut approval: Approval = from_value(approval).unwrap();
            approval.signature.0[40] ^= u8::from(is_forged);
            entry.add_approval(approval);
        }
        deadline.0 += 1;
        let key = WalletKey::from_seed(&[1; 32]);
        let order = entry.order(folder.genesis().network(), key.id(), deadline);
        let transfer = key.cosign(&order.unsigned().unwrap()).unwrap();
        assert!(transfer.bytes().len() > 2 * Transfer::MAX_BYTES);
        let body = json!({ "transfers": [hex::encode(transfer.bytes())] }).to_string();
        let json = ["--header", "content-type: application/json"];
        curl(&format!("{}/v1/transfers", localnet.api()), &json, Some(&body)).1.to_string()
    };
    assert!(submit(2, false).contains("would_be_rejected"));
    assert!(submit(3, true).contains("bad_signature"));
    assert!(submit(3, false).contains(r#""status":"applied""#));
    eventually("a replay is refused", || submit(3, false).contains("would_be_rejected"));
    operator.assert_pays_in_epoch(0);
    folder.run("--json audit --validator 0").json(0);
    assert!(folder.run("log").output.contains("amendment 1"));
}

#[test]
fn the_console_and_the_api_show_what_is_pending_and_who_is_not_ready() {
    let (folder, browser) = (Folder::new(), Browser::start());
    let localnet = folder.localnet(4);
    browser.visit(localnet.welcome["validators"][0]["console"].as_str().unwrap());
    browser.expect("#governance h2", "Epoch 0");
    browser.expect("#governance", "No change is pending.");

    let (operator, signers) = (Operator::new(&folder), "validator-0 validator-1 validator-2");
    signal("KILL", localnet.validator_processes()[3]);
    operator.run(&format!(
        "tidewater governance draft --set max_clock_skew_ms=900 --out skew.json
         sign_and_submit skew {signers}"
    ));
    browser.expect("#governance", "Change max_clock_skew_ms from 1000 to 900.");
    browser.expect("#governance .warning", "Not ready: validator-3");
    let (status, state) = curl(&format!("{}/v1/governance", localnet.api()), &[], None);
    assert_eq!((status, state["amendment"]["ready"].as_object().unwrap().len()), (200, 3));

    operator.run(&format!(
        "tidewater governance go-without validator-3 --out without.json
         sign_and_submit without {signers}"
    ));
    browser.expect("#governance h2", "Epoch 1");
    browser.expect("#governance", "No change is pending.");
}

#[test]
fn a_running_member_is_removed_against_its_will_and_its_console_says_so() {
    let (folder, browser) = (Folder::new(), Browser::start());
    let localnet = folder.localnet(4);
    browser.visit(localnet.welcome["validators"][0]["console"].as_str().unwrap());
    browser.expect("#state", "Ready");
    let operator = Operator::new(&folder);
    operator.run(
        "tidewater governance draft --remove validator-0 --out remove.json
         sign_and_submit remove validator-1 validator-2 validator-3
         tidewater governance wait remove.json",
    );
    assert_eq!(operator.member("validator-0"), Value::Null);
    operator.assert_pays_in_epoch(1);
    browser.expect("#governance h2", "Epoch 1");
    browser.expect("#state", "Not a member");

    folder.run("governance draft --raise-version 9 --out next.json");
    let key = "localnet/validator-0/governance.key";
    folder.run(&format!("governance sign next.json --key {key} --out next.sig"));
    let shown = folder.run("governance show next.json next.sig").output;
    assert!(shown.contains("Signed by: nobody") && shown.contains("is not a member"), "{shown}");
}
