//! A member whose signer is gone for good keeps its data folder and its archive.

use std::fs;
use std::os::unix::fs::MetadataExt;

use crate::harness::{ALICE, BOB, Folder};
use crate::signers::wait_for;

#[test]
fn new_keys_with_a_new_signer_open_the_same_data_folder_and_vote() {
    let (folder, home) = (Folder::new(), "localnet/validator-3");
    let settings = |member: usize| format!("localnet/validator-{member}/node.toml");
    drop(folder.localnet(4));
    fs::remove_dir_all(folder.path("localnet/signer-3")).unwrap();
    let mut nodes = Vec::from_iter((0..3).map(|member| folder.node(&settings(member))));
    (0..3).for_each(|member| wait_for(&folder, &settings(member), "ready"));

    let [old, new] = ["validator.key", "validator.key.2"].map(|name| format!("{home}/{name}"));
    let options = format!("--member validator-3 --keys {old} --new-keys {new} --out keys.json");
    folder.run(&format!("governance change-keys {options}")).assert_fails_with("--new-signer");
    for step in [
        &format!("change-keys {options} --new-signer"),
        &format!("sign keys.json --key {home}/governance.key --out keys.sig"),
        "submit keys.json keys.sig",
    ] {
        folder.run(&format!("--json governance {step}")).json(0);
    }
    fs::rename(folder.path(new), folder.path(old)).unwrap();
    nodes.push(folder.node(&settings(3)));
    folder.run("--json governance wait keys.json").json(0);
    wait_for(&folder, &settings(3), "ready");
    nodes.remove(0);
    folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1")).json(0);
}

/// The first change is never ready, since no validator has its keys.
#[test]
fn a_change_does_not_silently_take_back_a_pending_move() {
    let (folder, home) = (Folder::new(), "localnet/validator-0");
    let _network = folder.localnet(1);
    let change = format!("change-keys --member validator-0 --keys {home}/validator.key");
    for step in [
        &format!("{change} --new-keys far.key --client-url http://127.0.0.1:1 --out move.json"),
        &format!("sign move.json --key {home}/governance.key --out move.sig"),
        "submit move.json move.sig",
    ] {
        folder.run(&format!("--json governance {step}")).json(0);
    }
    let draft =
        |options| folder.run(&format!("--json governance {change} {options} --out next.json"));
    draft("--region east").assert_fails_with("give --client-url");
    draft("--region east --client-url http://127.0.0.1:1").json(0);
}

#[test]
fn a_new_key_file_belongs_to_the_owner_of_the_old() {
    const NOBODY: u32 = 65_534;
    let (folder, old) = (Folder::new(), "localnet/validator-0/validator.key");
    let _network = folder.localnet(1);
    // Only root can give a file away.
    _ = std::os::unix::fs::chown(folder.path(old), Some(NOBODY), None);
    let options = format!("--member validator-0 --keys {old} --new-keys {old}.2 --out keys.json");
    folder.run(&format!("--json governance change-keys {options}")).json(0);
    let owner = |name: &str| folder.path(name).metadata().unwrap().uid();
    assert_eq!(owner(&format!("{old}.2")), owner(old));
}
