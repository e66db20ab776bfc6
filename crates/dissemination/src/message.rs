//! What validators say to each other about batches.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Batch, BatchDigest, BatchHeader, Bundle, BundleDigest, Height, Lane, Signature, Transfer, codec,
};

use crate::Room;

/// One message. Its sender is known from the link that it came by.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// "Store this batch of mine."
    Push(Batch),
    /// "I can vouch for this bundle of yours."
    Share(BundleShare),
    /// "These batches of mine are late: sign for them."
    Bundle(Bundle),
    /// "I lack these batches of your bundle, and have room for them."
    Resend(#[borsh(deserialize_with = "codec::read_list")] Vec<BatchDigest>),
    /// "Send me these ordered batches." Headers, so that the cost is known before any read.
    Fetch(#[borsh(deserialize_with = "codec::read_list")] Vec<BatchHeader>),
    /// The answer to a [`Self::Fetch`].
    Served {
        /// What the sender had.
        #[borsh(deserialize_with = "codec::read_list")]
        batches: Vec<Batch>,
        /// What it did not have, or has no time for.
        #[borsh(deserialize_with = "codec::read_list")]
        lacking: Vec<BatchDigest>,
    },
    /// "I have more than my share: put these in a batch of yours."
    HandOff(Parcel),
    /// "I cannot take the parcel with this number."
    Decline(u64),
    /// "You may have this much uncommitted."
    Grant(Grant),
}

/// One validator's window for one author (D4).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Grant {
    /// The last block that the sender has committed.
    pub height: Height,
    /// The most that the author may have in batches that were not ordered by then.
    pub window_bytes: u64,
    /// Whether the sender is short of CPU just now (D24).
    pub is_strained: bool,
    /// Whether the sender cannot read its pushes in time, and would rather fetch them later (D25).
    pub declines_pushes: bool,
}

/// On the wire, the flags are the top bits of a grant's height. A release that knows no flags never
/// sets them, and takes them to mean that the sender is not behind.
const STRAINED: u64 = 1 << 63;
const DECLINES_PUSHES: u64 = 1 << 62;
const FLAGS: u64 = STRAINED | DECLINES_PUSHES;

impl BorshSerialize for Grant {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = (STRAINED * u64::from(self.is_strained))
            | (DECLINES_PUSHES * u64::from(self.declines_pushes));
        (self.height.0 & !FLAGS | flags, self.window_bytes).serialize(writer)
    }
}

impl BorshDeserialize for Grant {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (word, window_bytes) = <(u64, u64)>::deserialize_reader(reader)?;
        let (is_strained, declines_pushes) = (word & STRAINED != 0, word & DECLINES_PUSHES != 0);
        Ok(Self { height: Height(word & !FLAGS), window_bytes, is_strained, declines_pushes })
    }
}

/// The sender's signature on a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BundleShare {
    /// Which bundle.
    pub digest: BundleDigest,
    /// The signature.
    pub signature: Signature,
}

/// Transfers on their way from a busy validator to another author.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parcel {
    /// Tells it from the sender's other parcels.
    pub number: u64,
    /// The transfers, which the receiver checks for itself.
    #[borsh(deserialize_with = "codec::read_list")]
    pub transfers: Vec<Transfer>,
}

impl Message {
    /// The connection that it travels by.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Share(_)
            | Self::Resend(_)
            | Self::Fetch(_)
            | Self::Decline(_)
            | Self::Grant(_) => Lane::Control,
            // A bundle must not overtake its batches, or they would be sent again.
            Self::Push(_) | Self::Bundle(_) | Self::HandOff(_) => Lane::Batches,
            Self::Served { .. } => Lane::Repair,
        }
    }

    /// A name for metrics and traces.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Push(_) => "push",
            Self::Share(_) => "share",
            Self::Bundle(_) => "bundle",
            Self::Resend(_) => "resend",
            Self::Fetch(_) => "fetch",
            Self::Served { .. } => "served",
            Self::HandOff(_) => "hand-off",
            Self::Decline(_) => "decline",
            Self::Grant(_) => "grant",
        }
    }
}

impl Parcel {
    /// The size of its transfers.
    pub fn size_bytes(&self) -> u64 {
        self.transfers.iter().map(|transfer| transfer.bytes().len() as u64).sum()
    }

    /// At least what its transfers count as (D1), found without decoding any.
    pub(crate) fn most_counted_bytes(&self) -> u64 {
        self.transfers.iter().map(Room::bytes_for).sum::<usize>() as u64
    }
}
