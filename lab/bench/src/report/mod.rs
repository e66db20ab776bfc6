//! The report of a run. `lab/README.md` defines every field.

mod banks;
mod costs;
mod text;

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_checker::{Promise, Violation, check_recovery, compare_logs};
use tidewater_scenario::{Fault, FaultKind, Workload};

pub use self::banks::Bank;
pub use self::costs::Costs;
use crate::consequences::{is_excused, is_malicious};
use crate::latencies::Latencies;
use crate::summary::{Counted, Run};
use crate::usage::{EVIDENCE, Usage};
use crate::{Strike, Summary};

/// What a run measured, and whether the promises held.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The size of the first committee.
    pub validators: usize,
    /// How many epochs the run saw. Early reports lack it.
    #[serde(default)]
    pub epochs: usize,
    /// The traffic that was asked for.
    pub workload: Workload,
    /// How many shards ran on each kind of machine.
    pub machines: BTreeMap<String, u32>,
    /// Distinct transfers that clients wanted to make.
    pub offered: u64,
    /// Those that ended with a verified receipt.
    pub acked: u64,
    /// Those among the acked whose receipt says that they moved nothing.
    pub rejected: u64,
    /// Those whose last answer was a refusal.
    pub refused: u64,
    /// The rest.
    pub unanswered: u64,
    /// Those among the last two that were still waiting at their deadline. Early reports lack it.
    #[serde(default)]
    pub expired: u64,
    /// The fewest receipts in a whole second of the sending period, after warm-up.
    pub worst_second_acked: Option<u64>,
    /// Receipts a second over the sending period, after warm-up.
    pub acked_per_s: f64,
    /// From intended send time to verified receipt, of all offered after warm-up.
    pub latency_ms: Quantiles,
    /// The same for the clients of each region.
    pub region_latency_ms: BTreeMap<String, Quantiles>,
    /// The worst of those p99s.
    pub worst_region_p99_ms: Option<f64>,
    /// As `latency_ms`, but only of those that were acked. Early reports lack this and the next.
    #[serde(default)]
    pub accepted_latency_ms: Quantiles,
    /// From intended send time until the SDK told its caller of a refusal, after warm-up.
    #[serde(default)]
    pub refusal_latency_ms: Quantiles,
    /// The worst p99 of any one client, which is one bank.
    pub worst_client_p99_ms: Option<f64>,
    /// The p99 of the client that offered the most.
    pub largest_client_p99_ms: Option<f64>,
    /// The p99 of the client that offered the least.
    pub smallest_client_p99_ms: Option<f64>,
    /// The worst p99 of the transfers that were offered in any one second after warm-up.
    pub worst_second_p99_ms: Option<f64>,
    /// The share of its transfers that the worst-served client got acked.
    pub worst_client_acked_share: f64,
    /// The longest time without a new receipt, while a quorum could talk and transfers waited.
    pub longest_ack_gap_s: f64,
    /// The same with next to no receipts, in the sending period after the warm-up.
    #[serde(default)]
    pub longest_stall_s: f64,
    /// The same for the one client that went longest without. Early reports lack it.
    #[serde(default)]
    pub longest_client_gap_s: f64,
    /// How late the generator itself was. This is part of the latency.
    pub generator_lag_ms: Quantiles,
    /// What the clients counted on the way.
    pub clients: BTreeMap<String, u64>,
    /// What honest validators used.
    #[serde(flatten)]
    pub costs: Costs,
    /// Each fault, with the proof that it took effect.
    pub faults: Vec<FaultReport>,
    /// How many honest validators' logs were read back and compared.
    pub logs_compared: usize,
    /// The length of the longest of them.
    pub log_length: u64,
    /// One row for each second.
    pub timeline: Vec<Second>,
    /// One row for each client, the worst served first. Early reports lack it.
    #[serde(default)]
    pub banks: Vec<Bank>,
    /// Empty when all promises held.
    pub violations: Vec<Violation>,
}

/// Ranks of a distribution in milliseconds; absent where that rank was never acked.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Quantiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

/// One second of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Second {
    /// From the start of the load.
    pub second: u64,
    /// Transfers that were to be sent in it.
    pub offered: u64,
    /// Receipts that came in it.
    pub acked: u64,
    /// Of the transfers offered in it.
    pub p50_ms: Option<f64>,
    /// Of the transfers offered in it.
    pub p99_ms: Option<f64>,
    /// The largest honest validator.
    pub rss_mb: u32,
    /// The mean honest validator.
    pub cores: f64,
    /// What the mean honest validator's host left unused. Early reports lack this and the next.
    #[serde(default)]
    pub idle_cores: f64,
    /// The most that other virtual machines took from any such host.
    #[serde(default)]
    pub most_stolen_cores: f64,
}

/// One fault, and what it really did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultReport {
    /// What the file asked for.
    #[serde(flatten)]
    pub fault: Fault,
    /// Whom it hit.
    pub victims: Vec<u16>,
    /// What those who carried it out counted.
    pub effects: BTreeMap<String, u64>,
    /// For a slow CPU: the measured part of the victims' time that it took.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cpu_taken_percent: Option<f64>,
    /// Whether the counts prove that it happened. Absent if it was caused from outside.
    pub took_effect: Option<bool>,
}

impl Report {
    /// Judges what spans shards, and works out the figures. Every shard must be in the summary.
    pub fn new(summary: &Summary) -> Result<Self> {
        let Summary { layout, traffic, .. } = summary;
        let run = summary.run.as_ref().context("no shard sent any load")?;
        let count = summary.shards.first().map_or(0, |shard| shard.count);
        let shards = summary.shards.iter().filter(|shard| shard.count == count).count();
        ensure!(shards == count, "only {shards} of {count} shards are here");

        let is_honest = |validator: u16| !is_malicious(validator, &summary.strikes);
        let honest: Vec<&Usage> =
            run.usage.iter().filter(|(one, _)| is_honest(**one)).map(|(_, usage)| usage).collect();
        let ended = |how| traffic.endings.get(&how).copied().unwrap_or(0);
        let acked = ended(Counted::Applied) + ended(Counted::Rejected);
        let [all, refusals] = [&traffic.by_region, &traffic.refusals_by_region].map(|regions| {
            let mut all = Latencies::new(3);
            regions.values().for_each(|region| all.merge(region));
            all
        });
        let named = |(&region, latencies): (&usize, &Latencies)| {
            (layout.placement.regions()[region].clone(), Quantiles::of(latencies))
        };
        let clients = || traffic.by_client.values();
        let seconds = traffic.by_second.range(run.workload.warm_s() as u64..).map(|(_, it)| it);
        let shares =
            traffic.by_home.values().map(|&(offered, acked)| acked as f64 / offered as f64);
        let longest =
            summary.logs.iter().map(|log| &log.fingerprint).max_by_key(|f| f.whole_length());
        let payload_bytes = longest.map_or(0, |log| log.payload_bytes());
        Ok(Self {
            validators: layout.validators(),
            epochs: summary.committees.len(),
            workload: run.workload.clone(),
            machines: summary.machines.clone(),
            offered: traffic.endings.values().sum(),
            acked,
            rejected: ended(Counted::Rejected),
            refused: ended(Counted::Refused),
            unanswered: ended(Counted::Unanswered),
            expired: traffic.expired,
            worst_second_acked: traffic.worst_second_acked(&run.workload),
            acked_per_s: traffic.steadily_acked as f64
                / (run.workload.seconds - run.workload.warm_s()),
            latency_ms: Quantiles::of(&all),
            region_latency_ms: traffic.by_region.iter().map(named).collect(),
            worst_region_p99_ms: worst_p99_ms(traffic.by_region.values()),
            accepted_latency_ms: Quantiles::of(&all.only_acked()),
            refusal_latency_ms: Quantiles::of(&refusals),
            worst_client_p99_ms: worst_p99_ms(clients()),
            largest_client_p99_ms: worst_p99_ms(clients().max_by_key(|it| it.offered())),
            smallest_client_p99_ms: worst_p99_ms(clients().min_by_key(|it| it.offered())),
            worst_second_p99_ms: worst_p99_ms(seconds),
            worst_client_acked_share: shares.fold(1.0, f64::min),
            longest_ack_gap_s: summary.progress.longest_gap().0.as_secs_f64(),
            longest_stall_s: (summary.progress)
                .longest_stall(run.workload.warm_s()..run.workload.seconds)
                .as_secs_f64(),
            longest_client_gap_s: summary.longest_client_gap_s,
            generator_lag_ms: Quantiles::of(&run.generator_lag),
            clients: run.clients.clone(),
            costs: Costs::new(run, &honest, acked, payload_bytes),
            faults: summary
                .strikes
                .iter()
                .map(|strike| FaultReport::new(strike, summary))
                .collect(),
            logs_compared: summary.logs.len(),
            log_length: longest.map_or(0, |log| log.whole_length()),
            timeline: timeline(summary, run, &honest),
            banks: banks::banks(summary, run),
            violations: violations(summary, &honest),
        })
    }
}

/// Absent if that rank was never acked in one of the groups.
fn worst_p99_ms<'a>(groups: impl IntoIterator<Item = &'a Latencies>) -> Option<f64> {
    let p99s: Option<Vec<f64>> = groups.into_iter().map(|it| it.quantile_ms(0.99)).collect();
    p99s?.into_iter().reduce(f64::max)
}

impl Quantiles {
    fn of(latencies: &Latencies) -> Self {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|q| latencies.quantile_ms(q));
        Self { p50, p99, p999, max }
    }
}

impl FaultReport {
    fn new(strike: &Strike, summary: &Summary) -> Self {
        let effects = summary.effects.of(strike.index);
        let saw = |name: &str| effects.get(name).is_some_and(|&count| count > 0);
        let proven = match strike.kind() {
            FaultKind::PowerLoss => saw("processes_killed") && saw("writes_held_until_sync"),
            FaultKind::Wipe | FaultKind::WipeInTurn | FaultKind::Rollback => {
                saw("processes_killed") && saw("disk_bytes_lost")
            }
            FaultKind::Equivocate => saw("connections_with_twins"),
            FaultKind::SlowCpu => saw("stops_seen"),
            FaultKind::Crash => saw("processes_killed"),
            FaultKind::Restart => saw("processes_told_to_stop"),
            _ => effects.values().any(|&count| count > 0),
        };
        let (fault, victims) = (strike.fault.clone(), strike.victims.clone());
        let times_us = effects.get("stopped_us").zip(effects.get("throttled_us"));
        let cpu_taken_percent = times_us.map(|(&part, &whole)| 100.0 * part as f64 / whole as f64);
        Self {
            fault,
            victims,
            effects,
            cpu_taken_percent,
            took_effect: (!strike.from_outside).then_some(proven),
        }
    }
}

fn timeline(summary: &Summary, run: &Run, honest: &[&Usage]) -> Vec<Second> {
    let traffic = &summary.traffic;
    let last_receipt = traffic.receipts_by_second.keys().next_back().map_or(0, |last| last + 1);
    let row = |second: u64| {
        let sent = traffic.by_second.get(&second);
        let sample = |samples: &[u32]| samples.get(second as usize).copied().unwrap_or(0);
        let cores = |of: fn(&Usage) -> &[u32]| {
            honest.iter().map(move |usage| f64::from(sample(of(usage))) / 1000.0)
        };
        let mean_cores = |of| cores(of).sum::<f64>() / honest.len().max(1) as f64;
        Second {
            second,
            offered: sent.map_or(0, Latencies::offered),
            acked: traffic.receipts_by_second.get(&second).copied().unwrap_or(0),
            p50_ms: sent.and_then(|sent| sent.quantile_ms(0.5)),
            p99_ms: sent.and_then(|sent| sent.quantile_ms(0.99)),
            rss_mb: honest.iter().map(|usage| sample(&usage.rss_mb)).max().unwrap_or(0),
            cores: mean_cores(|usage| &usage.cpu_ms),
            idle_cores: mean_cores(|usage| &usage.host_idle_ms),
            most_stolen_cores: cores(|usage| &usage.host_stolen_ms).fold(0.0, f64::max),
        }
    };
    (0..last_receipt.max(run.workload.seconds.ceil() as u64)).map(row).collect()
}

fn violations(summary: &Summary, honest: &[&Usage]) -> Vec<Violation> {
    let Summary { strikes, logs, committees, .. } = summary;
    let mut violations = summary.violations.clone();
    violations.extend(compare_logs(logs, summary.traffic.acked_length));
    let must_be_read = |&one: &u16| !is_malicious(one, strikes) && !is_excused(one, strikes);
    let was_read = |one: &u16| logs.iter().any(|log| log.validator == *one);
    let unread: Vec<u16> = committees
        .last()
        .into_iter()
        .flatten()
        .copied()
        .filter(must_be_read)
        .filter(|v| !was_read(v))
        .collect();
    if !unread.is_empty() {
        let detail = format!("no shard read the logs of the honest validators {unread:?}");
        violations.push(Violation::new(Promise::AckedIsSaved, detail));
    }
    // No client can see a vote. But a restart that forgot one would be a fork waiting to happen.
    // The counter names an index, which several validators may have had.
    let holders = |index: usize| committees.iter().filter_map(move |members| members.get(index));
    let indices = 0..committees.iter().map(Vec::len).max().unwrap_or(0);
    for accused in indices.filter(|&it| holders(it).all(|&one| !is_malicious(one, strikes))) {
        if honest.iter().any(|usage| usage.counters.contains_key(&format!("{EVIDENCE}/{accused}")))
        {
            let detail = format!("a peer holds proof that honest validator {accused} lied");
            violations.push(Violation::new(Promise::OneLog, detail));
        }
    }
    violations.extend(honest.iter().find_map(|usage| excess_memory(usage)));
    violations.extend(check_recovery(&summary.progress));
    violations
}

/// Refusing instead of growing is part of P5.
fn excess_memory(usage: &Usage) -> Option<Violation> {
    let (peak_mb, bound_mb) = (usage.peak_rss_mb, usage.memory_bound_mb?);
    let detail = format!("an honest validator took {peak_mb} MiB, over its bound of {bound_mb}");
    (peak_mb > bound_mb).then(|| Violation::new(Promise::NoSilentLoss, detail))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_validator_may_reach_its_memory_bound_but_not_pass_it() {
        let usage =
            |peak_rss_mb| Usage { peak_rss_mb, memory_bound_mb: Some(900), ..Usage::default() };
        assert!(excess_memory(&usage(900)).is_none() && excess_memory(&usage(901)).is_some());
    }
}
