//! Checks from the inside, on rules that honest validators must keep.
//!
//! The checker sees a broken rule only once it has hurt a client, which may take three more
//! coincidences. These checks fire at the first.

mod ballots;
mod epoch;
mod pledges;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_checker::{Promise, Violation};
use tidewater_ordering as ordering;
use tidewater_protocol::{
    Basis, Block, BlockResults, Committee, CutMeter, Digest, Epoch, Epochs, Handover, Height,
    MerkleTree, ResultsVote, SignerSet, ValidatorIndex,
};
use tidewater_storage::Store;
use tidewater_validator::{
    Evidence, Executed, HandoverMessage, Message, Restored, ResultsMessage, Status, VotingRecord,
};

use self::epoch::EpochWatch;
use crate::roster::Roster;

const MOST_VIOLATIONS: usize = 5;

/// It names validators by their numbers.
pub struct Watch {
    /// An epoch is added when an honest validator executes the last block of the one before.
    epochs: Vec<EpochWatch>,
    /// The newest epoch that each validator has entered.
    entered: BTreeMap<ValidatorIndex, Epoch>,
    /// The newest of those.
    pub newest: Epoch,
    liars: SignerSet,
    /// Honest validators whose disks have lost what they promised to remember.
    forgetful: SignerSet,
    /// Set if more than f may lose their disks. Then only a fork is a violation.
    judges_only_p1: bool,
    /// The log's blocks, from height 1. The newest may yet turn out to lie beyond an epoch's last.
    pub chain: Vec<Arc<Block>>,
    results: BTreeMap<Height, BlockResults>,
    /// The highest block for which an honest validator has had receipts.
    pub acked: Height,
    /// The most that any honest validator has said it holds for batches that are not executed.
    pub peak_held_bytes: u64,
    /// The same for its own batches alone.
    pub peak_authored_bytes: u64,
    pub evidence_count: u64,
    pub violations: Vec<Violation>,
}

impl Watch {
    pub fn new(committee: Arc<Committee>, judges_only_p1: bool) -> Self {
        Self {
            epochs: vec![EpochWatch::new(Roster::new(committee))],
            entered: BTreeMap::new(),
            newest: Epoch(0),
            liars: SignerSet::default(),
            forgetful: SignerSet::default(),
            judges_only_p1,
            chain: Vec::new(),
            results: BTreeMap::new(),
            acked: Height(0),
            peak_held_bytes: 0,
            peak_authored_bytes: 0,
            evidence_count: 0,
            violations: Vec::new(),
        }
    }

    /// The epoch must be one that the log has led to.
    pub fn roster(&self, epoch: Epoch) -> &Roster {
        &self.epochs[epoch.0 as usize].roster
    }

    /// The committees from this epoch on, up to one whose handover may not be certified yet.
    pub fn rosters_from(&self, epoch: Epoch) -> impl Iterator<Item = &Roster> + Clone {
        self.epochs.iter().skip(epoch.0 as usize).map(|it| &it.roster)
    }

    /// The committee of the newest epoch that anyone has entered.
    pub fn newest_roster(&self) -> &Roster {
        self.roster(self.newest)
    }

    /// The newest epoch that has committed a block.
    pub fn settled(&self) -> Epoch {
        Epoch(self.epochs.iter().rposition(|it| !it.blocks.is_empty()).unwrap_or(0) as u32)
    }

    pub fn handovers(&self) -> Vec<Handover> {
        self.epochs.iter().filter_map(|it| it.handover.clone()).collect()
    }

    fn epoch(&mut self, epoch: Epoch) -> &mut EpochWatch {
        &mut self.epochs[epoch.0 as usize]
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

    /// This validator's disk was wiped, rolled back or damaged. Its votes must still never conflict.
    pub fn excuse_memory(&mut self, validator: ValidatorIndex) {
        self.forgetful.insert(validator);
    }

    /// This validator's disk was wiped or rolled back. It owes nothing of what it has promised so
    /// far, but it must keep what it promises from now on.
    pub fn forget(&mut self, validator: ValidatorIndex) {
        self.entered.remove(&validator);
        self.epochs.iter_mut().for_each(|epoch| epoch.forget(validator));
    }

    pub fn report(&mut self, promise: Promise, detail: String) {
        let is_promised = promise == Promise::OneLog || !self.judges_only_p1;
        if is_promised && self.violations.len() < MOST_VIOLATIONS {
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

    /// A validator can show these certified handovers. Its readers can before it enters the last epoch.
    pub fn on_handovers(&mut self, epochs: &Epochs) {
        let certified = epochs.handovers_after(Epoch(0)).iter().map(|it| &it.statement);
        let executed = self.epochs.iter().map(|it| it.handover.as_ref());
        assert!(
            certified.zip(executed).all(|(it, executed)| Some(it) == executed),
            "a handover is certified that no honest validator arrived at"
        );
        self.newest = self.newest.max(epochs.newest().epoch());
    }

    /// A process has started, or has entered an epoch.
    pub fn on_start(
        &mut self,
        validator: ValidatorIndex,
        epochs: &Epochs,
        restored: &Restored,
        store: &Store,
    ) {
        let epoch = epochs.newest().epoch();
        self.on_handovers(epochs);

        let before = self.entered.insert(validator, epoch).unwrap_or_default();
        let newest = restored.voting_records.last().map(Vec::as_slice);
        let remembers = self.epoch(epoch).ballots(validator).on_start(newest);
        if self.is_forgetful(validator) {
            return;
        }
        if epoch < before {
            self.accuse(validator, Promise::OneLog, &format!("fell back from epoch {before}"));
        }
        self.require(validator, Promise::OneLog, remembers);
        let watch = self.epoch(epoch);
        let keeps =
            watch.pledges.are_kept(validator, store).and(watch.keeps_last_block(validator, store));
        self.require(validator, Promise::AckedIsSaved, keeps);
    }

    pub fn on_voting_record(&mut self, validator: ValidatorIndex, record: &VotingRecord) {
        self.epoch(record.epoch).ballots(validator).on_record(&record.body);
    }

    pub fn on_votes_synced(&mut self, validator: ValidatorIndex, epoch: Epoch) {
        self.epoch(epoch).ballots(validator).on_synced();
    }

    pub fn on_send(
        &mut self,
        sender: ValidatorIndex,
        epoch: Epoch,
        message: &Message,
        store: &Store,
    ) {
        let (is_honest, remembers) = (self.is_honest(sender), !self.is_forgetful(sender));
        let watch = self.epoch(epoch);
        match message {
            Message::Ordering(ordering::Message::Proposal(proposal)) => watch.on_proposal(proposal),
            Message::Ordering(ordering::Message::Vote(vote))
                if watch.ignores_its_lock(vote.statement.block.digest) =>
            {
                self.accuse(sender, Promise::OneLog, "voted for a block that ignores its TC");
            }
            Message::Ordering(ordering::Message::Statement { statement, .. }) => {
                let check = watch.pledges.on_statement(sender, statement, store);
                self.require(sender, Promise::AckedIsSaved, if remembers { check } else { Ok(()) });
            }
            Message::Ordering(message) if is_honest => {
                let check = watch.ballots(sender).on_send(message);
                self.require(sender, Promise::OneLog, check);
            }
            Message::Results(ResultsMessage::Shares(shares)) if is_honest => {
                for vote in shares.iter().map(|share| &share.statement) {
                    let check = self.on_results_signed(sender, epoch, vote);
                    self.require(sender, Promise::OneLog, check);
                }
            }
            Message::Dissemination(message) => {
                let check = watch.pledges.on_send(sender, message, store);
                self.require(sender, Promise::AckedIsSaved, if remembers { check } else { Ok(()) });
            }
            Message::Handover(HandoverMessage::Share(_)) if is_honest => {
                let check = watch.on_handover_share(sender);
                self.require(sender, Promise::OneLog, check);
            }
            _ => {}
        }
    }

    /// R1: results are signed only for a block that is final, or with a commit vote for it.
    fn on_results_signed(
        &mut self,
        signer: ValidatorIndex,
        epoch: Epoch,
        vote: &ResultsVote,
    ) -> Result<(), String> {
        let committed = self.chain.get(vote.height.0 as usize - 1);
        let is_final = committed.is_some_and(|block| block.digest() == vote.block);
        let watch = self.epoch(epoch);
        watch.signed.insert(vote.block);
        if is_final
            || (vote.basis == Basis::CommitVoted
                && watch.ballots(signer).has_commit_voted(vote.block))
        {
            watch.check_surplus()
        } else {
            Err(format!("signed the results at height {} too early", vote.height))
        }
    }

    pub fn on_committed(&mut self, validator: ValidatorIndex, epoch: Epoch, block: &Arc<Block>) {
        if !self.is_honest(validator) {
            return;
        }
        let watch = &mut self.epochs[epoch.0 as usize];
        let Some(place) = watch.place_of(block) else {
            let check = epoch::agree(&self.chain[block.height().0 as usize - 1], block);
            return self.require(validator, Promise::OneLog, check);
        };
        match watch.on_committed(place, block) {
            Ok(false) => {}
            Ok(true) => {
                self.chain.extend(watch.handover.is_none().then(|| block.clone()));
                let certified = watch.pledges.on_committed(block, &watch.roster.committee);
                let unsigned = watch.check_surplus();
                self.require(validator, Promise::AckedIsSaved, certified);
                self.require(validator, Promise::OneLog, unsigned);
            }
            Err(detail) => self.accuse(validator, Promise::OneLog, &detail),
        }
    }

    /// A leader fetches its block's certified batches at once, even if its signer keeps it from proposing.
    pub fn on_own_block(&mut self, leader: ValidatorIndex, epoch: Epoch, block: &Block) {
        let watch = self.epoch(epoch);
        watch.pledges.on_built(leader, block, &watch.roster.committee);
    }

    /// Notes how old a block was, by the validator's own clock, when it learnt of its commit.
    pub fn on_lag(&mut self, validator: ValidatorIndex, epoch: Epoch, lag: Duration) {
        self.epoch(epoch).pledges.on_lag(validator, lag);
    }

    pub fn on_executed(&mut self, validator: ValidatorIndex, executed: &Executed) {
        if !self.is_honest(validator) {
            return;
        }
        let Executed { results, handover, .. } = executed;
        let logged = self.chain.get(results.height.0 as usize - 1).map(|block| block.digest());
        if logged != Some(results.block) {
            let detail =
                format!("executed a block at height {} that is not in the log", results.height);
            self.accuse(validator, Promise::OneLog, &detail);
        } else if self.results.entry(results.height).or_insert(*results) != results {
            let detail = format!("got other results than its peers at height {}", results.height);
            self.accuse(validator, Promise::OneLog, &detail);
        } else if let Some(handover) = handover {
            let check = self.on_last_block(handover);
            self.require(validator, Promise::OneLog, check);
        }
    }

    fn on_last_block(&mut self, handover: &Handover) -> Result<(), String> {
        let ending = self.epoch(handover.epoch - 1);
        if let Some(first) = &ending.handover {
            let complaint = || format!("arrived at another handover into epoch {}", handover.epoch);
            return (first == handover).then_some(()).ok_or_else(complaint);
        }
        ending.handover = Some(handover.clone());
        let next = ending.roster.committee.after(handover).expect("the ledger has checked it");
        let check = ending.check_surplus();
        self.epochs.push(EpochWatch::new(Roster::new(next.into())));
        self.chain.truncate(handover.last.height.0 as usize);
        if handover.results_root.is_some_and(|root| root != self.results_root()) {
            return Err(format!("put a wrong results root in handover {}", handover.epoch));
        }
        check
    }

    /// Over the whole chain, which must end an epoch. The checker cannot: it sees no empty blocks.
    fn results_root(&self) -> Digest {
        let (mut meter, mut leaves, mut roots) = (CutMeter::default(), Vec::new(), Vec::new());
        for pair in self.epochs.windows(2) {
            let (committee, last) =
                (&pair[0].roster.committee, pair[1].roster.committee.root().height);
            for block in &self.chain[committee.root().height.0 as usize..last.0 as usize] {
                leaves.push(self.results[&block.height()].leaf());
                if meter.add(block, committee.parameters(), block.height() == last) {
                    roots.push(MerkleTree::new(std::mem::take(&mut leaves)).root());
                }
            }
        }
        MerkleTree::new(roots).root()
    }

    /// The length of the longest log that an honest validator has executed.
    pub fn log_length(&self) -> u64 {
        self.results.last_key_value().map_or(0, |(_, results)| results.next_position().0)
    }

    /// The length of the log after the block at `height`, if anyone has executed that.
    pub fn log_length_at(&self, height: usize) -> u64 {
        self.results.get(&Height(height as u64)).map_or(0, |results| results.next_position().0)
    }

    pub fn on_evidence(&mut self, accuser: ValidatorIndex, epoch: Epoch, evidence: &Evidence) {
        self.evidence_count += 1;
        match evidence.check(&self.roster(epoch).committee) {
            Ok(()) => {
                let detail = format!("is proven to have lied: {evidence:?}");
                self.accuse(
                    self.roster(epoch).number(evidence.culprit()),
                    Promise::OneLog,
                    &detail,
                );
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
        epoch: Epoch,
        status: &Status,
        intake_limit_bytes: u64,
    ) {
        let own = &status.dissemination;
        let authored_bytes = own.queued_bytes + own.in_flight_bytes + own.handed_off_bytes;
        if self.is_honest(validator) {
            self.peak_held_bytes = self.peak_held_bytes.max(authored_bytes + own.intake_bytes);
            self.peak_authored_bytes = self.peak_authored_bytes.max(authored_bytes);
        }
        // Each author may always have one batch waiting, and the batches in their check count too.
        let committee = &self.roster(epoch).committee;
        let slack_bytes =
            u64::from(committee.parameters().max_batch_bytes) * committee.size() as u64;
        if own.intake_bytes > 2 * (intake_limit_bytes + slack_bytes) {
            let detail = format!("holds {} bytes of unchecked batches", own.intake_bytes);
            self.accuse(validator, Promise::NoSilentLoss, &detail);
        }
    }

    /// Checks that nobody has signed more for one author than the epoch's parameters allow.
    pub fn check_quotas(&mut self) {
        let excess = |it: &mut EpochWatch| it.pledges.over_quota(it.roster.committee.parameters());
        for (signer, detail) in self.epochs.iter_mut().flat_map(excess).collect::<Vec<_>>() {
            if !self.is_forgetful(signer) {
                self.accuse(signer, Promise::NoSilentLoss, &detail);
            }
        }
    }
}
