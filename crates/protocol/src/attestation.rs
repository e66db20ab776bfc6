//! What a validator signs, alone, when a client asks. The client gathers f+1.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Currency, Height, Kind, Statement, Threshold, TransferId, WalletId};

/// "I have executed past this transfer's deadline, I know every transfer in
/// the log over its whole lifetime, and it is not among them."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Expired {
    /// Which transfer.
    pub id: TransferId,
}

impl Statement for Expired {
    const KIND: Kind = Kind::Expired;
    const THRESHOLD: Threshold = Threshold::OneHonest;
}

/// "After the block at this height, this wallet held this much."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Balance {
    /// Whose.
    pub wallet: WalletId,
    /// In what.
    pub currency: Currency,
    /// In minor units.
    pub amount: u64,
    /// As of when.
    pub height: Height,
}

impl Statement for Balance {
    const KIND: Kind = Kind::Balance;
    const THRESHOLD: Threshold = Threshold::OneHonest;
}
