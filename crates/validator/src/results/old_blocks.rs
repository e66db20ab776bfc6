//! Signing the results of ended epochs' blocks again (H8).
//!
//! Any reader or peer can ask for any number of these signatures. So only one job at a time makes
//! them, and the askers take turns. They can keep one worker busy, and no more.

use std::collections::VecDeque;

use tidewater_protocol::{Basis, BlockResults, Epoch, ValidatorIndex};

use super::ResultsAnswer;
use crate::{Action, Unsigned};

/// An answer that lacks our shares for blocks of ended epochs.
struct Signing {
    answer: ResultsAnswer,
    results: Vec<BlockResults>,
}

/// At most one job waits for each peer, since the server takes one request from each at a time.
pub(super) struct SigningQueue {
    me: ValidatorIndex,
    epoch: Epoch,
    waiting: VecDeque<Signing>,
    is_running: bool,
}

impl SigningQueue {
    pub fn new(me: ValidatorIndex, epoch: Epoch) -> Self {
        Self { me, epoch, waiting: VecDeque::new(), is_running: false }
    }

    pub fn push(
        &mut self,
        answer: ResultsAnswer,
        results: Vec<BlockResults>,
        actions: &mut Vec<Action>,
    ) {
        self.waiting.push_back(Signing { answer, results });
        self.start(actions);
    }

    /// Adds a block to our own job, which keeps only the blocks that are still wanted.
    pub fn push_own(
        &mut self,
        results: BlockResults,
        is_wanted: impl Fn(&BlockResults) -> bool,
        actions: &mut Vec<Action>,
    ) {
        let me = self.me;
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
            let votes = job.results.iter().map(|it| it.vote(Basis::Committed, self.epoch));
            actions.push(Action::Sign(Unsigned::OldResults(job.answer, votes.collect())));
        }
    }
}
