use tidewater_protocol::{Height, Timestamp, ValidatorIndex};

use super::Ground::{Certified, LastVote, Recovery};
use super::Unsafe::{AlreadyVoted, GivenUp, Groundless};
use super::*;

/// A vote for the block of this round and height.
fn block(round: u8, height: u8) -> Vote {
    let digest = BlockDigest([round << 4 | height; 32]);
    Vote {
        block: BlockRef { round: Round(round.into()), height: Height(height.into()), digest },
        timestamp: Timestamp(0),
        date: None,
        next_proposer: ValidatorIndex(0),
        closes_round: false,
        draw: 0,
    }
}

fn closing(round: u8, height: u8) -> Vote {
    Vote { closes_round: true, ..block(round, height) }
}

/// The ground for a child of `parent` after a timeout of `round`, in which `highest` was reported.
fn after(round: u64, highest: Vote, parent: Vote) -> Ground {
    Recovery { parent, timeout: Timeout { round: Round(round), highest: highest.block.rank() } }
}

#[test]
fn s1_each_vote_rises_in_rank_and_stands_on_its_ground() {
    let (old, new, closed) = (block(1, 5), block(2, 5), closing(1, 5));
    // The last vote, and the parent and the ground of a block of round 2 at height 6.
    for (last_vote, parent, ground, expected) in [
        (Some(new), new, LastVote, Ok(())),
        (Some(new), old, LastVote, Err(Groundless)),
        (Some(block(2, 4)), block(2, 4), LastVote, Err(Groundless)),
        (Some(closed), closed, LastVote, Err(Groundless)),
        (Some(closing(2, 5)), new, LastVote, Err(AlreadyVoted)),
        (Some(block(2, 3)), new, Certified(new), Ok(())),
        (Some(block(2, 6)), new, Certified(new), Err(AlreadyVoted)),
        (Some(block(3, 1)), new, Certified(new), Err(AlreadyVoted)),
        (None, new, Certified(closing(2, 5)), Err(Groundless)),
        (None, old, Certified(old), Err(Groundless)),
        (Some(block(1, 9)), old, Certified(closed), Ok(())),
        (Some(block(2, 3)), old, Certified(closed), Err(Groundless)),
        (Some(block(1, 9)), old, after(1, old, old), Ok(())),
        (None, old, after(1, block(1, 6), old), Err(Groundless)),
        (None, old, after(0, old, old), Err(Groundless)),
        (None, new, after(1, old, new), Err(Groundless)),
        (Some(block(2, 3)), old, after(1, old, old), Err(Groundless)),
    ] {
        let mut rules = Rules { last_vote, ..Rules::default() };
        let verdict = rules.vote(block(2, 6), parent.block.digest, ground);
        assert_eq!(verdict, expected, "after {last_vote:?} on {ground:?}");
        assert_eq!(rules.last_vote(), if verdict.is_ok() { Some(block(2, 6)) } else { last_vote });
    }
}

#[test]
fn s3_a_timeout_reports_the_highest_certified_block_and_ends_both_kinds_of_vote() {
    let (mut rules, parent) = (Rules::default(), block(2, 5));
    rules.vote(block(2, 6), parent.block.digest, Certified(parent)).unwrap();
    rules.vote(block(2, 7), block(2, 6).block.digest, LastVote).unwrap();
    rules.observe(block(1, 9).block.rank());
    assert_eq!(rules.time_out(Round(2)).highest, parent.block.rank());

    rules.time_out(Round(1));
    assert_eq!(rules.vote(block(2, 8), block(2, 7).block.digest, LastVote), Err(GivenUp));
    assert_eq!(rules.commit_vote(block(2, 7).block), Err(GivenUp));
    assert_eq!(rules.highest_certified(), block(2, 7).block.rank());
    assert!(rules.commit_vote(block(3, 8).block).is_ok());
}

#[test]
fn s3_a_vote_on_an_epochs_root_reports_no_certified_block() {
    let (mut rules, root) = (Rules::default(), block(0, 5));
    let timeout = Timeout { round: Round(1), highest: Rank::default() };
    rules.vote(block(2, 6), root.block.digest, Recovery { parent: root, timeout }).unwrap();
    assert_eq!(rules.time_out(Round(2)).highest, crate::SyncInfo::default().certified_rank());
}

#[test]
fn l9_a_final_block_gets_a_vote_in_any_round_unless_that_could_be_a_double_vote() {
    let vote = block(2, 6);
    for (last_vote, expected) in [
        (None, Ok(())),
        (Some(block(1, 9)), Ok(())),
        (Some(vote), Ok(())),
        (Some(closing(2, 6)), Err(AlreadyVoted)),
        (Some(block(3, 1)), Err(AlreadyVoted)),
    ] {
        let mut rules = Rules { last_vote, given_up: Round(5), ..Rules::default() };
        assert_eq!(rules.vote(vote, BlockDigest([0; 32]), Ground::Final), expected);
        assert_eq!(rules.last_vote, if expected.is_ok() { Some(vote) } else { last_vote });
    }
}
