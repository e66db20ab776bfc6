//! What a bucket's server is sent.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tempfile::NamedTempFile;
use tidewater_archive::ArchiveConfig;
use tidewater_storage::disk::Objects;

struct Bucket {
    server: TcpListener,
    key: NamedTempFile,
    objects: Arc<dyn Objects>,
}

impl Bucket {
    fn new() -> Self {
        let (server, key) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), NamedTempFile::new().unwrap());
        fs::write(&key, "first\nnot-a-secret\n").unwrap();
        let config = ArchiveConfig {
            location: "s3://bucket".into(),
            endpoint: format!("http://{}", server.local_addr().unwrap()),
            credentials: Some(key.path().into()),
            ..ArchiveConfig::default()
        };
        Self { server, key, objects: config.objects().unwrap() }
    }

    /// The head of the request that a deletion makes.
    fn deletion(&self) -> String {
        thread::scope(|scope| {
            scope.spawn(|| self.objects.remove("own/object"));
            let mut stream = self.server.accept().unwrap().0;
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let head = lines.take_while(|it| !it.is_empty()).collect();
            stream.write_all(b"HTTP/1.1 204 No Content\r\nconnection: close\r\n\r\n").unwrap();
            head
        })
    }
}

#[test]
fn a_deletion_needs_only_delete_object() {
    let head = Bucket::new().deletion();
    assert!(head.starts_with("DELETE /bucket/own/object "), "{head}");
}

#[test]
fn a_new_key_is_used_without_a_restart_and_half_a_file_changes_nothing() {
    let bucket = Bucket::new();
    for (text, id) in [("second", "first"), ("second\nnot-a-secret\n", "second")] {
        fs::write(&bucket.key, text).unwrap();
        thread::sleep(Duration::from_millis(1_100));
        assert!(bucket.deletion().contains(&format!("Credential={id}/")));
    }
}
