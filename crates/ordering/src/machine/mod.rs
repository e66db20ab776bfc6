//! The state machine that joins the parts of this crate.
//!
//! An input only notes what it brings. [`Ordering::advance`] then takes every
//! step that has become possible, so the order of arrival never matters. Each
//! file beside this one holds the steps of one concern.

mod certificates;
mod commits;
mod deposing;
mod fetching;
mod greeting;
mod leading;
mod proofs;
mod proposals;
mod recovery;
mod rounds;
mod voting;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Certificate, Commit, CommitVote, Committee, Height, Pace, Recipients, Signer, SignerSet,
    Timestamp, ValidatorIndex, Verified, Vote,
};

use self::commits::Commits;
use self::fetching::Fetches;
use self::greeting::Greeting;
use self::proofs::Claims;
use self::rounds::Turn;
use crate::ballots::Ballots;
use crate::chain::Chain;
use crate::intake::Intake;
use crate::job::{Finding, Task};
use crate::pool::Pool;
use crate::safety::{Pledge, Safety};
use crate::succession::Succession;
use crate::survey::Survey;
use crate::suspects::Suspects;
use crate::timing::Timing;
use crate::{Action, Config, Job, Message, Outcome, Proposal, Restored, Status};

/// One validator's part in agreeing on the order of blocks.
///
/// Every input takes the time, which must never go back, and appends to `actions`.
pub struct Ordering {
    committee: Arc<Committee>,
    me: ValidatorIndex,
    now: Timestamp,
    wake: Timestamp,
    actions: Vec<Action>,

    safety: Safety,
    chain: Chain,
    turn: Turn,
    commits: Commits,
    votes: Ballots<Vote>,
    commit_votes: Ballots<CommitVote>,
    timeouts: deposing::Timeouts,

    pool: Pool,
    /// Who the waiting certificates were last passed to.
    collector: Option<ValidatorIndex>,
    intake: Intake,
    /// Proposals that cannot be placed until the proofs beside them are verified.
    early: BTreeMap<ValidatorIndex, VecDeque<Proposal>>,
    claims: Claims,
    fetches: Fetches,

    greeting: Greeting,
    survey: Survey,
    timing: Timing,
    succession: Succession,
    suspects: Suspects,
    /// Those against whom evidence is being checked, or has been reported.
    accused: SignerSet,
    failed_rounds: u64,
}

impl Ordering {
    /// A validator that has just started. It signs nothing until a quorum has answered it (S6).
    pub fn new(
        committee: Arc<Committee>,
        signer: Arc<dyn Signer>,
        config: Config,
        restored: Restored,
        now: Timestamp,
    ) -> Self {
        let me = signer.index();
        let newest = restored.records.iter().max_by_key(|record| record.sequence);
        let mut safety = Safety::new(committee.clone(), signer, newest);
        restored
            .proof
            .into_iter()
            .for_each(|proof| safety.observe_committed(Verified::assume(proof)));
        let mut chain = Chain::new(committee.genesis_block(), &restored.blocks);
        restored
            .records
            .iter()
            .flat_map(|record| &record.block)
            .for_each(|block| chain.insert(block));
        // Signers let no author have nearly this many batches uncommitted.
        let max_backlog = 4 * committee.parameters().author_window_batches as usize;
        let mut ordering = Self {
            me,
            now,
            wake: now,
            actions: Vec::new(),
            turn: Turn::new(&safety, now),
            commits: Commits::new(safety.standing()),
            safety,
            chain,
            votes: Ballots::new(&committee),
            commit_votes: Ballots::new(&committee),
            timeouts: deposing::Timeouts::default(),
            pool: Pool::new(max_backlog),
            collector: None,
            intake: Intake::new(max_backlog),
            early: BTreeMap::new(),
            claims: Claims::default(),
            fetches: Fetches::default(),
            greeting: Greeting::new(now),
            survey: Survey::new(&committee),
            timing: Timing::new(config, &committee),
            succession: Succession::new(&committee, now),
            suspects: Suspects::default(),
            accused: SignerSet::default(),
            failed_rounds: 0,
            committee,
        };
        ordering.forget_settled_votes();
        ordering
    }

    /// Takes a message that is known to come from `from`.
    pub fn on_message(
        &mut self,
        now: Timestamp,
        from: ValidatorIndex,
        message: Message,
        actions: &mut Vec<Action>,
    ) {
        self.step(now, actions, |this| {
            let is_heard = from != this.me
                && this.committee.contains(from)
                && !this.suspects.banned().contains(from);
            if is_heard {
                this.dispatch(from, message);
            }
        });
    }

    /// Takes a certificate, and sees to it that it is committed unless it expires first.
    pub fn offer(
        &mut self,
        now: Timestamp,
        certificate: Verified<Certificate>,
        actions: &mut Vec<Action>,
    ) {
        self.step_and_advance(now, actions, |this| this.add_to_pool(certificate));
    }

    /// Takes the outcome of an [`Action::Run`].
    pub fn on_outcome(&mut self, now: Timestamp, outcome: Outcome, actions: &mut Vec<Action>) {
        self.step_and_advance(now, actions, |this| {
            this.timing.on_job_done(now.since(outcome.issued_at));
            outcome.liars.iter().for_each(|liar| this.suspect(liar));
            this.on_finding(*outcome.finding);
        });
    }

    /// Takes word that every record up to `sequence` is synced.
    pub fn on_persisted(&mut self, now: Timestamp, sequence: u64, actions: &mut Vec<Action>) {
        self.step_and_advance(now, actions, |this| {
            while let Some(held) = this.safety.release(sequence) {
                this.timing.on_sync_done(now.since(held.signed_at));
                this.publish(held.pledge);
            }
        });
    }

    /// Takes word that the link to `peer` is up again, so that what it lost can be resent.
    pub fn on_connected(
        &mut self,
        now: Timestamp,
        peer: ValidatorIndex,
        actions: &mut Vec<Action>,
    ) {
        self.step_and_advance(now, actions, |this| this.greet(peer));
    }

    /// Takes blocks that catch-up has proven final. Those that are new and follow on from
    /// the last commit come back as an [`Action::Commit`].
    pub fn adopt(&mut self, now: Timestamp, commit: Verified<Commit>, actions: &mut Vec<Action>) {
        self.step_and_advance(now, actions, |this| this.on_caught_up(commit.into_inner()));
    }

    /// Lets time pass. Call it when [`Self::next_wake`] has come.
    pub fn tick(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        self.step_and_advance(now, actions, |_| {});
    }

    /// When there is next something to do, if no input comes first.
    pub fn next_wake(&self) -> Timestamp {
        self.wake
    }

    /// Stretches the time between blocks, and the patience with leaders to match.
    pub fn set_pace(&mut self, pace: Pace) {
        self.timing.set_pace(pace);
    }

    /// Who will propose the next block, as far as this validator can tell.
    pub fn next_proposer(&self) -> Option<ValidatorIndex> {
        self.collector
    }

    /// The first height committed above the rounds that were sat out after the start.
    /// Once it is executed too, this validator no longer counts among the faulty.
    pub fn rejoined_at(&self) -> Option<Height> {
        self.commits.rejoined_at
    }

    /// The usual round trip to a peer, if it has answered of late.
    pub fn round_trip_to(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.survey.round_trip(peer, self.now)
    }

    /// A view for operators.
    pub fn status(&self) -> Status {
        let standing = self.safety.standing();
        Status {
            round: self.turn.round,
            leader: self.turn.leader,
            certified: standing.certified_rank().height,
            proven: standing.committed_rank().height,
            committed: self.chain.committed().height,
            failed_rounds: self.failed_rounds,
            waiting_certificates: self.pool.waiting_count(),
            reach: self.greeting.reach,
            patience: self.timing.patience(),
        }
    }

    fn step(&mut self, now: Timestamp, actions: &mut Vec<Action>, input: impl FnOnce(&mut Self)) {
        self.now = now;
        self.suspects.end_bans(now);
        input(self);
        actions.append(&mut self.actions);
    }

    fn step_and_advance(
        &mut self,
        now: Timestamp,
        actions: &mut Vec<Action>,
        input: impl FnOnce(&mut Self),
    ) {
        self.step(now, actions, |this| {
            input(this);
            this.advance();
        });
    }

    fn dispatch(&mut self, from: ValidatorIndex, message: Message) {
        match message {
            // These are most of the traffic, and lead to nothing until a job has checked them.
            Message::Vote(vote) => return self.on_vote(from, vote),
            Message::CommitVote(vote) => return self.on_commit_vote(from, vote),
            Message::Ping(sent_at) => return self.on_ping(from, sent_at),
            Message::Fetch(fetch) => return self.on_fetch(from, fetch),

            Message::Proposal(proposal) => self.on_proposal(from, proposal),
            Message::Complaint { round, overdue } => self.on_complaint(from, round, overdue),
            Message::Timeout { timeout, standing } => {
                self.on_timeout(from, timeout);
                self.on_standing(from, standing);
            }
            Message::Standing(standing) => self.on_standing(from, standing),
            Message::Certificates(certificates) => self.intake.push(from, certificates),
            Message::Pong(pong) => self.on_pong(from, pong),
            Message::Blocks(blocks) => self.on_fetched(blocks),
        }
        self.advance();
    }

    fn on_finding(&mut self, finding: Finding) {
        match finding {
            Finding::Votes(vote, qc) => self.on_votes_checked(vote, qc),
            Finding::CommitVotes(vote, proof) => self.on_commit_votes_checked(vote, proof),
            Finding::Timeouts(tc) => self.on_timeouts_checked(tc),
            Finding::Standing(standing) => self.on_standing_checked(standing),
            Finding::Candidate(round, candidate) => self.on_candidate_checked(round, candidate),
            Finding::BlockPart { block, is_sound } => self.on_part_checked(block, is_sound),
            Finding::Certificates(certificates) => self.on_certificates_checked(certificates),
            Finding::DoubleVote(culprit, evidence) => {
                self.on_double_vote_checked(culprit, evidence)
            }
        }
    }

    /// Takes every step that is possible now, and works out when the next will be.
    fn advance(&mut self) {
        self.wake = Timestamp::NEVER;
        self.ping();
        self.finish_handshake();
        self.check_claims();
        self.enter_round();
        self.place_proposals();
        self.commit();
        self.hold_lottery();
        self.vote();
        self.lead();
        self.check_certificates();
        self.pass_certificates();
        self.watch_leader();
        self.count_timeouts();
        self.fetch();
    }

    /// Whether `time` has come. If not, this validator will wake then.
    fn is_due(&mut self, time: Timestamp) -> bool {
        if time > self.now {
            self.wake = self.wake.min(time);
        }
        time <= self.now
    }

    /// Sets an alarm, and returns its time.
    fn wake_after(&mut self, wait: Duration) -> Timestamp {
        self.wake = self.wake.min(self.now + wait);
        self.now + wait
    }

    /// Sends a pledge whose record is synced, and counts it like anyone else's.
    fn publish(&mut self, pledge: Pledge) {
        match pledge {
            Pledge::Vote(vote) => {
                self.send(Recipients::All, Message::Vote(vote));
                self.on_vote(self.me, vote);
            }
            Pledge::CommitVote(vote) => {
                self.send(Recipients::All, Message::CommitVote(vote));
                self.on_commit_vote(self.me, vote);
            }
            Pledge::Timeout(timeout) => {
                self.on_timeout(self.me, timeout);
                self.send_timeout(Recipients::All);
            }
        }
    }

    fn suspect(&mut self, liar: ValidatorIndex) {
        self.suspects.ban(liar, self.now);
        self.intake.forget(liar);
        self.claims.forget(liar);
        self.timeouts.forget(liar);
        self.early.remove(&liar);
    }

    fn send(&mut self, to: Recipients, message: Message) {
        self.actions.push(Action::Send { to, message });
    }

    fn run(&mut self, task: Task) {
        self.actions.push(Action::Run(Job { issued_at: self.now, task: Box::new(task) }));
    }
}
