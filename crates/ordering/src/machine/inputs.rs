//! One handler for each kind of input.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    BatchHeader, BundleCertificate, Commit, CommitCertificate, Now, QuorumCertificate, Recipients,
    Round, Signed, Timestamp, ValidatorIndex, Verified, Vote,
};

use super::{Ordering, own_claim};
use crate::blocks::BatchKey;
use crate::job::Finding;
use crate::{Action, Claim, DoubleProposal, Message, Outcome, Pong, Proposal, SyncInfo, Unsigned};

impl Ordering {
    /// Takes a message that is known to come from `from`.
    pub fn on_message(
        &mut self,
        now: Now,
        from: ValidatorIndex,
        message: Message,
        actions: &mut Vec<Action>,
    ) {
        self.begin(now);
        let view = &self.view;
        if from != view.me
            && view.committee.contains(from)
            && !view.suspects.banned().contains(from)
        {
            if message.is_well_formed(from, &view.committee) {
                self.dispatch(from, message);
            } else {
                self.suspect(from);
            }
        }
        self.out.end_input(actions);
    }

    /// Notes that this validator vouches for a batch: it is synced, and checked unless we are excused.
    pub fn on_vouched(&mut self, now: Now, header: BatchHeader, actions: &mut Vec<Action>) {
        self.begin(now);
        self.view.peers.on_vouched(&header, self.view.me, now.uptime);
        let batch = BatchKey::of(&header);
        if !self.blocks.chain().is_settled(&batch) {
            self.pool.stater.on_vouched(batch, header);
        }
        // There is one of these for every batch, and only a statement can follow from it.
        if self.pool.stater.is_due(&mut self.out) {
            self.advance();
        }
        self.out.end_input(actions);
    }

    /// Notes that a batch is synced which a quorum has committed without this validator (L11).
    pub fn on_stored_late(&mut self, now: Now, header: &BatchHeader) {
        self.view.peers.on_vouched(header, self.view.me, now.uptime);
    }

    /// Takes the certificate of our own bundle. Its batches will be committed, unless they expire
    /// first or a newer bundle takes its place.
    pub fn offer(
        &mut self,
        now: Now,
        certificate: Verified<BundleCertificate>,
        actions: &mut Vec<Action>,
    ) {
        self.begin(now);
        let message = Message::Bundles(vec![BundleCertificate::clone(&certificate)]);
        self.out.send(Recipients::All, message);
        self.pool.bundles.add(certificate, &self.view);
        self.finish(actions);
    }

    /// Takes the outcome of an [`Action::Run`].
    pub fn on_outcome(&mut self, now: Now, outcome: Outcome, actions: &mut Vec<Action>) {
        self.begin(now);
        self.out.on_job_done();
        if outcome.has_checked {
            self.view.timing.on_job_done(outcome.issued_at, now.uptime);
        }
        if matches!(*outcome.finding, Finding::Votes(..) | Finding::CommitVotes(..)) {
            self.view.peers.on_votes_checked(outcome.issued_at, now.uptime);
        }
        let me = self.view.me;
        for liar in outcome.liars.iter().filter(|&liar| liar != me) {
            self.suspect(liar);
            self.out.push(Action::Liar(liar));
        }
        self.on_finding(*outcome.finding);
        self.finish(actions);
    }

    /// Notes that every record up to `sequence` is synced.
    pub fn on_persisted(&mut self, now: Now, sequence: u64, actions: &mut Vec<Action>) {
        self.begin(now);
        while let Some(held) = self.view.safety.release(sequence) {
            self.out.push(Action::Sign(Unsigned::Pledge(held.into())));
        }
        self.out.end_input(actions);
    }

    /// Notes that the link to `peer` is up again, and sends again what it may have lost.
    pub fn on_connected(&mut self, now: Now, peer: ValidatorIndex, actions: &mut Vec<Action>) {
        self.begin(now);
        self.view.peers.greet(peer, now, &mut self.out);
        let view = &self.view;
        let messages = [Message::SyncInfo(view.sync_info().clone())]
            .into_iter()
            .chain(self.proposer.uncertified(view).cloned().map(Message::Proposal))
            .chain(self.votes.cast_by(view.me))
            .chain(self.timeouts.own_message(view))
            .chain(self.pool.bundles.own(view));
        messages.for_each(|message| self.out.send(Recipients::One(peer), message));
        if view.next_proposer() == Some(peer) {
            self.pool.repeat();
        }
        self.finish(actions);
    }

    /// Takes blocks that catch-up has proven final. Those that are new and follow on from
    /// the last commit come back as an [`Action::Commit`].
    pub fn adopt(&mut self, now: Now, commit: Verified<Commit>, actions: &mut Vec<Action>) {
        self.begin(now);
        self.blocks.adopt(&commit, &self.view, &mut self.out);
        self.note_final(Verified::assume(commit.into_inner().proof));
        self.finish(actions);
    }

    /// Lets time pass. Call it when [`Self::next_wake`] has come.
    pub fn tick(&mut self, now: Now, actions: &mut Vec<Action>) {
        self.begin(now);
        self.finish(actions);
    }

    pub(super) fn begin(&mut self, now: Now) {
        (self.view.now, self.view.clocks) = (now.uptime, now);
        self.view.suspects.end_bans(now.uptime);
        self.out.begin_input(now.uptime);
    }

    pub(super) fn finish(&mut self, actions: &mut Vec<Action>) {
        self.advance();
        self.out.end_input(actions);
    }

    fn dispatch(&mut self, from: ValidatorIndex, message: Message) {
        let (view, out) = (&self.view, &mut self.out);
        match message {
            Message::Proposal(Proposal { ref sync_info, .. })
            | Message::Timeout { ref sync_info, .. }
            | Message::SyncInfo(ref sync_info)
            | Message::Pong(Pong { ref sync_info, .. })
            | Message::PongAfterLoss(Pong { ref sync_info, .. }, _)
                if self.blocks.may_be_undone(sync_info, view) =>
            {
                return;
            }

            // These are most of the traffic, and seldom make another step possible.
            Message::Vote(vote) => return self.on_vote(vote),
            Message::CommitVote(vote) => return self.votes.on_commit_vote(vote, view, out),
            Message::Ping(sent_at) => return self.on_ping(from, sent_at),
            Message::Delay(delay_us) => return self.view.peers.on_delay(from, delay_us),
            Message::Fetch(fetch) => return self.blocks.on_fetch(from, fetch, view, out),

            Message::Proposal(proposal) => {
                if view.next_proposer() == Some(from) {
                    self.pool.stater.on_proposal(&proposal.block, view);
                }
                self.on_sync_info(from, proposal.sync_info.clone());
                self.proposals.push(proposal);
            }
            Message::Rival(second) => {
                if let Some(first) = self.slots.rival_of(second.statement.0) {
                    self.watch.on_accusation(from, DoubleProposal { first, second }, view, out);
                }
            }
            Message::DoubleProposal(proof) => self.watch.on_accusation(from, *proof, view, out),
            Message::Complaint(round) => self.watch.on_complaint(from, round, view.now),
            Message::Timeout { timeout, sync_info } => {
                self.timeouts.add(timeout, view.round);
                self.on_sync_info(from, sync_info);
            }
            Message::Abstention(round) => self.timeouts.on_abstention(round, view.round),
            Message::SyncInfo(sync_info) => self.on_sync_info(from, sync_info),
            Message::Bundles(certificates) => {
                certificates.into_iter().for_each(|it| self.pool.bundles.on_received(from, it));
                return self.pool.bundles.check(self.blocks.chain(), view, out);
            }
            Message::Statement { statement, own } => {
                for header in own {
                    self.pool.collector.on_header(
                        BatchKey::of(&header),
                        header,
                        self.blocks.chain(),
                    );
                }
                let is_first = self.pool.collector.asked_at().is_none();
                self.pool.collector.on_statement(from, statement, view.now);
                if !is_first {
                    return self.pool.collector.check(view, out);
                }
            }
            Message::Pong(pong) => self.on_pong(from, pong, None),
            Message::PongAfterLoss(pong, claim) => self.on_pong(from, pong, Some(claim)),
            Message::Blocks(blocks) => self.blocks.on_blocks(from, &blocks, view),
        }
        self.advance();
    }

    fn on_vote(&mut self, vote: Signed<Vote>) {
        let (view, out) = (&self.view, &mut self.out);
        self.votes.on_vote(vote, view, out);
        // If that voter is honest, it holds the leader's other signature, and now has a proof.
        if let Some(ours) = self.slots.rival_of(vote.statement.block) {
            out.send(Recipients::One(vote.share.signer), Message::Rival(ours));
        }
        if view.is_electing() || self.votes.support(&vote.statement) == view.committee.one_honest()
        {
            self.advance();
        }
    }

    fn on_sync_info(&mut self, from: ValidatorIndex, sync_info: Arc<SyncInfo>) {
        self.sync_inbox.add(from, sync_info, &self.votes, &self.view);
    }

    fn on_ping(&mut self, from: ValidatorIndex, pinged_at: Timestamp) {
        self.view.peers.on_ping(from, pinged_at, self.view.clocks);
        // S7, S8: too low an answer could set another validator's fence too low.
        if self.view.safety.has_forgotten() {
            return;
        }
        let claim = own_claim(&self.blocks, &self.view);
        let microseconds = |time: Duration| time.as_micros().try_into().ok();
        let pong = Pong {
            pinged_at,
            sync_info: self.view.sync_info().clone(),
            quorum_round_trip_us: claim.and_then(microseconds),
            leader_round_trip_us: self.view.leader_round_trip().and_then(microseconds),
            asks_for_closing: self.timeouts.has_anyone_given_up(),
        };
        let answer = match self.view.claim_after_loss(self.blocks.chain()) {
            Some(claim) => Message::PongAfterLoss(pong, claim),
            None => Message::Pong(pong),
        };
        self.out.send(Recipients::One(from), answer);
    }

    fn on_pong(&mut self, from: ValidatorIndex, pong: Pong, claim: Option<Claim>) {
        if !self.view.peers.on_pong(from, &pong, self.view.now) {
            return;
        }
        let learned = self.view.on_claim(from, claim, self.blocks.chain());
        learned.into_iter().for_each(|it| self.out.push(Action::Keep(it)));
        if self.view.acceptances.withdraw_if_answered(&self.view.committee) {
            self.roll_call.call_off();
        }
        if pong.asks_for_closing && pong.sync_info.round() == self.view.round {
            self.proposer.ask_for_closing();
        }
        if let Some(handshake) = &mut self.handshake {
            handshake.on_answer(from, &pong.sync_info);
        }
        self.roll_call.on_pong(from, &pong.sync_info);
        self.votes.on_pong(from, &pong.sync_info, &self.view);
        self.on_sync_info(from, pong.sync_info);
    }

    fn on_finding(&mut self, finding: Finding) {
        let (view, out) = (&self.view, &mut self.out);
        match finding {
            Finding::Votes(vote, qc) => {
                qc.into_iter().for_each(|qc| self.on_certified(qc));
                self.votes.on_votes_checked(vote, &self.view, &mut self.out);
            }
            Finding::CommitVotes(vote, proof) => {
                proof.into_iter().for_each(|proof| self.on_final(proof));
                self.votes.on_commit_votes_checked(vote, &self.view, &mut self.out);
            }
            Finding::Timeouts(tc) => {
                self.timeouts.on_checked();
                tc.into_iter().for_each(|tc| self.view.safety.observe_timed_out(tc));
            }
            Finding::SyncInfo(sync_info) => {
                self.sync_inbox.on_checked();
                sync_info.into_iter().for_each(|sync_info| self.absorb(sync_info));
            }
            Finding::Candidate(round, candidate) => self.on_candidate_checked(round, candidate),
            Finding::Block { slot, is_sound } => self.slots.on_checked(slot, is_sound, out),
            Finding::Bundles(sound) => self.pool.bundles.on_checked(sound, view),
            Finding::Statements(sound) => self.pool.collector.on_checked(sound),
            Finding::DoubleVote(_, Some(evidence)) => out.push(Action::Evidence(evidence)),
            Finding::DoubleVote(accused, None) => self.votes.acquit(accused),
            Finding::DoubleProposal(Some(proof)) => self.watch.on_equivocation(proof, view, out),
            Finding::DoubleProposal(None) | Finding::Probe => {}
        }
    }

    fn on_candidate_checked(&mut self, round: Round, candidate: Option<Verified<Proposal>>) {
        if let Some(candidate) = &candidate {
            self.absorb(Verified::assume(SyncInfo::clone(&candidate.sync_info)));
        }
        if let Some(election) = self.election.as_mut().filter(|_| round == self.view.round) {
            election.on_checked(candidate);
        }
    }

    fn absorb(&mut self, sync_info: Verified<SyncInfo>) {
        let SyncInfo { certified, timed_out, committed } = sync_info.into_inner();
        if let Some(qc) = certified {
            self.on_certified(Verified::assume(qc));
        }
        if let Some(tc) = timed_out {
            self.view.safety.observe_timed_out(Verified::assume(tc));
        }
        if let Some(proof) = committed {
            self.on_final(Verified::assume(proof));
        }
    }

    fn on_certified(&mut self, qc: Verified<QuorumCertificate>) {
        let Vote { block, timestamp, .. } = qc.statement;
        let tip = self.view.tip().block;
        if !self.votes.note_certified(block.rank()) {
            return self.view.safety.observe_certified(qc);
        }
        self.slots.on_certified(block, &mut self.out);
        let is_open = self.view.leader.is_none();
        let election = self.election.as_ref().filter(|_| is_open);
        if let Some(winner) = election.and_then(|election| election.block(&block)) {
            self.blocks.insert(winner);
        }
        if let Some(record) = self.view.safety.commit_vote(qc, self.view.now) {
            self.out.push(Action::Persist(record));
        }
        if block.round == self.view.round {
            self.watch.on_certified(timestamp, &self.view);
            self.pool.stater.on_progress(block.rank());
        }
        // L7: after a split vote, a candidate's QC may rest on votes that liars showed only to us.
        let is_disputed =
            is_open && block.round == self.view.round && !self.votes.is_unanimous(block.round);
        if block.rank() > tip.rank() || is_disputed {
            self.relay_in_place_of_vote(block.round);
        }
    }

    fn on_final(&mut self, proof: Verified<CommitCertificate>) {
        let block = proof.statement.0;
        let has_commit_voted = self.votes.has_certified(block.rank());
        if self.note_final(proof) && !has_commit_voted {
            self.relay_in_place_of_vote(block.round);
        }
    }

    /// Takes a commit certificate, and says whether it is higher than any before.
    fn note_final(&mut self, proof: Verified<CommitCertificate>) -> bool {
        let block = proof.statement.0;
        if block.rank() <= self.view.sync_info().committed_rank() {
            return false;
        }
        self.blocks.add_proof(CommitCertificate::clone(&proof));
        self.watch.on_final(block.height, self.view.now);
        self.view.safety.observe_committed(proof);
        self.view.timing.set_rounds_without_commit(0);
        self.votes.forget_settled(&self.view);
        true
    }

    /// L7: a certificate that comes before our own vote spares us that vote. Liars may have shown
    /// it to us alone, so the others, who may need our vote, get it instead.
    fn relay_in_place_of_vote(&mut self, round: Round) {
        if self.view.safety.takes_part_in(round) {
            self.out.send(Recipients::All, Message::SyncInfo(self.view.sync_info().clone()));
        }
    }
}
