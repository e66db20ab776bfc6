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
    /// The same, but it has used up its reference, and is among its payers' debits (E33).
    Kept {
        /// Why it was rejected.
        reason: Rejection,
        /// The first leg that failed.
        leg: u8,
        /// One for each of its [`Transfer::keeping_accounts`].
        debits: SmallVec<[Debit; 2]>,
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
    /// Only if a leg is from the account. Lines that were stored before version 3 have none.
    pub debit: Option<Debit>,
}

/// Chains one account's debits together, so that they can be read without its credits (E23).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Debit {
    /// How many positions had debited the account before.
    pub count: u64,
    /// Like a link's, but to the previous debit, or to one of the first 63 credits after that.
    pub gap: u64,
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

impl Debit {
    /// Where to look for the previous debit, if this belongs to the entry at `position` and is not the first.
    pub fn towards_previous(&self, position: Position) -> Option<Position> {
        position.0.checked_sub(self.gap + 1).filter(|_| self.count > 0).map(Position)
    }
}

impl Line {
    /// The outcome, if the transfer has a place in the log.
    #[inline]
    pub fn outcome(&self) -> Option<Outcome> {
        match *self {
            Self::Skipped => None,
            Self::Rejected { reason, leg } | Self::Kept { reason, leg, .. } => {
                Some(Outcome::Rejected { reason, leg })
            }
            Self::Applied(_) => Some(Outcome::Applied),
        }
    }

    /// The account's link, if this is the line of `transfer` and that moved the account.
    pub fn link(&self, transfer: &Transfer, wallet: WalletId, currency: Currency) -> Option<Link> {
        let Self::Applied(links) = self else { return None };
        let mut accounts = Vec::new();
        for account in transfer.legs().flat_map(|it| [(it.from, it.currency), (it.to, it.currency)])
        {
            if account.0 != WalletId::HELD && !accounts.contains(&account) {
                accounts.push(account);
            }
        }
        links.get(accounts.iter().position(|&account| account == (wallet, currency))?).copied()
    }

    /// The same for its place among the account's debits.
    pub fn debit(
        &self,
        transfer: &Transfer,
        wallet: WalletId,
        currency: Currency,
    ) -> Option<Debit> {
        let Self::Kept { debits, .. } = self else {
            return self.link(transfer, wallet, currency)?.debit;
        };
        let index = transfer.keeping_accounts().iter().position(|&it| it == (wallet, currency));
        debits.get(index?).copied()
    }
}

// A line's first byte. That of an applied line is `APPLIED` plus its number of links.
const SKIPPED: u8 = 0;
const REJECTED: u8 = 1;
/// Stands for `APPLIED` if no link has a debit, as in the chunks that were stored before version 3.
const APPLIED_WITHOUT_DEBITS: u8 = 2;
const APPLIED: u8 = 64;
/// Plus its number of debits.
const KEPT: u8 = 128;

impl BorshSerialize for Line {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match *self {
            Self::Skipped => SKIPPED.serialize(writer),
            Self::Rejected { reason, leg } => {
                (REJECTED, Outcome::Rejected { reason, leg }).serialize(writer)
            }
            Self::Kept { reason, leg, ref debits } => {
                (KEPT + debits.len() as u8, Outcome::Rejected { reason, leg }).serialize(writer)?;
                let mut numbers = debits.iter().flat_map(|debit| [debit.count, debit.gap]);
                numbers.try_for_each(|number| varint::write(&number, writer))
            }
            Self::Applied(ref links) => {
                let has_debits = links.iter().any(|link| link.debit.is_some());
                let first = if has_debits { APPLIED } else { APPLIED_WITHOUT_DEBITS };
                (first + links.len() as u8).serialize(writer)?;
                links.iter().try_for_each(|link| link.write(has_debits, writer))
            }
        }
    }
}

impl BorshDeserialize for Line {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            SKIPPED => Ok(Self::Skipped),
            REJECTED => read_rejection(reader).map(|(reason, leg)| Self::Rejected { reason, leg }),
            first @ KEPT.. => {
                let (reason, leg) = read_rejection(reader)?;
                let debit =
                    |_| Ok(Debit { count: varint::read(reader)?, gap: varint::read(reader)? });
                let debits = (KEPT..first).map(debit).collect::<io::Result<_>>()?;
                Ok(Self::Kept { reason, leg, debits })
            }
            first => {
                let has_debits = first >= APPLIED;
                let links = if has_debits { APPLIED } else { APPLIED_WITHOUT_DEBITS }..first;
                let links = links.map(|_| Link::read(has_debits, reader));
                links.collect::<Result<_, _>>().map(Self::Applied)
            }
        }
    }
}

fn read_rejection(reader: &mut impl Read) -> io::Result<(Rejection, u8)> {
    match Outcome::deserialize_reader(reader)? {
        Outcome::Rejected { reason, leg } => Ok((reason, leg)),
        Outcome::Applied => Err(io::ErrorKind::InvalidData.into()),
    }
}

// A link is its gap, shifted to make room for these bits, and then what they announce.
const HAS_OPENING: u64 = 1;
const HAS_DEBIT: u64 = 2;
/// Without it, the debit's gap is the link's.
const HAS_DEBIT_GAP: u64 = 4;

fn flag_bits(has_debits: bool) -> u32 {
    if has_debits { 3 } else { 1 }
}

impl Link {
    #[inline]
    fn write(&self, has_debits: bool, writer: &mut impl Write) -> io::Result<()> {
        let Self { gap, opening, debit } = *self;
        let debit_gap = debit.map(|it| it.gap).filter(|&it| it != gap);
        let flags = opening.map_or(0, |_| HAS_OPENING)
            | debit.map_or(0, |_| HAS_DEBIT)
            | debit_gap.map_or(0, |_| HAS_DEBIT_GAP);
        varint::write(&(gap << flag_bits(has_debits) | flags), writer)?;
        if let Some(Opening { amount, count }) = opening {
            varint::write(&amount, writer)?;
            varint::write(&count, writer)?;
        }
        debit.map_or(Ok(()), |debit| varint::write(&debit.count, writer))?;
        debit_gap.map_or(Ok(()), |gap| varint::write(&gap, writer))
    }

    fn read(has_debits: bool, reader: &mut impl Read) -> io::Result<Self> {
        let (first, bits) = (varint::read(reader)?, flag_bits(has_debits));
        let (gap, flags) = (first >> bits, first % (1 << bits));
        let mut read = |flag| (flags & flag != 0).then(|| varint::read(reader)).transpose();
        let opening = read(HAS_OPENING)?.zip(read(HAS_OPENING)?);
        let (debits, debit_gap) = (read(HAS_DEBIT)?, read(HAS_DEBIT_GAP)?);
        Ok(Self {
            gap,
            opening: opening.map(|(amount, count)| Opening { amount, count }),
            debit: debits.map(|count| Debit { count, gap: debit_gap.unwrap_or(gap) }),
        })
    }
}
