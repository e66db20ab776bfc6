//! Certificates about blocks and rounds: made from votes, or shown by a peer.
//!
//! A peer is never believed about how far the chain has come. What it shows is
//! verified if it would be news, one peer at a time, and otherwise ignored.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::{
    CommitCertificate, CommitVote, QuorumCertificate, Recipients, Round, Signed, ValidatorIndex,
    Verified, Vote,
};

use super::Ordering;
use crate::job::Task;
use crate::{Action, DoubleVote, Message, Standing};

/// The latest standing that each peer has shown, until it is verified or no longer news.
#[derive(Debug, Default)]
pub(super) struct Claims {
    shown: BTreeMap<ValidatorIndex, Arc<Standing>>,
    next_peer: ValidatorIndex,
    is_checking: bool,
}

impl Claims {
    pub fn forget(&mut self, peer: ValidatorIndex) {
        self.shown.remove(&peer);
    }

    fn pop(&mut self) -> Option<(ValidatorIndex, Arc<Standing>)> {
        let later = self.shown.range(self.next_peer..).next();
        let peer = *later.or_else(|| self.shown.first_key_value())?.0;
        self.next_peer = peer.next();
        self.shown.remove_entry(&peer)
    }
}

impl Ordering {
    pub(super) fn on_vote(&mut self, from: ValidatorIndex, vote: Signed<Vote>) {
        if vote.share.signer != from {
            return self.suspect(from);
        }
        match self.votes.add(vote) {
            None => {
                self.look_out_for(&vote.statement);
                self.check_votes(vote.statement);
            }
            Some(first) if self.accused.insert(from) => {
                self.run(Task::DoubleVote(DoubleVote { first, second: vote }));
            }
            Some(_) => {}
        }
    }

    pub(super) fn on_commit_vote(&mut self, from: ValidatorIndex, vote: Signed<CommitVote>) {
        if vote.share.signer != from {
            return self.suspect(from);
        }
        self.commit_votes.add(vote);
        self.check_commit_votes(vote.statement);
    }

    /// A block that f+1 have voted for exists, even if the leader keeps it from us.
    fn look_out_for(&mut self, vote: &Vote) {
        let block = (vote.block.height, vote.block.digest);
        if self.votes.support(vote) == self.committee.one_honest()
            && self.chain.get(block).is_none()
        {
            self.want(block, None);
        }
    }

    fn check_votes(&mut self, vote: Vote) {
        let liars = self.suspects.banned();
        if let Some(tally) = self.votes.start_check(&vote, &self.committee, liars) {
            self.run(Task::Votes { tally, ignoring: liars.clone() });
        }
    }

    fn check_commit_votes(&mut self, vote: CommitVote) {
        let liars = self.suspects.banned();
        if let Some(tally) = self.commit_votes.start_check(&vote, &self.committee, liars) {
            self.run(Task::CommitVotes { tally, ignoring: liars.clone() });
        }
    }

    pub(super) fn on_votes_checked(&mut self, vote: Vote, qc: Option<Verified<QuorumCertificate>>) {
        self.votes.finish_check(&vote);
        match qc {
            Some(qc) => {
                self.on_certified(qc);
                self.announce(vote.block.round);
            }
            None => self.check_votes(vote),
        }
    }

    pub(super) fn on_commit_votes_checked(
        &mut self,
        vote: CommitVote,
        proof: Option<Verified<CommitCertificate>>,
    ) {
        self.commit_votes.finish_check(&vote);
        match proof {
            Some(proof) => {
                self.on_proven(proof);
                self.announce(vote.0.round);
            }
            None => self.check_commit_votes(vote),
        }
    }

    pub(super) fn on_double_vote_checked(
        &mut self,
        culprit: ValidatorIndex,
        evidence: Option<Verified<DoubleVote>>,
    ) {
        match evidence {
            Some(evidence) => self.actions.push(Action::Evidence(evidence)),
            None => _ = self.accused.remove(culprit),
        }
    }

    pub(super) fn on_standing(&mut self, from: ValidatorIndex, standing: Arc<Standing>) {
        if !standing.is_coherent() {
            return self.suspect(from);
        }
        if self.news_in(&standing).is_some() {
            self.claims.shown.insert(from, standing);
        }
    }

    /// The proofs in `shown` that this validator lacks and is not about to make itself.
    fn news_in(&self, shown: &Standing) -> Option<Standing> {
        let ours = self.safety.standing();
        let timed_out = shown.timed_out.as_ref().filter(|tc| ours.is_moved_by(tc));
        let certified = shown.certified.as_ref().filter(|qc| {
            let rank = qc.statement.block.rank();
            let is_news = rank > ours.certified_rank() || !self.votes.is_decided(rank);
            // A TC is of no use without the QC beside it, so that cannot be left to a job.
            is_news && (timed_out.is_some() || !self.votes.is_being_checked(rank))
        });
        let committed = shown.committed.as_ref().filter(|proof| {
            let rank = proof.statement.0.rank();
            rank > ours.committed_rank() && !self.commit_votes.is_being_checked(rank)
        });
        (certified.is_some() || timed_out.is_some() || committed.is_some()).then(|| Standing {
            certified: certified.cloned(),
            timed_out: timed_out.cloned(),
            committed: committed.cloned(),
        })
    }

    pub(super) fn check_claims(&mut self) {
        while !self.claims.is_checking
            && let Some((from, shown)) = self.claims.pop()
        {
            if let Some(standing) = self.news_in(&shown) {
                self.claims.is_checking = true;
                self.run(Task::Standing { from, standing });
            }
        }
    }

    pub(super) fn on_standing_checked(&mut self, standing: Option<Verified<Standing>>) {
        self.claims.is_checking = false;
        standing.into_iter().for_each(|standing| self.absorb(standing));
    }

    pub(super) fn absorb(&mut self, standing: Verified<Standing>) {
        let Standing { certified, timed_out, committed } = standing.into_inner();
        if let Some(qc) = certified {
            self.on_certified(Verified::assume(qc));
        }
        if let Some(tc) = timed_out {
            self.safety.observe_timed_out(Verified::assume(tc));
        }
        if let Some(proof) = committed {
            self.on_proven(Verified::assume(proof));
        }
    }

    fn on_certified(&mut self, qc: Verified<QuorumCertificate>) {
        let Vote { block, timestamp, .. } = qc.statement;
        let tip = self.tip().block;
        if !self.votes.decide(block.rank()) {
            return self.safety.observe_certified(qc);
        }
        self.on_block_vouched_for(block);
        if self.turn.leader.is_none() {
            self.keep_winning_candidate(&qc.statement);
        }
        self.actions.extend(self.safety.commit_vote(qc, self.now).map(Action::Persist));
        if block.round == self.turn.round {
            self.note_progress(timestamp);
        }
        if block.rank() > tip.rank() {
            self.relay_in_place_of_vote(block.round);
        }
    }

    fn on_proven(&mut self, proof: Verified<CommitCertificate>) {
        let block = proof.statement.0;
        if block.rank() > self.safety.standing().committed_rank() {
            let has_commit_voted = self.votes.has_certificate(block.rank());
            self.note_proof(proof);
            if !has_commit_voted {
                self.relay_in_place_of_vote(block.round);
            }
        }
    }

    /// L7: a certificate that comes before our own vote spares us that vote. Liars may have
    /// completed it for our eyes only, so the others, who may need our vote, get it instead.
    fn relay_in_place_of_vote(&mut self, round: Round) {
        if self.safety.takes_part_in(round) {
            self.send(Recipients::All, Message::Standing(self.safety.standing().clone()));
        }
    }

    pub(super) fn forget_settled_votes(&mut self) {
        let proven = self.safety.standing().committed_rank();
        self.votes.forget_up_to(proven);
        self.commit_votes.forget_up_to(proven);
    }
}
