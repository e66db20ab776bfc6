//! The author's side: telling admission how much room there is, and getting each transfer into a
//! batch, ours or another's, until it is executed or past its deadline.

mod aim;
mod allowance;
mod checkers;
mod hand_off;
mod helping;
mod own_batches;
mod sealing;

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashSet;
use tidewater_protocol::{
    Batch, BatchDigest, BatchHeader, CAP_BYTES_PER_TRANSFER, Now, Timestamp, Transfer, TransferId,
    Uptime, ValidatorIndex, Verified,
};

use self::allowance::Allowance;
use self::checkers::Checkers;
use self::hand_off::HandOff;
use self::helping::Helping;
use self::own_batches::OwnBatches;
pub(crate) use self::own_batches::Unordered;
use crate::action::Step;
use crate::flow::Grants;
use crate::limits::{Limits, step_bytes};
use crate::queue::{FairQueue, Pending, counted_batch_bytes};
use crate::rate_cap::RateCap;
use crate::{ClientId, Parcel, Room, Usage};

/// Those who take equal turns in a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    /// Transfers from an expired batch are no client's any more.
    Client(Option<ClientId>),
    /// All peers together, so that liars get no more turns than one client. What they hand us is
    /// never handed on.
    Peers,
    /// What came back from a helper while we were congested. That is no reason to risk it again (D16).
    Returned,
}

pub(crate) struct Author {
    pub batches: OwnBatches,
    pub grants: Grants,
    pub hand_off: HandOff,
    pub allowance: Allowance,
    pub checkers: Checkers,
    /// What we hold uncommitted of our own. That includes batches which we have given up.
    pub held: Usage,
    /// Until when we hand off all that we can to members that catch up, because our batches queue (D16).
    pub congested_until: Uptime,
    queue: FairQueue<Source, Pending>,
    /// What was accepted before our time was set back, by when a batch may hold its deadline again.
    postponed: BTreeMap<(Timestamp, TransferId), Pending>,
    helping: Helping,
    /// What is in the queue or in an unexecuted batch of ours. Never iterated.
    in_flight: HashSet<TransferId>,
    /// Those of our batches that hold only parcels.
    for_peers: HashSet<BatchDigest>,
    /// What our unexecuted batches count as.
    in_flight_bytes: u64,
    /// Peers judge our pace by the dates on our batches (D6), so these keep the ledger's time.
    rate: RateCap<Timestamp>,
    started_at: Timestamp,
    sealed_at: Timestamp,
    /// The beat after our last batch.
    next_beat_at: Uptime,
}

impl Author {
    pub fn new(now: Now, limits: &Limits, grants: Grants) -> Self {
        Self {
            batches: OwnBatches::default(),
            grants,
            hand_off: HandOff::new(limits),
            allowance: Allowance::new(now.uptime, limits),
            checkers: Checkers::default(),
            held: Usage::default(),
            congested_until: Uptime(0),
            queue: FairQueue::new(limits.config.queue_bytes),
            postponed: BTreeMap::new(),
            helping: Helping::new(limits),
            in_flight: HashSet::new(),
            for_peers: HashSet::new(),
            in_flight_bytes: 0,
            rate: RateCap::for_sealing(now.ledger, limits),
            started_at: now.ledger,
            sealed_at: Timestamp(0),
            next_beat_at: Uptime(0),
        }
    }

    pub fn queued_bytes(&self) -> u64 {
        self.queue.bytes()
    }

    fn is_shedding(&self, now: Uptime) -> bool {
        now < self.congested_until
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    fn clients_bytes(&self) -> u64 {
        self.queue.bytes() - self.queue.bytes_of(Source::Peers)
    }

    pub fn in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes
    }

    /// The most urgent first, so that no transfer is cut off by one handover after another.
    /// Parcels are left to their senders, which keep them until they are executed.
    pub fn unfinished(&self) -> Vec<Verified<Transfer>> {
        let clients = self.queue.iter().filter(|it| it.0 != Source::Peers).map(|it| it.1);
        let queued = self.hand_off.iter().chain(clients).chain(self.postponed.values());
        let own = self.batches.iter().filter(|it| !self.for_peers.contains(&it.digest()));
        let batched = own.flat_map(Batch::transfers).map(Verified::assume);
        let mut all: Vec<_> = batched.chain(queued.map(|it| it.transfer.clone())).collect();
        all.sort_by_key(|transfer| transfer.deadline());
        all
    }

    /// What clients may still bring: as much as we can seal or hand off within a short wait (D1).
    pub fn room(&self, now: Uptime, cycle: Duration, limits: &Limits) -> Room {
        let standing_bytes = step_bytes(self.grants.window_bytes());
        let own_bytes = (self.sealable_bytes(limits) + standing_bytes).min(limits.soon_bytes());
        let most_bytes = if self.queue.next_wait(now) > limits.period() {
            0
        } else {
            (own_bytes + self.hand_off.helped_bytes()).min(limits.config.queue_bytes)
        };
        let taken_bytes = self.clients_bytes() + self.hand_off.unseen_bytes();
        // Parcels leave at any time, to meet their helpers' beats.
        let hands_off = self.hand_off.helped_bytes() > 0 || self.is_shedding(now);
        Room {
            free_bytes: most_bytes as i64 - taken_bytes as i64,
            // The busiest client may have gone a transfer beyond its room.
            reserve_bytes: standing_bytes.min(limits.soon_bytes()).max(2 * CAP_BYTES_PER_TRANSFER),
            retry_after: limits.retry_after(),
            horizon: limits.way_through(cycle) * u32::from(!self.in_flight.is_empty()),
            needed_at: if hands_off { Uptime(0) } else { self.next_beat_at },
        }
    }

    /// Queues transfers for which admission has taken room.
    pub fn submit(
        &mut self,
        now: Uptime,
        client: ClientId,
        transfers: Vec<(TransferId, Verified<Transfer>)>,
    ) {
        for (id, transfer) in transfers {
            if !self.hand_off.contains(&id) {
                self.enqueue(now, Pending { id, transfer, accepted: Some((client, now)) });
            }
        }
    }

    /// Takes on the checking of a parcel, if there is room to spare (D18).
    pub fn reserve_for_parcel(
        &mut self,
        step: &Step,
        from: ValidatorIndex,
        parcel: &Parcel,
        reserved_bytes: u64,
    ) -> bool {
        let spare_bytes = self.spare_bytes(step);
        fits(parcel.transfers.len(), parcel.size_bytes(), spare_bytes)
            && self.helping.reserve(from, reserved_bytes, spare_bytes)
    }

    /// Ends a reservation, and queues the transfers that came of it. Says whether the room was still there.
    pub fn take_parcel(
        &mut self,
        step: &Step,
        (from, reserved_bytes): (ValidatorIndex, u64),
        transfers: Vec<Pending>,
    ) -> bool {
        self.helping.release(from, reserved_bytes);
        let size_bytes = transfers.iter().map(Pending::counted_bytes).sum();
        if !fits(transfers.len(), size_bytes, self.spare_bytes(step)) {
            return false;
        }
        for pending in transfers.into_iter().filter(|pending| self.in_flight.insert(pending.id)) {
            let size_bytes = pending.counted_bytes();
            self.queue.push(step.now, Source::Peers, pending, size_bytes);
        }
        true
    }

    /// What we could seal soon beside all that is queued. Peers get only this: they have other
    /// authors to turn to, and our own clients may not.
    fn spare_bytes(&self, step: &Step) -> u64 {
        let window_bytes = self.grants.window_bytes();
        let kept_bytes = window_bytes - helping::share_of(window_bytes);
        let sealable_bytes = self.sealable_bytes(&step.limits).saturating_sub(kept_bytes);
        let most_bytes = sealable_bytes.min(step.limits.soon_bytes());
        most_bytes.saturating_sub(self.queue.bytes()) * u64::from(self.helping.is_open(step.now))
    }

    /// Queues again transfers that we had accepted, if they are still in time.
    pub fn retry(&mut self, now: Now, transfers: impl IntoIterator<Item = Pending>) {
        in_time(now, transfers).for_each(|pending| self.enqueue(now.uptime, pending));
    }

    /// The same for a parcel that a helper has declined or lost.
    pub fn take_back(&mut self, now: Now, transfers: Vec<Pending>) {
        if !self.is_shedding(now.uptime) {
            return self.retry(now, transfers);
        }
        in_time(now, transfers).for_each(|it| self.enqueue_for(Source::Returned, now.uptime, it));
    }

    /// Takes charge of a batch of ours, be it new or from before a restart.
    pub fn adopt(&mut self, now: Now, batch: Batch, ids: Vec<TransferId>) {
        self.in_flight.extend(&ids);
        self.take_charge(now, batch, ids);
    }

    fn take_charge(&mut self, now: Now, batch: Batch, ids: Vec<TransferId>) {
        self.in_flight_bytes += counted_batch_bytes(batch.header());
        self.sealed_at = self.sealed_at.max(batch.header().not_before);
        self.batches.insert(now.uptime_at(batch.header().not_before), batch, ids);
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

    pub fn batch_executed(&mut self, digest: &BatchDigest) {
        self.hand_off.batch_executed(digest);
        self.disown(digest);
    }

    /// Frees the room of a committed batch if it holds only parcels, which their senders watch (D18).
    pub fn release_parcels(&mut self, digest: &BatchDigest) {
        if self.for_peers.contains(digest) {
            self.disown(digest);
        }
    }

    pub fn batch_expired(&mut self, now: Now, digest: &BatchDigest) {
        self.hand_off.batch_dropped(digest);
        self.batch_again(now, digest);
    }

    /// Gives up on a batch of ours, and queues its transfers again.
    pub fn batch_again(&mut self, now: Now, digest: &BatchDigest) {
        if let Some(batch) = self.disown(digest) {
            self.retry(now, batch.transfers().map(Verified::assume).map(Pending::new));
        }
    }

    fn disown(&mut self, digest: &BatchDigest) -> Option<Batch> {
        let own = self.batches.remove(digest)?;
        self.for_peers.remove(digest);
        self.in_flight_bytes -= counted_batch_bytes(own.batch.header());
        for id in &own.ids {
            self.in_flight.remove(id);
        }
        Some(own.batch)
    }

    fn enqueue(&mut self, now: Uptime, pending: Pending) {
        self.enqueue_for(Source::Client(pending.accepted.map(|(client, _)| client)), now, pending);
    }

    fn enqueue_for(&mut self, source: Source, now: Uptime, pending: Pending) {
        if self.in_flight.insert(pending.id) {
            let size_bytes = pending.counted_bytes();
            let accepted_at = pending.accepted.map_or(now, |(_, at)| at);
            self.queue.push(accepted_at, source, pending, size_bytes);
        }
    }
}

fn in_time(now: Now, all: impl IntoIterator<Item = Pending>) -> impl Iterator<Item = Pending> {
    all.into_iter().filter(move |pending| now.ledger < pending.id.deadline())
}

/// Any room at all is room for one transfer.
fn fits(count: usize, size_bytes: u64, room_bytes: u64) -> bool {
    room_bytes > 0 && (count == 1 || size_bytes <= room_bytes)
}
