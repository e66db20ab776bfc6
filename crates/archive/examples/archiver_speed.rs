//! Measures how fast segments move to S3: `archiver_speed FOLDER SEGMENTS [THREADS]`.
//!
//! The store is a real S3 server behind a relay, which adds 30 ms to every request and holds
//! every connection to 100 MB/s. Segments have their default size, and are written beforehand.

use std::error::Error;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use tidewater_archive::{ArchiveConfig, PARALLEL_SEGMENTS};
use tidewater_protocol::{Height, NetworkId, ValidatorIndex};
use tidewater_storage::{Folder, Identity, Store};
use tidewater_testkit::{S3Server, claim_ports};

const LATENCY: Duration = Duration::from_millis(30);
const BYTES_PER_S: f64 = 100e6;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent, segments, threads @ ..] = arguments.as_slice() else {
        return Err("usage: archiver_speed FOLDER SEGMENTS [THREADS]".into());
    };
    let segments: u64 = segments.parse()?;
    let threads = threads.first().map_or(Ok(PARALLEL_SEGMENTS), |it| it.parse())?;
    let (home, port) =
        (tempfile::tempdir_in(parent)?, claim_ports(1).ok_or("no port is free")?.start);
    let _server = S3Server::start(&home.path().join("s3"), port);
    let relay = TcpListener::bind("127.0.0.1:0")?;
    std::fs::write(home.path().join("s3.key"), S3Server::CREDENTIALS)?;
    let config = ArchiveConfig {
        location: "s3://bucket".into(),
        endpoint: format!("http://{}", relay.local_addr()?),
        credentials: Some(home.path().join("s3.key")),
        local_segments: 1,
        ..ArchiveConfig::default()
    };
    thread::spawn(move || relay.incoming().try_for_each(|client| connect(client?, port)));

    let options = config.store_options()?;
    let segment_bytes = options.segment_bytes;
    let identity = Identity { network: NetworkId([0; 16]), validator: ValidatorIndex(0) };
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

fn connect(client: TcpStream, port: u16) -> io::Result<()> {
    let server = TcpStream::connect(("127.0.0.1", port))?;
    let (to_client, to_server) = (client.try_clone()?, server.try_clone()?);
    let has_asked = Arc::new(AtomicBool::new(false));
    let asks = has_asked.clone();
    thread::spawn(move || carry(client, to_server, || asks.store(true, Ordering::Relaxed)));
    thread::spawn(move || {
        carry(server, to_client, || {
            if has_asked.swap(false, Ordering::Relaxed) {
                sleep(LATENCY);
            }
        })
    });
    Ok(())
}

fn carry(mut from: TcpStream, mut to: TcpStream, before_each: impl Fn()) -> io::Result<()> {
    to.set_nodelay(true)?;
    let (mut buffer, mut free_at) = (vec![0; 1 << 20], Instant::now());
    while let size_bytes @ 1.. = from.read(&mut buffer)? {
        before_each();
        // A sleep that overruns by a few milliseconds is made up for, and idle time is not.
        free_at = free_at.max(Instant::now() - Duration::from_millis(5));
        free_at += Duration::from_secs_f64(size_bytes as f64 / BYTES_PER_S);
        sleep(free_at.saturating_duration_since(Instant::now()));
        to.write_all(&buffer[..size_bytes])?;
    }
    Ok(())
}
