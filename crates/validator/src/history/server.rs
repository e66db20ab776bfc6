//! Answering peers that are joining or repairing their history.

use tidewater_history::{Excerpt, Part};
use tidewater_protocol::{Committee, Uptime, ValidatorIndex, codec};

use super::{HistoryMessage, HistoryReply, HistoryRequest};
use crate::request_limiter::RequestLimiter;
use crate::{Action, Read};

/// What all peers together may have us send. A joiner draws on many peers at once, so a checkpoint
/// comes at about this rate whatever the committee's size.
const TOTAL_BYTES_PER_S: f64 = 200e6;

#[derive(Debug)]
pub(crate) struct Server {
    limiter: RequestLimiter<HistoryRequest>,
    /// A joiner may want parts too, and neither request must take the other's place.
    parts: RequestLimiter<Part>,
}

impl Server {
    pub fn new(committee: &Committee) -> Self {
        let rate = TOTAL_BYTES_PER_S / committee.size() as f64;
        Self { limiter: RequestLimiter::with_rate(rate), parts: RequestLimiter::with_rate(rate) }
    }

    pub fn on_request(
        &mut self,
        peer: ValidatorIndex,
        request: HistoryRequest,
        actions: &mut Vec<Action>,
    ) {
        let request = self.limiter.enter(peer, request);
        actions.extend(request.map(|request| Action::Read(Read::History { peer, request })));
    }

    pub fn on_loaded(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        reply: Option<HistoryReply>,
        actions: &mut Vec<Action>,
    ) {
        self.limiter.leave(now, peer, codec::encoded_size(&reply));
        actions.extend(reply.map(|reply| Action::send_to(peer, HistoryMessage::Reply(reply))));
    }

    pub fn on_part_wanted(&mut self, peer: ValidatorIndex, part: Part, actions: &mut Vec<Action>) {
        let part = self.parts.enter(peer, part);
        actions.extend(part.map(|part| Action::Read(Read::Part { peer, part })));
    }

    pub fn on_part_loaded(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        (part, excerpt): (Part, Option<Excerpt>),
        actions: &mut Vec<Action>,
    ) {
        self.parts.leave(now, peer, codec::encoded_size(&excerpt));
        actions.push(Action::send_to(peer, HistoryMessage::Part(part, excerpt)));
    }

    pub fn tick(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        while let Some((peer, part)) = self.parts.next_due(now) {
            actions.push(Action::Read(Read::Part { peer, part }));
        }
        while let Some((peer, request)) = self.limiter.next_due(now) {
            actions.push(Action::Read(Read::History { peer, request }));
        }
    }

    pub fn next_wake(&self) -> Uptime {
        self.limiter.next_wake().min(self.parts.next_wake())
    }
}
