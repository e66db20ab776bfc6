//! Answering peers that are joining or repairing their history.

use std::collections::BTreeMap;

use tidewater_history::{Excerpt, Part};
use tidewater_protocol::{Committee, Uptime, ValidatorIndex, codec};

use super::{HistoryMessage, HistoryReply, HistoryRequest, lane_count};
use crate::request_limiter::RequestLimiter;
use crate::{Action, Read};

/// What all peers together may have us send. A joiner draws on many peers at once, so state and history
/// come at about this rate whatever the committee's size.
const TOTAL_BYTES_PER_S: f64 = 600e6;

#[derive(Debug)]
pub(crate) struct Server {
    limiter: RequestLimiter<HistoryRequest>,
    /// A joiner may want parts too, and neither request must take the other's place.
    lanes: Vec<RequestLimiter<Part>>,
    /// When each lane's read began. The pause counts from then, so a distant archive lowers no rate.
    reading_since: BTreeMap<(ValidatorIndex, usize), Uptime>,
}

impl Server {
    pub fn new(committee: &Committee) -> Self {
        let rate = TOTAL_BYTES_PER_S / committee.size() as f64;
        let count = lane_count(committee);
        let lanes = (0..count).map(|_| RequestLimiter::with_rate(rate / count as f64)).collect();
        Self {
            limiter: RequestLimiter::with_rate(rate / count as f64),
            lanes,
            reading_since: BTreeMap::new(),
        }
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

    pub fn on_part_wanted(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        part: Part,
        actions: &mut Vec<Action>,
    ) {
        let lane = part.lane() % self.lanes.len();
        if let Some(part) = self.lanes[lane].enter(peer, part) {
            self.reading_since.insert((peer, lane), now);
            actions.push(Action::Read(Read::Part { peer, part }));
        }
    }

    pub fn on_part_loaded(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        (part, excerpt): (Part, Option<Excerpt>),
        actions: &mut Vec<Action>,
    ) {
        let lane = part.lane() % self.lanes.len();
        let began = self.reading_since.remove(&(peer, lane)).unwrap_or(now);
        self.lanes[lane].leave(began, peer, codec::encoded_size(&excerpt));
        actions.push(Action::send_to(peer, HistoryMessage::Part(part, excerpt)));
    }

    pub fn tick(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        for (lane, limiter) in self.lanes.iter_mut().enumerate() {
            while let Some((peer, part)) = limiter.next_due(now) {
                self.reading_since.insert((peer, lane), now);
                actions.push(Action::Read(Read::Part { peer, part }));
            }
        }
        while let Some((peer, request)) = self.limiter.next_due(now) {
            actions.push(Action::Read(Read::History { peer, request }));
        }
    }

    pub fn next_wake(&self) -> Uptime {
        self.lanes.iter().map(RequestLimiter::next_wake).fold(self.limiter.next_wake(), Ord::min)
    }
}
