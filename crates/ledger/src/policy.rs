//! A wallet's policy, and how much of its daily limits has been used (E28, E29).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Currency, Policy, Rejection, Signatory, Timestamp, WalletId};

/// A bit for each of a policy's keys that has signed.
pub(crate) type Approvals = u8;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PolicyState {
    /// Shared with the copies in the undo logs.
    pub rules: Arc<Policy>,
    day: u64,
    /// On that day, of each daily limit in turn.
    spent: [u64; Policy::MAX_LIMITS],
}

impl PolicyState {
    pub fn new(rules: Policy) -> Box<Self> {
        Box::new(Self { rules: rules.into(), day: 0, spent: Default::default() })
    }

    /// Those of its keys that have signed for `wallet`.
    pub fn approvals(&self, wallet: WalletId, signers: &[Signatory]) -> Approvals {
        let bit = |(index, &key)| u8::from(signers.contains(&Signatory { wallet, key })) << index;
        self.rules.keys.iter().enumerate().map(bit).sum()
    }

    pub fn check_threshold(&self, approvals: Approvals) -> Result<(), Rejection> {
        let is_met = approvals.count_ones() >= self.rules.threshold.into();
        is_met.then_some(()).ok_or(Rejection::ApprovalRequired)
    }

    pub fn spent_today(&self, currency: Currency, now: Timestamp) -> u64 {
        let place = self.place_of(currency).filter(|_| self.day == now.0 / Timestamp::DAY);
        place.map_or(0, |place| self.spent[place])
    }

    /// Counts `amount` against today's limit, if that covers it.
    pub fn spend(&mut self, currency: Currency, amount: u64, now: Timestamp) -> Option<()> {
        let (place, day) = (self.place_of(currency)?, now.0 / Timestamp::DAY);
        if self.day != day {
            (self.day, self.spent) = (day, Default::default());
        }
        let left = self.rules.daily_limits[place].amount - self.spent[place];
        (amount <= left).then(|| self.spent[place] += amount)
    }

    fn place_of(&self, currency: Currency) -> Option<usize> {
        self.rules.daily_limits.iter().position(|limit| limit.currency == currency)
    }
}
