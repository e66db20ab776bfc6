//! Who answers pings, how fast, and how well each says that it could lead.
//!
//! A validator's *reach* is its round trip to the slowest member of its fastest
//! quorum. Liars cannot push our own beyond the round trip to an honest peer.

use std::time::Duration;

use tidewater_protocol::{Committee, Pace, Timestamp, ValidatorIndex};

use crate::Pong;

#[derive(Clone, Copy, Debug)]
struct Peer {
    /// The last three, newest first.
    round_trips: [Duration; 3],
    pinged_at: Timestamp,
    claimed_reach: Option<Duration>,
    pace: Pace,
}

impl Peer {
    fn sorted(&self) -> [Duration; 3] {
        let mut sorted = self.round_trips;
        sorted.sort_unstable();
        sorted
    }
}

#[derive(Debug)]
pub(crate) struct Survey {
    peers: Vec<Option<Peer>>,
    quorum: usize,
    interval: Duration,
}

impl Survey {
    pub fn new(committee: &Committee) -> Self {
        let interval = Duration::from_millis(10 * committee.size().max(100) as u64);
        Self { peers: vec![None; committee.size()], quorum: committee.quorum(), interval }
    }

    /// The time between pings.
    pub fn interval(&self) -> Duration {
        self.interval
    }

    /// Notes the answer to a ping.
    pub fn record(&mut self, peer: ValidatorIndex, pong: &Pong, now: Timestamp) {
        let (pinged_at, claimed_reach, pace) = (pong.pinged_at, pong.reach(), pong.pace());
        let newest = now.since(pinged_at);
        // An answer that sat out a partition says nothing of the network as it is now.
        if newest > self.memory() {
            return;
        }
        let known = self.peers[peer.as_usize()];
        let [last, older, _] = known.map_or([newest; 3], |known| known.round_trips);
        let round_trips = [newest, last, older];
        self.peers[peer.as_usize()] = Some(Peer { round_trips, pinged_at, claimed_reach, pace });
    }

    fn memory(&self) -> Duration {
        self.interval * 3
    }

    fn live(&self, peer: ValidatorIndex, now: Timestamp) -> Option<&Peer> {
        let known = self.peers.get(peer.as_usize())?.as_ref();
        known.filter(|known| now.since(known.pinged_at) <= self.memory())
    }

    /// Whether a peer has answered a ping of late.
    pub fn is_live(&self, peer: ValidatorIndex, now: Timestamp) -> bool {
        self.live(peer, now).is_some()
    }

    /// Whether a peer has answered a ping that was sent after `time`.
    pub fn has_answered_since(&self, peer: ValidatorIndex, time: Timestamp) -> bool {
        self.peers[peer.as_usize()].is_some_and(|known| known.pinged_at > time)
    }

    /// The usual round trip to a peer that has answered of late.
    pub fn round_trip(&self, peer: ValidatorIndex, now: Timestamp) -> Option<Duration> {
        self.live(peer, now).map(|known| known.sorted()[1])
    }

    /// What a peer that has answered of late says of its reach, if it is fit to lead.
    pub fn claimed_reach(&self, peer: ValidatorIndex, now: Timestamp) -> Option<Duration> {
        self.live(peer, now)?.claimed_reach
    }

    fn all_live(&self, now: Timestamp) -> impl Iterator<Item = &Peer> {
        let everyone = (0..).map(ValidatorIndex).take(self.peers.len());
        everyone.filter_map(move |peer| self.live(peer, now))
    }

    /// Whether a quorum is left if the slowest twentieth of those who answer is not waited for.
    /// Small committees are taken to have spares, since their slowest member is seldom slow.
    pub fn has_spare_voters(&self, now: Timestamp) -> bool {
        // One that is unfit to lead is starting or catching up, and does not vote either.
        let fit = self.all_live(now).filter(|known| known.claimed_reach.is_some()).count();
        let voters = self.quorum.max(1 + fit);
        1 + self.all_live(now).count() < self.quorum || voters - voters / 20 >= self.quorum
    }

    /// The middle one of the paces that we and our peers ask for. Liars cannot move it past an
    /// honest one.
    pub fn median_pace(&self, own: Pace, now: Timestamp) -> Option<Pace> {
        let mut paces: Vec<_> = self.all_live(now).map(|known| known.pace).chain([own]).collect();
        paces.sort_by(|one, other| one.factor().total_cmp(&other.factor()));
        (paces.len() >= self.quorum).then(|| paces[paces.len() / 2])
    }

    /// The middle one of the reaches that peers claim. Liars cannot move it past an honest one.
    pub fn median_reach(&self, now: Timestamp) -> Option<Duration> {
        let mut claims: Vec<_> = self.all_live(now).filter_map(|it| it.claimed_reach).collect();
        claims.sort_unstable();
        claims.get(claims.len() / 2).copied().filter(|_| claims.len() + 1 >= self.quorum)
    }

    /// Our reach at best, which tells where we are, and as it usually is, queues included.
    pub fn reach(&self, now: Timestamp) -> Option<Reach> {
        let live: Vec<_> = self.all_live(now).collect();
        let of_quorum = |sample: usize| {
            let peers = live.iter().map(|known| known.sorted()[sample]);
            let mut round_trips: Vec<_> = peers.chain([Duration::ZERO]).collect();
            round_trips.sort_unstable();
            round_trips.get(self.quorum - 1).copied()
        };
        Some(Reach { best: of_quorum(0)?, usual: of_quorum(1)? })
    }
}

/// A round trip to a quorum.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reach {
    pub best: Duration,
    pub usual: Duration,
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    fn answer(survey: &mut Survey, peer: u16, reach_us: Option<u32>, pace_percent: u16) {
        let (pinged_at, standing) = (START, Default::default());
        let pong = Pong { pinged_at, standing, reach_us, pace_percent, asks_for_closing: false };
        survey.record(ValidatorIndex(peer), &pong, START);
    }

    #[test]
    fn l4_those_who_answer_but_cannot_vote_yet_are_no_spares() {
        let mut survey = Survey::new(&TestNetwork::new(100).committee);
        let mut has_spares_when = |fit: u16| {
            (1..100).for_each(|peer| answer(&mut survey, peer, (peer <= fit).then_some(1), 100));
            survey.has_spare_voters(START)
        };
        assert_eq!([60, 66, 99].map(&mut has_spares_when), [false, false, true]);
    }

    #[test]
    fn l2_liars_cannot_slow_the_pace_however_few_others_answer() {
        let mut survey = Survey::new(&TestNetwork::new(100).committee);
        for peer in 1..100 {
            answer(&mut survey, peer, Some(1), if peer <= 33 { 1_600 } else { 100 });
            assert_eq!(survey.median_pace(Pace::FULL, START), (peer >= 66).then_some(Pace::FULL));
        }
    }
}
