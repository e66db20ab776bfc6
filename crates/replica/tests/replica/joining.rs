//! E14: starting from a peer's snapshot, and filling in what lies behind it.

use tidewater_protocol::{Height, Position};
use tidewater_replica::ReadError;
use tidewater_validator::{HistoryReply, HistoryRequest, Missing, SnapshotWrite, Write};

use crate::history::{BLOCKS, History};
use crate::rig::Rig;

/// The steps that write the peer's oldest snapshot.
pub fn snapshot_of(peer: &Rig) -> (Height, Vec<Write>) {
    let height = peer.store.snapshots().unwrap()[0];
    (height, snapshot_at(peer, height))
}

/// The steps that write one of the peer's snapshots.
pub fn snapshot_at(peer: &Rig, height: Height) -> Vec<Write> {
    let Some(HistoryReply::Description(end)) = peer.ask(HistoryRequest::Description(height)) else {
        panic!("the peer has it")
    };
    let piece = |index| match peer.ask(HistoryRequest::Piece(height, index)) {
        Some(HistoryReply::Piece(height, index, bytes)) => {
            SnapshotWrite::Piece(height, index, bytes)
        }
        other => panic!("unexpected {other:?}"),
    };
    let pieces = (0..end.manifest.pieces.len() as u32).map(piece);
    pieces.chain([SnapshotWrite::End(end)]).map(Write::Snapshot).collect()
}

fn joined_from<'a>(peer: &Rig<'a>, own_height: u64) -> Rig<'a> {
    join(Rig::at(peer.history, own_height), peer)
}

pub fn join<'a>(mut rig: Rig<'a>, peer: &Rig<'a>) -> Rig<'a> {
    let (height, steps) = snapshot_of(peer);
    assert!(rig.write(steps));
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
    assert_eq!(rig.ask(HistoryRequest::Offers), peer.ask(HistoryRequest::Offers));

    assert_eq!(rig.reader().log(Position(0), 1), Err(ReadError::Behind));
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
fn only_the_first_start_from_a_peers_snapshot_counts_as_a_join() {
    let history = History::new();
    let (height, steps) = snapshot_of(&Rig::at(&history, BLOCKS));
    let mut rig = Rig::at(&history, 0);
    assert!(rig.write(steps));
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
        Missing::Commit(height) => *height > Height(33),
        Missing::Signatures(results) => results.height > Height(33),
    }));
}

#[test]
fn a_snapshot_with_a_step_missing_or_that_we_have_overtaken_is_refused() {
    let history = History::new();
    let (height, steps) = snapshot_of(&Rig::at(&history, BLOCKS));
    let mut rig = Rig::at(&history, 0);
    assert!(!rig.write(steps[1..].to_vec()));
    assert_eq!(rig.store.snapshots().unwrap(), []);

    assert!(rig.write(steps[..1].to_vec()));
    rig.run_to(height.0);
    assert!(!rig.write(steps[1..].to_vec()) && !rig.write(steps));
    assert_eq!(rig.after_power_loss(0).replica.restored.executed_height, height);
}

#[test]
fn a_snapshot_is_kept_while_a_peer_asks_for_it_and_there_is_room() {
    let history = History::new();
    for (is_renewed, is_disk_short, is_kept) in
        [(true, false, true), (false, false, false), (true, true, false)]
    {
        let mut rig = Rig::at(&history, 30);
        let height = rig.store.snapshots().unwrap()[0];
        let piece = rig.ask(HistoryRequest::Piece(height, 0)).unwrap();
        for reached in (40..=BLOCKS).step_by(10) {
            rig.run_to(reached);
            if is_renewed {
                rig.ask(HistoryRequest::Hold(height));
            }
        }
        rig.disk.set_capacity(is_disk_short.then(|| rig.disk.used_bytes()));
        rig.keep();
        assert!(!rig.store.snapshots().unwrap().contains(&height));
        assert_eq!(rig.ask(HistoryRequest::Piece(height, 0)), is_kept.then_some(piece));
    }
}
