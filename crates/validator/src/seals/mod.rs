//! Gathering a quorum's signatures on the seal of each cut (Z2 to Z4 in `docs/spec/epochs.md`).
//!
//! A member signs a cut's seal once the cut is synced, and sends its share to everyone. Whoever
//! still lacks a quorum a little later asks. A seal covers all cuts before it, so only the newest
//! is kept, and one that was missed is never made up for.

mod collector;

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    CertifiedSeal, Committee, CutNumber, SealVote, Signed, SignerSet, Tally, ValidatorIndex,
    Verified,
};

pub(crate) use self::collector::Collector;

/// What validators say about seals.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SealMessage {
    /// I have synced this cut.
    Share(Box<Signed<SealVote>>),
    /// I have synced these cuts, and hold no seal of this epoch for any of them.
    Request(RangeInclusive<CutNumber>),
    /// This is the newest seal that I hold.
    Sealed(Box<CertifiedSeal>),
}

/// Checks signatures on a seal.
#[derive(Clone, Debug)]
pub enum SealCheck {
    /// Makes a certificate of shares.
    Shares(Tally<SealVote>),
    /// Checks the certificate that a peer sent.
    Certificate(ValidatorIndex, CertifiedSeal),
}

/// What a [`SealCheck`] found.
#[derive(Clone, Debug)]
pub struct CheckedSeal {
    certified: Option<Verified<CertifiedSeal>>,
    liars: SignerSet,
}

impl SealCheck {
    pub(crate) fn run(self, committee: &Committee) -> CheckedSeal {
        let mut liars = SignerSet::default();
        let certified = match self {
            Self::Shares(mut tally) => tally.certify(committee, &mut liars),
            Self::Certificate(peer, seal) => {
                seal.verify(committee).inspect_err(|_| _ = liars.insert(peer)).ok()
            }
        };
        CheckedSeal { certified, liars }
    }
}

#[cfg(test)]
mod tests;
