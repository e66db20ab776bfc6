//! A machine that has run out of open files (guards-1).

use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tidewater_protocol::AddedParameter;

use crate::harness::{ALICE, BOB, Folder, curl, eventually};

#[test]
fn a_validator_that_can_open_no_file_for_a_while_goes_on_afterwards() {
    let folder = Folder::new();
    drop(folder.localnet(4));
    let mut genesis = folder.genesis();
    genesis.parameters = genesis.parameters.with(AddedParameter::CutWeight, 250);
    folder.write("localnet/genesis.json", genesis.to_json());
    for index in 0..4 {
        std::fs::remove_dir_all(folder.path(format!("localnet/validator-{index}/data"))).unwrap();
    }
    let localnet = folder.localnet(4);
    let pay = || folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1")).json(0);

    let process = Pid::from_raw(localnet.validator_processes()[0] as i32);
    let none = Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(process, Resource::Nofile, none).unwrap();
    for _ in 0..10 {
        pay();
        std::thread::sleep(Duration::from_millis(500));
    }
    let log = || folder.read("localnet/validator-0/node.log");
    assert!(prlimit(process, Resource::Nofile, usual).is_ok(), "it has ended: {}", log());

    let url = format!("{}/v1/transfers/{}", localnet.api(), pay()["id"].as_str().unwrap());
    eventually("it has caught up", || curl(&url, &[], None).1["status"] == "applied");
}
