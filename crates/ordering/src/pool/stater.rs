//! This validator's statements: once a tick, it tells the leader which batches it vouches for (L10).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    BatchHeader, LinkSigner, Recipients, Row, StorageStatement, Uptime, ValidatorIndex,
};

use crate::blocks::{BatchKey, Chain};
use crate::job::Digested;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::view::View;

pub(crate) struct Stater {
    key: Arc<dyn LinkSigner>,
    /// Not committed, by author. Dissemination's quotas bound them.
    vouched: BTreeMap<ValidatorIndex, BTreeMap<BatchKey, BatchHeader>>,
    /// Whether the next statement may say more than the last one that the proposer has had.
    has_news: bool,
    /// Whether the last statement left batches out, which will move up as others are ordered.
    was_cut_short: bool,
    next_at: Uptime,
    /// When the leader's last block came, or was made here.
    block_at: Uptime,
    /// When the first statement was sent that no block has followed.
    unanswered_since: Option<Uptime>,
}

impl Stater {
    pub fn new(key: Arc<dyn LinkSigner>) -> Self {
        let (vouched, has_news, was_cut_short, next_at, block_at) = Default::default();
        Self { key, vouched, has_news, was_cut_short, next_at, block_at, unanswered_since: None }
    }

    pub fn on_vouched(&mut self, batch: BatchKey, header: BatchHeader) {
        let known = self.vouched.entry(header.author).or_default().insert(batch, header);
        self.has_news |= known.is_none();
    }

    /// The leader's block has come. It sets the beat for the next statements.
    pub fn on_proposal(&mut self, now: Uptime) {
        self.block_at = now;
    }

    /// A block has had our vote or a QC, or a round has begun.
    pub fn on_answered(&mut self) {
        self.unanswered_since = None;
        self.has_news |= self.was_cut_short;
    }

    pub fn unanswered_since(&self) -> Option<Uptime> {
        self.unanswered_since
    }

    pub fn repeat(&mut self) {
        self.has_news = true;
    }

    pub fn prune(&mut self, chain: &Chain) {
        self.vouched.retain(|_, batches| {
            batches.retain(|batch, _| !chain.is_settled(batch));
            !batches.is_empty()
        });
    }

    pub fn is_due(&self, out: &mut Outbox) -> bool {
        self.has_news && out.is_due(self.next_at)
    }

    /// Makes a statement if one is due. It is sent, or returned if this validator proposes next.
    pub fn state(&mut self, chain: &Chain, view: &View, out: &mut Outbox) -> Option<Digested> {
        let proposer = view.next_proposer()?;
        if !self.is_due(out) {
            return None;
        }
        (self.has_news, self.was_cut_short) = (false, false);
        let (mut rows, mut own) = (Vec::new(), Vec::new());
        for (&author, batches) in &self.vouched {
            let mut waiting = batches.iter().filter(|(batch, _)| !chain.names(batch));
            let oldest: Vec<_> = waiting.by_ref().take(Row::MAX_BATCHES).collect();
            self.was_cut_short |= waiting.next().is_some();
            if author == view.me {
                own.extend(oldest.iter().map(|&(_, header)| *header));
            }
            if !oldest.is_empty() {
                rows.push(Row::new(author, oldest.iter().map(|(batch, _)| batch.hash())));
            }
        }
        rows.first()?;
        let statement = StorageStatement::new(rows, &*self.key, &view.committee);
        self.next_at = self.next_beat(proposer, view);
        if proposer == view.me {
            return Some(Digested::new(statement));
        }
        self.unanswered_since.get_or_insert(view.now);
        out.send(Recipients::One(proposer), Message::Statement { statement, own });
        None
    }

    /// A statement that leaves a round trip before a block comes has just made it into that block.
    /// Keeping to that beat, with an eighth of a tick to spare, saves half a tick on average.
    fn next_beat(&self, proposer: ValidatorIndex, view: &View) -> Uptime {
        let tick = view.timing.block_interval();
        let lead = view.peers.round_trip(proposer, view.now).unwrap_or_default() + tick / 8;
        let earliest = view.now + tick / 2;
        let tick_us = tick.as_micros().max(1);
        let past_beat_us = (earliest + lead).since(self.block_at).as_micros() % tick_us;
        earliest + Duration::from_micros((tick_us - past_beat_us) as u64)
    }
}
