//! Agreement on the order of certified batches.
#![allow(dead_code, unused_imports)]

mod action;
mod config;
mod evidence;
mod job;
mod lottery;
mod message;
mod safety;
mod standing;
mod timeout;

pub use action::{Action, Restored, Status};
pub use config::Config;
pub use evidence::{DoubleVote, DoubleVoteError};
pub use job::{Job, Outcome};
pub use lottery::Ticket;
pub use message::{Fetch, Message, Pong, Proposal};
pub use safety::{Ground, Rules, Unsafe, VotingRecord};
pub use standing::Standing;
pub use timeout::{Timeout, TimeoutCertificate};
