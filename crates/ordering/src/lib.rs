//! Agreement on the order of certified batches, as a state machine without
//! sockets, files, clocks or threads.
//!
//! With at most f of 3f+1 validators faulty, the blocks that honest validators
//! commit form one chain (P1), whatever the network does. Once the network is
//! stable, the batches of every bundle given to [`Ordering::offer`] are committed,
//! unless a newer bundle takes its place (P6).
//!
//! ```text
//! leader ── block ──► everyone votes ──► QC ──► everyone commit-votes ──► final
//!        ── block ──► ...        (the next does not wait for the last)
//! ```
//!
//! The protocol is Jolteon (two-chain HotStuff), with these departures:
//!
//! - Votes go to everyone, and a second vote commits. One honest leader suffices.
//! - A round holds many blocks, and its leader names the next.
//! - After a timeout everyone proposes, and an election by lot picks the leader, so
//!   thirty-three dead leaders in a row cost no more than one.
//! - Every start is treated as if the disk might be old.
//!
//! `docs/spec/ordering.md` numbers the rules that comments and tests cite. To read
//! the code, start at `safety/rules.rs`, which is all that P1 rests on, and then
//! at `advance` in `machine/steps.rs`.

mod action;
mod blocks;
mod config;
mod dating;
mod delay;
mod election;
mod evidence;
mod handshake;
mod job;
mod lag;
mod landmarks;
mod leader_watch;
mod loss;
mod machine;
mod message;
mod outbox;
mod peers;
mod pool;
mod proposals;
mod proposer;
mod roll_call;
mod safety;
mod slow_voters;
mod succession;
mod sync_info;
mod ticket;
mod timeout;
mod timing;
mod unsigned;
mod view;
mod votes;

pub use action::{Action, Restored, Status};
pub use config::Config;
pub use evidence::{DoubleProposal, DoubleVote, DoubleVoteError, Proposed};
pub use job::{Job, Outcome};
pub use loss::{Acceptance, Claim, Ending};
pub use machine::Ordering;
pub use message::{Fetch, Message, Pong, Proposal};
pub use roll_call::LONGEST_LEASE;
pub use safety::{
    Anchor, Ground, Held, Mark, MarkEntry, Past, Pledge, RecentVotes, Rules, Unsafe, VotingRecord,
};
pub use succession::LONGEST_LEAVING;
pub use sync_info::{Reach, SyncInfo};
pub use ticket::Ticket;
pub use timeout::{Timeout, TimeoutCertificate};
pub use unsigned::Unsigned;
