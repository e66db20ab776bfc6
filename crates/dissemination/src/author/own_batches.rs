//! Our own batches, from sealing until they are executed or expire (D10).

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Batch, BatchDigest, SignerSet, TransferId, Uptime, ValidatorIndex};

use crate::Message;
use crate::action::Step;
use crate::collector::Collector;
use crate::limits::Limits;

/// How long a batch may lack its certificate before it is offered again (D10). That is longer than
/// the slowest round trip and a sync, so that offers are rare.
const OFFER_INTERVAL: Duration = Duration::from_millis(750);
/// A batch is not overdue until it has queued this many times as long as the one before.
const SLOWER_THAN_THE_LAST: u32 = 4;
const LONGEST_OFFER_INTERVAL: Duration = Duration::from_secs(3);
/// When validators crash, every author may have to wait this long to replace its checkers (D8).
/// The rest of P6's ten seconds is for the longest batch interval and block interval.
const LONGEST_SCALED_OFFER_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct OwnBatches {
    /// How much longer than a round trip to a quorum the last one took to be certified.
    pub queueing_delay: Duration,
    batches: BTreeMap<BatchDigest, OwnBatch>,
    /// Those without a certificate, oldest first.
    uncertified: BTreeMap<Uptime, BatchDigest>,
    offered_at: Uptime,
    /// When the oldest one that waits for slow checkers will have waited long enough.
    patient_until: Option<Uptime>,
}

pub(crate) struct OwnBatch {
    pub batch: Batch,
    pub ids: Vec<TransferId>,
    sealed_at: Uptime,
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

    pub fn insert(&mut self, mut sealed_at: Uptime, batch: Batch, ids: Vec<TransferId>) {
        while self.uncertified.contains_key(&sealed_at) {
            sealed_at = sealed_at + Duration::from_micros(1);
        }
        self.uncertified.insert(sealed_at, batch.digest());
        let offered_to = SignerSet::default();
        let own = OwnBatch { batch, ids, sealed_at, offered_to, is_certified: false };
        self.batches.insert(own.batch.digest(), own);
    }

    pub fn is_uncertified(&self, digest: &BatchDigest) -> bool {
        self.batches.get(digest).is_some_and(|own| !own.is_certified)
    }

    pub fn certified(&mut self, digest: &BatchDigest) {
        if let Some(own) = self.batches.get_mut(digest)
            && !std::mem::replace(&mut own.is_certified, true)
        {
            self.uncertified.remove(&own.sealed_at);
        }
    }

    pub fn remove(&mut self, digest: &BatchDigest) -> Option<OwnBatch> {
        self.certified(digest);
        self.batches.remove(digest)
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
        let overdue_until = step.now - self.offer_interval(&step.limits);
        Some(self.uncertified.range(..=overdue_until).map(|(_, &digest)| digest).collect())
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
