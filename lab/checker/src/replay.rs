//! The rules of money, one transfer at a time, as plainly as they can be put.

use hashbrown::HashMap;
use tidewater_protocol::{
    Currency, CurrencyRules, OpeningBalances, Outcome, Rejection, Transfer, WalletId,
};

/// Who holds what. An issuer holds none of its own currency: it mints and redeems.
pub(crate) struct Replay {
    balances: HashMap<(WalletId, Currency), u64>,
    /// Wider than a balance, so that an overflow can be seen and not suffered.
    totals: HashMap<Currency, u128>,
}

impl Replay {
    pub fn new(opening: &OpeningBalances) -> Self {
        let mut balances = HashMap::with_capacity(opening.iter().len());
        let mut totals = HashMap::new();
        for balance in opening.iter() {
            balances.insert((balance.wallet, balance.currency), balance.amount);
            *totals.entry(balance.currency).or_default() += u128::from(balance.amount);
        }
        Self { balances, totals }
    }

    pub fn balance(&self, wallet: WalletId, currency: Currency) -> u64 {
        self.balances.get(&(wallet, currency)).copied().unwrap_or(0)
    }

    /// Carries out a transfer if the rules allow it, and says whether they lead to `claimed`.
    /// Where several reasons for a rejection are true, any of them will do.
    pub fn step(&mut self, transfer: &Transfer, rules: &CurrencyRules, claimed: Outcome) -> bool {
        let (sender, payee, amount) = (transfer.sender(), transfer.payee(), transfer.amount());
        let (mints, redeems) = (sender == rules.issuer, payee == rules.issuer);
        let currency = rules.currency;

        let total = self.totals.get(&currency).copied().unwrap_or(0);
        let overflows = mints && !redeems && total + u128::from(amount) > u128::from(u64::MAX);
        let is_short = !mints && self.balance(sender, currency) < amount;
        let is_dust = amount < rules.minimum_first_credit
            && !redeems
            && !self.balances.contains_key(&(payee, currency));
        let applies = !(overflows || is_short || is_dust);

        if applies && sender != payee {
            if mints {
                self.totals.insert(currency, total + u128::from(amount));
            } else {
                *self.balances.entry((sender, currency)).or_default() -= amount;
            }
            if redeems {
                self.totals.insert(currency, total - u128::from(amount));
            } else {
                *self.balances.entry((payee, currency)).or_default() += amount;
            }
        }
        match claimed {
            Outcome::Applied => applies,
            Outcome::Rejected(Rejection::InsufficientFunds) => is_short,
            Outcome::Rejected(Rejection::Overflow) => overflows,
            Outcome::Rejected(Rejection::BelowMinimumFirstCredit) => is_dust,
        }
    }
}
