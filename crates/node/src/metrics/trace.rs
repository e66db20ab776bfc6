//! Follows a sample of this validator's own clients' transfers, to tell where their wait goes.

use std::collections::HashMap;
use std::time::Duration;

use tidewater_protocol::{
    Batch, BatchHeader, Block, Height, Reference, Transfer, Uptime, ValidatorIndex, WalletId,
};
use tidewater_validator::{Action, Assignment, Event, Write};

use super::Metrics;

const SAMPLE_GAP: Duration = Duration::from_millis(20);
/// A transfer that was refused or handed to another author never comes by. With the gap, this
/// bounds how many are followed.
const GIVE_UP_AFTER: Duration = Duration::from_secs(20);

/// The steps of a transfer's way, which add up to its whole wait inside a validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// Until its signature is checked and the core has it.
    Door,
    /// Until its batch is sealed.
    Queue,
    /// Until a quorum has stored the batch, and a leader's proposal that orders it arrives.
    Order,
    /// Until the block is final.
    Commit,
    /// Until all batches up to that block are on our disk.
    Fetch,
    /// Until the block is executed.
    Execute,
    /// Until enough validators' signatures on the results are here.
    Sign,
}

impl Stage {
    pub(crate) const ALL: [(Self, &str); 7] = [
        (Self::Door, "door"),
        (Self::Queue, "queue"),
        (Self::Order, "order"),
        (Self::Commit, "commit"),
        (Self::Fetch, "fetch"),
        (Self::Execute, "execute"),
        (Self::Sign, "sign"),
    ];
}

/// A sampled transfer that is in a batch.
struct Trace {
    batch: BatchHeader,
    height: Option<Height>,
    arrived: Uptime,
    /// The last stage that it has finished, and when.
    finished: Stage,
    finished_at: Uptime,
}

pub(crate) struct Tracer {
    me: ValidatorIndex,
    next_sample: Uptime,
    /// When each was submitted, and when the core had it.
    queued: HashMap<(WalletId, Reference), (Uptime, Uptime)>,
    batched: Vec<Trace>,
}

impl Tracer {
    pub(crate) fn new(me: ValidatorIndex) -> Self {
        Self { me, next_sample: Uptime(0), queued: HashMap::new(), batched: Vec::new() }
    }

    pub(crate) fn on_submitted(&mut self, now: Uptime, at_door: Duration, transfer: &Transfer) {
        if now >= self.next_sample {
            self.next_sample = now + SAMPLE_GAP;
            self.queued.retain(|_, (_, since)| now.since(*since) < GIVE_UP_AFTER);
            self.batched.retain(|trace| now.since(trace.finished_at) < GIVE_UP_AFTER);
            self.queued.insert((transfer.sender(), transfer.reference()), (now - at_door, now));
        }
    }

    pub(crate) fn on_action(&mut self, now: Uptime, action: &Action, metrics: &Metrics) {
        match action {
            Action::Write(Write::Batch(batch)) if batch.header().author == self.me => {
                self.on_sealed(now, batch, metrics);
            }
            Action::Report(Event::Proposed(block)) => {
                self.ordered_by(block).for_each(|trace| trace.finish(Stage::Order, now, metrics));
            }
            Action::Report(Event::Committed(block)) => {
                for trace in self.ordered_by(block) {
                    trace.height = Some(block.height());
                    trace.finish(Stage::Commit, now, metrics);
                }
            }
            Action::Execute(Assignment::Final(block) | Assignment::Confirm(block)) => {
                self.on_block(Stage::Fetch, block.height(), now, metrics)
            }
            Action::Report(Event::ResultsCertified(results)) => {
                self.on_block(Stage::Sign, results.statement.height, now, metrics);
                self.batched.retain(|trace| trace.finished != Stage::Sign);
            }
            _ => {}
        }
    }

    /// The block at `height` has finished `stage`.
    pub(crate) fn on_block(&mut self, stage: Stage, height: Height, now: Uptime, to: &Metrics) {
        let traces = self.batched.iter_mut().filter(|trace| trace.height == Some(height));
        traces.for_each(|trace| trace.finish(stage, now, to));
    }

    fn on_sealed(&mut self, now: Uptime, batch: &Batch, metrics: &Metrics) {
        for transfer in batch.transfers() {
            if self.queued.is_empty() {
                return;
            }
            let key = (transfer.sender(), transfer.reference());
            if let Some((arrived, since)) = self.queued.remove(&key) {
                metrics.observe_stage(Stage::Queue, now.since(since));
                let (batch, finished) = (*batch.header(), Stage::Queue);
                self.batched.push(Trace {
                    batch,
                    height: None,
                    arrived,
                    finished,
                    finished_at: now,
                });
            }
        }
    }

    fn ordered_by(&mut self, block: &Block) -> impl Iterator<Item = &mut Trace> {
        let headers = block.batches().iter();
        let own: Vec<_> = headers.filter(|header| header.author == self.me).collect();
        self.batched.iter_mut().filter(move |trace| own.contains(&&trace.batch))
    }
}

impl Trace {
    /// An end that went unseen, as when a block comes by catch-up, counts as now.
    fn finish(&mut self, last: Stage, now: Uptime, metrics: &Metrics) {
        for (stage, _) in Stage::ALL {
            if self.finished < stage && stage <= last {
                metrics.observe_stage(stage, now.since(self.finished_at));
                (self.finished, self.finished_at) = (stage, now);
                if stage == Stage::Sign {
                    metrics.recent.on_receipt(now.since(self.arrived));
                }
            }
        }
    }
}
