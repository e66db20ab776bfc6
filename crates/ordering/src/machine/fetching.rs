//! Getting blocks that a certificate or the leader has named, but that never arrived.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{Block, Recipients, Timestamp, ValidatorIndex, codec};

use super::Ordering;
use crate::chain::{BlockKey, KEPT_BLOCKS, parent_of};
use crate::{Fetch, Message};

const MAX_WANTED: usize = 32;
/// Each failed attempt asks twice as many peers as the last, up to this many.
const MAX_SOURCES: usize = 8;
const MIN_RETRY: Duration = Duration::from_millis(100);
/// An answer stops growing at this size, as it travels among urgent messages.
const ANSWER_BYTES: usize = 128 << 10;
/// A peer gets at most one answer in this time.
const ANSWER_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Debug)]
struct Want {
    /// The leader, if nothing but its own later proposal names the block.
    sole_source: Option<ValidatorIndex>,
    ask_at: Timestamp,
    sources: usize,
}

#[derive(Debug, Default)]
pub(super) struct Fetches {
    wanted: BTreeMap<BlockKey, Want>,
    answered_at: BTreeMap<ValidatorIndex, Timestamp>,
    picks: usize,
}

impl Ordering {
    /// Asks for a block, unless it arrives by itself soon, as it mostly does.
    pub(super) fn want(&mut self, block: BlockKey, sole_source: Option<ValidatorIndex>) {
        let ask_at = self.now + self.timing.block_interval().max(MIN_RETRY / 4);
        let wanted = &mut self.fetches.wanted;
        let want = wanted.entry(block).or_insert(Want { sole_source, ask_at, sources: 1 });
        want.sole_source = want.sole_source.and(sole_source);
        if want.ask_at > self.now {
            self.wake = self.wake.min(want.ask_at);
        }
        if wanted.len() > MAX_WANTED {
            wanted.pop_last();
        }
    }

    pub(super) fn is_wanted(&self, block: &Block) -> bool {
        self.fetches.wanted.contains_key(&(block.height(), block.digest()))
    }

    /// What was wanted on an old leader's word, or for an old branch, may not exist any more.
    pub(super) fn forget_wants(&mut self) {
        self.fetches
            .wanted
            .retain(|_, want| want.sole_source.is_none() && want.sources < MAX_SOURCES);
    }

    pub(super) fn fetch(&mut self) {
        let mut wanted = std::mem::take(&mut self.fetches.wanted);
        let (committed, is_near) = (self.chain.committed().height, self.lag() <= KEPT_BLOCKS);
        wanted
            .retain(|&block, _| is_near && block.0 > committed && self.chain.get(block).is_none());
        for (&(height, digest), want) in &mut wanted {
            if self.is_due(want.ask_at) {
                let peers = match want.sole_source {
                    Some(leader) => vec![leader],
                    None => self.pick_sources(want.sources),
                };
                let above = if want.sources == 1 { self.chain.tip().height } else { committed };
                let fetch = Fetch { height, digest, above: above.min(height - 1) };
                self.send(Recipients::Some(peers), Message::Fetch(fetch));
                want.sources = (want.sources * 2).min(MAX_SOURCES);
                want.ask_at = self.wake_after(self.timing.step().max(MIN_RETRY));
            }
        }
        self.fetches.wanted = wanted;
    }

    /// Up to `count` peers that should hold the chain. Each call, and each validator, picks others.
    pub(super) fn pick_sources(&mut self, count: usize) -> Vec<ValidatorIndex> {
        let signers = self.safety.standing().certified.as_ref().map(|qc| &qc.signers);
        let peers = self.committee.members().filter(|&peer| peer != self.me);
        let mut sources: Vec<_> =
            peers.clone().filter(|&peer| self.round_trip_to(peer).is_some()).collect();
        if sources.is_empty() {
            sources.extend(peers);
        }
        let offset = (self.me.as_usize() + self.fetches.picks) % sources.len().max(1);
        sources.rotate_left(offset);
        // The last signers are likely to have the blocks, but others must get a turn too.
        if self.fetches.picks.is_multiple_of(2) {
            sources.sort_by_key(|&peer| signers.is_some_and(|signers| !signers.contains(peer)));
        }
        self.fetches.picks += count;
        sources.truncate(count);
        sources
    }

    pub(super) fn on_fetch(&mut self, from: ValidatorIndex, fetch: Fetch) {
        let answered_at = self.fetches.answered_at.get(&from);
        if answered_at.is_some_and(|&then| self.now.since(then) < ANSWER_INTERVAL) {
            return;
        }
        let mut bytes = 0;
        let fits = |block: &&Arc<Block>| {
            let had_room = bytes < ANSWER_BYTES;
            bytes += codec::encoded_size(*block);
            had_room && block.height() > fetch.above
        };
        let ancestry = self.chain.ancestry((fetch.height, fetch.digest));
        let blocks: Vec<_> = ancestry.take_while(fits).cloned().collect();
        if !blocks.is_empty() {
            self.fetches.answered_at.insert(from, self.now);
            self.send(Recipients::One(from), Message::Blocks(blocks));
        }
    }

    /// Takes a wanted block and its ancestors. Their digests vouch for them, not the sender.
    pub(super) fn on_fetched(&mut self, blocks: Vec<Arc<Block>>) {
        let mut expected = None;
        for block in blocks {
            let key = (block.height(), block.digest());
            let is_wanted = expected == Some(key) || self.fetches.wanted.remove(&key).is_some();
            if !is_wanted || key.0 <= self.chain.committed().height {
                return;
            }
            expected = Some(parent_of(&block));
            self.chain.insert(&block);
            if self.is_leaders_next(&block) {
                self.open_slot(block);
            }
        }
    }
}
