//! What the founders agree on beforehand.

use anyhow::ensure;
use serde::Deserialize;
use tidewater_protocol::{
    Currency, CurrencyRules, Genesis, Member, OpeningBalance, OpeningBalances, Parameters, WalletId,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    pub name: String,
    /// Left out, those that suit the committee's size.
    parameters: Option<Parameters>,
    currencies: Vec<CurrencyRules>,
    #[serde(default)]
    opening_balances: Vec<Grant>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Grant {
    wallet: WalletId,
    currency: Currency,
    amount: u64,
}

impl Charter {
    /// The same charter and members give the same bytes, in whatever order they come.
    pub fn found(mut self, mut members: Vec<Member>) -> anyhow::Result<(Genesis, OpeningBalances)> {
        self.currencies.sort_by_key(|rules| rules.currency);
        members.sort_by(|one, other| one.name.cmp(&other.name));
        for pair in members.windows(2) {
            ensure!(pair[0].name != pair[1].name, "two entries are named {}", pair[0].name);
        }
        let mut balances = Vec::new();
        for Grant { wallet, currency, amount } in self.opening_balances {
            let rules = self.currencies.iter().find(|rules| rules.currency == currency);
            let may_hold = rules.is_some_and(|rules| rules.issuer != wallet) && !wallet.is_weak();
            ensure!(
                may_hold,
                "{wallet} cannot hold {currency}: no such currency, or no such holder"
            );
            balances.push(OpeningBalance { wallet, currency, amount });
        }
        let balances = OpeningBalances::new(balances)?;
        let usual_parameters = Parameters::for_machines(members.len(), Parameters::USUAL_CORES);
        let genesis = Genesis {
            name: self.name,
            parameters: self.parameters.unwrap_or(usual_parameters),
            currencies: self.currencies,
            opening_balances: balances.digest(),
            validators: members,
        };
        genesis.committee()?;
        Ok((genesis, balances))
    }
}
