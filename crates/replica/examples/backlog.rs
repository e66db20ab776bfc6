//! Times a replica that executes a backlog: 4,000,000 stored transfers of 500 bytes between
//! 4,000,000 wallets. As in a node, three threads prepare blocks, one executes them and one cuts.
//!
//! `cargo run --release -p tidewater-replica --example backlog -- FOLDER`

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};
use std::{env, thread};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::{Block, Parameters, TransferOrder};
use tidewater_replica::{Error, Executor, History, LogWriter, Prepared, Reader, Replica};
use tidewater_storage::{Folder, Identity, Options, Store};
use tidewater_testkit::{START, TestNetwork};
use tidewater_validator::{Assignment, Execution, Write};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WALLETS: u64 = 4_000_000;
const BLOCKS: u32 = 200;
const BLOCK_INTERVAL: Duration = Duration::from_millis(80);
const BLOCK_TRANSFERS: usize = 20_000;
const REST: Duration = Duration::from_millis(1);

fn named(name: &str) -> thread::Builder {
    thread::Builder::new().name(name.into())
}

fn store_backlog(network: &TestNetwork, writer: &mut LogWriter) -> Result<Vec<Arc<Block>>, Error> {
    let (mut tip, mut random) = (network.committee.root(), ChaCha8Rng::seed_from_u64(1));
    let store_block = |number| {
        let now = START + BLOCK_INTERVAL * number;
        let transfer = |serial| {
            // Even in the logarithm, which is close to Zipf's law.
            let hot = (WALLETS as f64).powf(random.random()) as u64 - 1;
            let [from, cold] = [(); 2].map(|()| random.random_range(0..WALLETS));
            let order = network
                .order(if serial % 2 == 0 { hot } else { cold }, random.random_range(1..1_000));
            let (deadline, memo) = (now + Duration::from_secs(50), vec![7; 317]);
            network.sign(from, &TransferOrder { deadline, memo, ..order })
        };
        let transfers = Vec::from_iter((0..BLOCK_TRANSFERS).map(transfer));
        let batches = Vec::from_iter(transfers.chunks(250).map(|it| network.batch(0, now, it)));
        let block = network.block(tip, now, &batches);
        tip = block.reference();
        let commit = Write::Commit(network.commit(std::slice::from_ref(&block)));
        writer.write(batches.into_iter().map(Write::Batch).chain([commit]).collect())?;
        Ok(block)
    };
    (0..BLOCKS).map(store_block).collect()
}

/// Gives how long it waited for prepared blocks, and how long for the cutter.
fn execute(
    executor: &mut Executor,
    reader: &Reader,
    blocks: &[Arc<Block>],
) -> Result<[Duration; 2], Error> {
    let (line, ready) = sync_channel(Prepared::AT_ONCE - 1);
    let line = Mutex::new((line, blocks.iter()));
    let prepare_next = || {
        let ((prepared, place), mut line) = (sync_channel(1), line.lock());
        let block = line.1.next()?.clone();
        line.0.send(place).ok()?;
        drop(line);
        prepared.send(reader.prepare(Assignment::Final(block))).ok()
    };
    thread::scope(move |scope| {
        for _ in 0..Prepared::AT_ONCE {
            let prepare_all = move || while prepare_next().is_some() {};
            named("prepare").spawn_scoped(scope, prepare_all).expect("a thread starts");
        }
        let [mut for_blocks, mut for_cutter] = [Duration::ZERO; 2];
        for block in blocks {
            let asked = Instant::now();
            let mut work =
                ready.recv().and_then(|place| place.recv()).expect("every block is prepared");
            for_blocks += asked.elapsed();
            while !matches!(executor.execute(work)?, Some(Execution::Done(_))) {
                let blocked = Instant::now();
                thread::sleep(REST);
                for_cutter += blocked.elapsed();
                work = reader.prepare(Assignment::Confirm(block.clone()));
            }
        }
        Ok([for_blocks, for_cutter])
    })
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let folder = tempfile::tempdir_in(env::args().nth(1).ok_or("name a folder")?)?;
    let network = TestNetwork::with(4, WALLETS, Parameters::for_committee_of(4));
    let identity = Identity { network: network.committee.network(), owner: 0 };
    let store = Store::open(Arc::new(Folder::open(folder.path())?), identity, Options::default())?;
    let (history, committee) = (History::beside(&store, None), network.committee.clone());
    let Replica { mut writer, mut executor, mut cutter, reader, .. } =
        Replica::open(store, history, committee, &network.opening_balances)?;
    cutter.finish_due_cuts()?;
    let mut chunker = cutter.take_chunker();
    let blocks = store_backlog(&network, &mut writer)?;

    let (started, is_done) = (Instant::now(), AtomicBool::new(false));
    thread::scope(|scope| {
        named("chunker").spawn_scoped(scope, || {
            while !is_done.load(Relaxed) {
                if !chunker.step().expect("the folder has room") {
                    thread::sleep(REST);
                }
            }
        })?;
        named("cutter").spawn_scoped(scope, || {
            while !is_done.load(Relaxed) {
                if !cutter.step().expect("the folder has room") {
                    thread::sleep(REST);
                }
            }
        })?;
        let executing =
            named("executor").spawn_scoped(scope, || execute(&mut executor, &reader, &blocks))?;
        let (waits, elapsed) = (executing.join().expect("it does not panic"), started.elapsed());
        is_done.store(true, Relaxed);
        let (count, [for_blocks, for_cutter]) = (reader.head().next_position().0 as u32, waits?);
        let [executing, preparing, cutting] =
            [elapsed - for_blocks - for_cutter, for_blocks, for_cutter].map(|it| it / count);
        println!(
            "a transfer: {executing:?}, and waits of {preparing:?} for blocks and {cutting:?} for cuts"
        );
        println!("{:.0} transfers a second", f64::from(count) / elapsed.as_secs_f64());
        Ok(())
    })
}
