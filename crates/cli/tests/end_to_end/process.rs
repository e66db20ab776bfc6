//! A validator's process runs however it is started, and whatever becomes of its log.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use tidewater_node::NodeConfig;

use crate::harness::{ALICE, BOB, Folder, Process, curl, eventually, signal};

const CONFIG: &str = "localnet/validator-0/node.toml";

fn assert_pays_and_stops_cleanly(log: impl Into<Stdio>) {
    let folder = Folder::new();
    assert_command_pays_and_stops_cleanly(&folder, folder.command("").stderr(log));
}

fn assert_command_pays_and_stops_cleanly(folder: &Folder, tidewater: &mut Command) {
    drop(folder.localnet(1));
    let mut validator = Process(tidewater.args(["node", "--config", CONFIG]).spawn().unwrap());
    let ready = format!("{}/ready", NodeConfig::read(&folder.path(CONFIG)).unwrap().admin.listen);
    eventually("it is ready", || curl(&ready, &["--max-time", "5"], None).0 == 200);
    folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1")).json(0);

    signal("TERM", validator.0.id().into());
    eventually("it has stopped", || validator.0.try_wait().unwrap().is_some());
    assert_eq!(validator.0.wait().unwrap().code(), Some(0));
}

/// The end to write to, and the end that nobody reads.
pub fn stuck_log() -> (OwnedFd, UnixStream) {
    let (mut log, reader) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[0]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    (log.into(), reader)
}

/// That is how a host with an older C library runs it.
#[test]
fn a_validator_starts_through_the_dynamic_loader() {
    let (folder, maps) = (Folder::new(), fs::read_to_string("/proc/self/maps").unwrap());
    let mut command = Command::new(maps.split_whitespace().find(|it| it.contains("/ld-")).unwrap());
    command.arg(env!("CARGO_BIN_EXE_tidewater")).current_dir(folder.path("")).env_clear();
    assert_command_pays_and_stops_cleanly(&folder, &mut command);
}

#[test]
fn a_log_on_a_full_disk_stops_nothing() {
    assert_pays_and_stops_cleanly(File::create("/dev/full").unwrap());
}

#[test]
fn a_log_that_nobody_reads_stops_nothing() {
    let (log, _reader) = stuck_log();
    assert_pays_and_stops_cleanly(log);
}

#[test]
fn a_validator_that_fails_exits_although_nobody_reads_why() {
    let (folder, (log, _reader)) = (Folder::new(), stuck_log());
    drop(folder.localnet(1));
    fs::remove_file(folder.path("localnet/genesis.json")).unwrap();
    let mut command = folder.command(&format!("node --config {CONFIG}"));
    let mut validator = Process(command.stderr(log).spawn().unwrap());
    eventually("it has exited", || validator.0.try_wait().unwrap().is_some());
    assert_eq!(validator.0.wait().unwrap().code(), Some(1));
}
