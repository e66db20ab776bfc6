//! The mark: all that a signer remembers, and the check that it makes before it signs (S7, S10).
//!
//! A validator's disk and memory may be old, and it may run twice. Its signer's are neither. So the
//! signer runs the [`Rules`] once more, on its own copy, and all that it ever signs is what one
//! honest validator could have signed. It believes the validator that certificates are genuine.

use std::cmp::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    BlockDigest, CommitVote, Digest, Epoch, Epochs, NetworkId, Round, Statement, Timestamp, Vote,
};

use super::{Ground, Past, Rules, Unsafe};
use crate::{Reach, Timeout};

/// A statement that limits what its signer may sign later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Pledge {
    /// With the block's parent, and why it may extend that.
    Vote(Vote, BlockDigest, Ground),
    /// For a certified block.
    CommitVote(CommitVote),
    /// For the round in progress.
    Timeout(Timeout),
}

impl Pledge {
    /// The bytes to sign.
    pub fn message(&self, network: NetworkId, epoch: Epoch) -> Vec<u8> {
        match self {
            Self::Vote(vote, ..) => vote.message(network, epoch),
            Self::CommitVote(vote) => vote.message(network, epoch),
            Self::Timeout(timeout) => timeout.message(network, epoch),
        }
    }

    /// The vote, if it is for a new block that marks no loss. No open acceptance allows one (S14).
    pub fn ordinary_vote(&self) -> Option<Vote> {
        let Self::Vote(vote, _, ground) = *self else { return None };
        (ground != Ground::Final && !vote.marks_loss()).then_some(vote)
    }

    fn bind(self, rules: &mut Rules) -> Result<(), Unsafe> {
        match self {
            Self::Vote(vote, parent, ground) => rules.vote(vote, parent, ground),
            Self::CommitVote(CommitVote(block)) => rules.commit_vote(block).map(drop),
            Self::Timeout(timeout) => {
                rules.observe(timeout.highest);
                (rules.time_out(timeout.round) == timeout).then_some(()).ok_or(Unsafe::Forgotten)
            }
        }
    }
}

/// Names a chain of handovers by its newest. The default is the empty chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    /// The epoch that this handover begins.
    pub epoch: Epoch,
    /// Its hash, which covers all before it.
    pub hash: Digest,
}

impl Anchor {
    /// That of the whole of `epochs`.
    pub fn of(epochs: &Epochs) -> Self {
        Self { epoch: epochs.newest().epoch(), hash: epochs.hashes().last().unwrap_or_default() }
    }

    /// Whether `epochs` is this chain, or extends it.
    pub fn is_in(self, epochs: &Epochs) -> bool {
        epochs.hash_of(self.epoch).unwrap_or_default() == self.hash
    }
}

/// What a validator asks its signer to note, once its own record of it is synced (S5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarkEntry {
    /// The epoch in which it signs.
    pub epoch: Epoch,
    /// Its handovers.
    pub anchor: Anchor,
    /// The mark's anchor as it last heard it, which it has found among those.
    pub known_anchor: Anchor,
    /// The loss of the mark that it knew of when its handshake began.
    pub known_loss: Option<u64>,
    /// The last round that it sat out after that handshake.
    pub fence: Round,
    /// Whether it has shown that its epoch had not ended by then. Only that ends a loss (S8, S9).
    pub is_current: bool,
    /// How far it has come.
    pub reach: Reach,
    /// What it wants signed, if anything.
    pub pledge: Option<Pledge>,
}

/// How far a validator's keys have signed. The default is that of keys which never have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// Set while they may have signed more than this says (S8). Each loss has another number.
    pub loss: Option<u64>,
    /// They are done with all epochs before this one.
    pub epoch: Epoch,
    /// The handovers that led there.
    pub anchor: Anchor,
    /// How far they have come in it.
    pub reach: Reach,
    rules: Rules,
}

impl Mark {
    /// No pledge has this round. A reach with it gives only the rank of the highest certificate that the
    /// validator held when it accepted a loss (S11).
    pub const ACCEPTED: Round = Round(u64::MAX);

    /// That of keys which have signed nothing since this handover.
    pub fn entering(anchor: Anchor) -> Self {
        Self { epoch: anchor.epoch, anchor, ..Self::default() }
    }

    /// Whether it says that its keys have signed nothing since this handover.
    pub fn is_blank_since(&self, anchor: Anchor) -> bool {
        let reach = if self.is_of_acceptance() { Reach::default() } else { self.reach };
        Self { reach, ..*self } == Self::entering(anchor)
    }

    fn is_of_acceptance(&self) -> bool {
        self.reach.round == Self::ACCEPTED && self.rules == Rules::default()
    }

    /// The timestamp of the block that was last voted for in its epoch, unless that marks a loss. Or zero.
    pub fn voted_until(&self) -> Timestamp {
        let ordinary = self.rules.last_vote().filter(|it| !it.marks_loss());
        ordinary.map(|it| it.timestamp).unwrap_or_default()
    }

    /// What is left of it if it may be old. Even then, the epochs before its own have ended.
    pub fn lost(self, loss: u64) -> Self {
        Self { loss: Some(loss), epoch: self.epoch, anchor: self.anchor, ..Self::default() }
    }

    /// What it tells a validator that is in `epoch`.
    pub fn past_in(&self, epoch: Epoch) -> Past {
        match self.recorded_in(epoch) {
            Past::Within(_) | Past::Accepted(_) if self.loss.is_some() => Past::Unknown,
            past => past,
        }
    }

    fn recorded_in(&self, epoch: Epoch) -> Past {
        match self.epoch.cmp(&epoch) {
            Ordering::Less => Past::default(),
            Ordering::Equal if self.is_of_acceptance() => Past::Accepted(self.reach.certified),
            Ordering::Equal => Past::Within(self.reach),
            Ordering::Greater => Past::Ended,
        }
    }

    /// S10: the mark that must be synced before the pledge of `entry` is signed, if it may be.
    pub fn after(&self, entry: &MarkEntry) -> Result<Self, Unsafe> {
        let MarkEntry { epoch, anchor, reach, .. } = *entry;
        let knows_of_loss = self.loss.is_none() || self.loss == entry.known_loss;
        if !knows_of_loss || !self.recorded_in(epoch).counts_itself(reach) {
            return Err(Unsafe::Forgotten);
        }
        let extends = entry.known_anchor == self.anchor && anchor.epoch > self.anchor.epoch;
        // A mark never goes back, so it enters only an epoch that a handover has begun. But see S9.
        let is_guests = self.loss.is_some() && entry.pledge.is_none();
        let has_begun = epoch == anchor.epoch || (is_guests && epoch == anchor.epoch.next());
        if !has_begun || (anchor != self.anchor && !extends) {
            return Err(Unsafe::OtherChain);
        }
        let mut rules = if epoch == self.epoch { self.rules } else { Rules::default() };
        if self.loss.is_some() {
            rules.time_out(entry.fence);
        }
        entry.pledge.map_or(Ok(()), |pledge| pledge.bind(&mut rules))?;
        Ok(Self { loss: self.loss.filter(|_| !entry.is_current), epoch, anchor, reach, rules })
    }
}

#[cfg(test)]
mod tests;
