//! Networks that earlier releases wrote in the present format open whole, and reach the newest version.

use std::fs;

use tidewater_protocol::NEWEST_VERSION;

use crate::harness::{ALICE, Folder};
use crate::upgrade::{
    MARIA, assert_carries_on, config, home, raise_version, renew_receipts, start_all, take_turn,
    unpack,
};

const IN_VERSION_6: &str = "5a038357-localnet";
/// It has run in versions 1 and 3 before.
const IN_VERSION_4: &str = "b1e7e849-version-4";

fn version_of(folder: &Folder) -> u64 {
    folder.run("--json governance status").json(0)["configuration"]["version"].as_u64().unwrap()
}

/// The audits replay every cut of every version.
fn assert_is_raised_and_keeps_everything(folder: &Folder) {
    assert_eq!(version_of(folder), u64::from(NEWEST_VERSION));
    renew_receipts(folder);
    assert_carries_on(folder);
    folder.run(&format!("--json release {} --key {ALICE}", folder.read("hold"))).json(0);
    let pay = format!("--json send --from a.key --to {MARIA} --amount 1");
    assert_ne!(folder.run(&pay).code, 0);
    folder.run(&format!("{pay} --with b.key")).json(0);
}

/// Validator 3 has only its archive.
#[test]
fn a_network_of_5a038357_opens_whole_and_an_amendment_raises_its_version() {
    let (_turn, folder) = (take_turn(6920), unpack(IN_VERSION_6));
    folder.run(&format!("--json audit {}", config(0))).json(0);
    folder.run("--json audit --archive localnet/validator-0/archive").json(0);
    fs::remove_dir_all(home(&folder, 3, "data")).unwrap();
    let nodes = start_all(&folder, 6920);
    assert_eq!(version_of(&folder), 6);
    assert!(!folder.run("governance status").output.contains("upgrading:"));
    raise_version(&folder);
    drop(nodes);

    let _nodes = start_all(&folder, 6920);
    assert_is_raised_and_keeps_everything(&folder);
    let rejected =
        format!("send --from {ALICE} --to {MARIA} --amount 2000000 --reference REJECTED");
    assert_eq!(folder.run(&rejected).code, 3);
}

#[test]
fn g18_a_network_of_version_4_takes_no_payment_until_its_version_is_raised() {
    let (_turn, folder) = (take_turn(6940), unpack(IN_VERSION_4));
    fs::remove_dir_all(home(&folder, 3, "data")).unwrap();
    let nodes = start_all(&folder, 6940);
    let next_step = format!("--raise-version {NEWEST_VERSION}");
    assert!(folder.run("governance status").output.contains(&next_step));
    let refused = folder.run(&format!("send --from {ALICE} --to {MARIA} --amount 1"));
    assert!(refused.output.contains("upgrading:") && refused.output.contains(&next_step));
    assert_eq!(refused.code, 5);
    raise_version(&folder);
    drop(nodes);

    let _nodes = start_all(&folder, 6940);
    assert_is_raised_and_keeps_everything(&folder);
}

#[test]
fn localnet_raises_the_version_by_itself() {
    for (sample, first_port) in [(IN_VERSION_6, 6920), (IN_VERSION_4, 6940)] {
        let (_turn, folder) = (take_turn(first_port), unpack(sample));
        let _network = folder.localnet(4);
        assert_is_raised_and_keeps_everything(&folder);
    }
}
