//! The author's side: admitting transfers, and getting each into a batch, ours
//! or another's, until it is executed or past its deadline.

mod allowance;
mod backoff;
mod checkers;
mod hand_off;
mod own_batches;
mod parcel_checks;
mod recent_use;
mod sealing;
mod spare;
mod stall;
mod window;

use std::collections::HashSet;
use std::time::Duration;

use tidewater_protocol::{
    Batch, BatchDigest, BatchHeader, Now, Timestamp, Transfer, TransferId, Uptime, ValidatorIndex,
    Verified,
};

use self::allowance::Allowance;
use self::checkers::Checkers;
use self::hand_off::HandOff;
use self::own_batches::OwnBatches;
pub(crate) use self::own_batches::Unordered;
use self::parcel_checks::ParcelChecks;
use self::recent_use::RecentUse;
use self::spare::Spare;
use self::stall::Stall;
use self::window::Window;
use crate::action::Step;
use crate::limits::Limits;
use crate::queue::{FairQueue, Pending};
use crate::rate_cap::RateCap;
use crate::{Admission, ClientId, Usage};

/// A client whose oldest transfer has waited this long, beyond the usual wait
/// for a batch, is refused more (D2).
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// A batch that has no certificate after this long is late (D2).
const CERTIFIED_WITHIN: Duration = Duration::from_secs(1);

/// On small machines, a transfer is at risk if its time left is under this many waits for a quorum (D2).
const WAITS_TO_BE_SAFE: u32 = 4;
/// It is then refused unless its time left is this many times what the work ahead of it needs. The
/// rest is for ordering. A wider margin refused loads that would have got through.
const TIMES_THE_WORK_AHEAD: f64 = 1.5;

/// The wait that the queue's length is set for under overload.
const USUAL_WAIT: Duration = Duration::from_millis(200);

pub(crate) struct Author {
    pub batches: OwnBatches,
    pub hand_off: HandOff,
    pub allowance: Allowance,
    pub checkers: Checkers,
    pub stall: Stall,
    /// What we hold uncommitted of our own. That includes batches which we have given up.
    pub held: Usage,
    /// Our own clients' transfers. Those from an expired batch are no client's any more.
    local: FairQueue<Option<ClientId>, Pending>,
    /// Whether the last batch took nothing from that queue, although something waited.
    were_clients_passed_over: bool,
    recent_use: RecentUse,
    /// Transfers that peers handed to us. They are never handed on.
    handed_in: FairQueue<ValidatorIndex, Pending>,
    parcel_checks: ParcelChecks,
    /// What is in either queue or in an unexecuted batch of ours. Never iterated.
    in_flight: HashSet<TransferId>,
    window: Window,
    /// Peers judge our pace by the dates on our batches (D6), so these keep the ledger's time.
    rate: RateCap<Timestamp>,
    started_at: Timestamp,
    sealed_at: Timestamp,
    spare: Spare,
}

impl Author {
    pub fn new(now: Now, limits: &Limits) -> Self {
        let queue_bytes = limits.config.queue_bytes_at(limits.rate_bytes_per_s);
        Self {
            batches: OwnBatches::default(),
            hand_off: HandOff::new(limits),
            allowance: Allowance::new(now.uptime, limits),
            checkers: Checkers::default(),
            stall: Stall::default(),
            held: Usage::default(),
            local: FairQueue::new(queue_bytes),
            were_clients_passed_over: false,
            recent_use: RecentUse::default(),
            handed_in: FairQueue::new(queue_bytes),
            parcel_checks: ParcelChecks::new(limits.size),
            in_flight: HashSet::new(),
            window: Window::default(),
            rate: RateCap::for_sealing(now.ledger, limits),
            spare: Spare::new(limits),
            started_at: now.ledger,
            sealed_at: Timestamp(0),
        }
    }

    pub fn queued_bytes(&self) -> u64 {
        self.local.bytes() + self.handed_in.bytes()
    }

    /// What we have yet to seal, with the parcels that are being checked.
    pub fn owed_bytes(&self) -> u64 {
        self.queued_bytes() + self.parcel_checks.bytes()
    }

    pub fn in_flight_bytes(&self) -> u64 {
        self.window.in_flight_bytes()
    }

    /// The most urgent first, so that no transfer is cut off by one handover after another.
    /// Parcels are left to their senders, which keep them until they are executed.
    pub fn unfinished(&self) -> Vec<Verified<Transfer>> {
        let queued = self.hand_off.iter().chain(self.local.iter());
        let own = self.batches.iter().filter(|it| !self.batches.has_only_parcels(&it.digest()));
        let batched = own.flat_map(Batch::transfers).map(Verified::assume);
        let mut all: Vec<_> = batched.chain(queued.map(|it| it.transfer.clone())).collect();
        all.sort_by_key(|transfer| transfer.deadline());
        all
    }

    /// Queues what there is room for (D1, D2).
    pub fn submit(
        &mut self,
        step: &Step,
        client: ClientId,
        transfers: Vec<Verified<Transfer>>,
    ) -> Vec<Admission> {
        let source = Some(client);
        let wait = self.local.wait_of(source, step.now);
        let is_backed_up = wait > step.limits.scaled(LONGEST_WAIT) + step.limits.batch_interval
            || self.are_peers_overloaded(step);
        // The client is to come back before what it has queued runs out. But only a batch makes
        // room, and each refused try costs the check of its signatures.
        let retry_after = (wait / 3).max(step.limits.batch_interval / 2);
        let retry_after = retry_after.clamp(LONGEST_WAIT / 10, LONGEST_WAIT / 2);
        let most_bytes = self.queue_limit_bytes(&step.limits, client);
        let wait_for_quorum = self.batches.wait_for_quorum(step);
        let mut accepted_bytes = 0;
        let admit = |transfer| {
            let pending = Pending { accepted: Some((client, step.now)), ..Pending::new(transfer) };
            if self.in_flight.contains(&pending.id) || self.hand_off.contains(&pending.id) {
                return Admission::Accepted;
            }
            let is_full = self.local.bytes() > most_bytes || !self.local.has_room_for(source);
            let time_left = pending.id.deadline().since(step.clocks.ledger);
            if self.may_expire(&step.limits, wait_for_quorum, time_left) {
                Admission::Busy { retry_after: 2 * retry_after }
            } else if is_backed_up || is_full {
                Admission::Busy { retry_after }
            } else {
                accepted_bytes += pending.counted_bytes();
                self.enqueue(step.now, pending);
                Admission::Accepted
            }
        };
        let admissions: Vec<_> = transfers.into_iter().map(admit).collect();
        let was_refused = admissions.iter().any(|&answer| answer != Admission::Accepted);
        self.recent_use.note(step.now, client, accepted_bytes, was_refused);
        admissions
    }

    /// Whether more than a full batch of ours is late for its certificate (D2). To check more clients'
    /// transfers would take the CPU from the checks of batches, which have a lower priority.
    fn are_peers_overloaded(&self, step: &Step) -> bool {
        let sealed_before = step.now - step.limits.scaled(CERTIFIED_WITHIN);
        self.batches.uncertified_bytes_before(sealed_before) > step.limits.max_batch_bytes
    }

    /// Whether a transfer would wait so long for its certificate that the work on it could be wasted
    /// (D2). The other limits grow with the slowdown, and a deadline does not.
    fn may_expire(&self, limits: &Limits, wait_for_quorum: Duration, time_left: Duration) -> bool {
        if limits.slowdown <= 1.0 || WAITS_TO_BE_SAFE * wait_for_quorum <= time_left {
            return false;
        }
        let uncertified_bytes = self.window.in_flight_bytes() - self.batches.certified_bytes();
        let ahead_bytes = self.queued_bytes() + uncertified_bytes;
        let executed_bytes_per_s =
            self.window.completed_bytes() as f64 / limits.target_delay().as_secs_f64();
        let pace_bytes_per_s = executed_bytes_per_s.max(limits.least_pace_bytes_per_s() as f64);
        TIMES_THE_WORK_AHEAD * ahead_bytes as f64 > pace_bytes_per_s * time_left.as_secs_f64()
    }

    /// Takes on the checking of a parcel, but only out of spare capacity: its
    /// sender has other authors to turn to, and our own clients do not (D18).
    pub fn reserve_for_parcel(
        &mut self,
        step: &Step,
        from: ValidatorIndex,
        size_bytes: u64,
    ) -> bool {
        let limits = &step.limits;
        let has_room = self.spare.is_left(step.now)
            && !self.is_short_of_cpu(limits)
            && self.queued_bytes() < limits.spare_bytes().min(self.room_bytes(limits))
            && self.parcel_checks.has_room(limits, from, size_bytes);
        if has_room {
            self.parcel_checks.started(from, size_bytes);
        }
        has_room
    }

    /// Whether small machines are already late with what our own clients send (D18). They would be
    /// saturated long before parcels reached the helping limit.
    fn is_short_of_cpu(&self, limits: &Limits) -> bool {
        limits.slowdown > 1.0
            && !self.local.is_empty()
            && self.batches.queueing_delay > limits.batch_interval / 2
    }

    /// Ends a reservation, and queues the transfers that came of it.
    pub fn take_parcel(
        &mut self,
        now: Uptime,
        from: ValidatorIndex,
        reserved_bytes: u64,
        transfers: Vec<Pending>,
    ) {
        self.parcel_checks.finished(from, reserved_bytes);
        for pending in transfers.into_iter().filter(|pending| self.in_flight.insert(pending.id)) {
            let size_bytes = pending.counted_bytes();
            self.handed_in.push(now, from, pending, size_bytes);
        }
    }

    /// Queues again transfers that we had accepted, if they are still in time.
    pub fn retry(&mut self, now: Now, transfers: impl IntoIterator<Item = Pending>) {
        for pending in transfers {
            if now.ledger < pending.id.deadline() && !self.in_flight.contains(&pending.id) {
                self.enqueue(now.uptime, pending);
            }
        }
    }

    /// Takes charge of a batch of ours, be it new or from before a restart.
    pub fn adopt(&mut self, now: Now, batch: Batch, ids: Vec<TransferId>, has_only_parcels: bool) {
        self.in_flight.extend(&ids);
        self.window.sent(batch.payload().len() as u64);
        self.sealed_at = self.sealed_at.max(batch.header().not_before);
        self.batches.insert(now.uptime_at(batch.header().not_before), batch, ids, has_only_parcels);
    }

    /// Notes a batch under our name. One from before a restart still counts with our peers (D6).
    pub fn recall(&mut self, limits: &Limits, header: &BatchHeader) {
        if self.sealed_at < header.not_before {
            self.sealed_at = header.not_before;
            self.rate.recall(limits, header);
        }
    }

    /// If our time has been set back from beyond `latest`, begins anew, and gives up the batches that
    /// are dated there. Returns their headers.
    pub fn give_up_after(&mut self, step: &Step, latest: Timestamp) -> Vec<BatchHeader> {
        if self.sealed_at.max(self.started_at) <= latest {
            return Vec::new();
        }
        let now = step.clocks.ledger;
        (self.started_at, self.sealed_at) = (now, self.sealed_at.min(now));
        self.rate = RateCap::for_sealing(now, &step.limits);
        let headers = self.batches.iter().map(|batch| *batch.header());
        let early: Vec<_> = headers.filter(|header| header.not_before > latest).collect();
        early.iter().for_each(|header| self.batch_again(step.clocks, &header.digest()));
        early
    }

    pub fn batch_executed(&mut self, now: Uptime, digest: &BatchDigest) {
        self.hand_off.batch_executed(now, digest);
        self.complete(now, digest);
    }

    /// Our execution is far behind, and says nothing about how much we can author for others (D21).
    pub fn batch_committed_while_catching_up(&mut self, now: Uptime, digest: &BatchDigest) {
        if self.batches.has_only_parcels(digest) {
            self.complete(now, digest);
        }
    }

    fn complete(&mut self, now: Uptime, digest: &BatchDigest) {
        if let Some(batch) = self.disown(digest) {
            self.window.completed(now, batch.payload().len() as u64);
        }
    }

    pub fn batch_expired(&mut self, now: Now, digest: &BatchDigest) {
        self.hand_off.batch_dropped(digest);
        self.batch_again(now, digest);
    }

    /// Gives up on a batch of ours, and queues its transfers again.
    pub fn batch_again(&mut self, now: Now, digest: &BatchDigest) {
        if let Some(batch) = self.disown(digest) {
            self.window.lost(batch.payload().len() as u64);
            self.retry(now, batch.transfers().map(Verified::assume).map(Pending::new));
        }
    }

    fn disown(&mut self, digest: &BatchDigest) -> Option<Batch> {
        let own = self.batches.remove(digest)?;
        for id in &own.ids {
            self.in_flight.remove(id);
        }
        Some(own.batch)
    }

    /// How long a queue `client` may join (D2). Not even the busiest is refused what the next batch
    /// has room for: transfers come in clumps, and a refusal makes an SDK cautious for seconds.
    fn queue_limit_bytes(&self, limits: &Limits, client: ClientId) -> u64 {
        let usual_bytes = self.usual_queue_bytes(limits);
        let next_batch_bytes =
            limits.batch_bytes(limits.batch_interval).min(self.room_bytes(limits));
        let favour_bytes = usual_bytes as f64 * self.recent_use.favour(client);
        next_batch_bytes.max(usual_bytes / 2) + favour_bytes as u64
    }

    /// What we have lately got through, by ourselves and with help, in a short wait.
    fn usual_queue_bytes(&self, limits: &Limits) -> u64 {
        let completed_bytes =
            self.window.completed_bytes() + self.hand_off.window.completed_bytes();
        let wait = USUAL_WAIT + limits.batch_interval * 3 / 2;
        let part = wait.div_duration_f64(limits.target_delay());
        ((completed_bytes as f64 * part) as u64).max(limits.initial_window_bytes() / 3)
    }

    fn enqueue(&mut self, now: Uptime, pending: Pending) {
        self.in_flight.insert(pending.id);
        let size_bytes = pending.counted_bytes();
        let (client, accepted_at) = pending.accepted.unzip();
        self.local.push(accepted_at.unwrap_or(now), client, pending, size_bytes);
    }
}
