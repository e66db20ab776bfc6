//! Votes of one kind, gathered unchecked until a quorum of them can be checked as one.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};

use tidewater_protocol::{
    BlockRef, CommitVote, Committee, Height, Rank, Round, Signed, SignerSet, Statement, Tally,
    ValidatorIndex, Vote,
};

use crate::timing::MAX_UNPROVEN;

/// The most votes held for one voter. A liar that votes far ahead fills only its own share.
const MAX_PER_VOTER: u16 = 256;

/// A vote of either kind.
pub(crate) trait Ballot: Statement + Copy + Eq {
    fn block(&self) -> BlockRef;
}

impl Ballot for Vote {
    fn block(&self) -> BlockRef {
        self.block
    }
}

impl Ballot for CommitVote {
    fn block(&self) -> BlockRef {
        self.0
    }
}

#[derive(Debug)]
struct Count<S> {
    tally: Tally<S>,
    is_being_checked: bool,
}

/// The votes for the blocks of one rank. At most one of them can reach a quorum.
#[derive(Debug)]
struct Contest<S> {
    counts: Vec<Count<S>>,
    is_decided: bool,
}

impl<S> Default for Contest<S> {
    fn default() -> Self {
        Self { counts: Vec::new(), is_decided: false }
    }
}

#[derive(Debug)]
pub(crate) struct Ballots<S> {
    contests: BTreeMap<Rank, Contest<S>>,
    held: Vec<u16>,
    /// Nothing up to this rank matters any more.
    floor: Rank,
}

impl<S: Ballot> Ballots<S> {
    pub fn new(committee: &Committee) -> Self {
        Self { contests: BTreeMap::new(), held: vec![0; committee.size()], floor: Rank::default() }
    }

    /// Adds a vote that came from its signer. If the signer has voted for something
    /// else of that rank, returns that earlier vote instead.
    pub fn add(&mut self, Signed { statement, share }: Signed<S>) -> Option<Signed<S>> {
        let (rank, held) = (statement.block().rank(), &mut self.held[share.signer.as_usize()]);
        if rank <= self.floor || *held == MAX_PER_VOTER {
            return None;
        }
        let counts = &mut self.contests.entry(rank).or_default().counts;
        if let Some(earlier) = counts.iter().find_map(|count| count.vote_of(share.signer)) {
            return (earlier.statement != statement).then_some(earlier);
        }
        if !counts.iter().any(|count| *count.tally.statement() == statement) {
            counts.push(Count { tally: Tally::new(statement), is_being_checked: false });
        }
        *held += 1;
        self.count_mut(&statement)?.tally.add(share);
        None
    }

    /// The votes for `statement`, if they are worth a check that nobody is making yet.
    pub fn start_check(
        &mut self,
        statement: &S,
        committee: &Committee,
        liars: &SignerSet,
    ) -> Option<Tally<S>> {
        if self.is_decided(statement.block().rank()) {
            return None;
        }
        let count = self.count_mut(statement)?;
        let is_ready = count.is_ready(committee, liars);
        count.is_being_checked |= is_ready;
        is_ready.then(|| count.tally.clone())
    }

    /// The highest that has votes enough for a check, and is in none.
    pub fn highest_waiting(&self, committee: &Committee, liars: &SignerSet) -> Option<S> {
        let mut counts = self.contests.values().rev().flat_map(|contest| &contest.counts);
        counts.find(|it| it.is_ready(committee, liars)).map(|it| *it.tally.statement())
    }

    /// How many have voted for `statement`.
    pub fn support(&self, statement: &S) -> usize {
        let counts = self.contests.get(&statement.block().rank()).map(|contest| &contest.counts);
        let count = counts.and_then(|all| all.iter().find(|it| it.tally.statement() == statement));
        count.map_or(0, |count| count.tally.signers().len())
    }

    /// For each of these ranks, highest first: a block with at least `least` votes, and its voters.
    pub fn backed(
        &self,
        ranks: RangeInclusive<Rank>,
        least: usize,
    ) -> impl Iterator<Item = (BlockRef, &SignerSet)> {
        self.contests.range(ranks).rev().filter_map(move |(_, contest)| {
            let mut tallies = contest.counts.iter().map(|count| &count.tally);
            let tally = tallies.find(|tally| tally.signers().len() >= least)?;
            Some((tally.statement().block(), tally.signers()))
        })
    }

    /// Whether all who have voted in this round have voted for its lowest block.
    /// Candidates differ in height, so their votes may be in different contests.
    pub fn is_unanimous(&self, round: Round) -> bool {
        let mut counts = self.counts_in(round);
        let Some(voters) = counts.next().map(|lowest| lowest.tally.signers()) else { return true };
        let agrees = |count: &Count<S>| count.tally.signers().iter().all(|it| voters.contains(it));
        counts.by_ref().take(MAX_UNPROVEN as usize).all(agrees) && counts.next().is_none()
    }

    /// Those who have voted for any block above `rank`.
    pub fn voters_above(&self, rank: Rank) -> SignerSet {
        let contests = self.contests.range((Bound::Excluded(rank), Bound::Unbounded));
        let counts = contests.flat_map(|(_, contest)| &contest.counts);
        counts.flat_map(|count| count.tally.signers().iter()).collect()
    }

    /// The counts of a round, lowest first.
    fn counts_in(&self, round: Round) -> impl Iterator<Item = &Count<S>> {
        let contests = self.contests.range(Rank { round, height: Height(0) }..);
        let contests = contests.take_while(move |(rank, _)| rank.round == round);
        contests.flat_map(|(_, contest)| &contest.counts)
    }

    pub fn finish_check(&mut self, statement: &S) {
        if let Some(count) = self.count_mut(statement) {
            count.is_being_checked = false;
        }
    }

    pub fn is_being_checked(&self, rank: Rank) -> bool {
        let mut counts = self.contests.get(&rank).into_iter().flat_map(|contest| &contest.counts);
        counts.any(|count| count.is_being_checked)
    }

    /// Whether a certificate of this rank is known, or would come too late to matter.
    pub fn is_decided(&self, rank: Rank) -> bool {
        rank <= self.floor || self.has_certificate(rank)
    }

    /// Notes a certificate of this rank, and says whether it is news.
    pub fn decide(&mut self, rank: Rank) -> bool {
        let is_news = !self.is_decided(rank);
        if is_news {
            self.contests.entry(rank).or_default().is_decided = true;
        }
        is_news
    }

    pub fn has_certificate(&self, rank: Rank) -> bool {
        self.contests.get(&rank).is_some_and(|contest| contest.is_decided)
    }

    pub fn cast_by(&self, voter: ValidatorIndex) -> impl Iterator<Item = Signed<S>> {
        let counts = self.contests.values().flat_map(|contest| &contest.counts);
        counts.filter_map(move |count| count.vote_of(voter))
    }

    pub fn reopen_above(&mut self, rank: Rank) {
        self.floor = rank;
    }

    pub fn forget_up_to(&mut self, rank: Rank) {
        self.floor = self.floor.max(rank);
        while let Some(lowest) = self.contests.first_entry().filter(|entry| *entry.key() <= rank) {
            for count in lowest.remove().counts {
                count.tally.signers().iter().for_each(|voter| self.held[voter.as_usize()] -= 1);
            }
        }
    }

    fn count_mut(&mut self, statement: &S) -> Option<&mut Count<S>> {
        let contest = self.contests.get_mut(&statement.block().rank())?;
        contest.counts.iter_mut().find(|count| count.tally.statement() == statement)
    }
}

impl Ballots<Vote> {
    /// How many of this round's voters are against the proposer that has the most votes. A winner's
    /// later blocks count for it too.
    pub fn dissenters(&self, round: Round) -> usize {
        let (mut voters, mut by_proposer) = (SignerSet::default(), BTreeMap::<_, SignerSet>::new());
        for Count { tally, .. } in self.counts_in(round).take(self.held.len()) {
            voters.extend(tally.signers().iter());
            let proposer = tally.statement().next_proposer;
            by_proposer.entry(proposer).or_default().extend(tally.signers().iter());
        }
        voters.len() - by_proposer.values().map(SignerSet::len).max().unwrap_or(0)
    }
}

impl<S: Ballot> Count<S> {
    fn is_ready(&self, committee: &Committee, liars: &SignerSet) -> bool {
        let credible = self.tally.signers().iter().filter(|&signer| !liars.contains(signer));
        !self.is_being_checked
            && self.tally.is_full(committee)
            && credible.count() >= committee.quorum()
    }

    fn vote_of(&self, voter: ValidatorIndex) -> Option<Signed<S>> {
        self.tally.signers().contains(voter).then_some(())?;
        Some(Signed { statement: *self.tally.statement(), share: self.tally.share_of(voter)? })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Height, Round};
    use tidewater_testkit::TestNetwork;

    use super::*;

    #[test]
    fn a_liar_that_votes_far_ahead_fills_only_its_own_share() {
        let keys = TestNetwork::new(4);
        let (liar, honest) = (ValidatorIndex(0), ValidatorIndex(1));
        let vote = |voter, height| {
            let block =
                BlockRef { round: Round(1), height: Height(height), ..keys.committee.root() };
            keys.signer(voter).sign(&keys.committee, CommitVote(block))
        };
        let mut ballots = Ballots::new(&keys.committee);
        (1..10_000).for_each(|height| _ = ballots.add(vote(liar, height)));
        ballots.add(vote(honest, 20_000));
        assert_eq!(ballots.contests.len(), usize::from(MAX_PER_VOTER) + 1);

        ballots.forget_up_to(vote(liar, 10_000).statement.0.rank());
        ballots.add(vote(liar, 20_000));
        assert_eq!(ballots.support(&vote(liar, 20_000).statement), 2);
    }
}
