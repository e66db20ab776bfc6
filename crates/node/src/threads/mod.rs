//! The node's threads, and who hands what to whom.
//!
//! ```text
//! link-*, api ─► core ─► worker    checks signatures             ─┐
//!                 ▲  ├─► votes     syncs the voting log           │
//!                 │  ├─► log       syncs batches and commits      │
//!                 │  ├─► prepare   reads the next block's batches │
//!                 │  │   └► executor  runs it through the ledger  │
//!                 │  ├─► serve     reads for peers                │
//!                 │  └─► receipts  answers waiting clients        │
//!                 └───────────────────────────────────────────────┘
//! ```

mod archive;
mod coding;
mod core;
mod disk;
mod gathering;
mod group;
mod membership;
mod peers;
mod serve;
mod too_old;
mod workers;

pub(crate) use self::archive::{archive, put_up_signposts};
pub(crate) use self::coding::{code, gather};
pub(crate) use self::core::{Core, Machines};
pub(crate) use self::disk::{
    chunk, cut, execute, keep, persist_votes, prepare, repair, scrub, tally, write_log,
};
pub(crate) use self::group::{Stop, ThreadGroup};
pub(crate) use self::membership::tend_membership;
pub(crate) use self::peers::{Decoder, connect};
pub(crate) use self::serve::serve;
pub(crate) use self::too_old::TooOld;
pub(crate) use self::workers::work;
