//! The slow way to a certificate, for batches that statements have not ordered in time.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{self, byte_string};
use crate::{
    BatchError, BatchHeader, Certified, Committee, Digest, Epoch, Excused, Kind, SignerSet,
    Statement, Timestamp, ValidatorIndex,
};

byte_string! {
    /// A bundle's name: its hash.
    BundleDigest, 32
}

/// One certificate for all the batches of a bundle.
pub type BundleCertificate = Certified<Bundle>;

/// An author's oldest unordered batches. A signature on it gives the [promise](BatchHeader) for
/// each of them that can still be ordered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    /// The epoch of its batches.
    pub epoch: Epoch,
    /// Their author.
    pub author: ValidatorIndex,
    /// When it was made. A later bundle of the same author replaces it.
    pub sealed_at: Timestamp,
    /// A signer is excused from checking a batch only if both this and the batch's header say so.
    /// So a bundle can name more checkers.
    pub excused: Excused,
    /// Oldest first.
    #[borsh(deserialize_with = "codec::read_list")]
    pub batches: Vec<BatchHeader>,
}

impl Bundle {
    /// The most batches in a bundle. One bundle of every author then fits a block of 80 kB.
    pub const MAX_BATCHES: usize = 8;

    /// The most in a bundle of this committee. From version 5 a very large one has fewer, so that a
    /// bundle of every author still fits one message (L4).
    pub fn max_batches(committee: &Committee) -> usize {
        const IN_ONE_MESSAGE: usize = 5_000;
        if !committee.configuration().rules().fitted_bundles {
            return Self::MAX_BATCHES;
        }
        (IN_ONE_MESSAGE / committee.size()).min(Self::MAX_BATCHES)
    }

    /// The bundle's name.
    pub fn digest(&self) -> BundleDigest {
        BundleDigest(Digest::of("bundle", self).0)
    }

    /// The latest timestamp of a block that may order any of its batches.
    pub fn expiry(&self) -> Timestamp {
        self.batches.iter().map(|header| header.expiry).max().unwrap_or(self.sealed_at)
    }

    /// Whether `signer` must check the client signatures of this batch of the bundle.
    pub fn is_checker(&self, signer: ValidatorIndex, batch: &BatchHeader) -> bool {
        !(self.excused.contains(signer) && batch.excused.contains(signer))
    }

    /// Checks that it names a few different batches of its author, all within the limits of genesis.
    pub fn check_limits(&self, committee: &Committee) -> Result<(), BatchError> {
        if self.epoch != committee.epoch() {
            return Err(BatchError::OtherEpoch);
        }
        if !(1..=Self::max_batches(committee)).contains(&self.batches.len()) {
            return Err(BatchError::Size);
        }
        self.batches.iter().enumerate().try_for_each(|(index, header)| {
            if header.author != self.author || self.batches[..index].contains(header) {
                return Err(BatchError::Misbundled);
            }
            header.check_limits(committee)
        })
    }
}

impl Statement for Bundle {
    const KIND: Kind = Kind::BundleStored;

    /// One of f+1 checkers is honest, so every transfer of every batch is well signed.
    fn is_vouched_for_by(&self, signers: &SignerSet, committee: &Committee) -> bool {
        let is_checked = |batch| {
            let checkers = signers.iter().filter(|&signer| self.is_checker(signer, batch));
            checkers.count() >= committee.one_honest()
        };
        self.batches.len() <= Self::MAX_BATCHES && self.batches.iter().all(is_checked)
    }
}
