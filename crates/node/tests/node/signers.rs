//! What a signer prevents, and what it costs when it is away (S7 to S10).

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tidewater_node::{Hooks, Network, NodeConfig, SignerConfig};
use tidewater_protocol::ValidatorIndex;
use tidewater_signer::{Marks, Server};
use tidewater_testkit::claim_ports;

use crate::forgetting::{BEHIND_MARK, WITHOUT_MARK};
use crate::harness::{Testnet, wait_until};

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn home(testnet: &Testnet, index: usize) -> PathBuf {
    testnet.configs[index].keys.parent().unwrap().into()
}

fn signers_folder(testnet: &Testnet, index: usize) -> PathBuf {
    Network::signer_folder(testnet.folder.path(), ValidatorIndex(index as u16))
}

/// Gives a validator's signer an address, and returns what starts it there.
pub fn move_signer_out(testnet: &mut Testnet, index: usize) -> impl Fn() -> Server + use<> {
    let address = format!("127.0.0.1:{}", claim_ports(1).unwrap().start);
    testnet.configs[index].signer = Some(SignerConfig::Address(address.clone()));
    let folder = signers_folder(testnet, index);
    move || {
        // A child that another test is starting keeps the former signer's port a moment longer.
        let mut opened = None;
        wait_until("the signer's port and folder", || {
            opened = Server::open(&folder, address.parse().unwrap()).ok();
            opened.is_some()
        });
        opened.unwrap()
    }
}

pub fn wait_for_absence(testnet: &Testnet, index: usize) {
    wait_until("it misses its signer", || testnet.admin(index, "/ready").1.starts_with("signer: "));
    assert_eq!((testnet.admin(index, "/ready").0, testnet.admin(index, "/health").0), (503, 200));
    assert_eq!(testnet.metric(index, "tidewater_signer_up"), Some(0.0));
    wait_until("its console says so", || {
        testnet.admin(index, "/console/overview").1.contains(r#""obstacle":"signer: "#)
    });
}

fn pay(testnet: &Testnet, index: usize) {
    wait_until("a receipt", || testnet.pay(index, &testnet.transfer()).is_ok());
}

#[test]
fn a_signer_that_is_away_costs_only_its_validators_votes() {
    let mut testnet = Testnet::write(4);
    let start_signer = move_signer_out(&mut testnet, 3);
    let signer = start_signer();
    testnet.start_the_rest();
    drop(signer);
    wait_for_absence(&testnet, 3);
    (0..4).for_each(|index| pay(&testnet, index));

    testnet.stop(0);
    let _signer = start_signer();
    pay(&testnet, 3);
    assert_eq!(testnet.metric(3, "tidewater_signer_up"), Some(1.0));
}

#[test]
fn c5_a_validator_that_starts_while_its_signer_is_away_serves_its_clients() {
    let mut testnet = Testnet::write(4);
    let start_signer = move_signer_out(&mut testnet, 3);
    (0..4).for_each(|index| testnet.start(index, Hooks::default()));
    wait_for_absence(&testnet, 3);
    pay(&testnet, 3);
    let balance = format!("/v1/wallets/{}/USD/balance", crate::harness::payer().id());
    wait_until("a balance", || {
        crate::harness::get(testnet.configs[3].api.listen, &balance).0 == 200
    });

    testnet.stop(0);
    fs::remove_file(testnet.folder.path().join("signer-3").join(Marks::FILE)).unwrap();
    let _signer = start_signer();
    testnet.wait_for_readiness(3, WITHOUT_MARK);
    assert_eq!(crate::harness::get(testnet.configs[3].api.listen, &balance).0, 503);
}

/// Nobody else can make up for a signature that the only validator has missed.
#[test]
fn every_transfer_gets_its_receipt_however_often_the_signer_restarts() {
    let mut testnet = Testnet::write(1);
    let start_signer = move_signer_out(&mut testnet, 0);
    let signer = start_signer();
    testnet.start_the_rest();
    let restarts = std::thread::spawn(move || {
        (0..8).fold(signer, |signer, _| {
            std::thread::sleep(std::time::Duration::from_millis(600));
            drop(signer);
            start_signer()
        })
    });
    while !restarts.is_finished() {
        pay(&testnet, 0);
    }
    let _signer = restarts.join().unwrap();
    pay(&testnet, 0);
}

#[test]
fn s8_a_running_validator_whose_signer_has_lost_its_mark_waits_for_a_quorum_of_the_others() {
    let mut testnet = Testnet::write(4);
    let start_signer = move_signer_out(&mut testnet, 3);
    let signer = start_signer();
    testnet.start_the_rest();
    testnet.stop(0);
    drop(signer);
    fs::remove_file(signers_folder(&testnet, 3).join(Marks::FILE)).unwrap();
    let _signer = start_signer();
    testnet.wait_for_readiness(3, WITHOUT_MARK);

    testnet.start_the_rest();
    testnet.stop(1);
    pay(&testnet, 3);
}

#[test]
fn s7_a_quorum_that_is_restored_from_images_gives_no_second_receipt() {
    let mut testnet = Testnet::write(4);
    let image = |testnet: &Testnet, index, name| home(testnet, index).with_extension(name);
    (0..3).for_each(|index| copy(&home(&testnet, index), &image(&testnet, index, "ceremony")));
    testnet.start_the_rest();
    testnet.nodes.fill_with(|| None);
    (0..3).for_each(|index| copy(&home(&testnet, index), &image(&testnet, index, "crash")));
    testnet.start_the_rest();
    testnet.stop(3);
    pay(&testnet, 0);
    for name in ["crash", "ceremony"] {
        testnet.nodes.fill_with(|| None);
        for index in 0..3 {
            fs::remove_dir_all(home(&testnet, index)).unwrap();
            copy(&image(&testnet, index, name), &home(&testnet, index));
            testnet.start(index, Hooks::default());
        }
        (0..3).for_each(|index| testnet.wait_for_readiness(index, BEHIND_MARK));
        assert!(testnet.pay(0, &testnet.transfer()).is_err());
    }
}

#[test]
fn copying_intact_folders_halts_nothing() {
    let mut testnet = Testnet::running(4);
    (0..4).for_each(|index| testnet.stop(index));
    for folder in (0..4).flat_map(|index| [home(&testnet, index), signers_folder(&testnet, index)])
    {
        copy(&folder, &folder.with_extension("copy"));
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(folder.with_extension("copy"), folder).unwrap();
    }
    testnet.start_the_rest();
    pay(&testnet, 0);
}

/// Starts every validator twice at once. Nodes 4 to 7 are the copies, and reach only each other.
fn run_twice(signer_of: impl Fn(&Testnet, usize) -> PathBuf) -> Testnet {
    let mut testnet = Testnet::write(4);
    let ports = Vec::from_iter(claim_ports(12).unwrap());
    let address = |peer: usize| (format!("validator-{peer}"), format!("127.0.0.1:{}", ports[peer]));
    for index in 0..4 {
        let twins_home = home(&testnet, index).with_extension("twin");
        copy(&home(&testnet, index), &twins_home);
        let mut twin = NodeConfig::read(&twins_home.join("node.toml")).unwrap();
        twin.signer = Some(SignerConfig::Folder(signer_of(&testnet, index)));
        twin.peers.addresses = (0..4).map(address).collect();
        twin.peers.listen.set_port(ports[index]);
        twin.api.listen.set_port(ports[index + 4]);
        twin.admin.listen.set_port(ports[index + 8]);
        testnet.configs.push(twin);
        testnet.nodes.push(None);
    }
    [0, 4, 1, 5, 2, 6, 3, 7].into_iter().for_each(|index| testnet.start(index, Hooks::default()));
    testnet
}

#[test]
fn s10_of_two_whole_networks_on_the_same_signers_only_one_goes_on() {
    let testnet = run_twice(signers_folder);
    let is_ready = |index| testnet.admin(index, "/ready").0 == 200;
    wait_until("one side is ready", || is_ready(0) || is_ready(4));
    let (winner, loser) = if is_ready(0) { (0, 4) } else { (4, 0) };
    crate::epochs::pay(testnet.configs[winner].api.listen, &testnet.transfer());
    (loser..loser + 4).for_each(|index| testnet.wait_for_readiness(index, BEHIND_MARK));
    assert_eq!(testnet.metric(loser, "tidewater_committed_height"), Some(0.0));
}

/// This is the assumption that remains, and shows that the test above could see a fork.
#[test]
fn signers_that_run_twice_too_prevent_no_fork() {
    let testnet = run_twice(|testnet, index| {
        let second = signers_folder(testnet, index).with_extension("twin");
        copy(&signers_folder(testnet, index), &second);
        second
    });
    let positions = [0, 4].map(|index| {
        testnet.wait_for_readiness(index, "ready");
        crate::epochs::pay(testnet.configs[index].api.listen, &testnet.transfer()).entry().position
    });
    assert_eq!(positions[0], positions[1]);
}

#[test]
fn a_member_that_does_not_vote_is_shown_as_slow_by_its_peers_and_each_release_is_known() {
    let mut testnet = Testnet::write(4);
    let start_signer = move_signer_out(&mut testnet, 3);
    let signer = start_signer();
    testnet.start_the_rest();
    let series = |peer| format!(r#"tidewater_peer_votes_in_time_ratio{{peer="{peer}"}}"#);
    let wait_for_votes = |peer: u16, holds: fn(f64) -> bool| {
        wait_until("its votes are counted", || {
            pay(&testnet, 0);
            testnet.metric(0, &series(peer)).is_some_and(holds)
        });
    };
    (0..4).for_each(|peer| wait_for_votes(peer, |ratio| ratio >= 0.5));
    let release = testnet.ask(3, async |it| it.status().await).unwrap().release;
    assert!(release.starts_with(env!("CARGO_PKG_VERSION")), "{release}");
    let told = format!(r#"tidewater_peer_release{{peer="3",release="{release}"}}"#);
    assert_eq!(testnet.metric(0, &told), Some(1.0));

    drop(signer);
    wait_for_votes(3, |ratio| ratio < 0.5);
    let status = testnet.ask(0, async |it| it.status().await).unwrap();
    assert!(status.votes_in_time[&ValidatorIndex(3)] < 50, "{status:?}");
    let wait_for_health = |health: &str| {
        wait_until("the console says so", || {
            let overview = testnet.admin(0, "/console/overview").1;
            let overview: serde_json::Value = serde_json::from_str(&overview).unwrap();
            let row = &overview["validators"][3];
            row["health"] == health && row["votes_in_time"].as_u64().is_some_and(|it| it < 50)
        });
    };
    wait_for_votes(3, |ratio| ratio < 0.1);
    wait_for_health("lagging");
    // An idle network needs far longer to make up for the missed votes than the signer to return.
    let _signer = start_signer();
    wait_for_health("slow");
}
