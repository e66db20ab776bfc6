//! Signatures: what is signed, by whom, and how many make a proof.
//!
//! A validator signs a [`Statement`] and sends the [`Share`]. A [`Tally`]
//! gathers shares until they make the statement [`Certified`]. The mathematics
//! sits behind [`Signer`] and [`Verifier`], so that a simulator can replace it
//! with something cheap and run everything else unchanged.

mod certified;
mod production;
mod scheme;
mod signer_set;
mod statement;
mod tally;
mod verified;

pub use certified::{Certified, Share, SignatureError, Signed};
pub(crate) use production::make_hints;
pub use production::{ProductionVerifier, ValidatorKey, ValidatorPublicKey, verify_key_proofs};
pub use scheme::{Claim, Signature, Signer, Verifier};
pub use signer_set::SignerSet;
pub use statement::{Kind, Statement, Threshold};
pub use tally::Tally;
pub use verified::Verified;
