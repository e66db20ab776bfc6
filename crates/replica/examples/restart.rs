//! Ages a ledger, and times its checkpoints and each phase of a restart. Credits open half of the accounts,
//! so that all have been written. Then comes a minute of 150,000 transfers a second, with hot and cold
//! wallets, in the batches of 100 authors. Its last `LAG` seconds are stored, and not executed.
//!
//! `cargo run --release -p tidewater-replica --example restart -- ACCOUNTS LAG FOLDER`
//!
//! A folder that has been aged is used again. Old chunks are deleted. Each start has a cold page cache.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_history::{Checkpoint, FileKind};
use tidewater_protocol::{Basis, Block, Epoch, Parameters, Reference, TransferOrder};
use tidewater_replica::{Error, History, Prepared, Replica};
use tidewater_storage::{Folder, Identity, Options, Store};
use tidewater_testkit::{START, TestNetwork};
use tidewater_validator::{Assignment, Execution, Write};

const BLOCK_INTERVAL: Duration = Duration::from_millis(80);
const BLOCK_TRANSFERS: u64 = 12_000;
const BATCH_TRANSFERS: usize = 120;
const BUSY_BLOCKS: u64 = 750;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn open_store(network: &TestNetwork, folder: &Path, reads_whole_log: bool) -> Result<Store, Error> {
    let identity = Identity { network: network.committee.network(), owner: 0 };
    let start_threads = 2 * thread::available_parallelism().map_or(1, usize::from);
    let options = Options { start_threads, reads_whole_log, ..Options::default() };
    Store::open(Arc::new(Folder::open(folder)?), identity, options)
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

fn age(network: &TestNetwork, folder: &Path, accounts: u64, lag: Duration) -> Result<(), Error> {
    let (store, opening) = (open_store(network, folder, true)?, &network.opening_balances);
    let history = History::beside(&store, None);
    let mut replica = Replica::open(store.clone(), history, network.committee.clone(), opening)?;
    replica.cutter.finish_due_cuts()?;
    let (mut tip, mut random) = (network.committee.root(), ChaCha8Rng::seed_from_u64(1));
    let opening_blocks = accounts / 2 / BLOCK_TRANSFERS;
    let end = opening_blocks + BUSY_BLOCKS;
    for number in 0..end {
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
        let batches =
            Vec::from_iter(transfers.chunks(BATCH_TRANSFERS).map(|it| network.batch(0, now, it)));
        let block = network.block(tip, now, &batches);
        tip = block.reference();
        let commit = Write::Commit(network.commit(std::slice::from_ref(&block)));
        replica.writer.write(batches.into_iter().map(Write::Batch).chain([commit]).collect())?;
        if BLOCK_INTERVAL * (end - number) as u32 <= lag {
            continue;
        }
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

/// Prints the time that has passed since the last call, and the CPU time of all threads in it.
fn phase(name: &str, since: &mut (Instant, Duration)) {
    let (began, cpu) = std::mem::replace(since, clocks());
    println!("  {name}: {:.0?}, CPU {:.0?}", since.0 - began, since.1 - cpu);
}

fn clocks() -> (Instant, Duration) {
    let status = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let ticks = status.split(' ').skip(13).take(2).flat_map(str::parse::<u64>).sum::<u64>();
    (Instant::now(), Duration::from_millis(10 * ticks))
}

fn restart(network: &TestNetwork, folder: &Path, is_quick: bool) -> Result<(), Error> {
    println!("a {} start", if is_quick { "quick" } else { "thorough" });
    let mut since = clocks();
    let store = open_store(network, folder, !is_quick)?;
    phase(&format!("opened {} segments", store.segments().len()), &mut since);
    let (history, founders) = (History::beside(&store, None), network.committee.clone());
    let opening = &network.opening_balances;
    let (mut replica, loader) = match is_quick {
        true => Replica::open_to_vote(store.clone(), history, founders, opening, None)?,
        false => (Replica::open(store.clone(), history, founders, opening)?, None),
    };
    let restored = std::mem::take(&mut replica.restored);
    phase(&format!("can vote, with {} batches", restored.unexecuted_batches.len()), &mut since);
    if let Some(loader) = loader {
        assert!(loader.load());
        phase("loaded the ledger", &mut since);
    }

    let first = replica.reader.head().next_position();
    let blocks = restored.blocks().filter(|block| block.height() > restored.executed_height);
    // Any more would change the folder.
    let blocks = blocks.take_while(move |it| matches!(store.results(it.height()), Ok(Some(_))));
    let blocks = Vec::from_iter(blocks);
    let (reader, (prepared, ready)) = (replica.reader.clone(), std::sync::mpsc::sync_channel(1));
    // On two threads, as in a node.
    thread::scope(|scope| {
        let prepare = move |block: &Arc<Block>| reader.prepare(Assignment::Final(block.clone()));
        let mut blocks = blocks.into_iter().map(prepare);
        scope.spawn(move || blocks.try_for_each(|block| prepared.send(block)));
        ready.into_iter().try_for_each(|block| execute(network, &mut replica, block))
    })?;
    let replayed = replica.reader.head().next_position().0 - first.0;
    phase(&format!("executed {replayed} transfers again"), &mut since);
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, accounts, lag_s, folder] = &Vec::from_iter(env::args())[..] else {
        return Err("give the number of accounts, the lag in seconds, and a folder".into());
    };
    let (accounts, folder): (u64, _) = (accounts.parse()?, Path::new(folder));
    let parameters =
        Parameters { max_new_accounts: accounts.try_into()?, ..Parameters::for_committee_of(4) };
    let network = TestNetwork::with(4, accounts / 2, parameters);
    if !folder.exists() {
        age(&network, folder, accounts, Duration::from_secs(lag_s.parse()?))?;
    }
    for is_quick in [false, true].repeat(3) {
        for file in fs::read_dir(folder)? {
            let input = format!("if={}", file?.path().display());
            Command::new("dd")
                .args([&input, "iflag=nocache", "count=0", "status=none"])
                .status()?;
        }
        restart(&network, folder, is_quick)?;
    }
    Ok(())
}
