//! Turns transfers into certified batches, and gets every committed batch onto the local disk.

mod action;
mod job;
mod message;
mod queue;

pub use action::{Action, Admission};
pub use job::{Job, Outcome};
pub use message::{BatchShare, Message, Parcel};

/// Tells one client from another, so that each gets its fair turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);
