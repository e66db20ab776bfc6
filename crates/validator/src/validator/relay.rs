//! What one part of a validator produces, another consumes.

use tidewater_dissemination as dissemination;
use tidewater_ordering as ordering;
use tidewater_protocol::{Commit, Lane, Timestamp, Verified, codec};

use super::Validator;
use crate::{Action, Event, Evidence, Job, Message, Read, VotingRecord, Write};

impl Validator {
    /// Passes work from part to part until only the outside world has any left.
    pub(super) fn settle(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        while !self.from_dissemination.is_empty() || !self.from_ordering.is_empty() {
            for action in std::mem::take(&mut self.from_dissemination) {
                self.relay_from_dissemination(now, action, actions);
            }
            for action in std::mem::take(&mut self.from_ordering) {
                self.relay_from_ordering(now, action, actions);
            }
        }
        self.dissemination.set_leader(self.ordering.next_proposer());
        self.chain.advance(now, |digest| self.dissemination.holds(digest), actions);
        let (committed, executed) = (self.chain.committed(), self.chain.executed());
        self.ordering.set_execution_lag(committed.timestamp.since(executed.timestamp));
        if let Some(height) = self.ordering.rejoined_at() {
            self.vitals.on_rejoined(height);
        }
        let change = self.vitals.review(now, &self.chain, self.catch_up.target());
        actions.extend(change.map(Event::Readiness).map(Action::Report));
        let is_caught_up = self.vitals.readiness().is_caught_up();
        self.joiner.observe(self.chain.executed(), is_caught_up);
        self.wholeness.review(now, is_caught_up, actions);
    }

    fn relay_from_dissemination(
        &mut self,
        now: Timestamp,
        action: dissemination::Action,
        actions: &mut Vec<Action>,
    ) {
        use dissemination::Action as Asked;
        match action {
            Asked::Send { to, message } => {
                actions.push(Action::send(to, Message::Dissemination(message)));
            }
            Asked::Run(job) => actions.push(Action::Run(Job::Dissemination(job))),
            Asked::Store(batch) => actions.push(Action::Write(Write::Batch(batch))),
            Asked::Release(digests) => actions.push(Action::Write(Write::Release(digests))),
            Asked::Mute { peer, time } => actions.push(Action::Report(Event::Flood(peer, time))),
            Asked::Load(digest) => actions.push(Action::Read(Read::OwnBatch(digest))),
            Asked::Serve { peer, digests } => {
                let budget_bytes = Lane::Repair.max_message_bytes() / 2;
                actions.push(Action::Read(Read::Batches { peer, digests, budget_bytes }));
            }
            Asked::Certified(certificate) => {
                if certificate.statement.author == self.me {
                    actions.push(Action::Report(Event::BatchCertified(certificate.statement)));
                }
                self.ordering.offer(now, certificate, &mut self.from_ordering);
            }
        }
    }

    fn relay_from_ordering(
        &mut self,
        now: Timestamp,
        action: ordering::Action,
        actions: &mut Vec<Action>,
    ) {
        use ordering::Action as Asked;
        match action {
            Asked::Send { to, message } => {
                let commit_voted = match &message {
                    ordering::Message::CommitVote(vote) => Some(vote.statement.0),
                    _ => None,
                };
                actions.push(Action::send(to, Message::Ordering(message)));
                if let Some(block) = commit_voted {
                    self.results.on_commit_voted(block, actions);
                }
            }
            Asked::Run(job) => actions.push(Action::Run(Job::Ordering(job))),
            Asked::Persist(record) => actions.push(Action::Persist(VotingRecord {
                sequence: record.sequence,
                keep_until: record.keep_until(),
                body: codec::encode(&record),
            })),
            Asked::Seen(block) => actions.push(Action::Report(Event::Proposed(block))),
            Asked::Voted(block) => self.chain.on_voted(block),
            Asked::Named(certificates) => {
                self.dissemination.on_seen(now, &certificates, &mut self.from_dissemination);
            }
            Asked::Commit(commit) => self.on_commit(now, commit, actions),
            Asked::Behind { proven } => self.catch_up.on_behind(now, proven),
            Asked::Liar(liar) => {
                self.dissemination.on_liar(now, liar, &mut self.from_dissemination)
            }
            Asked::Evidence(votes) => {
                let evidence = Evidence::DoubleVote(votes.into_inner());
                actions.push(Action::Report(Event::Evidence(Box::new(evidence))));
            }
        }
    }

    fn on_commit(&mut self, now: Timestamp, commit: Verified<Commit>, actions: &mut Vec<Action>) {
        for block in &commit.blocks {
            self.dissemination.on_committed(now, block, &mut self.from_dissemination);
            actions.push(Action::Report(Event::Committed(block.clone())));
        }
        self.chain.extend(commit);
        self.vitals.on_committed(now);
        if let Some(own) = self.ordering.quorum_round_trip() {
            self.dissemination.set_quorum_round_trip(own);
        }
        self.dissemination.set_round_trips(|peer| self.ordering.round_trip_to(peer));
    }
}
