//! Committed blocks that wait on the disk alone, because execution is far behind (C2).
//!
//! Their batches are not sought, and are remembered only until they expire, as executed ones are
//! (D11). So memory does not grow with the lag. None of them is ever released.

use std::collections::BTreeSet;

use tidewater_protocol::{BatchDigest, Block, Now};

use super::Dissemination;
use crate::Action;
use crate::fetch::{Ordered, Urgency};
use crate::holdings::{Payload, Stage};

impl Dissemination {
    /// Stops caring for a block that has been through [`Self::on_committed`], until [`Self::take_up`].
    pub fn set_aside(&mut self, block: &Block) {
        for header in block.batches() {
            let digest = header.digest();
            self.fetcher.forget(&digest);
            self.set_aside.insert((header.expiry, digest));
        }
        let expired = ..(block.timestamp(), BatchDigest::MIN);
        // A write that fails is tried again from its holding.
        let is_settled = |(_, digest): &(_, BatchDigest)| {
            self.holdings.get(digest).is_none_or(|it| !matches!(it.payload, Payload::Storing(_)))
        };
        for (_, digest) in Vec::from_iter(self.set_aside.extract_if(expired, is_settled)) {
            self.holdings.remove(&digest);
            self.fetcher.forget(&digest);
        }
    }

    /// Cares again for a block whose execution is near, and fetches the batches that are not `stored`.
    pub fn take_up(
        &mut self,
        now: Now,
        block: &Block,
        stored: &BTreeSet<BatchDigest>,
        out: &mut Vec<Action>,
    ) {
        self.step(now, out, |this, step| {
            for (index, header) in block.batches().iter().enumerate() {
                let digest = header.digest();
                this.set_aside.remove(&(header.expiry, digest));
                let holding = this.holdings.raise(digest, header, Stage::Committed);
                holding.await_execution();
                holding.committed_at = block.timestamp();
                if matches!(holding.payload, Payload::Absent) && stored.contains(&digest) {
                    holding.payload = Payload::Stored;
                    this.fetcher.forget(&digest);
                }
                this.want(step, digest, || Ordered::of(block, index), Urgency::Committed);
                this.fetcher.committed(now.ledger, &digest, block.timestamp());
            }
        });
    }

    /// Says what share of its window it may grant, while the disk fills with what waits for a seal (C13).
    pub fn set_headroom(&mut self, share: f64) {
        self.headroom = share;
    }

    /// How many batches it keeps a record of.
    pub fn known_batches(&self) -> usize {
        self.holdings.len()
    }
}
