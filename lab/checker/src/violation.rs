//! What the checker finds.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// One of the seven promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Promise {
    /// Honest validators' logs are prefixes of one another.
    #[serde(rename = "P1")]
    OneLog,
    /// An acked transfer stays readable from every honest validator.
    #[serde(rename = "P2")]
    AckedIsSaved,
    /// A transfer takes effect at most once, and never after it is said to have expired. A claimed key is used once.
    #[serde(rename = "P3")]
    AtMostOnce,
    /// No honest validator executes past something that it lacks.
    #[serde(rename = "P4")]
    NoSkipping,
    /// Nothing is dropped after an ack.
    #[serde(rename = "P5")]
    NoSilentLoss,
    /// Receipts resume within 10 s of the network being stable.
    #[serde(rename = "P6")]
    Recovery,
    /// Money moves only by the signed order of whoever controls the wallet, and only if it is there.
    #[serde(rename = "P7")]
    HonestMoney,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// Which one.
    pub promise: Promise,
    /// What was seen.
    pub detail: String,
}

impl Violation {
    /// A broken promise, with what was seen.
    pub fn new(promise: Promise, detail: impl Into<String>) -> Self {
        Self { promise, detail: detail.into() }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "P{}: {}", self.promise as u8 + 1, self.detail)
    }
}

/// Collects violations. One bug can cause millions, so past the first few it only counts.
#[derive(Default)]
pub(crate) struct Findings {
    listed: Vec<Violation>,
    counts: BTreeMap<Promise, u64>,
}

impl Findings {
    const LISTED_PER_PROMISE: u64 = 10;

    pub fn add(&mut self, promise: Promise, detail: fmt::Arguments<'_>) {
        let count = self.counts.entry(promise).or_default();
        *count += 1;
        if *count <= Self::LISTED_PER_PROMISE {
            self.listed.push(Violation::new(promise, detail.to_string()));
        }
    }

    pub fn into_list(mut self) -> Vec<Violation> {
        for (promise, count) in self.counts {
            if count > Self::LISTED_PER_PROMISE {
                let more = count - Self::LISTED_PER_PROMISE;
                self.listed.push(Violation::new(promise, format!("and {more} more")));
            }
        }
        self.listed
    }
}
