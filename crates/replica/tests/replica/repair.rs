//! W10 and W16: whatever is lost comes back, from wherever an intact part of it is.

use std::sync::Arc;
use std::time::Duration;

use tidewater_lab_disk::{MemoryDisk, MemoryObjects};
use tidewater_protocol::Height;
use tidewater_storage::{Disk, Options};
use tidewater_testkit::{START, TestNetwork};
use tidewater_validator::{Missing, Write};

use crate::history::{BLOCKS, History};
use crate::joining::{checkpoint_of, join};
use crate::rig::Rig;

pub const HARMS: [fn(&MemoryObjects, &str); 3] = [
    |objects, chunk| objects.objects.lock().retain(|name, _| !name.contains(chunk)),
    |objects, chunk| objects.tamper(chunk, |bytes| bytes.truncate(4_096)),
    |objects, chunk| objects.tamper(chunk, |bytes| bytes[5_000] ^= 1),
];

fn fetched_cuts(rig: &Rig) -> Vec<u64> {
    let number =
        |it: &Missing| if let Missing::Part(it) = it { Some(it.file.number.0) } else { None };
    let mut numbers = Vec::from_iter(rig.asked.iter().filter_map(number));
    numbers.sort_unstable();
    numbers.dedup();
    numbers
}

#[test]
fn w10_a_lost_cut_or_spoiled_object_is_replaced() {
    let history = History::new();
    let peer = Rig::aged(&history);
    for harm in HARMS {
        let mut rig = Rig::aged(&history);
        let sound = rig.objects().objects.lock().clone();
        harm(&rig.objects(), &rig.chunk_name(3));
        assert!(!rig.reads_all() && !rig.is_whole());

        rig.mend(&peer);
        (0..3).for_each(|_| rig.tend());
        assert_eq!(fetched_cuts(&rig), [3]);
        assert!(sound.iter().all(|(name, it)| rig.objects().objects.lock().get(name) == Some(it)));
        rig.assert_stands_alone();
    }
}

#[test]
fn w10_a_lost_object_is_replaced_although_readers_get_it_from_memory() {
    let history = History::new();
    let [mut rig, peer] = [(); 2].map(|()| Rig::aged(&history));
    let read = |rig: &Rig| rig.reader().entry(rig.cuts()[3].first_position).unwrap();
    let entry = read(&rig);
    (0..11).for_each(|_| rig.tend());
    HARMS[0](&rig.objects(), &rig.chunk_name(3));
    assert!(read(&rig) == entry && rig.is_whole());

    (0..11).for_each(|_| rig.tend());
    assert!(!rig.is_whole(), "the loss goes unnoticed");
    rig.mend(&peer);
    (0..3).for_each(|_| rig.tend());
    assert_eq!(fetched_cuts(&rig), [3]);
    rig.assert_stands_alone();
}

#[test]
fn w10_an_object_that_the_archive_can_never_read_is_fetched_once() {
    let history = History::new();
    let [mut rig, peer] = [(); 2].map(|()| Rig::aged(&history));
    rig.objects().faults.lock().unreadable = Some(rig.chunk_name(3));
    assert!(!rig.stays());
    rig.mend(&peer);
    rig.asked.clear();
    assert!((0..9).all(|_| rig.stays()) && rig.asked.is_empty());
    rig.assert_stands_alone();
}

#[test]
fn w10_a_damaged_local_chunk_comes_back_from_the_archive_without_a_peer() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    rig.disk.tamper(&rig.files("chunk-0")[0], |bytes| bytes[9] ^= 1).unwrap();
    assert!(rig.stays() && rig.asked.is_empty());
    HARMS[0](&rig.objects(), &rig.files("chunk-0")[0]);
    rig.assert_stands_alone();
}

#[test]
fn w10_a_chunk_is_mended_although_every_copy_of_it_is_damaged() {
    let history = History::new();
    let [mut rig, peer] = [0, 5_000].map(|offset| {
        let rig = Rig::at(&history, BLOCKS);
        rig.disk.tamper(&rig.chunk_name(3), |bytes| bytes[offset] ^= 1).unwrap();
        rig
    });
    assert!(!rig.stays());
    rig.mend(&peer);
    rig.assert_stands_alone();
}

/// More chunks are lost than are fetched at once, so they give way to each other.
#[test]
fn w10_a_refill_goes_on_as_soon_as_its_sources_are_back() {
    let history = History::of(TestNetwork::with_cuts(4, 400));
    let peer = Rig::at(&history, BLOCKS);
    for outage_s in [15, 25, 35, 45] {
        let mut rig = Rig::archiving(&history, Default::default());
        rig.run_sealed_to(BLOCKS);
        rig.objects().objects.lock().retain(|name, _| !name.contains("/chunks/"));
        assert!(!rig.stays() && rig.cuts().len() > 20);
        (0..outage_s).for_each(|_| rig.tend());
        let mended_after_s = (0..60).position(|_| !rig.supply(&peer)).unwrap();
        assert!(mended_after_s < 10, "{mended_after_s} s after an outage of {outage_s} s");
    }
}

#[test]
fn w10_a_part_that_only_waits_its_turn_is_not_split() {
    let history = History::new();
    let [mut rig, peer] = [(); 2].map(|()| Rig::aged(&history));
    rig.objects().objects.lock().clear();
    assert!(!rig.stays());
    let (own, theirs) = (rig.reader().history().clone(), peer.reader().history());
    let mut supplied = 0;
    for _ in 0..60 {
        rig.tend();
        let wanted = own.peers().take_wanted(Duration::ZERO);
        assert!(wanted.iter().all(|it| it.range() == (0..it.file.size_bytes)), "{wanted:?}");
        if let Some(&part) = wanted.first() {
            own.peers().deliver(part, theirs.excerpt(part.file, part.range()).unwrap());
            supplied += 1;
        }
    }
    assert!(rig.is_whole() && supplied > 5, "{supplied}");
}

#[test]
fn e21_a_wiped_validator_fetches_only_what_its_archive_lacks() {
    let history = History::new();
    let [before, peer] = [(); 2].map(|()| Rig::aged(&history));
    (0..3).for_each(|number| HARMS[number](&before.objects(), &peer.chunk_name(number)));
    let mut rig = join(Rig::archiving(&history, before.objects()), &peer);
    rig.tend();
    assert!(!rig.is_whole() && rig.reader().is_refilling());
    rig.mend(&peer);
    assert!(!rig.reader().is_refilling());
    assert_eq!(fetched_cuts(&rig), [0, 1, 2]);
    rig.assert_stands_alone();
}

#[test]
fn w16_old_history_is_read_from_peers_while_the_archive_is_down_and_needs_no_room() {
    let history = History::new();
    let [rig, peer] = [(); 2].map(|()| Rig::aged(&history));
    let mut rig = rig.after_power_loss(0);
    rig.run_to(BLOCKS);
    rig.objects().faults.lock().is_unreachable = true;
    rig.disk.set_capacity(Some(0));
    assert!(!rig.reads_all());
    assert!((0..9).any(|_| rig.supply(&peer) && rig.reads_all()), "it cannot be read");
    assert!(!rig.is_whole() && !rig.reader().is_refilling());

    rig.objects().faults.lock().is_unreachable = false;
    rig.asked.clear();
    rig.mend(&peer);
    assert!(fetched_cuts(&rig).is_empty(), "an outage is no damage");
}

#[test]
fn w16_history_is_fetched_for_a_missing_archive_but_does_not_fill_the_disk() {
    let history = History::new();
    for is_unmounted in [false, true] {
        let [mut rig, peer] = [(); 2].map(|()| Rig::aged(&history));
        let room_bytes = 3 * rig.store.options().reserve_bytes;
        rig.disk.set_capacity(Some(rig.disk.used_bytes() + room_bytes));
        rig.objects().objects.lock().clear();
        rig.objects().faults.lock().is_full = !is_unmounted;
        rig.objects().faults.lock().unmounted = vec![is_unmounted; 100_000].into();
        assert!(!rig.stays() && (0..60).all(|_| rig.supply(&peer)));
        assert!((2..9).contains(&rig.files("chunk-0").len()));
        assert!(rig.store.available_bytes().unwrap() > room_bytes * 3 / 4);

        rig.disk.set_capacity(None);
        if !is_unmounted {
            // The data folder gets all history, but an archive that is known to lack it counts (A6).
            assert!((0..90).all(|_| rig.supply(&peer)));
            rig.assert_has_cuts_of(&peer);
            assert!(rig.reads_all());
            rig.objects().faults.lock().is_full = false;
        }
        rig.mend(&peer);
        rig.assert_stands_alone();
    }
}

#[test]
fn w16_a_history_that_is_larger_than_the_disk_passes_through_it_to_a_new_archive() {
    let history = History::new();
    let [mut rig, peer] = [(); 2].map(|()| Rig::aged(&history));
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + rig.store.options().reserve_bytes * 3 / 2));
    rig.objects().objects.lock().clear();
    assert!(!rig.stays());
    rig.mend(&peer);
    rig.disk.set_capacity(None);
    rig.assert_stands_alone();
}

#[test]
fn w10_any_segment_of_the_write_log_is_mended_from_memory_or_from_peers() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    for (cache_bytes, is_removed) in [(0, true), (0, false), (64 << 20, true)] {
        let options = Options { cache_bytes, ..Options::tiny() };
        let mut rig = Rig::open_with(&history, MemoryDisk::new(0), options);
        rig.run_to(5);
        for segment in rig.files("segment-") {
            let zero = || rig.disk.tamper(&segment, |bytes| bytes.fill(0));
            if is_removed { rig.disk.remove(&segment) } else { zero() }.unwrap();
        }
        assert!(!rig.stays());
        rig.mend(&peer);
        assert_eq!(rig.asked.is_empty(), cache_bytes > 0);
        assert_holds_blocks(&rig.after_power_loss(0), 5);
    }
}

fn assert_holds_blocks(rig: &Rig, last: u64) {
    for block in &rig.history.blocks[..last as usize] {
        assert_eq!(rig.store.block(block.height()).unwrap().as_ref(), Some(block));
        for batch in rig.history.batches_of(block) {
            assert_eq!(rig.store.batch(batch.digest()).unwrap(), Some(batch));
        }
    }
}

#[test]
fn w10_a_lost_batch_that_a_later_block_takes_from_memory_is_mended() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    let mut rig = Rig::at(&history, 0);
    assert!(rig.write(history.batches_of(&history.block(Height(1))).into_iter().map(Write::Batch)));
    rig.disk.remove(&rig.files("segment-")[0]).unwrap();
    rig.stays();
    rig.mend(&peer);

    assert!(rig.write([Write::Commit(history.network.commit(&[history.block(Height(1))]))]));
    rig.execute_and_certify(Height(1));
    rig.mend(&peer);
    assert_holds_blocks(&rig.after_power_loss(0), 1);
}

#[test]
fn w10_power_may_fail_at_any_write_of_a_refill() {
    let history = History::new();
    let peer = Rig::aged(&history);
    let mut rig = join(Rig::archiving(&history, Arc::default()), &peer);
    for point in 0..40 {
        rig.disk.fail_after(Some(point % 12));
        for _ in 0..40 {
            rig.supply_parts(&[&peer]);
            if rig.repairer.step(rig.now).is_err() {
                break;
            }
        }
        rig.disk.fail_after(None);
        rig = rig.after_power_loss(point);
    }
    rig.run_to(BLOCKS);
    rig.mend(&peer);
    rig.assert_stands_alone();
}

#[test]
fn w10_a_joiner_fetches_the_sheets_of_the_table_and_a_lost_one_again() {
    let network = TestNetwork::with_cuts(4, 1);
    let mut history = History { network, blocks: Vec::new(), ..History::new() };
    for number in 1..=1_040 {
        let parent =
            history.blocks.last().map_or(history.network.committee.root(), |it| it.reference());
        history.blocks.push(history.network.block(
            parent,
            START + Duration::from_secs(number),
            &[],
        ));
    }
    let (peer, mut rig) = (Rig::at(&history, 1_040), Rig::at(&history, 0));
    rig.fetch(checkpoint_of(&peer).1, &peer);
    let mut rig = rig.after_power_loss(0);
    rig.run_to(1_040);
    rig.mend(&peer);
    rig.assert_has_cuts_of(&peer);

    rig.disk.remove(&rig.files("sheet-")[0]).unwrap();
    assert!(!rig.stays());
    rig.now += Duration::from_secs(600);
    rig.mend(&peer);
    assert_eq!(rig.files("sheet-"), peer.files("sheet-"));
}

fn with_large_chunks(block_count: u64) -> History {
    let mut history = History::sparse(block_count);
    let weight = history.blocks[0].batches()[0].weight;
    history.network = TestNetwork::with_cuts(4, block_count * 3 / 4 * u64::from(weight));
    for old in std::mem::take(&mut history.blocks) {
        let parent =
            history.blocks.last().map_or(history.network.committee.root(), |it| it.reference());
        history.blocks.push(history.network.block(
            parent,
            old.timestamp(),
            &history.batches_of(&old),
        ));
    }
    history
}

#[test]
fn w10_a_chunk_that_is_written_wrongly_is_made_again_without_a_peer() {
    let history = with_large_chunks(8);
    let mut rig = Rig::at(&history, 4);
    rig.disk.tamper("chunk.draft", |bytes| bytes[9] ^= 1).unwrap();
    rig.run_to(8);
    assert!(rig.stays() && rig.asked.is_empty());
    assert_eq!(rig.cuts().len(), 1);
}

#[test]
fn w10_damage_that_only_a_peer_meets_is_repaired() {
    let history = History::new();
    let [mut rig, peer] = [(); 2].map(|()| Rig::aged(&history));
    let mut joiner = join(Rig::archiving(&history, Arc::default()), &peer);
    HARMS[2](&rig.objects(), &rig.chunk_name(3));
    assert!(rig.is_whole() && (0..9).all(|_| joiner.supply(&rig)) && !rig.is_whole());
    rig.mend(&peer);
    joiner.mend(&rig);
}

#[test]
fn w10_a_large_chunk_comes_in_parts_and_only_those_that_are_damaged() {
    let history = with_large_chunks(40);
    let [mut rig, peer] = [(); 2].map(|()| Rig::at(&history, 40));
    assert!(rig.cuts()[0].chunk_size_bytes > 17 << 20, "it is larger than the window");
    rig.disk.remove(&rig.chunk_name(0)).unwrap();
    assert!(!rig.stays());
    rig.mend(&peer);

    rig.asked.clear();
    rig.disk.tamper(&rig.chunk_name(0), |bytes| bytes[3 << 20] ^= 1).unwrap();
    rig.now += Duration::from_secs(600);
    assert!(!rig.stays());
    rig.mend(&peer);
    rig.asked.dedup();
    assert_eq!(rig.asked.len(), 1);
    rig.assert_has_cuts_of(&peer);
}
