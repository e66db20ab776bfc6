//! What execution made of one transfer in a batch.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use tidewater_protocol::{Currency, Outcome, Position, Rejection, Transfer, WalletId};

use crate::varint;

/// What became of one transfer in a batch. With the batch itself, these are enough to make any
/// receipt, statement or old balance again, so they are what is stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Line {
    /// A repeat, or past its deadline. It has no position and no receipt (E2, E3).
    Skipped,
    /// In the log, and changed nothing.
    Rejected {
        /// Why.
        reason: Rejection,
        /// The first leg that failed.
        leg: u8,
    },
    /// In the log, and took effect. There is one link for each account that it moved, in the
    /// order in which its legs first name them.
    Applied(SmallVec<[Link; 2]>),
}

/// Chains one account's movements together (E12).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    /// How many entries lie between this one and the account's previous movement, or the start of
    /// the log.
    pub gap: u64,
    /// Only with the account's first movement in a block (E19).
    pub opening: Option<Opening>,
}

/// How an account stood before a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    /// Its balance, as clients see it.
    pub amount: u64,
    /// How many positions had moved it.
    pub count: u64,
}

impl Link {
    /// The account's previous movement, if this link belongs to the entry at `position`.
    pub fn previous(&self, position: Position) -> Option<Position> {
        position.0.checked_sub(self.gap + 1).map(Position)
    }
}

impl Line {
    /// The outcome, if the transfer has a place in the log.
    pub fn outcome(&self) -> Option<Outcome> {
        match *self {
            Self::Skipped => None,
            Self::Rejected { reason, leg } => Some(Outcome::Rejected { reason, leg }),
            Self::Applied(_) => Some(Outcome::Applied),
        }
    }

    /// The account's link, if this is the line of `transfer` and that moved the account.
    pub fn link(&self, transfer: &Transfer, wallet: WalletId, currency: Currency) -> Option<Link> {
        let Self::Applied(links) = self else { return None };
        let mut accounts = Vec::new();
        for account in transfer.legs().flat_map(|it| [(it.from, it.currency), (it.to, it.currency)])
        {
            if !accounts.contains(&account) {
                accounts.push(account);
            }
        }
        links.get(accounts.iter().position(|&account| account == (wallet, currency))?).copied()
    }
}

// A line's first byte. That of an applied line is `APPLIED` plus its number of links.
const SKIPPED: u8 = 0;
const REJECTED: u8 = 1;
const APPLIED: u8 = 2;

impl BorshSerialize for Line {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match *self {
            Self::Skipped => SKIPPED.serialize(writer),
            Self::Rejected { reason, leg } => {
                (REJECTED, Outcome::Rejected { reason, leg }).serialize(writer)
            }
            Self::Applied(ref links) => {
                (APPLIED + links.len() as u8).serialize(writer)?;
                links.iter().try_for_each(|link| link.write(writer))
            }
        }
    }
}

impl BorshDeserialize for Line {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            SKIPPED => Ok(Self::Skipped),
            REJECTED => match Outcome::deserialize_reader(reader)? {
                Outcome::Rejected { reason, leg } => Ok(Self::Rejected { reason, leg }),
                Outcome::Applied => Err(io::ErrorKind::InvalidData.into()),
            },
            first => (APPLIED..first)
                .map(|_| Link::read(reader))
                .collect::<Result<_, _>>()
                .map(Self::Applied),
        }
    }
}

/// A link is its gap, with one more bit that says whether an opening follows.
impl Link {
    fn write(&self, writer: &mut impl Write) -> io::Result<()> {
        varint::write(&(self.gap << 1 | u64::from(self.opening.is_some())), writer)?;
        let Some(Opening { amount, count }) = self.opening else { return Ok(()) };
        varint::write(&amount, writer)?;
        varint::write(&count, writer)
    }

    fn read(reader: &mut impl Read) -> io::Result<Self> {
        let first = varint::read(reader)?;
        let opening = match first & 1 {
            0 => None,
            _ => Some(Opening { amount: varint::read(reader)?, count: varint::read(reader)? }),
        };
        Ok(Self { gap: first >> 1, opening })
    }
}
