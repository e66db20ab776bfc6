//! The voting log keeps what is needed, and little more.

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::Height;

use crate::fixtures::*;

#[test]
fn pruning_keeps_every_entry_that_is_still_needed() {
    let disk = MemoryDisk::new(0);
    let (mut votes, _) = open(&disk).open_voting_log().unwrap();
    for height in 1..=200 {
        votes.append(vec![vote(height)]).unwrap();
        votes.prune(Height(height) - 10).unwrap();
    }
    let (_, history) = open(&disk).open_voting_log().unwrap();
    assert!(history.entries.ends_with(&(191..=200).map(vote).collect::<Vec<_>>()));
    assert!(history.entries.len() < 20);
}

#[test]
fn the_newest_entry_outlives_its_height_and_an_empty_file_after_it() {
    let disk = MemoryDisk::new(0);
    let (mut votes, _) = open(&disk).open_voting_log().unwrap();
    votes.append(vec![vote(1)]).unwrap();

    let (mut votes, _) = open(&disk).open_voting_log().unwrap();
    disk.set_capacity(Some(0));
    votes.append(vec![vote(2)]).unwrap_err();
    assert_eq!(files(&disk, "votes-").len(), 2);
    votes.prune(Height(100)).unwrap();

    assert_eq!(open(&disk).open_voting_log().unwrap().1.entries, [vote(1)]);
}

#[test]
fn damage_is_counted_and_later_entries_are_kept() {
    let disk = MemoryDisk::new(0);
    let (mut votes, _) = open(&disk).open_voting_log().unwrap();
    (1..=3).for_each(|height| votes.append(vec![vote(height)]).unwrap());
    flip(&disk, "votes-0000000000", 100);

    let (_, history) = open(&disk).open_voting_log().unwrap();
    assert_eq!((history.entries, history.damaged), (vec![vote(2), vote(3)], 1));
}
