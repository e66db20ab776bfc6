//! How the members change their network: the log entries, and the rules that judge them.
//!
//! A quorum approves an [`Amendment`], or one member its own [`KeyChange`]. Either is then
//! *pending* until the validators that it affects have declared themselves [`Ready`]. The block in
//! which that happens is the last of its epoch. [`Governance`] is the state of all this. The
//! rules are numbered G1 to G18 in `docs/spec/amendments.md`.

mod agreement;
mod amendment;
mod entry;
mod error;
mod judge;
mod key_changes;
mod losses;
mod next_quorum;
mod proof;
mod renewal;
mod state;
mod upgrading;
mod words;

pub use amendment::{Amendment, Change};
pub use entry::{GoWithout, GovernanceEntry, KeyChange, Ready};
pub use error::GovernanceError;
pub use key_changes::PendingKeyChange;
pub use next_quorum::NextQuorum;
pub use proof::{Applicant, Approval, Approved, Document, Ed25519Signature, KeyProof};
pub use state::{Governance, PendingAmendment};
