//! The state machine that joins the parts of this crate.
//!
//! Each part owns its state, and reads the rest through a [`View`]. An input (`inputs.rs`) only
//! hands a part what it brings. `advance` (`steps.rs`) then takes every step that has become
//! possible, so the order of arrival never matters.

mod inputs;
mod signing;
mod steps;

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Bans, Committee, Height, LinkSigner, Now, SignerSet, Uptime, ValidatorIndex, Verified,
};

use crate::blocks::BlockStore;
use crate::election::Election;
use crate::handshake::Handshake;
use crate::leader_watch::LeaderWatch;
use crate::loss::Acceptances;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::pool::Pool;
use crate::proposals::{ProposalInbox, Slots};
use crate::proposer::Proposer;
use crate::roll_call::RollCall;
use crate::safety::Safety;
use crate::succession::{Contender, LONGEST_LEAVING, Succession};
use crate::timing::Timing;
use crate::view::View;
use crate::votes::{SyncInbox, TimeoutCollector, VoteCollector};
use crate::{Config, Restored, Status};

/// How long the sender of a false signature is ignored. It is short, so that a validator which has
/// been repaired can help to make a quorum within P6's 10 s.
const BAN: Duration = Duration::from_secs(8);

/// One validator's part in agreeing on the order of blocks.
///
/// Every input takes the time, which must never go back, and appends to `actions`.
pub struct Ordering {
    view: View,
    out: Outbox,
    /// Until a quorum has answered after the start.
    handshake: Option<Handshake>,
    roll_call: RollCall,

    blocks: BlockStore,
    pool: Pool,
    proposals: ProposalInbox,
    slots: Slots,
    votes: VoteCollector,
    timeouts: TimeoutCollector,
    sync_inbox: SyncInbox,
    succession: Succession,
    failed_rounds: u64,
    watch: LeaderWatch,

    // These two start afresh in each round.
    proposer: Proposer,
    election: Option<Election>,
}

impl Ordering {
    /// A validator that has just started. It signs nothing until a quorum has answered it (S6).
    pub fn new(
        committee: Arc<Committee>,
        me: ValidatorIndex,
        link_key: Arc<dyn LinkSigner>,
        config: Config,
        restored: Restored,
        clocks: Now,
    ) -> Self {
        let newest = restored.records.iter().max_by_key(|record| record.sequence);
        let mut safety = Safety::new(committee.clone(), newest, restored.past);
        let incumbent = restored.incumbent.filter(|&it| committee.contains(it));
        incumbent.into_iter().for_each(|leader| safety.set_first_leader(leader));
        if let Some(proof) = restored.proof.clone() {
            safety.observe_committed(Verified::assume(proof));
        }
        let now = clocks.uptime;
        let mut peers = Peers::new(&committee, now);
        if newest.is_some() || restored.proof.is_some() {
            peers.on_restart();
        }
        let view = View {
            me,
            now,
            clocks,
            round: safety.sync_info().round(),
            leader: None,
            election_began_at: None,
            leaving_since: None,
            safety,
            timing: Timing::new(config, &committee),
            peers,
            suspects: Bans::new(BAN),
            acceptances: Acceptances::new(&restored, &committee),
            committee,
        };
        let mut votes = VoteCollector::new(&view.committee);
        votes.forget_settled(&view);
        Self {
            out: Outbox::new(now),
            handshake: Some(Handshake::new(&restored)),
            roll_call: RollCall::new(&restored.roll_call, &view),
            blocks: BlockStore::new(&restored, &view),
            pool: Pool::new(link_key),
            proposals: ProposalInbox::default(),
            slots: Slots::default(),
            votes,
            timeouts: TimeoutCollector::default(),
            sync_inbox: SyncInbox::default(),
            succession: Succession::new(&view.committee, &restored.deposed_at, now),
            failed_rounds: 0,
            proposer: Proposer::new(now),
            watch: LeaderWatch::new(now),
            election: None,
            view,
        }
    }

    /// When there is next something to do, if no input comes first.
    pub fn next_wake(&self) -> Uptime {
        self.out.next_wake()
    }

    /// Who will propose the next block, as far as this validator can tell.
    pub fn next_proposer(&self) -> Option<ValidatorIndex> {
        self.view.next_proposer()
    }

    /// Tells how far this validator's execution trails the chain. A lag that lasts makes
    /// it rank as a leader as if it were that much further away.
    pub fn set_execution_lag(&mut self, lag: Duration) {
        self.view.peers.note_execution_lag(lag);
    }

    /// Tells how much further apart blocks should be, because the quorum is slow (L2).
    pub fn set_pace(&mut self, pace: Duration) {
        self.view.timing.pace = pace;
    }

    /// Tells whether this validator may be stopped at any moment. It then claims nothing, so it passes
    /// the lead on, and nobody names it (L3).
    pub fn set_leaving(&mut self, now: Uptime, is_leaving: bool) {
        self.view.leaving_since = is_leaving.then(|| self.view.leaving_since.unwrap_or(now));
    }

    /// Whether it is leaving, and has done what it can to spare the others an election.
    pub fn may_leave(&self, now: Uptime) -> bool {
        let view = &self.view;
        let leads = [view.leader, view.next_proposer()].contains(&Some(view.me));
        let has_no_heir = || contenders(&self.blocks, &self.votes, &self.timeouts, view).is_empty();
        let is_known = view.committee.size() == 1 || view.leave_known_at() <= Some(now);
        view.leaving_since.is_some_and(|since| {
            now >= since + LONGEST_LEAVING || (is_known && (!leads || has_no_heir()))
        })
    }

    /// The first height committed above the rounds that were sat out after the start.
    /// Once it is executed too, this validator no longer counts among the faulty.
    pub fn rejoined_at(&self) -> Option<Height> {
        self.blocks.rejoined_at()
    }

    /// The height of the highest block that is known to be certified.
    pub fn certified_height(&self) -> Height {
        self.view.certified_height()
    }

    /// Whether the last committed block is the newest that a quorum has lately shown, and our own
    /// clock is not what makes it look old (C5).
    pub fn is_commit_newest(&self, skew: Duration) -> bool {
        let rank = self.blocks.chain().committed().rank();
        rank >= self.view.sync_info().committed_rank()
            && self.view.peers.were_none_beyond(rank, self.view.now)
            && self.view.peers.is_own_clock_shared(skew * 2, self.view.clocks)
    }

    /// The usual round trip to a peer, if it has answered recently.
    pub fn round_trip_to(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.view.peers.round_trip(peer, self.view.now)
    }

    /// How old a peer's pings look if they meet no queue. That holds the difference between our clocks.
    pub fn ping_age_of(&self, peer: ValidatorIndex) -> Duration {
        self.view.peers.ping_age(peer, self.view.clocks)
    }

    /// The shortest recent round trip to a quorum, if a quorum answers.
    pub fn quorum_round_trip(&self) -> Option<Duration> {
        self.view.peers.quorum_round_trip().map(|measured| measured.best)
    }

    /// When the last block came, and how soon one could that holds each signer's word on a new batch
    /// of ours, quickest first.
    pub fn sealing_beat(&self) -> (Uptime, Vec<(Duration, ValidatorIndex)>) {
        self.pool.stater.sealing_beat(&self.view)
    }

    /// How long a quorum takes to vouch for a batch, beyond the time on the wire (L11).
    pub fn quorum_delay(&self) -> Duration {
        self.view.peers.quorum_delay(self.view.suspects.banned(), self.view.now)
    }

    /// The peers that are treated as crashed, because they have lately sent something false.
    pub fn banned(&self) -> &SignerSet {
        self.view.suspects.banned()
    }

    /// How long each live peer has lately taken to vouch, by its own word (L11).
    pub fn average_delays(&self) -> impl Iterator<Item = (ValidatorIndex, Duration)> {
        self.view.peers.average_delays(self.view.now)
    }

    /// The members that take far longer than most to vouch, or have lately done so (L12).
    pub fn slow_members(&self) -> SignerSet {
        self.view.peers.slow_members(self.view.me, self.view.now)
    }

    /// When leaders were lately deposed, for the next epoch's [`Restored`] (L3).
    pub fn deposed_at(&self) -> Vec<Uptime> {
        self.succession.deposed_at(&self.view).collect()
    }

    /// A view for operators.
    pub fn status(&self) -> Status {
        Status {
            round: self.view.round,
            leader: self.view.leader,
            certified: self.view.certified_height(),
            proven: self.view.proven_height(),
            committed: self.blocks.chain().committed().height,
            has_forgotten: self.view.safety.has_forgotten(),
            awaited: self.roll_call.awaited(&self.view).collect(),
            awaits_only_blocks: self.roll_call.have_all_answered(),
            ending: self.view.ending_of_acceptance(),
            failed_rounds: self.failed_rounds,
            waiting_certificates: self.pool.bundles.waiting_count(self.blocks.chain()),
            quorum_round_trip: self.quorum_round_trip(),
            leader_timeout: self.view.timing.leader_timeout(),
        }
    }

    /// The whole committee: the leader first, then the others in the order in which this validator
    /// would pass them the lead.
    pub fn upcoming_leaders(&self) -> Vec<ValidatorIndex> {
        let view = &self.view;
        let leader = self.next_proposer().or(view.leader);
        let mut contenders = contenders(&self.blocks, &self.votes, &self.timeouts, view);
        self.succession.rank(leader.unwrap_or(view.me), &mut contenders, view.now);
        let ranked = contenders.into_iter().map(|(validator, _)| validator);
        let mut listed = SignerSet::default();
        let everyone = leader.into_iter().chain(ranked).chain(view.committee.members());
        everyone.filter(|&validator| listed.insert(validator)).collect()
    }
}

/// The quorum round trip that this validator claims, if it could lead right now.
fn own_claim(blocks: &BlockStore, view: &View) -> Option<Duration> {
    let is_fit = blocks.rejoined_at().is_some() && !blocks.is_lagging(view) && view.takes_part();
    view.peers.own_claim().filter(|_| is_fit && view.leaving_since.is_none())
}

/// Everyone who has lately said that it is fit to lead, and has not shown otherwise.
fn contenders(
    blocks: &BlockStore,
    votes: &VoteCollector,
    timeouts: &TimeoutCollector,
    view: &View,
) -> Vec<Contender> {
    let claim_of = |validator| {
        if validator == view.me {
            return own_claim(blocks, view);
        }
        let is_trusted = !view.suspects.banned().contains(validator)
            && !votes.is_accused(validator)
            && !timeouts.has_given_up(validator, view.round);
        view.peers.claim_of(validator, view.now).filter(|_| is_trusted)
    };
    view.committee.members().filter_map(|it| Some((it, claim_of(it)?))).collect()
}
