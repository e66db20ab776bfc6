//! `tidewater node` as a supervisor sees it, `tidewater audit` and `tidewater evidence`.

use std::fs::File;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use tidewater_protocol::{
    BlockDigest, BlockRef, Genesis, Height, Round, Signed, Timestamp, ValidatorIndex, Vote,
};

use crate::harness::{Folder, Process, eventually, signal};

const CONFIG: &str = "localnet/validator-0/node.toml";

#[test]
fn a_node_logs_json_keeps_a_second_one_out_and_stops_cleanly_on_sigterm() {
    let folder = Folder::new();
    drop(folder.localnet(1));
    folder.write(CONFIG, folder.read(CONFIG).replace(r#"format = "text""#, r#"format = "json""#));
    let mut command = folder.command(&format!("node --config {CONFIG}"));
    command.stdin(Stdio::null()).stderr(File::create(folder.path("log")).unwrap());
    let mut node = Process(command.spawn().unwrap());
    eventually("it is ready", || {
        assert!(node.0.try_wait().unwrap().is_none(), "{}", folder.read("log"));
        folder.read("log").contains(r#""readiness":"Ready""#)
    });

    let second = folder.run(&format!("node --config {CONFIG}"));
    second.assert_fails_with("another process is using the data folder");
    assert_eq!(second.errors.lines().count(), 1);

    signal("TERM", node.0.id().into());
    let status = node.0.wait().unwrap();
    assert!(status.success(), "{status}\n{}", folder.read("log"));
    let parse = |line| serde_json::from_str::<Value>(line).unwrap();
    let log = folder.read("log");
    let lines: Vec<_> = log.lines().map(parse).collect();
    assert!(lines.iter().all(|line| line["level"] == "INFO"), "{log}");
    assert!(lines.iter().any(|line| line["message"] == "stopping"), "{log}");
}

#[test]
fn a_node_that_is_told_to_stop_while_it_starts_exits_at_once_and_calls_that_no_clean_stop() {
    let folder = Folder::new();
    drop(folder.localnet(1));
    // The start waits for as long as this pipe gives nothing.
    let genesis = folder.path("localnet/genesis.json");
    std::fs::remove_file(&genesis).unwrap();
    assert!(Command::new("mkfifo").arg(&genesis).status().unwrap().success());
    for name in ["TERM", "INT"] {
        let mut node = folder.node(CONFIG);
        let pipe = std::thread::spawn({
            let genesis = genesis.clone();
            || File::options().write(true).open(genesis).unwrap()
        });
        eventually("it reads genesis", || pipe.is_finished());
        signal(name, node.0.id().into());
        eventually("it has ended", || node.0.try_wait().unwrap().is_some());
        assert_eq!(node.0.wait().unwrap().code(), Some(1), "after SIG{name}");
    }
}

#[test]
fn a_running_validators_heaps_take_no_huge_pages() {
    let folder = Folder::new();
    let network = folder.localnet(1);
    let process = network.validator_processes()[0];
    let read = |file| std::fs::read_to_string(format!("/proc/{process}/{file}")).unwrap();
    let has_none = |line: &str| line.split_whitespace().eq(["AnonHugePages:", "0", "kB"]);
    assert!(
        read("status").contains("THP_enabled:\t0") || read("smaps_rollup").lines().any(has_none)
    );
}

#[test]
fn a_running_validator_keeps_freed_memory() {
    let folder = Folder::new();
    let network = folder.localnet(1);
    let path = format!("/proc/{}/environ", network.validator_processes()[0]);
    assert!(std::fs::read_to_string(path).unwrap().contains("MIMALLOC_PURGE_DELAY=60000"));
}

#[test]
fn audits_of_a_running_committee_agree_and_show_their_progress_on_a_terminal() {
    let folder = Folder::new();
    let network = folder.localnet(4);
    let height = &network.welcome["first"]["receipt"]["results"]["statement"]["height"];
    let audit = |index| folder.run(&format!("--json audit --validator {index} --until {height}"));
    eventually("all have that block", || (0..4).all(|index| audit(index).code == 0));
    let summaries = [0, 1, 2, 3].map(|index| audit(index).json(0));
    assert!(summaries.iter().all(|it| it["applied"] == 1 && it["block"] == summaries[0]["block"]));

    let command = format!("{} audit --validator 0", env!("CARGO_BIN_EXE_tidewater"));
    let mut terminal = Command::new("script");
    terminal.args(["--return", "--command", &command, "/dev/null"]).env("TERM", "xterm");
    let shown = terminal.current_dir(folder.path("")).output().unwrap().stdout;
    let shown = String::from_utf8_lossy(&shown);
    assert!(shown.contains(" left") && shown.contains("The history is sound"), "{shown}");
}

#[test]
fn an_audit_of_a_folder_ignores_no_option() {
    let (folder, other) = (Folder::new(), Folder::new());
    drop((folder.localnet(1), other.localnet(1)));
    let config = "--config localnet/validator-0/node.toml";
    let audit = |options: String| folder.run(&format!("audit --until 0 {options}"));
    assert_eq!(audit(format!("{config} --genesis localnet/genesis.json")).code, 0);
    let foreign = other.path("localnet/genesis.json");
    audit(format!("{config} --genesis {}", foreign.display())).assert_fails_with("another network");
    for source in [config, "--data localnet/validator-0/data"] {
        for option in [
            "--validator 0",
            "--seed http://127.0.0.1:9",
            "--authority ca.pem",
            "--url http://127.0.0.1:9",
            "--token secret",
        ] {
            assert_eq!(audit(format!("{source} {option}")).code, 2, "{source} {option}");
        }
    }
}

pub fn vote(folder: &Folder, genesis: &Genesis, digest: u8) -> Signed<Vote> {
    let signer = folder.voting_key(0).unwrap();
    let block = BlockRef { round: Round(5), height: Height(9), digest: BlockDigest([digest; 32]) };
    let next_proposer = ValidatorIndex(0);
    let vote = Vote {
        block,
        timestamp: Timestamp(1),
        date: None,
        next_proposer,
        closes_round: false,
        draw: 0,
    };
    signer.sign(&genesis.committee().unwrap(), vote)
}

#[test]
fn evidence_convicts_offline_and_a_false_accusation_does_not() {
    let folder = Folder::new();
    drop(folder.localnet(1));
    let [first, second] = [1, 2].map(|digest| vote(&folder, &folder.genesis(), digest));
    let accuse = |second| json!({ "double_vote": { "first": first, "second": second } });
    let verify = |evidence: Value| {
        folder.write("evidence.json", evidence.to_string());
        folder.run("--json evidence verify evidence.json")
    };

    assert_eq!(verify(accuse(second)).json(0)["name"], "validator-0");
    assert_eq!(verify(json!([accuse(second)])).json(0)["status"], "proven");
    assert_eq!(verify(accuse(first)).json(7)["status"], "forged");
    assert_eq!(verify(accuse(Signed { share: first.share, ..second })).json(7)["status"], "forged");
    verify(json!([])).assert_fails_with("holds no evidence");

    // Saved handovers that lack the trusted one may give any member's name to a forger's key.
    folder.write("evidence.json", accuse(second).to_string());
    let trusting = format!("evidence verify evidence.json --trust-handover {}", "0".repeat(64));
    folder.run(&trusting).assert_fails_with("the trusted one");
}
