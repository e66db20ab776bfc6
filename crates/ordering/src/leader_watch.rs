//! Deciding when to give up on a round: its leader is dead, is slow, censors or equivocates (L4).
//!
//! A timeout cannot be taken back, and with f validators down a single hasty one would stop the
//! round. So whatever a validator holds against the leader, it only complains, which binds it to
//! nothing. As in Bracha's broadcast, it joins in when f+1 complain, and times out when a quorum
//! does. By then f+1 honest validators have complained to everyone, so none times out alone.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_protocol::{
    Block, Height, Recipients, Round, SignerSet, Timestamp, Uptime, ValidatorIndex, Verified,
};

use crate::blocks::Chain;
use crate::dating::INSTANT;
use crate::job::Task;
use crate::outbox::Outbox;
use crate::pool::Pool;
use crate::slow_voters::SlowVoters;
use crate::timing::{RESEND, SHORTEST_STAY};
use crate::view::View;
use crate::votes::{TimeoutCollector, VoteCollector};
use crate::{DoubleProposal, Message};

/// What the other parts know of the round.
#[derive(Clone, Copy)]
pub(crate) struct Findings<'a> {
    pub chain: &'a Chain,
    pub votes: &'a VoteCollector,
    pub timeouts: &'a TimeoutCollector,
    /// Whether this validator is too far behind to tell what the leader has left out.
    pub is_lagging: bool,
    /// Whether it holds every block up to the tip.
    pub has_followed: bool,
    /// Whether it has found a block invalid that others have voted for.
    pub has_seen_invalid_block: bool,
    /// Whether its own clock keeps it from voting for the next block.
    pub is_clock_behind: bool,
}

/// Watches the rounds from one election to the next.
#[derive(Debug, Default)]
pub(crate) struct LeaderWatch {
    /// The first of them, and the draw that their blocks carry.
    first_round: Round,
    draw: u64,
    /// When the leader last showed a sign of life.
    progressed_at: Uptime,
    /// When the leader became known.
    led_since: Option<Uptime>,
    /// The heights voted for and not yet proven final, and when.
    awaiting_commit: VecDeque<(Height, Uptime)>,
    /// When a block last became final.
    final_at: Uptime,
    /// When a block of this round last had its QC.
    certified_at: Uptime,
    slow_voters: SlowVoters,
    /// Of which round each validator last complained, and when.
    complaints: BTreeMap<ValidatorIndex, (Round, Uptime)>,
    /// Since when the leader should have known that someone gave up the round.
    closing_owed_since: Option<Uptime>,
    /// Since when those who have given it up leave no quorum among those who answer.
    short_of_voters_since: Option<Uptime>,
    /// Whose proofs against the leader have been or are being checked.
    accusers: SignerSet,
    has_equivocated: bool,
    /// When this validator gave up, or last said so again.
    timed_out_at: Option<Uptime>,
}

impl LeaderWatch {
    pub fn new(now: Uptime) -> Self {
        Self { progressed_at: now, ..Self::default() }
    }

    /// The next round has begun. Closing a round must not rid a leader of the complaints against
    /// it, nor of blocks that are not final, nor of the duty to keep block time moving.
    pub fn on_new_round(&mut self, view: &View) {
        let Self { first_round, draw, awaiting_commit, final_at, slow_voters, complaints, .. } =
            std::mem::take(self);
        let fresh = Self::default();
        *self =
            Self { first_round, draw, awaiting_commit, final_at, slow_voters, complaints, ..fresh };
        let certified = view.safety.certified();
        self.on_progress(certified.timestamp + view.timing.step(), view);
        if certified.draw != draw {
            self.on_election(certified.draw, view);
        }
    }

    /// An election has begun, or has passed this validator by. Its winner owes nothing yet.
    pub fn on_election(&mut self, draw: u64, view: &View) {
        (self.first_round, self.draw, self.progressed_at) = (view.round, draw, view.now);
        self.complaints.retain(|_, (round, _)| *round >= view.round);
        self.awaiting_commit.clear();
        self.slow_voters = SlowVoters::default();
    }

    pub fn on_voted(&mut self, block: &Block, view: &View) {
        self.awaiting_commit.push_back((block.height(), view.now));
        self.on_progress(block.timestamp(), view);
    }

    /// A block that is dated far back earns its leader no credit: deadlines must keep passing.
    pub fn on_progress(&mut self, timestamp: Timestamp, view: &View) {
        let fresh_until = timestamp + view.committee.parameters().max_clock_skew() * 2;
        let credited = view.now.min(view.clocks.uptime_at(fresh_until));
        self.progressed_at = self.progressed_at.max(credited);
    }

    pub fn on_certified(&mut self, timestamp: Timestamp, view: &View) {
        self.certified_at = view.now;
        self.on_progress(timestamp, view);
    }

    pub fn on_final(&mut self, height: Height, now: Uptime) {
        self.final_at = now;
        self.awaiting_commit.retain(|(voted, _)| *voted > height);
    }

    pub fn on_complaint(&mut self, from: ValidatorIndex, round: Round, now: Uptime) {
        if round >= self.first_round {
            self.complaints.insert(from, (round, now));
        }
    }

    /// Checks one proof from each peer that the leader has signed two blocks of one rank.
    pub fn on_accusation(
        &mut self,
        from: ValidatorIndex,
        proof: DoubleProposal,
        view: &View,
        out: &mut Outbox,
    ) {
        if !self.has_equivocated && is_against_leader(&proof, view) && self.accusers.insert(from) {
            out.run(Task::DoubleProposal { from, proof });
        }
    }

    /// Everyone passes a true proof on, so that everyone complains.
    pub fn on_equivocation(
        &mut self,
        proof: Verified<DoubleProposal>,
        view: &View,
        out: &mut Outbox,
    ) {
        if is_against_leader(&proof, view) && !std::mem::replace(&mut self.has_equivocated, true) {
            out.send(Recipients::All, Message::DoubleProposal(Box::new(proof.into_inner())));
        }
    }

    pub fn has_timed_out(&self) -> bool {
        self.timed_out_at.is_some()
    }

    /// Notes that this validator gives up now, or says so again.
    pub fn on_timed_out(&mut self, view: &View, out: &mut Outbox) {
        self.timed_out_at = Some(view.now);
        out.wake_after(RESEND);
    }

    pub fn is_resend_due(&self, view: &View, out: &mut Outbox) -> bool {
        self.timed_out_at.is_some_and(|at| out.is_due(at + view.timing.step().max(RESEND)))
    }

    /// Complains if the leader is late, and says whether to time out.
    pub fn review(
        &mut self,
        findings: Findings<'_>,
        pool: &mut Pool,
        view: &View,
        out: &mut Outbox,
    ) -> bool {
        self.led_since = view.leader.map(|_| self.led_since.unwrap_or(view.now));
        let longest =
            self.awaits_slow_voters(findings, view, out).then(|| view.timing.longest_timeout());
        let timeout = longest.unwrap_or_else(|| self.timeout(findings, view, out))
            + wait_for_own_clock(findings, view);
        let is_stalled = out.is_due(if view.is_electing() {
            self.election_deadline(longest, findings, view)
        } else {
            self.progress_deadline(timeout, longest.is_some(), pool, view)
        });
        let is_overdue = is_bundle_overdue(timeout, findings, pool, view, out);
        let has_resigned =
            view.leader.is_some_and(|it| findings.timeouts.has_given_up(it, view.round));
        // A complaint is joined for longer than it counts towards a timeout, so whoever hears
        // it later than the first to time out still joins.
        let recently = view.timing.leader_timeout();
        let is_rejected = complainers(&self.complaints, recently * 3 / 2, view).count()
            >= view.committee.one_honest();
        if self.is_short_of_voters(findings, view, out)
            || is_stalled
            || is_overdue
            || self.is_round_held_open(findings, view, out)
            || has_resigned
            || is_hopeless(findings, view)
            || self.has_equivocated
            || is_rejected
        {
            self.complain(pool, view, out);
        }
        // Whoever has just started gives up the round whatever its leader has done. So timeouts are
        // not added to complaints to make f+1, or after f restarts one complaint would do.
        let given_up = findings.timeouts.count(view.round);
        let is_undecided = |&it: &_| !findings.timeouts.has_given_up(it, view.round);
        let complaining =
            complainers(&self.complaints, recently, view).filter(is_undecided).count();
        given_up >= view.committee.one_honest() || given_up + complaining >= view.committee.quorum()
    }

    /// L13. A leader that is gone, or a member that has given up, calls for a new round in any case.
    fn awaits_slow_voters(
        &mut self,
        findings: Findings<'_>,
        view: &View,
        out: &mut Outbox,
    ) -> bool {
        let pledged_at = self.oldest_vote_at().or(self.led_since.filter(|_| view.is_electing()));
        let objectors = complainers(&self.complaints, view.timing.leader_timeout() * 3 / 2, view);
        let is_gone = |leader| leader != view.me && view.peers.is_gone(leader, view.now);
        self.slow_voters.are_awaited(pledged_at, objectors, findings.votes, view, out)
            && !findings.timeouts.has_anyone_given_up()
            && !findings.has_seen_invalid_block
            && !view.next_proposer().is_some_and(is_gone)
    }

    /// The one timeout rule. A late commit gets the long timeout, because it is the voters' doing:
    /// every honest validator gets a block that f+1 have voted for (L7), and a leader that splits
    /// the vote convicts itself. Deposing the leader would not make a slow voter quicker.
    fn timeout(&self, findings: Findings<'_>, view: &View, out: &mut Outbox) -> Duration {
        let (usual, long) = (view.timing.leader_timeout(), view.timing.long_timeout());
        if usual > long {
            // Our own slowness, which may be the memory of a pause, does not explain a dead leader.
            let is_gone = |leader| leader != view.me && view.peers.is_gone(leader, view.now);
            // One that has closed its round has nothing more to do.
            let is_awaited = view.tip().next_round() <= view.round;
            let is_dead = is_awaited
                && view.leader.is_some_and(is_gone)
                && out.is_due(self.progressed_at + long);
            return if is_dead { long } else { usual };
        }
        let is_commit_late = self.oldest_vote_at().is_some_and(|at| out.is_due(at + usual));
        let may_be_hopeless =
            findings.has_seen_invalid_block || lacks_quorum(findings, view, |_| true);
        if is_commit_late && !may_be_hopeless { long } else { usual }
    }

    fn oldest_vote_at(&self) -> Option<Uptime> {
        self.awaiting_commit.front().map(|&(_, voted_at)| voted_at)
    }

    /// When a block that we voted for should be final, or the next should have come.
    fn progress_deadline(
        &self,
        timeout: Duration,
        awaits_slow_voters: bool,
        pool: &Pool,
        view: &View,
    ) -> Uptime {
        let is_unopened = view.tip().block.round < view.round;
        let pause = if is_unopened { Duration::ZERO } else { view.timing.idle_interval() };
        // While blocks go on becoming final, a late one only queues behind them at a slow voter.
        let moved_at =
            if awaits_slow_voters { self.final_at.max(self.certified_at) } else { self.final_at };
        let voted_at = self.oldest_vote_at().map(|at| moved_at.clamp(at, at + timeout));
        let awaited = [voted_at, pool.stater.unanswered_since()];
        awaited.into_iter().flatten().fold(self.progressed_at + pause, Uptime::min) + timeout
    }

    /// When a candidate should have its QC, or with that, should be final.
    fn election_deadline(
        &self,
        longest: Option<Duration>,
        findings: Findings<'_>,
        view: &View,
    ) -> Uptime {
        if view.leader.is_none() && findings.votes.is_deadlocked(view) {
            return view.now;
        }
        let timeout = view.timing.election_timeout();
        let closes_at = view.window_closes_at().unwrap_or(view.now);
        // Liars can make one validator vote before its window ends. The others will not have.
        let voted_at = self.oldest_vote_at().unwrap_or(closes_at).max(closes_at);
        // A split vote shows early, so the QC gets less time than the commit.
        let for_qc = timeout * 3 / 5;
        if self.is_worth_waiting_for(findings, view) {
            let patience = view.timing.long_timeout().max(view.timing.leader_timeout() * 3 / 5);
            // Liars can split the vote of a patient election.
            let longest = longest.filter(|_| is_unanimous(findings, view));
            self.led_since.unwrap_or(voted_at) + longest.unwrap_or(patience)
        } else if view.leader.is_some() {
            voted_at + timeout
        } else {
            voted_at + for_qc
        }
    }

    /// Whether an election may only need more time. If the honest all vote alike and none gives up, they
    /// need nobody else, and otherwise everyone hears of it. But any liar can feign dissent, so a patient
    /// election pays no heed to that. It waits for the slow, and one that complains without a vote is not.
    fn is_worth_waiting_for(&self, findings: Findings<'_>, view: &View) -> bool {
        let is_of_round =
            |it| matches!(it, Message::Vote(vote) if vote.statement.block.round == view.round);
        let is_waiting = |it| {
            self.complaints.get(&it).is_none_or(|&(round, _)| round < view.round)
                || findings.votes.cast_by(it).any(is_of_round)
        };
        is_unanimous(findings, view)
            || (view.timing.is_patient() && !lacks_quorum(findings, view, is_waiting))
    }

    /// Whether only a later round can have a quorum, as when a needed member has restarted. Neither
    /// our own slowness nor a long block interval is a reason to wait then.
    fn is_short_of_voters(
        &mut self,
        findings: Findings<'_>,
        view: &View,
        out: &mut Outbox,
    ) -> bool {
        let is_short = view.timing.is_quorum_in_reach() && lacks_quorum(findings, view, |_| true);
        self.short_of_voters_since =
            is_short.then(|| self.short_of_voters_since.unwrap_or(view.now));
        let timeout = view.timing.config().leader_timeout;
        self.short_of_voters_since.is_some_and(|since| out.is_due(since + timeout))
    }

    /// Whether the leader keeps out a validator that can vote again only in a later round (L8).
    fn is_round_held_open(
        &mut self,
        findings: Findings<'_>,
        view: &View,
        out: &mut Outbox,
    ) -> bool {
        if view.leader.is_none() || !findings.timeouts.has_anyone_given_up() {
            return false;
        }
        let since = *self.closing_owed_since.get_or_insert(view.now);
        // It may take two ping intervals to hear of that, and may not close a round that is new.
        let timeout = (2 * SHORTEST_STAY).max(3 * view.timing.leader_timeout());
        out.is_due(since + 2 * view.peers.interval() + timeout)
    }

    /// The leader may be late only because a message was lost, so all is sent again.
    fn complain(&mut self, pool: &mut Pool, view: &View, out: &mut Outbox) {
        let interval = view.timing.leader_timeout() / 2;
        if self.complaints.get(&view.me).is_none_or(|&(_, last)| out.is_due(last + interval)) {
            self.on_complaint(view.me, view.round, view.now);
            out.wake_after(interval);
            pool.repeat();
            pool.bundles.own(view).for_each(|message| out.send(Recipients::All, message));
            out.send(Recipients::All, Message::Complaint(view.round));
            out.wake_after(INSTANT);
        }
    }
}

/// Who has complained within this time. Of a round still to come it counts only once that has.
fn complainers(
    complaints: &BTreeMap<ValidatorIndex, (Round, Uptime)>,
    within: Duration,
    view: &View,
) -> impl Iterator<Item = ValidatorIndex> {
    let counts = move |round, at| round <= view.round && view.now.since(at) < within;
    complaints.iter().filter(move |(_, (round, at))| counts(*round, *at)).map(|(it, _)| *it)
}

/// An honest peer may show another signer's block: a round has two leaders in turn if the one before
/// it is first closed and then timed out (L1).
fn is_against_leader(proof: &DoubleProposal, view: &View) -> bool {
    [proof.first, proof.second]
        .iter()
        .all(|it| it.statement.0.round == view.round && Some(it.share.signer) == view.leader)
}

/// Whether nobody is known to stand in the way of this election's winner.
fn is_unanimous(findings: Findings<'_>, view: &View) -> bool {
    !findings.timeouts.has_anyone_given_up()
        && (view.leader.is_some() || findings.votes.is_unanimous(view.round))
}

/// Whether some have given up the round, and too few of the others that count answer pings to make
/// a quorum. Liars are too few to make it so by themselves.
fn lacks_quorum(
    findings: Findings<'_>,
    view: &View,
    counts: impl Fn(ValidatorIndex) -> bool,
) -> bool {
    let may_vote = |&it: &ValidatorIndex| {
        counts(it)
            && !findings.timeouts.has_given_up(it, view.round)
            && (it == view.me || view.peers.round_trip(it, view.now).is_some())
    };
    findings.timeouts.has_anyone_given_up()
        && view.committee.members().filter(may_vote).count() < view.committee.quorum()
}

/// Whether the banned and those who have given up the round leave no quorum. Liars are too few to
/// make it so by themselves. A peer that is only silent may be slow, and does not count. Without
/// bans, f+1 timeouts end the round anyway.
fn is_hopeless(findings: Findings<'_>, view: &View) -> bool {
    let banned = view.suspects.banned();
    let may_vote = |&it: &ValidatorIndex| {
        !banned.contains(it) && !findings.timeouts.has_given_up(it, view.round)
    };
    !banned.is_empty()
        && findings.timeouts.has_anyone_given_up()
        && view.committee.members().filter(may_vote).count() < view.committee.quorum()
}

/// Whether the leader should have proposed a bundle by now.
fn is_bundle_overdue(
    timeout: Duration,
    findings: Findings<'_>,
    pool: &Pool,
    view: &View,
    out: &mut Outbox,
) -> bool {
    if findings.is_lagging {
        return false;
    }
    let can_judge_winner = findings.has_followed && view.leader.is_some_and(|it| it != view.me);
    // A candidate can propose nothing more until its slowest voter has voted.
    let since = pool.bundles.owed_since(findings.chain, view).filter(|_| !view.is_electing());
    (can_judge_winner && pool.bundles.is_left_out_by_winner(findings.chain, view))
        || since.is_some_and(|since| out.is_due(since + timeout))
}

/// An honest leader dates a block up to half the skew ahead, and a slow clock must wait that out.
fn wait_for_own_clock(findings: Findings<'_>, view: &View) -> Duration {
    let dated_ahead = view.committee.parameters().max_clock_skew() / 2;
    if findings.is_clock_behind { dated_ahead } else { Duration::ZERO }
}
