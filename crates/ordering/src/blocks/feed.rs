//! Blocks that a voter passes on unasked, to a peer from which the leader hides them (L7).
//!
//! Fetching takes a round trip for each block, after which a validator is behind (C5). So one that
//! must fetch also asks a voter for a *feed*: each block that it votes for in the next two ping
//! intervals. A new feeder has one interval to begin, and one that is of use is asked again after each.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_protocol::{Block, Recipients, Uptime, ValidatorIndex};

use super::chain::{BlockKey, key_of};
use crate::outbox::Outbox;
use crate::timing::MAX_UNCERTIFIED;
use crate::view::View;
use crate::{Fetch, Message};

#[derive(Debug)]
struct Feeder {
    peer: ValidatorIndex,
    chosen_at: Uptime,
    asked_at: Uptime,
}

#[derive(Debug, Default)]
pub(super) struct Feeds {
    feeder: Option<Feeder>,
    /// What the feeder has sent. Nothing vouches for these until their digests are wanted.
    kept: VecDeque<Arc<Block>>,
    fed_until: BTreeMap<ValidatorIndex, Uptime>,
}

impl Feeds {
    /// A block is overdue, and is being fetched from `peer`. So any feeder has failed.
    pub fn on_overdue(
        &mut self,
        block: BlockKey,
        peer: ValidatorIndex,
        view: &View,
        out: &mut Outbox,
    ) {
        let (now, trial) = (view.now, view.peers.interval());
        let has_failed = |it: &Feeder| it.peer != peer && now.since(it.chosen_at) >= trial;
        if self
            .feeder
            .as_ref()
            .is_none_or(|it| has_failed(it) || now.since(it.asked_at) >= 2 * trial)
        {
            self.feeder = Some(Feeder { peer, chosen_at: now, asked_at: now });
            ask_for_feed(peer, block, out);
        }
    }

    /// Keeps a single block from the feeder, and says whether it was that.
    pub fn on_blocks(&mut self, from: ValidatorIndex, blocks: &[Arc<Block>], view: &View) -> bool {
        if let [block] = blocks
            && self.feeder.as_ref().is_some_and(|it| it.peer == from)
            && block.fits(&view.committee)
        {
            if self.kept.len() as u64 == MAX_UNCERTIFIED {
                self.kept.pop_front();
            }
            self.kept.push_back(block.clone());
            return true;
        }
        false
    }

    /// A wanted block, if the feeder has sent it. The feed then goes on.
    pub fn take(&mut self, block: BlockKey, view: &View, out: &mut Outbox) -> Option<Arc<Block>> {
        let (now, trial) = (view.now, view.peers.interval());
        let index = self.kept.iter().position(|it| key_of(it) == block)?;
        if let Some(feeder) = self.feeder.as_mut().filter(|it| now.since(it.asked_at) >= trial) {
            feeder.asked_at = now;
            ask_for_feed(feeder.peer, block, out);
        }
        self.kept.remove(index)
    }

    pub fn on_fetch(&mut self, from: ValidatorIndex, fetch: Fetch, view: &View) {
        if fetch.above == fetch.height {
            self.fed_until.insert(from, view.now + 2 * view.peers.interval());
        }
    }

    /// Passes on a block that this validator has voted for.
    pub fn feed(&mut self, block: &Arc<Block>, view: &View, out: &mut Outbox) {
        self.fed_until.retain(|_, until| view.now < *until);
        if !self.fed_until.is_empty() && block.header().proposer != view.me {
            let peers = Recipients::Some(self.fed_until.keys().copied().collect());
            out.send(peers, Message::Blocks(vec![block.clone()]));
        }
    }
}

/// A fetch that leaves nothing to send asks for the blocks to come.
fn ask_for_feed(peer: ValidatorIndex, (height, digest): BlockKey, out: &mut Outbox) {
    out.send(Recipients::One(peer), Message::Fetch(Fetch { height, digest, above: height }));
}
