//! Signers as processes of their own.

use std::process::Command;

use tidewater_node::{NodeConfig, SignerConfig, ValidatorKeys};

use crate::harness::{ALICE, BOB, Folder, Process, eventually, free_ports, signal};

fn settings(index: usize) -> String {
    format!("localnet/validator-{index}/node.toml")
}

/// Makes a local network whose signers have addresses, stops it, and returns those.
fn with_signers_apart(folder: &Folder, size: usize) -> Vec<String> {
    drop(folder.localnet(size));
    let give_address = |(index, port)| {
        let (address, old) =
            (format!("127.0.0.1:{port}"), format!("folder = \"../signer-{index}\""));
        let text = folder.read(&settings(index)).replace(&old, &format!("address = \"{address}\""));
        assert!(text.contains(&address));
        folder.write(&settings(index), text);
        address
    };
    (0..size).zip(free_ports()..).map(give_address).collect()
}

pub fn wait_for(folder: &Folder, settings: &str, readiness: &str) {
    let admin = NodeConfig::read(&folder.path(settings)).unwrap().admin.listen;
    eventually(readiness, || {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", &format!("http://{admin}/ready")]);
        curl.output().unwrap().stdout.starts_with(readiness.as_bytes())
    });
}

#[test]
fn all_validators_and_signers_are_killed_and_come_back_in_any_order() {
    let folder = Folder::new();
    let addresses = with_signers_apart(&folder, 4);
    let signers = || {
        Vec::from_iter(
            (0..4).map(|it| folder.signer(&format!("localnet/signer-{it}"), &addresses[it])),
        )
    };
    let validators = || Vec::from_iter((0..4).map(|index| folder.node(&settings(index))));
    let pay = |_all: [Vec<Process>; 2]| {
        (0..4).for_each(|index| wait_for(&folder, &settings(index), "ready"));
        folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1")).json(0);
    };
    pay([signers(), validators()]);
    let first = validators();
    (0..4).for_each(|index| wait_for(&folder, &settings(index), "signer: "));
    pay([first, signers()]);
}

/// A frozen process is an image of memory, and a copy of its folder carries on meanwhile.
#[test]
fn s10_a_validator_that_wakes_with_an_old_memory_gives_no_second_receipt() {
    let folder = Folder::new();
    let address = with_signers_apart(&folder, 1).remove(0);
    let signer = folder.signer("localnet/signer-0", &address);
    let image = folder.node(&settings(0));
    wait_for(&folder, &settings(0), "ready");
    signal("STOP", image.0.id().into());

    let homes = ["localnet/validator-0", "localnet/copy"].map(|it| folder.path(it));
    assert!(Command::new("cp").arg("-a").args(homes).status().unwrap().success());
    let (path, port) = ("localnet/copy/node.toml", free_ports());
    let mut config = NodeConfig::read(&folder.path(path)).unwrap();
    let ports = [&mut config.api.listen, &mut config.peers.listen, &mut config.admin.listen];
    ports.into_iter().zip(port..).for_each(|(listen, port)| listen.set_port(port));
    config.write(&folder.path(path)).unwrap();
    let copy = folder.node(path);
    wait_for(&folder, path, "ready");
    let send = format!("--json send --from {ALICE} --to {BOB} --amount 1");
    folder.run(&format!("{send} --validator 0 --url http://127.0.0.1:{port}")).json(0);
    drop(copy);

    signal("CONT", image.0.id().into());
    assert_ne!(folder.run(&format!("{send} --valid-for 3s")).code, 0);
    wait_for(&folder, &settings(0), "forgot: its data folder is behind its mark");

    drop(image);
    let hash = folder.genesis().hash();
    let accept = format!("--json accept-loss --config {} --newest-handover {hash}", settings(0));
    folder.run(&accept).assert_fails_with("give-up-mark");
    drop(signer);
    folder.run("--json signer give-up-mark --dir localnet/signer-0").json(0);
    let _signer = folder.signer("localnet/signer-0", &address);
    wait_for_port(&address);
    folder.run(&accept).json(0);
}

fn wait_for_port(address: &str) {
    eventually("the signer listens", || std::net::TcpStream::connect(address).is_ok());
}

#[test]
fn a_newcomer_and_a_clean_machine_get_a_signer_unasked() {
    let folder = Folder::new();
    let _localnet = folder.localnet(4);
    let firm = "--name east --region here --dir east --peer-address a:1 --client-url http://a";
    std::fs::create_dir(folder.path("clean")).unwrap();
    let rescue = "--member validator-2 --new-keys clean/validator.key --out rescue.json";
    for (home, command) in
        [("east", format!("apply {firm}")), ("clean", format!("change-keys {rescue}"))]
    {
        assert!(folder.run(&format!("governance {command}")).errors.contains("[signer]"));
        let keys = ValidatorKeys::read(&folder.path(home).join("validator.key")).unwrap();
        let signers = tidewater_signer::Keys::read(&folder.path(home).join("signer")).unwrap();
        assert!(keys.voting_key().is_none() && signers.voting_key(keys.link_key()).is_some());
    }
}

#[test]
fn a_validator_without_a_signer_is_given_one_and_keeps_its_other_secrets() {
    let folder = Folder::new();
    std::fs::create_dir(folder.path("east")).unwrap();
    folder.write("east/node.toml", "");
    let first = ValidatorKeys::generate();
    first.write(&folder.path("east/validator.key")).unwrap();
    first.successor().write(&folder.path("east/validator.key.2")).unwrap();
    let second = folder.read("east/validator.key.2");
    let read = || ValidatorKeys::read(&folder.path("east/validator.key")).unwrap();
    let (before, set_up) = (read(), "--json signer set-up --config east/node.toml --address");
    folder.run(&format!("{set_up} nowhere")).assert_fails_with("a host and a port");
    // It is killed once when it has made the folder, and once between the two key files.
    std::fs::create_dir(folder.path("signer")).unwrap();
    folder.run(&format!("{set_up} signer.invalid:7403")).json(0);
    folder.write("east/node.toml", "");
    folder.write("east/validator.key.2", second);
    folder.run(&format!("{set_up} signer.invalid:7403 --dir again")).assert_fails_with("--dir");
    folder.run(&format!("{set_up} signer.invalid:7403")).json(0);
    assert!(ValidatorKeys::read(&folder.path("east/validator.key.2")).unwrap().has_signer());
    assert_ne!(folder.run(&format!("{set_up} signer.invalid:7403 --dir again")).code, 0);

    let (after, moved) = (read(), tidewater_signer::Keys::read(&folder.path("signer")).unwrap());
    assert_eq!(
        (after.link_key(), after.storage_secret()),
        (before.link_key(), before.storage_secret())
    );
    let keys = [before.voting_key(), moved.voting_key(after.link_key()), after.voting_key()];
    let [old, signers, left] = keys.map(|key| Some(key?.public_key()));
    assert!(old.is_some() && signers == old && left.is_none());
    let setting = NodeConfig::read(&folder.path("east/node.toml")).unwrap().signer;
    assert_eq!(setting, Some(SignerConfig::Address("signer.invalid:7403".into())));
}
