//! When the queues are emptied, and into what: our own batch or a parcel (D3, D4, D16, D21).

use std::time::Duration;

use tidewater_protocol::{Batch, Committee, Now, Timestamp, Uptime, ValidatorIndex, Verified};

use super::Author;
use crate::action::Step;
use crate::limits::Limits;
use crate::presence::Presence;
use crate::queue::Pending;

/// What is handed off (D16) goes in parcels of this part of a batch.
pub(super) const PARCELS_PER_BATCH: u64 = 16;

/// A slow quorum may stretch a small committee's interval to this, less the round trip (D3). Over
/// long distances a delay may come from a full uplink, which larger batches only make worse.
const LONGEST_NEAR_INTERVAL: Duration = Duration::from_millis(100);

/// A helper drops a transfer that is late, so the one for a trial (D17) must have this much time left.
const TIME_FOR_A_TRIAL: Duration = Duration::from_secs(3);
/// It is sought among this many, since each costs a hash.
const MOST_LOOKED_AT: usize = 128;

impl Author {
    pub fn next_wake(&self, now: Now, limits: &Limits) -> Uptime {
        now.uptime_at(self.seal_at(limits)).min(self.hand_off.next_wake())
    }

    /// When the next batch is due.
    fn seal_at(&self, limits: &Limits) -> Timestamp {
        let is_empty = self.local.is_empty() && self.handed_in.is_empty();
        if is_empty || self.room_bytes(limits) == 0 || self.is_congested(limits) {
            return Timestamp::NEVER;
        }
        let size_bytes = self.queued_bytes().min(self.batch_bytes(limits));
        // We may have sealed a batch just before a restart, and know nothing of it.
        let spaced_at = self.sealed_at.max(self.started_at) + limits.spacing_for(size_bytes);
        // Two batches of ours never have the same date, and so never the same digest.
        let earliest =
            self.rate.opens_at().max(spaced_at).max(self.sealed_at + Duration::from_micros(1));
        if size_bytes == limits.max_batch_bytes {
            return earliest.max(self.sealed_at + limits.spacing_for_blocks);
        }
        earliest.max(self.sealed_at + self.interval(limits).max(self.interval_for_quorum(limits)))
    }

    /// Hands off what is more than our share, and seals a batch if one is due.
    pub fn drain(
        &mut self,
        step: &mut Step,
        committee: &Committee,
        presence: &mut Presence,
    ) -> Option<Batch> {
        let limits = step.limits;
        self.window.forget_before(step.now - limits.target_delay());
        self.hand_off.window.forget_before(step.now - limits.target_delay());
        self.stall.review(step.now, &limits);
        let overdue = self.hand_off.take_overdue(step);
        self.retry(step.clocks, overdue);
        self.allowance.pass_time(step.now, &limits);
        let is_due = self.seal_at(&limits) <= step.clocks.ledger;
        self.hand_off_excess(step, presence, is_due);
        // What a hand-off leaves may be due sooner, and what was taken may all have been too late.
        let mut batch = if is_due { self.seal(step, committee, presence) } else { None };
        while batch.is_none() && self.seal_at(&limits) <= step.clocks.ledger {
            batch = self.seal(step, committee, presence);
        }
        let batch = batch?;
        self.rate.spend(step.clocks.ledger, &limits, batch.header());
        self.spare.spend(step.now, batch.header());
        self.allowance.saw_batch(&limits, batch.header(), presence.live_validators(step.now));
        Some(batch)
    }

    /// What more we may have in flight. We keep to half of the window that
    /// genesis gives us, because a peer may commit later than we do. Batches that we have
    /// given up may use the other half, and no more: they stay on every disk until they expire.
    pub(super) fn room_bytes(&self, limits: &Limits) -> u64 {
        if self.batches.len() >= limits.window_batches.div_ceil(2)
            || self.held.batches >= limits.window_batches
            || self.held.bytes + limits.max_batch_bytes > limits.window_bytes
        {
            return 0;
        }
        let initial_bytes = limits.initial_window_bytes();
        let excused_bytes = if self.stall.is_on() { self.batches.certified_bytes() } else { 0 };
        let size_bytes = self.window.size_bytes(initial_bytes) + excused_bytes;
        let most_bytes = limits.config.in_flight_bytes.min(limits.window_bytes / 2);
        size_bytes.min(most_bytes).saturating_sub(self.window.in_flight_bytes())
    }

    /// Whether another batch would only queue, in the network or for peers' checks.
    fn is_congested(&self, limits: &Limits) -> bool {
        self.batches.uncertified_bytes() >= limits.max_uncertified_bytes()
    }

    /// The batch interval, doubling as the last half of our count is used up, so
    /// that slow commits make batches larger before they make clients wait.
    fn interval(&self, limits: &Limits) -> Duration {
        let eighths_used = 16 * self.batches.len() / limits.window_batches;
        limits.batch_interval * (1 << eighths_used.saturating_sub(3).min(4))
    }

    /// A quorum that is short of CPU needs fewer batches, and its delay shows that (D3).
    fn interval_for_quorum(&self, limits: &Limits) -> Duration {
        let when_near = LONGEST_NEAR_INTERVAL.saturating_sub(limits.quorum_round_trip);
        self.batches.queueing_delay.min(when_near.max(2 * limits.batch_interval))
    }

    /// However long we wait for the quorum, a batch has room for the rate cap.
    fn batch_bytes(&self, limits: &Limits) -> u64 {
        limits.batch_bytes(self.interval(limits).max(self.interval_for_quorum(limits) / 2))
    }

    fn seal(&mut self, step: &Step, committee: &Committee, presence: &Presence) -> Option<Batch> {
        let limits = &step.limits;
        let batch_bytes = self.batch_bytes(limits).min(self.room_bytes(limits));
        let local_bytes = self.local.bytes();
        // Each queue is guaranteed half of the batch, and may have what the other leaves.
        let (mut room_bytes, mut taken) = (batch_bytes / 2, Vec::new());
        self.local.take(&mut room_bytes, &mut taken);
        room_bytes += batch_bytes - batch_bytes / 2;
        // A client's transfer that is over half of a batch takes turns with the parcels.
        if taken.is_empty()
            && self.were_clients_passed_over
            && let Some(large) = self.local.pop()
        {
            room_bytes = room_bytes.saturating_sub(large.counted_bytes());
            taken.push(large);
        }
        self.handed_in.take(&mut room_bytes, &mut taken);
        self.local.take(&mut room_bytes, &mut taken);
        if taken.is_empty() {
            taken.extend(self.handed_in.pop().or_else(|| self.local.pop()));
        }
        self.were_clients_passed_over = local_bytes > 0 && self.local.bytes() == local_bytes;
        for late in taken.extract_if(.., |pending| pending.id.deadline() < step.clocks.ledger) {
            self.in_flight.remove(&late.id);
        }
        if taken.is_empty() {
            return None;
        }
        let expiry = step.clocks.ledger + step.limits.batch_lifetime;
        let transfers = taken.iter().map(|pending| &*pending.transfer);
        let batch = Batch::seal(step.limits.me, step.clocks.ledger, expiry, transfers)
            .in_epoch(step.limits.epoch)
            .excusing(self.checkers.choose(step, committee, presence));
        let has_only_parcels = self.local.bytes() == local_bytes;
        self.adopt(
            step.clocks,
            batch.clone(),
            taken.iter().map(|it| it.id).collect(),
            has_only_parcels,
        );
        Some(batch)
    }

    /// Sends whole parcels at any time, and a last small one when a batch is due.
    fn hand_off_excess(&mut self, step: &mut Step, presence: &Presence, is_due: bool) {
        let limits = step.limits;
        let parcel_bytes = (limits.batch_bytes(limits.batch_interval) / PARCELS_PER_BATCH).max(1);
        let least_bytes = if is_due { 1 } else { parcel_bytes };
        let mut may_try = true;
        while self.local.bytes() >= least_bytes && self.hand_off.has_room(&limits) {
            let Some((helper, excess_bytes)) =
                self.next_parcel(step, presence, least_bytes, may_try)
            else {
                return;
            };
            let Some(excess_bytes) = excess_bytes else {
                may_try = self.send_trial(step, helper);
                continue;
            };
            let (mut room_bytes, mut taken) = (excess_bytes.min(parcel_bytes), Vec::new());
            self.local.take(&mut room_bytes, &mut taken);
            if taken.is_empty() {
                // What no helper would take waits for a batch of our own.
                let most_bytes = limits.largest_handed_off_bytes();
                let Some(large) = self.local.pop_within(most_bytes) else { return };
                taken.push(large);
            }
            self.send_parcel(step, helper, taken);
        }
    }

    /// Who gets the next parcel, and the most that it may hold, unless it is to be a trial.
    fn next_parcel(
        &self,
        step: &Step,
        presence: &Presence,
        least_bytes: u64,
        may_try: bool,
    ) -> Option<(ValidatorIndex, Option<u64>)> {
        let has_delivered = |peer| self.hand_off.has_delivered(peer);
        if self.batches.is_uplink_full(step, presence) {
            // A peer that is catching up has no clients, and so has room on its uplink (D21).
            let is_trusted = self.hand_off.trusted(step.now);
            let is_idle = |peer| presence.is_catching_up(step.now, peer) && is_trusted(peer);
            let is_wanted = |peer| is_idle(peer) && (may_try || has_delivered(peer));
            if let Some(helper) = self.hand_off.next_helper(step, presence, is_wanted) {
                return Some((helper, has_delivered(helper).then(|| self.local.bytes())));
            }
        }
        let excess_bytes = self.excess_bytes(step);
        if excess_bytes < least_bytes {
            return None;
        }
        let is_believed = |peer| has_delivered(peer) || !self.hand_off.has_lost_any();
        let helper = self.hand_off.next_helper(step, presence, |it| may_try || is_believed(it))?;
        Some((helper, is_believed(helper).then_some(excess_bytes)))
    }

    /// Hands over a copy of a transfer that is in a batch of ours, so that nobody waits if the helper
    /// drops it (D17). Says whether there was one.
    fn send_trial(&mut self, step: &mut Step, helper: ValidatorIndex) -> bool {
        let is_fit = |it: &Pending| {
            !self.hand_off.contains(&it.id)
                && it.counted_bytes() <= step.limits.largest_handed_off_bytes()
                && step.clocks.ledger + TIME_FOR_A_TRIAL < it.id.deadline()
        };
        let sealed = self.batches.iter().flat_map(Batch::transfers).take(MOST_LOOKED_AT);
        let copy = sealed.map(Verified::assume).map(Pending::new).find(is_fit);
        copy.map(|copy| self.hand_off.hand(step, helper, vec![copy])).is_some()
    }

    fn send_parcel(&mut self, step: &mut Step, helper: ValidatorIndex, taken: Vec<Pending>) {
        for pending in &taken {
            self.in_flight.remove(&pending.id);
            self.allowance.handed_off(&step.limits, pending.counted_bytes());
        }
        self.hand_off.hand(step, helper, taken);
    }

    /// What our clients have queued beyond our allowance, or beyond what we can
    /// seal soon. When everyone is as busy as we are, the latter has nowhere to go.
    fn excess_bytes(&self, step: &Step) -> u64 {
        let limits = &step.limits;
        let mut kept_bytes = self.allowance.payload_bytes(limits);
        if self.allowance.is_busier_than_others() {
            let soon = step.clocks.ledger + 2 * limits.batch_interval;
            let by_rate = limits.bytes_in(soon.since(self.rate.opens_at()));
            kept_bytes =
                kept_bytes.min(by_rate).min(self.room_bytes(limits)).min(limits.spare_bytes());
        }
        self.local.bytes().saturating_sub(kept_bytes)
    }
}
