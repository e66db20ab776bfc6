//! Answering peers that are joining or repairing their history.

use tidewater_protocol::{Committee, Uptime, ValidatorIndex, codec};

use super::{HistoryMessage, HistoryReply, HistoryRequest};
use crate::request_limiter::RequestLimiter;
use crate::{Action, Read};

/// What all peers together may have us send. A joiner draws on many peers at once, so a snapshot
/// comes at about this rate whatever the committee's size.
const TOTAL_BYTES_PER_S: f64 = 200e6;

#[derive(Debug)]
pub(crate) struct Server {
    limiter: RequestLimiter<HistoryRequest>,
}

impl Server {
    pub fn new(committee: &Committee) -> Self {
        Self { limiter: RequestLimiter::with_rate(TOTAL_BYTES_PER_S / committee.size() as f64) }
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

    pub fn tick(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        while let Some((peer, request)) = self.limiter.next_due(now) {
            actions.push(Action::Read(Read::History { peer, request }));
        }
    }

    pub fn next_wake(&self) -> Uptime {
        self.limiter.next_wake()
    }
}
