//! Times a restart and old reads on a real disk, at the target's size: 4,000,000 wallets, and
//! 150,000 transfers a second with 50 s deadlines, up to just before the third checkpoint.
//! It writes about 5 GB under the temporary folder.
//!
//! `cargo run --release -p tidewater-replica --example restart`

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::{
    Basis, Batch, Currency, Epoch, Height, Parameters, Position, Timestamp, TransferOrder,
};
use tidewater_replica::{Error, History, Prepared, Reader, Replica};
use tidewater_storage::{Folder, Identity, Options, Store};
use tidewater_testkit::{START, TestNetwork};
use tidewater_validator::{Assignment, Execution, Write};

const WALLETS: u64 = 4_000_000;
const BLOCKS: u32 = 535;
const BLOCK_INTERVAL: Duration = Duration::from_millis(50);
const BATCHES_PER_BLOCK: u32 = 50;
const TRANSFERS_PER_BATCH: u32 = 150;

fn open(network: &TestNetwork, folder: &Path) -> Result<(Replica, Store), Error> {
    let identity = Identity { network: network.committee.network(), owner: 0 };
    let started = Instant::now();
    let store = Store::open(Arc::new(Folder::open(folder)?), identity, Options::default())?;
    println!("read {} segments in {:.2?}", store.recovery().scanned_segments, started.elapsed());
    let (committee, opening) = (network.committee.clone(), &network.opening_balances);
    Ok((Replica::open(store.clone(), History::beside(&store, None), committee, opening)?, store))
}

fn random_batch(network: &TestNetwork, now: Timestamp, random: &mut impl Rng) -> Batch {
    let transfer = |_| {
        // Even in the logarithm, which is close to Zipf's law.
        let [from, to] = [(); 2].map(|()| (WALLETS as f64).powf(random.random()) as u64 - 1);
        let order = network.order(to, random.random_range(1..1_000));
        let (deadline, memo) = (now + Duration::from_secs(50), vec![7; 317]);
        network.sign(from, &TransferOrder { deadline, memo, ..order })
    };
    network.batch(0, now, &(0..TRANSFERS_PER_BATCH).map(transfer).collect::<Vec<_>>())
}

fn execute(network: &TestNetwork, replica: &mut Replica, block: Prepared) -> Result<(), Error> {
    let Some(Execution::Done(executed)) = replica.executor.execute(block)? else {
        panic!("the block is the next, and its batches are stored")
    };
    if executed.is_certified {
        replica.cutter.finish_due_cuts()?;
    } else {
        replica.writer.write(vec![Write::Results(
            network.certify(executed.results.vote(Basis::Committed, Epoch(0))),
        )])?;
    }
    Ok(())
}

fn fill(network: &TestNetwork, folder: &Path, random: &mut impl Rng) -> Result<(), Error> {
    let (mut replica, store) = open(network, folder)?;
    let (mut tip, mut cutting) = (network.committee.root(), Duration::ZERO);
    for now in (0..BLOCKS).map(|number| START + BLOCK_INTERVAL * number) {
        let batches: Vec<_> =
            (0..BATCHES_PER_BLOCK).map(|_| random_batch(network, now, random)).collect();
        let block = network.block(tip, now, &batches);
        tip = block.reference();
        let commit = Write::Commit(network.commit(std::slice::from_ref(&block)));
        replica.writer.write(batches.into_iter().map(Write::Batch).chain([commit]).collect())?;
        execute(network, &mut replica, block.into())?;
        let started = Instant::now();
        replica.cutter.finish_due_cuts()?;
        cutting += started.elapsed();
        if let Some(seal) = replica.cutter.take_seal() {
            println!("cut {} ended in {:.2?}", seal.cut, started.elapsed());
        }
    }
    println!("{cutting:.2?} of cutting for {:.2?} of traffic", BLOCK_INTERVAL * BLOCKS);
    let cut = replica.reader.history().table().newest().expect("there have been cuts");
    let transfers = cut.next_position.0 - cut.first_position.0;
    println!("a chunk: {} bytes a transfer", cut.chunk_size_bytes / transfers);
    store.sync()
}

fn time_reads(network: &TestNetwork, reader: &Reader, random: &mut impl Rng) {
    let (started, length) = (Instant::now(), reader.head().next_position().0);
    for _ in 0..1_000 {
        reader.entry(Position(random.random_range(0..length))).expect("it is in the log");
    }
    println!("an old entry with its receipt: {:.2?}", started.elapsed() / 1_000);
    for wallet in [0, 1_000] {
        let started = Instant::now();
        let page = reader.statement(network.wallet(wallet), Currency::USD, None, 200);
        let (count, elapsed) = (page.expect("it is whole").entries.len(), started.elapsed());
        println!("a statement of {count} entries for the wallet of rank {wallet}: {elapsed:.2?}");
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let network = TestNetwork::with(4, WALLETS, Parameters::for_committee_of(4));
    let (folder, mut random) = (tempfile::tempdir()?, ChaCha8Rng::seed_from_u64(1));
    fill(&network, folder.path(), &mut random)?;

    let started = Instant::now();
    let (mut replica, _) = open(&network, folder.path())?;
    let restored = std::mem::take(&mut replica.restored);
    let (Height(height), elapsed) = (restored.executed_height, started.elapsed());
    println!("opened at the checkpoint of height {height} in {elapsed:.2?}");

    let (started, first) = (Instant::now(), replica.reader.head().next_position());
    let blocks = restored.blocks().filter(|block| block.height() > restored.executed_height);
    let (reader, (prepared, ready)) = (replica.reader.clone(), std::sync::mpsc::sync_channel(1));
    // On two threads, as in a node.
    std::thread::scope(|scope| {
        let mut blocks = blocks.map(move |block| reader.prepare(Assignment::Final(block.clone())));
        scope.spawn(move || blocks.try_for_each(|block| prepared.send(block)));
        ready.into_iter().try_for_each(|block| execute(&network, &mut replica, block))
    })?;
    let replayed = replica.reader.head().next_position().0 - first.0;
    println!("replayed {replayed} transfers in {:.2?}", started.elapsed());
    time_reads(&network, &replica.reader, &mut random);
    Ok(())
}
