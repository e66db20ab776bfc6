//! The lots that decide an election (L5).

use borsh::BorshSerialize;
use tidewater_protocol::{
    Committee, Digest, Kind, Signature, Statement, Threshold, ValidatorIndex,
};

/// The most groups that take turns. With more, the wins that liars are still allowed would already
/// break P6, and liars that filled whole groups would be sure of them.
const MAX_GROUPS: usize = 5;

/// Whether the committee is small enough to be split into groups that take turns.
pub(crate) fn takes_turns(committee: &Committee) -> bool {
    committee.one_honest() <= MAX_GROUPS
}

/// What a validator signs to draw its lot: the number of the draw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Ticket(pub u64);

impl Statement for Ticket {
    const KIND: Kind = Kind::Ticket;
    const THRESHOLD: Threshold = Threshold::OneHonest;
    /// Otherwise each handover that a liar forces would bring new lots. A ticket promises nothing.
    const IS_BOUND_TO_EPOCH: bool = false;
}

impl Ticket {
    /// The lot that a signature draws. The lowest wins.
    pub fn lot(signature: &Signature) -> Digest {
        Digest::of("ticket", signature)
    }

    /// The lot of a validator with this `signature`. That counts only if its key is a founder's.
    pub fn lot_of(
        self,
        validator: ValidatorIndex,
        signature: &Signature,
        committee: &Committee,
    ) -> Digest {
        if committee.has_founding_key(validator) {
            Self::lot(signature)
        } else {
            Digest::of("seat", &(committee.network(), self, validator))
        }
    }

    /// Whether a validator has priority in this draw, and so beats all that have none.
    pub fn favours(self, validator: ValidatorIndex, committee: &Committee) -> bool {
        let groups = committee.one_honest() as u64;
        !takes_turns(committee) || u64::from(validator.0) % groups == self.0 % groups
    }
}
