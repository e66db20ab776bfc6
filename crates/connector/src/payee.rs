//! An address that carries a customer's number, so that one wallet can serve all of a bank's customers.
//!
//! The ledger knows nothing of it: the number travels at the start of the memo.

use std::str::FromStr;

use serde::Deserialize;
use tidewater_protocol::WalletId;

const MEMO_PREFIX: &str = "customer:";

/// `ADDRESS`, or `ADDRESS:NUMBER`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Payee {
    /// Who gets the money.
    pub wallet: WalletId,
    customer: Option<String>,
}

impl Payee {
    /// The memo that takes `text` to this payee.
    pub fn memo(&self, text: String) -> String {
        match &self.customer {
            Some(number) if text.is_empty() => format!("{MEMO_PREFIX}{number}"),
            Some(number) => format!("{MEMO_PREFIX}{number} {text}"),
            None => text,
        }
    }
}

pub(crate) fn customer_in(memo: &str) -> Option<String> {
    memo.strip_prefix(MEMO_PREFIX)?.split(' ').next().filter(|it| is_number(it)).map(Into::into)
}

fn is_number(text: &str) -> bool {
    (1..=34).contains(&text.len()) && text.bytes().all(|it| it.is_ascii_digit())
}

impl FromStr for Payee {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (address, customer) =
            text.split_once(':').map_or((text, None), |it| (it.0, Some(it.1)));
        let wallet = address.parse::<WalletId>().map_err(|why| why.to_string())?;
        if !customer.is_none_or(is_number) {
            return Err("a customer's number, after the colon, has 1 to 34 digits".into());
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
