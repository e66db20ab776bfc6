//! A validator that is frozen in the middle of a read. This test is a program of its own, because
//! it stops its whole process.

use std::fs;
use std::process::{self, Command};

use tidewater_archive::ArchiveConfig;
use tidewater_storage::disk::Caching;
use tidewater_testkit::S3Server;

#[test]
fn time_that_the_validator_spent_frozen_is_not_held_against_the_store() {
    let root = tempfile::tempdir().unwrap();
    let server = S3Server::start(root.path());
    let credentials = root.path().join("s3.key");
    fs::write(&credentials, S3Server::CREDENTIALS).unwrap();
    let config = ArchiveConfig {
        location: "s3://bucket".into(),
        endpoint: server.endpoint(),
        credentials: Some(credentials),
        ..ArchiveConfig::default()
    };
    let archive = config.objects().unwrap();
    archive.put("object", &mut [Ok("abc".into())].into_iter()).unwrap();

    // The server is held as well, so that the read is still under way when we freeze and thaw.
    let (server, us) = (server.id(), process::id());
    let shell = |script: String| Command::new("sh").args(["-c", &script]).spawn().unwrap();
    shell(format!("kill -STOP {server}")).wait().unwrap();
    let mut freezer =
        shell(format!("sleep 0.2; kill -STOP {us}; sleep 3; kill -CONT {us} {server}"));
    let read = archive.get("object", 0..3, Caching::Allowed);
    freezer.wait().unwrap();
    assert_eq!(read.unwrap()[..], *b"abc");
}
