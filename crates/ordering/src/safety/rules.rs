//! The voting rules, S0 to S3 and S6, as decisions about block names alone.
//!
//! This is all that P1 rests on, and it is the code that the model checker
//! explores. The argument is in `docs/spec/ordering.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{BlockDigest, BlockRef, CommitVote, Rank, Round, Vote};

use crate::Timeout;

/// What a validator must remember in order never to contradict itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Rules {
    last_vote: Option<Vote>,
    highest_certified: Rank,
    given_up: Round,
}

/// Why a block may extend its parent. The caller has verified the certificates meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ground {
    /// This validator's last vote was for the parent.
    LastVote,
    /// The parent has a quorum certificate.
    Certified(Vote),
    /// The parent has a quorum certificate, and the round before the block's timed out.
    Recovery {
        /// What the quorum certificate says.
        parent: Vote,
        /// The timeout certificate's round, and the highest rank that it reports.
        timeout: Timeout,
    },
    /// The block itself has a commit certificate, so it once had a quorum certificate (L9).
    Final,
}

/// Why signing would be unsafe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsafe {
    /// The round has been timed out, or may have been before a restart.
    #[error("the round has been given up")]
    GivenUp,
    /// The last vote ranks as high, or closed this round.
    #[error("the block does not come after the last vote")]
    AlreadyVoted,
    /// The ground does not support this block.
    #[error("nothing entitles the block to extend its parent")]
    Groundless,
    /// The validator knows less than its mark says that it once did.
    #[error("the validator is behind its mark")]
    Forgotten,
    /// Its handovers are not those in its mark.
    #[error("the validator follows another chain of handovers")]
    OtherChain,
}

impl Rules {
    /// The block last voted for.
    pub fn last_vote(&self) -> Option<Vote> {
        self.last_vote
    }

    /// The rank of the highest certified block that has been seen.
    pub fn highest_certified(&self) -> Rank {
        self.highest_certified
    }

    /// The last round in which this validator will sign no vote of either kind.
    pub fn given_up(&self) -> Round {
        self.given_up
    }

    /// All that either forbids. For a validator that finds two voting logs of its own.
    pub fn join(self, other: Self) -> Self {
        let last_votes = self.last_vote.into_iter().chain(other.last_vote);
        Self {
            last_vote: last_votes.max_by_key(|it| it.block.rank()),
            highest_certified: self.highest_certified.max(other.highest_certified),
            given_up: self.given_up.max(other.given_up),
        }
    }

    /// S0: every certified block, wherever it was seen, raises what timeouts report.
    pub fn observe(&mut self, certified: Rank) {
        self.highest_certified = self.highest_certified.max(certified);
    }

    /// S1: votes rise in rank, and those of one round lie on one chain.
    pub fn vote(&mut self, vote: Vote, parent: BlockDigest, ground: Ground) -> Result<(), Unsafe> {
        if ground == Ground::Final {
            return self.vote_for_final(vote);
        }
        let BlockRef { round, height, .. } = vote.block;
        if round <= self.given_up {
            return Err(Unsafe::GivenUp);
        }
        if self
            .last_vote
            .is_some_and(|last| vote.block.rank() <= last.block.rank() || round < last.next_round())
        {
            return Err(Unsafe::AlreadyVoted);
        }
        let base = self.base(round, ground).ok_or(Unsafe::Groundless)?;
        if base.digest != parent || base.height.next() != height {
            return Err(Unsafe::Groundless);
        }
        if ground != Ground::LastVote {
            self.observe(base.rank());
        }
        self.last_vote = Some(vote);
        Ok(())
    }

    /// L9: this certifies nothing new, so its round may be over. It only must not be a double vote.
    fn vote_for_final(&mut self, vote: Vote) -> Result<(), Unsafe> {
        if self.last_vote.is_some_and(|it| it != vote && it.block.rank() >= vote.block.rank()) {
            return Err(Unsafe::AlreadyVoted);
        }
        self.last_vote = Some(vote);
        Ok(())
    }

    /// The block that `ground` allows a block of `round` to extend.
    fn base(&self, round: Round, ground: Ground) -> Option<BlockRef> {
        let last_in_round = self.last_vote.filter(|last| last.block.round == round);
        let may_open = |parent: Vote| parent.block.round < round && last_in_round.is_none();
        let parent = match ground {
            Ground::LastVote => last_in_round?,
            Ground::Certified(parent) => {
                let fits =
                    parent.next_round() == round && (!parent.closes_round || may_open(parent));
                fits.then_some(parent)?
            }
            Ground::Recovery { parent, timeout } => {
                let fits = timeout.round.next() == round && parent.block.rank() >= timeout.highest;
                (fits && may_open(parent)).then_some(parent)?
            }
            Ground::Final => return None,
        };
        Some(parent.block)
    }

    /// S2: a certified block gets a commit vote unless its round has been given up.
    pub fn commit_vote(&mut self, certified: BlockRef) -> Result<CommitVote, Unsafe> {
        self.observe(certified.rank());
        if certified.round <= self.given_up {
            return Err(Unsafe::GivenUp);
        }
        Ok(CommitVote(certified))
    }

    /// S3: a timeout ends all voting up to its round, and reports the highest certified rank.
    pub fn time_out(&mut self, round: Round) -> Timeout {
        self.given_up = self.given_up.max(round);
        Timeout { round, highest: self.highest_certified }
    }

    /// S6: after a start, sit out every round in which a forgotten signature may
    /// exist. `round` is the furthest that any validator of a quorum has come.
    pub fn sit_out(&mut self, round: Round) {
        self.given_up = self.given_up.max(round.next());
    }
}

#[cfg(test)]
mod tests;
