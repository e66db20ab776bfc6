//! Our own batches, from sealing until they are executed or expire (D10).

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Batch, BatchDigest, SignerSet, TransferId, Uptime, ValidatorIndex};

use super::quorum_delay::QuorumDelay;
use crate::Message;
use crate::action::Step;
use crate::collector::Collector;
use crate::limits::Limits;
use crate::presence::Presence;

/// How long a batch may lack its certificate before it is offered again (D10). That is longer than
/// the slowest round trip and a sync, so that offers are rare.
const OFFER_INTERVAL: Duration = Duration::from_millis(750);
/// A batch is not overdue until it has queued this many times as long as the one before.
const SLOWER_THAN_THE_LAST: u32 = 4;
const LONGEST_OFFER_INTERVAL: Duration = Duration::from_secs(3);
/// When validators crash, every author may have to wait this long to replace its checkers (D8).
/// The rest of P6's ten seconds is for the longest batch interval and block interval.
const LONGEST_SCALED_OFFER_INTERVAL: Duration = Duration::from_secs(5);

/// With room on the uplink, the first share comes within this time and the shortest round trip.
const FIRST_SHARE_WITHIN: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct OwnBatches {
    /// How much longer than a round trip to a quorum the last one took to be certified.
    pub queueing_delay: Duration,
    batches: BTreeMap<BatchDigest, OwnBatch>,
    /// Those without a certificate, oldest first.
    uncertified: BTreeMap<Uptime, BatchDigest>,
    certified_bytes: u64,
    offered_at: Uptime,
    /// Those sealed by this time have been found overdue.
    overdue_until: Uptime,
    /// When the oldest one that waits for slow checkers will have waited long enough.
    patient_until: Option<Uptime>,
    /// The sealing date of the newest one that any peer has signed.
    signed_until: Uptime,
    quorum_delay: QuorumDelay,
}

pub(crate) struct OwnBatch {
    pub batch: Batch,
    pub ids: Vec<TransferId>,
    sealed_at: Uptime,
    /// Whether all of it was handed to us, so that others watch it until it is executed (D17).
    has_only_parcels: bool,
    /// Each of these peers may claim one more copy.
    offered_to: SignerSet,
    is_certified: bool,
}

impl OwnBatches {
    pub fn len(&self) -> u64 {
        self.batches.len() as u64
    }

    pub fn iter(&self) -> impl Iterator<Item = &Batch> {
        self.batches.values().map(|own| &own.batch)
    }

    pub fn insert(
        &mut self,
        mut sealed_at: Uptime,
        batch: Batch,
        ids: Vec<TransferId>,
        has_only_parcels: bool,
    ) {
        while self.uncertified.contains_key(&sealed_at) {
            sealed_at = sealed_at + Duration::from_micros(1);
        }
        self.uncertified.insert(sealed_at, batch.digest());
        let offered_to = SignerSet::default();
        let own =
            OwnBatch { batch, ids, sealed_at, has_only_parcels, offered_to, is_certified: false };
        self.batches.insert(own.batch.digest(), own);
    }

    pub fn is_uncertified(&self, digest: &BatchDigest) -> bool {
        self.batches.get(digest).is_some_and(|own| !own.is_certified)
    }

    pub fn has_only_parcels(&self, digest: &BatchDigest) -> bool {
        self.batches.get(digest).is_some_and(|own| own.has_only_parcels)
    }

    pub fn signed_by_peer(&mut self, digest: &BatchDigest) {
        if let Some(own) = self.batches.get(digest) {
            self.signed_until = self.signed_until.max(own.sealed_at);
        }
    }

    /// Notes that a batch has a quorum of shares, or a certificate.
    pub fn signed_by_quorum(&mut self, now: Uptime, digest: &BatchDigest) {
        if let Some(own) = self.batches.get(digest) {
            self.quorum_delay.note(now, own.sealed_at);
        }
    }

    /// How much longer than a round trip our batches have lately waited for a quorum, or still do.
    pub fn wait_for_quorum(&self, step: &Step) -> Duration {
        let from = self.quorum_delay.answered_until + Duration::from_micros(1);
        let oldest = self.uncertified.range(from..).next();
        let waited = oldest.map_or(Duration::ZERO, |(&sealed_at, _)| step.now.since(sealed_at));
        let lately = self.quorum_delay.longest_for(step.now - waited);
        waited.max(lately).saturating_sub(step.limits.quorum_round_trip)
    }

    /// Whether our batches wait to be sent. A slow quorum would not delay the first share (D21).
    pub fn is_uplink_full(&self, step: &Step, presence: &Presence) -> bool {
        let mut unsigned = self.uncertified.range(self.signed_until + Duration::from_micros(1)..);
        let due_after = step.limits.scaled(FIRST_SHARE_WITHIN) + presence.shortest_round_trip();
        unsigned.next().is_some_and(|(&sealed_at, _)| sealed_at + due_after < step.now)
    }

    pub fn certified(&mut self, digest: &BatchDigest) {
        if let Some(own) = self.batches.get_mut(digest)
            && !std::mem::replace(&mut own.is_certified, true)
        {
            self.uncertified.remove(&own.sealed_at);
            self.certified_bytes += u64::from(own.batch.header().size_bytes);
        }
    }

    pub fn certified_bytes(&self) -> u64 {
        self.certified_bytes
    }

    pub fn remove(&mut self, digest: &BatchDigest) -> Option<OwnBatch> {
        self.certified(digest);
        let own = self.batches.remove(digest)?;
        self.certified_bytes -= u64::from(own.batch.header().size_bytes);
        Some(own)
    }

    /// Checkers that are only slow must not be taken to be gone: their batches would be sent and
    /// checked again, which slows them further. One outage may not lengthen the wait by much.
    fn offer_interval(&self, limits: &Limits) -> Duration {
        let least = limits.scaled(OFFER_INTERVAL).min(LONGEST_SCALED_OFFER_INTERVAL);
        (SLOWER_THAN_THE_LAST * self.queueing_delay).min(LONGEST_OFFER_INTERVAL).max(least)
    }

    /// A checker that has signed anything of ours since this time is slow, and not gone (D8).
    pub fn working_since(&self, step: &Step) -> Uptime {
        step.now - self.offer_interval(&step.limits) / 2
    }

    /// Waits longer for a batch whose checkers are slow, and says whether it may. Liars can sign all
    /// but one batch, so there is a limit.
    pub fn wait_longer(&mut self, step: &Step, digest: &BatchDigest) -> bool {
        let sealed_at = self.batches[digest].sealed_at;
        let longest = (3 * self.offer_interval(&step.limits)).min(LONGEST_SCALED_OFFER_INTERVAL);
        let may_wait = step.now < sealed_at + longest;
        if may_wait {
            self.patient_until.get_or_insert(sealed_at + longest);
        }
        may_wait
    }

    pub fn next_wake(&self, limits: &Limits) -> Uptime {
        let interval = self.offer_interval(limits);
        let oldest = self.uncertified.first_key_value();
        let due_at = oldest.map(|(&sealed_at, _)| sealed_at.max(self.offered_at) + interval);
        due_at.into_iter().chain(self.patient_until).min().unwrap_or(Uptime::NEVER)
    }

    /// The batches that should have been certified by now, if it is time to look.
    pub fn overdue(&mut self, step: &Step) -> Option<Vec<BatchDigest>> {
        if step.now < self.next_wake(&step.limits) {
            return None;
        }
        (self.offered_at, self.patient_until) = (step.now, None);
        self.overdue_until = step.now - self.offer_interval(&step.limits);
        Some(self.uncertified.range(..=self.overdue_until).map(|(_, &digest)| digest).collect())
    }

    /// What may still be on its way to a quorum. An overdue batch may never get its certificate,
    /// and must not hold up the others permanently.
    pub fn uncertified_bytes(&self) -> u64 {
        let recent = self.uncertified.range(self.overdue_until + Duration::from_micros(1)..);
        recent.map(|(_, it)| u64::from(self.batches[it].batch.header().size_bytes)).sum()
    }

    /// The size of those that were sealed before `time` and still have no certificate.
    pub fn uncertified_bytes_before(&self, time: Uptime) -> u64 {
        let late = self.uncertified.range(..time);
        late.map(|(_, it)| u64::from(self.batches[it].batch.header().size_bytes)).sum()
    }

    pub fn uncertified(&self) -> Vec<BatchDigest> {
        self.uncertified.values().copied().collect()
    }

    /// Offers each of `peers` those of these batches that lack its share.
    pub fn offer(
        &mut self,
        step: &mut Step,
        collector: &Collector,
        peers: impl Iterator<Item = ValidatorIndex>,
        digests: &[BatchDigest],
    ) {
        let mut offers: Vec<_> = peers.map(|peer| (peer, Vec::new())).collect();
        for digest in digests {
            let own = self.batches.get_mut(digest).expect("an uncertified batch is one of ours");
            if own.batch.header().expiry < step.clocks.ledger {
                continue;
            }
            let heard = collector.heard_from(digest);
            for (peer, headers) in offers.iter_mut().filter(|(peer, _)| !heard.contains(*peer)) {
                own.offered_to.insert(*peer);
                headers.push(*own.batch.header());
            }
        }
        for (peer, headers) in offers.into_iter().filter(|(_, headers)| !headers.is_empty()) {
            step.send(peer, Message::Offer(headers));
        }
    }

    /// Pushes again what a peer has room for: once for each offer, however often it asks.
    pub fn on_credit(&mut self, step: &mut Step, peer: ValidatorIndex, digests: &[BatchDigest]) {
        for digest in digests {
            if let Some(own) = self.batches.get_mut(digest)
                && own.offered_to.remove(peer)
            {
                step.send(peer, Message::Push(own.batch.clone()));
            }
        }
    }
}
