use std::time::Duration;

use tidewater_testkit::{START, TestNetwork};

use super::*;

#[test]
fn v3_a_batch_is_settled_once_it_is_committed_or_block_time_has_passed_its_expiry() {
    let keys = TestNetwork::new(4);
    let batches = [1, 2].map(|amount| keys.batch(0, START, &[keys.transfer(0, 1, amount)]));
    let [named, left_out] = batches.each_ref().map(|batch| BatchKey::of(batch.header()));
    let (mut chain, expiry) = (Chain::new(keys.committee.root(), &[]), batches[0].header().expiry);
    // After each commit: whether the first is refused as a repeat, and whether each is settled.
    for (timestamp, batches, expected) in [
        (START, &batches[..1], [true, true, false]),
        (expiry, &[], [true, true, false]),
        (expiry + Duration::from_micros(1), &[], [false, true, true]),
    ] {
        let block = keys.block(chain.tip(), timestamp, batches);
        chain.insert(&block);
        chain.follow(block.reference()).unwrap();
        chain.commit(block.height());
        let found = [chain.names(&named), chain.is_settled(&named), chain.is_settled(&left_out)];
        assert_eq!(found, expected, "at {timestamp:?}");
    }
}

#[test]
fn s4_the_branch_moves_to_a_rival_but_never_off_the_last_commit() {
    let keys = TestNetwork::new(4);
    let batch = keys.batch(0, START, &[keys.transfer(0, 1, 1)]);
    let first = keys.block(keys.committee.root(), START, &[]);
    let [second, rival] =
        [&[batch.clone()][..], &[]].map(|it| keys.block(first.reference(), START, it));
    let third = keys.block(second.reference(), START, &[]);
    let mut chain = Chain::new(keys.committee.root(), &[]);
    [&first, &rival, &third].into_iter().for_each(|block| chain.insert(block));
    assert_eq!(chain.follow(third.reference()).err(), Some(Gap::Missing(key_of(&second))));

    chain.insert(&second);
    chain.follow(third.reference()).unwrap();
    let on_branch = [&first, &second, &third, &rival].map(|it| chain.leads_through(key_of(it)));
    assert_eq!(on_branch, [true, true, true, false]);
    assert!(chain.names(&BatchKey::of(batch.header())), "V3: no child may repeat it");
    chain.follow(rival.reference()).unwrap();
    assert!(!chain.names(&BatchKey::of(batch.header())));

    assert_eq!(chain.commit(Height(2)), [first, rival]);
    assert_eq!(chain.follow(third.reference()).err(), Some(Gap::OnAnotherBranch));
    chain.forget(Height(0)..Height(3));
    assert_eq!([2, 3, 4].map(|height| chain.has_any_at(Height(height))), [false, true, false]);
}
