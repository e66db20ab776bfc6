//! What honest validators used, and on what.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::summary::Run;
use crate::usage::Usage;

const SENT: &str = "message_sent_bytes_total/";

/// The resources of a run. A ratio is absent where there was nothing to divide by.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Costs {
    /// The mean validator's user and system time, from the start until drained, for each ack.
    pub cpu_us_per_transfer: Option<f64>,
    /// The cores that the mean validator kept busy over the sending period, after warm-up.
    pub cores_per_validator: Option<f64>,
    /// The worst validator's peak resident memory.
    pub peak_rss_mb: u32,
    /// The lowest bound that any validator has for that. Early reports lack it.
    #[serde(default)]
    pub memory_bound_mb: Option<u32>,
    /// The growth of the mean data folder over the size of the transfers in the log.
    pub disk_bytes_per_payload_byte: Option<f64>,
    /// Bytes sent to peers: the busiest validator over the mean.
    pub egress_max_over_mean: Option<f64>,
    /// The same for bytes sent in answer to fetches.
    pub fetch_served_max_over_mean: Option<f64>,
    /// The share of the ordered transfers that were in the log already.
    pub ordered_repeats_share: Option<f64>,
    /// The share of them that were past their deadline.
    pub ordered_expired_share: Option<f64>,
    /// The mean validator's answers to fetches, over the size of the transfers in the log.
    pub served_bytes_per_payload_byte: Option<f64>,
    /// The share of bytes between validators that is ordering messages and certificates.
    pub ordering_share_of_bytes: Option<f64>,
    /// The mean validator's CPU time for each ack, by the name of the thread.
    pub thread_cpu_us_per_transfer: BTreeMap<String, f64>,
    /// The mean time in each stage of a transfer's way, as the validators measured it.
    pub stage_mean_ms: BTreeMap<String, f64>,
    /// How much the mean validator's counters grew.
    pub counters: BTreeMap<String, f64>,
}

impl Costs {
    pub(super) fn new(run: &Run, honest: &[&Usage], acked: u64, payload_bytes: u64) -> Self {
        let mean = |of: &dyn Fn(&Usage) -> f64| {
            honest.iter().map(|usage| of(usage)).sum::<f64>() / honest.len().max(1) as f64
        };
        let max_over_mean = |of: &dyn Fn(&Usage) -> f64| {
            ratio(honest.iter().map(|usage| of(usage)).fold(0.0, f64::max), mean(of))
        };
        let cpu_ms = |from: usize, seconds: usize| {
            mean(&|usage| {
                usage.cpu_ms.iter().skip(from).take(seconds).map(|&ms| f64::from(ms)).sum()
            })
        };
        let steady_s = (run.workload.seconds - run.workload.warm_s()).round();
        let counters = means(honest, |usage| &usage.counters);
        let per_ack = |(name, ms): (String, f64)| Some((name, ratio(ms * 1000.0, acked as f64)?));
        let threads = means(honest, |usage| &usage.thread_cpu_ms);
        let [executed, repeats, expired] =
            ["executed_total", "skipped_total/repeat", "skipped_total/expired"]
                .map(|name| counters.get(&format!("transfers_{name}")).copied().unwrap_or(0.0));
        Self {
            ordered_repeats_share: ratio(repeats, executed + repeats + expired),
            ordered_expired_share: ratio(expired, executed + repeats + expired),
            served_bytes_per_payload_byte: ratio(
                mean(&|usage| sent(usage, is_fetched)),
                payload_bytes as f64,
            ),
            cpu_us_per_transfer: ratio(cpu_ms(0, usize::MAX) * 1000.0, acked as f64),
            cores_per_validator: ratio(
                cpu_ms(run.workload.warm_s() as usize, steady_s as usize),
                steady_s * 1e3,
            ),
            peak_rss_mb: honest.iter().map(|usage| usage.peak_rss_mb).max().unwrap_or(0),
            memory_bound_mb: honest.iter().filter_map(|usage| usage.memory_bound_mb).min(),
            disk_bytes_per_payload_byte: ratio(
                mean(&|u| u.disk_bytes as f64),
                payload_bytes as f64,
            ),
            egress_max_over_mean: max_over_mean(&|usage| sent(usage, |_| true)),
            fetch_served_max_over_mean: max_over_mean(&|usage| sent(usage, is_fetched)),
            ordering_share_of_bytes: ratio(
                mean(&|usage| sent(usage, is_ordering)),
                mean(&|usage| sent(usage, |_| true)),
            ),
            thread_cpu_us_per_transfer: threads.into_iter().filter_map(per_ack).collect(),
            stage_mean_ms: stages(&counters),
            counters,
        }
    }
}

fn ratio(above: f64, below: f64) -> Option<f64> {
    (below > 0.0).then(|| above / below)
}

/// The bytes that a validator sent in messages of some kinds, each named `part/kind`.
fn sent(usage: &Usage, is_wanted: fn(&str) -> bool) -> f64 {
    let wanted = |name: &String| name.strip_prefix(SENT).is_some_and(is_wanted);
    usage.counters.iter().filter(|(name, _)| wanted(name)).map(|(_, bytes)| bytes).sum()
}

fn is_ordering(message: &str) -> bool {
    message.starts_with("ordering/") || message.contains("certificate")
}

fn is_fetched(message: &str) -> bool {
    message == "dissemination/served"
}

fn means(all: &[&Usage], of: fn(&Usage) -> &BTreeMap<String, f64>) -> BTreeMap<String, f64> {
    let mut means = BTreeMap::new();
    for (name, value) in all.iter().flat_map(|usage| of(usage)) {
        *means.entry(name.clone()).or_default() += value / all.len() as f64;
    }
    means
}

pub(super) fn stages(counters: &BTreeMap<String, f64>) -> BTreeMap<String, f64> {
    let mean_ms = |(name, seconds): (&String, &f64)| {
        let stage = name.strip_prefix("stage_seconds_sum/")?;
        let count = counters.get(&format!("stage_seconds_count/{stage}"))?;
        Some((stage.to_owned(), ratio(seconds * 1000.0, *count)?))
    };
    counters.iter().filter_map(mean_ms).collect()
}
