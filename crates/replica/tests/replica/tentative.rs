//! Blocks that are executed ahead of their commit (C6).

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{Block, BlockResults, Epoch, Governance, Height};
use tidewater_replica::Lookup;
use tidewater_testkit::START;
use tidewater_validator::{Assignment, Execution, Write};

use crate::history::{BLOCKS, History};
use crate::rig::Rig;

fn assign(rig: &mut Rig, assignment: Assignment) -> Execution {
    let prepared = rig.reader().prepare(assignment);
    rig.replica.executor.execute(prepared).unwrap().expect("it is the next block")
}

fn execute_tentatively(rig: &mut Rig, block: Arc<Block>) -> Option<BlockResults> {
    match assign(rig, Assignment::Tentative(block)) {
        Execution::Tentative(results) => results,
        other => panic!("unexpected {other:?}"),
    }
}

#[test]
fn readers_see_a_block_only_once_it_is_confirmed() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, 1), Rig::at(&history, 0));
    rig.store_block(Height(1));
    let results = execute_tentatively(&mut rig, history.block(Height(1)));
    assert_eq!(results, Some(peer.reader().head()));
    assert_eq!(rig.reader().head().height, Height(0));
    assert_eq!(rig.reader().transfer(history.logged[0].id()), Ok(Lookup::Pending));
    assert!(rig.whole_log().is_empty());

    assign(&mut rig, Assignment::Confirm(history.block(Height(1))));
    assert_eq!(rig.reader().head(), peer.reader().head());
}

#[test]
fn a_block_whose_parent_or_batch_is_not_at_hand_is_left_for_later() {
    let history = History::new();
    let mut rig = Rig::at(&history, 0);
    rig.store_block(Height(2));
    assert_eq!(execute_tentatively(&mut rig, history.block(Height(1))), None);
    assert_eq!(execute_tentatively(&mut rig, history.block(Height(2))), None);
}

#[test]
fn abandoned_blocks_leave_no_trace_even_in_checkpoints() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, 0));
    for height in (1..=BLOCKS).map(Height) {
        let (block, later) = (history.block(height), Height(BLOCKS).min(height.next()));
        rig.store_block(height);
        // A rival with other transfers and a later time. It stays on top of some final blocks.
        let batches = history.batches_of(&history.block(later));
        rig.write(batches.iter().cloned().map(Write::Batch));
        let time = block.timestamp() + Duration::from_secs(3);
        assert!(execute_tentatively(&mut rig, block.clone()).is_some());
        assert!(
            execute_tentatively(&mut rig, history.network.block(block.reference(), time, &batches))
                .is_some()
        );
        rig.execute_and_certify(height);
        rig.keep();
    }
    assert_eq!(rig.whole_log(), peer.whole_log());
    assert!(rig.answers_like(&peer));
    rig.assert_has_cuts_of(&peer);

    let mut rig = rig.after_power_loss(1);
    assert!(rig.reader().head().height > Height(0), "it starts from a checkpoint");
    rig.run_to(BLOCKS);
    assert!(rig.answers_like(&peer));
}

#[test]
fn the_committed_block_replaces_a_rival_that_was_executed_in_its_place() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, 2), Rig::at(&history, 1));
    assert!(rig.store_block(Height(2)) && rig.store_block(Height(3)));
    let (parent, third) = (history.block(Height(1)).reference(), history.block(Height(3)));
    let rival = history.network.block(parent, third.timestamp(), &history.batches_of(&third));
    assert!(execute_tentatively(&mut rig, rival).is_some());
    assign(&mut rig, Assignment::Confirm(history.block(Height(2))));
    assert_eq!(rig.reader().head(), peer.reader().head());
}

/// A history whose first block changes a member's keys, and so ends the epoch.
fn history_with_a_handover() -> History {
    let mut history = History::new();
    let (network, deadline) = (&history.network, START + Duration::from_secs(30));
    let mut governance = Governance::new(&network.committee);
    let entry = network.change_keys(&governance, network.applicant(1, 1));
    governance.apply(network.wallet(0), &entry, START).unwrap();
    let mut transfers = vec![network.submission(entry, deadline)];
    transfers.extend(network.declarations(&governance, deadline));

    let batch = network.batch(0, START, &transfers);
    let last = network.block(network.committee.root(), START, std::slice::from_ref(&batch));
    history.blocks = vec![last.clone(), network.block(last.reference(), deadline, &[])];
    history.batches.insert(batch.digest(), batch);
    history
}

#[test]
fn h1_nothing_is_executed_on_top_of_an_epochs_last_block_until_the_next_epoch_is_entered() {
    let history = history_with_a_handover();
    let (mut rig, [last, next]) = (Rig::at(&history, 0), [1, 2].map(Height));
    rig.store_block(last);
    assert!(execute_tentatively(&mut rig, history.block(last)).is_some());
    assert_eq!(execute_tentatively(&mut rig, history.block(next)), None);
    let handover = rig.execute_and_certify(last).handover.unwrap();
    assert!(rig.execute(next).is_none());

    let certified = history.network.certify(*handover).into_inner();
    assert!(rig.write([Write::Handovers(vec![certified.into()])]));
    let restored = rig.replica.executor.enter_epoch(Default::default()).unwrap();
    assert_eq!((restored.executed_height, restored.just_executed.len()), (last, 1));
    assert_eq!(restored.last_blocks, [(last, history.block(last).digest())]);
    assert!(restored.handover.is_some());
    assert_eq!(rig.replica.executor.epoch(), Epoch(1));
    assert!(matches!(rig.execute(next), Some(Execution::Done(_))));
}

#[test]
#[should_panic(expected = "diverged")]
fn h1_a_replica_that_gets_another_handover_than_a_quorum_did_stops() {
    let history = history_with_a_handover();
    let mut peer = Rig::at(&history, 0);
    peer.store_block(Height(1));
    let mut handover = *peer.execute_and_certify(Height(1)).handover.unwrap();
    handover.configuration.validators[0].region = "elsewhere".into();

    let mut rig = Rig::at(&history, 0);
    rig.store_block(Height(1));
    rig.write([Write::Handovers(vec![history.network.certify(handover).into_inner().into()])]);
    rig.execute(Height(1));
}
