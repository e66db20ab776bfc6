//! Statements with one signature, and with enough of them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Claim, Committee, Signature, SignerSet, Statement, ValidatorIndex, Verified};

/// Why signatures do not prove their statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    /// Too few signed.
    #[error("{signers} validators signed, but {required} must")]
    TooFewSigners {
        /// How many signed.
        signers: usize,
        /// How many must.
        required: usize,
    },
    /// Enough signed, but too many of them were excused from checking.
    #[error("too few of the signers had to check what they signed")]
    TooFewCheckers,
    /// The named validators did not sign this, on this network.
    #[error("the signature is not that of the named validators of this network")]
    Invalid,
}

/// One validator's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Share {
    /// Who signed.
    pub signer: ValidatorIndex,
    /// The signature.
    pub signature: Signature,
}

/// A statement and one validator's signature on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signed<S> {
    /// What is said.
    pub statement: S,
    /// Who says it.
    pub share: Share,
}

impl<S: Statement> Signed<S> {
    /// Checks the signature.
    pub fn check(&self, committee: &Committee) -> Result<(), SignatureError> {
        check_claims(committee, &[self.claim(committee)])
    }

    /// What must be true of the signature, for a joint check with statements of other kinds.
    pub fn claim(&self, committee: &Committee) -> Claim {
        Claim {
            signers: SignerSet::from_iter([self.share.signer]),
            message: committee.message(&self.statement),
            signature: self.share.signature,
        }
    }
}

/// A statement and the summed signatures of enough validators to make it certain.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Certified<S> {
    /// What is said.
    pub statement: S,
    /// Who says it.
    pub signers: SignerSet,
    /// The sum of their signatures.
    pub signature: Signature,
}

impl<S: Statement> Certified<S> {
    /// Checks the number of signers and their signature.
    pub fn check(&self, committee: &Committee) -> Result<(), SignatureError> {
        Self::check_all([self], committee)
    }

    /// Checks many certificates for less than the cost of each alone. If one
    /// is bad, this does not say which.
    pub fn check_all<'a>(
        certificates: impl IntoIterator<Item = &'a Self>,
        committee: &Committee,
    ) -> Result<(), SignatureError>
    where
        S: 'a,
    {
        let claims = certificates.into_iter().map(|certificate| certificate.claim(committee));
        check_claims(committee, &claims.collect::<Result<Vec<_>, _>>()?)
    }

    /// Checks the certificate and marks it so.
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, SignatureError> {
        self.check(committee).map(|()| Verified::assume(self))
    }

    /// Checks the signers, and says what must be true of the signature.
    pub fn claim(&self, committee: &Committee) -> Result<Claim, SignatureError> {
        self.statement.check_signers(&self.signers, committee)?;
        let message = committee.message(&self.statement);
        Ok(Claim { signers: self.signers.clone(), message, signature: self.signature })
    }
}

fn check_claims(committee: &Committee, claims: &[Claim]) -> Result<(), SignatureError> {
    if committee.verifier().verify(claims) { Ok(()) } else { Err(SignatureError::Invalid) }
}
