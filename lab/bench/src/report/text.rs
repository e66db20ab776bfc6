//! A report as a person reads it in a terminal.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use indicatif::HumanCount;

use super::{Bank, Costs, FaultReport, Quantiles, Report};

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { validators, costs, logs_compared, .. } = self;
        let mut row = |name: &str, text: &str| writeln!(out, "{name:<12}{text}");
        row("transfers", &self.endings())?;
        let per_s = HumanCount(self.acked_per_s as u64);
        let worst = self.worst_second_acked.map_or("-".into(), |it| HumanCount(it).to_string());
        row(
            "throughput",
            &format!(
                "{per_s} acked a second by {validators} validators; {worst} in the worst second"
            ),
        )?;
        row("latency", &self.latency_ms.to_string())?;
        row("accepted", &self.accepted_latency_ms.to_string())?;
        row("refused", &self.refusal_latency_ms.to_string())?;
        row("p99, ms", &self.tails())?;
        self.banks.first().map(|worst| row("worst bank", &worst.to_string())).transpose()?;
        row("generator", &format!("late by {}", self.generator_lag_ms))?;
        let (all, one) = (self.longest_ack_gap_s, self.longest_client_gap_s);
        row("longest gap", &format!("{all:.2} s between receipts; {one:.2} s for one client"))?;
        row("stall", &format!("{:.2} s with next to no receipts", self.longest_stall_s))?;
        row("a validator", &costs.resources())?;
        row("network", &costs.network())?;
        row("waste", &costs.waste())?;
        row("stages, ms", &list(&costs.stage_mean_ms))?;
        row("threads, µs", &list(&costs.thread_cpu_us_per_transfer))?;
        row("clients", &list(&self.clients))?;
        (self.epochs > 1).then(|| row("epochs", &self.epochs.to_string())).transpose()?;
        self.faults.iter().try_for_each(|fault| row("fault", &fault.to_string()))?;
        self.violations.iter().try_for_each(|found| row("VIOLATION", &found.to_string()))?;
        let verdict = if self.violations.is_empty() { "P1 to P7 held" } else { "BROKEN" };
        let length = HumanCount(self.log_length);
        row("promises", &format!("{verdict}; {logs_compared} logs of {length} entries read back"))
    }
}

impl Report {
    fn tails(&self) -> String {
        let [worst, largest, smallest, second] = [
            self.worst_client_p99_ms,
            self.largest_client_p99_ms,
            self.smallest_client_p99_ms,
            self.worst_second_p99_ms,
        ]
        .map(|p99| figure(p99, 0));
        format!(
            "worst client {worst}, largest {largest}, smallest {smallest}; worst second {second}"
        )
    }

    fn endings(&self) -> String {
        let [offered, acked, rejected, refused, unanswered, expired] =
            [self.offered, self.acked, self.rejected, self.refused, self.unanswered, self.expired]
                .map(HumanCount);
        format!(
            "{offered} offered, {acked} acked ({rejected} of them rejected), \
             {refused} refused, {unanswered} unanswered; {expired} expired"
        )
    }
}

impl Costs {
    fn resources(&self) -> String {
        let cores = figure(self.cores_per_validator, 2);
        let cpu = figure(self.cpu_us_per_transfer, 1);
        let (rss, disk) = (self.peak_rss_mb, figure(self.disk_bytes_per_payload_byte, 2));
        let bound = figure(self.memory_bound_mb.map(f64::from), 0);
        let memory = format!("{rss} MB at peak of {bound} allowed");
        format!("{cores} cores, {cpu} µs a transfer, {memory}, {disk} disk bytes a byte")
    }

    fn waste(&self) -> String {
        let [repeats, expired, served] = [
            self.ordered_repeats_share,
            self.ordered_expired_share,
            self.served_bytes_per_payload_byte,
        ]
        .map(|share| figure(share.map(|share| share.abs() * 100.0), 1));
        format!("ordered {repeats}% repeats and {expired}% expired; served {served}% of the log")
    }

    fn network(&self) -> String {
        let sent = figure(self.egress_max_over_mean, 2);
        let served = figure(self.fetch_served_max_over_mean, 2);
        let ordering = figure(self.ordering_share_of_bytes.map(|share| share * 100.0), 1);
        format!("busiest over mean: sent {sent}, served {served}; ordering is {ordering}%")
    }
}

impl Display for Quantiles {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max].map(|x| figure(x, 1));
        write!(out, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max} ms")
    }
}

impl Display for Bank {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { home, region, slowest_second, .. } = self;
        let (lag, stolen) =
            (figure(self.longest_generator_lag_ms, 0), figure(self.stolen_cores, 1));
        write!(
            out,
            "at {home} ({region}), slowest in second {slowest_second} with {stolen} cores stolen; "
        )?;
        write!(out, "generator late by up to {lag} ms; {}", list(&self.client))
    }
}

impl Display for FaultReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        write!(out, "{} of {:?} at {} s: ", self.fault.kind, self.victims, self.fault.at_s)?;
        self.cpu_taken_percent
            .iter()
            .try_for_each(|it| write!(out, "took {it:.0}% of the CPU; "))?;
        match self.took_effect {
            None => write!(out, "caused from outside"),
            Some(true) => write!(out, "{}", list(&self.effects)),
            Some(false) => write!(out, "HAD NO EFFECT {}", list(&self.effects)),
        }
    }
}

fn figure(value: Option<f64>, decimals: usize) -> String {
    value.map_or("-".into(), |value| format!("{value:.decimals$}"))
}

fn list(values: &BTreeMap<String, impl Display>) -> String {
    let items: Vec<_> = values.iter().map(|(name, value)| format!("{name} {value:.1}")).collect();
    items.join(", ")
}
