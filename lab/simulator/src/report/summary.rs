//! Many runs in a few figures.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Serialize, Serializer};
use tidewater_checker::{Ending, Promise};
use tidewater_scenario::FaultKind;

use crate::Run;

/// One bug may fail every seed. The first few are enough to find it by.
const MOST_FAILURES: usize = 200;

/// What a range of seeds showed. It does not depend on the order in which they ran.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    /// How many seeds ran.
    pub runs: u64,
    /// How many of them broke a promise.
    pub failed_runs: u64,
    /// The first thing that went wrong in each of the lowest such seeds.
    pub violations: Vec<Failure>,
    /// The worst of `ack_gap_s`.
    pub longest_ack_gap_s: f64,
    /// The most epochs that one run saw.
    pub epochs: u32,
    /// The seed that had the longest gap.
    pub longest_ack_gap_seed: u64,
    /// Each run's longest wait for a new receipt while the network was stable.
    pub ack_gap_s: Spread,
    /// How many runs had their longest gap in each whole second, so that shards can be added up.
    pub runs_by_gap_s: BTreeMap<u64, u64>,
    /// Distinct transfers, by how they ended.
    pub transfers: BTreeMap<&'static str, u64>,
    /// Of the acked transfers, outages included.
    pub latency_ms: Spread,
    /// [Until the receipt](crate::Service::accepted_ms), of those that were not refused first.
    #[serde(serialize_with = "Spread::serialize_if_any")]
    pub accepted_latency_ms: Spread,
    /// [Until the first refusal](crate::Service::refusal_ms).
    #[serde(serialize_with = "Spread::serialize_if_any")]
    pub refusal_latency_ms: Spread,
    /// Those that were still waiting at their deadline, and never got a receipt.
    pub expired: u64,
    /// The least of [each run's](crate::Service::worst_second_acked).
    pub worst_second_acked: Option<u64>,
    /// Figures that each run has one of.
    pub figures: BTreeMap<&'static str, Spread>,
    /// All that was sent, by kind of message.
    pub bytes_by_kind: BTreeMap<&'static str, u64>,
    /// All that validators signed and checked.
    pub signature_work: BTreeMap<&'static str, u64>,
    /// For each kind of fault: in how many runs it was injected and took effect, and what it did.
    pub faults: BTreeMap<FaultKind, BTreeMap<&'static str, u64>>,
    /// How often some rare things happened.
    pub reached: BTreeMap<&'static str, u64>,
    /// The virtual time of all runs.
    pub simulated_s: f64,
    /// How many events that took.
    pub events: u64,
}

/// A seed that broke a promise.
#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    /// What replays it.
    pub seed: u64,
    /// The promise.
    pub promise: Promise,
    /// What was seen.
    pub detail: String,
    /// What else was seen, so that a known issue hides nothing.
    pub later: Vec<(Promise, String)>,
    /// [What else happened](Run::reached) in it, by which a known issue is told from another cause.
    pub reached: BTreeMap<&'static str, u64>,
}

/// A distribution, kept to four significant digits.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Spread(BTreeMap<u64, u64>);

impl Spread {
    /// Counts one value, which must not be negative.
    pub fn add(&mut self, value: f64) {
        // The bits of such floats sort as the floats do, and the low ones are the small digits.
        *self.0.entry((value.to_bits() + (1 << 38)) >> 39).or_default() += 1;
    }

    /// The least value that this share of all values does not exceed.
    pub fn quantile(&self, share: f64) -> f64 {
        let rank = (self.0.values().sum::<u64>() as f64 * share).ceil() as u64;
        let mut seen = 0;
        let found = self.0.iter().find(|&(_, count)| {
            seen += count;
            seen >= rank
        });
        found.map_or(0.0, |(bits, _)| (f64::from_bits(bits << 39) * 1e3).round() / 1e3)
    }

    fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&bits, count)| *self.0.entry(bits).or_default() += count);
    }

    /// `None` if there are no values, so that "no refusal" does not read as "refused at once".
    pub fn if_any(&self) -> Option<&Self> {
        (!self.0.is_empty()).then_some(self)
    }

    fn serialize_if_any<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.if_any().serialize(serializer)
    }

    fn landmarks(&self) -> [(&'static str, f64); 5] {
        [("min", 0.0), ("p50", 0.5), ("p90", 0.9), ("p99", 0.99), ("max", 1.0)]
            .map(|(name, at)| (name, self.quantile(at)))
    }
}

impl Serialize for Spread {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.landmarks())
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.landmarks().iter().try_for_each(|(name, value)| write!(out, "{name} {value:<11}"))
    }
}

impl Summary {
    /// Counts one run.
    pub fn add(&mut self, run: &Run) {
        self.runs += 1;
        if let Some(first) = run.violations.first() {
            self.failed_runs += 1;
            let (promise, detail) = (first.promise, first.detail.clone());
            let later =
                run.violations[1..].iter().map(|it| (it.promise, it.detail.clone())).collect();
            let reached = run.reached.clone();
            self.violations.push(Failure { seed: run.seed, promise, detail, later, reached });
            self.violations.sort_by_key(|failure| failure.seed);
            self.violations.truncate(MOST_FAILURES);
        }
        let gap_s = run.longest_gap.as_secs_f64();
        if (gap_s, run.seed) > (self.longest_ack_gap_s, self.longest_ack_gap_seed) {
            (self.longest_ack_gap_s, self.longest_ack_gap_seed) = (gap_s, run.seed);
        }
        self.epochs = self.epochs.max(run.epochs);
        self.ack_gap_s.add(gap_s);
        *self.runs_by_gap_s.entry(run.longest_gap.as_secs()).or_default() += 1;
        self.simulated_s += run.duration.as_secs_f64().round();
        self.events += run.event_count;
        self.add_transfers(run);
        self.add_figures(run);
        add_up(&mut self.reached, &run.reached);
        add_up(&mut self.bytes_by_kind, &run.bytes_by_kind);
        add_up(&mut self.signature_work, &run.signature_work);
        for kind in &run.faults {
            let (counts, effects) = (self.faults.entry(*kind).or_default(), run.effects.get(kind));
            add_up(counts, &[("runs", 1), ("runs with effect", effects.is_some().into())].into());
            effects.iter().for_each(|effects| add_up(counts, effects));
        }
    }

    /// The kinds of fault that were injected and never did anything.
    pub fn idle_faults(&self) -> Vec<FaultKind> {
        let idle = self.faults.iter().filter(|(_, counts)| counts["runs with effect"] == 0);
        idle.map(|(&kind, _)| kind).collect()
    }

    fn add_transfers(&mut self, run: &Run) {
        for submission in &run.submissions {
            let ending = match submission.ending {
                Ending::Settled { .. } => "acked",
                Ending::Expired => "expired",
                Ending::Refused => "refused",
                Ending::Unanswered => "unanswered",
            };
            *self.transfers.entry(ending).or_default() += 1;
        }
        run.latencies(0.0..f64::MAX).for_each(|it| self.latency_ms.add(it.as_millis() as f64));
        self.accepted_latency_ms.merge(&run.service.accepted_ms);
        self.refusal_latency_ms.merge(&run.service.refusal_ms);
        self.expired += run.service.expired;
        let both = [self.worst_second_acked, run.service.worst_second_acked];
        self.worst_second_acked = both.into_iter().flatten().min();
    }

    fn add_figures(&mut self, run: &Run) {
        let seconds = run.duration.as_secs_f64().max(0.001);
        let (sent_bytes, honest) = (run.total(|it| it.sent_bytes) as f64, run.traffic.len() as f64);
        let batches: usize = run.chain.iter().map(|block| block.batches().len()).sum();
        let figures = [
            ("blocks_per_s", Some(run.chain.len() as f64 / seconds)),
            ("batches_per_s", Some(batches as f64 / seconds)),
            ("log_length", Some(run.log_length as f64)),
            ("sent_bytes_per_validator_per_s", Some(sent_bytes / honest / seconds)),
            (
                "ordering_share_of_bytes",
                Some(run.total(|it| it.ordering_bytes) as f64 / sent_bytes),
            ),
            ("egress_max_over_mean", run.max_over_mean(|it| it.sent_bytes)),
            ("fetch_served_max_over_mean", run.max_over_mean(|it| it.served_bytes)),
            ("fetched_over_missing", run.fetched_over_missing()),
            ("peak_held_bytes", run.held_bytes.iter().max().map(|&most| most as f64)),
        ];
        let work = run
            .signature_work
            .iter()
            .map(|(&name, &count)| (name, count as f64 / honest / seconds));
        let known = figures.into_iter().filter_map(|(name, value)| Some((name, value?)));
        let known = known.chain(work).chain(run.waste.shares());
        let all: BTreeMap<_, _> = known.chain(run.figures.clone()).collect();
        for (name, value) in all.into_iter().filter(|(_, value)| value.is_finite()) {
            self.figures.entry(name).or_default().add(value);
        }
    }
}

fn add_up(totals: &mut BTreeMap<&'static str, u64>, more: &BTreeMap<&'static str, u64>) {
    more.iter().for_each(|(name, count)| *totals.entry(name).or_default() += count);
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { runs, failed_runs, simulated_s, events, transfers, .. } = self;
        writeln!(out, "{:32}{transfers:?}", "transfers")?;
        writeln!(out, "{:32}{}", "latency_ms", self.latency_ms)?;
        for (name, text) in [
            ("accepted_latency_ms", self.accepted_latency_ms.if_any().map(Spread::to_string)),
            ("refusal_latency_ms", self.refusal_latency_ms.if_any().map(Spread::to_string)),
            ("expired", Some(self.expired.to_string())),
            ("worst_second_acked", self.worst_second_acked.map(|it| it.to_string())),
        ] {
            writeln!(out, "{name:32}{}", text.as_deref().unwrap_or("-"))?;
        }
        writeln!(out, "{:32}{}(seed {})", "ack_gap_s", self.ack_gap_s, self.longest_ack_gap_seed)?;
        self.figures.iter().try_for_each(|(name, spread)| writeln!(out, "{name:32}{spread}"))?;
        let total_bytes = self.bytes_by_kind.values().sum::<u64>() as f64;
        write!(out, "{:32}", "bytes")?;
        for (kind, &bytes) in &self.bytes_by_kind {
            write!(out, "{kind} {:.1}%  ", 100.0 * bytes as f64 / total_bytes)?;
        }
        writeln!(out, "\n{:32}{:?}", "reached", self.reached)?;
        for (kind, counts) in &self.faults {
            writeln!(out, "{:32}{counts:?}", kind.to_string())?;
        }
        write!(
            out,
            "{runs} runs, {simulated_s} simulated seconds, {events} events: {failed_runs} failed"
        )
    }
}
