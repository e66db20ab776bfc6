//! A wrong file, folder or port gets one clear error, and damages nothing.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tidewater_node::{Hooks, Node, NodeConfig};

use crate::harness::Testnet;

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn error_of(config: &NodeConfig) -> String {
    Node::start(config, Hooks::default()).err().expect("it must not start").to_string()
}

/// Makes a mistake in the settings of a validator that has been running.
fn assert_harmless(expected: &str, mistake: impl FnOnce(&mut NodeConfig, &Testnet)) {
    let mut testnet = Testnet::write(2);
    testnet.start(0, Hooks::default());
    testnet.stop(0);
    let mut config = testnet.configs[0].clone();
    mistake(&mut config, &testnet);
    let before = contents(&config.data);
    let error = error_of(&config);
    assert!(error.contains(expected) && !error.contains('\n'), "{error}");
    assert!(contents(&config.data) == before);
}

#[test]
fn a_key_that_genesis_does_not_name() {
    let other = Testnet::write(1);
    let keys = &other.configs[0].keys;
    assert_harmless("belongs to another validator", |it, _| it.keys.clone_from(keys));

    let unused = Testnet::write(1);
    let config = NodeConfig { keys: keys.clone(), ..unused.configs[0].clone() };
    assert!(error_of(&config).contains("has these keys; a newcomer must set peers.seeds"));
    assert!(!config.data.exists());
}

#[test]
fn too_little_memory_for_genesis() {
    assert_harmless("accounts need at least", |it, _| it.resources.memory_mib = 100);
}

#[test]
fn another_validators_key() {
    let expected = "belongs to another validator";
    assert_harmless(expected, |it, testnet| it.keys = testnet.configs[1].keys.clone());
}

#[test]
fn a_key_file_that_others_can_read() {
    assert_harmless("chmod 600", |it, _| {
        fs::set_permissions(&it.keys, Permissions::from_mode(0o644)).unwrap();
    });
}

#[test]
fn a_key_file_that_is_something_else() {
    assert_harmless("not a `tidewater-validator-keys-1` file", |it, _| {
        fs::write(&it.keys, "{}").unwrap();
    });
}

#[test]
fn another_networks_genesis_and_key() {
    let other = Testnet::write(1);
    assert_harmless("the data folder belongs to network", |it, _| {
        *it = NodeConfig { data: it.data.clone(), ..other.configs[0].clone() };
    });
}

#[test]
fn a_missing_genesis() {
    assert_harmless("nowhere.json: No such file", |it, _| it.genesis = "nowhere.json".into());
}

#[test]
fn other_opening_balances() {
    assert_harmless("not the opening balances that genesis names", |it, _| {
        fs::write(&it.opening_balances, []).unwrap();
    });
}

#[test]
fn a_data_folder_of_a_later_format() {
    assert_harmless("is in format 7, but this version reads format 6", |it, _| {
        let path = it.data.join("identity");
        let mut label = fs::read(&path).unwrap();
        for copy in label.chunks_mut(512) {
            let (fields, checksum) = copy.split_last_chunk_mut().unwrap();
            fields[8] = 7;
            *checksum = twox_hash::XxHash3_64::oneshot(fields).to_le_bytes();
        }
        fs::write(path, label).unwrap();
    });
}

#[test]
fn a_port_in_use() {
    let squatter = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = squatter.local_addr().unwrap();
    assert_harmless("change peers.listen", |it, _| it.peers.listen = taken);
    assert_harmless("change admin.listen", |it, _| it.admin.listen = taken);
    assert_harmless("the client API cannot listen on", |it, _| it.api.listen = taken);
}

#[test]
fn a_second_node_on_one_folder() {
    let testnet = Testnet::running(1);
    assert!(error_of(&testnet.configs[0]).contains("another process is using the data folder"));
    assert!(testnet.pay(0, &testnet.transfer()).is_ok());
}
