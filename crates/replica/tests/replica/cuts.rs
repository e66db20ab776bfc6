//! E13: every validator makes every cut, and makes it the same, whatever happens meanwhile.

use std::time::Duration;

use tidewater_history::{Caching, Chunk, FileId};
use tidewater_lab_disk::MemoryDisk;
use tidewater_ledger::Bucket;
use tidewater_protocol::{Height, Transfer};
use tidewater_replica::{Error, Lookup, ReadError};
use tidewater_storage::{Disk, Options, TrimPoint};
use tidewater_testkit::{START, TestNetwork};
use tidewater_validator::{Execution, Loaded, Read};

use crate::history::{BLOCKS, History};
use crate::rig::Rig;

#[test]
fn e13_execution_waits_for_a_slow_cutter_which_skips_no_cut() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, 0));
    let mut waits = 0;
    for height in (1..=BLOCKS).map(Height) {
        assert!(rig.store_block(height));
        while let Some(Execution::Blocked { .. }) = rig.execute(height) {
            assert!(rig.replica.cutter.step().unwrap());
            waits += 1;
        }
    }
    rig.keep();
    assert!(waits >= 10);
    rig.assert_has_cuts_of(&peer);
}

#[test]
fn e13_execution_runs_ahead_of_light_cuts_until_they_weigh_too_much() {
    let history = History::new();
    let options = Options { unfinished_weight: 5_000, ..Options::tiny() };
    let mut rig = Rig::open_with(&history, MemoryDisk::new(0), options);
    let is_blocked = |&height: &u64| {
        assert!(rig.store_block(Height(height)));
        matches!(rig.execute(Height(height)), Some(Execution::Blocked { .. }))
    };
    assert_eq!((1..=BLOCKS).find(is_blocked), Some(49), "seven cuts weigh over 5,000");
    rig.keep();
    rig.run_to(BLOCKS);
    rig.assert_has_cuts_of(&Rig::at(&history, BLOCKS));
}

#[test]
fn results_have_a_path_to_the_root_of_any_later_cut_even_before_that_is_written() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, 0));
    for cut in peer.cuts() {
        rig.run_to(cut.last_height.0 - 1);
        assert!(rig.store_block(cut.last_height));
        rig.execute_and_certify(cut.last_height);
        let seal = peer.reader().history().table().seal(cut.number).unwrap().unwrap();
        for height in (1..=seal.height.0).map(Height) {
            let leaf = rig.reader().results_at(height).unwrap().leaf();
            for reader in [rig.reader(), peer.reader()] {
                let path = reader.results_path(height, seal.height).unwrap();
                assert_eq!(path.root_from(leaf), Some(seal.results_root));
            }
        }
        assert!(
            rig.reader().results_path(Height(1), seal.height - 1).is_err(),
            "no cut ends there"
        );
        assert!(rig.reader().results_path(seal.height.next(), seal.height).is_err());
    }
}

#[test]
fn e13_a_cut_resumes_after_a_power_loss_at_any_write() {
    let history = History::new();
    let peer = Rig::at(&history, 50);
    let checkpoint = peer.store.checkpoints().unwrap()[0];
    for last in [checkpoint, peer.cuts()[1].last_height] {
        let finished_after = (0..100).find(|&operations| {
            let mut rig = Rig::at(&history, last.0 - 1);
            assert!(rig.store_block(last));
            rig.execute_and_certify(last);
            rig.disk.fail_after(Some(operations));
            let is_finished = matches!(rig.replica.cutter.finish_due_cuts(), Ok(true));
            let mut rig = rig.after_power_loss(operations);
            assert!(!is_finished || rig.cuts().last().unwrap().last_height == last);
            rig.run_to(50);
            rig.assert_has_cuts_of(&peer);
            is_finished
        });
        assert!(finished_after >= Some(10));
    }
}

#[test]
fn e13_a_cut_resumes_after_the_disk_has_filled_at_any_write() {
    let history = History::new();
    let peer = Rig::at(&history, 50);
    let last = peer.store.checkpoints().unwrap()[0];
    let finished_with = (0..200_000).step_by(1_000).find(|&room_bytes| {
        let options = Options { reserve_bytes: 0, ..Options::tiny() };
        let mut rig = Rig::open_with(&history, MemoryDisk::new(0), options);
        rig.run_to(last.0 - 1);
        assert!(rig.store_block(last));
        rig.execute_and_certify(last);
        rig.disk.set_capacity(Some(rig.disk.used_bytes() + room_bytes));
        let is_finished = (0..3).any(|_| rig.replica.cutter.finish_due_cuts().unwrap());
        rig.disk.set_capacity(None);
        rig.run_to(50);
        rig.assert_has_cuts_of(&peer);
        is_finished
    });
    assert!(finished_with >= Some(20_000));
}

/// Its next cut is due, and has room for its chunk but not for its checkpoint.
fn short_of_room(history: &History) -> Rig<'_> {
    let peer = Rig::at(history, BLOCKS);
    let last = *peer.cuts().last().unwrap();
    let mut rig = Rig::at(history, last.last_height.0 - 1);
    assert!(rig.store_block(last.last_height));
    rig.execute_and_certify(last.last_height);
    let room_bytes = rig.store.options().reserve_bytes / 2 + last.chunk_size_bytes + 20_000;
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + room_bytes));
    rig
}

#[test]
fn e13_a_checkpoint_that_finds_no_room_takes_that_of_the_older_ones() {
    let history = History::new();
    let mut rig = short_of_room(&history);
    let before = rig.store.checkpoints().unwrap().pop().unwrap();
    assert!(!rig.replica.cutter.finish_due_cuts().unwrap(), "it would have fitted anyway");
    assert_eq!(rig.store.checkpoints().unwrap(), [before]);
    assert!(rig.replica.cutter.finish_due_cuts().unwrap());
}

#[test]
fn e13_a_full_disk_never_drops_the_only_sound_checkpoint() {
    let history = History::new();
    let rig = short_of_room(&history);
    let (older, newest) = (rig.older_checkpoint(), rig.files("checkpoint-").pop().unwrap());
    let own_files = rig.files(&format!("state-{:012}", rig.cuts().len() - 1));
    for name in own_files.iter().chain([&newest]) {
        let mut rig = short_of_room(&history);
        rig.disk.tamper(name, |bytes| bytes.fill(0)).unwrap();
        rig.disk.set_capacity(Some(rig.disk.used_bytes() - 100_000));
        (0..3).for_each(|_| rig.keep());
        assert_eq!(rig.after_power_loss(0).reader().head().height, older, "{name}");
    }
}

#[test]
fn e13_batches_leave_room_for_the_next_cut() {
    let history = History::new();
    let mut rig = Rig::at(&history, 50);
    let room_bytes = rig.store.options().reserve_bytes + 10_000;
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + room_bytes));
    assert!(!rig.store_block(Height(51)));
    rig.store.reserve_for_cut(0);
    assert!(rig.store_block(Height(51)));
}

/// A replica whose write log has been trimmed as far as its older checkpoint allows.
fn trimmed(history: &History) -> Rig<'_> {
    let rig = Rig::at(history, BLOCKS);
    let older = rig.store.checkpoints().unwrap()[0];
    let point = TrimPoint::new(
        &rig.reader().results_at(older).unwrap(),
        &history.blocks[..older.0 as usize],
    );
    while rig.store.trim(&point).unwrap() {}
    assert_eq!(rig.store.block(Height(30)).unwrap(), None);
    rig.disk.sync_names().unwrap();
    rig
}

#[test]
fn e10_an_id_whose_chunk_is_missing_or_damaged_is_behind_and_never_expired() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    for (lost, is_removed) in peer.cuts()[..12].iter().zip([true, false].into_iter().cycle()) {
        let (rig, id) = (Rig::at(&history, BLOCKS), FileId::chunk(lost));
        let harm = match is_removed {
            true => rig.disk.remove(&id.name()),
            false => rig.disk.tamper(&id.name(), |bytes| bytes.fill(0)),
        };
        harm.unwrap();
        let table = peer.reader().history().table();
        let is_filed_there = |transfer: &Transfer| {
            table.by_time(Bucket::at(transfer.deadline()).end()).unwrap() == Some(*lost)
        };
        assert!([&history.logged, &history.late].iter().all(|it| it.iter().any(is_filed_there)));
        for transfer in history.logged.iter().chain(&history.late) {
            let answer = rig.reader().transfer(transfer.id());
            let is_true = answer == peer.reader().transfer(transfer.id());
            assert!(answer == Err(ReadError::Behind) || (is_true && !is_filed_there(transfer)));
        }
        assert!(rig.reader().history().take_failures().iter().map(|it| it.0).eq([id]));
    }
}

#[test]
fn peers_and_auditors_get_blocks_and_batches_that_only_chunks_hold() {
    let history = History::new();
    let rig = trimmed(&history).after_power_loss(0);
    for (&digest, batch) in &history.batches {
        assert_eq!(rig.reader().batch(digest).as_ref(), Some(batch));
    }
    let first_cut = &history.blocks[..rig.cuts()[0].last_height.0 as usize];
    assert_eq!(rig.reader().chunked_blocks(Height(1), usize::MAX).unwrap(), first_cut);
    let (peer, heights) = (Default::default(), Height(1)..=Height(BLOCKS));
    let read = rig.reader().read(Read::Ancestors { peer, heights, budget_bytes: usize::MAX });
    let Loaded::Ancestors { blocks, .. } = read else { unreachable!() };
    assert!(blocks.iter().rev().eq(&history.blocks));
}

#[test]
fn e13_a_start_without_any_checkpoint_replays_its_chunks_and_needs_no_peer() {
    let history = History::new();
    let (peer, rig) = (Rig::at(&history, BLOCKS), trimmed(&history));
    rig.store
        .checkpoints()
        .unwrap()
        .iter()
        .for_each(|&it| rig.store.remove_checkpoint(it).unwrap());
    let (name, hidden) = (FileId::chunk(&rig.cuts()[5]).name(), "elsewhere");
    rig.disk.rename(&name, hidden).and_then(|()| rig.disk.sync_names()).unwrap();
    let rig = rig.after_power_loss(0);
    assert_eq!(rig.replica.restored.executed_height, Height(0), "nothing can start half way");

    rig.disk.rename(hidden, &name).and_then(|()| rig.disk.sync_names()).unwrap();
    let mut rig = rig.after_power_loss(0);
    let restored = &rig.replica.restored;
    assert_eq!(restored.executed_height, peer.cuts().last().unwrap().last_height);
    let blocks: Vec<_> = restored.blocks().cloned().collect();
    assert!(blocks.len() > 60 && history.blocks.ends_with(&blocks), "ordering has its blocks");
    rig.run_to(BLOCKS);
    assert_eq!(rig.reader().head(), peer.reader().head());
    assert_eq!(rig.store.checkpoints().unwrap().pop(), peer.store.checkpoints().unwrap().pop());
}

#[test]
fn e13_a_cut_that_is_executed_again_with_other_results_stops_the_validator() {
    let (history, mut fork) = (History::new(), History::new());
    let mut rig = Rig::at(&history, 13);
    assert!(rig.store_block(Height(14)) && rig.execute(Height(14)).is_some());
    rig.keep();
    rig.store.remove_checkpoint(Height(14)).unwrap();
    let last = history.block(Height(14));
    fork.blocks[13] = fork.network.block(fork.blocks[12].reference(), last.timestamp(), &{
        let mut batches = history.batches_of(&last);
        batches.reverse();
        batches
    });
    let mut rig = Rig { history: &fork, ..rig.after_power_loss(0) };
    (8..=13).for_each(|height| _ = rig.execute(Height(height)));
    assert!(matches!(rig.execute(Height(14)), Some(Execution::Done(_))));
    assert!(matches!(rig.replica.cutter.step(), Err(Error::Forked(Height(14)))));
}

/// Its blocks are four hours apart, so that each second one ends a cut.
#[test]
fn e13_an_idle_year_leaves_two_checkpoints_and_its_last_payment_in_a_chunk() {
    let network = TestNetwork::new(4);
    let [paid, unpaid] = [1, 2].map(|amount| network.transfer(0, 1, amount));
    let batch = network.batch(0, START, std::slice::from_ref(&paid));
    let mut blocks =
        vec![network.block(network.committee.root(), START, std::slice::from_ref(&batch))];
    for hours in (4..365 * 24).step_by(4) {
        let parent = blocks.last().unwrap().reference();
        blocks.push(network.block(parent, START + Duration::from_hours(hours), &[]));
    }
    let batches = [(batch.digest(), batch)].into();
    let history = History { network, blocks, batches, logged: vec![], late: vec![] };
    let rig = Rig::at(&history, history.blocks.len() as u64).after_power_loss(0);
    assert_eq!(rig.cuts().len(), 365 * 3, "more than a sheet holds");
    assert_eq!(rig.store.checkpoints().unwrap().len(), 2);
    assert!(rig.files("state-").len() <= 12);
    assert!(rig.cuts().iter().all(|cut| cut.chunk_size_bytes == 4_096));
    assert!(matches!(rig.reader().transfer(paid.id()), Ok(Lookup::Settled(_))));
    assert!(matches!(rig.reader().transfer(unpaid.id()), Ok(Lookup::Expired(_))));
    let first = FileId::chunk(&rig.cuts()[0]);
    rig.reader().history().read(first, Caching::Bypassed, Chunk::check).unwrap();
}

#[test]
fn h8_blocks_without_signatures_have_receipts_as_far_as_the_newest_seal_reaches() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, 0));
    for height in (1..=BLOCKS).map(Height) {
        assert!(rig.store_block(height));
        rig.execute(height);
        rig.keep();
    }
    let (cut, committee) = (peer.cuts()[5], &history.network.committee);
    let seal = peer.reader().history().table().seal(cut.number).unwrap().unwrap();
    let sealed = history.network.certify(seal.vote(committee.epoch()));
    assert!(rig.write([tidewater_validator::Write::Seal(sealed)]));
    for entry in peer.whole_log().iter().map(|it| it.receipt.entry()) {
        let receipt = rig.reader().receipt(entry.position);
        if entry.position < cut.next_position {
            assert_eq!(receipt.unwrap().verify(entry.id, committee).unwrap().entry(), entry);
        } else {
            assert_eq!(receipt, Err(ReadError::Uncertified));
        }
    }
}
