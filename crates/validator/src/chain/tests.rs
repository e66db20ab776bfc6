use tidewater_protocol::Batch;
use tidewater_testkit::{START, TestNetwork};

use super::*;

/// A chain with three commits of one block each, and each block's one batch.
fn three_commits() -> (Chain, Vec<Batch>) {
    let network = TestNetwork::new(4);
    let (mut chain, mut parent) =
        (Chain::new(&Restored::default()), network.committee.genesis_block());
    let batches: Vec<_> =
        (1..=3).map(|n| network.batch(0, START, &[network.transfer(0, 1, n)])).collect();
    for batch in batches.chunks(1) {
        let block = network.block(parent, START, batch);
        parent = block.reference();
        chain.extend(network.commit(&[block]));
    }
    (chain, batches)
}

fn advance(chain: &mut Chain, now: Timestamp, held: &[Batch]) -> Vec<String> {
    let mut actions = Vec::new();
    chain.advance(now, |digest| held.iter().any(|batch| batch.digest() == *digest), &mut actions);
    let describe = |action| match action {
        Action::Write(Write::Commit(commit)) => format!("write {}", commit.tip().height),
        Action::Execute(block) => format!("execute {}", block.height()),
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
        advance(&mut chain, START, &all_but_second),
        ["write 1", "write 2", "write 3", "execute 1"]
    );
    chain.on_executed(Height(1));
    assert!(advance(&mut chain, START, &all_but_second).is_empty());
    assert_eq!(advance(&mut chain, START, &batches), ["execute 2", "execute 3"]);
}

#[test]
fn a_block_whose_batch_was_lost_waits_for_it_again() {
    let (mut chain, batches) = three_commits();
    advance(&mut chain, START, &batches);
    chain.on_blocked(START);
    let later = chain.next_wake();
    assert!(advance(&mut chain, later, &batches[1..]).is_empty());
    assert_eq!(advance(&mut chain, later, &batches), ["execute 1", "execute 2", "execute 3"]);
}

#[test]
fn commits_are_written_again_from_the_first_that_failed() {
    let (mut chain, _) = three_commits();
    advance(&mut chain, START, &[]);
    chain.on_written(START, &written(true, &[1]));
    chain.on_written(START, &written(false, &[2]));
    chain.on_written(START, &written(true, &[3]));
    assert!(advance(&mut chain, START, &[]).is_empty());
    let later = chain.next_wake();
    assert_eq!(advance(&mut chain, later, &[]), ["write 2", "write 3"]);
}
