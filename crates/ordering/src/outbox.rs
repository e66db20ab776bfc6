//! What every part writes to.

use std::time::Duration;

use tidewater_protocol::{Recipients, Uptime};

use crate::action::Action;
use crate::job::{Job, Task};
use crate::message::Message;

/// Collects the actions of one input, and the time at which there is next something to do.
pub(crate) struct Outbox {
    now: Uptime,
    wake: Uptime,
    actions: Vec<Action>,
    running_jobs: usize,
}

impl Outbox {
    pub fn new(now: Uptime) -> Self {
        Self { now, wake: now, actions: Vec::new(), running_jobs: 0 }
    }

    pub fn begin_input(&mut self, now: Uptime) {
        self.now = now;
    }

    pub fn end_input(&mut self, actions: &mut Vec<Action>) {
        actions.append(&mut self.actions);
    }

    pub fn next_wake(&self) -> Uptime {
        self.wake
    }

    /// Call it only before every part is asked to set its alarms again.
    pub fn clear_alarms(&mut self) {
        self.wake = Uptime::NEVER;
    }

    /// Whether `time` has come. If not, this validator will wake then.
    pub fn is_due(&mut self, time: Uptime) -> bool {
        if time > self.now {
            self.wake = self.wake.min(time);
        }
        time <= self.now
    }

    /// Sets an alarm, and returns its time.
    pub fn wake_after(&mut self, wait: Duration) -> Uptime {
        self.wake = self.wake.min(self.now + wait);
        self.now + wait
    }

    pub fn push(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn send(&mut self, to: Recipients, message: Message) {
        self.push(Action::Send { to, message });
    }

    pub fn run(&mut self, task: Task) {
        self.running_jobs += 1;
        self.push(Action::Run(Job { issued_at: self.now, task: Box::new(task) }));
    }

    pub fn on_job_done(&mut self) {
        self.running_jobs = self.running_jobs.saturating_sub(1);
    }

    pub fn has_running_jobs(&self) -> bool {
        self.running_jobs > 0
    }
}
