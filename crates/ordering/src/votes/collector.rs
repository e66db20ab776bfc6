//! Making QCs of votes, and commit certificates of commit votes.

use tidewater_protocol::{
    BlockRef, CommitVote, Committee, Height, Rank, Round, Signed, SignerSet, ValidatorIndex, Vote,
};

use super::ballots::Ballots;
use crate::job::Task;
use crate::outbox::Outbox;
use crate::timing::BLOCKS_PER_STEP;
use crate::view::View;
use crate::{DoubleVote, Message, SyncInfo};

/// Votes of older rounds than this are dropped.
const KEPT_ROUNDS: u64 = 3;

/// Votes of both kinds. The caller makes sure that each came from its signer.
#[derive(Debug)]
pub(crate) struct VoteCollector {
    pub(super) votes: Ballots<Vote>,
    pub(super) commit_votes: Ballots<CommitVote>,
    running_commit_checks: u32,
    /// Those against whom evidence is being checked, or has been reported.
    accused: SignerSet,
    /// A final block's rank, and the peers that have shown its proof and no QC as high.
    lacking: (Rank, SignerSet),
}

impl VoteCollector {
    pub fn new(committee: &Committee) -> Self {
        let (votes, commit_votes) = (Ballots::new(committee), Ballots::new(committee));
        let (running_commit_checks, accused, lacking) = Default::default();
        Self { votes, commit_votes, running_commit_checks, accused, lacking }
    }

    pub fn on_vote(&mut self, vote: Signed<Vote>, view: &View, out: &mut Outbox) {
        match self.votes.add(vote) {
            None => self.check_votes(vote.statement, view, out),
            Some(first) if self.accused.insert(vote.share.signer) => {
                out.run(Task::DoubleVote(DoubleVote { first, second: vote }));
            }
            Some(_) => {}
        }
    }

    pub fn on_commit_vote(&mut self, vote: Signed<CommitVote>, view: &View, out: &mut Outbox) {
        self.commit_votes.add(vote);
        self.check_commit_votes(vote.statement, view, out);
    }

    fn check_votes(&mut self, vote: Vote, view: &View, out: &mut Outbox) {
        let liars = view.suspects.banned();
        if let Some(tally) = self.votes.start_check(&vote, &view.committee, liars) {
            out.run(Task::Votes { tally, ignoring: liars.clone() });
        }
    }

    /// A commit certificate proves all blocks below it, so a slow validator checks only the highest.
    fn check_commit_votes(&mut self, vote: CommitVote, view: &View, out: &mut Outbox) {
        let liars = view.suspects.banned();
        if self.running_commit_checks < BLOCKS_PER_STEP
            && let Some(tally) = self.commit_votes.start_check(&vote, &view.committee, liars)
        {
            self.running_commit_checks += 1;
            out.run(Task::CommitVotes { tally, ignoring: liars.clone() });
        }
    }

    /// A check has ended, and its certificate, if it made one, has been noted.
    pub fn on_votes_checked(&mut self, vote: Vote, view: &View, out: &mut Outbox) {
        self.votes.finish_check(&vote);
        self.check_votes(vote, view, out);
    }

    /// The same for commit votes.
    pub fn on_commit_votes_checked(&mut self, vote: CommitVote, view: &View, out: &mut Outbox) {
        self.commit_votes.finish_check(&vote);
        self.running_commit_checks -= 1;
        if let Some(next) =
            self.commit_votes.highest_waiting(&view.committee, view.suspects.banned())
        {
            self.check_commit_votes(next, view, out);
        }
    }

    /// Notes a QC of this rank, and says whether it is news.
    pub fn note_certified(&mut self, rank: Rank) -> bool {
        self.votes.decide(rank)
    }

    pub fn has_certified(&self, rank: Rank) -> bool {
        self.votes.has_certificate(rank)
    }

    pub fn is_accused(&self, validator: ValidatorIndex) -> bool {
        self.accused.contains(validator)
    }

    pub fn acquit(&mut self, validator: ValidatorIndex) {
        self.accused.remove(validator);
    }

    /// How many have cast this vote.
    pub fn support(&self, vote: &Vote) -> usize {
        self.votes.support(vote)
    }

    /// The blocks of this round, above the tip, that f+1 have voted for, and who they are.
    /// Highest first.
    pub fn backed_blocks(&self, view: &View) -> impl Iterator<Item = (BlockRef, &SignerSet)> {
        let rank = |height| Rank { round: view.round, height };
        let ranks = rank(view.tip().block.height.next())..=rank(Height(u64::MAX));
        self.votes.backed(ranks, view.committee.one_honest())
    }

    /// The same for all heights.
    pub fn backed_in_round(&self, view: &View) -> impl Iterator<Item = (BlockRef, &SignerSet)> {
        let rank = |height| Rank { round: view.round, height: Height(height) };
        self.votes.backed(rank(0)..=rank(u64::MAX), view.committee.one_honest())
    }

    /// Those whose part in the next certificate has come: a commit vote, or a vote in this round.
    pub fn voters_of_next_step(&self, view: &View) -> SignerSet {
        if view.awaits_commit_votes() {
            return self.commit_votes.voters_above(view.sync_info().committed_rank());
        }
        self.votes.voters_above(voted_from(view))
    }

    /// Our own part in it, once that is signed.
    pub fn own_for_next_step(&self, view: &View) -> Option<Message> {
        if view.awaits_commit_votes() {
            return self.commit_votes.cast_by(view.me).last().map(Message::CommitVote);
        }
        let is_open = |vote: &Signed<Vote>| vote.statement.block.rank() > voted_from(view);
        self.votes.cast_by(view.me).find(is_open).map(Message::Vote)
    }

    /// Whether all who have voted in this round have voted for one candidate.
    pub fn is_unanimous(&self, round: Round) -> bool {
        self.votes.is_unanimous(round)
    }

    /// Whether so many have voted against each candidate that none can have a quorum. Liars are too
    /// few to make it so by themselves.
    pub fn is_deadlocked(&self, view: &View) -> bool {
        self.votes.dissenters(view.round) > view.committee.size() - view.committee.quorum()
    }

    /// A validator's votes of both kinds for blocks that are not proven final.
    pub fn cast_by(&self, voter: ValidatorIndex) -> impl Iterator<Item = Message> {
        let votes = self.votes.cast_by(voter).map(Message::Vote);
        votes.chain(self.commit_votes.cast_by(voter).map(Message::CommitVote))
    }

    pub fn on_pong(&mut self, from: ValidatorIndex, shown: &SyncInfo, view: &View) {
        let rank = view.sync_info().committed_rank();
        if shown.uncertified_final() == Some(rank) {
            if self.lacking.0 != rank {
                self.lacking = (rank, SignerSet::default());
            }
            self.lacking.1.insert(from);
        }
    }

    /// L9: a quorum has synced the QC of a final block, so it takes `accept-loss` to make this true.
    fn is_qc_lost(&self, view: &View) -> bool {
        view.sync_info().uncertified_final().is_some_and(|rank| {
            let peers = if self.lacking.0 == rank { self.lacking.1.len() } else { 0 };
            1 + peers >= view.committee.quorum()
        })
    }

    /// Takes votes for the last final block again if its QC is lost, and says whether it is.
    pub fn reopen_final(&mut self, view: &View) -> bool {
        let Rank { round, height } = view.sync_info().committed_rank();
        let is_lost = self.is_qc_lost(view);
        if is_lost {
            self.votes.reopen_above(Rank { round, height: height - 1 });
        }
        is_lost
    }

    /// Drops the votes for blocks that are final, or of rounds long past.
    pub fn forget_settled(&mut self, view: &View) {
        let stale = Rank { round: view.round - KEPT_ROUNDS, height: Height(0) };
        let settled = stale.max(view.sync_info().committed_rank());
        if !self.is_qc_lost(view) {
            self.votes.forget_up_to(settled);
        }
        self.commit_votes.forget_up_to(settled);
    }
}

/// The next QC of this round ranks above this.
fn voted_from(view: &View) -> Rank {
    view.sync_info().certified_rank().max(Rank { round: view.round, height: Height(0) })
}
