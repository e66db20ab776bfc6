//! Replays a validator's history from genesis, and trusts none of it.
//!
//! An [`Audit`] that reaches a height has shown, from genesis alone, that up to there:
//!
//! - the blocks form one chain, with rising timestamps, that a quorum committed or sealed;
//! - every certificate is a quorum's, in force at its block, and ordered only once;
//! - every batch is the certified one, and every transfer in it is signed by its sender;
//! - executing it all gives exactly the results that were signed or sealed;
//! - each epoch ends where execution says, with the handover that execution gives, signed by a
//!   quorum. Its blocks are proven by their hashes, which lead to that handover.
//!
//! It cannot show that the source has not left out the newest blocks; compare its last digest
//! with another validator's for that. It uses the validators' own ledger, so it finds a wrong
//! history and not a wrong rule.

mod archived;
mod audit;
mod batches;
mod chain;
mod chunks;
mod cuts;
mod finding;
mod folder;
mod kept;
mod parts;
mod source;

pub use archived::ArchivedHistory;
pub use audit::{Audit, Summary};
pub use finding::{AuditError, Finding};
pub use folder::DataFolder;
pub use kept::Kept;
pub use source::{Source, SourceError, Stretch};
