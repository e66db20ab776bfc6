//! Where a run's time and CPU went, in the terms of the reports of real runs.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Timestamp, ValidatorIndex};
use tidewater_rpc::Reason;

use crate::host::ThreadTime;

/// Threads that run beside the validator's process.
const BESIDE_THE_NODE: [&str; 3] = ["tunnel", "kernel", "client"];

/// The steps of a transfer's way through a validator. Execution includes fetching.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Admit,
    Queue,
    Order,
    Commit,
    Execute,
    Sign,
}

impl Stage {
    pub const ALL: [Self; 6] =
        [Self::Admit, Self::Queue, Self::Order, Self::Commit, Self::Execute, Self::Sign];
}

/// What one validator used while the load lasted, after the warm-up.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Usage {
    /// How long it ran.
    pub up_us: f64,
    pub threads: BTreeMap<&'static str, ThreadTime>,
    pub messages: BTreeMap<&'static str, u64>,
    pub sent_bytes: u64,
}

impl Usage {
    /// The cores that its process used.
    pub fn cores(&self) -> f64 {
        let own = self.threads.iter().filter(|(name, _)| !BESIDE_THE_NODE.contains(name));
        own.map(|(_, time)| time.ran_us).sum::<f64>() / self.up_us
    }

    /// The cores that its whole host used.
    pub fn host_cores(&self) -> f64 {
        self.threads.values().map(|time| time.ran_us).sum::<f64>() / self.up_us
    }

    /// How many messages it sent a second.
    pub fn messages_per_s(&self) -> f64 {
        self.messages.values().sum::<u64>() as f64 / self.up_us * 1e6
    }

    pub fn add(&mut self, other: &Self) {
        self.add_times(other.up_us, other.threads.iter().map(|(name, time)| (*name, *time)));
        for (kind, count) in &other.messages {
            *self.messages.entry(kind).or_default() += count;
        }
        self.sent_bytes += other.sent_bytes;
    }

    fn add_times(&mut self, up_us: f64, times: impl Iterator<Item = (&'static str, ThreadTime)>) {
        self.up_us += up_us;
        for (name, time) in times {
            let total = self.threads.entry(name).or_default();
            total.ran_us += time.ran_us;
            total.waited_us += time.waited_us;
        }
    }
}

/// Empty if the hosts are ideal.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Profile {
    /// When usage is counted.
    pub period: std::ops::Range<Timestamp>,
    /// By validator.
    pub usage: BTreeMap<ValidatorIndex, Usage>,
    /// The time that transfers spent in each stage, and how many they were.
    pub stages: BTreeMap<Stage, (Duration, u32)>,
    pub refusals: BTreeMap<String, u64>,
    /// How often SDKs sent a copy while the first might still succeed.
    pub failovers: u64,
    /// The longest that a validator lacked a batch after it had seen a block order it.
    pub longest_repair: BTreeMap<ValidatorIndex, Duration>,
}

impl Profile {
    pub fn on_cpu(
        &mut self,
        now: Timestamp,
        validator: ValidatorIndex,
        up_us: f64,
        times: &[(&'static str, ThreadTime)],
    ) {
        if self.period.contains(&now) {
            self.usage.entry(validator).or_default().add_times(up_us, times.iter().copied());
        }
    }

    /// The usage that a message sent now counts toward, if any.
    pub fn usage_at(&mut self, now: Timestamp, sender: ValidatorIndex) -> Option<&mut Usage> {
        self.usage.get_mut(&sender).filter(|_| self.period.contains(&now))
    }

    pub fn on_admitted(&mut self, time: Duration) {
        self.on_stage(Stage::Admit, time, 1);
    }

    pub fn on_stage(&mut self, stage: Stage, time: Duration, transfers: u32) {
        let (total, count) = self.stages.entry(stage).or_default();
        *total += time * transfers;
        *count += transfers;
    }

    pub fn on_refusal(&mut self, reason: Reason) {
        *self.refusals.entry(format!("{reason:?}")).or_default() += 1;
    }

    /// The mean validator.
    pub fn mean_usage(&self) -> Usage {
        let mut total = Usage::default();
        self.usage.values().for_each(|usage| total.add(usage));
        total
    }
}
