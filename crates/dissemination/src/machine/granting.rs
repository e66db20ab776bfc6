//! From what waits and what is executed here to the grants that authors get (D2, D4).

use std::time::Duration;

use tidewater_protocol::{BatchHeader, Block, Height, Uptime};

use super::Dissemination;
use crate::action::Step;
use crate::fetch::BACKLOG_AFTER;
use crate::limits::step_bytes;
use crate::queue::counted_batch_bytes;
use crate::{Controller, Grant, Room};

/// How long the work has waited that other parts of the validator do.
#[derive(Default)]
pub(super) struct Waits {
    pub execution_lag: Duration,
    /// Until when our own clients' transfers count as late for their checks.
    pub admission_late_until: Uptime,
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
    pub fn set_execution_lag(&mut self, lag: Duration) {
        self.waits.execution_lag = lag;
    }

    /// How long peers' batches have lately waited here (D2).
    pub fn wait(&self) -> Duration {
        self.controller.wait()
    }

    /// How long peers' batches wait here: on their way in, and for a check, a write and the executor.
    pub(super) fn wait_at(&self, now: Uptime) -> Duration {
        let oldest = [self.intake.oldest_check(), self.writes.oldest()].into_iter().flatten();
        let inside: Duration = oldest.map(|since| now.since(since)).sum();
        self.intake.lateness(now, &self.limits) + inside + self.waits.execution_lag
    }

    /// What the next epoch starts from.
    pub fn controller(&self) -> Controller {
        self.controller
    }

    /// What a leader adds to the time between blocks (D2).
    pub fn pace(&self) -> Duration {
        self.limits.pace()
    }

    pub(super) fn grant(&self) -> Grant {
        let height = self.catch_up.map_or(self.executed, |it| it.committed);
        Grant { height, window_bytes: self.controller.window_bytes(&self.limits) }
    }

    /// Everyone gets a grant in each period, in case the last one was lost, and when the window has
    /// changed much.
    pub(super) fn measure(&mut self, step: &mut Step) {
        if self.period_ends_at <= step.now {
            self.period_ends_at = step.now + step.limits.period();
            self.limits.live_authors = self.presence.end_period(step.now);
            self.limits.slow_authors = self.presence.slow.len().min(self.limits.live_authors / 2);
            self.intake.allow_for_drift();
            step.limits.peers().for_each(|author| self.pause_if_far_ahead(step, author));
            self.granter.forget_window();
        } else if !self.controller.wants_wait(step.now, &step.limits) {
            return;
        }
        self.controller.on_wait(step.now, self.wait_at(step.now), &step.limits);
        if self.granter.is_news(self.grant().window_bytes) {
            self.send_grants(step, 0);
        }
    }

    pub(super) fn count_executed(&mut self, step: &Step, height: Height, header: &BatchHeader) {
        let age = step.clocks.ledger.since(header.not_before);
        self.controller.on_executed(step.now, counted_batch_bytes(header), age, &step.limits);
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
        self.send_grants(step, step_bytes(self.grant().window_bytes));
    }

    fn send_grants(&mut self, step: &mut Step, least_freed_bytes: u64) {
        let grant = self.grant();
        self.author.grants.insert(self.limits.me, grant);
        self.granter.send(step, grant, least_freed_bytes);
    }
}
