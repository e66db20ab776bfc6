//! One handler for each kind of input.

use tidewater_protocol::{Certificate, Commit, Timestamp, ValidatorIndex, Verified};

use super::Ordering;
use crate::job::Finding;
use crate::{Action, Message, Outcome};

impl Ordering {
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
        self.step_and_advance(now, actions, |this| {
            this.call_witnesses(&certificate);
            this.add_to_pool(certificate);
        });
    }

    /// Takes the outcome of an [`Action::Run`].
    pub fn on_outcome(&mut self, now: Timestamp, outcome: Outcome, actions: &mut Vec<Action>) {
        self.step_and_advance(now, actions, |this| {
            this.running_jobs = this.running_jobs.saturating_sub(1);
            this.timing.on_job_done(outcome.issued_at, now);
            outcome.liars.iter().for_each(|liar| this.suspect(liar));
            this.on_finding(*outcome.finding);
        });
    }

    /// Takes word that every record up to `sequence` is synced.
    pub fn on_persisted(&mut self, now: Timestamp, sequence: u64, actions: &mut Vec<Action>) {
        self.step_and_advance(now, actions, |this| {
            while let Some(held) = this.safety.release(sequence) {
                this.timing.on_sync_done(held.signed_at, now);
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
            Message::Vote(vote) if self.is_electing() => self.on_vote(from, vote),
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
            Message::Waiting(certificate) => self.witness(from, certificate),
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
            Finding::BlockPart { slot, is_sound } => self.on_part_checked(slot, is_sound),
            Finding::Certificates { sound, forged } => self.on_certificates_checked(sound, &forged),
            Finding::Probe => {}
            Finding::DoubleVote(culprit, evidence) => {
                self.on_double_vote_checked(culprit, evidence)
            }
        }
    }
}
