//! Gathering the signatures that turn a block's results into receipts (R1 to R4).
//!
//! A validator usually knows a block's results before it votes to commit the block. Its signature
//! on them then travels with that vote, so the receipts are ready as soon as the block is final.
//! If those signatures are short of a quorum by then, it signs again as having committed the block,
//! and f+1 of these are enough.
//!
//! One that still lacks signatures a little later, because it was slow, cut off or
//! restarted, asks: a peer answers with the certificate if it has one, and with
//! its own share if it has not. So a restart never strands a receipt.
//!
//! A block that lies under a seal or a handover needs no signatures, and gets no more (H8).

mod collector;
mod frontier;
mod race;
mod server;
mod shares;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Certified, CertifiedResults, Committee, Height, ResultsVote, Signed, SignerSet, Tally,
    ValidatorIndex, Verified, codec,
};

pub(crate) use collector::Collector;
pub(crate) use frontier::Frontier;
pub use frontier::Progress;
pub(crate) use server::{ResultsAnswer, Server};

/// The most blocks that one message is about.
const MAX_HEIGHTS: usize = 256;

/// What validators say about results.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ResultsMessage {
    /// This is what I got by executing these blocks.
    Shares(#[borsh(deserialize_with = "codec::read_list")] Vec<Signed<ResultsVote>>),
    /// I lack the signatures for these blocks. With no block named: I lag, so how far have you come?
    /// A validator that does not know [`Self::Progress`] never asks that, and does not answer it.
    Request(#[borsh(deserialize_with = "codec::read_list")] Vec<Height>),
    /// Here are some of those that you lack.
    Certificates(#[borsh(deserialize_with = "codec::read_list")] Vec<CertifiedResults>),
    /// I have come this far.
    Progress(Progress),
}

/// Checks signatures on results.
#[derive(Clone, Debug)]
pub enum ResultsCheck {
    /// Makes a certificate of shares.
    Shares(Tally<ResultsVote>),
    /// Checks the certificates that a peer sent.
    Certificates(ValidatorIndex, Vec<CertifiedResults>),
}

/// What a [`ResultsCheck`] found.
#[derive(Clone, Debug)]
pub struct CheckedResults {
    /// The blocks that it was about.
    heights: Vec<Height>,
    certified: Vec<Verified<CertifiedResults>>,
    liars: SignerSet,
    /// The peer that sent the certificates, if one did.
    source: Option<ValidatorIndex>,
}

impl ResultsCheck {
    pub(crate) fn run(self, committee: &Committee) -> CheckedResults {
        let mut liars = SignerSet::default();
        match self {
            Self::Shares(mut tally) => {
                let certified = tally.certify(committee, &mut liars).into_iter().collect();
                let heights = vec![tally.statement().height];
                CheckedResults { heights, certified, liars, source: None }
            }
            Self::Certificates(peer, mut certificates) => {
                let heights = certificates.iter().map(|it| it.statement.height).collect();
                if Certified::check_all(&certificates, committee).is_err() {
                    liars.insert(peer);
                    certificates.clear();
                }
                let certified = certificates.into_iter().map(Verified::assume).collect();
                CheckedResults { heights, certified, liars, source: Some(peer) }
            }
        }
    }
}

#[cfg(test)]
mod tests;
