//! What a shard leaves behind: small enough to copy from any number of hosts, and mergeable.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_checker::{Ending, Progress, ReadBack, Submission, Violation};
use tidewater_protocol::{Outcome, Timestamp};
use tidewater_scenario::{Placement, Workload};

use crate::latencies::Latencies;
use crate::strike::Effects;
use crate::usage::Usage;
use crate::{Layout, Shard, Strike, clock};

/// What was measured and found by one shard, or by several together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) layout: Layout,
    pub(crate) shards: BTreeSet<Shard>,
    /// Absent where a host only checked.
    pub(crate) run: Option<Run>,
    pub(crate) traffic: Traffic,
    pub(crate) progress: Progress,
    pub(crate) longest_client_gap_s: f64,
    pub(crate) strikes: Vec<Strike>,
    /// The numbers of each epoch's members, by index.
    pub(crate) committees: Vec<Vec<u16>>,
    pub(crate) effects: Effects,
    pub(crate) logs: Vec<ReadBack>,
    pub(crate) violations: Vec<Violation>,
    /// How many shards ran on each kind of machine.
    pub(crate) machines: BTreeMap<String, u32>,
}

/// What the load step knows, besides its submissions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub start_us: u64,
    /// For a trace: its length and mean rate.
    pub workload: Workload,
    pub usage: BTreeMap<u16, Usage>,
    /// What the clients counted, by name.
    pub clients: BTreeMap<String, u64>,
    /// How late the generator handed transfers to the SDK. It is part of their latency.
    pub generator_lag: Latencies,
    /// The same two, by the client's home.
    pub by_client: BTreeMap<u16, ClientCounts>,
}

/// What one client met with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClientCounts {
    pub counters: BTreeMap<String, u64>,
    pub longest_lag_ms: Option<f64>,
}

/// The submissions, counted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Traffic {
    pub endings: BTreeMap<Counted, u64>,
    /// Receipts that came after warm-up and within the sending period.
    pub steadily_acked: u64,
    pub acked_length: u64,
    /// Of those sent after warm-up, by the client's region.
    pub by_region: BTreeMap<usize, Latencies>,
    /// The same, by the client's home.
    pub by_client: BTreeMap<u16, Latencies>,
    /// The longest of those waits in microseconds, and the second in which it began.
    pub slowest_by_client: BTreeMap<u16, (u64, u64)>,
    /// Offered and acked, by the client's home.
    pub by_home: BTreeMap<u16, (u64, u64)>,
    /// By the second in which they were to be sent.
    pub by_second: BTreeMap<u64, Latencies>,
    /// By the second in which they came.
    pub receipts_by_second: BTreeMap<u64, u64>,
    /// How long it took until the refusal, for those sent after warm-up, by the client's region.
    pub refusals_by_region: BTreeMap<usize, Latencies>,
    pub expired: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Counted {
    Applied,
    Rejected,
    Refused,
    Unanswered,
}

impl Traffic {
    pub fn count(run: &Run, placement: &Placement, submissions: &[Submission]) -> Self {
        let mut traffic = Self::default();
        let since_start = |time: Timestamp| time.since(Timestamp(run.start_us));
        for sent in submissions {
            let (sent_at, ended_at) = (since_start(sent.sent_at), since_start(sent.ended_at));
            let waited_us = sent.position().map(|_| sent.ended_at.0.saturating_sub(sent.sent_at.0));
            *traffic.endings.entry(sent.ending.into()).or_default() += 1;
            traffic.expired += u64::from(sent.has_expired());
            let home = traffic.by_home.entry(sent.home).or_default();
            *home = (home.0 + 1, home.1 + u64::from(waited_us.is_some()));
            let second = traffic.by_second.entry(sent_at.as_secs());
            second.or_insert_with(|| Latencies::new(2)).record(waited_us);
            if sent_at.as_secs_f64() >= run.workload.warm_s() {
                let region = traffic.by_region.entry(placement.region(sent.home));
                region.or_insert_with(|| Latencies::new(3)).record(waited_us);
                let client = traffic.by_client.entry(sent.home);
                client.or_insert_with(|| Latencies::new(3)).record(waited_us);
                let slowest = traffic.slowest_by_client.entry(sent.home).or_default();
                *slowest = (waited_us.unwrap_or(u64::MAX), sent_at.as_secs()).max(*slowest);
                if sent.ending == Ending::Refused {
                    let region = traffic.refusals_by_region.entry(placement.region(sent.home));
                    let waited_us = clock::micros(sent.ended_at.since(sent.sent_at));
                    region.or_insert_with(|| Latencies::new(3)).record(Some(waited_us));
                }
            }
            if let Some(position) = sent.position() {
                traffic.acked_length = traffic.acked_length.max(position.next().0);
                *traffic.receipts_by_second.entry(ended_at.as_secs()).or_default() += 1;
                let is_steady =
                    (run.workload.warm_s()..run.workload.seconds).contains(&ended_at.as_secs_f64());
                traffic.steadily_acked += u64::from(is_steady);
            }
        }
        traffic
    }

    /// The fewest receipts in a whole second of the sending period after warm-up, if there is one.
    pub fn worst_second_acked(&self, workload: &Workload) -> Option<u64> {
        let seconds = workload.warm_s().ceil() as u64..workload.seconds as u64;
        seconds.map(|second| self.receipts_by_second.get(&second).copied().unwrap_or(0)).min()
    }

    fn merge(&mut self, other: Self) {
        self.expired += other.expired;
        merge_maps(&mut self.refusals_by_region, other.refusals_by_region, Latencies::merge);
        self.steadily_acked += other.steadily_acked;
        self.acked_length = self.acked_length.max(other.acked_length);
        merge_maps(&mut self.endings, other.endings, add);
        merge_maps(&mut self.by_region, other.by_region, Latencies::merge);
        merge_maps(&mut self.by_client, other.by_client, Latencies::merge);
        merge_maps(&mut self.slowest_by_client, other.slowest_by_client, |a, b| *a = *b.max(a));
        merge_maps(&mut self.by_home, other.by_home, |a, b| *a = (a.0 + b.0, a.1 + b.1));
        merge_maps(&mut self.by_second, other.by_second, Latencies::merge);
        merge_maps(&mut self.receipts_by_second, other.receipts_by_second, add);
    }
}

impl From<Ending> for Counted {
    fn from(ending: Ending) -> Self {
        match ending {
            Ending::Settled { outcome: Outcome::Applied, .. } => Self::Applied,
            Ending::Settled { .. } => Self::Rejected,
            Ending::Refused => Self::Refused,
            Ending::Expired | Ending::Unanswered => Self::Unanswered,
        }
    }
}

impl Summary {
    /// What was found so far. Comparing the shards may find more.
    pub fn violations(&self) -> &[Violation] {
        &self.violations
    }

    /// Adds another shard of the same run.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        let same_network =
            self.layout.seed == other.layout.seed && self.layout.sites == other.layout.sites;
        ensure!(same_network, "these summaries are of different networks");
        ensure!(self.shards.is_disjoint(&other.shards), "a shard is given twice");
        match (&mut self.run, other.run) {
            (Some(ours), Some(theirs)) => {
                ensure!(ours.start_us == theirs.start_us, "these summaries are of different runs");
                ours.usage.extend(theirs.usage);
                ours.by_client.extend(theirs.by_client);
                ours.generator_lag.merge(&theirs.generator_lag);
                merge_maps(&mut ours.clients, theirs.clients, add);
            }
            (ours, theirs) => *ours = ours.take().or(theirs),
        }
        for strike in other.strikes {
            match self.strikes.iter().find(|ours| ours.index == strike.index) {
                Some(ours) => ensure!(
                    ours.victims == strike.victims,
                    "the hosts could not agree on the victims of a fault: {:?} or {:?}",
                    ours.victims,
                    strike.victims
                ),
                None => self.strikes.push(strike),
            }
        }
        if other.committees.len() > self.committees.len() {
            self.committees = other.committees;
        }
        self.shards.extend(other.shards);
        self.traffic.merge(other.traffic);
        self.progress.merge(&other.progress);
        self.longest_client_gap_s = self.longest_client_gap_s.max(other.longest_client_gap_s);
        self.effects.merge(&other.effects);
        self.logs.extend(other.logs);
        self.violations.extend(other.violations);
        merge_maps(&mut self.machines, other.machines, add);
        Ok(())
    }
}

fn add<N: Copy + std::ops::AddAssign>(sum: &mut N, more: &N) {
    *sum += *more;
}

fn merge_maps<K: Ord, V>(ours: &mut BTreeMap<K, V>, theirs: BTreeMap<K, V>, add: fn(&mut V, &V)) {
    for (key, value) in theirs {
        ours.entry(key).and_modify(|sum| add(sum, &value)).or_insert(value);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::Position;
    use tidewater_scenario::Wan;
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn a_trickle_hides_no_stop_and_shards_add_up_refusals_and_expiries() {
        let id = TestNetwork::new(4).transfer(0, 1, 1).id();
        let deadline_s = id.deadline().since(START).as_secs_f64();
        let at = |seconds: f64| Timestamp(START.0 + (seconds * 1e6).round() as u64);
        let workload = Workload { warm_up_s: 1.0, ..Workload::new(1.0, 4.5, 10, 0) };
        let (usage, clients, by_client) = Default::default();
        let generator_lag = Latencies::new(2);
        let run = Run { start_us: START.0, workload, usage, clients, generator_lag, by_client };
        let shard = |rows: &[(f64, f64, Ending)]| {
            let sent = rows.iter().map(|&(sent_s, ended_s, ending)| Submission {
                id,
                home: 0,
                sent_at: at(sent_s),
                ended_at: at(ended_s),
                ending,
            });
            Traffic::count(&run, &Wan::local().place(4), &Vec::from_iter(sent))
        };
        let acked = Ending::Settled { position: Position(0), outcome: Outcome::Applied };
        let mut traffic = shard(&[
            (0.0, 0.9, Ending::Refused),
            (1.0, 1.001, Ending::Refused),
            (1.0, deadline_s, Ending::Unanswered),
            (1.0, 1.5, acked),
            (1.0, 3.5, acked),
        ]);
        assert_eq!(traffic.worst_second_acked(&run.workload), Some(0));
        traffic.merge(shard(&[
            (2.0, 2.002, Ending::Refused),
            (1.0, deadline_s + 5.0, Ending::Unanswered),
            (1.0, deadline_s + 1.0, acked),
            (1.0, 1.5, acked),
            (1.0, 2.5, acked),
            (1.0, 3.5, acked),
        ]));
        assert_eq!((traffic.worst_second_acked(&run.workload), traffic.expired), (Some(1), 2));
        let refusals = &traffic.refusals_by_region[&0];
        assert_eq!((refusals.offered(), refusals.quantile_ms(1.0)), (2, Some(2.0)));
    }
}
