//! The best proofs that a validator holds, from which its round and leader follow.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    CommitCertificate, Committee, QuorumCertificate, Rank, Round, SignatureError, Verified, Vote,
};

use crate::TimeoutCertificate;

/// How far a validator has come. Neither part ever falls while it keeps its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Reach {
    /// The round in progress.
    pub round: Round,
    /// The rank of the highest certified block.
    pub certified: Rank,
}

impl Reach {
    /// Whether it is at least as far as `other` in both parts.
    pub fn covers(self, other: Self) -> bool {
        self.round >= other.round && self.certified >= other.certified
    }
}

/// How far ordering has provably come. Genesis needs no proof, so it has none to forge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SyncInfo {
    /// The highest quorum certificate.
    pub certified: Option<QuorumCertificate>,
    /// The latest timeout certificate, until a block of a later round is certified.
    pub timed_out: Option<TimeoutCertificate>,
    /// The highest commit certificate.
    pub committed: Option<CommitCertificate>,
}

impl SyncInfo {
    /// The round in progress.
    pub fn round(&self) -> Round {
        let by_votes = self.certified.as_ref().map_or(Round(1), |qc| qc.statement.next_round());
        self.timed_out.as_ref().map_or(by_votes, |tc| by_votes.max(tc.round.next()))
    }

    /// How far it proves that its holder has come.
    pub fn reach(&self) -> Reach {
        Reach { round: self.round(), certified: self.certified_rank() }
    }

    /// The highest certificate of each kind that either holds. Both must have been verified.
    pub fn join(&self, other: &Self) -> Self {
        let both = || [self, other].into_iter();
        let certified = both().filter_map(|it| it.certified.as_ref());
        let certified = certified.max_by_key(|qc| qc.statement.block.rank()).cloned();
        let round = certified.as_ref().map(|qc| qc.statement.block.round);
        let timed_out = both().filter_map(|it| it.timed_out.as_ref()).max_by_key(|tc| tc.round);
        let committed = both().filter_map(|it| it.committed.as_ref());
        Self {
            certified,
            timed_out: timed_out.filter(|tc| Some(tc.round) >= round).cloned(),
            committed: committed.max_by_key(|it| it.statement.0.rank()).cloned(),
        }
    }

    /// What the highest QC says.
    pub(crate) fn certified_vote(&self, committee: &Committee) -> Vote {
        self.certified.as_ref().map_or_else(|| Vote::root(committee), |qc| qc.statement)
    }

    /// The rank of the highest certified block.
    pub fn certified_rank(&self) -> Rank {
        self.certified.as_ref().map(|qc| qc.statement.block.rank()).unwrap_or_default()
    }

    /// The rank of the highest block that is proven final.
    pub fn committed_rank(&self) -> Rank {
        self.committed.as_ref().map(|proof| proof.statement.0.rank()).unwrap_or_default()
    }

    /// The higher of those two.
    pub fn highest_rank(&self) -> Rank {
        self.certified_rank().max(self.committed_rank())
    }

    /// The rank of its final block, if it has no QC as high.
    pub(crate) fn uncertified_final(&self) -> Option<Rank> {
        Some(self.committed_rank()).filter(|rank| *rank > self.certified_rank())
    }

    /// Whether its QC is as high as any that its TC reports. An honest validator's
    /// always is, so that whoever holds a TC can also propose after it.
    pub(crate) fn is_coherent(&self) -> bool {
        self.timed_out.as_ref().is_none_or(|tc| tc.highest() <= self.certified_rank())
    }

    /// Whether `tc` would change the round, or turn it into an election.
    pub(crate) fn is_moved_by(&self, tc: &TimeoutCertificate) -> bool {
        tc.round >= self.certified_rank().round
            && self.timed_out.as_ref().is_none_or(|held| tc.round > held.round)
    }

    /// Checks every proof.
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, SignatureError> {
        self.certified.iter().try_for_each(|qc| qc.check(committee))?;
        self.committed.iter().try_for_each(|proof| proof.check(committee))?;
        self.timed_out.clone().map(|tc| tc.verify(committee)).transpose()?;
        Ok(Verified::assume(self))
    }
}
