//! Neither a stop nor `accept-loss` takes an archive that it cannot use for a complete one (A1, A3).

use std::fs;
use std::path::PathBuf;

use crate::rebuilding::{accept, assert_all_have, in_archive, network, pay, stop_and_wipe_all};

#[test]
fn a1_a_stop_fails_if_its_archive_is_away() {
    let mut testnet = network(1);
    pay(&testnet, 0, 1);
    let archive = PathBuf::from(&testnet.configs[0].archive.location);
    fs::rename(&archive, archive.with_extension("away")).unwrap();
    let stop = testnet.nodes[0].take().unwrap().run_until(async {});
    assert!(stop.unwrap_err().to_string().contains("keep this data folder"));
}

#[test]
fn a3_no_loss_is_accepted_on_a_bare_mount_point_or_at_a_wrong_location() {
    let mut testnet = network(1);
    let paid = pay(&testnet, 0, 1);
    stop_and_wipe_all(&mut testnet);
    testnet.configs[0].archive.needs_marker = true;
    let archive = PathBuf::from(&testnet.configs[0].archive.location);
    fs::rename(&archive, archive.with_extension("away")).unwrap();
    assert!(accept(&testnet, 0).unwrap_err().contains("cannot rely on the archive"));
    fs::create_dir(&archive).unwrap();
    assert!(accept(&testnet, 0).unwrap_err().contains("is mounted"));
    fs::write(archive.join("tidewater-archive"), "").unwrap();
    assert!(accept(&testnet, 0).unwrap_err().contains("has never used the archive"));

    fs::remove_dir_all(&archive).unwrap();
    fs::rename(archive.with_extension("away"), &archive).unwrap();
    accept(&testnet, 0).unwrap();
    testnet.start_the_rest();
    assert_all_have(&testnet, &paid);
}

#[test]
fn a3_no_loss_is_accepted_while_an_ending_cannot_be_read() {
    let mut testnet = network(1);
    testnet.stop(0);
    testnet.start_the_rest();
    let paid = pay(&testnet, 0, 1);
    stop_and_wipe_all(&mut testnet);
    let endings = fs::read_dir(in_archive(&testnet, 0, "endings")).unwrap();
    let ending = endings.map(|it| it.unwrap().path()).max().unwrap();
    let sound = fs::read(&ending).unwrap();
    fs::write(&ending, &sound[..50]).unwrap();
    let name = ending.file_name().unwrap().to_str().unwrap();
    assert!(accept(&testnet, 0).unwrap_err().contains(name));

    fs::write(&ending, sound).unwrap();
    accept(&testnet, 0).unwrap();
    testnet.start_the_rest();
    assert_all_have(&testnet, &paid);
}
