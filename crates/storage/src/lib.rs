//! A validator's disk.
//!
//! A [`Store`] keeps batches, blocks, results and the ledger's records in one checksummed,
//! append-only log, in which every payload is written once. Beside it are a small
//! [`VotingLog`] and the lists of checkpoints. All of it runs over the [`Disk`] trait and leaves no
//! thread running, so the simulator drives the very code that a real validator does.
//!
//! What it guarantees:
//!
//! - What a call reported durable survives a power loss at any later moment. Of the rest, a
//!   prefix survives.
//! - A read returns what was written or an error, never other bytes. Damage is repaired by
//!   writing the record again.
//! - After a failed sync nothing is reported durable any more.
//! - A full disk refuses batches first and votes last, and never stops a read or a start.
//! - The log holds only what is recent, so memory and the time to start are bounded.
//!
//! `docs/spec/storage.md` has the rules, and this crate's `README.md` the formats.

pub mod disk;
mod error;
mod fuse;
mod identity;
mod log;
mod names;
mod options;
mod record;
mod record_file;
mod scan;
mod store;
mod volume;
mod voting;

pub use disk::{Disk, Folder};
pub use error::Error;
pub use identity::{FORMAT, Identity};
pub use log::Recovery;
pub use names::{is_numbered, is_own_name};
pub use options::Options;
pub use store::{Store, TrimPoint, Uncommitted, page_of};
pub use voting::{VotingEntry, VotingHistory, VotingLog};
