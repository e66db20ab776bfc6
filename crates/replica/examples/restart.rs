//! Ages a ledger, and times its checkpoints and a restart. Credits open half of the accounts, so that
//! all have been written. Then come 20 s of 300,000 transfers a second, with hot and cold wallets.
//!
//! `cargo run --release -p tidewater-replica --example restart -- ACCOUNTS SCRATCH DISK`
//!
//! It ages in the folder `SCRATCH`, which may be in memory, and restarts from a copy in `DISK`. Old chunks
//! are deleted. A start reads past the page cache, so each is cold.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_history::{Checkpoint, FileKind};
use tidewater_protocol::{Basis, Epoch, Height, Parameters, Reference, TransferOrder};
use tidewater_replica::{Error, History, Prepared, Replica};
use tidewater_storage::{Folder, Identity, Options, Store};
use tidewater_testkit::{START, TestNetwork};
use tidewater_validator::{Assignment, Execution, Write};

const BLOCK_INTERVAL: Duration = Duration::from_millis(50);
const BLOCK_TRANSFERS: u64 = 15_000;
const BUSY_BLOCKS: u64 = 400;

fn open(network: &TestNetwork, folder: &Path) -> Result<(Replica, Store), Error> {
    let identity = Identity { network: network.committee.network(), owner: 0 };
    let start_threads = 2 * thread::available_parallelism().map_or(1, usize::from);
    let (options, started) = (Options { start_threads, ..Options::default() }, Instant::now());
    let store = Store::open(Arc::new(Folder::open(folder)?), identity, options)?;
    println!("read {} segments in {:.2?}", store.recovery().scanned_segments, started.elapsed());
    let (committee, opening) = (network.committee.clone(), &network.opening_balances);
    Ok((Replica::open(store.clone(), History::beside(&store, None), committee, opening)?, store))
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

fn age(network: &TestNetwork, folder: &Path, accounts: u64) -> Result<(), Error> {
    let (mut replica, store) = open(network, folder)?;
    replica.cutter.finish_due_cuts()?;
    let (mut tip, mut random) = (network.committee.root(), ChaCha8Rng::seed_from_u64(1));
    let opening_blocks = accounts / 2 / BLOCK_TRANSFERS;
    for number in 0..opening_blocks + BUSY_BLOCKS {
        let now = START + BLOCK_INTERVAL * number as u32;
        let transfer = |serial: u64| {
            let (from, to, amount, memo) = if number < opening_blocks {
                (serial, accounts / 2 + serial, 1_000_000, Vec::new())
            } else {
                // Even in the logarithm, which is close to Zipf's law.
                let hot = (accounts as f64).powf(random.random()) as u64 - 1;
                let [one, other] = [(); 2].map(|()| random.random_range(0..accounts));
                (one, if serial.is_multiple_of(4) { hot } else { other }, 100, vec![7; 317])
            };
            let (deadline, reference) =
                (now + Duration::from_secs(50), Reference(u128::from(serial).to_le_bytes()));
            network.sign(
                from,
                &TransferOrder { deadline, reference, memo, ..network.order(to, amount) },
            )
        };
        let transfers = Vec::from_iter(
            (number * BLOCK_TRANSFERS..).take(BLOCK_TRANSFERS as usize).map(transfer),
        );
        let batches = Vec::from_iter(transfers.chunks(300).map(|it| network.batch(0, now, it)));
        let block = network.block(tip, now, &batches);
        tip = block.reference();
        let commit = Write::Commit(network.commit(std::slice::from_ref(&block)));
        replica.writer.write(batches.into_iter().map(Write::Batch).chain([commit]).collect())?;
        execute(network, &mut replica, block.into())?;
        let started = Instant::now();
        replica.cutter.finish_due_cuts()?;
        let Some(seal) = replica.cutter.take_seal() else { continue };
        report_cut(&replica, &store, started.elapsed())?;
        replica.writer.write(vec![Write::Seal(network.certify(seal.vote(Epoch(0))))])?;
        while replica.keeper.step()? {}
        let shelf = replica.reader.history().shelf();
        let mut old = shelf.names(FileKind::Chunk)?.into_iter().filter(|it| it.number < seal.cut);
        old.try_for_each(|chunk| shelf.remove(chunk))?;
    }
    store.sync()
}

fn report_cut(replica: &Replica, store: &Store, elapsed: Duration) -> Result<(), Error> {
    let cut = replica.reader.history().table().newest().expect("there has been a cut");
    let checkpoint: Checkpoint = store.checkpoint(cut.last_height)?.expect("each cut makes one");
    let added: u64 = checkpoint.description.manifest.added_files().map(|it| it.size_bytes).sum();
    let size_bytes: u64 = checkpoint.files().iter().map(|it| it.size_bytes).sum();
    println!(
        "cut {} ended in {elapsed:.2?}: {} bytes a transfer; {} files of {} MB",
        cut.number,
        added / (cut.next_position.0 - cut.first_position.0),
        checkpoint.files().len(),
        size_bytes / 1_000_000,
    );
    Ok(())
}

fn restart(network: &TestNetwork, folder: &Path) -> Result<(), Error> {
    let started = Instant::now();
    let (mut replica, _) = open(network, folder)?;
    let restored = std::mem::take(&mut replica.restored);
    let (Height(height), elapsed) = (restored.executed_height, started.elapsed());
    println!("opened at the checkpoint of height {height} after {elapsed:.2?}");

    let first = replica.reader.head().next_position();
    let blocks = restored.blocks().filter(|block| block.height() > restored.executed_height);
    let (reader, (prepared, ready)) = (replica.reader.clone(), std::sync::mpsc::sync_channel(1));
    // On two threads, as in a node.
    thread::scope(|scope| {
        let mut blocks = blocks.map(move |block| reader.prepare(Assignment::Final(block.clone())));
        scope.spawn(move || blocks.try_for_each(|block| prepared.send(block)));
        ready.into_iter().try_for_each(|block| execute(network, &mut replica, block))
    })?;
    let replayed = replica.reader.head().next_position().0 - first.0;
    println!("replayed {replayed} transfers after {:.2?}", started.elapsed());
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, accounts, scratch, disk] = &Vec::from_iter(env::args())[..] else {
        return Err("give the number of accounts, and two folders".into());
    };
    let accounts: u64 = accounts.parse()?;
    let parameters =
        Parameters { max_new_accounts: accounts.try_into()?, ..Parameters::for_committee_of(4) };
    let network = TestNetwork::with(4, accounts / 2, parameters);
    let [scratch, disk] = [scratch, disk].map(|it| tempfile::tempdir_in(PathBuf::from(it)));
    let (scratch, disk) = (scratch?, disk?);
    age(&network, scratch.path(), accounts)?;
    for file in fs::read_dir(scratch.path())? {
        let (file, copy) = file.map(|it| (it.path(), disk.path().join(it.file_name())))?;
        fs::copy(file, &copy)?;
        fs::File::open(copy)?.sync_all()?;
    }
    drop(scratch);
    Ok((0..3).try_for_each(|_| restart(&network, disk.path()))?)
}
