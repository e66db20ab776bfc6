//! Getting rid of a leader that is dead, drags or censors (L4).
//!
//! A timeout cannot be taken back, and with f validators down a single hasty one
//! would stop the round. So a validator first complains, which binds it to
//! nothing, and times out only once f+1 validators are dissatisfied.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{
    Certificate, Recipients, Round, Signed, Timestamp, ValidatorIndex, Verified,
};

use super::Ordering;
use super::leading::MAX_UNCERTIFIED;
use super::rounds::Turn;
use crate::job::Task;
use crate::{Action, Message, Timeout, TimeoutCertificate};

/// It never backs off, so that a healed network moves on at once however long it was cut.
const TIMEOUT_RESEND: Duration = Duration::from_millis(500);

/// Beyond two pings, by which it hears of it, a leader has this long to close a round (L9).
const CLOSING_PATIENCE: Duration = Duration::from_secs(4);

/// Each validator's latest timeout, unchecked.
#[derive(Debug, Default)]
pub(super) struct Timeouts {
    latest: BTreeMap<ValidatorIndex, Signed<Timeout>>,
    is_checking: bool,
}

impl Timeouts {
    pub fn of_round(&self, round: Round) -> impl Iterator<Item = &Signed<Timeout>> {
        self.latest.values().filter(move |timeout| timeout.statement.round == round)
    }

    pub fn has_given_up(&self, validator: ValidatorIndex, round: Round) -> bool {
        self.latest.get(&validator).is_some_and(|timeout| timeout.statement.round == round)
    }

    pub fn forget(&mut self, validator: ValidatorIndex) {
        self.latest.remove(&validator);
    }

    pub fn forget_before(&mut self, round: Round) {
        self.latest.retain(|_, timeout| timeout.statement.round >= round);
    }
}

impl Ordering {
    pub(super) fn on_complaint(
        &mut self,
        from: ValidatorIndex,
        round: Round,
        overdue: Option<Certificate>,
    ) {
        if round == self.turn.round {
            self.turn.complaints.insert(from, self.now);
        }
        if let Some(certificate) = overdue {
            self.witnessing.left_out_at = Some(self.now);
            self.witness(from, certificate);
        }
    }

    pub(super) fn on_timeout(&mut self, from: ValidatorIndex, timeout: Signed<Timeout>) {
        if timeout.share.signer != from {
            return self.suspect(from);
        }
        if timeout.statement.round >= self.turn.round {
            self.timeouts.latest.insert(from, timeout);
        }
    }

    /// A block that is dated far back earns its leader no credit: deadlines must keep passing.
    pub(super) fn note_progress(&mut self, timestamp: Timestamp) {
        let credited = self.now.min(timestamp + self.committee.parameters().max_clock_skew() * 2);
        self.turn.progressed_at = self.turn.progressed_at.max(credited);
    }

    /// Whether this validator is too far behind to judge a leader, or to be one.
    pub(super) fn is_lagging(&self) -> bool {
        self.lag() > MAX_UNCERTIFIED
    }

    pub(super) fn watch_leader(&mut self) {
        let Some(fence) = self.safety.fence() else { return };
        if let Some(timed_out_at) = self.turn.timed_out_at {
            let interval = self.timing.step().max(TIMEOUT_RESEND);
            if self.is_due(timed_out_at + interval) {
                self.turn.timed_out_at = Some(self.now);
                self.wake_after(interval);
                self.send_timeout(Recipients::All);
            }
            return;
        }
        // A candidate can propose nothing until its slowest voter has voted.
        let is_excused = self.is_electing() && self.is_election_unanimous();
        let passed_at = self.longest_waiting().filter(|_| !is_excused).map(|(since, _)| since);
        let patience = self.patience_with_leader(passed_at);
        let is_stalled = self.is_due(self.stall_deadline(patience));
        let is_overdue = passed_at.is_some_and(|since| self.is_due(since + patience));
        let overdue = is_overdue.then(|| Some(self.longest_waiting()?.1.clone())).flatten();
        if is_stalled || overdue.is_some() || self.is_round_held_open() {
            self.complain(overdue);
        }
        let round = self.turn.round;
        let has_resigned = self.turn.leader.is_some_and(|it| self.timeouts.has_given_up(it, round));
        // In a recovery there is no working leader to protect, and no time to lose.
        let is_recovery_stalled = is_stalled && self.is_electing();
        if round <= fence || has_resigned || is_recovery_stalled || self.is_leader_rejected() {
            self.time_out();
        }
    }

    /// It stays true for the round, or a liar could start our clock, replace its timeout with a later
    /// one before we tell the leader, and show the first again when the time is up.
    pub(super) fn has_anyone_given_up(&self) -> bool {
        self.turn.deserted_since.is_some()
            || self.timeouts.of_round(self.turn.round).next().is_some()
    }

    /// Whether the leader keeps out a validator that can vote again only in a later round (L9).
    fn is_round_held_open(&mut self) -> bool {
        if self.turn.leader.is_none() || !self.has_anyone_given_up() {
            return false;
        }
        let since = *self.turn.deserted_since.get_or_insert(self.now);
        let patience = CLOSING_PATIENCE.max(3 * self.timing.patience());
        self.is_due(since + 2 * self.ping_interval() + patience)
    }

    /// When a block that we voted for should be final, or the next should have come, if that is sooner.
    fn stall_deadline(&self, patience: Duration) -> Timestamp {
        let Turn { progressed_at, led_since, .. } = self.turn;
        let awaited_since = self.turn.awaiting_commit.front().map(|&(_, voted_at)| voted_at);
        if self.is_electing() {
            // The QC and the commit are timed apart, so that a split vote is given up sooner.
            let window_ends_at = progressed_at + self.timing.recovery_window();
            let since = led_since.or(awaited_since).unwrap_or(window_ends_at);
            return since + self.timing.election_step(self.is_election_unanimous());
        }
        let is_unopened = self.tip().block.round < self.turn.round;
        let pause = if is_unopened { Duration::ZERO } else { self.timing.idle_interval() };
        awaited_since.unwrap_or(Timestamp::NEVER).min(progressed_at + pause) + patience
    }

    /// Whether this is a recovery round, and none of its blocks is proven final yet.
    pub(super) fn is_electing(&self) -> bool {
        self.turn.recovery.is_some()
            && self.safety.standing().committed_rank().round < self.turn.round
    }

    /// Whether the election lacks nothing but time. If the honest all vote alike and none gives up,
    /// they need nobody else, and otherwise everyone hears of it. Any liar can make this false.
    fn is_election_unanimous(&self) -> bool {
        !self.has_anyone_given_up()
            && (self.turn.leader.is_some() || self.votes.is_unanimous(self.turn.round))
    }

    /// The certificate that the leader has had for longest, and since when.
    fn longest_waiting(&self) -> Option<(Timestamp, &Certificate)> {
        if self.collector? == self.me || self.is_lagging() {
            return None;
        }
        let skew = self.committee.parameters().max_clock_skew();
        self.pool.longest_waiting(self.timing.patience() + skew)
    }

    /// Everyone who gets the overdue certificate passes it on and times it, so that
    /// censoring one author draws complaints from all.
    fn complain(&mut self, overdue: Option<Certificate>) {
        let interval = self.timing.patience() / 2;
        let last = self.turn.complaints.get(&self.me).copied();
        if last.is_none_or(|last| self.is_due(last + interval)) {
            self.turn.complaints.insert(self.me, self.now);
            self.wake_after(interval);
            if overdue.is_some() {
                self.witnessing.left_out_at = Some(self.now);
                self.pool.pass_again();
            }
            self.send(Recipients::All, Message::Complaint { round: self.turn.round, overdue });
        }
    }

    /// Whether f+1 validators have given up on this round, or f+1 have complained of late.
    ///
    /// The two are not added up. Whoever has just started gives up without a grievance, so after f
    /// restarts one complaint would do. If f or fewer have given up and the round is stuck, f+1
    /// honest validators are left to complain.
    fn is_leader_rejected(&self) -> bool {
        let patience = self.timing.patience();
        let complaints = self.turn.complaints.values().filter(|&&at| self.now.since(at) < patience);
        let timeouts = self.timeouts.of_round(self.turn.round);
        complaints.count().max(timeouts.count()) >= self.committee.one_honest()
    }

    fn time_out(&mut self) {
        if let Some(record) = self.safety.time_out(self.now) {
            self.actions.push(Action::Persist(record));
            self.turn.timed_out_at = Some(self.now);
            self.wake_after(TIMEOUT_RESEND);
        }
    }

    pub(super) fn send_timeout(&mut self, to: Recipients) {
        if let Some(&timeout) = self.timeouts.latest.get(&self.me) {
            let standing = self.safety.standing().clone();
            self.send(to, Message::Timeout { timeout, standing });
        }
    }

    /// A timeout counts only once we hold a QC as high as it reports, or a liar could
    /// make a TC that no proposal can satisfy.
    pub(super) fn count_timeouts(&mut self) {
        // This runs after every message, and copying n timeouts each time would cost n squared.
        if self.timeouts.is_checking || self.timeouts.latest.len() < self.committee.quorum() {
            return;
        }
        let (round, certified) = (self.turn.round, self.safety.standing().certified_rank());
        let backed = self.timeouts.of_round(round).filter(|it| it.statement.highest <= certified);
        let timeouts: Vec<_> = backed.copied().collect();
        if timeouts.len() >= self.committee.quorum() {
            self.timeouts.is_checking = true;
            self.run(Task::Timeouts { round, timeouts });
        }
    }

    pub(super) fn on_timeouts_checked(&mut self, tc: Option<Verified<TimeoutCertificate>>) {
        self.timeouts.is_checking = false;
        if let Some(tc) = tc {
            self.safety.observe_timed_out(tc);
        }
    }
}
