//! Every fault of disks and archives, in random order, on a validator that goes on executing.
//! Whenever it would vouch for its copy, all of it must be readable. In the end it must be whole.

use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_lab_disk::ObjectFaults;
use tidewater_protocol::Height;
use tidewater_storage::Disk;
use tidewater_validator::Execution;

use crate::history::{BLOCKS, History};
use crate::rig::Rig;

/// `None` loses the file.
fn harm(random: &mut ChaCha8Rng) -> Option<impl FnOnce(&mut Vec<u8>) + use<>> {
    let (kind, place) = (random.random_range(0..4), random.random::<u32>() as usize);
    (kind > 0).then_some(move |bytes: &mut Vec<u8>| {
        let place = place % bytes.len().max(1);
        match kind {
            1 => bytes.truncate(place),
            2 => bytes[place..].fill(0),
            _ => bytes.iter_mut().skip(place).take(1).for_each(|byte| *byte ^= 1),
        }
    })
}

fn harm_a_file(rig: &Rig, random: &mut ChaCha8Rng) {
    let prefixes = ["segment-", "segment-", "chunk-", "checkpoint-", "state-", "cuts", "repair"];
    let mut names = rig.files(prefixes[random.random_range(0..prefixes.len())]);
    if random.random() {
        names.truncate(random.random_range(0..=names.len()));
    }
    let Some(name) = names.last() else { return };
    harm(random).map_or_else(|| rig.disk.remove(name), |it| rig.disk.tamper(name, it)).unwrap();
}

fn harm_an_object(rig: &Rig, random: &mut ChaCha8Rng) {
    let archive = rig.objects();
    let mut objects = archive.objects.lock();
    let names = objects.keys().filter(|name| name.contains("chunk-"));
    let Some(name) = names.cycle().nth(random.random_range(0..100)).cloned() else { return };
    match harm(random) {
        Some(harm) => harm(objects.get_mut(&name).unwrap()),
        None => _ = objects.remove(&name),
    }
}

fn archive_faults(kind: u32) -> ObjectFaults {
    ObjectFaults {
        is_unmounted: false,
        writes_left: None,
        is_unreachable: kind == 0,
        is_careless: kind == 1,
        is_forgetful: kind == 2,
        is_full: kind == 3,
        unreadable: (kind == 4).then(String::new),
        unmounted: vec![true; if kind == 5 { 1 << 20 } else { 0 }].into(),
    }
}

fn execute_one(rig: &mut Rig) {
    let height = rig.reader().head().height.next();
    if height <= Height(BLOCKS)
        && rig.store_block(height)
        && let Some(Execution::Done(_)) = rig.execute(height)
    {
        rig.keep();
    }
    rig.seal();
}

fn can_read_all(rig: &Rig) -> bool {
    let blocks = &rig.history.blocks[..rig.reader().head().height.0 as usize];
    let mut batches = blocks.iter().flat_map(|block| rig.history.batches_of(block));
    batches.all(|batch| rig.reader().batch(batch.digest()) == Some(batch))
        && blocks.iter().all(|block| rig.reader().results_at(block.height()).is_ok())
}

#[test]
fn w15_no_order_of_faults_has_a_lacking_copy_counted_or_keeps_it_from_getting_whole() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    for seed in 0..60 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut rig = Rig::archiving(&history, Arc::default());
        let mut backup = rig.disk.image();
        for step in 0..80 {
            let (full_bytes, reserve_bytes) =
                (rig.disk.used_bytes(), rig.store.options().reserve_bytes);
            match random.random_range(0..20) {
                0 | 1 => harm_a_file(&rig, random),
                2 => harm_an_object(&rig, random),
                3 => *rig.objects().faults.lock() = archive_faults(random.random_range(0..12)),
                4 => {
                    let room_bytes = reserve_bytes * random.random_range(0..6) / 4;
                    rig.disk
                        .set_capacity(random.random::<bool>().then_some(full_bytes + room_bytes));
                }
                5 | 6 => rig = rig.after_power_loss(step),
                7 if random.random() => backup = rig.disk.image(),
                7 => {
                    let newer = if random.random() { rig.disk.image() } else { backup.clone() };
                    rig.disk.restore(&backup.mixed_with(&newer, step));
                    rig = rig.after_power_loss(step);
                }
                8 => {
                    rig.disk.fail_one_read(random.random_range(0..20));
                    (0..8).for_each(|_| execute_one(&mut rig));
                    rig.disk.cancel_read_failure();
                }
                9..=11 => (0..random.random_range(1..9)).for_each(|_| _ = rig.supply(&peer)),
                12..=14 => {
                    rig.now += Duration::from_secs(600);
                    assert!(!rig.stays() || can_read_all(&rig), "seed {seed}");
                }
                _ => (0..random.random_range(1..15)).for_each(|_| execute_one(&mut rig)),
            }
        }
        rig.disk.set_capacity(None);
        *rig.objects().faults.lock() = ObjectFaults::default();
        let is_whole = (0..300).any(|_| {
            (0..8).for_each(|_| execute_one(&mut rig));
            !rig.supply(&peer) && rig.reader().head().height == Height(BLOCKS) && {
                rig.now += Duration::from_secs(600);
                rig.stays()
            }
        });
        assert!(is_whole && can_read_all(&rig), "seed {seed}");
        assert_eq!(rig.cuts(), peer.cuts());
    }
}
