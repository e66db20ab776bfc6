//! Batches on their way into a block.
//!
//! Most get there by [`statements`](stater), which nobody can prove to have arrived. So those are
//! never held against a leader. The rest go in [`bundles`], which are (L4).

mod bundles;
mod collector;
mod intake;
mod packing;
mod stater;

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_protocol::{BlockBody, LinkSigner, Round, Timestamp, ValidatorIndex, Vote};

use self::bundles::Bundles;
use self::collector::Collector;
use self::stater::Stater;
use crate::blocks::{BatchKey, Chain};
use crate::dating::earliest_child_of;
use crate::outbox::Outbox;
use crate::view::View;

pub(crate) struct Pool {
    pub stater: Stater,
    pub collector: Collector,
    pub bundles: Bundles,
    /// Who was last given all that waits, and the round in which it will propose.
    turn: (Option<ValidatorIndex>, Round),
    pruned_at: Timestamp,
}

impl Pool {
    pub fn new(key: Arc<dyn LinkSigner>) -> Self {
        let (collector, bundles, turn, pruned_at) = Default::default();
        Self { stater: Stater::new(key), collector, bundles, turn, pruned_at }
    }

    /// Forgets what is final, and gives the next proposer what it has not had yet.
    pub fn advance(&mut self, chain: &Chain, view: &View, out: &mut Outbox) {
        if std::mem::replace(&mut self.pruned_at, chain.time()) != chain.time() {
            self.stater.prune(chain);
            self.collector.prune(chain);
            self.bundles.prune(chain, view);
        }
        let turn = (view.next_proposer(), view.tip().next_round());
        if std::mem::replace(&mut self.turn, turn) != turn {
            self.stater.on_new_turn();
            self.bundles.on_closed(self.stater.block_at(), chain, view);
        }
        self.stater.state(&mut self.collector, chain, view, out);
        self.collector.check(view, out);
        self.bundles.check(chain, view, out);
        self.bundles.pass(chain, view, out);
    }

    /// What the next proposer was sent may have been lost. Its time runs on.
    pub fn repeat(&mut self) {
        self.stater.repeat();
        self.bundles.repeat();
    }

    /// Whether a block might order something now.
    pub fn may_fill(&self, chain: &Chain, view: &View, out: &mut Outbox) -> bool {
        self.bundles.may_fill(chain, view, out) || self.collector.may_fill(out)
    }

    /// L2: the timestamp and the body for a child of `parent`, which must end the branch.
    pub fn fill_block(
        &mut self,
        parent: &Vote,
        chain: &Chain,
        view: &View,
    ) -> (Timestamp, BlockBody) {
        // Batches need not wait for a leader whose clock is a little behind their authors'.
        let dates = self.bundles.dates().chain(self.collector.dates());
        let latest = dates.filter(|&date| date <= view.horizon()).max().unwrap_or_default();
        let timestamp = latest.max(view.clocks.ledger).max(earliest_child_of(parent));
        if !view.may_order() {
            return (timestamp, BlockBody::default());
        }
        let bundles = self.bundles.select(timestamp, chain);
        let bundled: BTreeSet<_> =
            bundles.iter().flat_map(|it| it.batches()).map(BatchKey::of).collect();
        let is_new = |batch: &BatchKey| !chain.names(batch) && !bundled.contains(batch);
        let statements = self.collector.select(timestamp, is_new, view);
        (timestamp, BlockBody { bundles, statements })
    }
}
