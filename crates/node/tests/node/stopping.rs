//! A validator that is told to stop does, whatever its disk does.

use std::env;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tidewater_api::Reason;
use tidewater_lab_disk::{Controls, FaultyDisk};
use tidewater_node::{Hooks, Network, NodeConfig};
use tidewater_protocol::ValidatorIndex;

use crate::harness::{Testnet, wait_until};

const CONFIG_VARIABLE: &str = "CONFIG_OF_THE_HANGING_VALIDATOR";

struct KilledOnDrop(Child);

impl Drop for KilledOnDrop {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Its syncs hang once its input is closed.
fn run_validator(config: &Path) {
    let controls = Controls::default();
    let switches = controls.clone();
    let disk = Box::new(move |disk, _: &_, _| Arc::new(FaultyDisk::new(disk, &switches)) as _);
    std::thread::spawn(move || {
        _ = std::io::read_to_string(std::io::stdin());
        controls.set_sync_delay(Duration::from_secs(600));
    });
    let hooks = Hooks { disk, ..Hooks::default() };
    tidewater_node::run(&NodeConfig::read(config).unwrap(), hooks).unwrap();
}

/// It runs twice: as the test, and as the validator's process.
#[test]
fn sigterm_ends_a_validator_whose_syncs_hang_and_that_is_no_clean_stop() {
    if let Some(config) = env::var_os(CONFIG_VARIABLE) {
        return run_validator(config.as_ref());
    }
    let testnet = Testnet::write(1);
    let log = testnet.folder.path().join("log");
    let child = Command::new(env::current_exe().unwrap())
        .arg("sigterm_ends_a_validator_whose_syncs_hang")
        .env(CONFIG_VARIABLE, Network::config_path(testnet.folder.path(), ValidatorIndex(0)))
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(File::create(&log).unwrap())
        .spawn();
    let KilledOnDrop(child) = &mut KilledOnDrop(child.unwrap());
    let has_logged = |words| fs::read_to_string(&log).unwrap().contains(words);
    wait_until("it has started", || has_logged("started"));
    testnet.wait_for_readiness(0, "ready");
    drop(child.stdin.take());
    testnet.wait_for_readiness(0, "behind");

    kill_process(Pid::from_child(child), Signal::TERM).unwrap();
    wait_until("it has exited", || child.try_wait().unwrap().is_some());
    assert_eq!(child.wait().unwrap().code(), Some(1));
    assert!(has_logged("the stop took longer than 28 s"));
}

fn leader(testnet: &Testnet, seen_by: usize) -> usize {
    wait_until("there is a leader", || testnet.metric(seen_by, "tidewater_leader").is_some());
    testnet.metric(seen_by, "tidewater_leader").unwrap_or(f64::MAX) as usize
}

#[test]
fn c12_a_validator_that_is_told_to_stop_sends_clients_elsewhere_and_no_longer_vouches_for_turns() {
    let mut testnet = Testnet::running(4);
    let stopping = leader(&testnet, 0);
    let other = (stopping + 1) % 4;
    testnet.pay(stopping, &testnet.transfer()).unwrap();
    let node = testnet.nodes[stopping].take().unwrap();
    let (drain, (drained, has_drained)) = (node.drain(), std::sync::mpsc::sync_channel(1));
    let (end, ended) = tokio::sync::oneshot::channel::<()>();
    let stop = async move {
        drain.await;
        drained.send(()).unwrap();
        _ = ended.await;
    };
    let process = std::thread::spawn(move || node.run_until(stop));
    has_drained.recv().unwrap();

    wait_until("it says so", || testnet.admin(stopping, "/ready") == (503, "stopping\n".into()));
    assert_eq!(testnet.pay(stopping, &testnet.transfer()).unwrap_err(), Reason::Behind);
    wait_until("another leads", || leader(&testnet, other) != stopping);
    testnet.pay(other, &testnet.transfer()).unwrap();
    assert_eq!(testnet.ask_for_turn(other).0, 503);
    drop(end);
    process.join().unwrap().unwrap();
}

#[test]
fn l3_a_leader_that_takes_a_turn_passes_the_lead_on() {
    let testnet = Testnet::running(4);
    let first = leader(&testnet, 0);
    wait_until("it is its turn", || testnet.ask_for_turn(first).0 == 200);
    wait_until("another leads", || leader(&testnet, first) != first);
    testnet.pay(first, &testnet.transfer()).unwrap();
}
