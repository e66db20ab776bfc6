//! Our own batches, from sealing until they are executed or expire.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::{
    Batch, BatchDigest, BatchHeader, Bundle, SignerSet, TransferId, Uptime, ValidatorIndex,
};

use super::aim::Aim;
use crate::action::Step;
use crate::limits::Limits;
use crate::{Action, Message};

#[derive(Default)]
pub(crate) struct OwnBatches {
    batches: BTreeMap<BatchDigest, OwnBatch>,
    /// Those that are not committed, by when their wait began.
    waiting: BTreeSet<(Uptime, BatchDigest)>,
    /// How many of those have never been proposed.
    unordered_count: u32,
    /// The committed ones that links may still hold, by when they become stale.
    stale_at: BTreeMap<(Uptime, BatchDigest), BatchHeader>,
    may_push_again_at: BTreeMap<ValidatorIndex, Uptime>,
    pub aim: Aim,
}

pub(crate) struct OwnBatch {
    pub batch: Batch,
    pub ids: Vec<TransferId>,
    /// When it was sealed, or first proposed.
    waits_since: Uptime,
    is_proposed: bool,
    /// Each of these peers may claim one more copy.
    offered_to: SignerSet,
    /// The peers that it was not pushed to, because they had asked for that (D25).
    withheld_from: SignerSet,
}

/// A batch for the next bundle.
pub(crate) struct Unordered {
    pub header: BatchHeader,
    pub is_late: bool,
}

impl OwnBatches {
    pub fn len(&self) -> u64 {
        self.batches.len() as u64
    }

    pub fn unordered_count(&self) -> u32 {
        self.unordered_count
    }

    pub fn iter(&self) -> impl Iterator<Item = &Batch> {
        self.batches.values().map(|own| &own.batch)
    }

    pub fn insert(&mut self, sealed_at: Uptime, batch: Batch, ids: Vec<TransferId>) {
        let (digest, offered_to) = (batch.digest(), SignerSet::default());
        self.remove(&digest);
        self.waiting.insert((sealed_at, digest));
        self.unordered_count += 1;
        let (waits_since, withheld_from) = (sealed_at, SignerSet::default());
        let own =
            OwnBatch { batch, ids, waits_since, is_proposed: false, offered_to, withheld_from };
        self.batches.insert(digest, own);
    }

    /// Begins the wait for a batch's commit. Only its first proposal gains time, and says `true`.
    pub fn proposed(&mut self, step: &Step, digest: &BatchDigest) -> bool {
        let Some(own) = self.batches.get_mut(digest).filter(|own| !own.is_proposed) else {
            return false;
        };
        self.waiting.remove(&(own.waits_since, *digest));
        self.waiting.insert((step.now, *digest));
        self.aim.proposed(step.now.since(own.waits_since), step.limits.block_interval);
        (own.waits_since, own.is_proposed) = (step.now, true);
        self.unordered_count -= 1;
        true
    }

    pub fn committed(&mut self, digest: &BatchDigest) {
        if let Some(own) = self.batches.get_mut(digest) {
            self.waiting.remove(&(own.waits_since, *digest));
            self.unordered_count -= u32::from(!std::mem::replace(&mut own.is_proposed, true));
        }
    }

    /// Notes a batch that is committed, so that its pushes are stale once it is a horizon old (D23).
    pub fn withdraw_later(&mut self, step: &Step, header: &BatchHeader) {
        let digest = header.digest();
        if self.batches.contains_key(&digest) {
            let age = step.clocks.ledger.since(header.not_before);
            let stale_at = step.now + step.limits.horizon.saturating_sub(age);
            self.stale_at.insert((stale_at, digest), *header);
        }
    }

    pub fn withdraw_stale(&mut self, step: &mut Step) {
        let stale = self.stale_at.extract_if(..(step.now, BatchDigest::MIN), |_, _| true);
        step.out.extend(stale.map(|(_, header)| Action::Withdraw(header)));
    }

    pub fn remove(&mut self, digest: &BatchDigest) -> Option<OwnBatch> {
        self.committed(digest);
        self.batches.remove(digest)
    }

    /// Since when the oldest has waited for its proposal or its commit.
    pub fn waiting_since(&self) -> Option<Uptime> {
        self.waiting.first().map(|&(since, _)| since)
    }

    /// When the first batch is late (D9).
    pub fn late_at(&self, limits: &Limits) -> Uptime {
        self.waiting_since().map_or(Uptime::NEVER, |since| since + limits.late_after())
    }

    /// The oldest that need a block, as many as a bundle holds. One that is about to expire would
    /// cost a bundle the signatures of those who lack it.
    pub fn for_bundle(&self, step: &Step) -> Vec<Unordered> {
        let late_after = step.limits.late_after();
        let needy = self.waiting.iter().filter_map(|(since, digest)| {
            let (own, is_late) = (&self.batches[digest], *since + late_after <= step.now);
            let header = *own.batch.header();
            let is_in_time = step.clocks.ledger + late_after <= header.expiry;
            (is_in_time && (is_late || !own.is_proposed)).then_some(Unordered { header, is_late })
        });
        let mut needy: Vec<_> = needy.collect();
        needy.sort_by_key(|it| it.header.not_before);
        needy.truncate(step.limits.bundle_batches);
        needy
    }

    /// Lets each of these peers claim one more copy of a bundle's batches.
    pub fn offer(&mut self, bundle: &Bundle, peers: &[ValidatorIndex]) {
        for header in &bundle.batches {
            if let Some(own) = self.batches.get_mut(&header.digest()) {
                own.offered_to.extend(peers.iter().copied());
            }
        }
    }

    /// Pushes the oldest unordered batches again, which a peer's broken link may have lost (D10). A peer
    /// that connects again and again gets that once in a step.
    pub fn push_again(&mut self, step: &mut Step, peer: ValidatorIndex) {
        let waiting = self.waiting.iter().map(|(_, digest)| &self.batches[digest]);
        let unordered = waiting.filter(|own| !own.is_proposed).take(step.limits.bundle_batches);
        let may_at = self.may_push_again_at.entry(peer).or_default();
        if *may_at <= step.now {
            for own in unordered {
                *may_at = step.now + step.limits.step();
                step.send(peer, Message::Push(own.batch.clone()));
            }
        }
    }

    pub fn withheld(&mut self, digest: &BatchDigest, peers: &SignerSet) {
        if let Some(own) = self.batches.get_mut(digest) {
            own.withheld_from.clone_from(peers);
        }
    }

    /// Pushes the unordered batches that a peer was spared, oldest first (D25).
    pub fn push_withheld(&mut self, step: &mut Step, peer: ValidatorIndex) {
        for (_, digest) in &self.waiting {
            let own = self.batches.get_mut(digest).expect("what waits is ours");
            if !own.is_proposed && own.withheld_from.remove(peer) {
                step.send(peer, Message::Push(own.batch.clone()));
            }
        }
    }

    /// Pushes again what a peer lacks: once for each offer, however often it asks (D10).
    pub fn resend(&mut self, step: &mut Step, peer: ValidatorIndex, digests: &[BatchDigest]) {
        for digest in digests.iter().take(Bundle::MAX_BATCHES) {
            if let Some(own) = self.batches.get_mut(digest)
                && own.offered_to.remove(peer)
            {
                step.send(peer, Message::Push(own.batch.clone()));
            }
        }
    }
}
