//! Signature checks, which are too slow for the thread that runs the protocol.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::{
    Block, BundleCertificate, CommitCertificate, CommitVote, Committee, Digest, Ed25519Signature,
    QuorumCertificate, Round, Row, Share, Signed, SignerSet, StorageStatement, Tally, Uptime,
    ValidatorIndex, Verified, Vote,
};

use crate::{
    DoubleProposal, DoubleVote, Proposal, Proposed, SyncInfo, Ticket, Timeout, TimeoutCertificate,
};

/// Work for any thread, in any order. Its [`Outcome`] must come back.
#[derive(Clone, Debug)]
pub struct Job {
    pub(crate) issued_at: Uptime,
    pub(crate) task: Box<Task>,
}

/// What a [`Job`] found.
#[derive(Clone, Debug)]
pub struct Outcome {
    pub(crate) issued_at: Uptime,
    pub(crate) finding: Box<Finding>,
    /// A job without a signature to check is quick on a slow CPU too, so its time says nothing.
    pub(crate) has_checked: bool,
    /// Who was caught sending a bad signature.
    pub(crate) liars: SignerSet,
}

#[derive(Clone, Debug)]
pub(crate) enum Task {
    Votes {
        tally: Tally<Vote>,
        ignoring: SignerSet,
    },
    CommitVotes {
        tally: Tally<CommitVote>,
        ignoring: SignerSet,
    },
    Timeouts {
        round: Round,
        timeouts: Vec<Signed<Timeout>>,
    },
    SyncInfo {
        from: ValidatorIndex,
        sync_info: SyncInfo,
    },
    /// Each candidate comes with those of its certificates that have not been verified here.
    Candidates {
        round: Round,
        best_first: Vec<(Proposal, Vec<BundleCertificate>)>,
    },
    Block {
        slot: u64,
        block: Arc<Block>,
        proposed: Option<Signed<Proposed>>,
        unknown: Vec<BundleCertificate>,
    },
    /// Of each list, the first that is sound is wanted. Each comes with its sender.
    Bundles(Vec<Vec<(ValidatorIndex, BundleCertificate)>>),
    Statements(BTreeMap<ValidatorIndex, StorageStatement>),
    DoubleVote(DoubleVote),
    DoubleProposal {
        from: ValidatorIndex,
        proof: DoubleProposal,
    },
    Probe(SyncInfo),
}

#[derive(Clone, Debug)]
pub(crate) enum Finding {
    Votes(Vote, Option<Verified<QuorumCertificate>>),
    CommitVotes(CommitVote, Option<Verified<CommitCertificate>>),
    Timeouts(Option<Verified<TimeoutCertificate>>),
    SyncInfo(Option<Verified<SyncInfo>>),
    Candidate(Round, Option<Verified<Proposal>>),
    Block { slot: u64, is_sound: bool },
    Bundles(Vec<Verified<BundleCertificate>>),
    Statements(Vec<(ValidatorIndex, Digested)>),
    DoubleVote(ValidatorIndex, Option<Verified<DoubleVote>>),
    DoubleProposal(Option<Verified<DoubleProposal>>),
    Probe,
}

/// A statement, and the digests of its rows.
#[derive(Clone, Debug)]
pub(crate) struct Digested(StorageStatement, Vec<Digest>);

impl Digested {
    pub fn new(statement: StorageStatement) -> Self {
        let digests = statement.rows.iter().map(Row::digest).collect();
        Self(statement, digests)
    }

    pub fn rows(&self) -> impl Iterator<Item = (Digest, &Row)> {
        self.1.iter().copied().zip(&self.0.rows)
    }

    pub fn signature(&self) -> Ed25519Signature {
        self.0.signature
    }
}

impl Job {
    /// Does the work.
    pub fn run(self, committee: &Committee) -> Outcome {
        let mut inquiry = Inquiry { committee, liars: SignerSet::default() };
        let has_checked = self.signature_checks() > 0;
        let finding = Box::new(inquiry.run(*self.task));
        Outcome { issued_at: self.issued_at, finding, has_checked, liars: inquiry.liars }
    }

    /// How many BLS signatures it verifies if nobody has lied: a measure of its cost.
    pub fn signature_checks(&self) -> usize {
        match &*self.task {
            Task::Votes { .. } | Task::CommitVotes { .. } | Task::SyncInfo { .. } => 1,
            Task::Timeouts { .. }
            | Task::DoubleVote(_)
            | Task::DoubleProposal { .. }
            | Task::Probe(_) => 2,
            Task::Candidates { best_first, .. } => {
                5 + best_first.first().map_or(0, |it| it.1.len())
            }
            Task::Block { proposed, unknown, .. } => proposed.iter().len() + unknown.len(),
            Task::Bundles(choices) => choices.len(),
            Task::Statements(_) => 0,
        }
    }
}

struct Inquiry<'a> {
    committee: &'a Committee,
    liars: SignerSet,
}

impl Inquiry<'_> {
    fn run(&mut self, task: Task) -> Finding {
        let committee = self.committee;
        match task {
            Task::Votes { mut tally, ignoring } => {
                let qc = self.ignoring(&ignoring, |liars| tally.certify(committee, liars));
                Finding::Votes(*tally.statement(), qc)
            }
            Task::CommitVotes { mut tally, ignoring } => {
                let proof = self.ignoring(&ignoring, |liars| tally.certify(committee, liars));
                Finding::CommitVotes(*tally.statement(), proof)
            }
            Task::Timeouts { round, timeouts } => {
                let liars = &mut self.liars;
                Finding::Timeouts(TimeoutCertificate::assemble(round, &timeouts, committee, liars))
            }
            Task::SyncInfo { from, sync_info } => {
                Finding::SyncInfo(self.or_blame(from, sync_info.verify(committee).ok()))
            }
            Task::Candidates { round, best_first } => {
                let winner = best_first.into_iter().find_map(|(proposal, unknown)| {
                    self.or_blame(
                        proposal.block.header().proposer,
                        self.candidate(proposal, &unknown),
                    )
                });
                Finding::Candidate(round, winner)
            }
            Task::Block { slot, block, proposed, unknown } => {
                let checked = self.block(&block, proposed, &unknown);
                let is_sound = self.or_blame(block.header().proposer, checked).is_some();
                Finding::Block { slot, is_sound }
            }
            Task::Bundles(choices) => Finding::Bundles(self.bundles(choices)),
            Task::Statements(statements) => Finding::Statements(self.statements(statements)),
            Task::Probe(sync_info) => {
                _ = sync_info.verify(committee);
                Finding::Probe
            }
            Task::DoubleProposal { from, proof } => {
                Finding::DoubleProposal(self.or_blame(from, proof.verify(committee)))
            }
            Task::DoubleVote(votes) => {
                let culprit = votes.culprit();
                Finding::DoubleVote(culprit, self.or_blame(culprit, votes.verify(committee).ok()))
            }
        }
    }

    fn or_blame<T>(&mut self, sender: ValidatorIndex, checked: Option<T>) -> Option<T> {
        if checked.is_none() {
            self.liars.insert(sender);
        }
        checked
    }

    /// Blames only the liars that `count` adds to the known ones, whose ban is already running.
    fn ignoring<T>(&mut self, known: &SignerSet, count: impl FnOnce(&mut SignerSet) -> T) -> T {
        let mut liars = known.clone();
        let counted = count(&mut liars);
        self.liars.extend(liars.iter().filter(|&liar| !known.contains(liar)));
        counted
    }

    /// The proposer's signature joins the certificates in one check, where it costs half as much.
    fn block(
        &self,
        block: &Block,
        proposed: Option<Signed<Proposed>>,
        certificates: &[BundleCertificate],
    ) -> Option<()> {
        let committee = self.committee;
        let claims = certificates.iter().map(|certificate| certificate.claim(committee).ok());
        let claims: Vec<_> =
            claims.chain(proposed.map(|it| Some(it.claim(committee)))).collect::<Option<_>>()?;
        committee.verifier().verify(&claims).then_some(())?;
        block.body().statements.check(committee).ok()
    }

    fn candidate(
        &self,
        proposal: Proposal,
        unknown: &[BundleCertificate],
    ) -> Option<Verified<Proposal>> {
        let header = proposal.block.header();
        let share = Share { signer: header.proposer, signature: proposal.ticket? };
        Signed { statement: Ticket(header.draw), share }.check(self.committee).ok()?;
        SyncInfo::clone(&proposal.sync_info).verify(self.committee).ok()?;
        self.block(&proposal.block, Some(proposal.signed()), unknown)?;
        Some(Verified::assume(proposal))
    }

    /// All first choices are checked together. If that fails, each liar costs one more check.
    fn bundles(
        &mut self,
        choices: Vec<Vec<(ValidatorIndex, BundleCertificate)>>,
    ) -> Vec<Verified<BundleCertificate>> {
        let firsts = choices.iter().filter_map(|it| it.first()).map(|(_, certificate)| certificate);
        let are_all_sound = BundleCertificate::check_all(firsts, self.committee).is_ok();
        let mut is_sound = |(sender, certificate): &(ValidatorIndex, BundleCertificate)| {
            are_all_sound
                || (!self.liars.contains(*sender)
                    && self.or_blame(*sender, certificate.check(self.committee).ok()).is_some())
        };
        let sound = choices.into_iter().filter_map(|it| it.into_iter().find(&mut is_sound));
        sound.map(|(_, certificate)| Verified::assume(certificate)).collect()
    }

    fn statements(
        &mut self,
        statements: BTreeMap<ValidatorIndex, StorageStatement>,
    ) -> Vec<(ValidatorIndex, Digested)> {
        let (committee, verifier) = (self.committee, self.committee.verifier());
        let with_proof = |(signer, statement)| {
            let digested = Digested::new(statement);
            let proof =
                StorageStatement::proof(signer, &digested.1, digested.signature(), committee);
            Some(((signer, digested), proof?))
        };
        let (mut sound, proofs): (Vec<_>, Vec<_>) =
            statements.into_iter().filter_map(with_proof).unzip();
        if !verifier.verify_key_proofs(&proofs) {
            let is_false = |(_, proof): &(_, &[_])| !verifier.verify_key_proofs(proof);
            let forged = sound.iter().zip(proofs.chunks(1)).filter(is_false);
            self.liars.extend(forged.map(|((signer, _), _)| *signer));
            sound.retain(|(signer, _)| !self.liars.contains(*signer));
        }
        sound
    }
}

#[cfg(test)]
mod tests;
