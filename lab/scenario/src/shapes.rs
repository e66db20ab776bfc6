//! The ways in which generated traffic can be uneven: among banks, and over time.

use std::f64::consts::TAU;
use std::str::FromStr;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::{Error, require};

/// Busy banks, written `VALIDATOR:SHARE` or `FIRST-LAST:SHARE`: `0-3:0.8` sends a fifth of all traffic
/// to each of the validators 0 to 3. Neighbouring numbers lie in one region.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotSpot {
    /// Where the traffic enters.
    pub validator: u16,
    /// How many of the next validators take equal parts of it.
    #[serde(default)]
    pub neighbours: u16,
    /// Which share of it, up to 1. The rest is spread evenly over the others.
    pub share: f64,
}

/// A few wallets that are in many payments, written `COUNT:SHARE`: with `2:0.5`, half of the senders
/// and half of the payees are one of two wallets. So those get about as much as they pay.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotWallets {
    /// How many there are.
    pub count: u32,
    /// Their share of each side, up to 1.
    pub share: f64,
}

/// Banks of very unequal size, one beside each validator, written as the share of the largest.
///
/// Sizes follow a power law. With `0.25` and 100 banks, the second has 11% and the last 0.13%.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Banks {
    /// The largest bank's share of all traffic, up to 1.
    pub largest_share: f64,
}

/// A change of rate, written `AT_S:FOR_S:FACTOR`: `15:5:2` doubles it from second 15 to 20.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Burst {
    /// When it begins.
    pub at_s: f64,
    /// How long it lasts.
    pub for_s: f64,
    /// What the rate is multiplied by.
    pub factor: f64,
}

/// A rate that rises and falls, written `PERIOD_S:DEPTH`: `8:0.5` swings between a half and one
/// and a half times the mean, once in 8 s.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waves {
    /// From one peak to the next.
    pub period_s: f64,
    /// How far the rate swings, as a part of the mean. It is less than 1.
    pub depth: f64,
}

impl HotSpot {
    /// The last validator at which it enters.
    pub fn last(self) -> u16 {
        self.validator + self.neighbours
    }

    pub(crate) fn shares(self, validators: usize) -> Vec<f64> {
        let hot = usize::from(self.validator)..usize::from(self.last()) + 1;
        let share_of = |index| match hot.contains(&index) {
            true => self.share / hot.len() as f64,
            false => (1.0 - self.share) / validators.saturating_sub(hot.len()).max(1) as f64,
        };
        (0..validators).map(share_of).collect()
    }
}

impl Banks {
    /// Each validator's share of the traffic. The seed decides which bank sits where.
    pub(crate) fn shares(self, validators: usize, seed: u64) -> Vec<f64> {
        let sizes = |exponent: f64| (1..=validators).map(move |rank| (rank as f64).powf(-exponent));
        // The largest has size 1, so its share grows with the exponent. Find that by bisection.
        let mut exponents = 0.0..64.0;
        while exponents.end - exponents.start > 1e-9 {
            let middle = f64::midpoint(exponents.start, exponents.end);
            let is_too_even = 1.0 / sizes(middle).sum::<f64>() < self.largest_share;
            *(if is_too_even { &mut exponents.start } else { &mut exponents.end }) = middle;
        }
        let total: f64 = sizes(exponents.end).sum();
        let mut shares: Vec<f64> = sizes(exponents.end).map(|size| size / total).collect();
        // Another stream than the one that draws the victims of faults.
        shares.shuffle(&mut ChaCha8Rng::seed_from_u64(!seed));
        shares
    }
}

impl Burst {
    pub(crate) fn factor_at(&self, now_s: f64) -> f64 {
        if (self.at_s..self.at_s + self.for_s).contains(&now_s) { self.factor } else { 1.0 }
    }
}

impl Waves {
    pub(crate) fn factor_at(&self, now_s: f64) -> f64 {
        1.0 + self.depth * (TAU * now_s / self.period_s).sin()
    }
}

fn numbers<const N: usize>(text: &str, form: &str) -> Result<[f64; N], Error> {
    let parse = |part: &str| part.parse().ok().filter(|number| (0.0..1e9).contains(number));
    let parts: Option<Vec<f64>> = text.split(':').map(parse).collect();
    let numbers = parts.and_then(|parts| parts.try_into().ok());
    numbers.ok_or_else(|| Error::Invalid(format!("{text:?} is not of the form {form}")))
}

impl FromStr for HotSpot {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let form = "VALIDATOR:SHARE or FIRST-LAST:SHARE";
        let [first, last, share] = match text.contains('-') {
            true => numbers(&text.replacen('-', ":", 1), form)?,
            false => numbers(text, form).map(|[validator, share]| [validator, validator, share])?,
        };
        require(first <= last && share <= 1.0, || {
            "a range rises, and a share is at most 1".into()
        })?;
        Ok(Self { validator: first as u16, neighbours: last as u16 - first as u16, share })
    }
}

impl FromStr for HotWallets {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let [count, share] = numbers(text, "COUNT:SHARE")?;
        require(count >= 1.0 && share <= 1.0, || {
            "a count is at least 1, a share at most 1".into()
        })?;
        Ok(Self { count: count as u32, share })
    }
}

impl FromStr for Banks {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let [largest_share] = numbers(text, "SHARE")?;
        require(largest_share <= 1.0, || "a share is at most 1".into())?;
        Ok(Self { largest_share })
    }
}

impl FromStr for Burst {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let [at_s, for_s, factor] = numbers(text, "AT_S:FOR_S:FACTOR")?;
        require(factor > 0.0, || "a burst's factor is above 0".into())?;
        Ok(Self { at_s, for_s, factor })
    }
}

impl FromStr for Waves {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let [period_s, depth] = numbers(text, "PERIOD_S:DEPTH")?;
        require(period_s > 0.0 && depth < 1.0, || "a period is above 0, a depth below 1".into())?;
        Ok(Self { period_s, depth })
    }
}
