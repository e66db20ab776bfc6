//! Carrying requests for pieces of coded chunks, and their answers.
//!
//! The replica decides whom to ask, and checks what comes. Here each peer is kept to its share, and
//! to answers that were asked for. This validator's own pieces take the same way, without a link.

use std::collections::{BTreeMap, VecDeque};

use tidewater_history::pieces::{Slice, SliceRequest};
use tidewater_protocol::{Committee, Uptime, ValidatorIndex, codec};

use super::HistoryMessage;
use super::allowance::Allowance;
use super::server::TOTAL_BYTES_PER_S;
use crate::request_limiter::RequestLimiter;
use crate::{Action, Read};

/// A peer may still answer a request after so many newer ones.
const OPEN_REQUESTS: usize = 2 * SliceRequest::LANES;

pub(crate) struct SliceRelay {
    me: ValidatorIndex,
    /// By member, oldest first.
    asked: Vec<VecDeque<SliceRequest>>,
    lanes: [RequestLimiter<SliceRequest>; SliceRequest::LANES],
    /// When each lane's read began. The pause counts from then, so a distant archive lowers no rate.
    reading_since: BTreeMap<(ValidatorIndex, usize), Uptime>,
}

impl SliceRelay {
    pub fn new(committee: &Committee, me: ValidatorIndex) -> Self {
        let limiter = |_| RequestLimiter::with_rate(TOTAL_BYTES_PER_S / committee.size() as f64);
        let asked = vec![VecDeque::new(); committee.size()];
        Self { me, asked, lanes: std::array::from_fn(limiter), reading_since: BTreeMap::new() }
    }

    pub fn ask(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        request: SliceRequest,
        allowance: &Allowance,
        actions: &mut Vec<Action>,
    ) {
        if peer == self.me {
            self.on_wanted(now, peer, request, allowance, actions);
        } else if let Some(asked) = self.asked.get_mut(peer.as_usize()) {
            asked.drain(..asked.len().saturating_sub(OPEN_REQUESTS));
            asked.push_back(request);
            actions.push(Action::send_to(peer, HistoryMessage::SlicesWanted(request)));
        }
    }

    pub fn on_answer(
        &mut self,
        peer: ValidatorIndex,
        (request, slices): (SliceRequest, Vec<Slice>),
        actions: &mut Vec<Action>,
    ) {
        let asked = &mut self.asked[peer.as_usize()];
        if let Some(index) = asked.iter().position(|it| *it == request) {
            asked.remove(index);
            actions.push(Action::Read(Read::Gathered { peer, request, slices }));
        }
    }

    pub fn on_wanted(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        request: SliceRequest,
        allowance: &Allowance,
        actions: &mut Vec<Action>,
    ) {
        if let Some(request) = self.lanes[request.lane()].enter(peer, request) {
            self.read(now, peer, request, allowance, actions);
        }
    }

    fn read(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        request: SliceRequest,
        allowance: &Allowance,
        actions: &mut Vec<Action>,
    ) {
        if allowance.allows(now, peer, request.most_bytes()) {
            self.reading_since.insert((peer, request.lane()), now);
            actions.push(Action::Read(Read::Slices { peer, request }));
        } else {
            self.lanes[request.lane()].leave(now, peer, 0);
            actions.push(Action::send_to(peer, HistoryMessage::Slices(request, Vec::new())));
        }
    }

    pub fn on_loaded(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        (request, slices): (SliceRequest, Vec<Slice>),
        allowance: &mut Allowance,
        actions: &mut Vec<Action>,
    ) {
        let began = self.reading_since.remove(&(peer, request.lane())).unwrap_or(now);
        self.lanes[request.lane()].leave(began, peer, codec::encoded_size(&slices));
        if peer == self.me {
            actions.push(Action::Read(Read::Gathered { peer, request, slices }));
        } else {
            // Only a file that has been read is known to be real.
            if !slices.is_empty() {
                allowance.spend(
                    now,
                    peer,
                    request.stripe.chunk,
                    codec::encoded_size(&slices) as u64,
                );
            }
            actions.push(Action::send_to(peer, HistoryMessage::Slices(request, slices)));
        }
    }

    pub fn tick(&mut self, now: Uptime, allowance: &Allowance, actions: &mut Vec<Action>) {
        while let Some((peer, request)) = self.lanes.iter_mut().find_map(|it| it.next_due(now)) {
            self.read(now, peer, request, allowance, actions);
        }
    }

    pub fn next_wake(&self) -> Uptime {
        self.lanes.iter().map(RequestLimiter::next_wake).fold(Uptime::NEVER, Ord::min)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_history::pieces::Stripe;
    use tidewater_history::{FileId, FileKind};
    use tidewater_testkit::{START_UPTIME, TestNetwork};

    use super::*;

    #[test]
    fn c4_a_peer_causes_one_read_at_a_time_and_none_by_answering_unasked() {
        let (committee, peer) = (TestNetwork::new(4).committee, ValidatorIndex(1));
        let allowance = Allowance::new(&committee, 1e6, Default::default());
        let (mut relay, mut actions) = (SliceRelay::new(&committee, ValidatorIndex(0)), Vec::new());
        let (kind, (number, hash)) = (FileKind::Chunk, Default::default());
        let chunk = FileId { kind, number, hash, size_bytes: 1 << 20 };
        let request = |index| SliceRequest {
            stripe: Stripe { chunk, level: 0, index },
            pieces: (0..9).collect(),
        };
        let reads =
            |actions: &[Action]| actions.iter().filter(|it| matches!(it, Action::Read(_))).count();

        relay.ask(START_UPTIME, peer, request(0), &allowance, &mut actions);
        for (sender, index) in [(2, 0), (1, 1), (1, 0), (1, 0)] {
            relay.on_answer(ValidatorIndex(sender), (request(index), Vec::new()), &mut actions);
        }
        assert_eq!(reads(&actions), 1);
        (0..9).for_each(|it| {
            relay.on_wanted(START_UPTIME, peer, request(it), &allowance, &mut actions)
        });
        assert_eq!(reads(&actions), 2);
    }
}
