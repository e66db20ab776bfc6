//! Carries what earlier builds stored over to this one (`docs/compatibility.md`).
//!
//! An old data folder is converted by replay: its blocks go through a new replica like any others,
//! and the results are compared with those that were signed. This is the only crate that knows the
//! old formats.
//!
//! What it guarantees:
//!
//! - No old file is changed or deleted. They are moved aside once the old protocol has ended.
//! - It may be stopped at any moment, and the next run carries on.
//! - Memory does not grow with history.

mod audited;
mod ending;
mod error;
pub mod format_2;
mod layout;
mod member;
mod network;
mod old;
mod replay;
mod restarts;
#[cfg(test)]
mod tests;

pub use audited::history_to_audit;
pub use error::Error;
pub use member::{
    Conversion, Unfinished, convert, may_need_old_program, prepare_first_start, prepare_start,
};
pub use network::end_old_protocol;
pub use old::{OldFolder, OldLog};
pub use replay::Gap;

/// How far a conversion has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// What it is doing.
    pub stage: Stage,
    /// How many segments or blocks are done.
    pub done: u64,
    /// How many there are.
    pub total: u64,
}

/// The two passes over the old log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Finding the records in its segments.
    Scanning,
    /// Executing its blocks.
    Replaying,
}
