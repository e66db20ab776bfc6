//! Every batch that this validator has a duty towards, and how far each has come.
//!
//! A batch is known here from when it is first heard of until it has expired
//! and is either released or executed. Executed batches are remembered until
//! they expire, so that a late copy cannot pass for a new batch and later be
//! released from under the log (D11).

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use tidewater_protocol::{Batch, BatchDigest, BatchHeader, Epoch, Timestamp, ValidatorIndex};

use crate::queue::counted_batch_bytes;

/// Where a batch's payload is.
#[derive(Debug)]
pub(crate) enum Payload {
    Absent,
    /// Pushed to us, and waiting for its check or in the middle of it. The job holds it only
    /// weakly, so a check that is no longer needed when its turn comes costs nothing.
    Unchecked(Arc<Batch>),
    /// On its way to the disk, and kept in case the write fails.
    Storing(Batch),
    Stored,
}

/// How far ordering has taken a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    Unordered,
    /// A block has been seen that proves it certified.
    Proposed,
    Committed,
    Executed,
}

/// What we know of a stored batch's client signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Signatures {
    Unchecked,
    Good,
    /// One is forged, or the batch could not be read back.
    Doubted,
}

#[derive(Debug)]
pub(crate) struct Holding {
    pub header: BatchHeader,
    pub payload: Payload,
    /// What a check found that a bundle asked for.
    found: Signatures,
    /// The timestamp of the block that committed it, if we have seen that since our start.
    pub committed_at: Timestamp,
    stage: Stage,
    /// Whether it takes room in its author's window.
    is_counted: bool,
}

impl Holding {
    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// Only a batch that is ours, checked or certified is ever stored, so after a restart the
    /// header alone says whether we have checked it (D7).
    pub fn signatures(&self, me: ValidatorIndex) -> Signatures {
        let is_known = !self.header.excused.contains(me)
            || self.header.author == me
            || self.stage >= Stage::Proposed;
        if is_known { Signatures::Good } else { self.found }
    }

    pub fn note_signatures(&mut self, are_good: bool) {
        self.found = if are_good { Signatures::Good } else { Signatures::Doubted };
    }

    /// A batch that a reader has missed counts as executed, although its block may only be set aside.
    pub fn await_execution(&mut self) {
        self.stage = self.stage.min(Stage::Committed);
    }

    pub fn is_stored(&self) -> bool {
        matches!(self.payload, Payload::Stored)
    }
}

/// How much of its window an author has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Its uncommitted batches.
    pub batches: u64,
    /// Their payload.
    pub bytes: u64,
}

impl Usage {
    pub(crate) fn add(&mut self, header: &BatchHeader) {
        self.batches += 1;
        self.bytes += u64::from(header.size_bytes);
    }

    fn subtract(&mut self, header: &BatchHeader) {
        self.batches -= 1;
        self.bytes -= u64::from(header.size_bytes);
    }
}

pub(crate) struct Holdings {
    /// Its order must never show.
    batches: HashMap<BatchDigest, Holding>,
    by_expiry: BTreeSet<(Timestamp, BatchDigest)>,
    usage: BTreeMap<(Epoch, ValidatorIndex), Usage>,
    /// What each author's batches count as that are not committed yet.
    counted_bytes: BTreeMap<(Epoch, ValidatorIndex), u64>,
    epoch: Epoch,
    /// The timestamp of the last committed block.
    committed_at: Timestamp,
}

impl Holdings {
    pub fn new(epoch: Epoch, committed_at: Timestamp) -> Self {
        let (batches, by_expiry, usage, counted_bytes) = Default::default();
        Self { batches, by_expiry, usage, counted_bytes, epoch, committed_at }
    }

    pub fn len(&self) -> usize {
        self.batches.len()
    }

    pub fn get(&self, digest: &BatchDigest) -> Option<&Holding> {
        self.batches.get(digest)
    }

    pub fn get_mut(&mut self, digest: &BatchDigest) -> Option<&mut Holding> {
        self.batches.get_mut(digest)
    }

    pub fn usage(&self, author: ValidatorIndex) -> Usage {
        self.usage.get(&(self.epoch, author)).copied().unwrap_or_default()
    }

    pub fn counted_bytes(&self, author: ValidatorIndex) -> u64 {
        self.counted_bytes.get(&(self.epoch, author)).copied().unwrap_or_default()
    }

    pub fn stored_and_unexecuted(&self) -> Vec<BatchHeader> {
        let held = self.batches.values().filter(|it| it.is_stored() && it.stage < Stage::Executed);
        let mut headers: Vec<_> = held.map(|holding| holding.header).collect();
        headers.sort_by_cached_key(BatchHeader::digest);
        headers
    }

    /// Whether no block can name the batch any more.
    pub fn has_expired(&self, header: &BatchHeader) -> bool {
        header.expiry < self.committed_at
    }

    /// Whether we know of a batch that no block up to `time` has committed.
    pub fn was_uncommitted_at(&self, digest: &BatchDigest, time: Timestamp) -> bool {
        self.get(digest)
            .is_some_and(|held| held.stage < Stage::Committed || time < held.committed_at)
    }

    /// Notes that a batch, perhaps a new one, has come at least as far as `stage`.
    pub fn raise(
        &mut self,
        digest: BatchDigest,
        header: &BatchHeader,
        stage: Stage,
    ) -> &mut Holding {
        let usage = self.usage.entry((header.epoch, header.author)).or_default();
        let counted_bytes = self.counted_bytes.entry((header.epoch, header.author)).or_default();
        let holding = self.batches.entry(digest).or_insert_with(|| {
            self.by_expiry.insert((header.expiry, digest));
            usage.add(header);
            *counted_bytes += counted_batch_bytes(header);
            let (payload, found) = (Payload::Absent, Signatures::Unchecked);
            let (committed_at, stage) = (Timestamp(0), Stage::Unordered);
            Holding { header: *header, payload, found, committed_at, stage, is_counted: true }
        });
        if stage >= Stage::Committed && std::mem::take(&mut holding.is_counted) {
            usage.subtract(header);
        }
        if stage >= Stage::Committed && holding.stage < Stage::Committed {
            *counted_bytes -= counted_batch_bytes(header);
        }
        holding.stage = holding.stage.max(stage);
        holding
    }

    /// Keeps a batch, but gives its room in the window back.
    pub fn stop_counting(&mut self, header: &BatchHeader) {
        let holding = self.batches.get_mut(&header.digest());
        if holding.is_some_and(|holding| std::mem::take(&mut holding.is_counted)) {
            self.usage.entry((header.epoch, header.author)).or_default().subtract(header);
        }
    }

    /// Drops a batch, as if it had never been heard of.
    pub fn remove(&mut self, digest: &BatchDigest) -> Option<Holding> {
        let holding = self.batches.remove(digest)?;
        self.by_expiry.remove(&(holding.header.expiry, *digest));
        let (header, author) = (&holding.header, (holding.header.epoch, holding.header.author));
        if holding.is_counted {
            self.usage.entry(author).or_default().subtract(header);
        }
        if holding.stage < Stage::Committed {
            *self.counted_bytes.entry(author).or_default() -= counted_batch_bytes(header);
        }
        Some(holding)
    }

    /// Drops a batch if it is stored, executed and too old to be pushed again.
    pub fn retire(&mut self, digest: &BatchDigest) {
        let is_finished = |holding: &Holding| {
            holding.stage == Stage::Executed
                && holding.is_stored()
                && self.has_expired(&holding.header)
        };
        if self.get(digest).is_some_and(is_finished) {
            self.remove(digest);
        }
    }

    /// Moves time on to that of a committed block whose batches have been
    /// raised, and returns the batches that will now never be committed.
    pub fn expire(&mut self, committed_at: Timestamp) -> Vec<(BatchDigest, Holding)> {
        self.committed_at = self.committed_at.max(committed_at);
        let passed = ..(self.committed_at, BatchDigest::MIN);
        let passed: Vec<_> = self.by_expiry.extract_if(passed, |_| true).collect();
        let mut expired = Vec::new();
        for (expiry, digest) in passed {
            let holding = &self.batches[&digest];
            if holding.stage >= Stage::Committed {
                self.retire(&digest);
            } else if matches!(holding.payload, Payload::Storing(_)) {
                // It can be released only once it has been written.
                self.by_expiry.insert((expiry, digest));
            } else {
                expired.extend(self.remove(&digest).map(|holding| (digest, holding)));
            }
        }
        expired
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn d11_an_executed_batch_is_remembered_until_it_has_expired_and_is_never_released() {
        let network = TestNetwork::new(4);
        let header = *network.batch(0, START, &[network.transfer(0, 1, 1)]).header();
        let (digest, mut holdings) = (header.digest(), Holdings::new(header.epoch, START));
        holdings.raise(digest, &header, Stage::Executed).payload = Payload::Stored;
        for (late_by, is_known) in [(0, true), (1, false)] {
            assert!(holdings.expire(header.expiry + Duration::from_micros(late_by)).is_empty());
            holdings.retire(&digest);
            assert_eq!(holdings.get(&digest).is_some(), is_known);
        }
    }
}
