//! Work that is too heavy for the thread that owns the state.

use tidewater_dissemination as dissemination;
use tidewater_ordering as ordering;
use tidewater_protocol::{Committee, ValidatorIndex};

use crate::{
    ChainCheck, CheckedChain, CheckedHandover, CheckedPrefix, CheckedResults, CheckedSeal,
    HandoverCheck, PrefixCheck, ResultsCheck, SealCheck,
};

/// Work for any thread. Jobs may finish in any order, but each must finish.
#[derive(Debug)]
pub enum Job {
    /// Checks and signs batches, and makes their certificates.
    Dissemination(dissemination::Job),
    /// Checks proposals and votes.
    Ordering(ordering::Job),
    /// Checks commits from a peer.
    Chain(ChainCheck),
    /// Checks signatures on results.
    Results(ResultsCheck),
    /// Checks signatures on the handover.
    Handover(Box<HandoverCheck>),
    /// Checks signatures on a seal.
    Seal(Box<SealCheck>),
    /// Checks commit votes for a block that is final already.
    Prefix(Box<PrefixCheck>),
}

/// What a [`Job`] found.
#[derive(Debug)]
pub enum JobOutcome {
    /// From [`Job::Dissemination`].
    Dissemination(dissemination::Outcome),
    /// From [`Job::Ordering`].
    Ordering(ordering::Outcome),
    /// From [`Job::Chain`].
    Chain(CheckedChain),
    /// From [`Job::Results`].
    Results(CheckedResults),
    /// From [`Job::Handover`].
    Handover(Box<CheckedHandover>),
    /// From [`Job::Seal`].
    Seal(Box<CheckedSeal>),
    /// From [`Job::Prefix`].
    Prefix(Box<CheckedPrefix>),
}

impl Job {
    /// Does the work.
    pub fn run(self, committee: &Committee) -> JobOutcome {
        match self {
            Self::Dissemination(job) => JobOutcome::Dissemination(job.run(committee)),
            Self::Ordering(job) => JobOutcome::Ordering(job.run(committee)),
            Self::Chain(job) => JobOutcome::Chain(job.run(committee)),
            Self::Results(job) => JobOutcome::Results(job.run(committee)),
            Self::Seal(job) => JobOutcome::Seal(Box::new(job.run(committee))),
            Self::Prefix(job) => JobOutcome::Prefix(Box::new(job.run(committee))),
            Self::Handover(job) => JobOutcome::Handover(Box::new(job.run(committee))),
        }
    }

    /// How many client signatures [`Self::check_jointly`] could take off this job.
    pub fn unchecked_signatures(&self) -> usize {
        if let Self::Dissemination(job) = self { job.unchecked_signatures() } else { 0 }
    }

    /// Does part of these jobs' work in one go, for less. Each must still be run.
    pub fn check_jointly<'a>(jobs: impl Iterator<Item = &'a mut Self>, committee: &Committee) {
        let jobs =
            jobs.filter_map(|it| if let Self::Dissemination(it) = it { Some(it) } else { None });
        dissemination::Job::check_jointly(jobs, committee);
    }

    /// The peer that brought this work upon us in bulk. Such jobs take turns by
    /// peer. The others, which every waiting transfer depends on, go first.
    pub fn origin(&self) -> Option<ValidatorIndex> {
        match self {
            Self::Dissemination(job) => job.origin(),
            Self::Chain(job) => Some(job.peer),
            Self::Results(ResultsCheck::Certificates(peer, _)) => Some(*peer),
            Self::Ordering(_)
            | Self::Handover(_)
            | Self::Seal(_)
            | Self::Prefix(_)
            | Self::Results(ResultsCheck::Shares(_)) => None,
        }
    }

    /// Whether only catching up waits for it, so that it goes last.
    pub fn is_backlog(&self) -> bool {
        matches!(self, Self::Chain(_))
    }

    /// A name for metrics and traces.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Dissemination(job) => job.kind(),
            Self::Ordering(_) => "ordering",
            Self::Chain(_) | Self::Prefix(_) => "check-chain",
            Self::Results(_) => "check-results",
            Self::Handover(_) => "check-handover",
            Self::Seal(_) => "check-seal",
        }
    }
}
