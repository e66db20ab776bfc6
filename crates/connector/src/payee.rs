//! An address that carries a customer's number, so that one wallet can serve all of a bank's customers.
//!
//! The ledger knows nothing of it: the number travels at the start of the memo.

use std::str::FromStr;

use serde::Deserialize;
use tidewater_protocol::{Leg, WalletId};

const MEMO_PREFIX: &str = "customer:";

/// `ADDRESS`, or `ADDRESS:NUMBER-CC`, where `CC` are the number's check digits.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct Payee {
    /// Who gets the money.
    pub wallet: WalletId,
    customer: Option<String>,
}

impl Payee {
    /// Whom a payment to `wallet` with this memo is for.
    pub fn of(wallet: WalletId, memo: &[u8]) -> Self {
        Self { wallet, customer: customer_in(&String::from_utf8_lossy(memo)) }
    }

    pub(crate) fn has_customer(&self) -> bool {
        self.customer.is_some()
    }

    /// The memo that takes `text` to this payee.
    pub fn memo(&self, text: String) -> String {
        match &self.customer {
            Some(number) if text.is_empty() => format!("{MEMO_PREFIX}{number}"),
            Some(number) => format!("{MEMO_PREFIX}{number} {text}"),
            None => text,
        }
    }
}

/// A mistyped number names nobody, and not another customer.
pub(crate) fn customer_in(memo: &str) -> Option<String> {
    checked_number(memo.strip_prefix(MEMO_PREFIX)?.split(' ').next()?).map(Into::into)
}

/// The wallet whose customer the memo names: the one that follows the number as `at:ADDRESS`, or else the
/// only one that is paid. The legs cannot tell a provider from a payee that pays a fee.
pub(crate) fn payee_of(legs: &[Leg], memo: &str) -> Option<WalletId> {
    match memo.split_whitespace().nth(1).and_then(|it| it.strip_prefix("at:tw1")) {
        Some(rest) => format!("tw1{rest}").parse().ok(),
        None => legs.first().map(|it| it.to).filter(|&first| legs.iter().all(|it| it.to == first)),
    }
}

/// The check digits are ISO 7064's MOD 97-10, as in an IBAN. A 1 goes in front, so that leading zeros count.
fn checked_number(text: &str) -> Option<&str> {
    let (number, check) = text.split_once('-').filter(|it| (1..=34).contains(&it.0.len()))?;
    let rest = number.chars().try_fold(1, |rest, it| Some((rest * 10 + it.to_digit(10)?) % 97))?;
    (check == format!("{:02}", 98 - rest * 100 % 97)).then_some(number)
}

impl FromStr for Payee {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (address, customer) =
            text.split_once(':').map_or((text, None), |it| (it.0, Some(it.1)));
        let wallet = address.parse::<WalletId>().map_err(|why| why.to_string())?;
        if customer.is_some_and(|it| checked_number(it).is_none()) {
            return Err("the customer's number is mistyped: after the colon come 1 to 34 digits, a hyphen, and their two check digits".into());
        }
        Ok(Self { wallet, customer: customer.map(Into::into) })
    }
}

impl TryFrom<String> for Payee {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_memo_that_names_another_wallet_is_not_for_the_only_payee() {
        let [to, named] = [1, 2].map(|it| tidewater_testkit::wallet_key(it).id());
        let legs = [Leg { from: to, to, currency: tidewater_protocol::Currency::USD, amount: 1 }];
        let payee = |words: &str| payee_of(&legs, &format!("customer:007-84 {words}"));
        assert_eq!(
            [&format!("at:{named}"), "at:tw1typo", "at:noon"].map(payee),
            [Some(named), None, Some(to)]
        );
    }

    #[test]
    fn a_mistyped_number_names_no_customer() {
        assert_eq!(customer_in("customer:007-84 rent").unwrap(), "007");
        for text in ["008-84", "070-84", "07-84", "0007-84", "007", "007-", "-95", "x-84"] {
            assert_eq!(customer_in(&format!("customer:{text}")), None, "{text}");
        }
    }
}
