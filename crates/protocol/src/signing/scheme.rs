//! The boundary behind which the cryptography lives.

use crate::codec::byte_string;
use crate::{
    Batch, Committee, GenesisError, KeyProof, Member, Share, Signed, SignerSet, Statement,
    Transfer, ValidatorIndex,
};

byte_string! {
    /// One validator's BLS signature, or the sum of several: a point of G1.
    ///
    /// It is not compressed. A leader adds up 100,000 of these a second, and
    /// decompressing one costs over twenty times as much as adding it.
    Signature, 96
}

/// Holds one validator's secret key.
pub trait Signer: Send + Sync {
    /// Which validator this is.
    fn index(&self) -> ValidatorIndex;

    /// Signs bytes that came from [`Committee::message`].
    fn sign_message(&self, message: &[u8]) -> Signature;
}

impl dyn Signer + '_ {
    /// This validator's share of a certificate for `statement`.
    pub fn share<S: Statement>(&self, committee: &Committee, statement: &S) -> Share {
        Share { signer: self.index(), signature: self.sign_message(&committee.message(statement)) }
    }

    /// `statement` together with this validator's share.
    pub fn sign<S: Statement>(&self, committee: &Committee, statement: S) -> Signed<S> {
        Signed { share: self.share(committee, &statement), statement }
    }
}

/// The claim that a signature is the sum of some validators' signatures on one message.
#[derive(Clone, Debug)]
pub struct Claim {
    /// Who is said to have signed.
    pub signers: SignerSet,
    /// What they are said to have signed.
    pub message: Vec<u8>,
    /// The sum of their signatures.
    pub signature: Signature,
}

/// Holds a committee's public keys.
pub trait Verifier: Send + Sync {
    /// A verifier of the same kind for a later committee, whose proofs of possession the committee
    /// before it has checked.
    fn for_members(&self, members: &[Member]) -> Result<Box<dyn Verifier>, GenesisError>;

    /// Adds signatures up without checking them. Fails if there are none, or
    /// if one is not a signature at all.
    fn aggregate(&self, signatures: &[Signature]) -> Option<Signature>;

    /// Whether every claim is true. Many at once cost less than each alone.
    /// A claim without signers, or with one outside the committee, is false.
    fn verify(&self, claims: &[Claim]) -> bool;

    /// Whether every transfer is signed by all of its signers, and its
    /// [key proofs](Transfer::key_proofs) are good.
    fn verify_transfers(&self, transfers: &[Transfer]) -> bool;

    /// Whether all of these signatures are good.
    fn verify_key_proofs(&self, proofs: &[KeyProof]) -> bool {
        crate::verify_key_proofs(proofs)
    }

    /// Whether all the transfers of these batches are well signed.
    fn verify_batches(&self, batches: &[&Batch]) -> bool {
        self.verify_transfers(&Vec::from_iter(batches.iter().flat_map(|batch| batch.transfers())))
    }
}
