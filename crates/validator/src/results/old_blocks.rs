//! Signing the results of ended epochs' blocks again (H8).
//!
//! Any reader or peer can ask for any number of these signatures. So only one job at a time makes
//! them, and the askers take turns. They can keep one worker busy, and no more.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use tidewater_protocol::{Basis, BlockResults, Committee, Signer};

use super::ResultsAnswer;
use crate::{Action, Job};

/// Adds our shares for blocks of ended epochs to an answer.
pub struct Signing {
    pub(crate) answer: ResultsAnswer,
    results: Vec<BlockResults>,
    signer: Arc<dyn Signer>,
}

impl Signing {
    pub(crate) fn run(mut self, committee: &Committee) -> ResultsAnswer {
        let votes = self.results.into_iter().map(|it| it.vote(Basis::Committed, committee.epoch()));
        self.answer.shares.extend(votes.map(|vote| self.signer.sign(committee, vote)));
        self.answer
    }
}

impl fmt::Debug for Signing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Signing({} results for {})", self.results.len(), self.answer.peer)
    }
}

/// At most one job waits for each peer, since the server takes one request from each at a time.
pub(super) struct SigningQueue {
    signer: Arc<dyn Signer>,
    waiting: VecDeque<Signing>,
    is_running: bool,
}

impl SigningQueue {
    pub fn new(signer: Arc<dyn Signer>) -> Self {
        Self { signer, waiting: VecDeque::new(), is_running: false }
    }

    pub fn push(
        &mut self,
        answer: ResultsAnswer,
        results: Vec<BlockResults>,
        actions: &mut Vec<Action>,
    ) {
        self.waiting.push_back(Signing { answer, results, signer: self.signer.clone() });
        self.start(actions);
    }

    /// Adds a block to our own job, which keeps only the blocks that are still wanted.
    pub fn push_own(
        &mut self,
        results: BlockResults,
        is_wanted: impl Fn(&BlockResults) -> bool,
        actions: &mut Vec<Action>,
    ) {
        let me = self.signer.index();
        if let Some(own) = self.waiting.iter_mut().find(|job| job.answer.peer == me) {
            own.results.retain(is_wanted);
            own.results.push(results);
        } else {
            let answer = ResultsAnswer { peer: me, certificates: Vec::new(), shares: Vec::new() };
            self.push(answer, vec![results], actions);
        }
    }

    pub fn on_done(&mut self, actions: &mut Vec<Action>) {
        self.is_running = false;
        self.start(actions);
    }

    fn start(&mut self, actions: &mut Vec<Action>) {
        if !self.is_running
            && let Some(job) = self.waiting.pop_front()
        {
            self.is_running = true;
            actions.push(Action::Run(Job::Signing(job)));
        }
    }
}
