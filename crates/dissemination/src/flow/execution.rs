//! How far execution lags, how much of that counts as a wait (D2), and when it is put off (D22).
//!
//! A quorum needs a member's disk and its votes, but receipts need only f+1 executors (R1). So an
//! executor that is slower than most holds nobody up, until it has lost too much or the committee
//! is to change.

use std::time::Duration;

use crate::fetch::BACKLOG_AFTER;
use crate::limits::Limits;

/// The most that such an executor may lose. That is well short of where it would stop voting (C2), or
/// restart from a checkpoint (E14).
const LONGEST_LOSS: Duration = Duration::from_secs(20);

/// What the rest of the validator says of its executor.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExecutionLag {
    /// How far apart the dates are of the committed blocks that are not executed.
    pub time: Duration,
    /// Whether the oldest of them lacks a batch. Liars can cause that.
    pub lacks_batch: bool,
    /// Whether most validators have executed it.
    pub is_outrun: bool,
}

#[derive(Default)]
pub(crate) struct Execution {
    lag: ExecutionLag,
    /// How much more has been committed than executed, as time at the rate of that moment. The lag would
    /// answer a smaller window only once the executor got there. This has a bound, so that one who was
    /// away owes nothing for that.
    loss: Duration,
    /// How old a block must be before it is executed, if execution is put off.
    pub delay: Option<Duration>,
    /// Whether that delay grows. Nothing is fetched then: pushes come first, and may yet bring it.
    pub gives_way: bool,
    /// Whether we must declare ourselves ready for an amendment, which only one that has caught up does.
    pub is_awaited: bool,
}

impl Execution {
    pub fn set_lag(&mut self, lag: ExecutionLag) {
        (self.lag, self.loss) = (lag, self.loss.min(lag.time));
    }

    pub fn on_committed(&mut self, size_bytes: u64, limits: &Limits) {
        self.loss = (self.loss + time_for(size_bytes, limits)).min(LONGEST_LOSS + limits.horizon);
    }

    pub fn on_executed(&mut self, size_bytes: u64, limits: &Limits) {
        self.loss = self.loss.saturating_sub(time_for(size_bytes, limits));
    }

    /// Whether it is far behind, and not by choice.
    pub fn is_catching_up(&self) -> bool {
        self.lag.time > BACKLOG_AFTER && self.delay.is_none()
    }

    /// The part of the lag that flow control is to shorten.
    pub fn wait(&self, limits: &Limits) -> Duration {
        if self.lag.lacks_batch {
            Duration::ZERO
        } else if !limits.is_slow && !self.lag.is_outrun {
            self.lag.time
        } else if self.is_awaited {
            self.loss.min(limits.horizon)
        } else {
            self.loss.saturating_sub(LONGEST_LOSS)
        }
    }

    /// Lets `time` pass, in which batches have waited so long at a slow member. The executor gives
    /// way quickly and gains slowly, since a burst of it would make them wait again.
    pub fn pass(&mut self, time: Duration, wait: Option<Duration>, limits: &Limits) {
        let may_lag = limits.is_busy() && !self.is_awaited && self.lag.time < LONGEST_LOSS;
        let wait = wait.filter(|wait| !wait.is_zero() && may_lag);
        self.gives_way = wait.is_some_and(|wait| wait > limits.bearable_wait());
        let delay = wait.map(|wait| {
            let ease = limits.bearable_wait().div_duration_f64(wait);
            let (delay, lag) = (self.delay.unwrap_or_default(), self.lag.time);
            if self.gives_way {
                // With no block to hold back, a longer delay would only hold back later ones.
                let longest = if lag.is_zero() { delay.max(limits.horizon) } else { LONGEST_LOSS };
                (delay.max(lag) + time.mul_f64(1.0 - ease * ease)).min(longest)
            } else {
                delay.saturating_sub(time.mul_f64(ease.sqrt().sqrt() - 1.0))
            }
        });
        self.delay = delay.filter(|delay| !delay.is_zero());
    }
}

fn time_for(size_bytes: u64, limits: &Limits) -> Duration {
    let bytes_per_s = limits.carried_bytes_per_s.max(limits.rate_bytes_per_s);
    Duration::from_secs_f64(size_bytes as f64 / bytes_per_s as f64)
}
