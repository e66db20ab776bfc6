//! W15: when a validator may call its history whole.

use std::sync::Arc;
use std::time::Duration;

use tidewater_lab_disk::MemoryDisk;
use tidewater_storage::{Disk, Options};

use crate::history::{BLOCKS, History};
use crate::repair::HARMS;
use crate::rig::Rig;

#[test]
fn w15_a_turn_counts_no_copy_that_lacks_an_object_whatever_the_cache_holds() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    let (objects, sound) = (rig.objects(), rig.objects().objects.lock().clone());
    objects.warm_cache();
    for (number, harm) in (0..rig.cuts().len() - 1).zip(HARMS.iter().cycle()) {
        assert!((0..30).any(|_| rig.stays() && rig.files("chunk-0").len() == 1));
        harm(&objects, &rig.chunk_name(number));
        assert!(!rig.stays(), "chunk {number}");
        objects.objects.lock().clone_from(&sound);
    }
}

#[test]
fn w15_a_copy_that_lacks_an_object_is_not_whole_after_a_start_or_ten_minutes_later() {
    let history = History::new();
    for (harm, is_restarted) in HARMS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut rig = Rig::aged(&history);
        harm(&rig.objects(), &rig.chunk_name(0));
        rig.now += Duration::from_secs(600);
        if is_restarted {
            rig = rig.after_power_loss(0);
            assert!(!rig.is_whole());
        }
        (0..3).for_each(|_| rig.tend());
        assert!(!rig.is_whole());
    }
}

#[test]
fn w15_a_copy_is_not_whole_once_a_read_of_the_write_log_has_failed() {
    let history = History::new();
    let options = Options { cache_bytes: 0, ..Options::tiny() };
    let mut rig = Rig::open_with(&history, MemoryDisk::new(0), options);
    rig.run_sealed_to(3);
    rig.disk.tamper(&rig.files("segment-")[0], |bytes| bytes.fill(0)).unwrap();
    assert!(rig.is_whole());
    assert_eq!(rig.reader().batch(history.batches_of(&history.blocks[0])[0].digest()), None);
    assert!(!rig.is_whole() && !rig.stays());
}

#[test]
fn w15_a_copy_is_not_whole_while_its_archive_cannot_be_listed() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    rig.objects().faults.lock().is_unreachable = true;
    assert!(!rig.stays() && !rig.is_whole());
    rig.objects().faults.lock().is_unreachable = false;
    assert!((0..5).any(|_| rig.stays()) && rig.asked.is_empty());
}

#[test]
fn w15_a_peer_that_keeps_asking_has_reviews_run_for_a_part_of_the_time() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    let busy_steps = (1..=1_000).filter(|&step| {
        rig.reader().want_review(step);
        rig.repairer.step(rig.now + Duration::from_millis(100 * step)).unwrap()
    });
    assert!((100..=300).contains(&busy_steps.count()));
}

fn scrub_for(rig: &Rig, time: Duration) {
    let mut scrubber = rig.replica.keeper.scrubber(1);
    (0..300).for_each(|step| _ = scrubber.step(time * step / 300).unwrap());
}

#[test]
fn w15_history_that_was_not_read_within_the_greatest_age_is_not_whole_until_it_is() {
    let history = History::new();
    let max_scrub_age = Duration::from_secs(30);
    let options = Options { max_scrub_age, kept_segments: 1, ..Options::tiny() };
    let mut rig = Rig::open_archiving(&history, MemoryDisk::new(0), options, Some(Arc::default()));
    rig.run_sealed_to(BLOCKS / 2);
    assert!(rig.is_whole());
    rig.run_sealed_to(BLOCKS);
    assert!(!rig.is_whole());

    let mut scrubber = rig.replica.keeper.scrubber(1);
    for is_unreachable in [true, false] {
        rig.objects().faults.lock().is_unreachable = is_unreachable;
        while scrubber.step(rig.now).unwrap() {}
        rig.objects().faults.lock().is_unreachable = false;
        (0..3).for_each(|_| rig.tend());
        assert_eq!(rig.is_whole(), !is_unreachable, "an outage reads nothing");
    }
    for has_notes in [true, false] {
        rig = rig.after_power_loss(0);
        rig.run_sealed_to(BLOCKS);
        assert_eq!(rig.stays(), has_notes);
        rig.files("repair").iter().for_each(|name| rig.disk.remove(name).unwrap());
        rig.disk.sync_names().unwrap();
    }
}

#[test]
fn w15_the_scrub_finds_within_its_age_what_nobody_reads_and_a_restart_remembers_it() {
    let history = History::new();
    let options = Options { max_scrub_age: Duration::from_secs(3), ..Options::tiny() };
    for number in [0, 9] {
        let aged = Rig::aged(&history);
        let mut rig = Rig::open_archiving(&history, aged.disk, options.clone(), aged.objects);
        rig.run_sealed_to(BLOCKS);
        scrub_for(&rig, Duration::ZERO);
        rig.objects().warm_cache();
        HARMS[2](&rig.objects(), &rig.chunk_name(number));
        assert!(rig.is_whole());

        scrub_for(&rig, options.max_scrub_age);
        assert!(!rig.is_whole());
        rig.tend();
        assert!(rig.after_power_loss(0).tally.lacking_blocks() > 1, "before any review");
    }
}

/// With so many readers, each takes 16 s for a chunk, and a round outlasts the rest.
#[test]
fn the_scrub_reads_no_more_in_an_hour_as_history_grows() {
    let history = History::new();
    let [early, late] = [BLOCKS / 2, BLOCKS].map(|blocks| {
        let rig = Rig::at(&history, blocks);
        let mut scrubber = rig.replica.keeper.scrubber(128);
        (0..3_600).filter(|&second| scrubber.step(Duration::from_secs(second)).unwrap()).count()
    });
    assert!(early > 100 && late <= early * 103 / 100, "{early} chunks, and then {late}");
}

#[test]
fn w10_the_scrub_has_the_archived_copy_of_a_local_chunk_replaced_too() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    let sound = rig.objects().objects.lock().clone();
    HARMS[2](&rig.objects(), &rig.files("chunk-0")[0]);
    let mut scrubber = rig.replica.keeper.scrubber(1);
    (0..100).for_each(|second| _ = scrubber.step(Duration::from_secs(second)).unwrap());
    (0..3).for_each(|_| rig.tend());
    assert!(*rig.objects().objects.lock() == sound);
}

#[test]
fn w15_history_is_not_whole_while_repair_hangs() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    let mut is_whole_at = |minute: u64, repair_runs: bool| {
        rig.now = std::time::Duration::from_secs(minute * 60);
        if repair_runs {
            rig.tend();
        }
        rig.tally.watch_repair(rig.now);
        rig.is_whole()
    };
    assert!((3..20).all(|minute| is_whole_at(minute, true)));
    assert_eq!((20..60).find(|&minute| !is_whole_at(minute, false)), Some(25));
    assert!(is_whole_at(26, true));
}

#[test]
fn c10_nobody_counts_on_a_member_whose_cut_is_overdue() {
    let history = History::new();
    let options = tidewater_storage::Options::default();
    let mut rig = Rig::open_with(&history, tidewater_lab_disk::MemoryDisk::new(0), options);
    rig.run_sealed_to(20);
    let is_overdue = |&height: &u64| {
        assert!(rig.store_block(tidewater_protocol::Height(height)));
        rig.execute_and_certify(tidewater_protocol::Height(height));
        !rig.is_whole()
    };
    assert_eq!(
        (21..60).find(is_overdue),
        Some(41),
        "the cut is due at 21, and 20 blocks take 10 s"
    );
    assert!(rig.stays());
}

#[test]
fn w15_history_is_not_whole_while_any_reader_of_the_scrub_hangs() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    let mut readers = [(); 2].map(|()| rig.replica.keeper.scrubber(2));
    let mut is_whole_at = |minute: u64, running: usize| {
        rig.now = Duration::from_secs(minute * 60);
        rig.tend();
        readers[..running].iter_mut().for_each(|it| _ = it.step(rig.now).unwrap());
        rig.tally.watch_repair(rig.now);
        rig.is_whole()
    };
    assert!((3..20).all(|minute| is_whole_at(minute, 2)));
    assert_eq!((20..60).filter(|&minute| is_whole_at(minute, 1)).max(), Some(23));
    assert!(is_whole_at(60, 2));
}
