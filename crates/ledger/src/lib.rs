//! Executes committed transfers: balances, seen ids and results.
//!
//! The [`Ledger`] is a function of the committed log and of nothing else: it has no clock and no
//! disk. The rules that it keeps are numbered E1 and B1 and up in `docs/spec/ledger.md`.
//!
//! A block is executed in steps, so that whoever shares the ledger with readers can let them in
//! between two batches, and can hash outside the lock:
//!
//! 1. [`Ledger::begin_block`];
//! 2. for each batch, [`Instruction::all_of`], [`Ledger::apply`] and [`ExecutedBatch::new`];
//! 3. [`ExecutedBlock::new`] and [`Ledger::finish_block`].
//!
//! The block is then *tentative*, and more blocks can be executed on top of it.
//! [`Ledger::finalize`] makes the oldest tentative block final, and [`Ledger::roll_back`] undoes
//! them all. Readers see final blocks only.

mod accounts;
mod ageing;
mod book_reads;
mod books;
mod checkpoint;
mod controls;
mod cuts;
mod epochs;
mod guards;
mod holds;
mod instruction;
mod ledger;
mod line;
mod look_ahead;
mod policy;
mod prefetch;
mod reads;
mod recent;
mod references;
mod results;
mod room;
mod rows;
mod rules;
mod seen;
mod shard;
mod slab;
mod table;
mod undo_log;
mod varint;
mod wallet_hash;
mod window;

pub use book_reads::{BookEntries, BookPage, BookView};
pub use books::BookNumber;
pub use checkpoint::{Capture, Layout, Malformed, Progress, Writing};
pub use instruction::Instruction;
pub use ledger::Ledger;
pub use line::{Debit, Line, Link, Opening};
pub use reads::Sighting;
pub use results::{ExecutedBatch, ExecutedBlock};
pub use room::Room;
pub use seen::{Bucket, Fingerprint, SealedIds, fingerprint};
