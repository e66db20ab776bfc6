//! Whether execution has long stood still before a final block. `/ready` then says so.
//!
//! Certificates travel ahead of blocks, and blocks ahead of batches. So after a loss, one member's
//! certificates can end everybody's forgetting, although nobody has what they prove.

use std::time::Duration;

use tidewater_protocol::{Height, Uptime};
use tidewater_validator::Status;

/// Time to ask every member for a block several times.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Standstill {
    /// The last executed block, and since when a later one has been known to be final.
    since: Option<(Height, Uptime)>,
}

impl Standstill {
    pub(crate) fn has_lasted(&mut self, now: Uptime, status: &Status) -> bool {
        let executed = status.executed.height;
        let is_waiting = status.committed.height.max(status.ordering.proven) > executed;
        let since = self.since.filter(|it| it.0 == executed).unwrap_or((executed, now));
        self.since = is_waiting.then_some(since);
        is_waiting && now.since(since.1) >= PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_wait_at_one_block_is_a_standstill() {
        let (mut standstill, mut status) = (Standstill::default(), Status::default());
        let mut at = |seconds, proven, executed| {
            (status.ordering.proven, status.executed.height) = (Height(proven), Height(executed));
            standstill.has_lasted(Uptime(0) + Duration::from_secs(seconds), &status)
        };
        assert!(!at(0, 5, 5) && !at(60, 5, 5), "no final block waits");
        assert!(!at(61, 9, 5) && !at(80, 9, 6) && !at(99, 12, 6), "it has moved");
        assert!(at(100, 13, 6) && !at(101, 13, 7));
    }
}
