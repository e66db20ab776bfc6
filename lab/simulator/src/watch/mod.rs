//! Checks from the inside, on rules that honest validators must keep.
//!
//! The checker sees a broken rule only once it has hurt a client, which may take three more
//! coincidences. These checks fire at the first.

mod ballots;
mod pledges;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewater_checker::{Promise, Violation};
use tidewater_ordering as ordering;
use tidewater_protocol::{
    Basis, Block, BlockDigest, BlockResults, Committee, Height, ResultsVote, SignerSet,
    ValidatorIndex,
};
use tidewater_storage::Store;
use tidewater_validator::{Evidence, Message, Restored, ResultsMessage, Status};

use self::ballots::Ballots;
use self::pledges::Pledges;

const MOST_VIOLATIONS: usize = 5;

pub struct Watch {
    committee: Arc<Committee>,
    liars: SignerSet,
    /// Honest validators whose disks have lost what they promised to remember.
    forgetful: SignerSet,
    ballots: Vec<Ballots>,
    /// Blocks proposed on a QC lower than their TC demands, and blocks proposed on one that is not.
    below_lock: BTreeSet<BlockDigest>,
    well_grounded: BTreeSet<BlockDigest>,
    pledges: Pledges,
    /// The first block that any honest validator committed at each height, from 1.
    pub chain: Vec<Arc<Block>>,
    results: BTreeMap<Height, BlockResults>,
    /// The most that any honest validator has said it holds for batches that are not executed.
    pub peak_held_bytes: u64,
    pub evidence_count: u64,
    pub violations: Vec<Violation>,
}

impl Watch {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            ballots: committee.members().map(|_| Ballots::default()).collect(),
            committee,
            liars: SignerSet::default(),
            forgetful: SignerSet::default(),
            below_lock: BTreeSet::new(),
            well_grounded: BTreeSet::new(),
            pledges: Pledges::default(),
            chain: Vec::new(),
            results: BTreeMap::new(),
            peak_held_bytes: 0,
            evidence_count: 0,
            violations: Vec::new(),
        }
    }

    pub fn is_honest(&self, validator: ValidatorIndex) -> bool {
        !self.liars.contains(validator)
    }

    pub fn is_forgetful(&self, validator: ValidatorIndex) -> bool {
        self.forgetful.contains(validator)
    }

    /// From now on nothing is expected of this validator.
    pub fn write_off(&mut self, validator: ValidatorIndex) {
        self.liars.insert(validator);
    }

    /// This validator's disk was wiped, rolled back or damaged. It must still never vote twice.
    pub fn excuse_memory(&mut self, validator: ValidatorIndex) {
        self.forgetful.insert(validator);
    }

    pub fn report(&mut self, promise: Promise, detail: String) {
        if self.violations.len() < MOST_VIOLATIONS {
            self.violations.push(Violation::new(promise, detail));
        }
    }

    /// Reports what a validator did, if it is honest.
    pub fn accuse(&mut self, validator: ValidatorIndex, promise: Promise, detail: &str) {
        if self.is_honest(validator) {
            self.report(promise, format!("validator {validator} {detail}"));
        }
    }

    fn require(&mut self, validator: ValidatorIndex, promise: Promise, check: Result<(), String>) {
        if let Err(detail) = check {
            self.accuse(validator, promise, &detail);
        }
    }

    pub fn on_start(&mut self, validator: ValidatorIndex, restored: &Restored, store: &Store) {
        let newest = restored.voting_records.last().map(Vec::as_slice);
        let remembers = self.ballots[validator.as_usize()].on_start(newest);
        if !self.is_forgetful(validator) {
            self.require(validator, Promise::OneLog, remembers);
            self.require(validator, Promise::AckedIsSaved, self.pledges.are_kept(validator, store));
        }
    }

    pub fn on_voting_record(&mut self, validator: ValidatorIndex, body: &[u8]) {
        self.ballots[validator.as_usize()].on_record(body);
    }

    pub fn on_votes_synced(&mut self, validator: ValidatorIndex) {
        self.ballots[validator.as_usize()].on_synced();
    }

    pub fn on_send(&mut self, sender: ValidatorIndex, message: &Message, store: &Store) {
        let (is_honest, remembers) = (self.is_honest(sender), !self.is_forgetful(sender));
        match message {
            Message::Ordering(ordering::Message::Proposal(proposal)) => {
                self.pledges.on_proposed(&proposal.block, &self.committee);
                let sync_info = &proposal.sync_info;
                // Worked out here, since the validators' own way of finding it is under test.
                let groups = sync_info.timed_out.iter().flat_map(|tc| &tc.groups);
                let lock = groups.map(|group| group.statement.highest).max();
                if lock.is_some_and(|lock| lock > sync_info.certified_rank()) {
                    self.below_lock.insert(proposal.block.digest());
                } else if let Some(qc) = &sync_info.certified
                    && proposal.block.is_child_of(&qc.statement.block)
                {
                    self.well_grounded.insert(proposal.block.digest());
                }
            }
            Message::Ordering(ordering::Message::Vote(vote))
                if self.below_lock.contains(&vote.statement.block.digest)
                    && !self.well_grounded.contains(&vote.statement.block.digest) =>
            {
                self.accuse(sender, Promise::OneLog, "voted for a block that ignores its TC");
            }
            Message::Ordering(message) if is_honest => {
                let check = self.ballots[sender.as_usize()].on_send(message, remembers);
                self.require(sender, Promise::OneLog, check);
            }
            Message::Results(ResultsMessage::Shares(shares)) if is_honest => {
                for vote in shares.iter().map(|share| &share.statement) {
                    self.require(sender, Promise::OneLog, self.may_sign(sender, vote));
                }
            }
            Message::Dissemination(message) => {
                let check = self.pledges.on_send(sender, message, store);
                self.require(sender, Promise::AckedIsSaved, if remembers { check } else { Ok(()) });
            }
            _ => {}
        }
    }

    /// R1: results are signed only for a block that is final, or with a commit vote for it.
    fn may_sign(&self, signer: ValidatorIndex, vote: &ResultsVote) -> Result<(), String> {
        let committed = self.chain.get(vote.height.0 as usize - 1);
        let is_final = committed.is_some_and(|block| block.digest() == vote.block);
        let has_voted = || self.ballots[signer.as_usize()].has_commit_voted(vote.block);
        if is_final || (vote.basis == Basis::CommitVoted && has_voted()) {
            Ok(())
        } else {
            Err(format!("signed the results at height {} too early", vote.height))
        }
    }

    pub fn on_committed(&mut self, validator: ValidatorIndex, block: &Arc<Block>) {
        let (height, digest) = (block.height(), block.digest());
        match self.chain.get(height.0 as usize - 1) {
            _ if !self.is_honest(validator) => {}
            Some(first) if first.digest() == digest => {}
            Some(first) => {
                let detail =
                    format!("committed {digest:?} at {height}, another {:?}", first.digest());
                self.accuse(validator, Promise::OneLog, &detail);
            }
            None => {
                let tip = self.chain.last().map(|tip| tip.reference());
                if !block.is_child_of(&tip.unwrap_or(self.committee.root())) {
                    self.accuse(
                        validator,
                        Promise::OneLog,
                        &format!("broke the chain at {height}"),
                    );
                }
                let check = self.pledges.on_committed(block, &self.committee);
                self.require(validator, Promise::AckedIsSaved, check);
                self.chain.push(block.clone());
            }
        }
    }

    /// Notes how old a block was, by the validator's own clock, when it learnt of its commit.
    pub fn on_lag(&mut self, validator: ValidatorIndex, lag: Duration) {
        self.pledges.on_lag(validator, lag);
    }

    pub fn on_executed(&mut self, validator: ValidatorIndex, results: &BlockResults) {
        if self.is_honest(validator)
            && self.results.entry(results.height).or_insert(*results) != results
        {
            let detail = format!("got other results than its peers at height {}", results.height);
            self.accuse(validator, Promise::OneLog, &detail);
        }
    }

    /// The length of the longest log that an honest validator has executed.
    pub fn log_length(&self) -> u64 {
        self.results.last_key_value().map_or(0, |(_, results)| results.next_position().0)
    }

    /// The length of the log after the block at `height`, if anyone has executed that.
    pub fn log_length_at(&self, height: usize) -> u64 {
        self.results.get(&Height(height as u64)).map_or(0, |results| results.next_position().0)
    }

    pub fn on_evidence(&mut self, accuser: ValidatorIndex, evidence: &Evidence) {
        self.evidence_count += 1;
        match evidence.check(&self.committee) {
            Ok(()) => {
                let detail = format!("is proven to have lied: {evidence:?}");
                self.accuse(evidence.culprit(), Promise::OneLog, &detail);
            }
            Err(error) => {
                self.accuse(accuser, Promise::OneLog, &format!("kept false evidence: {error}"))
            }
        }
    }

    /// Holds what a validator says of its own memory against its limit.
    pub fn on_status(
        &mut self,
        validator: ValidatorIndex,
        status: &Status,
        intake_limit_bytes: u64,
    ) {
        let own = &status.dissemination;
        let held_bytes =
            own.queued_bytes + own.in_flight_bytes + own.handed_off_bytes + own.intake_bytes;
        if self.is_honest(validator) {
            self.peak_held_bytes = self.peak_held_bytes.max(held_bytes);
        }
        // Each author may always have one batch waiting, and the batches in their check count too.
        let slack_bytes =
            u64::from(self.committee.parameters().max_batch_bytes) * self.committee.size() as u64;
        if own.intake_bytes > 2 * (intake_limit_bytes + slack_bytes) {
            let detail = format!("holds {} bytes of unchecked batches", own.intake_bytes);
            self.accuse(validator, Promise::NoSilentLoss, &detail);
        }
    }

    /// Checks that nobody has signed more for one author than genesis allows.
    pub fn check_quotas(&mut self) {
        for (signer, detail) in self.pledges.over_quota(self.committee.parameters()) {
            if !self.is_forgetful(signer) {
                self.accuse(signer, Promise::NoSilentLoss, &detail);
            }
        }
    }
}
