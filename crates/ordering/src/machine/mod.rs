//! The state machine that joins the parts of this crate.
//!
//! An input only notes what it brings. [`Ordering::advance`] then takes every
//! step that has become possible, so the order of arrival never matters. Each
//! file beside this one holds the steps of one concern.

mod certificates;
mod checking;
mod commits;
mod deposing;
mod entrusting;
mod fetching;
mod greeting;
mod inputs;
mod leading;
mod patience;
mod proofs;
mod proposals;
mod recovery;
mod rounds;
mod voting;
mod witnessing;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    CommitVote, Committee, Height, Pace, Recipients, Signer, SignerSet, Timestamp, ValidatorIndex,
    Verified, Vote,
};

use self::commits::Commits;
use self::fetching::Fetches;
use self::greeting::Greeting;
use self::proofs::Claims;
use self::rounds::Turn;
use crate::ballots::Ballots;
use crate::chain::Chain;
use crate::intake::Intake;
use crate::job::Task;
use crate::overtime::Overtime;
use crate::pool::Pool;
use crate::safety::{Pledge, Safety};
use crate::succession::Succession;
use crate::survey::Survey;
use crate::suspects::Suspects;
use crate::timing::Timing;
use crate::{Action, Config, Job, Message, Proposal, Restored, Status};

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
    witnessing: witnessing::Witnessing,
    /// Proposals that cannot be placed until the proofs beside them are verified.
    early: BTreeMap<ValidatorIndex, VecDeque<Proposal>>,
    /// How many jobs are verifying certificates of the leader's blocks.
    running_parts: usize,
    claims: Claims,
    fetches: Fetches,

    greeting: Greeting,
    survey: Survey,
    timing: Timing,
    running_jobs: usize,
    overtime: Overtime,
    succession: Succession,
    suspects: Suspects,
    /// Those against whom evidence is being checked, or has been reported.
    accused: SignerSet,
    failed_rounds: u64,
    slots_opened: u64,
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
            witnessing: witnessing::Witnessing::default(),
            early: BTreeMap::new(),
            running_parts: 0,
            claims: Claims::default(),
            fetches: Fetches::default(),
            greeting: Greeting::new(now),
            survey: Survey::new(&committee),
            timing: Timing::new(config, &committee),
            running_jobs: 0,
            overtime: Overtime::default(),
            succession: Succession::new(&committee, now),
            suspects: Suspects::default(),
            accused: SignerSet::default(),
            failed_rounds: 0,
            slots_opened: 0,
            committee,
        };
        ordering.forget_settled_votes();
        ordering
    }

    /// When there is next something to do, if no input comes first.
    pub fn next_wake(&self) -> Timestamp {
        self.wake
    }

    /// Stretches the time between blocks, and the patience with leaders to match.
    pub fn set_pace(&mut self, pace: Pace) {
        self.timing.set_pace(pace);
    }

    /// The pace to keep: the one that was set, but no slower than most validators ask for.
    pub fn pace(&self) -> Pace {
        self.timing.pace()
    }

    /// Who will propose the next block, as far as this validator can tell.
    pub fn next_proposer(&self) -> Option<ValidatorIndex> {
        self.collector
    }

    /// Tells how far this validator's other work trails the chain. A lag that lasts makes
    /// it rank as a leader as if it were that much further away.
    pub fn set_strain(&mut self, lag: Duration) {
        self.greeting.note_strain(lag);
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

    /// The round trip to a quorum from here and from the middle validator, once both are known.
    pub fn own_and_median_reach(&self) -> Option<(Duration, Duration)> {
        self.greeting.reach.zip(self.greeting.median_reach)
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
        self.check_blocks();
        self.vote();
        self.lead();
        self.pass_certificates();
        self.check_certificates();
        self.reclaim_votes();
        self.probe();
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
                self.send_ballot(vote.statement.block.round, Message::Vote(vote));
                self.on_vote(self.me, vote);
            }
            Pledge::CommitVote(vote) => {
                self.send_ballot(vote.statement.0.round, Message::CommitVote(vote));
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
        self.running_jobs += 1;
        self.actions.push(Action::Run(Job { issued_at: self.now, task: Box::new(task) }));
    }
}
