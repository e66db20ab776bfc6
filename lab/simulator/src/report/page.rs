//! One run on hosts with cores, as a page to read. Counts of transfers are real ones.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use crate::profile::Usage;
use crate::{Run, Scenario, Spread};

/// How many of the busiest hosts are named.
const BUSIEST: usize = 4;

struct Page<'a>(&'a Run, &'a Scenario);

impl Run {
    /// Its latencies, its stages, its CPU and its messages, and then each second.
    pub fn page<'a>(&'a self, scenario: &'a Scenario) -> impl Display + 'a {
        Page(self, scenario)
    }

    /// The home of the client with the highest p99 after the warm-up, and that p99.
    pub(crate) fn worst_client_p99_s(&self, scenario: &Scenario) -> (u16, f64) {
        let is_measured = self.sent_in(scenario.workload.warm_s()..f64::MAX);
        let p99_s = |home| (home, self.wait_s(0.99, |it| it.home == home && is_measured(it)));
        let all = (0..scenario.validators as u16).map(p99_s);
        all.max_by(|one, other| one.1.total_cmp(&other.1)).unwrap_or_default()
    }
}

impl Display for Page<'_> {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.latencies(out)?;
        self.costs(out)?;
        self.seconds(out)
    }
}

impl Page<'_> {
    fn latencies(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self(run, scenario) = self;
        let (measured, profile) =
            (scenario.workload.warm_s()..scenario.workload.seconds, &run.profile);
        let wait_ms = |quantile| 1e3 * run.wait_s(quantile, run.sent_in(measured.clone()));
        let acked_per_s = run.acked_per_s(measured.clone()) * scenario.weight();
        let (worst, worst_s) = run.worst_client_p99_s(scenario);
        writeln!(
            out,
            "seed {}: {acked_per_s:.0} a second, p50 {:.0} ms, p99 {:.0} ms, worst client's p99 {:.0} ms (at {worst})",
            run.seed,
            wait_ms(0.5),
            wait_ms(0.99),
            1e3 * worst_s,
        )?;
        row(out, "callers", self.service().into_iter())?;
        let stages = profile.stages.iter().map(|(stage, &(time, count))| {
            format!("{stage:?} {}", (time / count.max(1)).as_millis()).to_lowercase()
        });
        row(out, "stages, ms", stages)?;
        let placement = scenario.wan.place(scenario.validators);
        let regions = placement.regions().iter().enumerate().map(|(region, name)| {
            let is_measured = run.sent_in(measured.clone());
            let [p50_s, p99_s] = [0.5, 0.99].map(|quantile| {
                run.wait_s(quantile, |it| placement.region(it.home) == region && is_measured(it))
            });
            format!("{name} {:.0}/{:.0}", 1e3 * p50_s, 1e3 * p99_s)
        });
        row(out, "p50/p99, ms", regions)?;
        let mut repairs = Vec::from_iter(&profile.longest_repair);
        repairs.sort_by_key(|&(_, time)| time);
        let longest = repairs.iter().rev().take(BUSIEST);
        row(out, "repair, ms", longest.map(|(at, time)| format!("{} at {at}", time.as_millis())))?;
        let refusals = profile.refusals.iter().map(|(reason, &count)| (reason.as_str(), count));
        let counts = refusals.chain([("failovers", profile.failovers)]);
        let real = |count| count * u64::from(scenario.weight);
        row(out, "refusals", counts.map(|(name, count)| format!("{name} {}", real(count))))?;
        let shares = run.waste.shares().map(|(name, it)| format!("{name} {:.1}%", 100.0 * it));
        let mean_mb = |bytes| real(bytes) as f64 / run.traffic.len() as f64 / 1e6;
        let repair = [
            ("fetched", run.total(|it| it.fetched_bytes)),
            ("lacked", run.total(|it| it.missing_bytes)),
            ("served", run.total(|it| it.served_bytes)),
        ];
        row(out, "waste", shares.into_iter())?;
        row(out, "mean MB", repair.iter().map(|it| format!("{} {:.0}", it.0, mean_mb(it.1))))?;
        let proposers: Vec<_> = run.chain.iter().map(|block| block.header()).collect();
        let tenures =
            proposers.chunk_by(|one, other| one.proposer == other.proposer).map(|blocks| {
                let (leader, from) = (blocks[0].proposer, blocks[0].timestamp.since(run.origin));
                format!(
                    "{leader} (x{:.2}) from {:.1} s",
                    scenario.slowness(leader),
                    from.as_secs_f64()
                )
            });
        row(out, "leaders", tenures)
    }

    fn service(&self) -> [String; 5] {
        let Self(Run { service, longest_stall, .. }, scenario) = self;
        let waits = |name: &str, waits: &Spread| match waits.if_any() {
            Some(it) => format!("{name} after {:.0}/{:.0} ms", it.quantile(0.5), it.quantile(0.99)),
            None => format!("none {name}"),
        };
        let worst = service.worst_second_acked.map_or("-".into(), |count| count.to_string());
        [
            waits("accepted", &service.accepted_ms),
            waits("refused", &service.refusal_ms),
            format!("{} expired", service.expired * u64::from(scenario.weight)),
            format!("{worst} acked in the worst second"),
            format!("a stall of {} ms", longest_stall.as_millis()),
        ]
    }

    fn costs(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self(run, scenario) = self;
        let mean = run.profile.mean_usage();
        let per_s = |count: u64| count as f64 / mean.up_us * 1e6;
        writeln!(
            out,
            "  {:12}{:.2} cores, {:.2} on its host, {:.0} messages and {:.0} MB a second",
            "a validator",
            mean.cores(),
            mean.host_cores(),
            mean.messages_per_s(),
            per_s(mean.sent_bytes) / 1e6,
        )?;
        row(out, "ran/waited", threads(&mean))?;
        let common = mean.messages.iter().filter(|&(_, &count)| per_s(count) >= 1.0);
        row(out, "messages", common.map(|(kind, &count)| format!("{kind} {:.0}", per_s(count))))?;
        let mut hosts: Vec<_> = run.profile.usage.iter().collect();
        hosts.sort_by(|one, other| other.1.host_cores().total_cmp(&one.1.host_cores()));
        let busiest = hosts.iter().take(BUSIEST).map(|(validator, usage)| {
            format!(
                "{validator} (x{:.2}) {:.2}",
                scenario.slowness(**validator),
                usage.host_cores()
            )
        });
        row(out, "busiest", busiest)?;
        let starved = scenario.starved_hosts();
        for (validator, usage) in hosts.iter().filter(|(it, _)| starved.contains(&it.0)) {
            row(out, &format!("starved {validator}"), threads(usage))?;
        }
        hosts.first().map_or(Ok(()), |(_, usage)| row(out, "the first", threads(usage)))
    }

    fn seconds(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self(run, scenario) = self;
        let mut lines: BTreeMap<usize, String> = BTreeMap::new();
        for from_s in (0..scenario.workload.seconds.ceil() as u32).map(f64::from) {
            let second = from_s..from_s + 1.0;
            let wait_ms = |at| (1e3 * run.wait_s(at, run.sent_in(second.clone()))).min(99_999.0);
            let acked = run.acked_per_s(second.clone()) * scenario.weight() / 1e3;
            for (line, value) in
                [from_s, acked, wait_ms(0.5), wait_ms(0.99)].into_iter().enumerate()
            {
                *lines.entry(line).or_default() += &format!("{value:6.0}");
            }
        }
        let names = ["second", "acked, 1000", "p50, ms", "p99, ms"];
        names
            .iter()
            .zip(lines.values())
            .try_for_each(|(name, line)| writeln!(out, "  {name:11}{line}"))
    }
}

/// In cores, for those that did much.
fn threads(usage: &Usage) -> impl Iterator<Item = String> {
    let busy = usage.threads.iter().filter(|(_, time)| time.ran_us > 0.005 * usage.up_us);
    busy.map(|(name, time)| {
        format!("{name} {:.2}/{:.2}", time.ran_us / usage.up_us, time.waited_us / usage.up_us)
    })
}

fn row(out: &mut Formatter<'_>, name: &str, items: impl Iterator<Item = String>) -> fmt::Result {
    writeln!(out, "  {name:12}{}", items.collect::<Vec<_>>().join(", "))
}
