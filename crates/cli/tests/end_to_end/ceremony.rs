//! Four firms found a network.

use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use tidewater_node::{NodeConfig, SignerConfig};

use crate::harness::{Folder, Process, eventually, free_ports};
use crate::signers::wait_for;

const FIRMS: [&str; 4] = ["north", "east", "south", "west"];

/// Each firm joins, and the charter of docs/ceremony.md is agreed on.
fn prepare(folder: &Folder) {
    let ports = (free_ports()..).step_by(4);
    for (firm, port) in FIRMS.into_iter().zip(ports) {
        let [peers, api, admin, signer] =
            [0, 1, 2, 3].map(|step| format!("127.0.0.1:{}", port + step));
        let names = format!("--network kelpline --name {firm} --region here --dir {firm}");
        let addresses =
            format!("--peer-address {peers} --client-url http://{api} --signer-address {signer}");
        folder.run(&format!("--json genesis join {names} {addresses}")).json(0);
        let config = format!("{firm}/node.toml");
        let settings = folder.read(&config).replace("127.0.0.1:7400", &api);
        folder.write(&config, settings.replace("127.0.0.1:7402", &admin));
    }
    let [issuer, holder, recovery] = ["issuer", "holder", "recovery"]
        .map(|name| folder.run(&format!("wallet new {name}.key")).output.trim().to_owned());
    let guide = include_str!("../../../../docs/ceremony.md");
    let charter = guide.split("```toml").nth(1).unwrap().split("```").next().unwrap();
    let charter = charter.replace("RECOVERY", &recovery);
    folder.write("charter.toml", charter.replace("ISSUER", &issuer).replace("HOLDER", &holder));
}

fn assemble(into: &str, firms: &[&str]) -> String {
    let entries: Vec<_> = firms.iter().map(|firm| format!("{firm}/entry.json")).collect();
    format!("--json genesis assemble --charter charter.toml --dir {into} {}", entries.join(" "))
}

#[test]
fn every_firm_assembles_the_same_genesis_and_the_network_runs() {
    let folder = Folder::new();
    prepare(&folder);
    let mut order = FIRMS;
    let hashes = FIRMS.map(|firm| {
        order.rotate_left(1);
        folder.run(&assemble(firm, &order)).json(0)["hash"].as_str().unwrap().to_owned()
    });
    for firm in FIRMS {
        let check = format!("{firm}/genesis.json --hash {} --entry {firm}/entry.json", hashes[0]);
        folder.run(&format!("--json genesis check {check}")).json(0);
        let keys = folder.path(format!("{firm}/validator.key")).metadata().unwrap();
        assert_eq!(keys.permissions().mode() & 0o777, 0o600);
    }

    let _validators = FIRMS.map(|firm| folder.node(&format!("{firm}/node.toml")));
    let _signers = FIRMS.map(|firm| {
        let config = NodeConfig::read(&folder.path(format!("{firm}/node.toml"))).unwrap();
        let Some(SignerConfig::Address(address)) = config.signer else {
            panic!("no signer is set")
        };
        std::fs::rename(
            folder.path(format!("{firm}/signer")),
            folder.path(format!("{firm}-signer")),
        )
        .unwrap();
        folder.signer(&format!("{firm}-signer"), &address)
    });
    let network = "--genesis north/genesis.json";
    eventually("a quorum is ready", || folder.run(&format!("status {network}")).code == 0);
    let mint = format!("--json send --from issuer.key --to holder.key --amount 0.05 {network}");
    folder.run(&mint).json(0);
    folder.assert_balance(&format!("holder.key {network}"), 100_000_005);
    assert_the_issuer_can_lock_a_thief_out(&folder, network);
    assert_a_change_of_keys_needs_new_keys(&folder, network);
}

/// Its recovery key was made without `--for`.
fn assert_the_issuer_can_lock_a_thief_out(folder: &Folder, network: &str) {
    let run = |words: &str| folder.run(&format!("--json {words} {network}"));
    run("wallet replace-key --key issuer.key --new thief.key").json(0);
    run("wallet replace-key --key recovery.key --new issuer-2.key").json(0);
    let mint = |key| run(&format!("send --from {key} --to holder.key --amount 1 --valid-for 10s"));
    assert_eq!([mint("thief.key").code, mint("issuer-2.key").code], [5, 0]);
}

/// The last change's file was never moved over the old one, or was made with the old signer.
fn assert_a_change_of_keys_needs_new_keys(folder: &Folder, network: &str) {
    let draft = |file: &str, options: &str| {
        let keys = format!("--keys north/validator.key --new-keys north/{file} --out {file}.json");
        folder.run(&format!(
            "--json governance change-keys --member north {keys} {options} {network}"
        ))
    };
    std::fs::copy(folder.path("north/validator.key"), folder.path("north/present.key")).unwrap();
    draft("present.key", "").assert_fails_with("nothing would change");
    draft("validator.key.2", "").json(0);
    draft("validator.key.2", "--new-signer").assert_fails_with("its signer is not new");
}

#[test]
fn a_rehearsal_on_loopback_needs_no_signer_and_a_restored_folder_does_not_fork() {
    let folder = Folder::new();
    prepare(&folder);
    let port = free_ports();
    let [peers, api, admin] = [0, 1, 2].map(|step| format!("127.0.0.1:{}", port + step));
    for (firm, peers) in [("near", &*peers), ("far", "validator.invalid:7401")] {
        let names = format!("--network kelpline --name {firm} --region here --dir {firm}");
        let addresses = format!("--peer-address {peers} --client-url http://{api}");
        folder.run(&format!("--json genesis join {names} {addresses}")).json(0);
        folder.run(&assemble(firm, &[firm])).json(0);
    }
    folder.run("node --config far/node.toml").assert_fails_with("set signer.address");

    let settings = folder.read("near/node.toml").replace("127.0.0.1:7400", &api);
    folder.write("near/node.toml", settings.replace("127.0.0.1:7402", &admin));
    let mut copy = Command::new("cp");
    assert!(
        copy.arg("-a").args(["near", "copy"].map(|it| folder.path(it))).status().unwrap().success()
    );
    let start = |firm: &str| {
        let mut node = folder.command(&format!("node --exit-with-stdin --config {firm}/node.toml"));
        node.env("HOME", folder.path("home")).env("RUST_LOG", "error");
        Process(node.stdin(Stdio::piped()).spawn().unwrap())
    };
    let mint =
        "--json send --from issuer.key --to holder.key --amount 1 --genesis near/genesis.json";
    let rename = |from, to| std::fs::rename(folder.path(from), folder.path(to)).unwrap();
    rename("near/signer", "own-signer");
    rename("far/signer", "near/signer");
    let mut misplaced = start("near");
    crate::harness::eventually("it has stopped", || misplaced.0.try_wait().unwrap().is_some());
    assert!(folder.path("near/signer/signer.key").exists(), "it has taken another's signer");
    rename("near/signer", "far/signer");
    rename("own-signer", "near/signer");
    folder.write("near/signer/notes.txt", "the operator's");
    for _ in 0..2 {
        let _node = start("near");
        wait_for(&folder, "near/node.toml", "ready");
        folder.run(mint).json(0);
    }
    assert_eq!(folder.read("near/signer/notes.txt"), "the operator's");
    assert!(!folder.path("near/signer/signer.key").exists());
    let _restored = start("copy");
    // Any validator may say this for a moment, when it first hears from its signer.
    for pause in [0, 1].map(Duration::from_secs) {
        std::thread::sleep(pause);
        wait_for(&folder, "copy/node.toml", "forgot: its data folder is behind");
    }
}

#[test]
fn a_changed_or_doubled_entry_is_caught() {
    let folder = Folder::new();
    prepare(&folder);
    folder.run(&assemble("doubled", &["north", "north"])).assert_fails_with("two entries");

    folder.run(&assemble("honest", &FIRMS)).json(0);
    let moved = |text: String| text.replace("\"here\"", "\"there\"");
    folder.write("rigged.json", moved(folder.read("honest/genesis.json")));
    let check = folder.run("genesis check rigged.json --entry east/entry.json");
    check.assert_fails_with("does not hold the entry of east");

    folder.write("west/entry.json", moved(folder.read("west/entry.json")));
    folder.run(&assemble("changed", &FIRMS)).assert_fails_with("changed after it was signed");
    assert!(!folder.path("changed").exists());
}

#[test]
fn parameters_under_which_no_amendment_could_pass_are_refused() {
    let folder = Folder::new();
    prepare(&folder);
    folder.run(&assemble("usual", &FIRMS)).json(0);
    let mut genesis: serde_json::Value =
        serde_json::from_str(&folder.read("usual/genesis.json")).unwrap();
    genesis["parameters"]["max_batch_bytes"] = 8_192.into();
    folder.write("small.json", genesis.to_string());
    folder.run("genesis check small.json").assert_fails_with("max_batch_bytes must be from");

    let parameters = genesis["parameters"].as_object().unwrap().iter();
    let table: String = parameters.map(|(name, value)| format!("{name} = {value}\n")).collect();
    folder.write("charter.toml", format!("{}\n[parameters]\n{table}", folder.read("charter.toml")));
    folder.run(&assemble("small", &FIRMS)).assert_fails_with("max_batch_bytes must be from");
}

#[test]
fn a_check_shows_the_currencies_and_warns_if_no_fault_is_tolerated() {
    let folder = Folder::new();
    prepare(&folder);
    for (size, has_warning) in [(3, true), (4, false)] {
        let assembled = folder.run(&assemble(&size.to_string(), &FIRMS[..size]));
        let checked = folder.run(&format!("genesis check {size}/genesis.json"));
        let issuer = folder.wallet("issuer.key").id();
        assert!(checked.output.contains(&format!("USD       2       1.00     {issuer}")));
        assert_eq!([assembled, checked].map(|it| it.errors.contains("f = 0")), [has_warning; 2]);
    }
}

#[test]
fn no_entry_can_hide_a_row_from_the_other_founders() {
    let folder = Folder::new();
    prepare(&folder);
    let join = |peers: &str| {
        let names = "--network kelpline --name liar --region \u{202e}here --dir liar";
        let url = "--client-url http://liar.invalid/\u{1b}[2K\u{9b}1A";
        folder.run(&format!("genesis join {names} {url} --peer-address {peers}"))
    };
    assert_eq!(join("liar.invalid:7401").code, 0);
    folder.run(&assemble("liar", &["north", "east", "south", "west", "liar"])).json(0);
    let shown = folder.run("genesis check liar/genesis.json").output;
    assert!(shown.contains("liar.invalid:7401"), "{shown}");
    assert!(!shown.contains(['\u{1b}', '\u{9b}', '\u{202e}']), "{shown:?}");
    join("https://liar.invalid:7401").assert_fails_with("a host and a port");
}
