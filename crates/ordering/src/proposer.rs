//! Proposing blocks as the leader of one round (L2), and closing it (L3, L8).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{Block, BlockBody, BlockHeader, Lane, Uptime, ValidatorIndex};

use crate::blocks::Chain;
use crate::outbox::Outbox;
use crate::pool::Pool;
use crate::timing::{MAX_UNCERTIFIED, MAX_UNPROVEN, SHORTEST_STAY};
use crate::view::View;
use crate::{Action, Proposal, Unsigned};

/// The most that slow commits can stretch the time between blocks to, less two round trips.
const LONGEST_NEAR_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(crate) struct Proposer {
    round_began_at: Uptime,
    proposed_at: Option<Uptime>,
    /// The last proposals, in case a link has lost them.
    recent: VecDeque<Proposal>,
    /// A validator that has given up this round, as every one does that has just started,
    /// can vote again only in a later one. So the round is closed for it.
    is_closing_asked: bool,
}

impl Proposer {
    pub fn new(now: Uptime) -> Self {
        let recent = VecDeque::new();
        Self { round_began_at: now, proposed_at: None, recent, is_closing_asked: false }
    }

    pub fn ask_for_closing(&mut self) {
        self.is_closing_asked = true;
    }

    /// The next block, if this validator leads and one is due. The branch must end at the tip.
    /// `successor` names another validator if the lead is to change.
    pub fn next_block(
        &self,
        pool: &mut Pool,
        chain: &Chain,
        successor: impl FnOnce() -> Option<ValidatorIndex>,
        view: &View,
        out: &mut Outbox,
    ) -> Option<Arc<Block>> {
        let interval = view.timing.block_interval();
        // Votes go first, so they can be prompt while they leave too little for the transfers.
        let paced = interval + view.timing.pace.min(longest_pause(view));
        let spacing = paced.max(self.interval_for_quorum(view)).max(self.interval_for_links());
        if !may_propose(view) || self.proposed_at.is_some_and(|last| !out.is_due(last + spacing)) {
            return None;
        }
        // Closing a round empties the pipeline, but whoever has just started must not wait long.
        let shortest_round = (interval * MAX_UNCERTIFIED as u32).min(SHORTEST_STAY);
        let may_close_from = (self.round_began_at + shortest_round).max(view.may_close_from());
        let must_close = self.is_closing_asked && out.is_due(may_close_from);
        let is_idle_due =
            self.proposed_at.is_none_or(|last| out.is_due(last + view.timing.idle_interval()));
        // L4: whoever has sent a statement awaits a block, and this leaves time for both trips.
        let answer_at = pool.collector.asked_at().map(|at| at + view.timing.leader_timeout() / 4);
        let is_owed = is_idle_due || must_close || answer_at.is_some_and(|at| out.is_due(at));
        if !is_owed && !pool.may_fill(chain, view, out) {
            return None;
        }
        let tip = view.tip();
        let (timestamp, body) = pool.fill_block(&tip, chain, view);
        if !is_owed && body == BlockBody::default() {
            out.wake_after(interval);
            return None;
        }
        let successor = (view.now >= may_close_from).then(successor).flatten();
        let header = BlockHeader {
            round: view.round,
            height: tip.block.height.next(),
            parent: tip.block.digest,
            timestamp,
            date: view.dating(&tip).choose(timestamp),
            proposer: view.me,
            successor: successor.or(must_close.then_some(view.me)),
            draw: tip.draw,
        };
        Some(Arc::new(Block::with_body(header, body)))
    }

    /// A block that is not committed after two round trips shows that the quorum is short of CPU,
    /// and more blocks would cost it more (L2). So the next waits as long as that one is late.
    fn interval_for_quorum(&self, view: &View) -> Duration {
        let on_the_wire = 2 * view.timing.quorum_round_trip();
        let mut headers = self.recent.iter().map(|it| it.block.header());
        let oldest = headers.rfind(|header| header.height > view.proven_height());
        let age = oldest.map(|header| view.clocks.ledger.since(header.timestamp));
        let late_by = age.filter(|&age| age > on_the_wire).map_or(Duration::ZERO, |age| {
            (age - on_the_wire).max(LONGEST_NEAR_INTERVAL.saturating_sub(on_the_wire))
        });
        late_by.min(longest_pause(view))
    }

    /// Liars can swell our blocks. They get three quarters of what a peer reads from us, or they
    /// would queue there, and our votes and pongs behind them (L2).
    fn interval_for_links(&self) -> Duration {
        let bytes = self.recent.front().map_or(0, |last| last.block.rated_bytes());
        Duration::from_secs(4) * bytes as u32 / (3 * Lane::LEAST_CONTROL_BYTES_PER_S) as u32
    }

    pub fn propose(&mut self, block: Arc<Block>, view: &View, out: &mut Outbox) {
        out.push(Action::Sign(Unsigned::Proposal(block, view.sync_info().clone(), None)));
        // Authors aim at a block that is several ticks away (L10), so a late timer must not move the beat.
        let tick = view.timing.block_interval();
        let on_beat = self.proposed_at.map(|last| last + tick);
        let proposed_at = on_beat.filter(|&at| view.now.since(at) < tick / 4).unwrap_or(view.now);
        out.is_due(proposed_at + tick);
        self.proposed_at = Some(proposed_at);
    }

    pub fn on_proposed(&mut self, proposal: Proposal) {
        self.recent.truncate(MAX_UNCERTIFIED as usize - 1);
        self.recent.push_front(proposal);
    }

    /// This validator's proposals that have no QC yet, oldest first.
    pub fn uncertified(&self, view: &View) -> impl Iterator<Item = &Proposal> {
        let certified = view.sync_info().certified_rank();
        self.recent.iter().rev().filter(move |it| it.block.reference().rank() > certified)
    }
}

fn may_propose(view: &View) -> bool {
    let tip = view.tip();
    let opens_round = tip.block.round < view.round;
    let is_within_window = tip.block.height < view.certified_height() + MAX_UNCERTIFIED
        && tip.block.height < view.proven_height() + MAX_UNPROVEN;
    view.leader == Some(view.me)
        && tip.next_proposer == view.me
        && tip.next_round() == view.round
        && view.takes_part()
        && (opens_round || is_within_window)
}

/// The most that a leader waits for lack of CPU (L2). Followers' timeouts leave room for this.
fn longest_pause(view: &View) -> Duration {
    view.timing.config().leader_timeout / 4
}
