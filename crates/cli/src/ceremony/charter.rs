//! What the founders agree on beforehand.

use anyhow::{Context, ensure};
use serde::Deserialize;
use tidewater_protocol::{
    Currency, CurrencyRules, Genesis, Member, NEWEST_VERSION, OpeningBalance, OpeningBalances,
    Parameters, PublicKey, WalletId,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    pub name: String,
    /// Left out, those that suit the committee's size.
    parameters: Option<Parameters>,
    currencies: Vec<Listing>,
    #[serde(default)]
    opening_balances: Vec<Grant>,
}

/// A currency. Founders write every amount as a decimal, such as `"1.00"`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Listing {
    currency: Currency,
    exponent: u8,
    issuer: WalletId,
    recovery_key: PublicKey,
    reserve: String,
}

impl Listing {
    fn rules(self) -> anyhow::Result<CurrencyRules> {
        let Self { currency, exponent, issuer, recovery_key, reserve } = self;
        let rules = CurrencyRules { currency, exponent, issuer, recovery_key, reserve: 0 };
        let reserve = rules.parse_amount(&reserve).context(format!("the reserve of {currency}"))?;
        Ok(CurrencyRules { reserve, ..rules })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Grant {
    wallet: WalletId,
    currency: Currency,
    amount: String,
}

impl Charter {
    /// The same charter and members give the same bytes, in whatever order they come.
    pub fn found(self, mut members: Vec<Member>) -> anyhow::Result<(Genesis, OpeningBalances)> {
        let mut currencies: Vec<_> =
            self.currencies.into_iter().map(Listing::rules).collect::<Result<_, _>>()?;
        currencies.sort_by_key(|rules| rules.currency);
        members.sort_by(|one, other| one.name.cmp(&other.name));
        for pair in members.windows(2) {
            ensure!(pair[0].name != pair[1].name, "two entries are named {}", pair[0].name);
        }
        let mut balances = Vec::new();
        for Grant { wallet, currency, amount } in self.opening_balances {
            let rules = currencies.iter().find(|rules| rules.currency == currency);
            let rules = rules.filter(|rules| rules.issuer != wallet && !wallet.is_weak());
            let rules = rules.with_context(|| {
                format!("{wallet} cannot hold {currency}: no such currency, or no such holder")
            })?;
            let amount = rules.parse_amount(&amount).context(format!("the balance of {wallet}"))?;
            balances.push(OpeningBalance { wallet, currency, amount });
        }
        let balances = OpeningBalances::new(balances)?;
        let usual_parameters =
            Parameters::for_machines(members.len(), Parameters::USUAL_CORES).with_safe_intervals();
        let genesis = Genesis {
            name: self.name,
            version: NEWEST_VERSION,
            parameters: self.parameters.unwrap_or(usual_parameters),
            currencies,
            opening_balances: balances.digest(),
            validators: members,
        };
        genesis.configuration().check_workable()?;
        genesis.committee()?;
        Ok((genesis, balances))
    }
}
