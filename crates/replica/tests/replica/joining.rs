//! E14: starting from a peer's checkpoint, and filling in what lies behind it.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{Height, Position};
use tidewater_replica::{ReadError, Reader};
use tidewater_storage::Disk;
use tidewater_testkit::TestNetwork;
use tidewater_validator::{Description, HistoryReply, HistoryRequest, Missing, Write};

use crate::history::{BLOCKS, History};
use crate::rig::Rig;
use crate::taking_up::archive_files;

/// The peer's checkpoint before its newest.
pub fn checkpoint_of(peer: &Rig) -> (Height, Box<Description>) {
    let height = peer.older_checkpoint();
    (height, checkpoint_at(peer, height))
}

pub fn checkpoint_at(peer: &Rig, height: Height) -> Box<Description> {
    let Some(HistoryReply::Description(it)) = peer.ask(HistoryRequest::Description(height)) else {
        panic!("the peer has it")
    };
    it
}

fn joined_from<'a>(peer: &Rig<'a>, own_height: u64) -> Rig<'a> {
    join(Rig::at(peer.history, own_height), peer)
}

pub fn join<'a>(mut rig: Rig<'a>, peer: &Rig<'a>) -> Rig<'a> {
    let (height, description) = checkpoint_of(peer);
    rig.fetch(description, peer);
    let mut rig = rig.after_power_loss(0);
    assert_eq!(rig.replica.restored.executed_height, height);
    rig.run_to(BLOCKS);
    rig
}

#[test]
fn a_joiner_executes_at_once_and_says_nothing_false_while_it_fills_in() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    let mut rig = joined_from(&peer, 0);
    assert_eq!(rig.reader().head(), peer.reader().head());
    assert_eq!(checkpoint_of(&rig), checkpoint_of(&peer));

    assert_eq!(rig.reader().log(Position(0), 1, Reader::proven), Err(ReadError::Behind));
    for unknown in [&history.logged[0], &history.late[0]] {
        assert_eq!(rig.reader().transfer(unknown.id()), Err(ReadError::Behind));
    }
    let mut rounds = 0;
    while !rig.answers_like(&peer) {
        rig.supply(&peer);
        rounds += 1;
        assert!(rounds < 20);
    }
    assert!(rounds > 0, "it was asked while it lacked history");
}

#[test]
fn only_the_first_start_from_a_peers_checkpoint_counts_as_a_join() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    let (height, description) = checkpoint_of(&peer);
    let mut rig = Rig::at(&history, 0);
    rig.fetch(description, &peer);
    let mut rig = rig.after_power_loss(0);
    assert!(rig.replica.restored.has_just_joined);

    rig.run_to(height.0 + 3);
    let restored = rig.after_power_loss(0).replica.restored;
    assert_eq!((restored.executed_height, restored.has_just_joined), (height, false));
}

#[test]
fn filling_in_needs_no_reader_and_survives_a_power_loss_at_any_stage() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    for rounds in 0..9 {
        let mut rig = joined_from(&peer, 0);
        (0..rounds).for_each(|_| _ = rig.supply(&peer));
        rig = rig.after_power_loss(rounds);
        rig.run_to(BLOCKS);
        assert!((0..20).any(|_| !rig.supply(&peer)));
        rig.assert_has_cuts_of(&peer);
    }
}

#[test]
fn a_validator_that_was_long_away_fetches_only_what_it_missed() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    let mut rig = joined_from(&peer, 33);
    assert!((0..20).any(|_| !rig.supply(&peer)));
    assert!(
        (0..3).any(|_| rig.answers_like(&peer) || !rig.supply(&peer)) && rig.answers_like(&peer)
    );

    let away_since = history.block(Height(33)).timestamp();
    assert!(rig.asked.iter().all(|missing| match missing {
        Missing::Batch(header) => header.not_before > away_since,
        Missing::Part(part) => rig.cuts()[part.file.number.0 as usize].last_height > Height(33),
        Missing::Slices(..) => false,
        Missing::Commit(height) => *height > Height(33),
        Missing::Signatures(results) => results.height > Height(33),
    }));
}

#[test]
fn a_checkpoint_with_a_file_missing_or_that_we_have_overtaken_is_not_taken() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, 0));
    let (height, description) = checkpoint_of(&peer);
    peer.disk.remove(&description.manifest.files.last().unwrap().name()).unwrap();
    rig.write([Write::Join(Some(description))]);
    (0..60).for_each(|_| _ = rig.supply(&peer));
    assert!(rig.store.checkpoints().unwrap().is_empty() && !rig.is_restartable);

    rig.run_to(height.0);
    rig.mend(&peer);
    assert!(!rig.is_restartable);
    assert_eq!(rig.after_power_loss(0).replica.restored.executed_height, height);
}

/// The peer keeps nothing for the joiner, and withholds one file of each checkpoint but the last.
#[test]
fn e14_a_join_outlasts_turns_of_the_slices_and_fetches_no_file_twice() {
    let history = History::new();
    let (mut peer, mut rig) = (Rig::at(&history, 42), Rig::at(&history, 0));
    let first = checkpoint_of(&peer).1.manifest.files;
    let mut withheld = Vec::new();
    for height in (49..=BLOCKS).step_by(7) {
        let (_, description) = checkpoint_of(&peer);
        let root = withheld.push_mut(*description.manifest.files.last().unwrap());
        peer.disk.remove(&root.name()).unwrap();
        rig.write([Write::Join(Some(description))]);
        rig.tend();
        peer.run_to(height);
        rig.supply_parts(&[&peer]);
    }
    let (height, description) = checkpoint_of(&peer);
    assert!(first.iter().filter(|it| description.manifest.files.contains(it)).count() <= 3);
    assert!(!rig.is_restartable);
    rig.fetch(description, &peer);
    rig.keep();
    assert!(rig.files("state-").len() <= peer.files("state-").len() + 4, "old files have gone");
    rig.asked.retain(|it| !matches!(it, Missing::Part(it) if withheld.contains(&it.file)));
    assert!(rig.asked.iter().all(|part| rig.asked.iter().filter(|it| *it == part).count() == 1));

    let mut rig = rig.after_power_loss(0);
    assert_eq!(rig.replica.restored.executed_height, height);
    rig.run_to(BLOCKS);
    assert_eq!(rig.cuts(), peer.cuts());
}

/// Each checkpoint is named before the last part of the one before it has been written.
#[test]
fn e14_a_join_ends_although_each_checkpoint_takes_longer_to_fetch_than_to_make() {
    let history = History::new();
    let (mut peer, mut rig) = (Rig::at(&history, 42), Rig::at(&history, 0));
    let joined_at = (42..=BLOCKS).step_by(7).find(|&height| {
        peer.run_to(height);
        rig.write([Write::Join(Some(checkpoint_at(&peer, Height(height))))]);
        rig.tend();
        rig.supply_parts(&[&peer]);
        rig.is_restartable
    });
    assert_eq!(joined_at, Some(49));
    let mut rig = rig.after_power_loss(0);
    assert_eq!(rig.replica.restored.executed_height, Height(42));
    rig.run_to(49);
    assert_eq!(rig.cuts(), peer.cuts());
}

/// The peer makes three checkpoints in the time of each round of answers.
#[test]
fn e14_a_join_ends_although_its_peer_is_three_times_as_fast() {
    let history = History::new();
    let joins = |blocks_per_round| {
        let (mut peer, mut rig) = (Rig::at(&history, 21), Rig::at(&history, 0));
        (1..BLOCKS / 21).any(|round| {
            rig.write([Write::Join(Some(checkpoint_of(&peer).1))]);
            rig.tend();
            peer.run_to(21 + round * blocks_per_round);
            peer.keep();
            rig.supply_parts(&[&peer]);
            rig.is_restartable
        })
    };
    assert!(joins(0), "so many rounds are enough while the peer stands still");
    assert!(joins(21), "the join has not ended");
}

/// A liar can ask without end, and must not make a peer keep a second copy of the state.
#[test]
fn e14_a_peer_keeps_checkpoints_for_a_minute_while_state_is_fetched_and_never_longer() {
    let history = History::of(TestNetwork::with_cuts(4, 200)).made_heavy();
    let mut peer = Rig::at(&history, 30);
    let kept_s = |peer: &Rig| {
        let heights = peer.store.checkpoints().unwrap();
        let time = |height: Option<&Height>| history.block(*height.unwrap()).timestamp();
        time(heights.last()).since(time(heights.first())).as_secs()
    };
    let usual_s = kept_s(&peer);
    for height in 31..=80 {
        checkpoint_of(&peer);
        peer.run_to(height);
    }
    assert!((usual_s + 1..60).contains(&kept_s(&peer)), "{} s, not {usual_s}", kept_s(&peer));
    peer.run_to(BLOCKS);
    assert!(kept_s(&peer) <= usual_s);
}

#[test]
fn e14_a_join_that_comes_no_closer_says_so_and_ends_once_its_peer_slows_down() {
    let history = History::new();
    let (mut peer, mut rig) = (Rig::at(&history, 21), Rig::at(&history, 0));
    let said = [42, 63, 84, 105].map(|height| {
        rig.write([Write::Join(Some(checkpoint_of(&peer).1))]);
        rig.now += Duration::from_secs(35);
        rig.tend();
        peer.run_to(height);
        rig.supply_parts(&[]);
        rig.reader().is_join_outpaced()
    });
    assert_eq!(said, [false, false, true, true]);
    rig.fetch(checkpoint_of(&peer).1, &peer);
    assert!(!rig.reader().is_join_outpaced());
}

/// The older of two targets is completed, and the newer is named again before the restart.
#[test]
fn e14_a_target_that_follows_a_finished_one_is_not_saved_without_its_files() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, 49), Rig::at(&history, 0));
    let [older, newer] = [42, 49].map(|height| checkpoint_at(&peer, Height(height)));
    let withheld = *newer.manifest.files.last().unwrap();
    peer.disk.remove(&withheld.name()).unwrap();
    for description in [&older, &newer] {
        rig.write([Write::Join(Some(description.clone()))]);
        rig.repairer.step(rig.now).unwrap();
    }
    assert!((0..1_000).any(|_| {
        rig.supply_parts(&[&peer]);
        rig.repairer.step(rig.now).unwrap();
        !rig.store.checkpoints().unwrap().is_empty()
    }));

    rig.write([Write::Join(Some(newer))]);
    rig.repairer.step(rig.now).unwrap();
    assert_eq!(rig.store.checkpoints().unwrap(), [Height(42)]);
}

/// Each call could hold the join up for half a minute.
#[test]
fn e14_a_join_that_peers_supply_never_waits_for_the_archive() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::archiving(&history, Arc::default()));
    rig.run_sealed_to(50);
    (rig.archiver, *rig.objects().requests.lock()) = Default::default();
    rig.reader().want_review(1);
    let (height, description) = checkpoint_of(&peer);
    rig.write([Write::Join(Some(description))]);
    assert!((0..1_000).any(|_| {
        assert_eq!(*rig.objects().requests.lock(), Default::default());
        rig.repairer.step(rig.now).unwrap();
        rig.supply_parts(&[&peer]);
        rig.is_restartable
    }));
    assert_eq!(rig.after_power_loss(0).reader().head().height, height);
}

#[test]
fn w10_a_file_of_state_that_no_peer_supplies_comes_from_the_archive() {
    let history = History::new();
    let (peer, mut rig) = (Rig::aged(&history), Rig::archiving(&history, Arc::default()));
    let (height, description) = checkpoint_of(&peer);
    archive_files(&peer, &description);
    *rig.objects().objects.lock() = peer.objects().objects.lock().clone();
    rig.fetch(description, &Rig::at(&history, 0));
    assert_eq!(rig.store.checkpoints().unwrap(), [height]);
}

#[test]
fn e14_a_join_resumes_after_a_power_loss_or_a_full_disk_at_any_write() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    let (height, description) = checkpoint_of(&peer);
    for is_disk_full in [false, true] {
        let finished_at = (0..400).find(|&point| {
            let mut rig = Rig::at(&history, 10);
            let capacity = rig.disk.used_bytes() + rig.store.options().reserve_bytes / 2;
            rig.disk.set_capacity(is_disk_full.then_some(capacity + point * 4_096));
            rig.disk.fail_after((!is_disk_full).then_some(point));
            rig.write([Write::Join(Some(description.clone()))]);
            for second in 0..9 {
                while let Ok(true) = rig.repairer.step(Duration::from_secs(second)) {}
                rig.supply_parts(&[&peer]);
            }
            let is_finished = rig.is_restartable;
            rig.disk.set_capacity(None);
            let mut rig = rig.after_power_loss(point);
            if rig.reader().head().height < height {
                assert!(!is_finished && rig.reader().head().height == Height(7));
                let held = rig.files("state-");
                rig.fetch(description.clone(), &peer);
                let is_new = |it: &Missing| !matches!(it, Missing::Part(it) if held.contains(&it.file.name()));
                assert!(rig.asked.iter().all(is_new));
                rig = rig.after_power_loss(point);
            }
            assert_eq!(rig.reader().head().height, height);
            is_finished
        });
        assert!(finished_at >= Some(10));
    }
}

#[test]
fn e14_a_long_replay_gives_way_to_a_join_and_is_made_only_if_none_comes() {
    let history = History::new();
    let peer = Rig::aged(&history);
    for has_peers in [true, false] {
        let rig = Rig::aged(&history);
        rig.store
            .checkpoints()
            .unwrap()
            .iter()
            .for_each(|&it| rig.store.remove_checkpoint(it).unwrap());
        let mut rig = rig.after_power_loss_among_peers();
        assert_eq!(rig.reader().head().height, Height(0));
        (0..15).for_each(|_| _ = rig.supply(&peer));
        assert!(!rig.is_restartable);
        if has_peers {
            rig.fetch(checkpoint_at(&peer, Height(119)), &peer);
            rig.objects().faults.lock().is_unreachable = true;
        } else {
            (0..10).for_each(|_| _ = rig.supply(&peer));
        }
        assert!(rig.is_restartable);
        assert_eq!(rig.after_power_loss_among_peers().reader().head().height, Height(119));
    }
}
