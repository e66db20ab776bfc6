//! What a transfer in the log did.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Action, ReceiptError, codec};

/// An outcome's code is its reason, plus this much for each leg before the one that failed.
const CODES_PER_LEG: u8 = 32;

/// Why a transfer in the log changed nothing. The numbers are part of every receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    /// The account holds too little beyond its reserves.
    #[error("insufficient funds")]
    InsufficientFunds = 1,
    /// The issuer would take the currency's total over 2^64 - 1.
    #[error("the currency's total would overflow")]
    Overflow = 2,
    /// The credit would open an account, and is less than the reserve.
    #[error("a first credit or a hold must be at least the currency's reserve")]
    BelowReserve = 3,
    /// A signer's key may not do this for its wallet.
    #[error("the key may not do this for the wallet")]
    WrongKey = 4,
    /// The debited or the credited account is frozen.
    #[error("an account is frozen")]
    Frozen = 5,
    /// The credited wallet must sign, and is not among the signers.
    #[error("the payee must sign too")]
    ConsentRequired = 6,
    /// The change, freeze or governance entry does not carry the next sequence number.
    #[error("the sequence number is not the next one")]
    WrongSequence = 7,
    /// The account to be frozen or thawed does not exist, or that of a named payer (E33), or a claiming wallet has none (B3).
    #[error("there is no such account")]
    NoAccount = 8,
    /// Too few members have signed the governance entry.
    #[error("too few members have signed")]
    ShortOfSignatures = 9,
    /// The amendment's expiry has passed.
    #[error("the amendment has lapsed")]
    Lapsed = 10,
    /// A key that should be new is in use, or has been.
    #[error("a key is in use, or has been used before")]
    KeyReused = 11,
    /// The network could not work with the change.
    #[error("the network could not work with the change")]
    Unworkable = 12,
    /// What the entry refers to is not pending, or has its answer already.
    #[error("nothing is waiting for this entry")]
    NotAwaited = 13,
    /// A key that should be a member's is not.
    #[error("a key is not a member's")]
    NotAMember = 14,
    /// The credit would open an account, and the currency has as many new ones as it may.
    #[error("the currency has no room for another account")]
    TooManyAccounts = 15,
    /// It claims a key or its reference, and the wallet has lately used that up.
    #[error(
        "another transfer has used up this reference, and may have paid it; repeat it under the same reference to learn that"
    )]
    DuplicateReference = 16,
    /// No hold with this id, these terms and this memo is open.
    #[error(
        "no such hold is open: it has been settled or released, or was not placed with these terms and this memo"
    )]
    NoHold = 17,
    /// The hold's expiry has passed.
    #[error("the hold's expiry has passed")]
    HoldExpired = 18,
    /// The currency has as many legs on hold as it may.
    #[error("the currency has no room for another hold")]
    TooManyHolds = 19,
    /// Too few of a policy's keys have signed, and its daily limit does not cover the order.
    #[error("more of the wallet's keys must sign; the daily limit does not cover this")]
    ApprovalRequired = 20,
    /// It claims a key with a head that its wallet's book has not had lately, or claims by its deadline although that book is open.
    #[error("the copy of the wallet's book is out of date; catch up, search it and sign again")]
    StaleBook = 21,
    /// The credit would open an account, and in this currency only one from the issuer does.
    #[error("the payee has no account, and in this currency only the issuer opens one")]
    NotOpened = 22,
    /// The account to be seized from is not frozen.
    #[error("the account is not frozen")]
    NotFrozen = 23,
}

impl Rejection {
    /// Every reason, in the order of their numbers.
    pub const ALL: [Self; 23] = [
        Self::InsufficientFunds,
        Self::Overflow,
        Self::BelowReserve,
        Self::WrongKey,
        Self::Frozen,
        Self::ConsentRequired,
        Self::WrongSequence,
        Self::NoAccount,
        Self::ShortOfSignatures,
        Self::Lapsed,
        Self::KeyReused,
        Self::Unworkable,
        Self::NotAwaited,
        Self::NotAMember,
        Self::TooManyAccounts,
        Self::DuplicateReference,
        Self::NoHold,
        Self::HoldExpired,
        Self::TooManyHolds,
        Self::ApprovalRequired,
        Self::StaleBook,
        Self::NotOpened,
        Self::NotFrozen,
    ];
}

/// A transfer's final outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Json", into = "Json")]
pub enum Outcome {
    /// All of it took effect.
    Applied,
    /// None of it took effect, and none ever will.
    Rejected {
        /// Why.
        reason: Rejection,
        /// The first leg that failed, counted from 0. An order without legs has leg 0.
        leg: u8,
    },
}

impl Outcome {
    /// A rejection of the first leg, or of an order without legs.
    pub const fn rejected(reason: Rejection) -> Self {
        Self::Rejected { reason, leg: 0 }
    }

    /// The outcome with this reason's number, which is 0 for applied, and this leg.
    pub fn from_parts(number: u8, leg: u8) -> Option<Self> {
        let Some(index) = number.checked_sub(1) else { return (leg == 0).then_some(Self::Applied) };
        let reason = *Rejection::ALL.get(usize::from(index))?;
        (usize::from(leg) < Action::MAX_LEGS).then_some(Self::Rejected { reason, leg })
    }

    /// The reverse of [`Self::from_parts`].
    pub fn parts(self) -> (u8, u8) {
        match self {
            Self::Applied => (0, 0),
            Self::Rejected { reason, leg } => (reason as u8, leg),
        }
    }

    /// The byte that stands for this outcome.
    pub fn code(self) -> u8 {
        let (number, leg) = self.parts();
        number + CODES_PER_LEG * leg
    }

    /// The outcome that a byte stands for.
    pub fn from_code(code: u8) -> Option<Self> {
        Self::from_parts(code % CODES_PER_LEG, code / CODES_PER_LEG)
    }
}

/// Legs count from 0, as in every interface. Leg 0 is not named, since most orders have no other.
impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Applied => write!(formatter, "applied"),
            Self::Rejected { reason, leg: 0 } => write!(formatter, "rejected: {reason}"),
            Self::Rejected { reason, leg } => write!(formatter, "rejected at leg {leg}: {reason}"),
        }
    }
}

impl BorshSerialize for Outcome {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&[self.code()])
    }
}

impl BorshDeserialize for Outcome {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::from_code(u8::deserialize_reader(reader)?)
            .ok_or_else(|| codec::invalid(ReceiptError::UnknownOutcome))
    }
}

/// `"applied"`, or `{"rejected": "frozen", "leg": 1}`.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Json {
    Applied,
    #[serde(untagged)]
    Rejected {
        rejected: Rejection,
        leg: u8,
    },
}

impl From<Outcome> for Json {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Applied => Self::Applied,
            Outcome::Rejected { reason, leg } => Self::Rejected { rejected: reason, leg },
        }
    }
}

impl TryFrom<Json> for Outcome {
    type Error = ReceiptError;

    fn try_from(json: Json) -> Result<Self, ReceiptError> {
        let Json::Rejected { rejected, leg } = json else { return Ok(Self::Applied) };
        Self::from_parts(rejected as u8, leg).ok_or(ReceiptError::UnknownOutcome)
    }
}
