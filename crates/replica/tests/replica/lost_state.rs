//! W17: files of state that no member has.

use tidewater_history::{FileKind, Part, Replay};
use tidewater_protocol::{Height, ValidatorIndex};
use tidewater_storage::Disk;
use tidewater_validator::{Missing, Read};

use crate::coding::{self, Member};
use crate::history::{BLOCKS, History};
use crate::joining::checkpoint_at;
use crate::rig::Rig;

fn spoil_all_state(rig: &mut Rig) {
    rig.files("state-").iter().for_each(|it| rig.disk.tamper(it, |it| it[9] ^= 1).unwrap());
    assert!(!rig.stays());
}

/// After how many seconds it asks for a restart, if no peer has anything.
fn seconds_to_restart(rig: &mut Rig) -> Option<usize> {
    let nobody = Rig::at(rig.history, 0);
    (0..90).position(|_| rig.supply(&nobody) && rig.is_restartable)
}

fn get_whole_alone(mut rig: Rig) -> Rig {
    let (nobody, head) = (Rig::at(rig.history, 0), rig.reader().head());
    if seconds_to_restart(&mut rig).is_some() {
        rig = rig.after_power_loss_among_peers();
        rig.run_to(head.height.0);
    }
    rig.mend(&nobody);
    assert_eq!(rig.reader().head(), head);
    rig
}

/// With the blocks in the write log, and with most of them only in archived chunks.
#[test]
fn w17_a_changed_file_of_state_that_all_have_lost_keeps_nobody_from_being_whole() {
    let history = History::new();
    for mut rig in [Rig::at(&history, BLOCKS), Rig::aged(&history)] {
        spoil_all_state(&mut rig);
        get_whole_alone(rig).assert_stands_alone();
    }
}

#[test]
fn w17_a_file_of_state_is_made_again_however_long_the_replay() {
    let history = History::sparse(48);
    let mut rig = Rig::at(&history, 48);
    spoil_all_state(&mut rig);
    get_whole_alone(rig);
}

#[test]
fn w17_a_long_replay_takes_a_longer_turn_and_waits_for_a_quorum_of_the_others() {
    let history = History::sparse(48);
    let mut rig = Rig::at(&history, 48);
    rig.reader().set_link_keys(vec![history.network.genesis.validators[1].link_key]);
    spoil_all_state(&mut rig);
    let nobody = Rig::at(&history, 0);
    assert!((0..30).all(|_| rig.supply(&nobody) && !rig.is_restartable));
    rig.replica.keeper.set_voting_peers(2);
    assert_eq!(seconds_to_restart(&mut rig), None);
    rig.replica.keeper.set_voting_peers(3);
    assert!(seconds_to_restart(&mut rig).is_some());
}

/// As with coded history, no replay could begin at genesis.
#[test]
fn w17_a_file_of_state_is_made_again_from_the_archives_checkpoint() {
    let history = History::heavy();
    let mut rig = Rig::aged(&history);
    let (first, head) = (rig.chunk_name(0), rig.reader().head());
    rig.objects().objects.lock().retain(|name, _| !name.ends_with(&first));
    spoil_all_state(&mut rig);
    assert!(seconds_to_restart(&mut rig).is_some());
    let mut rig = rig.after_power_loss_among_peers();
    rig.run_to(head.height.0);
    assert_eq!(rig.reader().head(), head);
    let newest = rig.store.checkpoints().unwrap().pop().unwrap();
    for file in checkpoint_at(&rig, newest).manifest.files {
        rig.reader().history().read_state(file).unwrap();
    }
}

#[test]
fn w17_members_start_again_one_at_a_time() {
    let history = History::new();
    let turns = Vec::from_iter(history.network.genesis.validators.iter().map(|member| {
        let mut rig = Rig::at(&history, 30);
        rig.reader().set_link_keys(vec![member.link_key]);
        spoil_all_state(&mut rig);
        seconds_to_restart(&mut rig).unwrap()
    }));
    assert!(turns[0] >= 9 && turns.is_sorted_by(|one, next| one + 10 <= *next), "{turns:?}");
}

#[test]
fn w17_no_restart_gives_up_a_state_that_could_not_be_reached_again() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    spoil_all_state(&mut rig);
    rig.objects().faults.lock().is_unreachable = true;
    assert_eq!(seconds_to_restart(&mut rig), None);

    // No review has seen this damage.
    let mut rig = Rig::at(&history, 30);
    spoil_all_state(&mut rig);
    for name in rig
        .disk
        .list()
        .unwrap()
        .iter()
        .filter(|it| it.starts_with("chunk-") || it.starts_with("segment-"))
    {
        rig.disk.tamper(name, |bytes| bytes.fill(0)).unwrap();
    }
    assert!((0..90).all(|_| {
        rig.tend();
        rig.supply_parts(&[]);
        !rig.is_restartable
    }));
}

#[test]
fn w10_a_peers_request_for_a_damaged_file_of_state_sets_off_its_repair() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    let file = checkpoint_at(&rig, Height(119)).manifest.files.pop().unwrap();
    let is_whole_after = |rig: &mut Rig, offset| {
        let part = Part { file, offset, size_bytes: 4_096 };
        rig.reader().read(Read::Part { peer: ValidatorIndex(1), part });
        rig.is_whole()
    };
    assert!(is_whole_after(&mut rig, 0) && is_whole_after(&mut rig, file.size_bytes));
    rig.disk.tamper(&file.name(), |bytes| bytes[9] ^= 1).unwrap();
    assert!(!is_whole_after(&mut rig, 0));
}

fn start_without_any_state(rig: Rig) -> Rig {
    rig.files("state-").iter().for_each(|it| rig.disk.tamper(it, |it| it.fill(0)).unwrap());
    rig.objects().objects.lock().retain(|name, _| !name.contains("/state/"));
    rig.after_power_loss(0)
}

#[test]
fn w19_a_member_that_is_back_at_genesis_asks_for_pieces_at_once() {
    let history = coding::history();
    let mut rig = Member::of(start_without_any_state(Member::coded(&history, 0).rig), 0).rig;
    let is_chunk =
        |it: &Missing| matches!(it, Missing::Part(it) if it.file.kind == FileKind::Chunk);
    assert!((0..10).any(|_| {
        rig.tend();
        rig.supply_parts(&[]);
        rig.asked.iter().any(is_chunk)
    }));
    assert!(!rig.reader().history().gatherer().take_requests(rig.now).is_empty());
}

/// No system can do with less: state without a copy follows only from all blocks.
#[test]
fn a_start_without_any_state_reads_history_about_once() {
    let history = History::new();
    let [short, long] = [BLOCKS / 4, BLOCKS].map(|height| {
        let mut rig = Rig::archiving(&history, Default::default());
        rig.run_sealed_to(height);
        let before = rig.objects().requests.lock().gets;
        let rig = start_without_any_state(rig);
        assert_eq!(rig.reader().head().height, rig.cuts().last().unwrap().last_height);
        rig.objects().requests.lock().gets - before
    });
    assert!(long < 8 * short, "{short} and {long} reads");
}

#[test]
fn a_replay_says_how_far_it_has_come_and_where_it_has_stopped() {
    let history = History::new();
    let rig = start_without_any_state(Rig::aged(&history));
    assert_eq!(rig.reader().history().replay(), None);

    let (rig, cuts) = (Rig::aged(&history), rig.cuts());
    crate::archives::harm(&rig, &rig.chunk_name(3), true);
    let (block, last) = (cuts[3].first_height, cuts.last().unwrap().last_height);
    assert_eq!(
        start_without_any_state(rig).reader().history().replay(),
        Some(Replay { block, last })
    );
}
