//! This build must read the data folders and receipts of every release (`docs/compatibility.md`).

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use tidewater_node::NodeConfig;
use tidewater_upgrade::{end_old_protocol, prepare_first_start};

use crate::harness::{ALICE, BOB, Folder, Process, curl, eventually, free_ports};

const CONFIG: &str = "localnet/validator-0/node.toml";

fn releases() -> Vec<PathBuf> {
    let samples = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../samples")).unwrap();
    let folders = samples.map(|release| release.unwrap().path());
    let releases: Vec<_> = folders.filter(|it| !it.ends_with("old")).collect();
    assert!(!releases.is_empty());
    releases
}

/// Starts the unpacked validator on free ports, and gives its client URL once `/ready` has this status.
fn start(folder: &Folder, options: &str, status: u16) -> (Process, String) {
    let (old, port) = (NodeConfig::read(&folder.path(CONFIG)).unwrap(), free_ports());
    let mut settings = folder.read(CONFIG);
    for (new, old) in (port..).zip([old.api.listen, old.peers.listen, old.admin.listen]) {
        settings = settings.replace(&old.to_string(), &format!("localhost:{new}"));
    }
    folder.write(CONFIG, settings.replace("localhost:", "127.0.0.1:"));
    let mut command = folder
        .command(&format!("node --exit-with-stdin --confirm-date --config {CONFIG} {options}"));
    let log = fs::File::options().create(true).append(true).open(folder.path("node.log"));
    let mut node = Process(command.stdin(Stdio::piped()).stderr(log.unwrap()).spawn().unwrap());
    eventually(&format!("/ready answers {status}"), || {
        assert!(node.0.try_wait().unwrap().is_none(), "{}", folder.read("node.log"));
        curl(&format!("http://127.0.0.1:{}/ready", port + 2), &[], None).0 == status
    });
    (node, format!("http://127.0.0.1:{port}"))
}

fn old_entries(release: &Path) -> [Value; 2] {
    serde_json::from_slice(&fs::read(release.join("entries.json")).unwrap()).unwrap()
}

fn assert_holds_old_entries(folder: &Folder, release: &Path, url: &str) {
    for old in old_entries(release) {
        let id = old["entry"]["id"].as_str().unwrap();
        let new = folder
            .run(&format!("--json receipt get {id} --wait --validator 0 --url {url}"))
            .json(0);
        assert_eq!(new["transfer"]["bytes"], old["transfer"]["bytes"]);
        assert_eq!(new["receipt"]["inclusion"]["entry"], old["entry"]);
    }
}

#[test]
fn a_validator_carries_on_from_the_data_folder_of_every_release() {
    for release in releases() {
        let (folder, mut tar) = (Folder::new(), Command::new("tar"));
        tar.args(["--no-same-owner", "-xzf"]).arg(release.join("network.tar.gz"));
        assert!(tar.current_dir(folder.path("")).status().unwrap().success());
        // Before the handover it never votes, but it reads on its operator's word (H11).
        let (too_early, url) = start(&folder, "--alone", 503);
        let [_, last] = old_entries(&release);
        let page = format!("{url}/v1/transfers/{}", last["entry"]["id"].as_str().unwrap());
        eventually("it serves the last receipt", || {
            curl(&page, &[], None).1["receipt"]["inclusion"]["entry"] == last["entry"]
        });
        drop(too_early);

        let config = NodeConfig::read(&folder.path(CONFIG)).unwrap();
        let governance_key = folder.wallet("localnet/validator-0/governance.key");
        end_old_protocol(
            std::slice::from_ref(&config),
            &[governance_key],
            std::time::SystemTime::now().into(),
            &mut drop,
        )
        .unwrap();
        tidewater_node::set_up_signer(&folder.path(CONFIG), &folder.path("signer"), None).unwrap();
        prepare_first_start(&NodeConfig::read(&folder.path(CONFIG)).unwrap(), &mut drop).unwrap();
        let (_node, url) = start(&folder, "", 200);
        let ask = |command: &str| {
            folder.run(&format!("--json {command} --validator 0 --url {url}")).json(0)
        };

        assert_holds_old_entries(&folder, &release, &url);
        let balance = |of: &str| ask(&format!("balance {of}"))["statement"]["amount"].take();
        assert_eq!(balance(BOB), "100003550");
        assert_eq!(balance("localnet/wallets/maria.key --currency MXN"), "42750");
        assert_eq!(ask("governance status")["epoch"], 2);
        ask(&format!("send --from {ALICE} --to {BOB} --amount 0.01"));
        ask("audit");
        // A validator would carry on without a checkpoint that it cannot read.
        let log = folder.read("node.log");
        assert!(
            !log.contains("passing over a checkpoint")
                && !log.replace("damaged_places: 0", "").contains("damage"),
            "{log}"
        );
    }
}

#[test]
fn the_saved_receipts_of_every_release_verify_offline() {
    for release in releases() {
        let folder = Folder::new();
        let read = |name| fs::read(release.join(format!("receipts/{name}.json"))).unwrap();
        folder.write("genesis.json", read("genesis"));
        let verify = || folder.run("--json receipt verify receipt.json --genesis genesis.json");
        for basis in ["commit_voted", "committed"] {
            folder.write("receipt.json", read(basis));
            assert_eq!(verify().json(0)["receipt"]["results"]["statement"]["basis"], basis);

            let mut forged: Value = serde_json::from_slice(&read(basis)).unwrap();
            forged["receipt"]["results"]["statement"]["timestamp"] = json!(1);
            folder.write("receipt.json", forged.to_string());
            assert!(verify().output.contains("forged"));
        }
    }
}
