//! What a signer remembers of elections is true, however much it has forgotten (S15).

use tidewater_ordering::{Ballot, Ground, Pledge, Timeout, Trail};
use tidewater_protocol::{BlockRef, CommitVote, Epoch, Height, Round, Timestamp, Vote};
use tidewater_testkit::TestNetwork;

struct Memory {
    root: Vote,
    trail: Trail,
    ballot: Ballot,
}

impl Memory {
    fn new() -> Self {
        let root = Vote::root(&TestNetwork::new(1).committee);
        Self { root, trail: Trail::default(), ballot: Ballot::default() }
    }

    fn at(&self, round: u64, height: u64) -> Vote {
        let block = BlockRef { round: Round(round), height: Height(height), ..self.root.block };
        Vote { block, ..self.root }
    }

    /// Votes in `round` for a child of the block that has this round and height.
    fn vote(&mut self, epoch: u32, round: u64, parent: (u64, u64)) {
        let (vote, parent) = (self.at(round, parent.1 + 1), self.at(parent.0, parent.1));
        let timeout = Timeout { round: Round(round - 1), highest: parent.block.rank() };
        let pledge = Pledge::Vote(vote, parent.block.digest, Ground::Recovery { parent, timeout });
        self.trail.note(&mut self.ballot, Epoch(epoch), pledge);
    }

    fn elect(&mut self, epoch: u32, round: u64, parent: (u64, u64)) {
        self.vote(epoch, round, parent);
        let pledge = Pledge::CommitVote(CommitVote(self.at(round, parent.1 + 1).block));
        self.trail.note(&mut self.ballot, Epoch(epoch), pledge);
    }

    fn passes_over(&self, epoch: u32, (round, height): (u64, u64)) -> bool {
        let rank = self.at(round, height).block.rank();
        !self.trail.rounds_passing_over(rank, Epoch(epoch), Timestamp(0)).is_empty()
    }
}

#[test]
fn s15_no_final_block_is_passed_over_however_many_epochs_and_elections_there_were() {
    let mut memory = Memory::new();
    (0..100).for_each(|epoch| memory.elect(epoch, 2, (1, 10)));
    for last in 1..200 {
        memory.elect(100, last + 1, (last, 10 * last));
        assert!((1..=last).all(|round| !memory.passes_over(100, (round, 10 * round))));
        assert!(memory.passes_over(100, (last, 10 * last + 1)));
        assert_eq!(memory.trail.bypasses.len(), Trail::MOST_BYPASSES);
    }
}

#[test]
fn s15_an_election_that_has_failed_passes_over_nothing() {
    let mut memory = Memory::new();
    memory.vote(0, 2, (1, 10));
    assert!(!memory.passes_over(0, (1, 11)));
    memory.elect(0, 3, (1, 11));
    assert!(!memory.passes_over(0, (1, 11)) && memory.passes_over(0, (1, 12)));
}
