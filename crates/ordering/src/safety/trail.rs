//! What a signer remembers beyond its mark, because operators give that up before they accept a loss.
//!
//! It binds nobody. It tells the loss block what the lost blocks can have answered (S14).

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Committee, Epoch, Rank, Round, Timestamp, codec};

use super::{Ground, Pledge};

/// A vote for a candidate. That passes over each block of an earlier round that outranks its parent.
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

/// Where a key's votes for ordinary blocks have led. The default knows of none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trail {
    /// The latest timestamp among them.
    pub voted_until: Timestamp,
    /// Those in elections, oldest first.
    #[borsh(deserialize_with = "codec::read_list")]
    pub bypasses: Vec<Bypass>,
}

impl Trail {
    /// It keeps so many, since the signer's record of a loss must fit a page.
    pub const MOST_BYPASSES: usize = 64;

    /// Takes a pledge that is signed in `epoch`, and says whether that is a vote in an election.
    pub fn note(&mut self, epoch: Epoch, pledge: Pledge) -> bool {
        let (Pledge::Vote(vote, _, ground), true) = (pledge, pledge.is_ordinary_vote()) else {
            return false;
        };
        self.voted_until = self.voted_until.max(vote.timestamp);
        let Ground::Recovery { parent, .. } = ground else { return false };
        let (round, all) = (vote.block.round, &mut self.bypasses);
        // Votes rise, so any that is not below this one has been undone.
        all.retain(|it| (it.epoch, it.round) < (epoch, round));
        all.push(Bypass { epoch, round, timestamp: vote.timestamp, parent: parent.block.rank() });
        if all.len() > Self::MOST_BYPASSES {
            // Two become one that passes over more. That can undo a block, but never revive one.
            let first = all.windows(2).position(|it| it[0].epoch == it[1].epoch);
            let older = all.remove(first.unwrap_or(0));
            first.into_iter().for_each(|at| all[at].parent = all[at].parent.min(older.parent));
        }
        true
    }

    /// Whether a vote has passed over this block of `epoch`, whose root has the timestamp `began_at`.
    /// An undone epoch may have had the same number, but a loss block is later than all of that.
    pub fn passes_over(&self, block: Rank, epoch: Epoch, began_at: Timestamp) -> bool {
        let mut own =
            self.bypasses.iter().filter(|it| it.epoch == epoch && it.timestamp >= began_at);
        own.any(|it| it.parent < block && block.round < it.round)
    }

    /// Whether it knows its votes, and none is of this epoch.
    pub fn ends_before(&self, committee: &Committee) -> bool {
        (Timestamp(1)..=committee.root_timestamp()).contains(&self.voted_until)
    }
}
