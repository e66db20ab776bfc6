//! A member that the quorum needs goes on voting, however far its execution lags (C2, C13).
//!
//! Seals and declarations need a quorum's execution, so they decide when it must catch up.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_protocol::{Uptime, ValidatorIndex};

use super::Validator;
use crate::catch_up::Purpose;
use crate::results::Frontier;
use crate::{Action, Missing, OwnLog};

/// A payment is in the archive within ten minutes (A1). After nine without its seal, every member would
/// copy all that is unsealed there, again and again.
const LONGEST_WAIT_FOR_SEALS: Duration = Duration::from_secs(8 * 60);
/// A new epoch takes a while to show who is needed, and a laggard to read its own log up to the root.
pub(super) const NEED_OUTLASTS_EPOCH: Duration = Duration::from_secs(10);

impl Validator {
    /// Does what a lag calls for. It comes after the chain has moved.
    pub(super) fn review_lag(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        let lag = self.chain.execution_lag();
        self.own_log.read_back(now, self.chain.next_to_read_back(), actions);

        let awaited = self.read_index.awaited_height();
        if self.ordering.is_some() {
            self.frontier.ask(now, lag, awaited.is_some(), actions);
        }
        if let Some(height) = awaited.filter(|_| Frontier::is_long(lag))
            && let Some(header) = self.chain.recent_header(height)
            && let Some(log_end) = self.frontier.log_end_at(height)
        {
            self.read_index.on_executed_elsewhere(header, log_end, actions);
        }

        self.dissemination.set_headroom(self.headroom());
        self.dissemination.set_execution_awaited(self.is_execution_awaited(now));
    }

    /// A disk that is short for another reason than a lag gains nothing by a lower rate.
    fn headroom(&self) -> f64 {
        let is_overdue = Frontier::is_long(self.chain.execution_lag()) || self.seals.is_overdue();
        if is_overdue { self.headroom } else { 1.0 }
    }

    /// C13: whether the disk, the archives or a pending change cannot wait any longer.
    pub(super) fn is_execution_awaited(&self, now: Uptime) -> bool {
        self.headroom() < 1.0
            || self.chain.execution_lag() > LONGEST_WAIT_FOR_SEALS
            || self.frontier.is_change_pending(now)
    }

    /// E14: whether a restart would take a vote away that the quorum needs. A member whose chain has
    /// not reached this epoch may have all history before it, which only a join makes short.
    pub(super) fn is_needed_voter(&self, now: Uptime) -> bool {
        if self.needed_until.is_some_and(|until| now < until) {
            return self.ordering.is_some();
        }
        self.dissemination.is_needed()
            && self.ordering.as_ref().is_some_and(|it| it.rejoined_at().is_some())
            && self.signer.is_present()
            && now < self.vitals.silent_from()
            && self.chain.committed().height >= self.committee.root().height
    }

    /// H1: a laggard signs the handover that f+1 members have found, if that ends the log which it has
    /// itself committed. Otherwise all payments would wait for its execution.
    pub(super) fn on_statement(&mut self, member: ValidatorIndex, bytes: &[u8]) {
        if let Some(handover) = self.handover.on_statement(member, bytes)
            && self.chain.vote_for(handover.last.block).is_some()
        {
            self.handover.on_last_block(handover);
        }
    }

    pub(super) fn on_own_log_read(
        &mut self,
        now: Uptime,
        log: Option<OwnLog>,
        actions: &mut Vec<Action>,
    ) {
        match (self.own_log.on_loaded(now, log.as_ref()), log) {
            (Some(Purpose::Commits), Some(log)) => self.on_own_log(now, log, actions),
            (Some(Purpose::Execution(_)), Some(log)) if !log.blocks.is_empty() => {
                let stored = BTreeSet::from_iter(log.batches);
                for block in log.blocks.iter().filter(|it| self.chain.take_up(it)) {
                    let out = &mut self.from_dissemination;
                    self.dissemination.take_up(self.now, block, &stored, out);
                }
            }
            (Some(Purpose::Execution(height)), _) => {
                self.on_missing(now, Missing::Commit(height), actions);
            }
            _ => {}
        }
    }
}
