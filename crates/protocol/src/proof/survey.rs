//! The books and accounts of many wallets after one block, under one signature.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Currency, Digest, Head, Height, Position, Timestamp, WalletId};

/// How far a wallet's book and statements have come.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletSummary {
    /// Whose.
    pub wallet: WalletId,
    /// Its book's head, or the one with which that would open.
    pub head: Head,
    /// How many entries that has.
    pub entry_count: u64,
    /// Those that have had any money, in the order of the network's currencies.
    pub accounts: Vec<AccountSummary>,
}

/// An account's balance, and the end of its statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountSummary {
    /// Which of its wallet's accounts.
    pub currency: Currency,
    /// In minor units.
    pub amount: u64,
    /// How many applied transfers it has had.
    pub count: u64,
    /// The position of the latest.
    pub latest: Option<Position>,
}

/// "After the block at this height, some wallets had the summaries with this digest."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SurveyStatus {
    /// See [`Self::digest_of`].
    pub digest: Digest,
    /// As of which block.
    pub height: Height,
    /// That block's time.
    pub timestamp: Timestamp,
    /// The length of the log after it.
    pub log_length: Position,
}

impl SurveyStatus {
    /// The summaries are in the order in which their wallets were listed.
    pub fn digest_of(summaries: &[WalletSummary]) -> Digest {
        Digest::of("survey", &summaries)
    }
}
