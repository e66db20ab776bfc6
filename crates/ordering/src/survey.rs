//! Who answers pings, how fast, and how well each says that it could lead.
//!
//! A validator's *reach* is its round trip to the slowest member of its fastest
//! quorum. Liars cannot push our own beyond the round trip to an honest peer.

use std::time::Duration;

use tidewater_protocol::{Committee, Timestamp, ValidatorIndex};

#[derive(Clone, Copy, Debug)]
struct Peer {
    /// The last three, newest first.
    round_trips: [Duration; 3],
    pinged_at: Timestamp,
    claimed_reach: Option<Duration>,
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

    /// Notes the answer to the ping of `pinged_at`.
    pub fn record(
        &mut self,
        peer: ValidatorIndex,
        pinged_at: Timestamp,
        claimed_reach: Option<Duration>,
        now: Timestamp,
    ) {
        let newest = now.since(pinged_at);
        // An answer that sat out a partition says nothing of the network as it is now.
        if newest > self.memory() {
            return;
        }
        let known = self.peers[peer.as_usize()];
        let [last, older, _] = known.map_or([newest; 3], |known| known.round_trips);
        let round_trips = [newest, last, older];
        self.peers[peer.as_usize()] = Some(Peer { round_trips, pinged_at, claimed_reach });
    }

    fn memory(&self) -> Duration {
        self.interval * 3
    }

    fn live(&self, peer: ValidatorIndex, now: Timestamp) -> Option<&Peer> {
        let known = self.peers.get(peer.as_usize())?.as_ref();
        known.filter(|known| now.since(known.pinged_at) <= self.memory())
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

    /// The middle one of the reaches that peers claim. Liars cannot move it past an honest one.
    pub fn median_reach(&self, now: Timestamp) -> Option<Duration> {
        let everyone = (0..).map(ValidatorIndex).take(self.peers.len());
        let mut claims: Vec<_> =
            everyone.filter_map(|peer| self.claimed_reach(peer, now)).collect();
        claims.sort_unstable();
        claims.get(claims.len() / 2).copied().filter(|_| claims.len() + 1 >= self.quorum)
    }

    /// Our reach at best, which tells where we are, and as it usually is, queues included.
    pub fn reach(&self, now: Timestamp) -> Option<Reach> {
        let everyone = (0..).map(ValidatorIndex).take(self.peers.len());
        let live: Vec<_> = everyone.filter_map(|peer| self.live(peer, now)).collect();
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
