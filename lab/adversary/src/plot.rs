//! The switches of one adversary, and the count of what it has done.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidewater_protocol::{Epoch, SignerSet, ValidatorIndex};
use tidewater_scenario::FaultKind;
use tidewater_validator::Message;

const MOST_KEPT_MESSAGES: usize = 256;

/// Steers an adversary from outside, on any thread. Clones are the same plot.
#[derive(Clone, Debug, Default)]
pub struct Plot(Arc<Shared>);

/// One kind of thing that a tactic did, and how often.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deed {
    /// The tactic.
    pub kind: FaultKind,
    /// What it did.
    pub name: &'static str,
    /// How often.
    pub count: u64,
}

#[derive(Debug, Default)]
struct Shared {
    /// Rises with each change of orders, so that an adversary need not lock to see none.
    edition: AtomicU64,
    /// The newest edition that an adversary has read.
    edition_read: AtomicU64,
    orders: Mutex<Orders>,
    deeds: Mutex<BTreeMap<(FaultKind, &'static str), u64>>,
    /// The newest messages of each epoch. Only the plot outlasts an epoch.
    kept: Mutex<BTreeMap<Epoch, VecDeque<Message>>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Orders {
    /// A kind is listed once for each fault that asks for it.
    pub kinds: Vec<FaultKind>,
    /// By the lab's numbers, which are not the indices of a later epoch.
    pub colluders: SignerSet,
}

impl Plot {
    /// Starts lying in this way, together with `colluders` and those of earlier faults.
    ///
    /// # Panics
    /// If `kind` is not [malicious](FaultKind::is_malicious).
    pub fn engage(&self, kind: FaultKind, colluders: &[u16]) {
        assert!(kind.is_malicious(), "{kind} is an accident, and no adversary's doing");
        self.revise(|orders| {
            orders.kinds.push(kind);
            for &colluder in colluders {
                orders.colluders.insert(ValidatorIndex(colluder));
            }
        });
    }

    /// Undoes one [`Self::engage`].
    pub fn stand_down(&self, kind: FaultKind) {
        self.revise(|orders| {
            if let Some(place) = orders.kinds.iter().position(|&engaged| engaged == kind) {
                orders.kinds.remove(place);
            }
        });
    }

    /// Whether it now lies in this way.
    pub fn is_engaged(&self, kind: FaultKind) -> bool {
        self.edition() > 0 && self.0.orders.lock().kinds.contains(&kind)
    }

    /// Whether the adversary has read its present orders. It reads them with its next input.
    pub fn is_heeded(&self) -> bool {
        self.0.edition_read.load(Ordering::Acquire) == self.edition()
    }

    /// All that the adversary has done so far.
    pub fn deeds(&self) -> Vec<Deed> {
        let deeds = self.0.deeds.lock();
        deeds.iter().map(|(&(kind, name), &count)| Deed { kind, name, count }).collect()
    }

    pub(crate) fn count(&self, kind: FaultKind, name: &'static str) {
        *self.0.deeds.lock().entry((kind, name)).or_default() += 1;
    }

    pub(crate) fn keep(&self, epoch: Epoch, message: Message) {
        let mut kept = self.0.kept.lock();
        let kept = kept.entry(epoch).or_default();
        kept.truncate(MOST_KEPT_MESSAGES);
        kept.push_front(message);
    }

    pub(crate) fn kept_before(&self, epoch: Epoch) -> Vec<Message> {
        let kept = self.0.kept.lock();
        kept.range(..epoch).next_back().map_or(Vec::new(), |(_, it)| it.clone().into())
    }

    pub(crate) fn edition(&self) -> u64 {
        self.0.edition.load(Ordering::Acquire)
    }

    pub(crate) fn orders(&self) -> Orders {
        let edition = self.edition();
        let orders = self.0.orders.lock().clone();
        self.0.edition_read.fetch_max(edition, Ordering::Release);
        orders
    }

    fn revise(&self, change: impl FnOnce(&mut Orders)) {
        change(&mut self.0.orders.lock());
        self.0.edition.fetch_add(1, Ordering::Release);
    }
}
