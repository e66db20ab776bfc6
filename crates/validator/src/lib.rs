//! One validator, as a state machine without sockets, files, clocks or threads.
//!
//! An [`Input`] and the time go in, and [`Action`]s come out. The server and the
//! simulator both drive this very code, through [`Machine`].
//!
//! ```text
//! Submit ─► dissemination ─► certificate ─► ordering ─► commit ─► chain ─► Execute
//!                 ▲                            ▲                    │         │
//!                 └──── missing batches ───────│────────────────────┘         ▼
//!                                           catch-up          receipts ◄─ results
//! ```
//!
//! Dissemination and ordering are crates of their own and know nothing of each
//! other. This crate joins them, and adds the parts that lie between and
//! after them: the chain of blocks on their way to the disk and the ledger,
//! catching up, joining from a checkpoint, and the signatures on results.
//!
//! A [`Validator`] lives for one epoch. When a handover is synced it asks its driver for a new one,
//! which starts as after any restart. Outside the committee it only follows, and signs nothing.

mod action;
mod catch_up;
mod chain;
mod disk;
mod evidence;
mod handover;
mod history;
mod input;
mod job;
mod machine;
mod message;
mod participation;
mod prefix;
mod read_index;
mod readiness;
mod request_limiter;
mod results;
mod seals;
mod signing;
mod timekeeper;
mod uplink;
mod validator;
mod witnesses;

pub use action::{Action, Event, Refusal};
pub use catch_up::{CatchUpMessage, ChainCheck, CheckedChain};
pub use chain::Tip;
pub use disk::{
    Assignment, Executed, Execution, Loaded, Missing, OwnLog, Read, Restored, Skipped,
    VotingRecord, Write, Written,
};
pub use evidence::{Evidence, EvidenceError};
pub use handover::{Carryover, CheckedHandover, HandoverCheck, HandoverMessage};
pub use history::{
    Description, HistoryMessage, HistoryReply, HistoryRequest, HistoryStatus, LONGEST_ATTEMPT,
    Manifest, Offer, TIME_TO_STOP,
};
pub use input::Input;
pub use job::{Job, JobOutcome};
pub use machine::{Config, Machine, Status};
pub use message::{LossMessage, Message, Notice, Release};
pub use participation::Hindrance;
pub use prefix::{CheckedPrefix, PrefixCheck};
pub use read_index::{Cover, ReadIndexMessage};
pub use readiness::Readiness;
pub use results::{CheckedResults, Progress, ResultsCheck, ResultsMessage};
pub use seals::{CheckedSeal, SealCheck, SealMessage};
pub use signing::{Contact, Unsigned};
pub use tidewater_dissemination::{ClientId, Config as DisseminationConfig, Room};
pub use tidewater_ordering::{Anchor, Mark};
pub use timekeeper::{ClockFault, ClockMessage, ClockReading, ClockReport, Timekeeper};
pub use uplink::UplinkMessage;
pub use validator::Validator;
