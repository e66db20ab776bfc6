//! When the queue is emptied, and into what: our own batch or a parcel (D3, D16).

use std::time::Duration;

use tidewater_protocol::{Batch, Committee, Now, Timestamp, Uptime, ValidatorIndex, Verified};

use super::hand_off::Among;
use super::{Author, Source};
use crate::action::Step;
use crate::limits::{Limits, step_bytes};
use crate::presence::Presence;
use crate::queue::Pending;

/// What is handed off (D16) goes in parcels of this part of a batch.
const PARCELS_PER_BATCH: u64 = 16;

impl Author {
    pub fn next_wake(&self, now: Now, limits: &Limits) -> Uptime {
        let postponed_until = self.postponed.keys().next().map_or(Timestamp::NEVER, |it| it.0);
        now.uptime_at(self.seal_at(limits).min(postponed_until))
            .min(self.hand_off.next_wake(limits))
    }

    /// When the next batch is due.
    fn seal_at(&self, limits: &Limits) -> Timestamp {
        let size_bytes = self.queue.bytes().min(self.sealable_bytes(limits));
        if size_bytes == 0 {
            return Timestamp::NEVER;
        }
        // Two batches of ours never have the same date, and so never the same digest.
        let earliest = self.rate.opens_at().max(self.sealed_at + Duration::from_micros(1));
        let usual_bytes = size_bytes.min(limits.batch_bytes(self.interval(limits)));
        let earliest = earliest.max(self.spaced_from() + limits.spacing_for(usual_bytes));
        let is_full = usual_bytes == limits.max_batch_bytes;
        earliest.max(if is_full {
            self.sealed_at + limits.spacing_for_blocks
        } else {
            limits.on_beat(self.sealed_at + self.interval(limits))
        })
    }

    /// We may have sealed a batch just before a restart, and know nothing of it.
    fn spaced_from(&self) -> Timestamp {
        self.sealed_at.max(self.started_at)
    }

    /// Each unordered batch beyond what a bundle holds adds an interval, so that batches grow until
    /// bundles alone can carry them (D9). A very short interval would need a long backlog for that,
    /// so what is added grows too, up to one batch's part of the time between bundles.
    fn interval(&self, limits: &Limits) -> Duration {
        let (usual, per_bundle) = (limits.batch_interval, limits.bundle_batches as u32);
        let beyond = self.batches.unordered_count().saturating_sub(per_bundle);
        let each = (usual * beyond).min(limits.late_after() / per_bundle).max(usual);
        (usual + each * beyond).max(limits.spacing_for_quota()).max(usual + limits.pace())
    }

    /// Hands off what is more than our share, and seals a batch if one is due.
    pub fn drain(
        &mut self,
        step: &mut Step,
        committee: &Committee,
        presence: &mut Presence,
    ) -> Option<Batch> {
        let limits = step.limits;
        let overdue = self.hand_off.take_overdue(step);
        self.take_back(step.clocks, overdue);
        while let Some(first) = self.postponed.first_entry()
            && first.key().0 <= step.clocks.ledger
        {
            let pending = first.remove();
            self.retry(step.clocks, [pending]);
        }
        self.allowance.pass_time(step.now, &limits);
        let is_due = self.seal_at(&limits) <= step.clocks.ledger;
        self.hand_off_excess(step, presence, is_due);
        // What a hand-off leaves may be due sooner, and what was taken may all have been too late.
        let mut batch = if is_due { self.seal(step, committee, presence) } else { None };
        while batch.is_none() && self.seal_at(&limits) <= step.clocks.ledger {
            batch = self.seal(step, committee, presence);
        }
        let batch = batch?;
        let next_beat = limits.on_beat(step.clocks.ledger + limits.batch_interval);
        self.next_beat_at = step.clocks.uptime_at(next_beat);
        self.rate.spend(step.clocks.ledger, &limits, batch.header());
        self.helping.sealed(step.now, &limits, batch.header());
        self.allowance.saw_batch(&limits, batch.header(), presence.live_validators(step.now));
        Some(batch)
    }

    /// What more a quorum's grants cover (D4). We also keep to half of the quota that genesis gives
    /// us, because a peer may commit later than we do. Batches that we have given up may use the
    /// other half, and no more: they stay on every disk until they expire.
    pub(super) fn sealable_bytes(&self, limits: &Limits) -> u64 {
        if self.batches.len() >= limits.window_batches.div_ceil(2)
            || self.held.batches >= limits.window_batches
            || self.held.bytes + limits.max_batch_bytes > limits.window_bytes
        {
            return 0;
        }
        let most_bytes = limits.config.in_flight_bytes.min(limits.window_bytes / 2);
        self.grants.covered_bytes().min(most_bytes).saturating_sub(self.in_flight_bytes)
    }

    fn seal(&mut self, step: &Step, committee: &Committee, presence: &Presence) -> Option<Batch> {
        let limits = &step.limits;
        // A batch that has had to wait may be larger, so scarce room makes fewer of them. A wait for
        // the rate cap does not count: a larger batch would only make the next wait longer.
        let free_from = self.spaced_from().max(self.rate.opens_at());
        let waited = step.clocks.ledger.since(free_from).min(limits.step());
        let batch_bytes = limits.batch_bytes(waited.max(self.interval(limits)));
        let clients_bytes = self.clients_bytes();
        let mut taken = self.queue.take(batch_bytes.min(self.sealable_bytes(limits)), |_| true);
        if taken.is_empty() {
            taken.extend(self.queue.pop());
        }
        for late in taken.extract_if(.., |pending| pending.id.deadline() < step.clocks.ledger) {
            self.in_flight.remove(&late.id);
        }
        // Our time has been set back since these were accepted, and peers would ban us for them (D5).
        let latest = committee.latest_deadline(step.clocks.ledger);
        for early in taken.extract_if(.., |pending| pending.id.deadline() > latest) {
            self.in_flight.remove(&early.id);
            let due_at = early.id.deadline() - committee.parameters().max_deadline_ahead();
            if due_at <= step.clocks.ledger + limits.batch_lifetime {
                self.postponed.insert((due_at, early.id), Pending { accepted: None, ..early });
            }
        }
        if taken.is_empty() {
            return None;
        }
        let expiry = step.clocks.ledger + step.limits.batch_lifetime;
        let transfers = taken.iter().map(|pending| &*pending.transfer);
        let batch = Batch::seal(step.limits.me, step.clocks.ledger, expiry, transfers)
            .named(&Vec::from_iter(taken.iter().map(|pending| pending.id)))
            .in_epoch(step.limits.epoch)
            .excusing(self.checkers.choose(step, committee, presence));
        if self.clients_bytes() == clients_bytes {
            self.for_peers.insert(batch.digest());
        }
        self.take_charge(step.clocks, batch.clone(), taken.iter().map(|it| it.id).collect());
        Some(batch)
    }

    /// Sends whole parcels at any time, and a last small one when a batch is due.
    fn hand_off_excess(&mut self, step: &mut Step, presence: &Presence, is_due: bool) {
        let limits = step.limits;
        let batch_bytes = limits.batch_bytes(limits.batch_interval).min(self.grants.window_bytes());
        let parcel_bytes = batch_bytes.div_ceil(PARCELS_PER_BATCH).max(1);
        let least_bytes = if is_due { 1 } else { parcel_bytes };
        let mut may_try = true;
        while let busy_bytes = self.excess_bytes(step)
            && let excess_bytes = busy_bytes.max(self.bytes_to_shed(step))
            && excess_bytes >= least_bytes
            && let among = (if busy_bytes >= least_bytes { Among::All } else { Among::Returners })
            && let Some(helper) = self.hand_off.next_helper(step, presence, among, may_try)
        {
            if !self.hand_off.is_believed(helper, among) {
                may_try = self.send_trial(step, helper);
                continue;
            }
            let is_client = |source| match source {
                Source::Client(_) => true,
                Source::Returned => busy_bytes > 0,
                Source::Peers => false,
            };
            let mut taken = self.queue.take(excess_bytes.min(parcel_bytes), is_client);
            if taken.is_empty() {
                // What no helper would take waits for a batch of our own.
                let most_bytes = limits.largest_handed_off_bytes();
                let Some(large) = self.queue.pop_within(most_bytes, is_client) else { return };
                taken.push(large);
            }
            for pending in &taken {
                self.in_flight.remove(&pending.id);
                self.allowance.handed_off(&limits, pending.counted_bytes());
            }
            self.hand_off.hand(step, helper, taken);
        }
    }

    /// Hands over a copy of a transfer that is in a batch of ours, so that nobody waits if the helper
    /// drops it (D17). Says whether there was one.
    fn send_trial(&mut self, step: &mut Step, helper: ValidatorIndex) -> bool {
        // A helper drops a transfer that is late.
        let in_time_from = step.clocks.ledger + step.limits.horizon;
        let is_fit = |it: &Pending| {
            !self.hand_off.contains(&it.id)
                && it.counted_bytes() <= step.limits.largest_handed_off_bytes()
                && in_time_from < it.id.deadline()
        };
        // Each costs a hash, and no more can be on trial than there are peers.
        let sealed = self.batches.iter().flat_map(Batch::transfers).take(step.limits.size);
        let copy = sealed.map(Verified::assume).map(Pending::new).find(is_fit);
        copy.map(|copy| self.hand_off.hand(step, helper, vec![copy])).is_some()
    }

    /// While we are congested: all that our clients have queued, unless it has been away once.
    fn bytes_to_shed(&self, step: &Step) -> u64 {
        let fresh_bytes = self.clients_bytes() - self.queue.bytes_of(Source::Returned);
        fresh_bytes * u64::from(self.is_shedding(step.now))
    }

    /// What our clients have queued beyond our allowance, or beyond what we can
    /// seal within a step. When everyone is as busy as we are, the latter has nowhere to go.
    fn excess_bytes(&self, step: &Step) -> u64 {
        let limits = &step.limits;
        let mut kept_bytes = self.allowance.payload_bytes(limits);
        if self.allowance.is_busier_than_others() {
            let soon = step.clocks.ledger + 2 * limits.batch_interval;
            let by_rate = limits.bytes_in(soon.since(self.rate.opens_at()));
            let standing_bytes = step_bytes(self.grants.window_bytes());
            let by_window = self.sealable_bytes(limits) + standing_bytes;
            kept_bytes = kept_bytes.min(by_rate).min(by_window).min(limits.soon_bytes() / 2);
            // Most of our clients' transfers take the extra hop anyway, and they need our cores.
            kept_bytes *= u64::from(self.hand_off.helped_bytes() <= self.allowance.own_bytes());
        }
        self.clients_bytes().saturating_sub(kept_bytes)
    }
}
