//! What the node counts and times as it works. `docs/monitoring.md` says how to use them.

mod readings;
mod recent;
mod threads;
mod trace;

use std::f64::consts::SQRT_2;
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use smart_default::SmartDefault;
use tidewater_api::Reason;
use tidewater_protocol::{Block, Timestamp, ValidatorIndex};
use tidewater_validator::{Executed, Message, Skipped};

pub(crate) use self::readings::Readings;
pub(crate) use self::recent::{BlockSummary, Recent, Second};
pub(crate) use self::trace::{Stage, Tracer};

type Labels<Value, const COUNT: usize> = [(&'static str, Value); COUNT];
type Timings = Family<Labels<&'static str, 1>, Histogram, fn() -> Histogram>;

#[derive(SmartDefault)]
pub(crate) struct Metrics {
    pub(crate) submitted: Counter,
    pub(crate) receipts: Counter,
    pub(crate) repairs: Counter,
    pub(crate) archived_segments: Counter,
    pub(crate) archive_failures: Counter,
    pub(crate) dropped_chunks: Counter,
    pub(crate) coding_failures: Counter,
    pub(crate) sent: Traffic,
    pub(crate) received: Traffic,
    pub(crate) recent: Recent,
    executed: Counter,
    skipped: Family<Labels<&'static str, 1>, Counter>,
    refused: Family<Labels<&'static str, 1>, Counter>,
    malformed: Family<Labels<u16, 1>, Counter>,
    committed_bytes: Family<Labels<u16, 1>, Counter>,
    junk_bytes: Family<Labels<u16, 1>, Counter>,
    proposed_blocks: Family<Labels<u16, 1>, Counter>,
    /// From 1 ms to 16 s, in steps of √2.
    #[default(Timings::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, SQRT_2, 29))))]
    stages: Timings,
    #[default(Timings::new_with_constructor(coarse))]
    work: Timings,
    #[default(Timings::new_with_constructor(coarse))]
    work_wait: Timings,
}

/// From 0.1 ms to 6.5 s, in steps of 4.
fn coarse() -> Histogram {
    Histogram::new(exponential_buckets(0.0001, 4.0, 9))
}

/// Messages in one direction, by kind.
#[derive(Default)]
pub(crate) struct Traffic {
    messages: Family<Labels<&'static str, 2>, Counter>,
    bytes: Family<Labels<&'static str, 2>, Counter>,
}

impl Traffic {
    pub(crate) fn count(&self, message: &Message, copies: usize, size_bytes: usize) {
        let part = match message {
            Message::Dissemination(_) => "dissemination",
            Message::Ordering(_) => "ordering",
            Message::CatchUp(_) | Message::Uplink(_) => "catch-up",
            Message::Results(_) | Message::Seal(_) => "results",
            Message::History(_) => "history",
            Message::Handover(_) | Message::Loss(_) => "handover",
            Message::ReadIndex(_) => "read-index",
            Message::Clocks(_) => "clocks",
            Message::Notice(_) => "notices",
        };
        let labels = [("part", part), ("kind", message.kind())];
        self.messages.get_or_create(&labels).inc_by(copies as u64);
        self.bytes.get_or_create(&labels).inc_by((copies * size_bytes) as u64);
    }
}

impl Metrics {
    /// A registry that shows these metrics, and `readings` as they are at each scrape.
    pub(crate) fn registry(&self, readings: Readings) -> Registry {
        let mut registry = Registry::with_prefix("tidewater");
        macro_rules! register {
            ($($name:literal, $metric:expr, $help:literal;)*) => {
                $(registry.register($name, $help, $metric.clone());)*
            };
        }
        register! {
            "transfers_submitted", self.submitted, "Transfers that clients submitted";
            "transfers_refused", self.refused, "Transfers that admission refused";
            "receipts", self.receipts, "Receipts handed to waiting clients";
            "transfers_executed", self.executed, "Log entries executed, from all authors";
            "transfers_skipped", self.skipped, "Transfers that were ordered as repeats, or expired";
            "stage_seconds", self.stages, "Where sampled transfers of our own clients waited";
            "work_seconds", self.work, "How long each piece of work took";
            "work_wait_seconds", self.work_wait, "How long it waited for a thread";
            "messages_sent", self.sent.messages, "Messages queued for peers";
            "messages_received", self.received.messages, "Messages from peers";
            "message_sent_bytes", self.sent.bytes, "Bytes queued for peers";
            "message_received_bytes", self.received.bytes, "Bytes from peers";
            "peer_malformed_messages", self.malformed, "Messages that could not be decoded";
            "peer_committed_bytes", self.committed_bytes, "Committed payload, by its author";
            "peer_junk_bytes", self.junk_bytes, "Executed payload that took no effect, by its author";
            "peer_committed_blocks", self.proposed_blocks, "Committed blocks, by their proposer";
            "repairs", self.repairs, "Times that something on the disk was damaged or missing";
            "archived_segments", self.archived_segments, "Chunks copied to the archive";
            "archive_failures", self.archive_failures, "Failed tries at storing or checking an object there";
            "dropped_chunks", self.dropped_chunks, "Coded chunks whose copies were deleted";
            "coding_failures", self.coding_failures, "Failed tries at storing pieces or deleting a copy";
        }
        // A series that began at its first refusals would hide them from `rate`, and so from alerts.
        self.refused.get_or_create(&[("reason", "busy")]).inc_by(0);
        registry.register_collector(Box::new(readings));
        registry
    }

    pub(crate) fn observe_stage(&self, stage: Stage, duration: Duration) {
        let (_, name) = Stage::ALL[stage as usize];
        self.stages.get_or_create(&[("stage", name)]).observe(duration.as_secs_f64());
        self.recent.on_stage(stage, duration);
    }

    pub(crate) fn count_executed(&self, executed: &Executed, now: Timestamp) {
        let results = &executed.results;
        for &(author, size_bytes) in &executed.junk_bytes {
            self.junk_bytes.get_or_create(&[("peer", author.0)]).inc_by(size_bytes.into());
        }
        let Skipped { repeats, expired } = executed.skipped;
        for (reason, count) in [("repeat", repeats), ("expired", expired)] {
            self.skipped.get_or_create(&[("reason", reason)]).inc_by(count.into());
        }
        self.executed.inc_by(results.entry_count.into());
        self.recent.on_executed(executed, now.since(results.timestamp));
    }

    /// Does `work`, which has waited since `queued`.
    pub(crate) fn time_work<T>(
        &self,
        kind: &'static str,
        queued: Instant,
        work: impl FnOnce() -> T,
    ) -> T {
        let started = Instant::now();
        let outcome = work();
        let labels = [("kind", kind)];
        self.work.get_or_create(&labels).observe(started.elapsed().as_secs_f64());
        self.work_wait.get_or_create(&labels).observe((started - queued).as_secs_f64());
        outcome
    }

    /// For work that another process has done.
    pub(crate) fn observe_work(&self, kind: &'static str, took: Duration) {
        self.work.get_or_create(&[("kind", kind)]).observe(took.as_secs_f64());
    }

    pub(crate) fn count_refusals(&self, reason: Reason, count: u64) {
        let reason = match reason {
            Reason::Busy | Reason::OverLimit => "busy",
            Reason::Behind => "behind",
            Reason::BadSignature => "bad-signature",
            Reason::UnknownSender => "unknown-sender",
            Reason::Upgrading => "upgrading",
            Reason::DeadlinePassed | Reason::DeadlineTooFar => "deadline",
            _ => "invalid",
        };
        self.refused.get_or_create(&[("reason", reason)]).inc_by(count);
    }

    pub(crate) fn count_malformed(&self, peer: ValidatorIndex) {
        self.malformed.get_or_create(&[("peer", peer.0)]).inc();
    }

    pub(crate) fn count_committed(&self, block: &Block, now: Timestamp) {
        self.recent.on_committed(block, now.since(block.timestamp()));
        self.proposed_blocks.get_or_create(&[("peer", block.header().proposer.0)]).inc();
        for header in block.batches().iter() {
            let author = [("peer", header.author.0)];
            self.committed_bytes.get_or_create(&author).inc_by(header.size_bytes.into());
        }
    }
}
