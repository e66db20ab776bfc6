//! A proof for the first blocks of a commit whose later batches are lost (S12).
//!
//! Catch-up brings many blocks under one proof, and ordering can go on only from a block that has
//! its own. Those blocks are final, so commit votes for the last complete one say nothing new.

use std::sync::Arc;
use std::time::Duration;

use tidewater_ordering as ordering;
use tidewater_protocol::{
    BlockRef, CommitCertificate, CommitVote, Committee, Recipients, Share, Signature, Signed,
    SignerSet, Tally, Uptime, ValidatorIndex, Verified,
};

use crate::{Action, Job, Message, Unsigned};

/// How long the chain must have waited for a batch, and the time between two votes. Any may be lost.
const INTERVAL: Duration = Duration::from_secs(1);

/// Makes a commit certificate of votes, but for those of known liars.
#[derive(Debug)]
pub struct PrefixCheck(Tally<CommitVote>, SignerSet);

/// What a [`PrefixCheck`] found.
#[derive(Debug)]
pub struct CheckedPrefix {
    proof: Option<Verified<CommitCertificate>>,
    liars: SignerSet,
}

impl PrefixCheck {
    pub(crate) fn run(self, committee: &Committee) -> CheckedPrefix {
        let Self(mut tally, mut liars) = self;
        CheckedPrefix { proof: tally.certify(committee, &mut liars), liars }
    }
}

pub(crate) struct PrefixProver {
    committee: Arc<Committee>,
    me: ValidatorIndex,
    /// The last final block before one that lacks a batch, and since when it has been that.
    last: Option<(BlockRef, Uptime)>,
    votes: Option<Tally<CommitVote>>,
    proven: Option<BlockRef>,
    liars: SignerSet,
    is_being_checked: bool,
    vote_at: Uptime,
}

impl PrefixProver {
    pub fn new(committee: Arc<Committee>, me: ValidatorIndex) -> Self {
        let (last, votes, proven, liars, is_being_checked) = Default::default();
        Self { committee, me, last, votes, proven, liars, is_being_checked, vote_at: Uptime::NEVER }
    }

    /// Every member counts the votes, but one `may_vote` only between an accepted loss and its next pledge.
    pub fn advance(
        &mut self,
        now: Uptime,
        last: Option<BlockRef>,
        may_vote: bool,
        actions: &mut Vec<Action>,
    ) {
        let last = last.filter(|it| it.height > self.committee.root().height);
        if last != self.last.map(|it| it.0) {
            (self.last, self.votes, self.vote_at) = (last.map(|it| (it, now)), None, Uptime::NEVER);
        }
        match last.filter(|_| may_vote) {
            Some(block) if self.vote_at <= now => {
                self.vote_at = now + INTERVAL;
                actions.push(Action::Sign(Unsigned::Final(CommitVote(block))));
            }
            Some(_) => self.vote_at = self.vote_at.min(now + INTERVAL),
            None => self.vote_at = Uptime::NEVER,
        }
    }

    pub fn on_signed(
        &mut self,
        now: Uptime,
        statement: CommitVote,
        signature: Signature,
        actions: &mut Vec<Action>,
    ) {
        let vote = Signed { statement, share: Share { signer: self.me, signature } };
        let message = Message::Ordering(ordering::Message::CommitVote(vote));
        actions.push(Action::send(Recipients::All, message));
        self.on_vote(now, self.me, &vote, actions);
    }

    pub fn on_vote(
        &mut self,
        now: Uptime,
        from: ValidatorIndex,
        vote: &Signed<CommitVote>,
        actions: &mut Vec<Action>,
    ) {
        let is_due = |(block, since)| block == vote.statement.0 && since + INTERVAL <= now;
        let is_busy = self.is_being_checked || self.proven == Some(vote.statement.0);
        let is_false = vote.share.signer != from || self.liars.contains(from);
        if is_busy || is_false || !self.last.is_some_and(is_due) {
            return;
        }
        self.votes.get_or_insert_with(|| Tally::new(vote.statement)).add(vote.share);
        if let Some(full) = self.votes.take_if(|it| it.is_full(&self.committee)) {
            self.is_being_checked = true;
            actions.push(Action::Run(Job::Prefix(PrefixCheck(full, self.liars.clone()).into())));
        }
    }

    /// `keep` says whether it could use the proof. If not, the next votes make another.
    pub fn on_checked(
        &mut self,
        checked: CheckedPrefix,
        keep: impl FnOnce(&Verified<CommitCertificate>) -> bool,
    ) {
        (self.is_being_checked, self.liars) = (false, checked.liars);
        self.proven = checked.proof.filter(keep).map(|it| it.statement.0);
    }

    pub fn next_wake(&self) -> Uptime {
        self.vote_at
    }
}
