//! From what waits and what is executed here to the grants that authors get (D2, D4).

use std::time::Duration;

use tidewater_protocol::{BatchHeader, Block, Height, Uptime};

use super::Dissemination;
use crate::action::Step;
use crate::fetch::BACKLOG_AFTER;
use crate::{Grant, Room};

/// How long the work has waited that other parts of the validator do.
#[derive(Default)]
pub(super) struct Waits {
    pub is_execution_late: bool,
    pub execution_lag: Duration,
    /// Until when our own clients' transfers count as late for their checks.
    pub admission_late_until: Uptime,
    /// When no work will have queued for a period.
    pub calm_from: Uptime,
}

/// From the commit of a backlog until execution has caught up, or falls further behind (D4).
#[derive(Clone, Copy)]
pub(super) struct CatchUp {
    /// The last block of the backlog, and the last of all.
    backlog_until: Height,
    committed: Height,
    /// The least age at which a block after the backlog was executed.
    least_lag: Duration,
}

impl Dissemination {
    /// What admission may still take from clients (D1). While its own checks are late, more than a
    /// step would only wait for them.
    pub fn room(&self, now: Uptime) -> Room {
        let room = self.author.room(now, &self.limits);
        let is_late = now < self.waits.admission_late_until;
        let most_bytes = if is_late { room.reserve_bytes as i64 } else { i64::MAX };
        Room { free_bytes: room.free_bytes.min(most_bytes), ..room }
    }

    /// Says how far apart the dates are of the blocks that wait for the executor. Blocks that wait
    /// for a batch do not count, since liars can cause that.
    pub fn set_execution_lag(&mut self, now: Uptime, lag: Duration) {
        self.waits.execution_lag = lag;
        let is_late = lag > self.limits.patience();
        if std::mem::replace(&mut self.waits.is_execution_late, is_late) != is_late {
            self.capacity.observe(now);
            self.note_queueing(now);
        }
    }

    /// How long peers' batches wait here: on their way in, and for a check, a write and the executor.
    pub fn wait(&self, now: Uptime) -> Duration {
        let oldest = [self.intake.oldest_check(), self.writes.oldest()].into_iter().flatten();
        let inside: Duration = oldest.map(|since| now.since(since)).sum();
        self.intake.lateness(now, &self.limits) + inside + self.waits.execution_lag
    }

    /// What this validator is taken to carry, for the next epoch to start from.
    pub fn capacity_bytes_per_s(&self) -> u64 {
        self.capacity.bytes_per_s()
    }

    /// The time between blocks that this validator has lately kept up with (D2).
    pub fn pace(&self) -> Duration {
        self.limits.pace
    }

    pub(super) fn grant(&self) -> Grant {
        let height = self.catch_up.map_or(self.executed, |it| it.committed);
        Grant { height, window_bytes: self.capacity.window_bytes(&self.limits) }
    }

    /// Ends a period if that is due. Everyone then gets a grant, in case the last one was lost.
    pub(super) fn measure(&mut self, step: &mut Step) {
        self.capacity.observe(step.now);
        if self.capacity.is_queueing(step.now) {
            self.waits.calm_from = step.now + step.limits.period();
        }
        if self.capacity.end_period(step.now, &step.limits) {
            self.limits.live_authors = self.presence.end_period(step.now);
            self.limits.pace = self.capacity.pace;
            self.intake.forget_lateness(step);
            self.send_grants(step, 0);
            step.limits.peers().for_each(|author| self.pause_if_far_ahead(step, author));
        }
    }

    pub(super) fn count_executed(&mut self, step: &Step, height: Height, header: &BatchHeader) {
        self.capacity.batch_executed(step, header);
        if let Some(author) = self.limits.author_of(header) {
            self.granter.batch_executed(author, header);
        }
        if self.limits.is_ours(header) {
            self.author.grants.own_batch_executed(step, height, header);
        }
    }

    /// A backlog says nothing about today's load. If it filled our windows, we would check no live
    /// push, and have to fetch them all again.
    pub(super) fn block_committed(&mut self, step: &Step, block: &Block) {
        let committed = block.height();
        if block.timestamp() + BACKLOG_AFTER <= step.clocks.ledger {
            let least_lag = Duration::MAX;
            self.catch_up = Some(CatchUp { backlog_until: committed, committed, least_lag });
        } else if let Some(catch_up) = &mut self.catch_up {
            catch_up.committed = committed;
        }
    }

    /// An overloaded executor would never catch up while its windows are open.
    pub(super) fn block_executed(&mut self, step: &mut Step, block: &Block) {
        let (height, lag) = (block.height(), step.clocks.ledger.since(block.timestamp()));
        self.executed = height;
        self.catch_up.take_if(|it| {
            if it.backlog_until < height {
                it.least_lag = it.least_lag.min(lag);
            }
            it.committed <= height || lag.saturating_sub(it.least_lag) > step.limits.horizon
        });
        self.send_grants(step, self.limits.step_bytes(self.grant().window_bytes));
    }

    fn send_grants(&mut self, step: &mut Step, least_freed_bytes: u64) {
        let grant = self.grant();
        self.author.grants.insert(self.limits.me, grant);
        self.granter.send(step, grant, least_freed_bytes);
    }

    /// From when work queues that peers' batches add to, unless some of it finishes first.
    pub(super) fn queues_from(&self) -> Uptime {
        let oldest = self.intake.oldest_check().into_iter().chain(self.writes.oldest()).min();
        let from = oldest.map_or(Uptime::NEVER, |since| since + self.limits.patience());
        if self.waits.is_execution_late { Uptime(0) } else { from }
    }

    pub(super) fn note_queueing(&mut self, now: Uptime) {
        let is_late = 2 * self.intake.late_authors() >= self.limits.size
            || now < self.waits.admission_late_until;
        self.capacity.set_queues_from(if is_late { now } else { self.queues_from() });
    }
}
