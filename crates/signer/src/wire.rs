//! What a validator and its signer say to each other.
//!
//! Each frame is a length and a Borsh value. The validator's first is its network's id. Then it
//! sends requests without waiting, and gets one reply to each, in their order.

use std::io::{self, Read};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BytesMut};
use tidewater_ordering::{Anchor, Mark, MarkEntry};
use tidewater_protocol::{
    Commit, CommitVote, Epoch, Kind, LinkKey, NetworkId, Signature, ValidatorPublicKey, codec,
};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::timeout;

use crate::{LeftOut, Step};

pub(crate) const PURPOSE: [u8; 32] = *b"tidewater signer link, version 1";
/// Either end gives a connection up that has been silent for so long.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);
/// Room for the largest handover or genesis.
const MAX_FRAME_BYTES: usize = 3 << 20;
/// The most statements in one request.
const MAX_STATEMENTS: u32 = 4_096;

/// What a validator asks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Tell the [`Status`].
    Status,
    /// Check an entry, sync the mark, and sign its pledge.
    Enter(Box<MarkEntry>),
    /// Sign statements that bind nothing.
    Sign(#[borsh(deserialize_with = "read_statements")] Vec<Vec<u8>>),
    /// Make a voting key for this validator's next link key.
    AddKey(LinkKey),
    /// Prove possession of the voting key, over these bytes.
    Prove(#[borsh(deserialize_with = "codec::read_bytes")] Vec<u8>),
    /// Erase the voting keys that this step proves to be retired.
    Follow(Step),
    /// The operator has decided to end this loss of the mark, and to go on from this handover.
    AcceptLoss(u64, Anchor),
    /// Remember whom that decision leaves out. This comes before it.
    LeaveOut(LeftOut),
    /// Tell who is left out.
    LeftOut,
    /// Sign this for a block that is final, if the mark is that of an accepted loss in this epoch (S12).
    SignFinal(Epoch, CommitVote),
    /// Keep this commit, in case the network loses it (S15). Only [`Reply::Kept`] says that it has.
    Keep(Epoch, Box<Commit>),
    /// Tell the kept commits of this epoch and later ones, from this number on.
    Kept(Epoch, u64),
}

/// What a signer answers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// How things stand after the request, and the signature on its pledge if that was allowed.
    Status(Box<Status>, Option<Signature>),
    /// One for each statement, or none at all.
    Signatures(Vec<Signature>),
    /// The voting key, and the proof.
    Proof(ValidatorPublicKey, Signature),
    /// Why the signer cannot go on. It closes the connection.
    Failure(#[borsh(deserialize_with = "codec::read_text")] String),
    /// Who is left out, unless its keys have since voted as usual in a later epoch.
    LeftOut(Option<LeftOut>),
    /// A loss has been accepted in some epoch, but the record of that cannot be read.
    DamagedLeftOut,
    /// Some kept commits with their numbers, oldest first. None means that there are no more.
    Kept(#[borsh(deserialize_with = "codec::read_list")] Vec<(u64, Epoch, Commit)>),
}

/// What a signer holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// Its mark in the caller's network.
    pub mark: Mark,
    /// The link keys for which it has a voting key.
    pub voters: Vec<LinkKey>,
}

impl Request {
    /// Whether its answer waits for the mark's sync.
    pub(crate) fn is_for_mark(&self) -> bool {
        matches!(self, Self::Enter(_) | Self::Status)
    }
}

impl Reply {
    /// The mark that it shows.
    pub fn into_mark(self) -> io::Result<Mark> {
        match self {
            Self::Status(status, _) => Ok(status.mark),
            _ => Err(io::Error::other("it has shown no mark")),
        }
    }

    /// The signatures on statements that it holds.
    pub fn into_signatures(self) -> Vec<Signature> {
        match self {
            Self::Status(_, signature) => Vec::from_iter(signature),
            Self::Signatures(signatures) => signatures,
            _ => Vec::new(),
        }
    }
}

fn read_statements(reader: &mut impl Read) -> io::Result<Vec<Vec<u8>>> {
    match u32::deserialize_reader(reader)? {
        count @ ..=MAX_STATEMENTS => (0..count).map(|_| codec::read_bytes(reader)).collect(),
        _ => Err(io::Error::other("too many statements")),
    }
}

/// Whether `message` is a statement of this network that is no pledge.
pub(crate) fn binds_nothing(message: &[u8], network: NetworkId) -> bool {
    let pledges = [Kind::Vote, Kind::CommitVote, Kind::Timeout].map(|kind| kind as u8);
    <(NetworkId, Epoch, u8)>::deserialize(&mut &*message)
        .is_ok_and(|(named, _, kind)| named == network && !pledges.contains(&kind))
}

pub(crate) fn put_frame(value: &impl BorshSerialize, bytes: &mut Vec<u8>) {
    codec::encode_into(&(codec::encoded_size(value) as u32, value), bytes);
}

/// Takes the first frame out of `received`, if all of it has come.
pub fn take_frame<T: BorshDeserialize>(received: &mut BytesMut) -> io::Result<Option<T>> {
    let Some((length, rest)) = received.split_first_chunk() else { return Ok(None) };
    let size_bytes = u32::from_le_bytes(*length) as usize;
    if size_bytes > MAX_FRAME_BYTES {
        return Err(io::Error::other("a frame is too long"));
    }
    let Some(body) = rest.get(..size_bytes) else { return Ok(None) };
    let value = codec::decode(body).map_err(io::Error::other)?;
    received.advance(size_of::<u32>() + size_bytes);
    Ok(Some(value))
}

pub(crate) async fn read_frame<T: BorshDeserialize>(
    line: &mut (impl AsyncRead + Unpin),
    received: &mut BytesMut,
) -> io::Result<T> {
    loop {
        if let Some(value) = take_frame(received)? {
            return Ok(value);
        }
        received.reserve(16 << 10);
        let read = timeout(LONGEST_SILENCE, line.read_buf(received)).await;
        if read.map_err(|_| io::Error::other("it does not answer"))?? == 0 {
            return Err(io::Error::other("it has closed the connection"));
        }
    }
}
