//! Answering peers that are catching up.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_protocol::{Block, Commit, Height, Uptime, ValidatorIndex, codec};

use super::{CatchUpMessage, MAX_REPLY_COMMITS};
use crate::request_limiter::RequestLimiter;
use crate::{Action, Read};

/// The size of a reply: about two seconds of the blocks of 100 busy validators.
const REPLY_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub(crate) struct Server {
    commits: RequestLimiter<Read>,
    ancestors: RequestLimiter<Read>,
}

impl Server {
    pub fn new() -> Self {
        Self { commits: RequestLimiter::new(), ancestors: RequestLimiter::new() }
    }

    pub fn on_request(&mut self, peer: ValidatorIndex, from: Height, actions: &mut Vec<Action>) {
        let read = Read::Chain { peer, from, budget_bytes: REPLY_BYTES };
        actions.extend(self.commits.enter(peer, read).map(Action::Read));
    }

    pub fn on_ancestors_request(
        &mut self,
        peer: ValidatorIndex,
        heights: RangeInclusive<Height>,
        actions: &mut Vec<Action>,
    ) {
        let read = Read::Ancestors { peer, heights, budget_bytes: REPLY_BYTES };
        actions.extend(self.ancestors.enter(peer, read).map(Action::Read));
    }

    pub fn on_loaded(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        mut commits: Vec<Commit>,
        actions: &mut Vec<Action>,
    ) {
        self.commits.leave_sharing(now, peer, codec::encoded_size(&commits));
        commits.truncate(MAX_REPLY_COMMITS);
        actions.push(Action::send_to(peer, CatchUpMessage::Reply(commits)));
    }

    pub fn on_ancestors_loaded(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        blocks: Vec<Arc<Block>>,
        actions: &mut Vec<Action>,
    ) {
        self.ancestors.leave_sharing(now, peer, codec::encoded_size(&blocks));
        actions.push(Action::send_to(peer, CatchUpMessage::Ancestors(blocks)));
    }

    pub fn tick(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        while let Some((_, read)) =
            self.commits.next_due(now).or_else(|| self.ancestors.next_due(now))
        {
            actions.push(Action::Read(read));
        }
    }

    pub fn next_wake(&self) -> Uptime {
        self.commits.next_wake().min(self.ancestors.next_wake())
    }
}
