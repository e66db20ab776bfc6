//! Answers fetches in equal turns, within a budget that spares live traffic (D14).
//!
//! Fresh batches and backlogs each have a budget, so liars that ask for one take nothing from the
//! other. While live work waits here, a backlog gets only a floor.
//!
//! A request is charged the sizes that it claims, and what was not there is given back after the
//! read. No peer's requests take room from another's, so a holder never denies a batch for lack of it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Batch, BatchDigest, BatchHeader, RateLimiter, Uptime, ValidatorIndex};

use super::STALE_AFTER;
use crate::Action;
use crate::action::Step;
use crate::holdings::Holdings;
use crate::limits::Limits;
use crate::queue::FairQueue;

const BURST: Duration = Duration::from_millis(100);
/// A limit for all peers together would let one whose reads are slow use it up.
const MAX_READS_PER_PEER: usize = 2;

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
    is_backlog: bool,
    price_bytes: u64,
}

/// The waiting requests of one kind.
struct Requests {
    queue: FairQueue<ValidatorIndex, Request>,
    /// How many batches each peer's requests name.
    named: BTreeMap<ValidatorIndex, usize>,
    budget: RateLimiter,
}

pub(crate) struct Server {
    /// For batches that the execution of an up-to-date validator may be waiting for.
    fresh: Requests,
    backlog: Requests,
    /// The most that those who get no pushes (D9) may have, all together.
    liars_budget: RateLimiter,
    yields_until: Uptime,
    /// Whether receipts wait for members that are behind. Then nothing is more urgent than backlogs.
    pub is_awaited: bool,
    /// When each guest last asked.
    guests: BTreeMap<ValidatorIndex, Uptime>,
    reads: BTreeMap<ValidatorIndex, Vec<Read>>,
}

impl Server {
    pub fn new(limits: &Limits) -> Self {
        Self {
            fresh: Requests::new(limits),
            backlog: Requests::new(limits),
            liars_budget: RateLimiter::new(limits.rate_bytes_per_s, BURST),
            yields_until: Uptime(0),
            is_awaited: false,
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

    /// Holds the backlog to its floor, because live work is late.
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
        let requests = if read.is_backlog { &mut self.backlog } else { &mut self.fresh };
        requests.budget.refund(read.price_bytes * unused_bytes / read.cost_bytes.max(1));
    }

    pub fn next_wake(&self) -> Uptime {
        self.fresh.due_at(&self.reads).min(self.backlog.due_at(&self.reads))
    }

    /// Starts the reads that are due. Live work has lately had to `wait` this long here.
    pub fn advance(&mut self, step: &mut Step, wait: Duration, is_slow: bool) {
        if 4 * wait > step.limits.patience() {
            self.yield_to_live_traffic(step);
        }
        while self.next_wake() <= step.now {
            let is_backlog = step.now < self.fresh.due_at(&self.reads);
            let bytes_per_s = self.bytes_per_s(step, is_backlog, is_slow);
            let requests = if is_backlog { &mut self.backlog } else { &mut self.fresh };
            let Request { peer, digests, cost_bytes, asked_at } =
                requests.pop(has_room(&self.reads)).expect("nothing is due unless a request waits");
            if step.now.since(asked_at) < STALE_AFTER {
                let price_bytes = cost_bytes * step.limits.serve_bytes_per_s() / bytes_per_s;
                requests.budget.spend(step.now, price_bytes);
                let read = Read { digests: digests.clone(), cost_bytes, is_backlog, price_bytes };
                self.reads.entry(peer).or_default().push(read);
                step.out.push(Action::Serve { peer, digests });
            }
        }
    }

    /// Each guest needs all of the log (H6). So each is sure of the rate cap that we will push to it
    /// once it is a member, and outside hard times of one more to catch up.
    fn bytes_per_s(&mut self, step: &Step, is_backlog: bool, is_slow: bool) -> u64 {
        self.guests.retain(|_, asked_at| step.now < *asked_at + STALE_AFTER);
        let (limits, guests) = (&step.limits, self.guests.len() as u64);
        let (budget, floor) = (limits.serve_bytes_per_s(), limits.backlog_floor_bytes_per_s());
        if is_backlog && self.is_awaited {
            return u64::MAX;
        }
        if is_slow || is_backlog && step.now < self.yields_until {
            return (floor * guests.max(1)).min(budget.max(guests * limits.rate_bytes_per_s));
        }
        let usual = limits.config.serve_bytes_per_s / if is_backlog { 2 } else { 1 };
        usual.max(2 * guests.max(1) * limits.rate_bytes_per_s)
    }
}

impl Requests {
    fn new(limits: &Limits) -> Self {
        let budget = RateLimiter::new(limits.serve_bytes_per_s(), BURST);
        Self { queue: FairQueue::new(u64::MAX), named: BTreeMap::new(), budget }
    }

    /// When the next is due, of a peer that may have another read.
    fn due_at(&self, reads: &BTreeMap<ValidatorIndex, Vec<Read>>) -> Uptime {
        if self.queue.has_any_of(has_room(reads)) { self.budget.opens_at() } else { Uptime::NEVER }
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
