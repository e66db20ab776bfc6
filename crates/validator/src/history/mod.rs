//! Joining from a peer's snapshot, and fetching the execution records behind it.
//!
//! A validator that is far behind does not execute its way through the whole log. It takes a
//! snapshot that f+1 peers vouch for, so at least one honest validator made it, writes it to its
//! own disk and starts again from there, by the path that every restart takes.
//!
//! After that nobody needs to vouch for anything. The records of executed blocks form a hash
//! chain, so the replica can ask for those below the snapshot, or for one that was damaged, and
//! any single peer's answer can be checked. The blocks, batches and signatures that they lead to
//! come by the ordinary means of repair.

mod download;
mod joiner;
mod record_piece;
mod records;
mod server;
#[cfg(test)]
mod tests;
mod turn;
mod wholeness;

use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{BlockResults, Commit, Digest, Height, Timestamp, Uptime, codec};

pub(crate) use joiner::Joiner;
pub use record_piece::RecordPiece;
pub(crate) use records::RecordFetcher;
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
    /// My operator has wanted to stop me since this time. Will you stay?
    TurnWanted(Uptime),
    /// Answers that, and repeats the time: I am whole, and neither have a turn nor ask for one.
    Staying(Uptime),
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
    /// Send me the execution records of these blocks, newest first.
    Records(RangeInclusive<Height>),
    /// Keep this snapshot for me a while longer, as asking for a piece does. There is no reply.
    Hold(Height),
    /// Send me this piece of the execution record of this block.
    RecordPiece(Height, u32),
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
    /// From the newest asked for downwards, as many as I choose to send, up to [`Self::MAX_RECORDS`].
    Records(#[borsh(deserialize_with = "read_records")] Vec<Vec<u8>>),
    /// Its first piece also answers a request for records, if the newest of them is too large.
    RecordPiece(RecordPiece),
}

impl HistoryReply {
    /// The most records in one reply.
    pub const MAX_RECORDS: usize = 1_024;
    /// No true record is shorter, since it holds its block's results. An empty one would take six
    /// times its encoding in memory.
    pub const MIN_RECORD_BYTES: usize = 24;
}

fn read_records(reader: &mut impl io::Read) -> io::Result<Vec<Vec<u8>>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > HistoryReply::MAX_RECORDS {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut records = Vec::with_capacity(count);
    for _ in 0..count {
        let record = codec::read_bytes(reader)?;
        if record.len() < HistoryReply::MIN_RECORD_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        records.push(record);
    }
    Ok(records)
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
    /// The hash of that block's execution record.
    pub record: Digest,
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
    /// From its block up to any later one with a proof, for ordering to start from.
    pub anchor: Commit,
}

/// One step of writing a peer's snapshot to our disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SnapshotWrite {
    /// The snapshot's height, and the piece's number and bytes. Number 0 begins anew.
    Piece(Height, u32, Vec<u8>),
    /// Follows the last piece, and makes the snapshot the one that the next start loads.
    End(Box<Description>),
}

/// Consecutive execution records that the disk lacks.
///
/// A record is opaque here, but for its first 32 bytes: the BLAKE3 hash of the one before it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordsWanted {
    /// Of which blocks.
    pub heights: RangeInclusive<Height>,
    /// The hash of the newest of them.
    pub newest: Digest,
}
