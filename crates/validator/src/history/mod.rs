//! Joining from a peer's checkpoint, fetching chunks, and knowing who holds the whole history.
//!
//! A validator that is far behind does not execute its way through the whole log. It takes a
//! snapshot that f+1 peers vouch for, so at least one honest validator made it, writes it to its
//! own disk and starts again from there, by the path that every restart takes.
//!
//! After that nobody needs to vouch for anything. The snapshot holds the end of the table of cuts,
//! which names every other file by its hash. So any single peer's answer can be checked.

mod download;
mod joiner;
mod parts;
mod reviews;
mod server;
#[cfg(test)]
mod tests;
mod turn;
mod wholeness;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_history::{Excerpt, Part};
use tidewater_protocol::{
    BlockResults, Commit, Committee, Digest, Height, Timestamp, Uptime, codec,
};

pub(crate) use joiner::Joiner;
pub(crate) use parts::PartFetcher;
pub(crate) use server::Server;
pub(crate) use turn::Turn;
pub use turn::{LONGEST_ATTEMPT, TIME_TO_STOP};
pub use wholeness::HistoryStatus;
pub(crate) use wholeness::Wholeness;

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
    /// Answers that, and repeats the attempt: I am whole, and neither have a turn nor ask for one.
    Staying(Uptime),
    /// Answers it too: I am looking whether my copy is still whole.
    Reviewing(Uptime),
    /// Send me this part of a chunk or a sheet.
    PartWanted(Part),
    /// Here it is, or I cannot read it.
    Part(Part, Option<Excerpt>),
}

/// A question about a validator's past.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryRequest {
    /// Which snapshots do you vouch for?
    Offers,
    /// What is in your snapshot at this height?
    Description(Height),
    /// Send me this piece of it.
    Piece(Height, u32),
    /// Keep this snapshot for me a while longer, as asking for a piece does. There is no reply.
    Hold(Height),
}

/// Answers the [`HistoryRequest`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryReply {
    /// Newest first.
    Offers(#[borsh(deserialize_with = "codec::read_list")] Vec<Offer>),
    /// One snapshot's contents.
    Description(Box<Description>),
    /// The snapshot's height, and the piece's number and bytes.
    Piece(Height, u32, #[borsh(deserialize_with = "codec::read_bytes")] Vec<u8>),
}

/// "I hold this snapshot, and it is the state that the log leads to."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// The height of its block.
    pub height: Height,
    /// The timestamp of its block.
    pub timestamp: Timestamp,
    /// The hash of its [`Manifest`].
    pub manifest: Digest,
}

/// A snapshot's table of contents, which is the same on every validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The results of its block.
    pub head: BlockResults,
    /// The BLAKE3 hash of each piece. Only the replica knows what is in them.
    #[borsh(deserialize_with = "codec::read_list")]
    pub pieces: Vec<Digest>,
}

impl Manifest {
    /// The offer that vouches for exactly this.
    pub fn offer(&self) -> Offer {
        let BlockResults { height, timestamp, .. } = self.head;
        Offer { height, timestamp, manifest: Digest::of("snapshot", self) }
    }
}

/// All of a snapshot but its pieces.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Description {
    /// What it holds.
    pub manifest: Manifest,
    /// From its block up to any later one with a proof, for ordering to start from. An epoch that has
    /// ended needs none.
    pub anchor: Option<Commit>,
}

impl Description {
    /// Whether ordering could start from it, if `newest` is the newest committee.
    pub fn is_anchored(&self, newest: &Committee) -> bool {
        let head = &self.manifest.head;
        let is_proven = |anchor: &Commit| {
            anchor.blocks.first().is_some_and(|block| block.digest() == head.block)
                && anchor.clone().verify(newest).is_ok()
        };
        head.height <= newest.root().height || self.anchor.as_ref().is_some_and(is_proven)
    }
}

/// One step of writing a peer's snapshot to our disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SnapshotWrite {
    /// The snapshot's height, and the piece's number and bytes. Number 0 begins anew.
    Piece(Height, u32, Vec<u8>),
    /// Follows the last piece, and makes the snapshot the one that the next start loads.
    End(Box<Description>),
}
