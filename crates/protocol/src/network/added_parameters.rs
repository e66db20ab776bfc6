//! The parameters that version 1 did not have.
//!
//! A configuration lists only those that were set. Without any, its JSON, its bytes and its hash
//! are those of version 1.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Read, Write};
use std::ops::RangeInclusive;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Currency, codec};

/// A parameter that has a default. Keep these in the order of their names: lists are sorted by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum AddedParameter {
    /// How many losses the members have accepted (G15). No amendment changes it. From version 8.
    AcceptedLosses,
    /// A chunk is coded once it is so old (X2). Unless it is set, none ever is. From version 5.
    CodeAfterMs,
    /// A cut ends when its blocks and their batches have so many bytes.
    CutBytes,
    /// A cut ends when so much block time has passed since its first block.
    CutIntervalMs,
    /// A cut ends at this weight: that of its transfers, 16 for a batch and 64 for a block.
    CutWeight,
    /// If it is 1, only a credit from this currency's issuer opens an account in it (E34).
    IssuerOpens(Currency),
    /// If it is 1, this currency's issuer may take money from a frozen account (E35).
    IssuerSeizes(Currency),
    /// In each currency, so many legs may be on hold. Version 3 does not know it.
    MaxHolds,
    /// In each currency, so many wallets may have settings, and so many accounts may have been frozen.
    MaxSettings,
}

impl AddedParameter {
    /// Every one that the members may set, and that names no currency.
    pub const ALL: [Self; 6] = [
        Self::CodeAfterMs,
        Self::CutBytes,
        Self::CutIntervalMs,
        Self::CutWeight,
        Self::MaxHolds,
        Self::MaxSettings,
    ];

    /// The currency that it is about, if only one.
    pub fn currency(self) -> Option<Currency> {
        match self {
            Self::IssuerOpens(currency) | Self::IssuerSeizes(currency) => Some(currency),
            _ => None,
        }
    }

    /// Its value unless it is set. This is part of the protocol, and can never change.
    pub fn default_value(self) -> u64 {
        match self {
            Self::MaxHolds => 100_000,
            Self::AcceptedLosses | Self::IssuerOpens(_) | Self::IssuerSeizes(_) => 0,
            _ => *self.workable().end(),
        }
    }

    /// What the ceremony and amendments may set. A test network may have less, but nobody more:
    /// validators plan their memory and their disks for the largest cut.
    pub(crate) fn workable(self) -> RangeInclusive<u64> {
        match self {
            Self::AcceptedLosses => 1..=u64::MAX,
            // Up to a century, which stops all further coding.
            Self::CodeAfterMs => 10_000..=36_500 * 86_400_000,
            Self::CutBytes => 16 << 20..=256 << 20,
            // That leaves two of the ten minutes for copying the chunk to the archive.
            Self::CutIntervalMs => 10_000..=480_000,
            Self::CutWeight => 30_000..=500_000,
            Self::IssuerOpens(_) | Self::IssuerSeizes(_) => 0..=1,
            Self::MaxHolds => 10_000..=10_000_000,
            // More than there can be accounts, so that there is no limit unless one is set.
            Self::MaxSettings => 10_000..=1 << 32,
        }
    }
}

/// Its name in JSON and in bytes.
impl fmt::Display for AddedParameter {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AcceptedLosses => write!(out, "accepted_losses"),
            Self::CodeAfterMs => write!(out, "code_after_ms"),
            Self::CutBytes => write!(out, "cut_bytes"),
            Self::CutIntervalMs => write!(out, "cut_interval_ms"),
            Self::CutWeight => write!(out, "cut_weight"),
            Self::IssuerOpens(currency) => write!(out, "issuer_opens_{currency}"),
            Self::IssuerSeizes(currency) => write!(out, "issuer_seizes_{currency}"),
            Self::MaxHolds => write!(out, "max_holds"),
            Self::MaxSettings => write!(out, "max_settings"),
        }
    }
}

/// A name that no parameter has.
#[derive(Debug, thiserror::Error)]
#[error("unknown field `{}`: there is no such parameter", .0.escape_debug())]
pub struct UnknownParameter(String);

impl FromStr for AddedParameter {
    type Err = UnknownParameter;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let currency = name.rsplit('_').next().and_then(|code| code.parse().ok());
        let powers =
            currency.into_iter().flat_map(|it| [Self::IssuerOpens(it), Self::IssuerSeizes(it)]);
        let mut known = Self::ALL.into_iter().chain([Self::AcceptedLosses]).chain(powers);
        let found = known.find(|it| it.to_string() == name);
        found.ok_or_else(|| UnknownParameter(name.into()))
    }
}

impl TryFrom<String> for AddedParameter {
    type Error = UnknownParameter;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        name.parse()
    }
}

impl From<AddedParameter> for String {
    fn from(parameter: AddedParameter) -> Self {
        parameter.to_string()
    }
}

pub(crate) type Added = BTreeMap<AddedParameter, u64>;

pub(crate) fn write_list(added: &Added, writer: &mut impl Write) -> io::Result<()> {
    let list: Vec<_> =
        added.iter().map(|(parameter, value)| (parameter.to_string(), value)).collect();
    BorshSerialize::serialize(&list, writer)
}

pub(crate) fn read_list(reader: &mut impl Read) -> io::Result<Added> {
    let mut added = Added::new();
    for _ in 0..u32::deserialize_reader(reader)? {
        let parameter = codec::read_text(reader)?.parse().map_err(codec::invalid)?;
        if added.last_key_value().is_some_and(|(last, _)| *last >= parameter) {
            return Err(codec::second_encoding());
        }
        added.insert(parameter, u64::deserialize_reader(reader)?);
    }
    Ok(added)
}
