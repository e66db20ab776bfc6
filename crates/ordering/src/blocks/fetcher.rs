//! Getting blocks that others have voted for but that never arrived, and serving such requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Block, Committee, PeerPicker, Recipients, SignerSet, Uptime, ValidatorIndex, codec,
};

use super::chain::{BlockKey, Chain, key_of, parent_of};
use super::feed::Feeds;
use crate::dating::INSTANT;
use crate::outbox::Outbox;
use crate::timing::MAX_UNPROVEN;
use crate::view::View;
use crate::{Fetch, Message};

const MIN_RETRY: Duration = Duration::from_millis(100);
/// An answer stops growing at this size, as it travels among urgent messages.
const ANSWER_BYTES: usize = 128 << 10;
/// A peer gets at most one answer in this time.
const ANSWER_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Debug)]
struct Want {
    ask_at: Uptime,
    /// Who has voted for it or for a descendant, and so should have it.
    voters: SignerSet,
}

#[derive(Debug)]
pub(super) struct BlockFetcher {
    wanted: BTreeMap<BlockKey, Want>,
    /// The block last asked for, and when to ask others. One answer also brings its ancestors.
    asked: Option<(BlockKey, Uptime)>,
    picker: PeerPicker,
    answered_at: BTreeMap<ValidatorIndex, Uptime>,
    pub feeds: Feeds,
}

impl BlockFetcher {
    pub fn new(committee: &Committee, me: ValidatorIndex) -> Self {
        let picker = PeerPicker::new(committee.size(), me);
        let (wanted, answered_at) = (BTreeMap::new(), BTreeMap::new());
        Self { wanted, asked: None, picker, answered_at, feeds: Feeds::default() }
    }

    /// Will ask for a block, unless it arrives by itself soon, as it mostly does.
    pub fn want(&mut self, block: BlockKey, voters: &SignerSet, view: &View) {
        let ask_at = view.now + view.timing.block_interval().clamp(MIN_RETRY / 4, MIN_RETRY);
        self.wanted.entry(block).or_insert_with(|| Want { ask_at, voters: voters.clone() });
        if self.wanted.len() as u64 > MAX_UNPROVEN {
            self.wanted.pop_last();
        }
    }

    pub fn is_wanted(&self, block: &Block) -> bool {
        self.wanted.contains_key(&key_of(block))
    }

    /// The blocks of an old round may not exist any more. Whatever is still needed is wanted again.
    pub fn forget_wants(&mut self) {
        self.wanted.clear();
    }

    /// Asks for the newest block that is overdue, or after a failure for the oldest.
    pub fn fetch(&mut self, chain: &mut Chain, view: &View, out: &mut Outbox) {
        let committed = chain.committed().height;
        self.wanted.retain(|&block, _| block.0 > committed && chain.get(block).is_none());
        self.wanted.retain(|&block, _| {
            let Some(fed) = self.feeds.take(block, view, out) else { return true };
            chain.insert(&fed);
            out.wake_after(INSTANT);
            false
        });
        if self.asked.take_if(|(block, _)| !self.wanted.contains_key(block)).is_some() {
            self.picker.narrow();
        }
        if self.asked.is_some_and(|(_, retry_at)| !out.is_due(retry_at)) {
            return;
        }
        let mut overdue = self.wanted.iter().filter(|(_, want)| out.is_due(want.ask_at));
        let (next, above) = match self.asked {
            None => (overdue.next_back(), chain.tip().height),
            Some(_) => (overdue.next(), committed),
        };
        let Some((&(height, digest), want)) = next else { return };
        let is_likely = |peer| want.voters.contains(peer) && !view.peers.is_gone(peer, view.now);
        let peers = self.picker.next_attempt(view.now, is_likely);
        let fetch = Fetch { height, digest, above: above.min(height - 1) };
        // A leader feeds none of its own blocks.
        let feeder = peers.iter().copied().find(|&peer| Some(peer) != view.leader);
        out.send(Recipients::Some(peers), Message::Fetch(fetch));
        if let Some(peer) = feeder {
            self.feeds.on_overdue((height, digest), peer, view, out);
        }
        self.asked = Some(((height, digest), out.wake_after(view.timing.step().max(MIN_RETRY))));
    }

    /// Takes a wanted block and its ancestors. Their digests vouch for them, not the sender.
    pub fn on_blocks(
        &mut self,
        from: ValidatorIndex,
        blocks: &[Arc<Block>],
        chain: &mut Chain,
        now: Uptime,
    ) {
        let Some(newest) = blocks.first().filter(|block| self.is_wanted(block)) else { return };
        self.picker.answered(now, from);
        let mut expected = key_of(newest);
        for block in blocks {
            if key_of(block) != expected || block.height() <= chain.committed().height {
                return;
            }
            expected = parent_of(block);
            chain.insert(block);
        }
    }

    pub fn serve(
        &mut self,
        from: ValidatorIndex,
        fetch: Fetch,
        chain: &Chain,
        now: Uptime,
    ) -> Option<Message> {
        if self.answered_at.get(&from).is_some_and(|&then| now.since(then) < ANSWER_INTERVAL) {
            return None;
        }
        let mut bytes = 0;
        let fits = |block: &&Arc<Block>| {
            let had_room = bytes < ANSWER_BYTES;
            bytes += codec::encoded_size(*block);
            had_room && block.height() > fetch.above
        };
        let ancestry = chain.ancestry((fetch.height, fetch.digest));
        let blocks: Vec<_> = ancestry.take_while(fits).cloned().collect();
        blocks.first()?;
        self.answered_at.insert(from, now);
        Some(Message::Blocks(blocks))
    }
}
