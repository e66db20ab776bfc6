//! `tidewater audit` on a stopped validator's disks.

use std::fs;
use std::path::PathBuf;

use crate::handovers::amend;
use crate::harness::{Finished, Folder, eventually, signal};
use crate::signers::wait_for;

const SETTINGS: &str = "localnet/validator-0/node.toml";

/// A network of one that has sealed so many cuts and stopped cleanly, and its own folder in the archive.
fn stopped_after(cuts: u32) -> (Folder, PathBuf) {
    let folder = Folder::new();
    drop(folder.localnet(1));
    let mut node = folder.node(SETTINGS);
    wait_for(&folder, SETTINGS, "ready");
    for cut in 0..cuts {
        let change = format!("--set max_batch_lifetime_ms=4{cut}000");
        amend(&folder, &format!("cut-{cut}"), &change, &["validator-0".into()]);
    }
    let inside = fs::read_dir(folder.path("localnet/validator-0/archive")).unwrap().flatten();
    let own = inside.map(|it| it.path()).find(|it| it.is_dir()).unwrap();
    let seal = own.join(format!("seals/000000000/{:012}", cuts - 1));
    eventually("the last seal is archived", || seal.exists());
    signal("TERM", node.0.id().into());
    eventually("it has stopped", || node.0.try_wait().unwrap().is_some());
    assert!(node.0.wait().unwrap().success());
    (folder, own)
}

#[test]
fn an_emptied_archive_fails_the_audit_of_a_network_with_one_seal() {
    let (folder, own) = stopped_after(1);
    fs::remove_dir_all(&own).unwrap();
    fs::create_dir(&own).unwrap();
    let audit = folder.run(&format!("audit --config {SETTINGS}"));
    audit.assert_fails_with("it holds none of the history");
}

#[test]
fn an_archive_without_its_seals_and_handovers_is_not_called_sound() {
    let (folder, own) = stopped_after(1);
    ["seals", "handovers"].into_iter().for_each(|it| fs::remove_dir_all(own.join(it)).unwrap());
    folder.run("audit --archive localnet/validator-0/archive").assert_fails_with("has no seal");
}

#[test]
fn the_variables_that_name_a_validator_do_not_count_for_a_disk_and_the_options_do() {
    let (folder, _) = stopped_after(1);
    let [data, archive] = ["data", "archive"].map(|it| format!("--{it} localnet/validator-0/{it}"));
    for source in [data, archive, format!("--config {SETTINGS}")] {
        for (name, value) in [
            ("VALIDATOR", "0"),
            ("TOKEN", "secret"),
            ("AUTHORITY", "ca.pem"),
            ("SEED", "http://127.0.0.1:1"),
            ("URL", "http://127.0.0.1:1"),
        ] {
            let mut audit = folder.command(&format!("--json audit {source}"));
            Finished::of(audit.env(format!("TIDEWATER_{name}"), value)).json(0);
            let typed = folder.run(&format!("audit {source} --{} {value}", name.to_lowercase()));
            assert!(typed.code == 2 && typed.errors.contains("cannot be used with"), "{name}");
        }
    }
    folder.run("audit --token secret").assert_fails_with("needs --validator");
}
