//! Fetching the blocks of ended epochs (H5).
//!
//! A block's hash covers its parent's, so blocks can be checked only from the top down, and they
//! execute from the bottom up. We walk down from a handover's last block, and remember only where
//! each reply ended. On the way back up, each stretch is fetched again. So memory stays small
//! however long the way is, and the usual few blocks take one request.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_protocol::{
    Block, BlockDigest, Committee, Height, PeerPicker, Recipients, SignerSet, Uptime,
    ValidatorIndex,
};

use super::CatchUpMessage;
use crate::Action;

#[derive(Debug)]
pub(crate) struct AncestorFetcher {
    picker: PeerPicker,
    /// Blocks that are known to be in the log, and that our chain has yet to reach.
    anchors: BTreeMap<Height, BlockDigest>,
    /// Peers that may each reply once.
    asked: SignerSet,
    next_attempt: Uptime,
    /// Nothing is fetched while the chain is below this height.
    floor: Height,
}

impl AncestorFetcher {
    pub fn new(
        committee: &Committee,
        me: ValidatorIndex,
        last_blocks: &[(Height, BlockDigest)],
        committed: Height,
    ) -> Self {
        let anchors: BTreeMap<_, _> =
            last_blocks.iter().copied().filter(|&(height, _)| height > committed).collect();
        Self {
            picker: PeerPicker::new(committee.size(), me),
            next_attempt: if anchors.is_empty() { Uptime::NEVER } else { Uptime(0) },
            anchors,
            asked: SignerSet::default(),
            floor: Height(0),
        }
    }

    /// Leaves the blocks up to `floor` to our own disk, or to a join.
    pub fn above(self, floor: Height) -> Self {
        Self { floor, ..self }
    }

    pub fn tick(&mut self, now: Uptime, committed: Height, actions: &mut Vec<Action>) {
        if now < self.next_attempt {
            return;
        }
        // Our own disk may have brought the chain past an anchor.
        self.anchors = self.anchors.split_off(&committed.next());
        let Some(heights) = self.wanted(committed) else {
            self.next_attempt = Uptime::NEVER;
            return self.picker.narrow();
        };
        self.next_attempt = now + PeerPicker::TIMEOUT;
        if committed < self.floor {
            return;
        }
        let peers = self.picker.next_attempt(now, |_| true);
        self.asked.extend(peers.iter().copied());
        let request = CatchUpMessage::AncestorsRequest(heights);
        actions.push(Action::send(Recipients::Some(peers), request));
    }

    /// From the chain's end to the nearest anchor.
    fn wanted(&self, committed: Height) -> Option<RangeInclusive<Height>> {
        self.anchors.keys().next().map(|&nearest| committed.next()..=nearest)
    }

    /// Returns the blocks that follow `committed`, oldest first.
    pub fn on_reply(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        blocks: Vec<Arc<Block>>,
        committed: Height,
    ) -> Vec<Arc<Block>> {
        let mut blocks = if self.asked.remove(peer) { self.proven(blocks) } else { Vec::new() };
        let Some(newest) = blocks.last().map(|block| block.height()) else { return blocks };
        self.picker.answered(now, peer);
        self.next_attempt = now;
        if newest <= committed {
            return Vec::new();
        }
        blocks.retain(|block| block.height() > committed);
        if blocks[0].height() == committed.next() {
            self.anchors = self.anchors.split_off(&newest.next());
            return blocks;
        }
        self.anchors.insert(blocks[0].height() - 1, blocks[0].header().parent);
        Vec::new()
    }

    /// Those of a reply that lead down from a block whose name we know, oldest first.
    fn proven(&self, mut blocks: Vec<Arc<Block>>) -> Vec<Arc<Block>> {
        let known = |height| self.anchors.get(&height).copied();
        let mut expected = blocks.first().and_then(|newest| known(newest.height()));
        let is_next =
            |block: &&Arc<Block>| expected.replace(block.header().parent) == Some(block.digest());
        blocks.truncate(blocks.iter().take_while(is_next).count());
        blocks.reverse();
        blocks
    }

    pub fn next_wake(&self) -> Uptime {
        self.next_attempt
    }
}
