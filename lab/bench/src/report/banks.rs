//! Each bank by itself: what its client saw, and how its own validator and host fared.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Quantiles, costs};
use crate::Summary;
use crate::latencies::Latencies;
use crate::summary::Run;
use crate::usage::Usage;

/// One client, and the validator beside it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bank {
    /// The number of that validator.
    pub home: u16,
    /// Where both are.
    pub region: String,
    /// How many transfers it offered after warm-up.
    pub offered: u64,
    /// Of those transfers.
    pub latency_ms: Quantiles,
    /// The second in which the slowest of them was offered.
    pub slowest_second: u64,
    /// The longest that the generator was late. A host that stood still shows here.
    pub longest_generator_lag_ms: Option<f64>,
    /// What its SDK counted.
    pub client: BTreeMap<String, u64>,
    /// The mean time in each stage, at its validator.
    pub stage_mean_ms: BTreeMap<String, f64>,
    /// The cores that other virtual machines took from its host, in that slowest second.
    pub stolen_cores: Option<f64>,
}

/// The worst p99 first.
pub(super) fn banks(summary: &Summary, run: &Run) -> Vec<Bank> {
    let placement = &summary.layout.placement;
    let bank = |(&home, latencies): (&u16, &Latencies)| {
        let (_, slowest_second) = summary.traffic.slowest_by_client[&home];
        let (client, usage) = (run.by_client.get(&home), run.usage.get(&home));
        let stolen_ms = |usage: &Usage| usage.host_stolen_ms.get(slowest_second as usize).copied();
        Bank {
            home,
            region: placement.regions()[placement.region(home)].clone(),
            offered: latencies.offered(),
            latency_ms: Quantiles::of(latencies),
            slowest_second,
            longest_generator_lag_ms: client.and_then(|it| it.longest_lag_ms),
            client: client.map(|it| it.counters.clone()).unwrap_or_default(),
            stage_mean_ms: usage.map(|it| costs::stages(&it.counters)).unwrap_or_default(),
            stolen_cores: usage.and_then(stolen_ms).map(|ms| f64::from(ms) / 1000.0),
        }
    };
    let mut banks: Vec<Bank> = summary.traffic.by_client.iter().map(bank).collect();
    let p99_ms = |bank: &Bank| bank.latency_ms.p99.unwrap_or(f64::INFINITY);
    banks.sort_by(|one, other| p99_ms(other).total_cmp(&p99_ms(one)));
    banks
}
