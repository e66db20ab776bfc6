//! A validator that is frozen in the middle of a read. This test is a program of its own, because
//! it stops its whole process.

use std::fs;
use std::process::{self, Command};

use tidewater_archive::ArchiveConfig;
use tidewater_testkit::{S3Server, claim_ports};

#[test]
fn time_that_the_validator_spent_frozen_is_not_held_against_the_store() {
    let (root, port) = (tempfile::tempdir().unwrap(), claim_ports(1).unwrap().start);
    let server = S3Server::start(root.path(), port);
    let credentials = root.path().join("s3.key");
    fs::write(&credentials, S3Server::CREDENTIALS).unwrap();
    let config = ArchiveConfig {
        location: "s3://bucket".into(),
        endpoint: format!("http://127.0.0.1:{port}"),
        credentials: Some(credentials),
        ..ArchiveConfig::default()
    };
    let archive = config.store_options().unwrap().archive.unwrap();
    archive.put("object", b"abc".to_vec()).unwrap();

    // The server is held as well, so that the read is still under way when we freeze and thaw.
    let (server, us) = (server.id(), process::id());
    let shell = |script: String| Command::new("sh").args(["-c", &script]).spawn().unwrap();
    shell(format!("kill -STOP {server}")).wait().unwrap();
    let mut freezer =
        shell(format!("sleep 0.2; kill -STOP {us}; sleep 3; kill -CONT {us} {server}"));
    let read = archive.get_range("object", 0..3);
    freezer.wait().unwrap();
    assert_eq!(read.unwrap(), b"abc");
}
