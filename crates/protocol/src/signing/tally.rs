//! Turning shares into a certificate: add them up first, and verify once.
//!
//! Checking one share costs as much as checking the sum of a hundred, so shares
//! are looked at singly only when their sum is wrong. Whoever sent a bad one is
//! named, so that the caller need never pay for that validator's lies again.

use crate::{Certified, Claim, Committee, Share, SignerSet, Statement, ValidatorIndex, Verified};

/// The unchecked shares of one statement, at most one from each validator.
///
/// The caller must know that each share came from the validator that it names,
/// or a liar could take an honest validator's place and have it blamed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tally<S> {
    statement: S,
    signers: SignerSet,
    shares: Vec<Share>,
}

impl<S: Statement + Clone> Tally<S> {
    /// A tally without shares.
    pub fn new(statement: S) -> Self {
        Self { statement, signers: SignerSet::default(), shares: Vec::new() }
    }

    /// What the shares are said to sign.
    pub fn statement(&self) -> &S {
        &self.statement
    }

    /// Whose shares it holds.
    pub fn signers(&self) -> &SignerSet {
        &self.signers
    }

    /// The share of one validator.
    pub fn share_of(&self, signer: ValidatorIndex) -> Option<Share> {
        self.shares.iter().copied().find(|share| share.signer == signer)
    }

    /// Adds a share, and says whether it is its signer's first.
    pub fn add(&mut self, share: Share) -> bool {
        let is_first = self.signers.insert(share.signer);
        if is_first {
            self.shares.push(share);
        }
        is_first
    }

    /// Drops the shares of these validators.
    pub fn remove(&mut self, signers: &SignerSet) {
        self.shares.retain(|share| !signers.contains(share.signer));
        self.signers = self.shares.iter().map(|share| share.signer).collect();
    }

    /// Whether there are enough shares, should they all be good.
    pub fn is_full(&self, committee: &Committee) -> bool {
        self.shares.len() >= committee.required(self.statement.threshold())
            && self.statement.is_vouched_for_by(&self.signers, committee)
    }

    /// The sum of the shares, unchecked, for a caller that checks many at once.
    pub fn sum(&self, committee: &Committee) -> Option<Certified<S>> {
        let Claim { signers, signature, .. } = self.claim(committee, &self.shares)?;
        Some(Certified { statement: self.statement.clone(), signers, signature })
    }

    /// Makes the certificate if there are enough good shares. The shares of
    /// `liars` are dropped unseen, and the sender of a bad share joins them.
    pub fn certify(
        &mut self,
        committee: &Committee,
        liars: &mut SignerSet,
    ) -> Option<Verified<Certified<S>>> {
        if !self.is_full_without(committee, liars) {
            return None;
        }
        let sum = self.true_sum(committee, liars)?;
        self.is_full(committee).then(|| Verified::assume(sum))
    }

    /// Drops the bad shares, and returns the checked sum of the others, however few they are.
    /// Whoever spoils the sum joins `liars`, so the same shares never spoil it twice.
    pub fn true_sum(
        &mut self,
        committee: &Committee,
        liars: &mut SignerSet,
    ) -> Option<Certified<S>> {
        if self.shares.is_empty() {
            return None;
        }
        if let Some(sum) = self.checked_sum(committee, &self.shares) {
            return Some(sum);
        }
        self.find_liars(committee, &self.shares, liars);
        self.remove(liars);
        let sum = self.checked_sum(committee, &self.shares);
        // Good shares make a bad sum only if their keys add up to zero. An honest key is in no
        // such sum, since every signer has proven that it knows its own secret.
        if sum.is_none() {
            liars.extend(self.signers.iter());
            self.remove(liars);
        }
        sum
    }

    fn is_full_without(&mut self, committee: &Committee, liars: &SignerSet) -> bool {
        if self.is_full(committee) && !liars.is_empty() {
            self.remove(liars);
        }
        self.is_full(committee)
    }

    /// Halves a set of shares whose sum is wrong until the bad ones stand alone.
    fn find_liars(&self, committee: &Committee, bad: &[Share], liars: &mut SignerSet) {
        if let [share] = bad {
            liars.insert(share.signer);
            return;
        }
        for half in bad.chunks(bad.len().div_ceil(2)) {
            if self.checked_sum(committee, half).is_none() {
                self.find_liars(committee, half, liars);
            }
        }
    }

    fn checked_sum(&self, committee: &Committee, shares: &[Share]) -> Option<Certified<S>> {
        let claim = self.claim(committee, shares)?;
        committee.verifier().verify(std::slice::from_ref(&claim)).then_some(())?;
        let Claim { signers, signature, .. } = claim;
        Some(Certified { statement: self.statement.clone(), signers, signature })
    }

    fn claim(&self, committee: &Committee, shares: &[Share]) -> Option<Claim> {
        let signatures: Vec<_> = shares.iter().map(|share| share.signature).collect();
        Some(Claim {
            signers: shares.iter().map(|share| share.signer).collect(),
            message: committee.message(&self.statement),
            signature: committee.verifier().aggregate(&signatures)?,
        })
    }
}
