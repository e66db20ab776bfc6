//! What one run showed, and what many did.

mod page;
mod service;
mod summary;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewater_checker::{Submission, Violation};
use tidewater_protocol::{Block, Timestamp};
use tidewater_scenario::FaultKind;

pub use self::service::Service;
pub use self::summary::{Failure, Spread, Summary};
use crate::meter::{Effects, Traffic};
use crate::profile::Profile;

/// The outcome of one seed. All counts are from the start of the load.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Run {
    /// What replays it.
    pub seed: u64,
    /// Empty if every promise held.
    pub violations: Vec<Violation>,
    /// The longest wait for a new receipt while the network was stable.
    pub longest_gap: Duration,
    /// The same with next to no receipts, during the load and after its warm-up.
    pub longest_stall: Duration,
    /// When the load began.
    pub origin: Timestamp,
    /// The virtual time from then to the end of the checks.
    pub duration: Duration,
    /// When a validator last became ready for transfers.
    pub last_ready_at: Timestamp,
    /// How each distinct transfer ended.
    pub submissions: Vec<Submission>,
    /// What their callers met with.
    pub service: Service,
    /// What its blocks ordered in vain.
    pub waste: crate::Waste,
    /// For each honest validator.
    pub traffic: Vec<Traffic>,
    /// What all validators sent, by kind of message.
    pub bytes_by_kind: BTreeMap<&'static str, u64>,
    /// What all validators signed and checked.
    pub signature_work: BTreeMap<&'static str, u64>,
    /// The kinds of fault that were injected.
    pub faults: BTreeSet<FaultKind>,
    /// The validators that they have made Byzantine.
    pub liars: BTreeSet<u16>,
    /// What they did.
    pub effects: Effects,
    /// The committed blocks.
    pub chain: Vec<Arc<Block>>,
    /// How many distinct transfers they put in the log.
    pub log_length: u64,
    /// How often some rare things happened, to show that runs get to them.
    pub reached: BTreeMap<&'static str, u64>,
    /// How many epochs it saw.
    pub epochs: u32,
    /// For each second, the most payload that an honest validator held in memory.
    pub held_bytes: Vec<u64>,
    /// The same for its own batches alone, whose growth one batch of a flooder would hide.
    pub authored_bytes: Vec<u64>,
    /// Where time and CPU went, on hosts with cores.
    pub(crate) profile: Profile,
    /// What its [`Situation`](crate::Situation) measured.
    pub figures: BTreeMap<&'static str, f64>,
    /// How many events were simulated.
    pub event_count: u64,
    /// Differs if any event came at another time or in another order.
    pub fingerprint: u64,
}

impl Run {
    /// How long it took to get a receipt, for the transfers sent in these seconds of the load.
    pub fn latencies(&self, sent_s: std::ops::Range<f64>) -> impl Iterator<Item = Duration> {
        let is_meant = move |it: &&Submission| {
            it.position().is_some() && sent_s.contains(&it.sent_at.since(self.origin).as_secs_f64())
        };
        self.submissions.iter().filter(is_meant).map(|it| it.ended_at.since(it.sent_at))
    }

    /// This quantile of the waits of the chosen transfers, in seconds. One that got no receipt
    /// counts as a day.
    pub fn wait_s(&self, quantile: f64, is_meant: impl Fn(&Submission) -> bool) -> f64 {
        let mut waits = Spread::default();
        for sent in self.submissions.iter().filter(|it| is_meant(it)) {
            let wait = sent.position().map(|_| sent.ended_at.since(sent.sent_at).as_secs_f64());
            waits.add(wait.unwrap_or(86_400.0));
        }
        waits.quantile(quantile)
    }

    /// Whether a transfer was sent in these seconds of the load.
    pub fn sent_in(&self, seconds: std::ops::Range<f64>) -> impl Fn(&Submission) -> bool + use<> {
        let origin = self.origin;
        move |it| seconds.contains(&it.sent_at.since(origin).as_secs_f64())
    }

    /// How many receipts came a second, in these seconds of the load.
    pub fn acked_per_s(&self, seconds: std::ops::Range<f64>) -> f64 {
        let acked = self.submissions.iter().filter(|it| it.position().is_some());
        let within =
            acked.filter(|it| seconds.contains(&it.ended_at.since(self.origin).as_secs_f64()));
        within.count() as f64 / (seconds.end - seconds.start)
    }

    /// The cores that the mean honest validator used, if the hosts have any.
    pub fn cores(&self) -> f64 {
        self.profile.mean_usage().cores()
    }

    /// The part of those that its threads of this name used.
    pub fn cores_of(&self, thread: &str) -> f64 {
        let usage = self.profile.mean_usage();
        usage.threads.get(thread).map_or(0.0, |time| time.ran_us / usage.up_us)
    }

    /// The sum of one figure over the honest validators.
    pub fn total(&self, figure: impl Fn(&Traffic) -> u64) -> u64 {
        self.traffic.iter().map(figure).sum()
    }

    /// How far the honest validator with the most of one figure is above their mean.
    pub fn max_over_mean(&self, figure: impl Fn(&Traffic) -> u64) -> Option<f64> {
        let most = self.traffic.iter().map(&figure).max().filter(|&most| most > 0)?;
        Some(most as f64 * self.traffic.len() as f64 / self.total(figure) as f64)
    }

    /// The bytes that honest validators fetched, over the bytes that they lacked.
    pub fn fetched_over_missing(&self) -> Option<f64> {
        let missing_bytes = self.total(|it| it.missing_bytes);
        (missing_bytes > 0).then(|| self.total(|it| it.fetched_bytes) as f64 / missing_bytes as f64)
    }
}
