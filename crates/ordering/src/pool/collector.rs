//! The leader's side of statements: each signer's newest, and the headers that they may certify.

use std::collections::{BTreeMap, VecDeque};

use tidewater_protocol::{
    BatchHeader, Digest, Row, Sheet, Statements, StorageStatement, Timestamp, Uptime,
    ValidatorIndex,
};

use super::packing::{self, Wanted};
use crate::blocks::{BatchKey, Chain};
use crate::job::{Digested, Task};
use crate::outbox::Outbox;
use crate::view::View;

/// What is known of one author's batches. All of it fits one sheet.
#[derive(Debug, Default)]
struct Known {
    /// The oldest that are not committed.
    headers: BTreeMap<BatchKey, BatchHeader>,
    /// The last to be ordered, which a signer that is a little behind still names.
    settled: VecDeque<Digest>,
}

impl Known {
    fn retire(&mut self, is_over: impl Fn(&BatchKey) -> bool) {
        for (batch, _) in self.headers.extract_if(.., |batch, _| is_over(batch)) {
            self.settled.truncate(Row::MAX_BATCHES - 1);
            self.settled.push_front(batch.hash());
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Collector {
    authors: BTreeMap<ValidatorIndex, Known>,
    unchecked: BTreeMap<ValidatorIndex, StorageStatement>,
    is_checking: bool,
    checked: BTreeMap<ValidatorIndex, Digested>,
    /// From when it is worth looking again for batches to order.
    look_at: Uptime,
    /// When the first statement came that no block of ours has followed.
    asked_at: Option<Uptime>,
}

impl Collector {
    /// Takes a header from its author, or from our own disk. Only statements vouch for it.
    pub fn on_header(&mut self, batch: BatchKey, header: BatchHeader, chain: &Chain) {
        if chain.is_settled(&batch) {
            return;
        }
        let known = self.authors.entry(header.author).or_default();
        known.headers.insert(batch, header);
        if known.headers.len() > Sheet::MAX_BATCHES - Row::MAX_BATCHES {
            known.retire(|batch| chain.names(batch));
        }
        if known.headers.len() > Sheet::MAX_BATCHES - Row::MAX_BATCHES {
            known.headers.pop_last();
        }
    }

    pub fn on_statement(&mut self, from: ValidatorIndex, statement: StorageStatement, now: Uptime) {
        self.unchecked.insert(from, statement);
        self.asked_at.get_or_insert(now);
    }

    /// Starts a check. One runs at a time, so the busier the leader is, the more share it.
    pub fn check(&mut self, view: &View, out: &mut Outbox) {
        if !self.is_checking && !self.unchecked.is_empty() && view.next_proposer() == Some(view.me)
        {
            self.is_checking = true;
            out.run(Task::Statements(std::mem::take(&mut self.unchecked)));
        }
    }

    pub fn on_checked(&mut self, sound: Vec<(ValidatorIndex, Digested)>) {
        self.is_checking = false;
        sound.into_iter().for_each(|(signer, statement)| self.add(signer, statement));
    }

    pub fn add(&mut self, signer: ValidatorIndex, statement: Digested) {
        self.checked.insert(signer, statement);
        self.look_at = Uptime(0);
    }

    pub fn forget(&mut self, peer: ValidatorIndex) {
        self.unchecked.remove(&peer);
        self.checked.remove(&peer);
    }

    pub fn prune(&mut self, chain: &Chain) {
        self.authors.values_mut().for_each(|known| known.retire(|batch| chain.is_settled(batch)));
    }

    pub fn asked_at(&self) -> Option<Uptime> {
        self.asked_at
    }

    pub fn on_proposed(&mut self) {
        self.asked_at = None;
    }

    pub fn dates(&self) -> impl Iterator<Item = Timestamp> {
        self.authors.values().flat_map(|it| it.headers.values()).map(|header| header.not_before)
    }

    pub fn may_fill(&self, out: &mut Outbox) -> bool {
        self.dates().next().is_some() && out.is_due(self.look_at)
    }

    /// The statements for a block of this timestamp, with every new batch that they certify.
    pub fn select(
        &mut self,
        timestamp: Timestamp,
        is_new: impl Fn(&BatchKey) -> bool,
        view: &View,
    ) -> Statements {
        self.look_at = view.now + view.timing.block_interval();
        // Headers may take a third of the room. The same statements order the rest in later blocks.
        let room = Statements::max_bytes(&view.committee) / 3 / size_of::<BatchHeader>();
        let busy_count = self.authors.values().filter(|it| !it.headers.is_empty()).count();
        let wanted = |Known { headers, settled }: &Known| Wanted {
            batches: (headers.iter())
                .filter(|(batch, header)| header.is_in_force_at(timestamp) && is_new(batch))
                .take(room.div_ceil(busy_count.max(1)))
                .map(|(batch, header)| (batch.hash(), *header))
                .collect(),
            known: headers.keys().map(BatchKey::hash).chain(settled.iter().copied()).collect(),
        };
        let wanted = self.authors.iter().map(|(&author, known)| (author, wanted(known)));
        let wanted = wanted.filter(|(_, it)| !it.batches.is_empty()).collect();
        packing::pack(&self.checked, &wanted, &view.committee)
    }
}
