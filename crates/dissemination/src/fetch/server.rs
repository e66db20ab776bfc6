//! Answers fetches in equal turns, within a budget that spares live traffic (D14).

use std::time::Duration;

use tidewater_protocol::{BatchDigest, BatchHeader, Timestamp, ValidatorIndex};

use crate::action::Step;
use crate::bucket::Bucket;
use crate::limits::Limits;
use crate::queue::FairQueue;
use crate::{Action, Message};

/// The payload that waiting requests may name. They hold only digests.
const MOST_REQUESTED_BYTES: u64 = 256 << 20;

const BURST: Duration = Duration::from_millis(100);
const MOST_READS: usize = 16;

/// By now the asker has turned to someone else.
const STALE_AFTER: Duration = Duration::from_secs(5);

struct Request {
    peer: ValidatorIndex,
    digests: Vec<BatchDigest>,
    cost_bytes: u64,
    asked_at: Timestamp,
}

pub(crate) struct Server {
    requests: FairQueue<ValidatorIndex, Request>,
    budget: Bucket,
    reads: usize,
}

impl Server {
    pub fn new(limits: &Limits) -> Self {
        // In a small committee each peer must bring more than one author's worth.
        let rate_bytes_per_s = limits.config.serve_bytes_per_s.max(2 * limits.rate_bytes_per_s);
        let budget = Bucket::new(rate_bytes_per_s, BURST);
        Self { requests: FairQueue::new(MOST_REQUESTED_BYTES), budget, reads: 0 }
    }

    pub fn on_fetch(&mut self, step: &mut Step, peer: ValidatorIndex, headers: &[BatchHeader]) {
        if super::request_length(headers) != headers.len() {
            return;
        }
        let digests = headers.iter().map(BatchHeader::digest).collect();
        if !self.requests.has_room_for(peer) {
            return step.send(peer, Message::Served { batches: Vec::new(), lacking: digests });
        }
        // A made-up size must not spend the budget that others are waiting for.
        let cost = |header: &BatchHeader| {
            let size_bytes = u64::from(header.size_bytes).min(step.limits.max_batch_bytes);
            size_bytes.max(step.limits.config.least_read_bytes)
        };
        let cost_bytes = headers.iter().map(cost).sum();
        let request = Request { peer, digests, cost_bytes, asked_at: step.now };
        self.requests.push(step.now, peer, request, cost_bytes);
    }

    pub fn read_finished(&mut self) {
        self.reads = self.reads.saturating_sub(1);
    }

    pub fn next_wake(&self) -> Timestamp {
        let can_read = !self.requests.is_empty() && self.reads < MOST_READS;
        if can_read { self.budget.opens_at() } else { Timestamp::NEVER }
    }

    pub fn advance(&mut self, step: &mut Step) {
        while self.next_wake() <= step.now
            && let Some(Request { peer, digests, cost_bytes, asked_at }) = self.requests.pop()
        {
            if step.now.since(asked_at) < STALE_AFTER {
                self.reads += 1;
                self.budget.spend(step.now, cost_bytes);
                step.out.push(Action::Serve { peer, digests });
            }
        }
    }
}
