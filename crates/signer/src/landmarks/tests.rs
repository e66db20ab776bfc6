use std::sync::Arc;

use tidewater_protocol::{
    Block, BlockDigest, BlockHeader, CommitVote, Height, Round, Timestamp, ValidatorIndex,
};
use tidewater_testkit::TestNetwork;

use super::*;

fn commit_of(keys: &TestNetwork, round: u64) -> Commit {
    let header = BlockHeader {
        round: Round(round),
        height: Height(round),
        parent: BlockDigest([0; 32]),
        timestamp: Timestamp(round),
        date: None,
        proposer: ValidatorIndex(0),
        successor: None,
        draw: round,
    };
    let block = Arc::new(Block::new(header, Vec::new()));
    Commit { proof: keys.certify(CommitVote(block.reference())).into_inner(), blocks: vec![block] }
}

fn rounds_in(folder: &Path, network: NetworkId, epoch: u32, first: u64) -> Vec<u64> {
    let page = LandmarkFolder::of(folder).page(network, Epoch(epoch), first).unwrap();
    page.iter().map(|(.., it)| it.tip().round.0).collect()
}

#[test]
fn s15_commits_are_told_by_network_and_epoch_and_damage_costs_only_one() {
    let (folder, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(1));
    let (network, other) = (keys.committee.network(), TestNetwork::new(2).committee.network());
    let kept = LandmarkFolder::of(folder.path());
    assert!(rounds_in(folder.path(), network, 0, 0).is_empty());
    for (round, network, epoch) in
        [(1, network, 0), (2, other, 1), (3, network, 1), (4, network, 2)]
    {
        kept.keep(&(network, Epoch(epoch), commit_of(&keys, round))).unwrap();
    }
    assert_eq!(rounds_in(folder.path(), network, 1, 0), [3, 4]);
    assert_eq!(rounds_in(folder.path(), network, 0, 3), [4]);
    let sound = fs::read(kept.path_of(2)).unwrap();
    for place in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[place] ^= 1;
        for bytes in [&flipped[..], &sound[..place]] {
            fs::write(kept.path_of(2), bytes).unwrap();
            assert_eq!(rounds_in(folder.path(), network, 0, 0), [1, 4]);
        }
    }
}

#[test]
fn s15_only_the_oldest_commits_go_and_only_beyond_a_limit() {
    let (folder, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(1));
    let (kept, record) = (
        LandmarkFolder::of(folder.path()),
        (keys.committee.network(), Epoch(0), commit_of(&keys, 1)),
    );
    kept.keep(&record).unwrap();
    (1..MOST_COMMITS as u64).for_each(|it| fs::write(kept.path_of(it), []).unwrap());
    kept.keep(&record).unwrap();
    let numbers = || Vec::from_iter(kept.list().unwrap().into_iter().map(|(number, _)| number));
    assert_eq!(numbers(), Vec::from_iter(1..=MOST_COMMITS as u64));
    File::create(kept.path_of(4_000)).unwrap().set_len(MOST_COMMIT_BYTES).unwrap();
    kept.keep(&record).unwrap();
    assert_eq!(numbers(), Vec::from_iter(4_001..=MOST_COMMITS as u64 + 1));
}

#[test]
#[cfg(target_os = "linux")]
fn s15_a_commit_that_cannot_be_written_leaves_no_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("0");
    std::os::unix::fs::symlink("/dev/full", &path).unwrap();
    assert_eq!(write_whole(&path, &[1]).unwrap_err().kind(), StorageFull);
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[test]
fn s15_a_full_disk_takes_commits_until_the_reserve_is_used_up() {
    let (folder, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(1));
    let (kept, size_bytes) = (LandmarkFolder::of(folder.path()), (640 << 10) - 1);
    for _ in 0..2 {
        kept.keep(&(keys.committee.network(), Epoch(0), commit_of(&keys, 1))).unwrap();
        let reserved = || folder.path().join(RESERVE_FILE).metadata().unwrap().len();
        let fits = |count: &u64| {
            let has_room = || reserved() + count * size_bytes <= RESERVE_BYTES;
            let write = || has_room().then_some(()).ok_or(StorageFull.into());
            kept.with_room_for(size_bytes, write).is_ok()
        };
        assert_eq!((1..10).take_while(fits).count(), 6);
    }
}
