//! Deciding when to give up on a round: its leader is dead, is slow, censors or equivocates (L4).
//!
//! A timeout cannot be taken back, and with f validators down a single hasty one would stop the
//! round. So a validator first complains, which binds it to nothing, and times out only once f+1
//! validators have complained or timed out.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_protocol::{
    Block, Certificate, Height, Recipients, SignerSet, Timestamp, ValidatorIndex, Verified,
};

use crate::context::{Outbox, View};
use crate::job::Task;
use crate::pool::Pool;
use crate::votes::{TimeoutCollector, VoteCollector};
use crate::{DoubleProposal, Message};

/// How often a timeout is sent again. It never backs off, so that a healed network moves on at
/// once, however long it was cut.
const TIMEOUT_RESEND: Duration = Duration::from_millis(500);
/// How long a leader has to close a round that someone has given up (L8), on top of the two ping
/// intervals that it may take to hear of that.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(4);

/// What the other parts know of the round.
#[derive(Clone, Copy)]
pub(crate) struct Findings<'a> {
    pub votes: &'a VoteCollector,
    pub timeouts: &'a TimeoutCollector,
    /// Whether this validator is too far behind to tell what the leader has left out.
    pub is_lagging: bool,
    /// Whether it holds every block up to the tip.
    pub has_followed: bool,
    /// Whether it has found a block invalid that others have voted for.
    pub has_seen_invalid_block: bool,
}

/// Watches one round.
#[derive(Debug, Default)]
pub(crate) struct LeaderWatch {
    /// When the leader last showed a sign of life.
    progressed_at: Timestamp,
    /// When the leader became known.
    led_since: Option<Timestamp>,
    /// The heights voted for and not yet proven final, and when.
    awaiting_commit: VecDeque<(Height, Timestamp)>,
    /// When each validator last complained.
    complaints: BTreeMap<ValidatorIndex, Timestamp>,
    /// Since when the leader should have known that someone gave up the round.
    closing_owed_since: Option<Timestamp>,
    /// Whose proofs against the leader have been or are being checked.
    accusers: SignerSet,
    has_equivocated: bool,
    /// When this validator gave up, or last said so again.
    timed_out_at: Option<Timestamp>,
}

impl LeaderWatch {
    pub fn new(now: Timestamp) -> Self {
        Self { progressed_at: now, ..Self::default() }
    }

    pub fn on_voted(&mut self, block: &Block, view: &View) {
        self.awaiting_commit.push_back((block.height(), view.now));
        self.on_progress(block.timestamp(), view);
    }

    /// A block that is dated far back earns its leader no credit: deadlines must keep passing.
    pub fn on_progress(&mut self, timestamp: Timestamp, view: &View) {
        let credited = view.now.min(timestamp + view.committee.parameters().max_clock_skew() * 2);
        self.progressed_at = self.progressed_at.max(credited);
    }

    pub fn on_final(&mut self, height: Height) {
        self.awaiting_commit.retain(|(voted, _)| *voted > height);
    }

    pub fn on_complaint(&mut self, from: ValidatorIndex, now: Timestamp) {
        self.complaints.insert(from, now);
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

    /// Everyone passes a true proof on, or liars could make one validator time out alone.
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
        out.wake_after(TIMEOUT_RESEND);
    }

    pub fn is_resend_due(&self, view: &View, out: &mut Outbox) -> bool {
        self.timed_out_at.is_some_and(|at| out.is_due(at + view.timing.step().max(TIMEOUT_RESEND)))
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
        let timeout = self.timeout(findings, view, out);
        let is_stalled = out.is_due(if view.is_electing() {
            self.election_deadline(findings, view)
        } else {
            self.progress_deadline(timeout, view)
        });
        let overdue = overdue_certificate(timeout, findings, pool, view, out).cloned();
        if is_stalled || overdue.is_some() || self.is_round_held_open(findings, view, out) {
            self.complain(overdue, pool, view, out);
        }
        let has_resigned =
            view.leader.is_some_and(|it| findings.timeouts.has_given_up(it, view.round));
        // In an election there is no working leader to protect, and no time to lose.
        (is_stalled && view.is_electing())
            || has_resigned
            || self.has_equivocated
            || self.is_leader_rejected(findings.timeouts, view)
    }

    /// The one timeout rule. A late commit gets the long timeout, because it is the voters' doing:
    /// every honest validator gets a block that f+1 have voted for (L7), and a leader that splits
    /// the vote convicts itself. Deposing the leader would not make a slow voter quicker.
    ///
    /// But a voter that has timed out will never vote, and a leader can make one do that alone.
    fn timeout(&self, findings: Findings<'_>, view: &View, out: &mut Outbox) -> Duration {
        let (usual, long) = (view.timing.leader_timeout(), view.timing.long_timeout());
        if usual > long {
            // Our own slowness, which may be the memory of a pause, does not explain a dead leader.
            let is_gone = |leader| leader != view.me && view.peers.is_gone(leader, view.now);
            let is_dead = view.leader.is_some_and(is_gone) && out.is_due(self.progressed_at + long);
            return if is_dead { long } else { usual };
        }
        let is_commit_late = self.oldest_vote_at().is_some_and(|at| out.is_due(at + usual));
        let may_be_hopeless =
            findings.has_seen_invalid_block || findings.timeouts.has_anyone_given_up();
        if is_commit_late && !may_be_hopeless { long } else { usual }
    }

    fn oldest_vote_at(&self) -> Option<Timestamp> {
        self.awaiting_commit.front().map(|&(_, voted_at)| voted_at)
    }

    /// When a block that we voted for should be final, or the next should have come.
    fn progress_deadline(&self, timeout: Duration, view: &View) -> Timestamp {
        let is_unopened = view.tip().block.round < view.round;
        let pause = if is_unopened { Duration::ZERO } else { view.timing.idle_interval() };
        self.oldest_vote_at().unwrap_or(Timestamp::NEVER).min(self.progressed_at + pause) + timeout
    }

    /// When a candidate should have its QC, or with that, should be final.
    fn election_deadline(&self, findings: Findings<'_>, view: &View) -> Timestamp {
        let timeout = view.timing.leader_timeout();
        let closes_at = view.election_began_at.unwrap_or(view.now) + view.timing.election_window();
        let voted_at = self.oldest_vote_at().unwrap_or(closes_at);
        // A split vote shows early, so the QC gets less time than the commit.
        let for_qc = timeout * 3 / 5;
        if is_unanimous(findings, view) {
            self.led_since.unwrap_or(voted_at) + for_qc.max(view.timing.long_timeout())
        } else if view.leader.is_some() {
            voted_at.max(closes_at) + timeout
        } else {
            voted_at + for_qc
        }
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
        let timeout = CLOSING_TIMEOUT.max(3 * view.timing.leader_timeout());
        out.is_due(since + 2 * view.peers.interval() + timeout)
    }

    /// Everyone who gets the overdue certificate passes it on and times it, so that
    /// censoring one author draws complaints from all.
    fn complain(
        &mut self,
        overdue: Option<Certificate>,
        pool: &mut Pool,
        view: &View,
        out: &mut Outbox,
    ) {
        let interval = view.timing.leader_timeout() / 2;
        if self.complaints.get(&view.me).is_none_or(|&last| out.is_due(last + interval)) {
            self.complaints.insert(view.me, view.now);
            out.wake_after(interval);
            overdue.iter().for_each(|certificate| pool.on_own_complaint(certificate, view.now));
            out.send(Recipients::All, Message::Complaint { round: view.round, overdue });
        }
    }

    /// Whether f+1 validators have given up on this round, or f+1 have complained recently.
    ///
    /// The two are not added up. Whoever has just started gives up the round whatever its leader
    /// has done, so after f restarts one complaint would do. If f or fewer have given up and the
    /// round is stuck, f+1 honest validators are left to complain.
    fn is_leader_rejected(&self, timeouts: &TimeoutCollector, view: &View) -> bool {
        let timeout = view.timing.leader_timeout();
        let complaints = self.complaints.values().filter(|&&at| view.now.since(at) < timeout);
        complaints.count().max(timeouts.count(view.round)) >= view.committee.one_honest()
    }
}

/// An honest peer may show another signer's block: a round has two leaders in turn if the one before
/// it is first closed and then timed out (L1).
fn is_against_leader(proof: &DoubleProposal, view: &View) -> bool {
    [proof.first, proof.second]
        .iter()
        .all(|it| it.statement.0.round == view.round && Some(it.share.signer) == view.leader)
}

/// Whether an election will succeed if only it is given more time. If the honest all vote alike and
/// none gives up, they need nobody else, and otherwise everyone hears of it. Any liar can make this
/// false.
fn is_unanimous(findings: Findings<'_>, view: &View) -> bool {
    !findings.timeouts.has_anyone_given_up()
        && (view.leader.is_some() || findings.votes.is_unanimous(view.round))
}

/// A certificate that the leader should have proposed by now.
fn overdue_certificate<'a>(
    timeout: Duration,
    findings: Findings<'_>,
    pool: &'a Pool,
    view: &View,
    out: &mut Outbox,
) -> Option<&'a Certificate> {
    if findings.is_lagging {
        return None;
    }
    let can_judge_winner = findings.has_followed && view.leader.is_some_and(|it| it != view.me);
    if let Some(owed) = pool.owed_by_winner(view).filter(|_| can_judge_winner) {
        return Some(owed);
    }
    // A candidate can propose nothing more until its slowest voter has voted.
    if view.is_electing() && is_unanimous(findings, view) {
        return None;
    }
    let (since, certificate) = pool.longest_waiting(view)?;
    out.is_due(since + timeout).then_some(certificate)
}
