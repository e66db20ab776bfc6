//! Blocks that are executed ahead of their commit (C6).

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{Block, BlockResults, Height};
use tidewater_replica::Lookup;
use tidewater_validator::{Assignment, Execution, Write};

use crate::history::{BLOCKS, History};
use crate::rig::Rig;

fn assign(rig: &mut Rig, assignment: Assignment) -> Execution {
    let prepared = rig.reader().prepare(assignment);
    rig.replica.executor.execute(prepared).unwrap().expect("it is the next block")
}

fn speculate(rig: &mut Rig, block: Arc<Block>) -> Option<BlockResults> {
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
    let results = speculate(&mut rig, history.block(Height(1)));
    assert_eq!(results, Some(peer.reader().head()));
    assert_eq!(rig.reader().head().height, Height(0));
    assert_eq!(rig.reader().transfer(history.logged[0].id()), Ok(Lookup::Pending));
    assert!(rig.whole_log().is_empty());
    assert_eq!(rig.store.execution(Height(1)).unwrap(), None);

    assign(&mut rig, Assignment::Confirm(history.block(Height(1))));
    assert_eq!(rig.reader().head(), peer.reader().head());
}

#[test]
fn a_block_whose_parent_or_batch_is_not_at_hand_is_left_for_later() {
    let history = History::new();
    let mut rig = Rig::at(&history, 0);
    rig.store_block(Height(2));
    assert_eq!(speculate(&mut rig, history.block(Height(1))), None);
    assert_eq!(speculate(&mut rig, history.block(Height(2))), None);
}

#[test]
fn abandoned_blocks_leave_no_trace_even_in_snapshots() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, 0));
    for height in (1..=BLOCKS).map(Height) {
        let (block, later) = (history.block(height), Height(BLOCKS).min(height.next()));
        rig.store_block(height);
        // A rival with other transfers and a later time. It stays on top of some final blocks.
        let batches = history.batches_of(&history.block(later));
        rig.write(batches.iter().cloned().map(Write::Batch));
        let time = block.timestamp() + Duration::from_secs(3);
        assert!(speculate(&mut rig, block.clone()).is_some());
        assert!(
            speculate(&mut rig, history.network.block(block.reference(), time, &batches)).is_some()
        );
        rig.execute_and_certify(height);
        rig.keep();
    }
    assert_eq!(rig.whole_log(), peer.whole_log());
    assert!(rig.answers_like(&peer));

    let mut rig = rig.after_power_loss(1);
    assert!(rig.reader().head().height > Height(0), "it starts from a snapshot");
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
    assert!(speculate(&mut rig, rival).is_some());
    assign(&mut rig, Assignment::Confirm(history.block(Height(2))));
    assert_eq!(rig.reader().head(), peer.reader().head());
}
