//! Times the ledger alone at the target's size: 4,000,000 wallets, and 40 s of 150,000 transfers
//! a second with 60 s deadlines. Wallets are drawn evenly, which is the worst case for caches.
//!
//! `cargo run --release -p tidewater-ledger --example throughput -- AGED BOOKS`
//!
//! With `AGED`, there are so many more accounts, and every payee is one of those. With `BOOKS`, every
//! transfer claims its reference, for one of so many senders. The 40 s follow 90 s that are not timed,
//! so that the ids and the books' window are at their full size, and are being forgotten.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_ledger::{
    ExecutedBatch, ExecutedBlock, Instruction, Ledger, Malformed, Progress, Writing,
};
use tidewater_protocol::{
    Batch, Block, Parameters, Reference, Timestamp, Transfer, TransferOrder, WalletId,
};
use tidewater_testkit::{START, TestNetwork};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WALLETS: u64 = 4_000_000;
const BLOCKS: u32 = 800;
const FILLING_BLOCKS: u32 = 1_800;
const BLOCK_INTERVAL: Duration = Duration::from_millis(50);
const BATCHES_PER_BLOCK: u32 = 50;
const TRANSFERS_PER_BATCH: u32 = 150;

#[derive(Debug, Default)]
struct Spent {
    hashing_ids: Duration,
    applying: Duration,
    hashing_results: Duration,
    sealing: Duration,
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = work();
    *total += started.elapsed();
    result
}

fn aged_wallet(number: u64) -> WalletId {
    WalletId(
        *[number.to_le_bytes(), [7; 8], [7; 8], [7; 8]]
            .as_flattened()
            .as_array()
            .expect("32 bytes"),
    )
}

fn random_batch(
    (network, ledger): (&TestNetwork, &Ledger),
    [aged, books]: [u64; 2],
    now: Timestamp,
    random: &mut impl Rng,
) -> Batch {
    let transfer = |_| {
        let order = network.order(random.random_range(0..WALLETS), random.random_range(1..1_000));
        let payee = if aged > 0 { aged_wallet(random.random_range(0..aged)) } else { order.payee };
        let (deadline, memo) = (now + Duration::from_secs(60), vec![7; 317]);
        let reference = Reference(random.random());
        let order = TransferOrder { payee, reference, deadline, memo, ..order };
        if books == 0 {
            return network.sign(random.random_range(0..WALLETS), &order);
        }
        let sender = network.wallet(random.random_range(0..books));
        let head = ledger.book(sender, ledger.head().height).expect("it is the head").status.head;
        let bytes = order.claiming_bytes(sender, head, &[]).expect("the memo fits");
        Transfer::assemble(bytes, &[1; 64]).expect("the layout is sound")
    };
    network.batch(0, now, &(0..TRANSFERS_PER_BATCH).map(transfer).collect::<Vec<_>>())
}

fn execute(ledger: &mut Ledger, block: &Block, batches: &[Batch], spent: &mut Spent) {
    let first_position = ledger.head().next_position();
    let (mut position, mut executed) = (first_position, Vec::new());
    timed(&mut spent.applying, || ledger.begin_block(block));
    for batch in batches {
        let instructions = timed(&mut spent.hashing_ids, || Instruction::all_of(batch));
        let lines = timed(&mut spent.applying, || ledger.apply(&instructions));
        let ids = instructions.iter().map(|instruction| instruction.id);
        let batch = timed(&mut spent.hashing_results, || ExecutedBatch::new(position, ids, &lines));
        position = position + batch.entries().len() as u64;
        executed.push(batch);
    }
    timed(&mut spent.sealing, || {
        ledger.sealed_by(block).into_iter().flat_map(|ids| ids.sorted()).count()
    });
    ledger.finish_block(*ExecutedBlock::new(block, first_position, executed).results());
    timed(&mut spent.applying, || {
        std::hint::black_box(ledger.book_pages(block));
        ledger.finalize();
    });
}

fn main() -> Result<(), Malformed> {
    let network = TestNetwork::with(4, WALLETS, Parameters::for_committee_of(4));
    let started = Instant::now();
    let argument =
        |place| std::env::args().nth(place).map_or(0, |it| it.parse().expect("it is a number"));
    let [accounts, books]: [u64; 2] = [1, 2].map(argument);
    let aged = accounts / network.committee.currencies().len() as u64;
    let ledger = Ledger::new(&network.committee, &network.opening_balances);
    let mut ledger =
        if aged > 0 { ledger.aged((0..aged).map(aged_wallet), 100, 4) } else { ledger };
    println!("opened {WALLETS} and {accounts} accounts in {:.2?}", started.elapsed());

    let (mut random, mut spent) = (ChaCha8Rng::seed_from_u64(1), Spent::default());
    let (mut tip, mut slowest) = (network.committee.root(), Duration::ZERO);
    for number in 0..FILLING_BLOCKS + BLOCKS {
        if number == FILLING_BLOCKS {
            (spent, slowest) = (Spent::default(), Duration::ZERO);
        }
        let now = START + BLOCK_INTERVAL * number;
        let batches: Vec<_> = (0..BATCHES_PER_BLOCK)
            .map(|_| random_batch((&network, &ledger), [aged, books], now, &mut random))
            .collect();
        let block = network.block(tip, now, &batches);
        let started = Instant::now();
        execute(&mut ledger, &block, &batches, &mut spent);
        (tip, slowest) = (block.reference(), slowest.max(started.elapsed()));
    }

    let (head, started) = (*ledger.head(), Instant::now());
    let mut writing = Writing::new(&ledger.pin(), None);
    loop {
        match writing.step(&ledger) {
            Progress::Advanced => {}
            Progress::File(bytes) => writing.name_file(Arc::<[u8]>::from(bytes)),
            Progress::Done => break,
        }
    }
    ledger.unpin();
    let megabytes = writing.layout().files().map(|it| it.len()).sum::<usize>() / 1_000_000;
    println!("captured {megabytes} MB in {:.2?}", started.elapsed());
    let started = Instant::now();
    Ledger::load(writing.layout(), |bytes| Ok::<_, Malformed>(bytes.clone()))?;
    println!("restored them in {:.2?}", started.elapsed());

    let last = network.block(tip, head.timestamp + Duration::from_secs(61), &[]);
    execute(&mut ledger, &last, &[], &mut spent);
    let transfers = BLOCKS * BATCHES_PER_BLOCK * TRANSFERS_PER_BATCH;
    let Spent { hashing_ids, applying, hashing_results, sealing } = spent;
    let [ids, applying, results, sealing] =
        [hashing_ids, applying, hashing_results, sealing].map(|total| total / transfers);
    println!("a transfer: id {ids:?}, apply {applying:?}, results {results:?}, seal {sealing:?}");
    println!("slowest block of {} transfers: {slowest:.2?}", transfers / BLOCKS);
    Ok(())
}
