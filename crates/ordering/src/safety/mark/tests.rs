use std::time::Duration;

use tidewater_protocol::{BlockRef, Height, Rank};
use tidewater_testkit::{START, TestNetwork};

use super::*;

fn asking(pledge: Pledge) -> MarkEntry {
    MarkEntry { pledge: Some(pledge), ..MarkEntry::default() }
}

/// A vote for one of many first blocks of round 1.
fn vote(tag: u64) -> MarkEntry {
    let network = TestNetwork::new(4);
    let root = Vote::root(&network.committee);
    let block = network.block(root.block, START + Duration::from_micros(tag), &[]);
    asking(Pledge::Vote(block.vote(), root.block.digest, Ground::Certified(root)))
}

const FIRST: BlockRef =
    BlockRef { round: Round(1), height: Height(1), digest: BlockDigest([1; 32]) };

fn commit_vote() -> MarkEntry {
    asking(Pledge::CommitVote(CommitVote(FIRST)))
}

fn timeout(highest: Rank) -> MarkEntry {
    asking(Pledge::Timeout(Timeout { round: Round(1), highest }))
}

fn anchor(epoch: u32, tag: u8) -> Anchor {
    Anchor { epoch: Epoch(epoch), hash: Digest([tag; 32]) }
}

#[test]
fn s10_of_two_pledges_that_contradict_each_other_only_the_first_is_signed() {
    let pairs = [
        (vote(1), vote(2), Unsafe::AlreadyVoted),
        (timeout(Rank::default()), vote(1), Unsafe::GivenUp),
        (timeout(Rank::default()), commit_vote(), Unsafe::GivenUp),
        (commit_vote(), timeout(Rank::default()), Unsafe::Forgotten),
    ];
    for (first, second, reason) in pairs {
        assert!(Mark::default().after(&second).is_ok());
        assert_eq!(Mark::default().after(&first).unwrap().after(&second), Err(reason));
    }
    assert!(Mark::default().after(&commit_vote()).unwrap().after(&timeout(FIRST.rank())).is_ok());
}

#[test]
fn s10_nothing_is_signed_for_a_copy_that_is_behind_the_mark() {
    let next = anchor(1, 1);
    let further = [
        MarkEntry { reach: Reach { round: Round(2), ..Reach::default() }, ..MarkEntry::default() },
        MarkEntry {
            reach: Reach { certified: FIRST.rank(), ..Reach::default() },
            ..MarkEntry::default()
        },
        MarkEntry { epoch: next.epoch, anchor: next, ..MarkEntry::default() },
    ];
    for entry in further {
        assert_eq!(Mark::default().after(&entry).unwrap().after(&vote(1)), Err(Unsafe::Forgotten));
    }
}

#[test]
fn s10_nothing_is_signed_for_a_copy_on_another_chain_and_each_epoch_has_new_rules() {
    let (true_one, forged) = (anchor(1, 1), anchor(1, 9));
    let on = |anchor: Anchor, known_anchor| MarkEntry {
        epoch: anchor.epoch,
        anchor,
        known_anchor,
        ..vote(1)
    };
    let mark = Mark::entering(true_one).after(&on(true_one, true_one)).unwrap();
    for entry in
        [on(forged, true_one), on(anchor(2, 9), forged), on(anchor(2, 9), Anchor::default())]
    {
        assert_eq!(mark.after(&entry), Err(Unsafe::OtherChain));
    }
    assert!(mark.after(&on(anchor(2, 2), true_one)).is_ok());
}

#[test]
fn s8_a_lost_mark_serves_only_a_validator_that_has_set_its_fence_since_this_very_loss() {
    let lost = Mark::default().lost(2);
    for known_loss in [None, Some(1)] {
        let stale = MarkEntry { known_loss, is_current: true, ..vote(1) };
        assert_eq!(lost.after(&stale), Err(Unsafe::Forgotten));
    }
    let fenced = MarkEntry { known_loss: Some(2), fence: Round(1), ..MarkEntry::default() };
    assert_eq!(lost.after(&fenced).unwrap().loss, Some(2));
    let renewed = lost.after(&MarkEntry { is_current: true, ..fenced }).unwrap();
    assert_eq!((renewed.loss, renewed.after(&commit_vote())), (None, Err(Unsafe::GivenUp)));
}

/// A guest's entry can come late, from a twin or an image. It would end the member's votes.
#[test]
fn s9_only_a_lost_mark_enters_an_epoch_before_its_handover_and_only_the_next() {
    let guests =
        |epoch| MarkEntry { epoch, known_loss: Some(2), is_current: true, ..MarkEntry::default() };
    let lost = Mark::default().lost(2);
    assert!(lost.after(&guests(Epoch(1))).is_ok());
    assert_eq!(lost.after(&guests(Epoch(2))), Err(Unsafe::OtherChain));
    assert_eq!(Mark::default().after(&guests(Epoch(1))), Err(Unsafe::OtherChain));
}
