//! Who holds what before the first block.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{Currency, Digest, Genesis, WalletId, codec};

/// One wallet's opening balance in one currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct OpeningBalance {
    /// Whose.
    pub wallet: WalletId,
    /// In what.
    pub currency: Currency,
    /// In minor units.
    pub amount: u64,
}

/// The opening balances file: fixed-size records, strictly ascending by wallet
/// and currency, with no currency's total over 2^64 - 1.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OpeningBalances(Bytes);

/// Why an opening balances file cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpeningBalancesError {
    /// Its hash is not the one in genesis.
    #[error("these are not the opening balances that genesis names")]
    WrongFile,
    /// It is not a sorted list of distinct records.
    #[error("the opening balances are malformed, or list a wallet twice")]
    Malformed,
    /// A currency's total does not fit in 64 bits.
    #[error("the opening balances in {0} add up to more than 2^64 - 1")]
    Overflow(Currency),
}

impl OpeningBalances {
    /// What each balance takes in the file.
    pub const RECORD_BYTES: usize = 43;

    /// Builds the file from balances in any order.
    pub fn new(mut balances: Vec<OpeningBalance>) -> Result<Self, OpeningBalancesError> {
        balances.sort_unstable();
        let mut bytes = Vec::with_capacity(balances.len() * Self::RECORD_BYTES);
        balances.iter().for_each(|balance| codec::encode_into(balance, &mut bytes));
        Self::checked(bytes.into())
    }

    /// Reads the file that `genesis` names.
    pub fn load(bytes: Bytes, genesis: &Genesis) -> Result<Self, OpeningBalancesError> {
        if Digest::blake3(&bytes) != genesis.opening_balances {
            return Err(OpeningBalancesError::WrongFile);
        }
        Self::checked(bytes)
    }

    fn checked(bytes: Bytes) -> Result<Self, OpeningBalancesError> {
        let mut totals = BTreeMap::<Currency, u64>::new();
        let mut previous = None;
        for record in bytes.chunks(Self::RECORD_BYTES) {
            let OpeningBalance { wallet, currency, amount } =
                codec::decode(record).map_err(|_| OpeningBalancesError::Malformed)?;
            if previous.replace((wallet, currency)) >= Some((wallet, currency)) {
                return Err(OpeningBalancesError::Malformed);
            }
            let total = totals.entry(currency).or_default();
            *total = total.checked_add(amount).ok_or(OpeningBalancesError::Overflow(currency))?;
        }
        Ok(Self(bytes))
    }

    /// The hash by which genesis names the file.
    pub fn digest(&self) -> Digest {
        Digest::blake3(&self.0)
    }

    /// The file's contents.
    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    /// The balances, ascending by wallet and currency.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = OpeningBalance> {
        self.0
            .chunks(Self::RECORD_BYTES)
            .map(|record| codec::decode(record).expect("checked on loading"))
    }
}
