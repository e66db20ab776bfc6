//! New segments overwrite trimmed ones. What those have left is never data, and never damage (W1, W2).

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Block, BlockResults, Height};
use tidewater_storage::{Disk, Error, Folder, Options, Store, TrimPoint};
use tidewater_testkit::START;

use crate::fixtures::*;

const KEPT_BLOCKS: u64 = 12;

fn rolling(segment_bytes: u64) -> Options {
    Options { segment_bytes, kept_segments: 1, ..options() }
}

fn block_at(height: u64) -> Arc<Block> {
    block(height, 0, height as usize % 5)
}

/// Writes blocks, two to a sync, and trims close behind them.
#[derive(Default)]
struct Roll {
    durable: u64,
    trimmed_below: u64,
}

impl Roll {
    fn run(&mut self, store: &Store, sync_count: u64) -> Result<(), Error> {
        for _ in 0..sync_count {
            store.put_blocks(&[1, 2].map(|it| block_at(self.durable + it)))?;
            store.maintain()?;
            self.durable += 2;
            self.trimmed_below = self.durable.saturating_sub(KEPT_BLOCKS);
            let head = BlockResults {
                height: Height(self.trimmed_below),
                block: block_at(1).reference().digest,
                timestamp: START,
                date: None,
                first_position: Default::default(),
                entry_count: 0,
                root: Default::default(),
            };
            while store.trim(&TrimPoint::new(&head, &[]))? {}
        }
        Ok(())
    }

    #[track_caller]
    fn check(&self, store: &Store) {
        assert_eq!(store.recovery().damaged_places, 0);
        store.segments().into_iter().for_each(|it| store.check_segment(it).unwrap());
        let found = |height| store.block(Height(height)).unwrap();
        for height in 1..=self.durable + 2 {
            let is_due = (self.trimmed_below..=self.durable).contains(&height);
            assert!(found(height).map_or(!is_due, |it| it == block_at(height)), "block {height}");
        }
        assert!(found(self.durable + 1).is_some() || found(self.durable + 2).is_none());
        assert_eq!(store.damage_count(), 0);
    }
}

fn spares(disk: &dyn Disk) -> Vec<String> {
    Vec::from_iter(files(disk, "segment-").into_iter().filter(|it| it.ends_with(".draft")))
}

#[test]
fn w1_power_may_be_lost_at_any_point_of_a_log_that_overwrites_itself() {
    let mut old_tails = 0;
    for (alignment_bytes, reads_whole_log) in [(2, true), (64, false), (512, true), (512, false)] {
        let options = Options { reads_whole_log, ..rolling(8_192) };
        for (point, seed) in (0..).flat_map(|point| (0..4).map(move |seed| (point, seed))) {
            let disk = MemoryDisk::new(0).with_alignment(alignment_bytes);
            let (store, mut roll) = (open_with(&disk, options.clone()), Roll::default());
            disk.fail_after(Some(point));
            if roll.run(&store, 40).is_ok() {
                break;
            }
            disk.fail_after(None);
            // After a mere kill, what a start has shown must be durable too.
            if seed == 0 {
                roll.check(&open_with(&disk, options.clone()));
            }
            disk.power_loss(seed << 32 | point);
            let store = open_with(&disk, options.clone());
            old_tails += u32::from(store.recovery().torn_bytes > 4_096);
            roll.check(&store);
            roll.run(&store, 20).unwrap();
            disk.power_loss(point);
            roll.check(&open_with(&disk, options.clone()));
        }
    }
    assert!(old_tails > 200, "only {old_tails} crashes left much of an old segment");
}

#[test]
fn w2_damage_before_the_last_write_of_a_reused_segment_is_not_taken_for_its_old_end() {
    let disk = MemoryDisk::new(0).with_alignment(512);
    let (store, mut roll) = (open_with(&disk, rolling(16_384)), Roll::default());
    roll.run(&store, 60).unwrap();
    let newest = store.segments().pop();
    while store.segments().pop() == newest {
        roll.run(&store, 1).unwrap();
    }
    roll.run(&store, 2).unwrap();
    let (name, image) = (files(&disk, "segment-").pop().unwrap(), disk.image());
    let mut damaged_count = 0;
    for offset in 0..1_024 {
        disk.restore(&image);
        flip(&disk, &name, offset);
        let store = open_with(&disk, rolling(16_384));
        assert!(store.recovery().torn_bytes > 8_192);
        assert_eq!(store.block(Height(roll.durable)).unwrap(), Some(block_at(roll.durable)));
        damaged_count += store.recovery().damaged_places;
    }
    // The others are of the padding.
    assert!(damaged_count > 512, "{damaged_count}");
}

#[test]
fn w4_spare_segments_go_before_the_disk_is_short() {
    let disk = MemoryDisk::new(0).with_alignment(512);
    let (store, mut roll) = (open_with(&disk, rolling(8_192)), Roll::default());
    while spares(&disk).is_empty() {
        roll.run(&store, 1).unwrap();
    }
    disk.set_capacity(Some(disk.used_bytes() + 4 * options().reserve_bytes + 100));
    assert!(!store.is_short_of_space());
    store.maintain().unwrap();
    assert_eq!(spares(&disk), [""; 0]);
}

#[test]
fn a_segment_with_damage_is_not_used_again_and_a_spare_one_may_vanish() {
    for is_damaged in [false, true] {
        let disk = MemoryDisk::new(0).with_alignment(512);
        let (store, mut roll) = (open_with(&disk, rolling(8_192)), Roll::default());
        roll.run(&store, 1).unwrap();
        if is_damaged {
            flip(&disk, "segment-0000000000", 70);
        }
        store.check_segment(0).unwrap();
        while store.segments()[0] == 0 {
            roll.run(&store, 1).unwrap();
        }
        assert_eq!(spares(&disk).is_empty(), is_damaged);
        spares(&disk).iter().for_each(|it| disk.remove(it).unwrap());
        roll.run(&store, 20).unwrap();
        disk.power_loss(0);
        roll.check(&open_with(&disk, rolling(8_192)));
    }
}

#[test]
fn a_real_folder_overwrites_its_segments_but_none_that_has_a_second_name() {
    let root = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (path, backup) = (root.path().join("data"), root.path().join("backup"));
    let open = || Store::open(Arc::new(Folder::open(&path).unwrap()), IDENTITY, rolling(32_768));
    let (store, mut roll) = (open().unwrap(), Roll::default());
    while store.segments().len() < 2 {
        roll.run(&store, 1).unwrap();
    }
    fs::hard_link(path.join("segment-0000000000"), &backup).unwrap();
    let second = fs::File::open(path.join("segment-0000000001")).unwrap();
    let (bytes, is_direct) = (fs::read(&backup).unwrap(), store.disk().reuse("identity").is_some());
    for _ in 0..100 {
        roll.run(&store, 1).unwrap();
        roll.check(&store);
    }
    assert!(fs::read(&backup).unwrap() == bytes);
    assert_eq!(second.metadata().unwrap().nlink() == 1, is_direct);
    drop(store);
    roll.check(&open().unwrap());
}

#[test]
fn w1_no_vote_is_lost_and_none_seems_damaged_wherever_power_fails_in_a_reused_file() {
    let mut old_tails = 0;
    for (point, seed) in (0..150).flat_map(|point| (0..4).map(move |seed| (point, seed))) {
        let disk = MemoryDisk::new(0).with_alignment(64 << seed);
        let (store, mut durable) = (open_with(&disk, Options::tiny()), 0);
        let (mut votes, _) = store.open_voting_log().unwrap();
        let entries = |height| vec![vote(height); 1 + height as usize % 7];
        disk.fail_after(Some(point));
        while votes.prune(Height(durable) - 3).is_ok() && votes.append(entries(durable + 1)).is_ok()
        {
            durable += 1;
            let history = store.voting_history().unwrap();
            assert!(history.damaged == 0 && history.entries.ends_with(&entries(durable)));
        }
        disk.power_loss(seed << 32 | point);
        let store = open_with(&disk, Options::tiny());
        let size_bytes = disk.used_bytes();
        let (_, history) = store.open_voting_log().unwrap();
        old_tails += u32::from(size_bytes - disk.used_bytes() > 2_048);
        assert_eq!((history.damaged, store.voting_history().unwrap().damaged), (0, 0));
        assert!(history.entries.is_sorted_by_key(|it| it.keep_until));
        for height in durable.saturating_sub(3) + 1..=durable {
            let found = history.entries.iter().filter(|it| it.keep_until == Height(height));
            assert!(found.eq(&entries(height)), "vote {height} of {durable}");
        }
    }
    assert!(old_tails > 100, "only {old_tails} crashes left much of an old file");
}

#[test]
fn a1_a_stop_still_finds_damage_to_the_last_vote_of_a_reused_file() {
    let disk = MemoryDisk::new(0).with_alignment(256);
    let store = open(&disk);
    let (mut votes, _) = store.open_voting_log().unwrap();
    for height in 1..=13 {
        votes.prune(Height(height - 1)).and_then(|()| votes.append(vec![vote(height)])).unwrap();
    }
    let name = files(&disk, "votes-").pop().unwrap();
    assert_eq!(disk.open(&name).unwrap().size_bytes().unwrap(), 1_024);
    assert_eq!(store.voting_history().unwrap().damaged, 0);
    flip(&disk, &name, 100);
    assert_eq!(store.voting_history().unwrap().damaged, 1);
}
