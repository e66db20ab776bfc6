//! What every store must do, with a real folder and a real S3 server, and what only S3 can get wrong.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use axum::handler::Handler;
use axum::http::{HeaderMap, header};
use parking_lot::Mutex;
use tempfile::TempDir;
use tidewater_archive::{ArchiveConfig, ConfigError, PART_BYTES, Patience};
use tidewater_storage::disk::Caching::{Allowed, Bypassed};
use tidewater_storage::disk::{Buffer, Objects};
use tidewater_testkit::{S3Server, claim_ports};
use tokio::runtime::Runtime;

fn bucket_at(endpoint: String, location: &str, credentials: &str) -> Arc<dyn Objects> {
    let key = tempfile::NamedTempFile::new().unwrap();
    fs::write(&key, credentials).unwrap();
    let (location, credentials) = (location.into(), Some(key.path().into()));
    ArchiveConfig { location, endpoint, credentials, ..Default::default() }.objects().unwrap()
}

fn bucket(endpoint: String) -> Arc<dyn Objects> {
    bucket_at(endpoint, "s3://bucket/some/prefix", S3Server::CREDENTIALS)
}

fn server() -> (S3Server, TempDir) {
    let root = tempfile::tempdir().unwrap();
    (S3Server::start(root.path()), root)
}

/// A bucket whose every request gets this answer, for as long as the runtime lives.
fn mock<T: 'static>(answer: impl Handler<T, ()>) -> (Arc<dyn Objects>, Runtime) {
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    (bucket(endpoint), runtime)
}

/// Its pieces straddle the parts. Some can be written directly, and some only seem so.
fn put(store: &dyn Objects, name: &str, mut bytes: &[u8]) -> io::Result<()> {
    let mut pieces = [3 << 20, 0, 777].into_iter().cycle().map_while(|size: usize| {
        let (is_left, mut piece) = (!bytes.is_empty(), Buffer::default());
        piece.extend_from_slice(bytes.split_off(..size.min(bytes.len()))?);
        is_left.then(|| Ok(piece.into()))
    });
    store.put(name, &mut pieces)
}

fn list_all(store: &dyn Objects, folder: &str) -> Vec<(String, u64)> {
    let mut all: Vec<(String, u64)> = Vec::new();
    loop {
        let page = store.list(folder, all.last().map_or("", |it| &it.0)).unwrap();
        if page.is_empty() {
            return all;
        }
        all.extend(page.into_iter().map(|it| (it.name, it.size_bytes)));
    }
}

#[test]
fn a_folder_and_a_bucket_keep_the_same_contract() {
    let (server, root) = server();
    let mut folder = ArchiveConfig::default();
    folder.resolve_paths(root.path());
    folder.begin("own").unwrap();
    for store in [folder.objects().unwrap(), bucket(server.endpoint())] {
        a_range_that_runs_past_the_end_is_cut_short(&*store);
        an_object_of_any_size_is_replaced_whole_or_not_at_all(&*store);
        a_listing_has_every_name_and_size_once(&*store);
        a_removal_takes_only_its_object_and_can_be_repeated(&*store);
    }

    let stranger = bucket_at(server.endpoint(), "s3://bucket", "tester\na-wrong-guess\n");
    let refusal = put(&*stranger, "own/object", b"a").unwrap_err();
    assert!(refusal.to_string().contains("SignatureDoesNotMatch"), "{refusal}");
    let mistyped = bucket_at(server.endpoint(), "s3://bukcet", S3Server::CREDENTIALS);
    assert_ne!(mistyped.list("own", "").unwrap_err().kind(), ErrorKind::NotFound);
}

fn a_removal_takes_only_its_object_and_can_be_repeated(store: &dyn Objects) {
    ["own/gone/a", "own/gone/ab"].iter().for_each(|name| put(store, name, b"x").unwrap());
    (0..2).for_each(|_| store.remove("own/gone/a").unwrap());
    assert_eq!(list_all(store, "own/gone"), [("ab".into(), 1)]);
}

fn a_range_that_runs_past_the_end_is_cut_short(store: &dyn Objects) {
    put(store, "own/object", b"abcdef").unwrap();
    for caching in [Allowed, Bypassed] {
        assert_eq!(store.get("own/object", 2..1 << 20, caching).unwrap()[..], *b"cdef");
        for range in [3..3, 6..2 << 20, 1 << 20..2 << 20] {
            assert_eq!(store.get("own/object", range, caching).unwrap()[..], *b"");
        }
        assert_eq!(store.get("own/absent", 0..1, caching).unwrap_err().kind(), ErrorKind::NotFound);
    }
}

fn an_object_of_any_size_is_replaced_whole_or_not_at_all(store: &dyn Objects) {
    for size in [5_000, PART_BYTES, 2 * PART_BYTES + 1] {
        let bytes: Vec<u8> = (0..size).map(|at| ((at + size) % 251) as u8).collect();
        put(store, "own/large", &bytes).unwrap();
        let spoiled = [Ok(vec![0; size].into()), Err(io::Error::other("spoiled"))];
        store.put("own/large", &mut spoiled.into_iter()).unwrap_err();
        assert!(
            store.get("own/large", 4_095..size as u64 + 9, Bypassed).unwrap() == bytes[4_095..]
        );
    }
}

/// S3 gives 1,000 names at a time.
fn a_listing_has_every_name_and_size_once(store: &dyn Objects) {
    let objects: Vec<_> = (0..1_001).map(|it| (format!("{it:04}"), 1 + it % 7)).collect();
    std::thread::scope(|scope| {
        for some in objects.chunks(64) {
            let put = |(name, size): &(String, u64)| {
                put(store, &format!("own/many/{name}"), &vec![0; *size as usize]).unwrap();
            };
            scope.spawn(move || some.iter().for_each(put));
        }
    });
    assert_eq!(list_all(store, "own/many"), objects);
    assert_eq!(list_all(store, "own/none"), []);
    assert_eq!(list_all(store, ""), [("own/".into(), 0)]);
}

#[test]
fn every_put_has_the_checksum_that_object_lock_needs() {
    let seen = Arc::new(Mutex::new(HeaderMap::new()));
    let headers = seen.clone();
    let (store, _runtime) = mock(move |given: HeaderMap, _body: String| async move {
        *seen.lock() = given;
        [(header::ETAG, "\"1\"")]
    });
    put(&*store, "own/object", b"abc").unwrap();
    let checksum = "ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=";
    assert_eq!(headers.lock()["x-amz-checksum-sha256"], checksum);
}

#[test]
fn a_server_without_ranges_fails_a_check_just_as_it_fails_a_reader() {
    let (store, _runtime) = mock(async || ([(header::CONTENT_RANGE, "bytes 0-2/3")], "abc"));
    for caching in [Bypassed, Allowed] {
        assert_ne!(store.get("own/object", 0..3, caching).unwrap_err().kind(), ErrorKind::NotFound);
    }
}

#[test]
fn a_server_that_hangs_is_given_up_on_and_left_alone() {
    let (server, _root) = server();
    let store = bucket(server.endpoint());
    put(&*store, "own/object", b"abc").unwrap();

    server.signal("STOP");
    assert_eq!(store.get("own/object", 0..3, Allowed).unwrap_err().kind(), ErrorKind::TimedOut);
    server.signal("CONT");
    assert!(store.get("own/object", 0..3, Allowed).is_err(), "it is not asked yet");
}

/// The retries of a refused call take at least 100 ms.
#[test]
fn a_server_that_refuses_calls_is_not_asked_for_one_record_after_another() {
    let store = bucket(format!("http://127.0.0.1:{}", claim_ports(1).unwrap().start));
    let read = |_| store.get("own/object", 0..1, Allowed).unwrap_err().to_string();
    assert!((0..20).map(read).any(|error| error.contains("has just failed")));
}

#[test]
fn closing_the_archive_ends_an_upload_that_hangs() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let store = bucket(format!("http://{}", silent.local_addr().unwrap()));
    let uploader = store.clone();
    let upload = std::thread::spawn(move || put(&*uploader, "own/object", b"abc"));
    let _connection = silent.accept().unwrap();
    store.close();
    assert!(upload.join().unwrap().unwrap_err().to_string().contains("has been closed"));
}

#[test]
fn a_location_of_no_known_kind_is_refused() {
    for location in ["", "s3://", "gs://bucket"] {
        let config = ArchiveConfig { location: location.into(), ..ArchiveConfig::default() };
        assert!(matches!(config.objects(), Err(ConfigError::Location(_))), "{location}");
    }
}

#[test]
fn a_server_that_is_only_slow_uses_up_the_patience_until_that_is_lifted() {
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let slowly = async || tokio::time::sleep(Duration::from_millis(60)).await;
    runtime.spawn(axum::serve(listener, axum::Router::new().fallback(slowly)).into_future());
    let (key, patience) = (tempfile::NamedTempFile::new().unwrap(), Arc::<Patience>::default());
    fs::write(&key, S3Server::CREDENTIALS).unwrap();
    let (location, credentials) = ("s3://bucket".into(), Some(key.path().into()));
    let config = ArchiveConfig { location, endpoint, credentials, ..Default::default() };
    let store = config.objects_with(patience.clone()).unwrap();
    let is_given_up = || {
        store.get("own/object", 0..1, Bypassed).is_err_and(|it| it.kind() == ErrorKind::TimedOut)
    };

    patience.limit(Duration::from_millis(200));
    assert!((0..100).any(|_| is_given_up()));
    assert!(patience.lift() && !is_given_up());
}
