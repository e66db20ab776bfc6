//! Answers fetches in equal turns, within a budget that spares live traffic (D14).
//!
//! A backlog is guaranteed half of the budget, and gets what fresh batches leave of the rest. While
//! our own batches are slow to reach a quorum, it gets a floor and no more.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{BatchDigest, BatchHeader, Timestamp, ValidatorIndex};

use crate::action::Step;
use crate::bucket::Bucket;
use crate::holdings::Holdings;
use crate::limits::Limits;
use crate::presence::Presence;
use crate::queue::FairQueue;
use crate::{Action, Message};

/// The payload that waiting requests of each kind may name. They hold only digests.
const MAX_REQUESTED_BYTES: u64 = 256 << 20;

const BURST: Duration = Duration::from_millis(100);
/// A limit for all peers together would let one whose reads are slow use it up.
const MAX_READS_PER_PEER: usize = 2;

/// By now the asker has turned to someone else.
const STALE_AFTER: Duration = Duration::from_secs(10);

/// What a batch of ours may take to be certified, beyond the round trip to a quorum: the time to
/// send it to everyone, and to check, sync and sign it.
const USUAL_CERTIFYING: Duration = Duration::from_millis(150);

/// One late batch holds the backlog to its floor for this long.
const YIELD_FOR: Duration = Duration::from_millis(500);

struct Request {
    peer: ValidatorIndex,
    digests: Vec<BatchDigest>,
    cost_bytes: u64,
    asked_at: Timestamp,
}

pub(crate) struct Server {
    /// For batches that the execution of an up-to-date validator may be waiting for.
    fresh: FairQueue<ValidatorIndex, Request>,
    backlog: FairQueue<ValidatorIndex, Request>,
    budget: Bucket,
    /// The part of the budget that the backlog is guaranteed.
    floor: Bucket,
    /// The most of it that those who get no pushes (D9) may have, all together.
    liars_budget: Bucket,
    yields_until: Timestamp,
    /// How many reads are under way for each peer.
    reads: BTreeMap<ValidatorIndex, usize>,
}

impl Server {
    pub fn new(limits: &Limits) -> Self {
        Self {
            fresh: FairQueue::new(MAX_REQUESTED_BYTES),
            backlog: FairQueue::new(MAX_REQUESTED_BYTES),
            budget: Bucket::new(limits.serve_bytes_per_s(), BURST),
            floor: Bucket::new(limits.backlog_floor_bytes_per_s(), BURST),
            liars_budget: Bucket::new(limits.rate_bytes_per_s, BURST),
            yields_until: Timestamp(0),
            reads: BTreeMap::new(),
        }
    }

    pub fn on_fetch(
        &mut self,
        step: &mut Step,
        holdings: &Holdings,
        presence: &mut Presence,
        peer: ValidatorIndex,
        headers: &[BatchHeader],
    ) {
        if super::request_length(headers) != headers.len() {
            return;
        }
        let named = headers.iter().map(|header| (header.digest(), header));
        // A liar can have its batch ordered late, so the date alone does not make a backlog.
        let fresh_from = step.now - super::BACKLOG_AFTER;
        let (fresh, backlog): (Vec<_>, Vec<_>) = named.partition(|(digest, header)| {
            fresh_from < header.not_before || holdings.was_uncommitted_at(digest, fresh_from)
        });
        if !backlog.is_empty() {
            presence.asked_for_backlog(step.now, peer);
        }
        enqueue(&mut self.fresh, step, peer, &fresh);
        enqueue(&mut self.backlog, step, peer, &backlog);
    }

    /// Pays for a proven liar's request, if it can. One rate cap from every server is enough for one
    /// broken validator to keep up, and so to be of use once it is repaired.
    pub fn has_room_for_liar(&mut self, step: &Step, headers: &[BatchHeader]) -> bool {
        let has_room = self.liars_budget.opens_at() <= step.now;
        if has_room {
            let headers = headers.iter().take(super::request_length(headers));
            self.liars_budget.spend(step.now, headers.map(|it| cost_bytes(step, it)).sum());
        }
        has_room
    }

    /// Notes that a batch of ours took this much longer than a round trip to be certified.
    pub fn own_batch_certified(&mut self, step: &Step, queueing_delay: Duration) {
        if queueing_delay > step.limits.scaled(USUAL_CERTIFYING) {
            self.yields_until = step.now + YIELD_FOR;
        }
    }

    pub fn read_finished(&mut self, peer: ValidatorIndex) {
        self.reads.entry(peer).and_modify(|reads| *reads = reads.saturating_sub(1));
    }

    /// Whether a fresh request, and one of the backlog, wait for a peer that may have another read.
    fn waiting(&self) -> [bool; 2] {
        [&self.fresh, &self.backlog].map(|queue| queue.has_any_of(has_room(&self.reads)))
    }

    pub fn next_wake(&self) -> Timestamp {
        match self.waiting() {
            [true, _] => self.budget.opens_at(),
            [_, true] => self.budget.opens_at().max(self.floor.opens_at().min(self.yields_until)),
            _ => Timestamp::NEVER,
        }
    }

    pub fn advance(&mut self, step: &mut Step) {
        while self.next_wake() <= step.now {
            let [has_fresh, has_backlog] = self.waiting();
            let is_owed = has_backlog && self.floor.opens_at() <= step.now;
            let queue = if is_owed || !has_fresh { &mut self.backlog } else { &mut self.fresh };
            let Request { peer, digests, cost_bytes, asked_at } =
                queue.pop_of(has_room(&self.reads)).expect("nothing is due unless a request waits");
            if step.now.since(asked_at) < STALE_AFTER {
                *self.reads.entry(peer).or_default() += 1;
                self.budget.spend(step.now, cost_bytes);
                if is_owed {
                    self.floor.spend(step.now, self.cost_to_floor(step, cost_bytes));
                }
                step.out.push(Action::Serve { peer, digests });
            }
        }
    }

    /// Liars can ask for fresh batches without end, so outside hard times the floor goes further.
    fn cost_to_floor(&self, step: &Step, cost_bytes: u64) -> u64 {
        let limits = &step.limits;
        if step.now < self.yields_until {
            cost_bytes
        } else {
            cost_bytes * 2 * limits.backlog_floor_bytes_per_s() / limits.serve_bytes_per_s()
        }
    }
}

fn has_room(reads: &BTreeMap<ValidatorIndex, usize>) -> impl Fn(ValidatorIndex) -> bool {
    |peer| reads.get(&peer).is_none_or(|&reads| reads < MAX_READS_PER_PEER)
}

fn enqueue(
    queue: &mut FairQueue<ValidatorIndex, Request>,
    step: &mut Step,
    peer: ValidatorIndex,
    named: &[(BatchDigest, &BatchHeader)],
) {
    if named.is_empty() {
        return;
    }
    let digests = named.iter().map(|&(digest, _)| digest).collect();
    if !queue.has_room_for(peer) {
        return step.send(peer, Message::Served { batches: Vec::new(), lacking: digests });
    }
    let cost_bytes = named.iter().map(|(_, header)| cost_bytes(step, header)).sum();
    let request = Request { peer, digests, cost_bytes, asked_at: step.now };
    queue.push(step.now, peer, request, cost_bytes);
}

/// A made-up size must not spend the budget that others are waiting for.
fn cost_bytes(step: &Step, header: &BatchHeader) -> u64 {
    let size_bytes = u64::from(header.size_bytes).min(step.limits.max_batch_bytes);
    size_bytes.max(step.limits.config.least_read_bytes)
}
