//! The signer: it holds a validator's voting key and its mark, outside that validator's disk.
//!
//! ```text
//! validator ── Link ══ mutual TLS ══ Server ── Desk ─┬─ Keys      signer.key
//!                                                    └─ Marks     signer.mark
//! ```
//!
//! What it guarantees:
//!
//! - A vote, commit vote or timeout is signed only if [`Mark::after`](tidewater_ordering::Mark::after)
//!   allows it, and only once the new mark is synced. So however often a validator is restored or
//!   copied, its key never contradicts itself.
//! - Only between its operator's consent to a loss and the next of those does it take its validator's
//!   word that a block is final, and sign a commit vote for it.
//! - Other statements bind nothing. They need no sync, and have connections and threads of their
//!   own, so that no vote waits behind them.
//! - Only the holder of a validator's link key is served, and only with that validator's voting key.
//! - No request lowers a mark that is not lost, or erases a key without the handovers from its own genesis
//!   to the one that has retired it.
//!
//! It guards against a validator that is old, and not against one that lies. Its own files must
//! never be restored, or used by two signers.

mod desk;
mod files;
mod keys;
mod landmarks;
mod left_out;
mod link;
mod mark_file;
mod marks;
mod retirement;
mod server;
mod time_file;
mod wire;

pub use desk::Desk;
pub use files::{check_network, check_private, name_network};
pub use keys::Keys;
pub use landmarks::{MOST_COMMIT_BYTES, MOST_COMMITS};
pub use left_out::{Acceptance, LeftOut, Lineage};
pub use link::{Caller, Link, Queue, call_once};
pub use marks::Marks;
pub use retirement::Step;
pub use server::Server;
pub use wire::{Reply, Request, Status, take_frame};
