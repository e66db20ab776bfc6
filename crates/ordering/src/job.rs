//! Signature checks, which are too slow for the thread that runs the protocol.

use tidewater_protocol::{
    Certificate, CommitCertificate, CommitVote, Committee, QuorumCertificate, Round, Share, Signed,
    SignerSet, Tally, Uptime, ValidatorIndex, Verified, Vote,
};

use crate::blocks::BatchKey;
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
        best_first: Vec<(Proposal, Vec<Certificate>)>,
    },
    BlockPart {
        from: ValidatorIndex,
        slot: u64,
        proposed: Option<Signed<Proposed>>,
        certificates: Vec<Certificate>,
    },
    Certificates(Vec<(ValidatorIndex, Certificate)>),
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
    BlockPart { slot: u64, is_sound: bool },
    Certificates { sound: Vec<Verified<Certificate>>, forged: Vec<(ValidatorIndex, BatchKey)> },
    DoubleVote(ValidatorIndex, Option<Verified<DoubleVote>>),
    DoubleProposal(Option<Verified<DoubleProposal>>),
    Probe,
}

impl Job {
    /// Does the work.
    pub fn run(self, committee: &Committee) -> Outcome {
        let mut inquiry = Inquiry { committee, liars: SignerSet::default() };
        let has_checked = self.signature_checks() > 0;
        let finding = Box::new(inquiry.run(*self.task));
        Outcome { issued_at: self.issued_at, finding, has_checked, liars: inquiry.liars }
    }

    /// How many signatures it verifies if nobody has lied: a measure of its cost.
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
            Task::BlockPart { proposed, certificates, .. } => {
                proposed.iter().len() + certificates.len()
            }
            Task::Certificates(certificates) => certificates.len(),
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
            Task::BlockPart { from, slot, proposed, certificates } => {
                let checked = self.block_part(proposed, &certificates);
                Finding::BlockPart { slot, is_sound: self.or_blame(from, checked).is_some() }
            }
            Task::Certificates(offers) => self.certificates(offers),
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
    fn block_part(
        &self,
        proposed: Option<Signed<Proposed>>,
        certificates: &[Certificate],
    ) -> Option<()> {
        let committee = self.committee;
        let claims = certificates.iter().map(|certificate| certificate.claim(committee).ok());
        let claims: Vec<_> =
            claims.chain(proposed.map(|it| Some(it.claim(committee)))).collect::<Option<_>>()?;
        committee.verifier().verify(&claims).then_some(())
    }

    fn candidate(&self, proposal: Proposal, unknown: &[Certificate]) -> Option<Verified<Proposal>> {
        let header = proposal.block.header();
        let share = Share { signer: header.proposer, signature: proposal.ticket? };
        Signed { statement: Ticket(header.draw), share }.check(self.committee).ok()?;
        SyncInfo::clone(&proposal.sync_info).verify(self.committee).ok()?;
        self.block_part(Some(proposal.signed()), unknown)?;
        Some(Verified::assume(proposal))
    }

    fn certificates(&mut self, offers: Vec<(ValidatorIndex, Certificate)>) -> Finding {
        let all = offers.iter().map(|(_, certificate)| certificate);
        let are_all_sound = Certificate::check_all(all, self.committee).is_ok();
        let (mut sound, mut forged) = (Vec::new(), Vec::new());
        for (sender, certificate) in offers {
            if are_all_sound || certificate.check(self.committee).is_ok() {
                sound.push(Verified::assume(certificate));
            } else {
                self.liars.insert(sender);
                forged.push((sender, BatchKey::of(&certificate.statement)));
            }
        }
        Finding::Certificates { sound, forged }
    }
}

#[cfg(test)]
mod tests;
