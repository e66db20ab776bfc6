//! A real store on a real disk, archiving to a folder and to a real S3 server process.

use std::fs;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use axum::http::{HeaderMap, StatusCode, header};
use parking_lot::Mutex;
use tempfile::TempDir;
use tidewater_archive::{ArchiveConfig, ConfigError};
use tidewater_protocol::Batch;
use tidewater_storage::{ARCHIVE_MARKER, Error, Folder, Identity, Store};
use tidewater_testkit::{S3Server, START, TestNetwork};

fn signal(server: &S3Server, signal: &str) {
    let command = format!("kill -{signal} {}", server.id());
    assert!(Command::new("sh").args(["-c", &command]).status().unwrap().success());
}

struct Validator {
    home: TempDir,
    store: Store,
    network: TestNetwork,
    batches: Vec<Batch>,
}

impl Validator {
    fn new(config: ArchiveConfig, secret: &str) -> Self {
        let (home, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(1));
        fs::write(home.path().join("s3.key"), format!("tester\n{secret}\n")).unwrap();
        let mut config = ArchiveConfig { segment_kib: 1, local_segments: 1, ..config };
        config.resolve_paths(home.path());
        let options =
            tidewater_storage::Options { cache_bytes: 0, ..config.store_options().unwrap() };
        let identity = Identity { network: network.committee.network(), owner: 0 };
        let folder = Arc::new(Folder::open(home.path().join("data")).unwrap());
        Self {
            store: Store::open(folder, identity, options).unwrap(),
            home,
            network,
            batches: vec![],
        }
    }

    fn on_s3(port: u16, secret: &str) -> Self {
        Self::new(s3_config(port), secret)
    }

    /// Writes five batches, each of which fills a segment, and archives what it can.
    fn grow(&mut self) -> Result<(), Error> {
        for _ in 0..5 {
            let transfer = self.network.transfer(0, 1, 1 + self.batches.len() as u64);
            let batch = self.network.batch(0, START, &vec![transfer; 10]);
            self.store.write_batches(std::slice::from_ref(&batch)).unwrap();
            self.batches.push(batch);
        }
        while self.store.maintain().unwrap() {}
        while self.store.archive_one_segment()? {}
        Ok(())
    }

    fn read_all(&self) -> Result<(), Error> {
        for batch in &self.batches {
            assert_eq!(self.store.batch(batch.digest())?.as_ref(), Some(batch));
        }
        Ok(())
    }

    fn local_segments(&self) -> usize {
        let names = fs::read_dir(self.home.path().join("data")).unwrap();
        names
            .flatten()
            .filter(|file| file.file_name().to_string_lossy().starts_with("segment"))
            .count()
    }
}

fn s3_config(port: u16) -> ArchiveConfig {
    ArchiveConfig {
        location: "s3://bucket/some/prefix".into(),
        endpoint: format!("http://127.0.0.1:{port}"),
        credentials: Some("s3.key".into()),
        ..ArchiveConfig::default()
    }
}

fn free_port() -> u16 {
    tidewater_testkit::claim_ports(1).unwrap().start
}

fn first_object(root: &Path) -> PathBuf {
    let mut paths = fs::read_dir(root).unwrap().map(|entry| entry.unwrap().path());
    paths.find(|path| path.is_dir()).unwrap().join("segment-0000000000")
}

fn assert_damage_is_noticed(validator: &Validator, object: &Path) {
    let mut bytes = fs::read(object).unwrap();
    bytes[500] ^= 1;
    fs::write(object, bytes).unwrap();
    assert!(matches!(validator.read_all(), Err(Error::Damaged { .. })));
    fs::write(object, []).unwrap();
    assert!(matches!(validator.read_all(), Err(Error::Damaged { .. })));
    fs::remove_file(object).unwrap();
    assert!(matches!(validator.read_all(), Err(Error::Damaged { .. })));
}

#[test]
fn by_default_segments_move_to_a_folder_once_it_has_its_marker() {
    let mut validator = Validator::new(ArchiveConfig::default(), "");
    let archive = validator.home.path().join("archive");
    assert!(validator.grow().unwrap_err().to_string().contains(ARCHIVE_MARKER));
    assert_eq!(fs::read_dir(&archive).unwrap().count(), 0, "a mount would hide nothing (W11)");

    fs::write(archive.join(ARCHIVE_MARKER), "").unwrap();
    validator.grow().unwrap();
    assert_eq!(validator.local_segments(), 1);
    validator.read_all().unwrap();
    assert_damage_is_noticed(&validator, &first_object(&archive));
}

#[test]
fn segments_move_to_s3_and_wait_out_its_absence() {
    let (root, port) = (tempfile::tempdir().unwrap(), free_port());
    let mut validator = Validator::on_s3(port, "not-a-secret");
    let server = S3Server::start(root.path(), port);
    validator.grow().unwrap();
    assert_eq!(validator.local_segments(), 1);
    validator.read_all().unwrap();

    drop(server);
    assert!(matches!(validator.grow(), Err(Error::Unavailable(_))));
    assert_eq!(validator.local_segments(), 6);
    assert!(matches!(validator.read_all(), Err(Error::Unavailable(_))));

    let _server = S3Server::start(root.path(), port);
    validator.grow().unwrap();
    assert_eq!(validator.local_segments(), 1);
    validator.read_all().unwrap();
    assert_damage_is_noticed(&validator, &first_object(&root.path().join("bucket/some/prefix")));
}

#[test]
fn a_range_that_runs_past_an_object_s_end_is_cut_short() {
    let (root, port) = (tempfile::tempdir().unwrap(), free_port());
    let _server = S3Server::start(root.path(), port);
    fs::write(root.path().join("s3.key"), S3Server::CREDENTIALS).unwrap();
    for mut config in [ArchiveConfig::default(), s3_config(port)] {
        config.resolve_paths(root.path());
        let archive = config.store_options().unwrap().archive.unwrap();
        archive.put("object", b"abcdef".to_vec()).unwrap();
        assert_eq!(archive.get_range("object", 2..1 << 20).unwrap(), b"cdef");
        for start in [6, 1 << 20] {
            assert_eq!(archive.get_range("object", start..2 << 20).unwrap(), b"");
        }
        assert_eq!(archive.get_range("absent", 0..1).unwrap_err().kind(), ErrorKind::NotFound);
    }
}

#[test]
fn w13_a_name_that_is_taken_is_refused() {
    let (root, port) = (tempfile::tempdir().unwrap(), free_port());
    let _server = S3Server::start(root.path(), port);
    fs::write(root.path().join("s3.key"), S3Server::CREDENTIALS).unwrap();
    for mut config in [ArchiveConfig::default(), s3_config(port)] {
        config.resolve_paths(root.path());
        let archive = config.store_options().unwrap().archive.unwrap();
        archive.create("folder/object", b"first".to_vec()).unwrap();
        for bytes in [b"first", b"other"] {
            let error = archive.create("folder/object", bytes.to_vec()).unwrap_err();
            assert_eq!(error.kind(), ErrorKind::AlreadyExists);
        }
        assert_eq!(archive.get("folder/object").unwrap(), b"first");
    }
}

#[test]
fn w13_only_a_server_that_knows_no_conditions_gets_a_plain_put() {
    let (root, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    fs::write(root.path().join("s3.key"), S3Server::CREDENTIALS).unwrap();
    for status in [501, 500, 503, 409, 403, 400] {
        let are_conditional = Arc::new(Mutex::new(Vec::new()));
        let seen = are_conditional.clone();
        let answer = move |headers: HeaderMap, _body: String| async move {
            let is_conditional = headers.contains_key(header::IF_NONE_MATCH);
            seen.lock().push(is_conditional);
            let status = StatusCode::from_u16(if is_conditional { status } else { 200 }).unwrap();
            (status, [(header::ETAG, "\"1\"")])
        };
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let mut config = s3_config(listener.local_addr().unwrap().port());
        runtime.spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        config.resolve_paths(root.path());
        let archive = config.store_options().unwrap().archive.unwrap();

        let are_stored = ["one", "two"].map(|name| archive.create(name, b"a".to_vec()).is_ok());
        assert_eq!(are_stored, [status == 501; 2], "{status}");
        if status == 501 {
            assert_eq!(*are_conditional.lock(), [true, false, false]);
        } else {
            assert!(!are_conditional.lock().contains(&false), "{status}");
        }
    }
}

#[test]
fn a_server_that_hangs_is_given_up_on_and_left_alone() {
    let (root, port) = (tempfile::tempdir().unwrap(), free_port());
    let server = S3Server::start(root.path(), port);
    let mut validator = Validator::on_s3(port, "not-a-secret");
    validator.grow().unwrap();

    signal(&server, "STOP");
    assert!(matches!(validator.read_all(), Err(Error::Unavailable(_))));
    signal(&server, "CONT");
    assert!(matches!(validator.read_all(), Err(Error::Unavailable(_))), "it is not asked yet");
}

/// The retries of a refused call take at least 100 ms.
#[test]
fn a_server_that_refuses_calls_is_not_asked_for_one_record_after_another() {
    let root = tempfile::tempdir().unwrap();
    fs::write(root.path().join("s3.key"), S3Server::CREDENTIALS).unwrap();
    let mut config = s3_config(free_port());
    config.resolve_paths(root.path());
    let archive = config.store_options().unwrap().archive.unwrap();
    let read = |_| archive.get_range("object", 0..1).unwrap_err().to_string();
    assert!((0..20).map(read).any(|error| error.contains("has just failed")));
}

#[test]
fn closing_the_archive_ends_an_upload_that_hangs() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut validator = Validator::on_s3(silent.local_addr().unwrap().port(), "unused");
    let store = validator.store.clone();
    let upload = std::thread::spawn(move || validator.grow());
    let _connection = silent.accept().unwrap();
    store.close_archive();
    assert!(upload.join().unwrap().unwrap_err().to_string().contains("has been closed"));
}

#[test]
fn wrong_credentials_move_nothing() {
    let (root, port) = (tempfile::tempdir().unwrap(), free_port());
    let _server = S3Server::start(root.path(), port);
    let mut validator = Validator::on_s3(port, "a-wrong-guess");
    assert!(validator.grow().unwrap_err().to_string().contains("SignatureDoesNotMatch"));
    assert_eq!(validator.local_segments(), 5);
    validator.read_all().unwrap();
}

#[test]
fn a_location_of_no_known_kind_is_refused() {
    for location in ["", "s3://", "gs://bucket"] {
        let config = ArchiveConfig { location: location.into(), ..ArchiveConfig::default() };
        assert!(matches!(config.store_options(), Err(ConfigError::Location(_))), "{location}");
    }
}
