//! W17 holds on a disk that is short of space, and across a restart.

use std::sync::Arc;

use tidewater_history::FileId;
use tidewater_protocol::Height;
use tidewater_storage::Disk;

use crate::history::{BLOCKS, History};
use crate::rig::Rig;

/// Leaves room for all work, but less than plenty.
fn keep_short(rig: &Rig) {
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + 3 * rig.store.options().reserve_bytes));
    assert!(rig.store.is_short_of_space() && !rig.store.is_full());
}

/// Runs the cutter alone up to the next cut, so that nobody reads the new chunk in full.
fn next_chunk(rig: &mut Rig) -> FileId {
    let count = rig.cuts().len();
    while rig.cuts().len() == count {
        let height = rig.reader().head().height.next();
        keep_short(rig);
        assert!(rig.store_block(height));
        rig.execute_and_certify(height);
        while rig.replica.cutter.step().unwrap() {}
    }
    rig.seal();
    FileId::chunk(&rig.cuts()[count])
}

fn spoil(rig: &Rig, chunk: FileId) {
    rig.disk.tamper(&chunk.name(), |it| it[5_000] ^= 1).unwrap();
}

#[track_caller]
fn assert_mends_itself(mut rig: Rig) {
    let (peer, nobody) = (Rig::at(rig.history, BLOCKS), Rig::at(rig.history, 0));
    for height in rig.reader().head().height.0 + 1..=BLOCKS {
        keep_short(&rig);
        rig.run_sealed_to(height);
    }
    (0..90).for_each(|_| _ = rig.supply(&nobody));
    assert!(rig.is_restartable, "it does not try to make the chunk again");

    let mut rig = rig.after_power_loss(0);
    rig.mend(&nobody);
    assert_eq!(rig.cuts(), peer.cuts());
    rig.disk.set_capacity(None);
    rig.assert_stands_alone();
}

fn with_a_trimmed_log(history: &History) -> Rig<'_> {
    let mut rig = Rig::archiving(history, Arc::default());
    rig.run_sealed_to(30);
    assert!(!rig.store.holds_block(Height(1)) && rig.cuts().len() > 2);
    rig
}

#[test]
fn w17_a_short_disk_makes_each_spoiled_chunk_again() {
    let history = History::new();
    let mut rig = with_a_trimmed_log(&history);
    let chunks = [(); 5].map(|()| next_chunk(&mut rig));
    spoil(&rig, chunks[0]);
    spoil(&rig, chunks[2]);
    assert_mends_itself(rig);
}

#[test]
fn w17_a_start_keeps_the_checkpoint_before_a_chunk_that_the_last_run_never_read() {
    let history = History::new();
    let mut rig = with_a_trimmed_log(&history);
    let chunks = [(); 3].map(|()| next_chunk(&mut rig));
    spoil(&rig, chunks[0]);
    rig.store.sync().unwrap();
    let mut rig = rig.after_power_loss(0);
    (0..2).for_each(|_| _ = next_chunk(&mut rig));
    assert_mends_itself(rig);
}

#[test]
fn w17_a_short_disk_keeps_two_checkpoints_once_the_chunks_are_read() {
    let history = History::new();
    let mut rig = with_a_trimmed_log(&history);
    (0..4).for_each(|_| _ = next_chunk(&mut rig));
    rig.store.sync().unwrap();
    let mut rig = rig.after_power_loss(0);
    (0..9).for_each(|_| rig.tend());
    next_chunk(&mut rig);
    assert_eq!(rig.store.checkpoints().unwrap().len(), 2);
}

/// As an earlier release has left some folders. The archive has every earlier chunk, and a checkpoint.
#[test]
fn w17_a_chunk_is_made_again_although_the_checkpoint_before_it_is_gone() {
    assert_mends_itself(without_the_checkpoint_before_a_spoiled_chunk(&History::new()));
}

#[test]
fn w17_so_it_is_if_the_damage_was_noted_before_a_restart() {
    let history = History::new();
    let mut rig = without_the_checkpoint_before_a_spoiled_chunk(&history);
    let nobody = Rig::at(&history, 0);
    (0..12).for_each(|_| _ = rig.supply(&nobody));
    assert!(!rig.is_restartable);
    rig.store.sync().unwrap();
    assert_mends_itself(rig.after_power_loss(0));
}

fn without_the_checkpoint_before_a_spoiled_chunk(history: &History) -> Rig<'_> {
    let mut rig = with_a_trimmed_log(history);
    let chunks = [(); 3].map(|()| next_chunk(&mut rig));
    spoil(&rig, chunks[0]);
    let first = rig.cuts()[chunks[0].number.0 as usize].first_height;
    for height in rig.store.checkpoints().unwrap().into_iter().filter(|&it| it < first) {
        rig.store.remove_checkpoint(height).unwrap();
    }
    rig.store.sync().unwrap();
    rig.disk.sync_names().unwrap();
    rig.after_power_loss(0)
}
