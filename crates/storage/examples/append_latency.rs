//! Measures what a folder's disk gives the log: `append_latency FOLDER MB_PER_S SECONDS`.
//!
//! Batches of 75 KB arrive at a steady rate and are written in groups, as a validator writes
//! them, while upkeep runs and a vote is synced every 25 ms. A batch's latency runs from its
//! arrival until it is durable.

use std::error::Error;
use std::sync::Arc;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use tidewater_protocol::{Batch, Height, TransferOrder};
use tidewater_storage::{Folder, Identity, Options, Store, VotingEntry};
use tidewater_testkit::{START, TestNetwork};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [folder, rate, seconds] = arguments.as_slice() else {
        return Err("usage: append_latency FOLDER MB_PER_S SECONDS".into());
    };
    let (bytes_per_s, length) = (rate.parse::<f64>()? * 1e6, Duration::from_secs(seconds.parse()?));
    let network = TestNetwork::new(1);
    let identity = Identity { network: network.committee.network(), owner: 0 };
    let folder = tempfile::tempdir_in(folder)?;
    let store = Store::open(Arc::new(Folder::open(folder.path())?), identity, Options::default())?;

    let end = Instant::now() + length;
    let batches = scope(|scope| {
        scope.spawn(|| keep_up(&store, end));
        scope.spawn(|| report("vote", vote(&store, end)));
        write_batches(&store, &network, bytes_per_s, end)
    });
    report("batch", batches);
    drop(store);

    let start = Instant::now();
    Store::open(Arc::new(Folder::open(folder.path())?), identity, Options::default())?;
    println!("restart: {:.1?}", start.elapsed());
    Ok(())
}

fn write_batches(
    store: &Store,
    network: &TestNetwork,
    bytes_per_s: f64,
    end: Instant,
) -> Vec<Duration> {
    let transfer = network.sign(0, &TransferOrder { memo: vec![7; 320], ..network.order(1, 1) });
    let transfers = vec![transfer; 150];
    let batch = |number| network.batch(0, START + Duration::from_micros(number), &transfers);
    let interval = Duration::from_secs_f64(batch(0).payload().len() as f64 / bytes_per_s);
    let start = Instant::now();
    let arrival = |number: u64| start + interval * number as u32;
    let mut latencies = Vec::new();
    while Instant::now() < end {
        let first = latencies.len() as u64;
        sleep(arrival(first).saturating_duration_since(Instant::now()));
        let now = Instant::now();
        let numbers = (first..first + 256).take_while(|number| arrival(*number) <= now);
        store.write_batches(&numbers.clone().map(batch).collect::<Vec<Batch>>()).expect("a write");
        latencies.extend(numbers.map(|number| arrival(number).elapsed()));
    }
    latencies
}

fn vote(store: &Store, end: Instant) -> Vec<Duration> {
    let (mut votes, _) = store.open_voting_log().expect("the voting log");
    let vote_once = |height| {
        sleep(Duration::from_millis(25));
        let start = Instant::now();
        votes
            .append(vec![VotingEntry {
                epoch: Default::default(),
                keep_until: height,
                body: vec![1; 10_000],
            }])
            .expect("a vote");
        votes.prune(height).expect("pruning");
        start.elapsed()
    };
    (0..).map(Height).take_while(|_| Instant::now() < end).map(vote_once).collect()
}

fn keep_up(store: &Store, end: Instant) {
    while Instant::now() < end {
        store.maintain().expect("upkeep");
        sleep(Duration::from_millis(100));
    }
}

fn report(what: &str, mut latencies: Vec<Duration>) {
    latencies.sort();
    let [p50, p99, max] = [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
    println!("{what}: {} synced, p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", latencies.len());
}
