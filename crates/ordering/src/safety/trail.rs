//! What a signer remembers beyond its mark, because operators give that up before they accept a loss.
//!
//! It binds nobody. It tells the loss block what the lost blocks can have answered (S14, S15).
//! All that it says has happened, so whatever it forgets can only make a loss block keep more.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{CommitVote, Committee, Epoch, Rank, Round, Timestamp, codec};

use super::{Ground, Pledge};

/// A vote for a candidate, and a commit vote in its round. They pass over each block of an earlier
/// round that outranks the candidate's parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bypass {
    /// The candidate's epoch.
    pub epoch: Epoch,
    /// Its round.
    pub round: Round,
    /// Its timestamp.
    pub timestamp: Timestamp,
    /// Its parent's rank.
    pub parent: Rank,
}

/// A key's last vote for a candidate, until a commit vote follows. Alone it proves nothing, since a
/// later election can return to the blocks that it has left out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ballot(Option<Bypass>);

/// Where a key's votes for ordinary blocks have led. The default knows of none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trail {
    /// The latest timestamp among them.
    pub voted_until: Timestamp,
    /// The newest of those in elections, oldest first.
    #[borsh(deserialize_with = "codec::read_list")]
    pub bypasses: Vec<Bypass>,
}

impl Trail {
    /// It keeps so many, since the signer's record of a loss must fit a page.
    pub const MOST_BYPASSES: usize = 64;

    /// Takes a pledge that is signed in `epoch`, and says whether that has completed a bypass.
    pub fn note(&mut self, ballot: &mut Ballot, epoch: Epoch, pledge: Pledge) -> bool {
        match pledge {
            Pledge::Vote(vote, _, ground) if pledge.is_ordinary_vote() => {
                let (round, timestamp) = (vote.block.round, vote.timestamp);
                self.voted_until = self.voted_until.max(timestamp);
                if let Ground::Recovery { parent, .. } = ground {
                    ballot.0 =
                        Some(Bypass { epoch, round, timestamp, parent: parent.block.rank() });
                }
                false
            }
            Pledge::CommitVote(CommitVote(block)) => {
                let bypass = ballot.0.take_if(|it| (it.epoch, it.round) == (epoch, block.round));
                bypass.map(|it| self.add(it)).is_some()
            }
            _ => false,
        }
    }

    fn add(&mut self, new: Bypass) {
        // Votes rise, so any that is not below this one has been undone.
        self.bypasses.retain(|it| (it.epoch, it.round) < (new.epoch, new.round));
        self.bypasses.push(new);
        self.bypasses.drain(..self.bypasses.len().saturating_sub(Self::MOST_BYPASSES));
    }

    /// The rounds in which it has passed over this block of `epoch`, whose root has the timestamp `began_at`.
    /// An undone epoch may have had the same number, but a loss block is later than all of that.
    pub fn rounds_passing_over(
        &self,
        block: Rank,
        epoch: Epoch,
        began_at: Timestamp,
    ) -> BTreeSet<Round> {
        let own = self.bypasses.iter().filter(|it| it.epoch == epoch && it.timestamp >= began_at);
        own.filter(|it| it.parent < block && block.round < it.round).map(|it| it.round).collect()
    }

    /// Whether it knows its votes, and none is of this epoch.
    pub fn ends_before(&self, committee: &Committee) -> bool {
        (Timestamp(1)..=committee.root_timestamp()).contains(&self.voted_until)
    }
}
