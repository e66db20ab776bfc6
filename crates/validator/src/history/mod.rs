//! Joining from a peer's checkpoint, fetching chunks, and knowing who holds the whole history.
//!
//! A validator that is far behind does not execute its way through the whole log. It takes a
//! checkpoint that f+1 peers vouch for, so at least one honest validator made it. The replica fetches
//! its files, and the validator starts again from there, by the path that every restart takes.
//!
//! A checkpoint names its files by their hashes, and they name every other file. So any single
//! peer's answer can be checked.

mod allowance;
mod joiner;
mod parts;
mod repeats;
mod reviews;
mod server;
mod slices;
#[cfg(test)]
mod tests;
mod turn;
mod wholeness;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_history::pieces::{Slice, SliceRequest};
pub use tidewater_history::{Description, Manifest, Offer};
use tidewater_history::{Excerpt, Part, Peers};
use tidewater_protocol::{Committee, Height, Uptime, codec};

pub(crate) use allowance::Drawn;
pub(crate) use joiner::Joiner;
pub(crate) use parts::PartFetcher;
pub(crate) use server::Server;
pub(crate) use slices::SliceRelay;
pub(crate) use turn::Turn;
pub use turn::{LONGEST_ATTEMPT, TIME_TO_STOP};
pub use wholeness::HistoryStatus;
pub(crate) use wholeness::Wholeness;

/// In how many lanes each peer sends parts, so that few peers can fill the replica's window too.
fn lane_count(committee: &Committee) -> usize {
    let window = Peers::MAX_HELD_BYTES / Part::MAX_BYTES as usize;
    window.div_ceil(committee.size()).next_power_of_two().min(Part::LANES)
}

/// What validators say about their past.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryMessage {
    /// A question. One that cannot be answered gets no reply.
    Request(HistoryRequest),
    /// An answer.
    Reply(HistoryReply),
    /// Whether I hold the whole history, and am not about to be stopped.
    Whole(bool),
    /// My operator wants to stop me. Will you stay?
    TurnWanted {
        /// When this attempt began.
        attempt: Uptime,
        /// When the first began, of the attempts that have waited for the same reviews.
        first: Uptime,
    },
    /// Answers that, and repeats the attempt: I am whole, can take part, and neither have a turn nor
    /// ask for one.
    Staying(Uptime),
    /// Answers it too: I am looking whether my copy is still whole.
    Reviewing(Uptime),
    /// Send me this part of a file.
    PartWanted(Part),
    /// Here it is, or I cannot read it.
    Part(Part, Option<Excerpt>),
    /// Send me these rows of these pieces.
    SlicesWanted(SliceRequest),
    /// Here are those that I have.
    Slices(SliceRequest, #[borsh(deserialize_with = "codec::read_list")] Vec<Slice>),
}

/// A question about a validator's past.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryRequest {
    /// Which checkpoints do you vouch for?
    Offers,
    /// What is in your checkpoint at this height?
    Description(Height),
}

/// Answers the [`HistoryRequest`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryReply {
    /// Newest first.
    Offers(#[borsh(deserialize_with = "codec::read_list")] Vec<Offer>),
    /// One checkpoint's contents.
    Description(Box<Description>),
}
