//! An address that carries a customer's number, so that one wallet can serve all of a bank's customers.
//!
//! The ledger knows nothing of it: the number travels at the start of the memo.

use std::str::FromStr;

use itertools::Itertools;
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

/// The words after a customer's number by which [`customers_leg`] finds this leg.
pub(crate) fn words_for(legs: &[Leg], index: usize) -> impl Iterator<Item = String> {
    let wallet = legs[index].to;
    let is_paid_again = legs.iter().filter(|it| it.to == wallet).count() > 1;
    let bank = (legs.len() > 1).then(|| format!("at:{wallet}"));
    bank.into_iter().chain(is_paid_again.then(|| format!("leg:{index}")))
}

/// The one leg that is for the customer whom the memo names. Its wallet follows the number as `at:ADDRESS`,
/// or is the only one that is paid. If several legs pay that, `leg:NUMBER` follows too. The legs cannot tell
/// a payee from a provider, nor a customer's money from its bank's fee.
pub(crate) fn customers_leg(legs: &[Leg], memo: &str) -> Option<usize> {
    let mut words = memo.split_whitespace().skip(1).peekable();
    let wallet = match words.next_if(|it| it.starts_with("at:tw1")) {
        Some(word) => word["at:".len()..].parse().ok()?,
        None => legs.iter().map(|it| it.to).all_equal_value().ok()?,
    };
    let paying = Vec::from_iter(legs.iter().positions(|it| it.to == wallet));
    match paying[..] {
        [only] => Some(only),
        _ => words.next()?.strip_prefix("leg:")?.parse().ok().filter(|it| paying.contains(it)),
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
        let payee = |words: &str| customers_leg(&legs, &format!("customer:007-84 {words}"));
        assert_eq!(
            [&format!("at:{named}"), "at:tw1typo", "at:noon"].map(payee),
            [None, None, Some(0)]
        );
    }

    #[test]
    fn only_the_leg_that_named_the_customer_is_found_whatever_the_callers_memo_says() {
        let wallets = [1, 2].map(|it| tidewater_testkit::wallet_key(it).id());
        let (from, currency) = (wallets[0], tidewater_protocol::Currency::USD);
        for (number, index) in (0..8).cartesian_product(0..3) {
            let legs = [0, 1, 2].map(|it| Leg {
                from,
                to: wallets[number >> it & 1],
                currency,
                amount: 1,
            });
            let memo = format!("customer:007-84 {} leg:1", words_for(&legs, index).join(" "));
            assert_eq!(customers_leg(&legs, &memo), Some(index), "{memo}");
            assert_eq!(customers_leg(&legs, "customer:007-84 leg:3"), None);
        }
    }

    #[test]
    fn a_mistyped_number_names_no_customer() {
        assert_eq!(customer_in("customer:007-84 rent").unwrap(), "007");
        for text in ["008-84", "070-84", "07-84", "0007-84", "007", "007-", "-95", "x-84"] {
            assert_eq!(customer_in(&format!("customer:{text}")), None, "{text}");
        }
    }
}
