//! What the tests share.

use std::sync::{Arc, LazyLock};

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{
    Batch, Block, BlockDigest, BlockHeader, BlockRef, Height, NetworkId, Timestamp, TransferOrder,
};
use tidewater_storage::{Disk, Identity, Options, Store, VotingEntry};
use tidewater_testkit::{START, TestNetwork};

pub const IDENTITY: Identity = Identity { network: NetworkId([7; 16]), owner: 2 };

pub static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| TestNetwork::new(4));

/// Tiny files and no cache, so that every read is of the disk.
pub fn options() -> Options {
    Options { segment_bytes: 4096, voting_file_bytes: 1024, cache_bytes: 0, ..Options::tiny() }
}

pub fn open(disk: &MemoryDisk) -> Store {
    open_with(disk, options())
}

pub fn open_with(disk: &MemoryDisk, options: Options) -> Store {
    Store::open(Arc::new(disk.clone()), IDENTITY, options).unwrap()
}

/// Does all the upkeep that there is to do.
pub fn settle(store: &Store) {
    store.maintain().unwrap();
}

/// A batch of about a kilobyte, which differs from that of any other number.
pub fn batch(number: u64) -> Batch {
    batch_with(number, START, 800)
}

pub fn batch_with(number: u64, not_before: Timestamp, memo_bytes: usize) -> Batch {
    let order = TransferOrder { memo: vec![0xab; memo_bytes], ..NETWORK.order(1, number + 1) };
    NETWORK.batch(0, not_before, &[NETWORK.sign(0, &order)])
}

/// A block that `mark` tells from others of its height. Each certificate adds about 200 bytes.
pub fn block(height: u64, mark: u64, certificates: usize) -> Arc<Block> {
    let parent = BlockRef { digest: BlockDigest([1; 32]), ..NETWORK.committee.root() };
    let model = NETWORK.block(parent, START, &vec![batch(0); certificates]);
    let header = BlockHeader { height: Height(height), draw: mark, ..*model.header() };
    Arc::new(Block::new(header, model.certificates().to_vec()))
}

/// Writes batches `0..count`, each with a sync of its own, and keeps up with the upkeep.
pub fn fill(store: &Store, count: u64) -> Vec<Batch> {
    let batches: Vec<_> = (0..count).map(batch).collect();
    for batch in batches.chunks(1) {
        store.write_batches(batch).unwrap();
        settle(store);
    }
    batches
}

#[track_caller]
pub fn assert_holds(store: &Store, batches: &[Batch]) {
    for batch in batches {
        assert_eq!(store.batch(batch.digest()).unwrap().as_ref(), Some(batch));
    }
}

pub fn vote(height: u64) -> VotingEntry {
    VotingEntry {
        epoch: Default::default(),
        keep_until: Height(height),
        body: height.to_le_bytes().repeat(20),
    }
}

pub fn files(disk: &dyn Disk, prefix: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
}

pub fn flip(disk: &MemoryDisk, file: &str, offset: usize) {
    disk.tamper(file, |bytes| bytes[offset] ^= 1).unwrap();
}
