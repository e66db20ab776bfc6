//! Amounts as text.
//!
//! An amount is a `u64` of minor units. People see it with the currency's decimal point. JSON
//! carries it as a string of digits, because JavaScript rounds numbers above 2^53: mark such a
//! field with `#[serde(with = "amount")]`.

use serde::{Deserialize, Deserializer, Serializer, de};

use crate::CurrencyRules;

/// Why some text is not an amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    /// It is not a plain decimal number.
    #[error("an amount is digits with at most one point, such as 25 or 25.00")]
    Syntax,
    /// It is finer than the currency's minor unit. Money is never rounded in silence.
    #[error("this currency has {0} digits after the point, and no more")]
    TooPrecise(u8),
    /// It is over 2^64 − 1 minor units.
    #[error("the amount is too large")]
    TooLarge,
}

impl CurrencyRules {
    /// Minor units as people read them, without the currency's code: 2500 is `25.00`.
    pub fn format_amount(&self, amount: u64) -> String {
        let places = usize::from(self.exponent);
        let digits = format!("{amount:0width$}", width = places + 1);
        let (whole, fraction) = digits.split_at(digits.len() - places);
        if places == 0 { digits } else { format!("{whole}.{fraction}") }
    }

    /// Minor units from what people type: `25`, `25.0` and `25.00` are all 2500.
    pub fn parse_amount(&self, text: &str) -> Result<u64, AmountError> {
        let (whole, fraction) = match text.split_once('.') {
            Some((whole, fraction)) if are_digits(fraction) => (whole, fraction),
            _ => (text, ""),
        };
        let places = usize::from(self.exponent);
        if !are_digits(whole) {
            Err(AmountError::Syntax)
        } else if fraction.len() > places {
            Err(AmountError::TooPrecise(self.exponent))
        } else {
            format!("{whole}{fraction:0<places$}").parse().map_err(|_| AmountError::TooLarge)
        }
    }
}

fn are_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Writes minor units as a string.
pub fn serialize<S: Serializer>(amount: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(amount)
}

/// Reads minor units from a string.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let text = String::deserialize(deserializer)?;
    let amount = text.parse().ok().filter(|_| are_digits(&text));
    amount.ok_or_else(|| de::Error::custom("an amount is a string of minor units, below 2^64"))
}

/// The same for a list of amounts.
pub(crate) mod list {
    use serde::{Deserialize, Deserializer, Serializer};

    #[derive(Deserialize)]
    struct Amount(#[serde(with = "super")] u64);

    pub fn serialize<S: Serializer>(amounts: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(amounts.iter().map(u64::to_string))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().map(|Amount(amount)| amount).collect())
    }
}
