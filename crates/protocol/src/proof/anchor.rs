//! The three proofs of a block's results: its own signatures, a seal, or a handover (H8).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Basis, BlockResults, Certified, CertifiedResults, CertifiedSeal, Committee, Epoch, MerklePath,
    ReceiptError, ResultsVote, Seal, Signature, SignatureError, SignerSet,
};

/// Ties a block's results to the results root of a seal or of a handover.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Anchor {
    /// From [`BlockResults::leaf`] to that root.
    pub path: MerklePath,
    /// The seal. Without one, the root is in the handover that began the proof's epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal: Option<Seal>,
}

/// Proof that a block is final and has these results.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ProvenResults {
    /// The results, and the epoch in which this proof is given.
    pub statement: ResultsVote,
    /// Who signed the statement, or the anchor's seal. Under a handover, nobody.
    pub signers: SignerSet,
    /// The sum of their signatures. Under a handover, zeros.
    pub signature: Signature,
    /// Absent while the block's own signatures are kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub anchor: Option<Box<Anchor>>,
}

const NO_SIGNATURE: Signature = Signature([0; 96]);

impl From<CertifiedResults> for ProvenResults {
    fn from(Certified { statement, signers, signature }: CertifiedResults) -> Self {
        Self { statement, signers, signature, anchor: None }
    }
}

impl ProvenResults {
    /// Results from which `path` leads to the root of `sealed`.
    pub fn under_seal(results: BlockResults, path: MerklePath, sealed: &CertifiedSeal) -> Self {
        Self {
            statement: results.vote(Basis::Committed, sealed.statement.epoch),
            signers: sealed.signers.clone(),
            signature: sealed.signature,
            anchor: Some(Box::new(Anchor { path, seal: Some(sealed.statement.seal) })),
        }
    }

    /// Results from which `path` leads to the root of the handover that began `epoch`.
    pub fn under_handover(results: BlockResults, path: MerklePath, epoch: Epoch) -> Self {
        Self {
            statement: results.vote(Basis::Committed, epoch),
            signers: SignerSet::default(),
            signature: NO_SIGNATURE,
            anchor: Some(Box::new(Anchor { path, seal: None })),
        }
    }

    /// Whether it rests on a handover. Only such a proof outlasts its epoch.
    pub fn is_under_handover(&self) -> bool {
        self.anchor.as_ref().is_some_and(|anchor| anchor.seal.is_none())
    }

    /// The block's own signatures, if it rests on them.
    pub fn signed(&self) -> Option<CertifiedResults> {
        self.anchor.is_none().then(|| self.with_signatures(self.statement))
    }

    /// The seal that it rests on, if any.
    pub fn sealed(&self) -> Option<CertifiedSeal> {
        Some(self.with_signatures(self.anchor.as_ref()?.seal?.vote(self.statement.epoch)))
    }

    fn with_signatures<S>(&self, statement: S) -> Certified<S> {
        Certified { statement, signers: self.signers.clone(), signature: self.signature }
    }

    /// Checks it against the committee of the epoch that it names.
    pub fn check(&self, committee: &Committee) -> Result<(), ReceiptError> {
        self.check_path(committee)?;
        self.sealed().map_or(Ok(()), |sealed| sealed.check(committee))?;
        Ok(self.signed().map_or(Ok(()), |signed| signed.check(committee))?)
    }

    /// Checks all but the signature, for a caller that has verified [`Self::sealed`] before.
    pub fn check_path(&self, committee: &Committee) -> Result<(), ReceiptError> {
        if self.statement.epoch != committee.epoch() {
            return Err(SignatureError::Invalid.into());
        }
        let Some(anchor) = &self.anchor else { return Ok(()) };
        let is_unsigned = self.signers.is_empty() && self.signature == NO_SIGNATURE;
        let root = match anchor.seal {
            Some(seal) => committee.configuration().rules().seals.then_some(seal.results_root),
            None => committee.earlier_results().filter(|_| is_unsigned),
        };
        let leads_there = root.is_some() && anchor.path.root_from(self.statement.leaf()) == root;
        if leads_there && self.statement.basis == Basis::Committed {
            Ok(())
        } else {
            Err(ReceiptError::NotAnchored)
        }
    }
}
