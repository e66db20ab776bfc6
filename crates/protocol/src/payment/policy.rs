//! Several keys for one wallet (E28, E29).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::TransferError::{Malformed, ZeroAmount};
use crate::network::configuration::distinct;
use crate::payment::action::{check_strength, rules_of};
use crate::{Committee, Currency, PublicKey, TransferError, amount};

/// Who may act for a wallet, in place of its signing key and its recovery key.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Policy {
    /// From 1 to [`Policy::MAX_KEYS`], all different.
    pub keys: Vec<PublicKey>,
    /// So many of them together can do anything.
    pub threshold: u8,
    /// What fewer can spend. In any other currency that is nothing.
    pub daily_limits: Vec<DailyLimit>,
}

/// What all orders of one day in UTC may spend together, if each has fewer keys than the threshold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DailyLimit {
    /// In what.
    pub currency: Currency,
    /// How much, in the currency's minor units.
    #[serde(with = "amount")]
    pub amount: u64,
}

impl Policy {
    /// The most keys in a policy.
    pub const MAX_KEYS: usize = 8;
    /// The most daily limits in a policy.
    pub const MAX_LIMITS: usize = 8;

    /// Checks that this network can take it.
    pub fn check(&self, committee: &Committee) -> Result<(), TransferError> {
        let (keys, limits) = (self.keys.iter().copied(), self.daily_limits.iter());
        check_strength(keys.clone())?;
        limits.clone().try_for_each(|it| rules_of(it.currency, committee).map(drop))?;
        if keys.len() > Self::MAX_KEYS || !distinct(keys.clone()) {
            Err(Malformed("a policy has at most 8 keys, and none twice"))
        } else if !(1..=keys.len()).contains(&self.threshold.into()) {
            Err(Malformed("a policy's threshold is from 1 to its number of keys"))
        } else if limits.len() > Self::MAX_LIMITS || !distinct(limits.map(|it| it.currency)) {
            Err(Malformed("a policy has at most 8 daily limits, and one for a currency"))
        } else if self.daily_limits.iter().any(|limit| limit.amount == 0) {
            Err(ZeroAmount)
        } else {
            Ok(())
        }
    }
}
