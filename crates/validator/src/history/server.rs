//! Answering peers that are joining or repairing their history.

use std::collections::BTreeMap;

use tidewater_history::{Excerpt, Part};
use tidewater_protocol::{Committee, Uptime, ValidatorIndex, codec};

use super::allowance::{Allowance, Drawn};
use super::{HistoryMessage, HistoryReply, HistoryRequest, lane_count};
use crate::request_limiter::RequestLimiter;
use crate::{Action, Read};

/// What all peers together may have us send. A joiner draws on many peers at once, so state and history
/// come at about this rate whatever the committee's size.
pub(super) const TOTAL_BYTES_PER_S: f64 = 600e6;

#[derive(Debug)]
pub(crate) struct Server {
    limiter: RequestLimiter<HistoryRequest>,
    /// A joiner may want parts too, and neither request must take the other's place.
    lanes: Vec<RequestLimiter<Part>>,
    /// When each lane's read began. The pause counts from then, so a distant archive lowers no rate.
    reading_since: BTreeMap<(ValidatorIndex, usize), Uptime>,
    pub allowance: Allowance,
}

impl Server {
    pub fn new(committee: &Committee, drawn: Drawn) -> Self {
        let rate = TOTAL_BYTES_PER_S / committee.size() as f64;
        let count = lane_count(committee);
        let lanes = (0..count).map(|_| RequestLimiter::with_rate(rate / count as f64)).collect();
        Self {
            limiter: RequestLimiter::with_rate(rate / count as f64),
            lanes,
            reading_since: BTreeMap::new(),
            allowance: Allowance::new(committee, rate, drawn),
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
            self.read(now, peer, part, actions);
        }
    }

    /// A refusal is paced like any answer, and has the peer ask another at once.
    fn read(&mut self, now: Uptime, peer: ValidatorIndex, part: Part, actions: &mut Vec<Action>) {
        if self.allowance.allows(now, peer, part.size_bytes.into()) {
            self.reading_since.insert((peer, part.lane() % self.lanes.len()), now);
            actions.push(Action::Read(Read::Part { peer, part }));
        } else {
            self.on_part_loaded(now, peer, (part, None), actions);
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
        excerpt.iter().for_each(|it| self.allowance.spend(now, peer, part.file, it.0.len() as u64));
        actions.push(Action::send_to(peer, HistoryMessage::Part(part, excerpt)));
    }

    pub fn tick(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        for lane in 0..self.lanes.len() {
            while let Some((peer, part)) = self.lanes[lane].next_due(now) {
                self.read(now, peer, part, actions);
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

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::time::Duration;

    use tidewater_history::{FileId, FileKind};
    use tidewater_testkit::TestNetwork;

    use super::*;

    /// How many MiB a second these peers get together, if they never stop asking.
    fn draw(server: &mut Server, peers: Range<u16>, seconds: Range<u64>) -> u64 {
        let (kind, (number, hash)) = (FileKind::Chunk, Default::default());
        let part = Part::of(FileId { kind, number, hash, size_bytes: 1 << 20 }, 0, 1 << 20);
        let mut count = 0;
        for time_ms in (seconds.start * 1_000..seconds.end * 1_000).step_by(200) {
            let now = Uptime(0) + Duration::from_millis(time_ms);
            server.tick(now, &mut Vec::new());
            for peer in peers.clone().map(ValidatorIndex) {
                let mut actions = Vec::new();
                server.on_part_wanted(now, peer, part, &mut actions);
                if matches!(actions[..], [Action::Read(_)]) {
                    let excerpt = Some(Excerpt(vec![0; 1 << 20]));
                    server.on_part_loaded(now, peer, (part, excerpt), &mut actions);
                    count += 1;
                }
            }
        }
        count / (seconds.end - seconds.start)
    }

    #[test]
    fn c4_liars_soon_draw_little_even_after_a_handover_and_a_joiner_among_them_is_not_slowed() {
        let committee = TestNetwork::new(100).committee;
        let mut server = Server::new(&committee, Drawn::default());
        assert_eq!(draw(&mut server, 0..33, 0..600), 33 * 5);
        draw(&mut server, 0..33, 600..900);
        assert_eq!(draw(&mut server, 0..33, 900..1_200), 11);

        let mut server = Server::new(&committee, server.allowance.drawn(&committee));
        assert_eq!(draw(&mut server, 0..34, 1_200..1_800), 11 + 5);
    }

    #[test]
    fn c4_two_peers_refill_at_their_full_rate_for_ever() {
        let mut server = Server::new(&TestNetwork::new(100).committee, Drawn::default());
        assert_eq!(draw(&mut server, 0..2, 0..3_600), 2 * 5);
    }

    /// Its savings last ten minutes. No refill asks for the same 8 MiB for twice as long.
    #[test]
    fn c4_one_liar_among_four_soon_draws_little() {
        let mut server = Server::new(&TestNetwork::new(4).committee, Drawn::default());
        let (kind, (number, hash)) = (FileKind::Chunk, Default::default());
        let (liar, file) = (ValidatorIndex(1), FileId { kind, number, hash, size_bytes: 8 << 20 });
        let (mut mib_by_minute, mut excerpt) = ([0; 20], Some(Excerpt(vec![0; 1 << 20])));
        for time_ms in (0..20 * 60_000).step_by(60) {
            let now = Uptime(0) + Duration::from_millis(time_ms);
            let mut actions = Vec::new();
            server.tick(now, &mut actions);
            for mib in 0..8 {
                server.on_part_wanted(now, liar, Part::of(file, mib << 20, 1 << 20), &mut actions);
            }
            while let Some(action) = actions.pop() {
                if let Action::Read(Read::Part { part, .. }) = action {
                    server.on_part_loaded(now, liar, (part, excerpt.take()), &mut actions);
                    mib_by_minute[time_ms as usize / 60_000] += 1;
                } else if let Action::Send { message: crate::Message::History(sent), .. } = action
                    && let HistoryMessage::Part(_, Some(sent)) = sent
                {
                    // Using it again spares the test 160 GB of writes.
                    excerpt = Some(sent);
                }
            }
        }
        let [first, .., last] = mib_by_minute.map(|mib| mib / 60);
        assert!(last < first / 2, "it still draws {last} MiB/s");
    }

    /// 5,000 files are more than the sample holds, and take over an hour.
    #[test]
    fn c4_a_long_history_comes_at_the_full_rate_but_not_again_and_again() {
        let (committee, peer) = (TestNetwork::new(4).committee, ValidatorIndex(1));
        let (mut drawn, mut now) = (Drawn::default(), Uptime(0));
        let served = [(); 4].map(|()| {
            let mut allowance = Allowance::new(&committee, 150e6, drawn.clone());
            let is_served = |&number: &u32| {
                now = now + Duration::from_secs(1);
                let hash = tidewater_protocol::Digest::blake3(&number.to_le_bytes());
                let file = FileId {
                    kind: FileKind::Chunk,
                    number: Default::default(),
                    hash,
                    size_bytes: 150_000_000,
                };
                let is_allowed = allowance.allows(now, peer, Part::MAX_BYTES);
                is_allowed.then(|| allowance.spend(now, peer, file, file.size_bytes)).is_some()
            };
            let count = (0..5_000).filter(is_served).count();
            drawn = allowance.drawn(&committee);
            count
        });
        assert!(served[0] == 5_000 && (500..600).contains(&served[3]), "{served:?}");
    }
}
