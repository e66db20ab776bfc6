//! What the links cost one validator of 100 at 150,000 transfers a second. Linux only.
//!
//! Validator 0 exchanges with each of 99 peers 25 small messages and 12 batches of 65 KB a
//! second, and hands what arrives to a stand-in for the core thread.
//!
//!     cargo run --release -p tidewater-links --example cost

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use parking_lot::Mutex;
use tidewater_links::{Config, Delivery, Frame, LaneLimits, Links, Peer, Rate, Receiver, Roster};
use tidewater_protocol::{Epoch, Epochs, Lane, ValidatorIndex};

const SIZE: usize = 100;
const SECONDS: u32 = 5;
/// Lane, frames a second on each link, and their size.
const TRAFFIC: [(Lane, u32, usize); 2] = [(Lane::Control, 25, 300), (Lane::Batches, 12, 65_000)];

/// Passes deliveries to the core at each lull.
#[derive(Default)]
struct Forward {
    core: Option<mpsc::SyncSender<Vec<Delivery>>>,
    gathered: Mutex<Vec<Delivery>>,
}

impl Receiver for Forward {
    fn on_delivery(&self, delivery: Delivery) {
        self.gathered.lock().push(delivery);
    }

    fn on_opening(&self, _: Epoch, _: ValidatorIndex, _: Lane, _: &[u8]) {}

    fn on_epochs(&self, _: Epochs) {}

    fn on_idle(&self, _: Lane) {
        let gathered = std::mem::take(&mut *self.gathered.lock());
        if let Some(core) = self.core.as_ref().filter(|_| !gathered.is_empty()) {
            _ = core.try_send(gathered);
        }
    }

    fn on_connected(&self, _: ValidatorIndex) {}
}

fn main() {
    let mut configs = configs().into_iter();
    let poll_gaps = [2_500, 8_000, 1_250].map(Duration::from_micros);
    let batch_threads = std::num::NonZeroUsize::new(4).unwrap();
    let config = Config { poll_gaps, batch_threads, ..configs.next().unwrap() };
    let others = threads();
    let (to_core, inbox) = mpsc::sync_channel(100_000);
    thread::Builder::new().name("core".into()).spawn(|| inbox.into_iter().count()).unwrap();
    let receiver = Forward { core: Some(to_core), ..Forward::default() };
    let measured = Links::start(config, Arc::new(receiver)).unwrap();
    let own = &threads() - &others;
    let peers: Vec<_> =
        configs.map(|it| Links::start(it, Arc::new(Forward::default())).unwrap()).collect();
    while !measured.statistics().all(|(_, peer)| peer.is_connected()) {
        thread::sleep(Duration::from_millis(100));
    }

    let before: Vec<_> = own.iter().map(usage).collect();
    thread::scope(|scope| {
        for (lane, rate, size_bytes) in TRAFFIC {
            let (measured, peers) = (&measured, &peers);
            scope.spawn(move || exchange(measured, peers, lane, rate, size_bytes));
        }
    });
    for (thread, (cpu_ns, runs)) in own.iter().zip(before) {
        let name = fs::read_to_string(thread.join("comm")).unwrap();
        let (now, seconds) = (usage(thread), f64::from(SECONDS));
        let (cores, runs) = ((now.0 - cpu_ns) / 1e9 / seconds, (now.1 - runs) / seconds);
        println!("{:14}{cores:.3} cores {runs:6.0} wake-ups a second", name.trim());
    }
}

fn exchange(measured: &Links, peers: &[Links], lane: Lane, rate: u32, size_bytes: usize) {
    let frame = Frame::encode(Epoch(0), size_bytes, |bytes| bytes.extend(vec![7; size_bytes]));
    let (mut due, gap) = (Instant::now(), Duration::from_secs(1) / rate / peers.len() as u32);
    for _ in 0..rate * SECONDS {
        measured.broadcast(lane, &frame);
        measured.flush();
        for peer in peers {
            peer.send(ValidatorIndex(0), lane, &frame);
            due += gap;
            thread::sleep(due.saturating_duration_since(Instant::now()));
        }
    }
}

/// The peers dial nobody: only their links to validator 0 are made.
fn configs() -> Vec<Config> {
    let listeners: Vec<_> = (0..SIZE).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let peer = |(index, listener): (u8, &TcpListener)| Peer {
        seniority: index.into(),
        public_key: ed25519_consensus::SigningKey::from([index; 32]).verification_key().into(),
        address: listener.local_addr().unwrap().to_string(),
        former_addresses: Vec::new(),
        name: String::new(),
    };
    let peers: Vec<_> = (0..).zip(&listeners).map(peer).collect();
    let limits = LaneLimits {
        frame_bytes: 1 << 20,
        outbox_bytes: 4 << 20,
        intake_bytes: 4 << 20,
        intake_rate: Rate::UNLIMITED,
    };
    let epochs = Epochs::new(tidewater_testkit::TestNetwork::new(SIZE).committee);
    let config = |(index, listener): (u8, _)| Config {
        network: [0; 32],
        roster: Roster {
            left_out: Default::default(),
            halts_at: None,
            epochs: epochs.clone(),
            me: ValidatorIndex(index.into()),
            secret_key: [index; 32],
            peers: peers[..if index == 0 { SIZE } else { usize::from(index) + 1 }].to_vec(),
            limits: [limits; 3],
        },
        seeds: Vec::new(),
        listener,
        congestion_control: None,
        poll_gaps: [Duration::ZERO; 3],
        batch_threads: std::num::NonZeroUsize::MIN,
    };
    (0..).zip(listeners).map(config).collect()
}

fn threads() -> BTreeSet<PathBuf> {
    fs::read_dir("/proc/self/task").unwrap().map(|thread| thread.unwrap().path()).collect()
}

/// Nanoseconds on a core, and how often the thread was put on one.
fn usage(thread: impl AsRef<Path>) -> (f64, f64) {
    let text = fs::read_to_string(thread.as_ref().join("schedstat")).unwrap();
    let fields: Vec<f64> = text.split_whitespace().map(|field| field.parse().unwrap()).collect();
    (fields[0], fields[2])
}
