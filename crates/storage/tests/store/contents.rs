//! What each typed read returns.

use std::sync::Arc;
use std::time::Duration;

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Batch, Block, Height, codec};
use tidewater_storage::Options;
use tidewater_testkit::START;

use crate::fixtures::*;

/// Blocks one second apart from `START` on, each naming the batches that it is given.
fn chain(contents: &[&[Batch]]) -> Vec<Arc<Block>> {
    let mut parent = NETWORK.committee.root();
    let next = |(second, batches): (u64, &&[Batch])| {
        let block = NETWORK.block(parent, START + Duration::from_secs(second), batches);
        parent = block.reference();
        block
    };
    (0..).zip(contents).map(next).collect()
}

#[test]
fn a_commit_runs_from_the_height_asked_for_to_the_last_proof_within_the_budget() {
    let store = open(&MemoryDisk::new(0));
    let blocks = chain(&[&[][..]; 6]);
    blocks.chunks(2).for_each(|pair| store.put_commit(&NETWORK.commit(pair)).unwrap());
    let block_bytes = codec::encoded_size(&blocks[0]);

    for (first, budget_blocks, expected) in
        [(1, 0, 0..2), (2, 0, 1..2), (2, 4, 1..4), (1, 99, 0..6)]
    {
        let commit =
            store.commit_from(Height(first), budget_blocks * block_bytes).unwrap().unwrap();
        assert_eq!(commit.verify(&NETWORK.committee).unwrap().blocks, blocks[expected]);
    }
    assert_eq!(store.commit_from(Height(7), 0).unwrap(), None);
}

#[test]
fn the_last_commit_is_the_highest_intact_one_whatever_the_order_of_writing() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    assert_eq!(store.last_commit().unwrap(), None);
    let blocks = chain(&[&[][..]; 3]);
    for block in blocks.rchunks(1) {
        store.put_commit(&NETWORK.commit(block)).unwrap();
        store.sync().unwrap();
    }
    assert_eq!(store.last_commit().unwrap().unwrap().blocks, blocks[2..]);

    flip(&disk, "segment-0000000000", 70);
    assert_eq!(store.last_commit().unwrap().unwrap().blocks, blocks[1..2]);
}

#[test]
fn the_newest_record_wins_wherever_the_older_ones_lie() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    for version in 0..100 {
        store.put_blocks(&[block(10, version, 7)]).unwrap();
        assert_eq!(store.block(Height(10)).unwrap().unwrap().header().draw, version, "staged");
        store.maintain().unwrap();
        assert_eq!(store.block(Height(10)).unwrap().unwrap().header().draw, version, "synced");
    }
    settle(&store);
    store.put_blocks(&[block(20, 0, 0)]).unwrap();
    assert_eq!(store.block(Height(10)).unwrap().unwrap().header().draw, 99);
}

#[test]
fn uncommitted_batches_leave_out_the_committed_the_released_and_the_doubtful() {
    let late = batch_with(3, START + Duration::from_secs(2), 10);
    let [committed, released, waiting] = [0, 1, 2].map(batch);
    let blocks = chain(&[&[], std::slice::from_ref(&committed), &[]]);
    let store = open(&MemoryDisk::new(0));
    store.write_batches(&[&committed, &released, &waiting, &late].map(Batch::clone)).unwrap();
    store.release(released.digest()).unwrap();
    store.sync().unwrap();
    let uncommitted =
        |recent: &[Arc<Block>]| store.uncommitted_batches(recent, START).unwrap().headers;
    assert_eq!(uncommitted(&blocks), [*waiting.header(), *late.header()]);
    assert_eq!(uncommitted(&blocks[..1]).len(), 3);
    assert_eq!(uncommitted(&[]).len(), 3);
    assert_eq!(uncommitted(&blocks[2..]), [*late.header()], "an earlier block may name the rest");
    assert_eq!(
        store.uncommitted_batches(&[], late.header().expiry).unwrap().headers,
        [*late.header()]
    );
}

#[test]
fn a_released_batch_can_be_stored_again() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    let batches = fill(&store, 1);
    store.release(batches[0].digest()).unwrap();
    store.write_batches(&batches).unwrap();
    settle(&store);
    assert_holds(&open(&disk), &batches);
}

#[test]
fn the_cache_holds_the_newest_batches_and_old_reads_do_not_push_them_out() {
    let disk = MemoryDisk::new(0);
    let store = open_with(&disk, Options { cache_bytes: 20_000, ..options() });
    let batches = fill(&store, 100);
    let bytes_read_for = |batches| {
        let before = disk.read_bytes();
        assert_holds(&store, batches);
        disk.read_bytes() - before
    };
    assert!(bytes_read_for(&batches[..80]) > 80 * 800);
    assert_eq!(bytes_read_for(&batches[90..]), 0);
    store.resize_cache(0);
    assert!((0..2).all(|_| bytes_read_for(&batches[90..]) > 10 * 800));
}
