//! Measures how fast segments move to S3: `archiver_speed FOLDER SEGMENTS [THREADS]`.
//!
//! The store keeps objects in memory and answers the real S3 client over HTTP. Each request takes
//! 30 ms, and its bytes move at 100 MB/s. (The S3 server of the tests needs more CPU than the
//! archiver does, so it would measure itself.) Segments have their default size.

use std::collections::HashMap;
use std::error::Error;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header};
use axum::response::IntoResponse;
use parking_lot::Mutex;
use tidewater_archive::{ArchiveConfig, PARALLEL_SEGMENTS};
use tidewater_protocol::{Height, NetworkId};
use tidewater_storage::{Folder, Identity, Store};
use tidewater_testkit::S3Server;
use tokio::net::TcpListener;

type Objects = Arc<Mutex<HashMap<String, Bytes>>>;

const LATENCY: Duration = Duration::from_millis(30);
const BYTES_PER_S: f64 = 100e6;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent, segments, threads @ ..] = arguments.as_slice() else {
        return Err("usage: archiver_speed FOLDER SEGMENTS [THREADS]".into());
    };
    let segments: u64 = segments.parse()?;
    let threads = threads.first().map_or(Ok(PARALLEL_SEGMENTS), |it| it.parse())?;
    let (home, runtime) = (tempfile::tempdir_in(parent)?, tokio::runtime::Runtime::new()?);
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
    std::fs::write(home.path().join("s3.key"), S3Server::CREDENTIALS)?;
    let config = ArchiveConfig {
        location: "s3://bucket".into(),
        endpoint: format!("http://{}", listener.local_addr()?),
        credentials: Some(home.path().join("s3.key")),
        local_segments: 1,
        ..ArchiveConfig::default()
    };
    let routes = axum::Router::new().fallback(answer).with_state(Objects::default());
    runtime.spawn(axum::serve(listener, routes).into_future());

    let options = config.store_options()?;
    let segment_bytes = options.segment_bytes;
    let identity = Identity { network: NetworkId([0; 16]), owner: 0 };
    let store = Store::open(Arc::new(Folder::open(home.path().join("data"))?), identity, options)?;
    for height in (0..=segments).map(Height) {
        store.put_execution(height, vec![7; segment_bytes as usize])?;
        while store.maintain()? {}
    }

    let began = Instant::now();
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| while store.archive_one_segment().expect("a segment moves") {});
        }
    });
    let bytes_per_s = (segments * segment_bytes) as f64 / began.elapsed().as_secs_f64();
    println!("{segments} segments, {threads} at once: {:.0} MB/s", bytes_per_s / 1e6);
    Ok(())
}

/// Each segment is read back once, and is then forgotten.
async fn answer(State(objects): State<Objects>, request: Request) -> impl IntoResponse {
    let (began, name) = (Instant::now(), request.uri().path().to_owned());
    let (status, size_bytes, body) = if request.method() == Method::PUT {
        let object = axum::body::to_bytes(request.into_body(), usize::MAX).await.expect("a body");
        objects.lock().insert(name, object.clone());
        (StatusCode::OK, object.len(), Bytes::new())
    } else {
        let mut objects = objects.lock();
        let object = if name.ends_with("stamp") {
            objects.get(&name).cloned()
        } else {
            objects.remove(&name)
        };
        object.map_or((StatusCode::NOT_FOUND, 0, Bytes::new()), |it| (StatusCode::OK, it.len(), it))
    };
    let duration = LATENCY + Duration::from_secs_f64(size_bytes as f64 / BYTES_PER_S);
    tokio::time::sleep_until((began + duration).into()).await;
    let headers =
        [(header::ETAG, "\"1\""), (header::LAST_MODIFIED, "Fri, 01 Jan 2027 00:00:00 GMT")];
    (status, headers, body)
}
