//! The parts of a validator, and which of them hears of each input.

mod relay;
mod start;

use tidewater_dissemination::{self as dissemination, Admission, Dissemination};
use tidewater_ordering::{self as ordering, Ordering};
use tidewater_protocol::{Recipients, Timestamp, Transfer, ValidatorIndex, Verified};

use crate::chain::Chain;
use crate::readiness::Vitals;
use crate::{
    Action, CatchUpMessage, ClientId, Event, Execution, HistoryMessage, HistoryReply, Input,
    JobOutcome, Loaded, Machine, Message, Missing, Refusal, ResultsMessage, Status, Written,
    catch_up, history, results,
};

/// An honest validator.
pub struct Validator {
    me: ValidatorIndex,
    dissemination: Dissemination,
    ordering: Ordering,
    chain: Chain,
    catch_up: catch_up::Requester,
    chain_server: catch_up::Server,
    results: results::Collector,
    results_server: results::Server,
    joiner: history::Joiner,
    records: history::RecordFetcher,
    history_server: history::Server,
    wholeness: history::Wholeness,
    vitals: Vitals,
    /// What the two inner machines have asked for, until it is relayed.
    from_dissemination: Vec<dissemination::Action>,
    from_ordering: Vec<ordering::Action>,
}

impl Machine for Validator {
    fn handle(&mut self, now: Timestamp, input: Input, actions: &mut Vec<Action>) {
        match input {
            Input::Submit { ticket, client, transfers } => {
                let verdicts = self.admit(now, client, transfers);
                actions.push(Action::Report(Event::Admission { ticket, verdicts }));
            }
            Input::Message { from, message } => self.on_message(now, from, message, actions),
            Input::Arriving { from, header } => {
                self.dissemination.on_arriving(now, from, &header, &mut self.from_dissemination);
            }
            Input::Connected(peer) => {
                self.dissemination.on_connected(now, peer, &mut self.from_dissemination);
                self.ordering.on_connected(now, peer, &mut self.from_ordering);
                self.joiner.poll(now, Recipients::One(peer), actions);
                self.wholeness.on_connected(peer, actions);
            }
            Input::Done(outcome) => self.on_done(now, outcome, actions),
            Input::Persisted(sequence) => {
                self.ordering.on_persisted(now, sequence, &mut self.from_ordering);
            }
            Input::Written(written) => self.on_written(now, &written, actions),
            Input::Loaded(loaded) => self.on_loaded(now, loaded, actions),
            Input::Execution(execution) => self.on_execution(now, execution, actions),
            Input::Missing(missing) => self.on_missing(now, missing, actions),
            Input::Refill(blocks_left) => self.wholeness.on_refill(blocks_left),
            Input::Tick => self.tick(now, actions),
        }
        self.settle(now, actions);
    }

    fn next_wake(&self) -> Timestamp {
        if !self.from_dissemination.is_empty() {
            return Timestamp(0); // Left from the start, which has nowhere to put actions.
        }
        let growth = self.ordering.next_wake().min(self.catch_up.next_wake());
        (if self.chain.has_room() { growth } else { Timestamp::NEVER })
            .min(self.dissemination.next_wake())
            .min(self.chain.next_wake())
            .min(self.chain_server.next_wake())
            .min(self.results.next_wake())
            .min(self.results_server.next_wake())
            .min(self.joiner.next_wake())
            .min(self.history_server.next_wake())
            .min(self.wholeness.next_wake())
            .min(self.vitals.next_wake())
    }

    fn status(&self) -> Status {
        Status {
            readiness: self.vitals.readiness(),
            committed: self.chain.committed(),
            executed: self.chain.executed(),
            history: self.wholeness.status(),
            uncertified_blocks: self.results.uncertified_blocks(),
            upcoming_leaders: self.ordering.upcoming_leaders(),
            dissemination: self.dissemination.status(),
            ordering: self.ordering.status(),
        }
    }
}

impl Validator {
    fn admit(
        &mut self,
        now: Timestamp,
        client: ClientId,
        transfers: Vec<Verified<Transfer>>,
    ) -> Vec<Result<(), Refusal>> {
        let outrun = self.results.race.is_outrun(now).then_some(Refusal::Behind);
        if let Some(refusal) = self.vitals.readiness().refusal().or(outrun) {
            return vec![Err(refusal); transfers.len()];
        }
        let verdict = |admission| match admission {
            Admission::Accepted => Ok(()),
            Admission::Busy { retry_after } => Err(Refusal::Busy { retry_after }),
            Admission::DiskFull => Err(Refusal::DiskFull),
        };
        let admissions =
            self.dissemination.submit(now, client, transfers, &mut self.from_dissemination);
        admissions.into_iter().map(verdict).collect()
    }

    fn on_message(
        &mut self,
        now: Timestamp,
        peer: ValidatorIndex,
        message: Message,
        actions: &mut Vec<Action>,
    ) {
        match message {
            Message::Dissemination(message) => {
                self.dissemination.on_message(now, peer, message, &mut self.from_dissemination);
            }
            // With no room for more commits we act as if cut off, and catch up later.
            Message::Ordering(_) if !self.chain.has_room() => {}
            Message::Ordering(message) => {
                self.dissemination.on_heard(now, peer);
                self.ordering.on_message(now, peer, message, &mut self.from_ordering);
            }
            Message::CatchUp(CatchUpMessage::Request(from)) => {
                self.chain_server.on_request(peer, from, actions);
            }
            Message::CatchUp(CatchUpMessage::Reply(commits)) => {
                self.catch_up.on_reply(peer, commits, self.chain.committed().height, actions);
            }
            Message::Results(ResultsMessage::Shares(shares)) => {
                self.results.on_shares(now, peer, shares, actions);
            }
            Message::Results(ResultsMessage::Request(heights)) => {
                self.results_server.on_request(peer, &heights, actions);
            }
            Message::Results(ResultsMessage::Certificates(certificates)) => {
                self.results.on_certificates(peer, certificates, actions);
            }
            Message::History(HistoryMessage::Whole(is_whole)) => {
                self.wholeness.on_claim(now, peer, is_whole);
            }
            Message::History(HistoryMessage::Request(request)) => {
                self.history_server.on_request(peer, request, actions);
            }
            Message::History(HistoryMessage::Reply(HistoryReply::Records(records))) => {
                self.records.on_reply(now, peer, records, actions);
            }
            Message::History(HistoryMessage::Reply(reply)) => {
                self.joiner.on_reply(now, peer, reply, actions);
            }
        }
    }

    fn on_done(&mut self, now: Timestamp, outcome: JobOutcome, actions: &mut Vec<Action>) {
        match outcome {
            JobOutcome::Dissemination(outcome) => {
                self.dissemination.on_outcome(now, outcome, &mut self.from_dissemination);
            }
            JobOutcome::Ordering(outcome) => {
                self.ordering.on_outcome(now, outcome, &mut self.from_ordering);
            }
            JobOutcome::Chain(checked) => {
                let committed = self.chain.committed().height;
                for commit in self.catch_up.on_checked(now, checked, committed, actions) {
                    self.ordering.adopt(now, commit, &mut self.from_ordering);
                }
            }
            JobOutcome::Results(checked) => self.results.on_checked(now, checked, actions),
        }
    }

    fn on_written(&mut self, now: Timestamp, written: &Written, actions: &mut Vec<Action>) {
        self.joiner.on_written(now, written, actions);
        self.chain.on_written(now, written);
        if written.synced {
            self.dissemination.on_stored(now, &written.batches, &mut self.from_dissemination);
        } else {
            self.vitals.on_disk_full(now);
            self.dissemination.on_store_failed(now, &written.batches, &mut self.from_dissemination);
        }
    }

    fn on_loaded(&mut self, now: Timestamp, loaded: Loaded, actions: &mut Vec<Action>) {
        match loaded {
            Loaded::OwnBatch(_, None) => {}
            Loaded::OwnBatch(_, Some(batch)) => {
                self.dissemination.on_loaded(now, batch, &mut self.from_dissemination);
            }
            Loaded::Batches { peer, digests, batches } => {
                self.dissemination.on_served(
                    now,
                    peer,
                    digests,
                    batches,
                    &mut self.from_dissemination,
                );
            }
            Loaded::Chain { peer, commits } => {
                self.chain_server.on_loaded(now, peer, commits, actions);
            }
            Loaded::Results { peer, certified, uncertified } => {
                let sign = |results| self.results.sign(now, results, actions);
                let shares = uncertified.into_iter().filter(|it| it.entry_count > 0).map(sign);
                let shares = shares.collect();
                self.results_server.answer(now, peer, certified, shares, actions);
            }
            Loaded::History { peer, reply } => {
                self.history_server.on_loaded(now, peer, reply, actions);
            }
        }
    }

    fn on_execution(&mut self, now: Timestamp, execution: Execution, actions: &mut Vec<Action>) {
        match execution {
            Execution::Done(executed) => {
                let block = self.chain.on_executed(executed.results.height);
                self.dissemination.on_executed(now, &block, &mut self.from_dissemination);
                self.results.on_executed(now, executed, actions);
            }
            Execution::Tentative(Some(results)) => self.results.on_speculated(results, actions),
            Execution::Tentative(None) => self.chain.on_speculation_failed(),
            Execution::Blocked { lost, .. } => {
                self.chain.on_blocked(now);
                lost.into_iter().for_each(|it| self.on_missing(now, Missing::Batch(it), actions));
            }
        }
    }

    fn on_missing(&mut self, now: Timestamp, missing: Missing, actions: &mut Vec<Action>) {
        match missing {
            Missing::Batch(certificate) => {
                self.dissemination.on_lost(now, &certificate, &mut self.from_dissemination);
            }
            Missing::Commit(height) => self.catch_up.on_damaged(now, height),
            Missing::Records(wanted) => self.records.on_missing(now, wanted, actions),
            Missing::Signatures(results) => {
                self.results.sign(now, results, actions);
            }
        }
    }

    fn tick(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        if self.dissemination.next_wake() <= now {
            self.dissemination.tick(now, &mut self.from_dissemination);
        }
        if self.chain.has_room() {
            if self.ordering.next_wake() <= now {
                self.ordering.tick(now, &mut self.from_ordering);
            }
            self.catch_up.tick(now, self.chain.committed().height, actions);
        }
        self.chain_server.tick(now, actions);
        self.results.tick(now, actions);
        self.results_server.tick(now, actions);
        self.joiner.tick(now, actions);
        self.history_server.tick(now, actions);
    }
}
