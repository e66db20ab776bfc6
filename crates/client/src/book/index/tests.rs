//! The ledger cannot see a key that the index has missed, and would pay it again.

use std::collections::HashMap;
use std::fs;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidewater_protocol::{Currency, Head};

use super::*;
use crate::book::copy::{Copy, Shelf};

/// Keys as people choose them: a few that are busy, numbered ones, random ones, and the extremes.
fn key(random: &mut StdRng) -> Reference {
    match random.random_range(0..100) {
        0 => Reference([[0; 16], [u8::MAX; 16]][random.random_range(0..2)]),
        1..10 => Reference::from_text(&format!("FEE-{}", random.random_range(0..5))).unwrap(),
        10..50 => {
            Reference::from_text(&format!("INV-{}", random.random_range(0..200_000))).unwrap()
        }
        _ => Reference(random.random()),
    }
}

#[derive(Default)]
struct PlainMap(HashMap<Reference, Vec<BookEntry>>, u64);

impl PlainMap {
    fn next(&mut self, random: &mut StdRng, count: usize) -> Vec<BookEntry> {
        let add = |_| {
            self.1 += 1;
            let (key, is_paid) = (key(random), random.random_bool(0.7));
            let entry = BookEntry::new(key, Position(self.1), is_paid);
            let kept = self.0.entry(key).or_default();
            let paid_count = kept.iter().filter(|it| it.is_paid()).count();
            if kept.is_empty() || (is_paid && paid_count < MOST_PAID) {
                kept.push(entry);
            }
            entry
        };
        (0..count).map(add).collect()
    }

    fn check(&self, index: &Index, random: &mut StdRng) {
        for key in self.0.keys().copied().chain((0..2000).map(|_| key(random))) {
            assert_eq!(index.get(key).unwrap(), self.0.get(&key).cloned().unwrap_or_default());
        }
    }
}

fn shelf(folder: &Path) -> Shelf {
    Shelf { folder: folder.into(), first_head: Head([1; 20]) }
}

fn copy_of(entries: &Index) -> Copy {
    Copy { entries: entries.clone(), ..Copy::empty(Head([2; 20])) }
}

#[test]
fn the_index_answers_as_a_plain_map_through_merges_and_restarts() {
    for seed in 0..8 {
        let (folder, random) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(seed));
        let (shelf, mut index, mut map) =
            (shelf(folder.path()), Index::default(), PlainMap::default());
        for step in 0..60 {
            let sizes = [0, 1, 127, 128, 129, 2047, 2048, 2049, 9000, random.random_range(0..5000)];
            let count = sizes[random.random_range(0..sizes.len())];
            // Pages come newest first.
            for page in map.next(random, count).chunks(3000).rev() {
                index.add(&shelf.folder, page.into()).unwrap();
            }
            index.compact(&shelf.folder, None).unwrap();
            if random.random_bool(0.3) {
                shelf.save(&copy_of(&index)).unwrap();
                index = shelf.load().unwrap().entries;
            }
            if step % 20 == 19 {
                map.check(&index, random);
            }
        }
        shelf.save(&copy_of(&index)).unwrap();
        assert!(index.runs().len() < 16);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), index.runs().len() + 2);
    }
}

#[test]
fn a_run_that_ends_at_any_boundary_has_all_its_keys() {
    let folder = tempfile::tempdir().unwrap();
    for count in [1, 127, 128, 129, 2047, 2048, 2049, 4096, 8192, 8193_u128] {
        let key = |number: u128| Reference((u128::MAX - 2 * number).to_be_bytes());
        let entries =
            Vec::from_iter((0..count).map(|it| BookEntry::new(key(it), Position(7), true)));
        let mut index = Index::default();
        index.add(folder.path(), entries.clone()).unwrap();
        assert!(entries.iter().all(|&it| index.get(it.key().unwrap()).unwrap() == [it]));
        assert_eq!(index.get(key(count)).unwrap(), []);
    }
}

#[test]
fn a_key_whose_entries_cross_a_boundary_has_them_all() {
    let (folder, mut index) = (tempfile::tempdir().unwrap(), Index::default());
    let key = |number: u64| Reference(u128::from(number / 7).to_be_bytes());
    let entries = Vec::from_iter((0..7000).map(|it| BookEntry::new(key(it), Position(it), true)));
    index.add(folder.path(), entries.clone()).unwrap();
    assert!(entries.chunks(7).all(|it| index.get(it[0].key().unwrap()).unwrap() == it));
}

#[test]
fn an_opening_entry_is_no_key() {
    let (folder, mut index) = (tempfile::tempdir().unwrap(), Index::default());
    let opening = BookEntry::opening(Currency::USD, 0, Position(3));
    index.add(folder.path(), vec![opening]).unwrap();
    assert_eq!(index.get(Reference::from_text("USD").unwrap()).unwrap(), []);
}

#[test]
fn a_slow_merge_runs_beside_what_is_added_and_loses_nothing() {
    let (folder, random) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let (mut index, mut map, mut slow) = (Index::default(), PlainMap::default(), None);
    for _ in 0..FAN_IN {
        index.add(folder.path(), map.next(random, LARGEST_QUICK_MERGE * 2 / 5)).unwrap();
    }
    index.compact(folder.path(), Some(&mut slow)).unwrap();
    assert!(slow.is_some() && index.runs().len() == FAN_IN);
    let (before, size) = (index.clone(), map.0.len());
    let entry_count = map.0.values().map(Vec::len).sum::<usize>();
    while slow.is_some() {
        index.add(folder.path(), map.next(random, 100)).unwrap();
        index.compact(folder.path(), Some(&mut slow)).unwrap();
    }
    assert!(index.runs().iter().any(|it| it.len() == entry_count));
    map.check(&index, random);
    // A search that began earlier still has its runs.
    assert_eq!(map.0.keys().filter(|&&it| !before.get(it).unwrap().is_empty()).count(), size);
}

#[test]
fn a_folder_that_cannot_be_written_costs_only_memory() {
    let (file, random) = (tempfile::NamedTempFile::new().unwrap(), &mut StdRng::seed_from_u64(2));
    let (mut index, mut map) = (Index::default(), PlainMap::default());
    for _ in 0..10 {
        index.add(file.path(), map.next(random, 4000)).unwrap();
        index.compact(file.path(), None).unwrap();
    }
    map.check(&index, random);
}

#[test]
fn damage_anywhere_is_an_error_and_never_a_missing_key() {
    let (folder, random) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(3));
    let (shelf, mut index, mut map) = (shelf(folder.path()), Index::default(), PlainMap::default());
    for count in [300, 14_000] {
        index.add(&shelf.folder, map.next(random, count)).unwrap();
    }
    shelf.save(&copy_of(&index)).unwrap();
    let mut paths = Vec::from_iter(index.runs().iter().map(|it| it.path.clone().unwrap()));
    paths.push(folder.path().join("manifest"));
    for step in 0..150 {
        let path = &paths[step % 3];
        let sound = fs::read(path).unwrap();
        let (mut bytes, place) = (sound.clone(), random.random_range(0..sound.len()));
        match step / 3 % 5 {
            0 => bytes.truncate(place),
            1 => bytes[place..].fill(0),
            2 => bytes = fs::read(&paths[(step + 1) % 3]).unwrap(),
            _ => bytes[place] ^= 1 << random.random_range(0..8),
        }
        fs::write(path, &bytes).unwrap();
        if let Some(copy) = shelf.load().filter(|_| bytes != sound) {
            let found =
                Vec::from_iter(map.0.iter().map(|(&key, it)| copy.get(key).map(|got| got == *it)));
            assert!(found.iter().any(Result::is_err) && found.into_iter().flatten().all(|it| it));
        }
        fs::write(path, sound).unwrap();
    }
    assert!(
        Shelf { first_head: Head([3; 20]), ..shelf.clone() }.load().is_none()
            && shelf.load().is_some()
    );
}

#[test]
fn a_process_whose_runs_another_has_replaced_spoils_nothing() {
    let (folder, random) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(4));
    let (shelf, mut one, mut map) = (shelf(folder.path()), Index::default(), PlainMap::default());
    for _ in 1..FAN_IN {
        one.add(&shelf.folder, map.next(random, 20_000)).unwrap();
    }
    shelf.save(&copy_of(&one)).unwrap();
    let (mut other, latest) = (shelf.load().unwrap().entries, map.next(random, 20_000));
    one.add(&shelf.folder, latest.clone()).unwrap();
    one.compact(&shelf.folder, None).unwrap();
    shelf.save(&copy_of(&one)).unwrap();
    other.add(&shelf.folder, latest).unwrap();
    assert_eq!(shelf.save(&copy_of(&other)).unwrap_err().kind(), io::ErrorKind::NotFound);
    map.check(&other, random);
    map.check(&shelf.load().unwrap().entries, random);
}
