//! Answers fetches in equal turns, within a budget that spares live traffic (D14).
//!
//! A backlog is guaranteed half of the budget, and gets what fresh batches leave of the rest. While
//! our own batches are late, it gets a floor and no more. A slow member's whole budget is that floor.
//!
//! A request is charged the sizes that it claims, and what was not there is given back after the
//! read. No peer's requests take room from another's, so a holder never denies a batch for lack of it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Batch, BatchDigest, BatchHeader, RateLimiter, Uptime, ValidatorIndex};

use crate::Action;
use crate::action::Step;
use crate::holdings::Holdings;
use crate::limits::Limits;
use crate::queue::FairQueue;

const BURST: Duration = Duration::from_millis(100);
/// A limit for all peers together would let one whose reads are slow use it up.
const MAX_READS_PER_PEER: usize = 2;

/// By now the asker has turned to someone else.
const STALE_AFTER: Duration = Duration::from_secs(10);

struct Request {
    peer: ValidatorIndex,
    digests: Vec<BatchDigest>,
    cost_bytes: u64,
    asked_at: Uptime,
}

/// A read that is under way, and what has been charged for it.
struct Read {
    digests: Vec<BatchDigest>,
    cost_bytes: u64,
    cost_to_budget_bytes: u64,
    cost_to_floor_bytes: u64,
}

/// The waiting requests of one kind.
struct Requests {
    queue: FairQueue<ValidatorIndex, Request>,
    /// How many batches each peer's requests name.
    named: BTreeMap<ValidatorIndex, usize>,
}

pub(crate) struct Server {
    /// For batches that the execution of an up-to-date validator may be waiting for.
    fresh: Requests,
    backlog: Requests,
    budget: RateLimiter,
    /// The part of the budget that the backlog is guaranteed.
    floor: RateLimiter,
    /// The most of it that those who get no pushes (D9) may have, all together.
    liars_budget: RateLimiter,
    yields_until: Uptime,
    /// When each guest last asked.
    guests: BTreeMap<ValidatorIndex, Uptime>,
    reads: BTreeMap<ValidatorIndex, Vec<Read>>,
}

impl Server {
    pub fn new(limits: &Limits) -> Self {
        Self {
            fresh: Requests::new(),
            backlog: Requests::new(),
            budget: RateLimiter::new(limits.serve_bytes_per_s(), BURST),
            floor: RateLimiter::new(limits.backlog_floor_bytes_per_s(), BURST),
            liars_budget: RateLimiter::new(limits.rate_bytes_per_s, BURST),
            yields_until: Uptime(0),
            guests: BTreeMap::new(),
            reads: BTreeMap::new(),
        }
    }

    /// Queues a request, and says whether it is for a backlog.
    pub fn on_fetch(
        &mut self,
        step: &Step,
        holdings: &Holdings,
        peer: ValidatorIndex,
        headers: &[BatchHeader],
    ) -> bool {
        if super::request_length(headers) != headers.len() {
            return false;
        }
        if peer.as_usize() >= step.limits.size {
            self.guests.insert(peer, step.now);
        }
        let named = headers.iter().map(|header| (header.digest(), header));
        // A liar can have its batch ordered late, so the date alone does not make a backlog.
        let fresh_from = step.clocks.ledger - super::BACKLOG_AFTER;
        let (fresh, backlog): (Vec<_>, Vec<_>) = named.partition(|(digest, header)| {
            fresh_from < header.not_before || holdings.was_uncommitted_at(digest, fresh_from)
        });
        self.fresh.push(step, peer, &fresh);
        self.backlog.push(step, peer, &backlog);
        !backlog.is_empty()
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

    /// Holds the backlog to its floor, because a batch of ours is late.
    pub fn yield_to_live_traffic(&mut self, step: &Step) {
        self.yields_until = step.now + step.limits.late_after();
    }

    /// Ends a read, and gives back what was charged for payload that was not found.
    pub fn read_finished(
        &mut self,
        step: &Step,
        peer: ValidatorIndex,
        digests: &[BatchDigest],
        found: &[Batch],
    ) {
        let Some(reads) = self.reads.get_mut(&peer) else { return };
        let Some(read) = reads.extract_if(.., |read| read.digests == digests).next() else {
            return;
        };
        let lacking = digests.len().saturating_sub(found.len()) as u64;
        let found_bytes: u64 = found.iter().map(|batch| cost_bytes(step, batch.header())).sum();
        let used_bytes = found_bytes + lacking * step.limits.config.least_read_bytes;
        let unused_bytes = read.cost_bytes.saturating_sub(used_bytes);
        let unused_of = |charged_bytes| charged_bytes * unused_bytes / read.cost_bytes.max(1);
        self.budget.refund(unused_of(read.cost_to_budget_bytes));
        self.floor.refund(unused_of(read.cost_to_floor_bytes));
    }

    /// Whether a fresh request, and one of the backlog, wait for a peer that may have another read.
    fn waiting(&self) -> [bool; 2] {
        [&self.fresh, &self.backlog].map(|it| it.queue.has_any_of(has_room(&self.reads)))
    }

    pub fn next_wake(&self) -> Uptime {
        match self.waiting() {
            [true, _] => self.budget.opens_at(),
            [_, true] => self.budget.opens_at().max(self.floor.opens_at().min(self.yields_until)),
            _ => Uptime::NEVER,
        }
    }

    pub fn advance(&mut self, step: &mut Step) {
        while self.next_wake() <= step.now {
            let [has_fresh, has_backlog] = self.waiting();
            let is_owed = has_backlog && self.floor.opens_at() <= step.now;
            let queue = if is_owed || !has_fresh { &mut self.backlog } else { &mut self.fresh };
            let Request { peer, digests, cost_bytes, asked_at } =
                queue.pop(has_room(&self.reads)).expect("nothing is due unless a request waits");
            if step.now.since(asked_at) < STALE_AFTER {
                let cost_to_budget_bytes = self.cost_to_budget(step, cost_bytes);
                let cost_to_floor_bytes = if is_owed {
                    self.cost_to_floor(step, cost_bytes, cost_to_budget_bytes)
                } else {
                    0
                };
                self.budget.spend(step.now, cost_to_budget_bytes);
                self.floor.spend(step.now, cost_to_floor_bytes);
                let read = Read {
                    digests: digests.clone(),
                    cost_bytes,
                    cost_to_budget_bytes,
                    cost_to_floor_bytes,
                };
                self.reads.entry(peer).or_default().push(read);
                step.out.push(Action::Serve { peer, digests });
            }
        }
    }

    /// Each guest needs all of the log (H6). So for each, the budget holds at least the rate cap
    /// that we will push to it once it is a member, and outside hard times one more to catch up.
    fn cost_to_budget(&mut self, step: &Step, cost_bytes: u64) -> u64 {
        self.guests.retain(|_, asked_at| step.now < *asked_at + STALE_AFTER);
        let caps = self.guests.len() as u64 * if step.now < self.yields_until { 1 } else { 2 };
        let usual_bytes_per_s = step.limits.serve_bytes_per_s();
        // Honest peers ask a slow member last, so it would serve little but liars.
        if step.limits.is_slow {
            return cost_bytes * usual_bytes_per_s / step.limits.backlog_floor_bytes_per_s();
        }
        cost_bytes * usual_bytes_per_s / usual_bytes_per_s.max(caps * step.limits.rate_bytes_per_s)
    }

    /// Liars can ask for fresh batches without end, so outside hard times the floor goes further.
    fn cost_to_floor(&self, step: &Step, cost_bytes: u64, cost_to_budget_bytes: u64) -> u64 {
        let limits = &step.limits;
        // A slow member's floor is all that it has, and must leave half to fresh batches.
        if step.now < self.yields_until && !limits.is_slow {
            // All floors together carry a full log once, and each guest needs all of it (H6).
            let is_guest = |(peer, count): &(&ValidatorIndex, &usize)| {
                peer.as_usize() >= limits.size && **count > 0
            };
            cost_bytes / self.backlog.named.iter().filter(is_guest).count().max(1) as u64
        } else {
            cost_to_budget_bytes * 2 * limits.backlog_floor_bytes_per_s()
                / limits.serve_bytes_per_s()
        }
    }
}

impl Requests {
    fn new() -> Self {
        Self { queue: FairQueue::new(u64::MAX), named: BTreeMap::new() }
    }

    /// A peer that asks for more than any fetcher waits for has given up on its oldest requests.
    fn push(&mut self, step: &Step, peer: ValidatorIndex, named: &[(BatchDigest, &BatchHeader)]) {
        if named.is_empty() {
            return;
        }
        let digests = named.iter().map(|&(digest, _)| digest).collect();
        let cost_bytes = named.iter().map(|(_, header)| cost_bytes(step, header)).sum();
        let request = Request { peer, digests, cost_bytes, asked_at: step.now };
        self.queue.push(step.now, peer, request, cost_bytes);
        let count = self.named.entry(peer).or_default();
        *count += named.len();
        while *count > super::MAX_ASKED
            && let Some(oldest) = self.queue.evict_oldest(peer)
        {
            *count -= oldest.digests.len();
        }
    }

    fn pop(&mut self, is_eligible: impl Fn(ValidatorIndex) -> bool) -> Option<Request> {
        let request = self.queue.pop_of(is_eligible)?;
        self.named.entry(request.peer).and_modify(|count| *count -= request.digests.len());
        Some(request)
    }
}

fn has_room(reads: &BTreeMap<ValidatorIndex, Vec<Read>>) -> impl Fn(ValidatorIndex) -> bool {
    |peer| reads.get(&peer).is_none_or(|reads| reads.len() < MAX_READS_PER_PEER)
}

/// No batch is larger than genesis allows, whatever its header is said to be.
fn cost_bytes(step: &Step, header: &BatchHeader) -> u64 {
    let size_bytes = u64::from(header.size_bytes).min(step.limits.max_batch_bytes);
    size_bytes.max(step.limits.config.least_read_bytes)
}
