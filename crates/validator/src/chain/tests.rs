use tidewater_protocol::Batch;
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;

/// A chain with three commits of one block each, and each block's one batch.
fn three_commits() -> (Chain, Vec<Batch>) {
    let network = TestNetwork::new(4);
    let (mut chain, mut parent) = (Chain::new(&Restored::default()), network.committee.root());
    let batches: Vec<_> =
        (1..=3).map(|n| network.batch(0, START, &[network.transfer(0, 1, n)])).collect();
    for batch in batches.chunks(1) {
        let block = network.block(parent, START, batch);
        parent = block.reference();
        chain.extend(network.commit(&[block]));
    }
    (chain, batches)
}

fn advance(chain: &mut Chain, now: Uptime, held: &[Batch]) -> Vec<String> {
    let mut actions = Vec::new();
    chain.advance(
        now,
        Timestamp::NEVER,
        |digest| held.iter().any(|batch| batch.digest() == *digest),
        &mut actions,
    );
    let describe = |action| match action {
        Action::Write(Write::Commit(commit)) => format!("write {}", commit.tip().height),
        Action::Write(Write::Blocks(blocks)) => format!("write {} ended", blocks.len()),
        Action::Execute(Assignment::Final(block)) => format!("execute {}", block.height()),
        Action::Execute(Assignment::Tentative(block)) => format!("try {}", block.height()),
        Action::Execute(Assignment::Confirm(block)) => format!("confirm {}", block.height()),
        other => panic!("unexpected {other:?}"),
    };
    actions.into_iter().map(describe).collect()
}

fn written(synced: bool, heights: &[u64]) -> Written {
    Written { synced, commits: heights.iter().copied().map(Height).collect(), ..Written::default() }
}

#[test]
fn p4_nothing_executes_past_a_missing_batch() {
    let (mut chain, batches) = three_commits();
    let all_but_second = [batches[0].clone(), batches[2].clone()];
    assert_eq!(
        advance(&mut chain, START_UPTIME, &all_but_second),
        ["write 1", "write 2", "write 3", "execute 1"]
    );
    chain.on_executed(Height(1));
    assert!(advance(&mut chain, START_UPTIME, &all_but_second).is_empty());
    assert_eq!(advance(&mut chain, START_UPTIME, &batches), ["execute 2", "execute 3"]);
    assert_eq!(chain.executed().height, Height(1));
}

#[test]
fn a_block_whose_batch_was_lost_waits_for_it_again() {
    let (mut chain, batches) = three_commits();
    advance(&mut chain, START_UPTIME, &batches);
    chain.on_blocked(START_UPTIME);
    assert!(advance(&mut chain, START_UPTIME, &batches).is_empty());
    let later = chain.next_wake();
    assert!(advance(&mut chain, later, &batches[1..]).is_empty());
    assert_eq!(advance(&mut chain, later, &batches), ["execute 1", "execute 2", "execute 3"]);
}

#[test]
fn commits_are_written_again_from_the_first_that_failed() {
    let (mut chain, _) = three_commits();
    advance(&mut chain, START_UPTIME, &[]);
    chain.on_written(START_UPTIME, &written(true, &[1]));
    chain.on_written(START_UPTIME, &written(false, &[2]));
    chain.on_written(START_UPTIME, &written(true, &[3]));
    assert!(advance(&mut chain, START_UPTIME, &[]).is_empty());
    let later = chain.next_wake();
    assert_eq!(advance(&mut chain, later, &[]), ["write 2", "write 3"]);
}

#[test]
fn a_height_counts_as_synced_only_when_its_own_write_and_all_before_it_have_succeeded() {
    let (mut chain, _) = three_commits();
    let on_written = |chain: &mut Chain, synced, heights: &[u64]| {
        chain.on_written(START_UPTIME, &written(synced, heights));
        (chain.synced().0, chain.is_synced())
    };
    assert_eq!(on_written(&mut chain, true, &[1]), (0, false), "it has not been sent yet");
    advance(&mut chain, START_UPTIME, &[]);
    assert_eq!(on_written(&mut chain, true, &[2]), (0, false));
    assert_eq!(on_written(&mut chain, true, &[1, 2]), (2, false));
    assert_eq!(on_written(&mut chain, true, &[3]), (3, true));

    let (network, newest) = (TestNetwork::new(4), chain.unexecuted().last().unwrap().reference());
    chain.extend(network.commit(&[network.block(newest, START, &[])]));
    assert_eq!(advance(&mut chain, START_UPTIME, &[]), ["write 4"]);
}

#[test]
fn c2_a_block_takes_up_room_until_it_is_both_executed_and_written() {
    let (mut chain, batches) = three_commits();
    advance(&mut chain, START_UPTIME, &batches);
    assert_eq!(chain.backlog, 12);
    chain.backlog = MAX_BACKLOG + 2;
    chain.on_executed(Height(1));
    assert!(!chain.has_room());
    chain.on_written(START_UPTIME, &written(true, &[1]));
    assert_eq!((chain.backlog, chain.has_room()), (MAX_BACKLOG - 2, true));
}

#[test]
fn p3_after_a_restart_only_the_blocks_above_the_checkpoint_execute() {
    let network = TestNetwork::new(4);
    let (blocks, batches) = branch(&network, 3, 0);
    let (executed_height, commits) = (Height(1), vec![network.commit(&blocks)]);
    let mut chain = Chain::new(&Restored { executed_height, commits, ..Restored::default() });
    assert_eq!([chain.executed().height, chain.committed().height], [1, 3].map(Height));
    assert_eq!(advance(&mut chain, START_UPTIME, &batches), ["execute 2", "execute 3"]);
}

/// `count` blocks in a row from genesis, each with a batch of its own that `salt` tells apart.
fn branch(network: &TestNetwork, count: u64, salt: u64) -> (Vec<Arc<Block>>, Vec<Batch>) {
    let batch = |n| network.batch(0, START, &[network.transfer(0, 1, 100 * salt + n)]);
    let batches: Vec<_> = (1..=count).map(batch).collect();
    let mut parent = network.committee.root();
    let next = |batch| {
        let block = network.block(parent, START, batch);
        parent = block.reference();
        block
    };
    (batches.chunks(1).map(next).collect(), batches)
}

#[test]
fn c6_voted_blocks_execute_ahead_of_their_commit_but_never_past_a_missing_batch() {
    let (network, mut chain) = (TestNetwork::new(4), Chain::new(&Restored::default()));
    let (blocks, batches) = branch(&network, 3, 0);
    blocks.iter().for_each(|block| chain.on_voted(block.clone()));
    assert_eq!(
        advance(&mut chain, START_UPTIME, &[batches[0].clone(), batches[2].clone()]),
        ["try 1"]
    );

    chain.extend(network.commit(&blocks[..2]));
    assert_eq!(
        advance(&mut chain, START_UPTIME, &batches),
        ["write 2", "confirm 1", "execute 2", "try 3"]
    );
}

#[test]
fn c6_an_abandoned_block_is_not_confirmed_and_nothing_more_is_built_on_it() {
    let (network, mut chain) = (TestNetwork::new(4), Chain::new(&Restored::default()));
    let ((lost, lost_batches), (won, batches)) = (branch(&network, 2, 0), branch(&network, 2, 1));
    lost.iter().for_each(|block| chain.on_voted(block.clone()));
    assert_eq!(advance(&mut chain, START_UPTIME, &lost_batches[..1]), ["try 1"]);

    chain.extend(network.commit(&won[..1]));
    let all = [lost_batches, batches].concat();
    assert_eq!(advance(&mut chain, START_UPTIME, &all), ["write 1", "execute 1"]);
    chain.on_voted(won[1].clone());
    assert_eq!(advance(&mut chain, START_UPTIME, &all), ["try 2"]);
}

#[test]
fn c6_after_a_block_that_we_did_not_vote_for_speculation_waits_for_its_commit() {
    let (network, mut chain) = (TestNetwork::new(4), Chain::new(&Restored::default()));
    let (blocks, batches) = branch(&network, 2, 0);
    chain.on_voted(blocks[1].clone());
    assert!(advance(&mut chain, START_UPTIME, &batches).is_empty());
    chain.extend(network.commit(&blocks[..1]));
    assert_eq!(advance(&mut chain, START_UPTIME, &batches), ["write 1", "execute 1", "try 2"]);
}

#[test]
fn c6_a_vote_for_a_rival_starts_speculation_again() {
    let (network, mut chain) = (TestNetwork::new(4), Chain::new(&Restored::default()));
    for salt in 0..2 {
        let (blocks, batches) = branch(&network, 2, salt);
        blocks.into_iter().for_each(|block| chain.on_voted(block));
        assert_eq!(advance(&mut chain, START_UPTIME, &batches), ["try 1", "try 2"]);
    }
}

#[test]
fn commits_that_come_before_the_ended_epochs_blocks_wait_in_order_and_take_up_room() {
    let (network, mut early) = (TestNetwork::new(4), EarlyCommits::default());
    let (blocks, _) = branch(&network, 2, 0);
    let small = network.commit(&blocks[..1]);
    let large = network.commit(&vec![blocks[1].clone(); MAX_BACKLOG / 2 - 1]);
    early.push(small.clone());
    assert_eq!((early.newest(), early.has_room()), (Some(Height(1)), true));
    early.push(large.clone());
    assert_eq!((early.newest(), early.has_room()), (Some(Height(2)), false));
    assert!(early.take() == [small, large] && early.has_room());
}

#[test]
fn h5_blocks_of_an_ended_epoch_are_written_and_executed_like_others() {
    let (network, mut chain) = (TestNetwork::new(4), Chain::new(&Restored::default()));
    let (blocks, batches) = branch(&network, 2, 0);
    chain.extend_ended(&blocks);
    assert_eq!(
        advance(&mut chain, START_UPTIME, &batches),
        ["write 2 ended", "execute 1", "execute 2"]
    );
}

#[test]
fn c2_blocks_beyond_the_memory_are_read_back_in_order_once_they_are_synced() {
    let network = TestNetwork::new(4);
    let (blocks, batches) = branch(&network, 4, 0);
    let mut chain = Chain::new(&Restored::default());
    chain.set_aside_beyond(1);
    assert_eq!(chain.extend(network.commit(&blocks[..2])), blocks[1..2]);
    assert_eq!(advance(&mut chain, START_UPTIME, &batches), ["write 2", "execute 1"]);
    chain.on_executed(Height(1));
    assert_eq!(chain.extend(network.commit(&blocks[2..3])), blocks[2..3], "it follows a gap");
    assert!(chain.next_to_read_back().is_none() && !chain.take_up(&blocks[1]));
    chain.on_voted(blocks[3].clone());
    chain.on_written(START_UPTIME, &written(true, &[2]));
    assert_eq!(advance(&mut chain, START_UPTIME, &batches), ["write 3"]);
    chain.on_written(START_UPTIME, &written(true, &[3]));
    assert_eq!((chain.backlog, chain.next_to_read_back()), (0, Some(Height(2))));
    let taken = [2, 1, 1, 2, 3].map(|index| chain.take_up(&blocks[index]));
    assert_eq!(taken, [false, true, false, true, false]);
    assert_eq!(advance(&mut chain, START_UPTIME, &batches), ["execute 2", "execute 3", "try 4"]);
}
