//! What execution made of one transfer in a batch.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Outcome, Rejection};

use crate::gap;

/// What became of one transfer in a batch. With the batch itself, these are enough to make any
/// receipt or statement again, so they are what is stored: about seven bytes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Line {
    /// A repeat, or past its deadline. It has no position and no receipt (E2, E3).
    Skipped,
    /// In the log, and moved nothing.
    Rejected(
        #[borsh(serialize_with = "write_rejection", deserialize_with = "read_rejection")] Rejection,
    ),
    /// In the log, and moved money. The gaps chain each account's transfers together (E12).
    Applied {
        /// How many entries lie between this one and the sender's previous movement, or the
        /// start of the log.
        #[borsh(serialize_with = "gap::write", deserialize_with = "gap::read")]
        sender_gap: u64,
        /// The same for the payee.
        #[borsh(serialize_with = "gap::write", deserialize_with = "gap::read")]
        payee_gap: u64,
    },
}

impl Line {
    /// The outcome, if the transfer has a place in the log.
    pub fn outcome(self) -> Option<Outcome> {
        match self {
            Self::Skipped => None,
            Self::Rejected(rejection) => Some(Outcome::Rejected(rejection)),
            Self::Applied { .. } => Some(Outcome::Applied),
        }
    }
}

fn write_rejection(rejection: &Rejection, writer: &mut impl Write) -> io::Result<()> {
    Outcome::Rejected(*rejection).serialize(writer)
}

fn read_rejection(reader: &mut impl Read) -> io::Result<Rejection> {
    match Outcome::deserialize_reader(reader)? {
        Outcome::Rejected(rejection) => Ok(rejection),
        Outcome::Applied => Err(io::ErrorKind::InvalidData.into()),
    }
}
