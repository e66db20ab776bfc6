//! W12: what the write log may forget, and what a start then needs.

use std::sync::Arc;

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Batch, Height, ValidatorIndex};
use tidewater_storage::{Disk, Options};
use tidewater_testkit::START;
use tidewater_validator::{Loaded, Read, Write};

use crate::history::{BLOCKS, History};
use crate::joining::{checkpoint_of, join};
use crate::rig::Rig;

fn first_block(rig: &Rig) -> Height {
    rig.store.first_block_from(Height(0)).unwrap()
}

#[test]
fn w12_the_log_is_trimmed_to_the_older_checkpoint_and_only_once_that_is_sealed() {
    let history = History::new();
    let options = Options { kept_segments: 1, ..Options::tiny() };
    let mut rig = Rig::open_with(&history, MemoryDisk::new(0), options);
    rig.run_to(BLOCKS);
    assert_eq!(first_block(&rig), Height(1));

    rig.seal();
    rig.tend();
    let older = rig.older_checkpoint();
    assert!((older - 10..=older).contains(&first_block(&rig)), "{}", first_block(&rig));
    rig.assert_stands_alone();
}

#[test]
fn w12_nothing_is_trimmed_whose_chunk_or_checkpoint_does_not_read_back() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    for prefix in [&peer.chunk_name(0), "state-"] {
        let mut rig = Rig::at(&history, BLOCKS);
        rig.seal();
        rig.store.sync().unwrap();
        let mut rig = rig.after_power_loss(0);
        rig.files(prefix).iter().for_each(|it| rig.disk.tamper(it, |it| it[99] ^= 1).unwrap());
        (0..9).for_each(|_| rig.tend());
        assert_eq!(first_block(&rig), Height(1), "{prefix}");

        rig.mend(&peer);
        assert_eq!(first_block(&rig) > Height(1), prefix != "state-");
    }
}

/// Just started, with an empty archive and a write log that was never trimmed.
fn without_its_first_chunk(history: &History) -> Rig<'_> {
    let mut rig = Rig::archiving(history, Arc::default());
    rig.run_to(BLOCKS);
    rig.seal();
    rig.store.sync().unwrap();
    let rig = rig.after_power_loss(0);
    rig.disk.remove(&rig.chunk_name(0)).unwrap();
    rig
}

#[test]
fn w10_a_chunk_that_everyone_has_lost_is_made_again_from_the_log() {
    let history = History::new();
    let [mut rig, peer] = [(); 2].map(|()| without_its_first_chunk(&history));
    (0..90).for_each(|_| _ = rig.supply(&peer));
    assert!(rig.is_restartable);
    let mut rig = rig.after_power_loss(0);
    for block in &history.blocks[..rig.cuts()[0].last_height.0 as usize] {
        assert!(rig.store.holds_block(block.height()));
        assert!(history.batches_of(block).iter().all(|it| rig.store.holds_batch(it.digest())));
    }
    rig.reader().results_at(Height(1)).expect("its history is unreadable");
    rig.mend(&peer);
    assert!(!rig.is_restartable);
    rig.assert_stands_alone();
}

#[test]
fn w17_the_checkpoint_before_a_lost_chunk_stays_until_that_is_made_again() {
    let history = History::new();
    let (mut rig, nobody) = (Rig::archiving(&history, Arc::default()), Rig::at(&history, 0));
    let peer = Rig::at(&history, BLOCKS);
    let last = peer.cuts()[3].last_height;
    rig.run_sealed_to(last.0 - 1);
    assert!(rig.store_block(last) && first_block(&rig) > Height(1));
    rig.execute_and_certify(last);
    while rig.replica.cutter.step().unwrap() {}
    rig.disk.remove(&rig.chunk_name(3)).unwrap();
    rig.run_sealed_to(BLOCKS);
    (0..90).for_each(|_| _ = rig.supply(&nobody));
    assert!(rig.is_restartable && rig.older_checkpoint() > last);

    let mut rig = rig.after_power_loss(0);
    rig.mend(&nobody);
    assert_eq!(rig.cuts(), peer.cuts());
    rig.assert_stands_alone();
}

#[test]
fn w12_a_read_that_fails_in_an_outage_does_not_pass_for_reading_a_chunk_back() {
    let history = History::new();
    let mut rig = without_its_first_chunk(&history);
    rig.objects().faults.lock().is_unreachable = true;
    rig.keep();
    assert!(rig.reader().results_at(Height(1)).is_err());
    (0..9).for_each(|_| rig.tend());
    assert_eq!(first_block(&rig), Height(1));
}

#[test]
fn w12_a_full_disk_keeps_the_only_copy_of_a_cut_but_not_the_scraps_that_a_join_leaves() {
    let history = History::new();
    let mut peer = Rig::at(&history, BLOCKS);
    peer.seal();
    let joiner = join(Rig::at(&history, 3), &peer);
    joiner.store.put_seal(&peer.store.newest_seal().unwrap()).unwrap();
    for (mut rig, is_trimmed) in [(without_its_first_chunk(&history), false), (joiner, true)] {
        rig.disk.set_capacity(Some(rig.disk.used_bytes() + rig.store.options().reserve_bytes / 2));
        (0..9).for_each(|_| rig.keep());
        assert_eq!(first_block(&rig) > Height(1), is_trimmed);
    }
}

#[test]
fn w12_one_failed_read_does_not_cost_the_only_copy_of_a_cut() {
    let history = History::new();
    let mut rig = without_its_first_chunk(&history);
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + rig.store.options().reserve_bytes / 2));
    (0..9).for_each(|_| rig.keep());
    rig.disk.fail_one_read(0);
    (0..9).for_each(|_| rig.keep());
    assert!(!rig.disk.cancel_read_failure(), "nothing was read");
    assert_eq!(first_block(&rig), Height(1));
}

#[test]
fn w12_an_uncommitted_batch_stays_while_it_is_in_force_and_holds_up_no_trimming() {
    let history = History::new();
    let mut rig = Rig::archiving(&history, Arc::default());
    let [expired, in_force] = [Height(9), Height(BLOCKS)].map(|height| {
        let expiry = history.block(height).timestamp();
        Batch::seal(ValidatorIndex(1), START, expiry, &history.late[..1])
    });
    assert!(rig.write([Write::Batch(expired.clone()), Write::Batch(in_force.clone())]));
    rig.run_to(BLOCKS);
    rig.seal();
    // Commits are refused by then.
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + rig.store.options().reserve_bytes / 2));
    rig.tend();
    rig.disk.sync_names().unwrap();

    let rig = rig.after_power_loss(0);
    assert!(first_block(&rig) > Height(60));
    assert_eq!(rig.store.batch(expired.digest()).unwrap(), None);
    assert_eq!(rig.store.batch(in_force.digest()).unwrap(), Some(in_force));
}

#[test]
fn w12_power_may_fail_at_any_write_of_trimming() {
    let history = History::new();
    let mut sealed = Rig::at(&history, BLOCKS);
    sealed.seal();
    sealed.store.sync().unwrap();
    for point in 0.. {
        let disk = MemoryDisk::new(0);
        disk.restore(&sealed.disk.image());
        let mut rig = Rig::open(&history, disk);
        rig.disk.fail_after(Some(point));
        let mut steps = std::iter::repeat_with(|| rig.replica.keeper.step());
        if steps.find(|step| !matches!(step, Ok(true))).unwrap().is_ok() {
            return assert!(point > 5, "several segments go");
        }
        rig.disk.fail_after(None);
        rig.disk.power_loss(point);
        rig.assert_stands_alone();
    }
}

#[test]
fn c3_a_peer_below_the_trimmed_log_still_gets_proven_commits() {
    let history = History::new();
    let (rig, mut from) = (Rig::aged(&history), Height(1));
    assert!(first_block(&rig) > Height(60));
    while from <= Height(BLOCKS) {
        let read = Read::Chain { peer: ValidatorIndex(1), from, budget_bytes: 0 };
        let Loaded::Chain { mut commits, .. } = rig.reader().read(read) else { unreachable!() };
        let commit = commits.remove(0).verify(&history.network.committee).unwrap();
        assert_eq!(commit.blocks[0], history.block(from));
        from = commit.tip().height.next();
    }
}

#[test]
fn w12_a_start_needs_no_archive_however_short_of_space_the_disk_was() {
    let history = History::new();
    let mut rig = Rig::archiving(&history, Arc::default());
    for height in (10..=BLOCKS).step_by(10) {
        rig.run_sealed_to(height);
        rig.disk.set_capacity(Some(rig.disk.used_bytes()));
        (0..40).for_each(|_| rig.tend());
        rig.objects().faults.lock().is_unreachable = true;
        rig = rig.after_power_loss(height);
        rig.disk.set_capacity(None);
        assert_replays_to(&mut rig, height);
        rig.objects().faults.lock().is_unreachable = false;
    }
}

fn assert_replays_to(rig: &mut Rig, last: u64) {
    assert_eq!(rig.replica.restored.blocks().last().unwrap().height(), Height(last));
    for height in rig.reader().head().height.0 + 1..=last {
        rig.execute_and_certify(Height(height));
        rig.keep();
    }
}

#[test]
fn w12_a_start_that_has_lost_its_newest_checkpoint_needs_no_archive() {
    let history = History::new();
    let rig = Rig::aged(&history);
    rig.objects().faults.lock().is_unreachable = true;
    rig.disk.tamper(rig.files("checkpoint-").last().unwrap(), Vec::clear).unwrap();
    assert_replays_to(&mut rig.after_power_loss(0), BLOCKS);
}

#[test]
fn w12_one_that_has_lost_both_goes_on_from_its_archive_or_else_from_a_peers_checkpoint() {
    let history = History::new();
    for is_archive_down in [false, true] {
        let [rig, peer] = [(); 2].map(|()| Rig::aged(&history));
        rig.files("checkpoint-").iter().for_each(|it| rig.disk.tamper(it, Vec::clear).unwrap());
        rig.objects().faults.lock().is_unreachable = is_archive_down;
        peer.objects().faults.lock().is_unreachable = true;
        let mut rig = rig.after_power_loss(0);
        if is_archive_down {
            rig.fetch(checkpoint_of(&peer).1, &peer);
            rig = rig.after_power_loss(0);
        }
        assert_replays_to(&mut rig, BLOCKS);
    }
}

#[test]
fn w12_damaged_segments_leave_a_full_disk_that_lacks_the_batches_of_a_stored_block() {
    let history = History::new();
    let peer = Rig::aged(&history);
    let mut rig = Rig::archiving(&history, Arc::default());
    rig.run_to(60);
    rig.seal();
    assert!(rig.write([Write::Commit(history.network.commit(&[history.block(Height(61))]))]));
    for segment in rig.files("segment-") {
        rig.disk.tamper(&segment, |bytes| bytes[100] ^= 1).unwrap();
    }
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + rig.store.options().reserve_bytes * 3 / 4));
    assert!(!rig.store_block(Height(61)));

    rig.mend(&peer);
    assert!(rig.store_block(Height(61)), "the disk stays full");
}

#[test]
fn w17_peers_get_their_time_although_a_file_was_given_up_long_ago() {
    let history = History::new();
    let (mut rig, nobody) = (Rig::archiving(&history, Arc::default()), Rig::at(&history, 0));
    rig.objects().faults.lock().is_full = true;
    rig.run_to(BLOCKS);
    let older = crate::joining::checkpoint_at(&rig, rig.older_checkpoint());
    rig.disk.remove(&older.manifest.files.last().unwrap().name()).unwrap();
    assert!(!rig.stays());
    rig.mend(&nobody);
    (0..90).for_each(|_| rig.tend());

    rig.disk.remove(&rig.chunk_name(0)).unwrap();
    assert!(!rig.stays());
    (0..5).for_each(|_| _ = rig.supply(&nobody));
    assert!(!rig.is_restartable, "it starts again out of turn");
    (0..90).for_each(|_| _ = rig.supply(&nobody));
    assert!(rig.is_restartable);
}
