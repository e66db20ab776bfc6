//! What every part reads.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Bans, Block, Committee, Height, Now, Round, Timestamp, Uptime, ValidatorIndex, Vote,
};

use crate::dating::Dating;
use crate::loss::Acceptances;
use crate::peers::Peers;
use crate::safety::Safety;
use crate::sync_info::SyncInfo;
use crate::timing::{SHORTEST_STAY, Timing};

/// A block may take this many steps to arrive: it is signed and sent, and may have to be fetched.
const STEPS_TO_ARRIVE: u32 = 3;
/// The least and the most that this may be. The most bounds how far a payment can be dated back.
const TOLERANCES_TO_ARRIVE: [u32; 2] = [2, 5];

/// The facts that all parts go by. They get it read-only, so only the machine changes it.
pub(crate) struct View {
    pub committee: Arc<Committee>,
    pub me: ValidatorIndex,
    pub now: Uptime,
    /// The same moment on all clocks.
    pub clocks: Now,
    pub round: Round,
    /// Nobody leads an election until one of its candidates is certified.
    pub leader: Option<ValidatorIndex>,
    /// When the round became an election, if the one before it timed out.
    pub election_began_at: Option<Uptime>,
    /// Since when this validator may be stopped at any moment, if so.
    pub leaving_since: Option<Uptime>,
    pub safety: Safety,
    pub timing: Timing,
    pub peers: Peers,
    pub suspects: Bans,
    pub acceptances: Acceptances,
}

impl View {
    pub fn sync_info(&self) -> &Arc<SyncInfo> {
        self.safety.sync_info()
    }

    /// The height of the highest certified block, which at first is the committee's root.
    pub fn certified_height(&self) -> Height {
        self.safety.certified().block.height
    }

    /// The height of the highest block that is proven final, which at first is the root too.
    pub fn proven_height(&self) -> Height {
        self.sync_info().committed_rank().height.max(self.committee.root().height)
    }

    /// The block that the next one should extend: the highest certified, or a later one
    /// that this validator has voted for in this round.
    pub fn tip(&self) -> Vote {
        let certified = self.safety.certified();
        let is_later = |vote: &Vote| vote.block.rank() > certified.block.rank();
        self.vote_in_round().filter(is_later).unwrap_or(certified)
    }

    /// This validator's last vote, if it was cast in this round.
    pub fn vote_in_round(&self) -> Option<Vote> {
        self.safety.rules().last_vote().filter(|vote| vote.block.round == self.round)
    }

    /// Whether this validator may still vote in this round.
    pub fn takes_part(&self) -> bool {
        self.safety.takes_part_in(self.round)
    }

    /// Whether this round began with an election, and none of its blocks is final yet.
    pub fn is_electing(&self) -> bool {
        self.election_began_at.is_some() && self.sync_info().committed_rank().round < self.round
    }

    /// Whether the next certificate is one of commit votes. An election first needs a QC of its own.
    pub fn awaits_commit_votes(&self) -> bool {
        let certified = self.sync_info().certified_rank();
        self.leader.is_some() && certified > self.sync_info().committed_rank()
    }

    /// When the slowest honest voter will vote, give or take a message's way, if the round is an election.
    pub fn window_closes_at(&self) -> Option<Uptime> {
        Some(self.election_began_at? + self.timing.election_window())
    }

    /// Whether this validator has given up a round and seen no later block become final.
    pub fn is_recovering(&self) -> bool {
        self.sync_info().committed_rank().round <= self.safety.rules().given_up()
    }

    /// L6: from when this round may close. Only a commit ends a recovery, since a QC could be one
    /// that liars made in private. And an election's winner that could close its round at once
    /// could pass the lead back to a deposed leader, and could choose between two draws each time.
    pub fn may_close_from(&self) -> Uptime {
        if self.is_recovering() {
            return Uptime::NEVER;
        }
        self.election_began_at.map_or(Uptime(0), |began_at| began_at + SHORTEST_STAY)
    }

    /// L3: by when every peer has pinged a validator that is leaving, and heard that it claims nothing.
    /// A block that names it all the same has come by then.
    pub fn leave_known_at(&self) -> Option<Uptime> {
        Some(self.leaving_since? + self.peers.interval() + 2 * self.timing.quorum_round_trip())
    }

    /// Who will propose the next block. Nobody knows while an election is open.
    pub fn next_proposer(&self) -> Option<ValidatorIndex> {
        let tip = self.tip();
        (self.leader.is_some() || tip.block.round >= self.round).then_some(tip.next_proposer)
    }

    /// The usual round trip to the next proposer.
    pub fn leader_round_trip(&self) -> Option<Duration> {
        match self.next_proposer()? {
            proposer if proposer == self.me => Some(Duration::ZERO),
            proposer => self.peers.round_trip(proposer, self.now),
        }
    }

    /// The latest timestamp that this validator would give a block now (L2). Even the slowest clock accepts it at
    /// once (V2). Liars that feign slow clocks leave it half the skew.
    pub fn horizon(&self) -> Timestamp {
        let skew = self.committee.parameters().max_clock_skew();
        self.clocks.ledger + skew - self.peers.slowest_clock_lag().min(skew / 2)
    }

    /// T2, for a child of `parent`.
    pub fn dating(&self, parent: &Vote) -> Dating {
        let tolerance = self.committee.parameters().clock_tolerance();
        Dating { now: self.clocks, parent_date: parent.date(), tolerance }
    }

    /// V2, T2: whether a child of `parent` is new enough by the ledger's time, and has a date that
    /// may be true. A slow network must still get its votes.
    pub fn accepts_times_of(&self, block: &Block, parent: &Vote) -> bool {
        let parameters = self.committee.parameters();
        let way = self.timing.election_window() + self.timing.leader_timeout();
        let allowed = (2 * parameters.clock_tolerance()).max(parameters.max_clock_skew() + way);
        self.clocks.ledger.since(block.timestamp()) <= allowed
            && self.dating(parent).accepts(block.timestamp(), block.header().date)
    }

    /// V5: whether a block that has just come would pay at a date that our system clock has left behind.
    ///
    /// Neither the ledger's time nor any peer's word counts here, since after an outage both may be
    /// stale. Nor does the backoff, which liars can raise. What a block pays is fixed when it comes,
    /// so it does not matter how long we then take to vote.
    pub fn is_back_dated(&self, block: &Block) -> bool {
        let parameters = self.committee.parameters();
        let way = parameters.max_clock_skew() + STEPS_TO_ARRIVE * self.timing.step();
        let [least, most] = TOLERANCES_TO_ARRIVE.map(|it| it * parameters.clock_tolerance());
        !block.batches().is_empty() && self.clocks.wall.since(block.date()) > way.clamp(least, most)
    }

    /// L2: whether a block with batches would be dated neither back (V5) nor ahead (T2). Empty blocks go on.
    pub fn may_order(&self) -> bool {
        let dating = self.dating(&self.safety.certified());
        self.clocks.wall.since(self.clocks.date) <= dating.tolerance && !dating.is_held_ahead()
    }

    /// V2: nobody votes for a block that is dated too far ahead of its own clock.
    pub fn earliest_vote_for(&self, block: &Block) -> Uptime {
        self.clocks.uptime_at(block.timestamp() - self.committee.parameters().max_clock_skew())
    }
}
