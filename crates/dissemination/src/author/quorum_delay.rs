//! How long our batches wait for a quorum of shares (D2).
//!
//! A certificate can take longer than that, because it also needs the batch's checkers (D8), which may be
//! liars. A quorum needs no liar, so none can lengthen this delay by keeping its share back.

use std::time::Duration;

use tidewater_protocol::Uptime;

/// A long delay counts for this long, or each quick batch would let the next flood in.
const MEMORY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct QuorumDelay {
    /// The sealing date of the newest batch that has had a quorum.
    pub answered_until: Uptime,
    /// The longest delay of late.
    longest: Duration,
    longest_at: Uptime,
    answered_at: Uptime,
}

impl QuorumDelay {
    pub fn note(&mut self, now: Uptime, sealed_at: Uptime) {
        if sealed_at <= self.answered_until {
            return;
        }
        (self.answered_until, self.answered_at) = (sealed_at, now);
        let delay = now.since(sealed_at);
        if delay >= self.longest || now.since(self.longest_at) > MEMORY {
            (self.longest, self.longest_at) = (delay, now);
        }
    }

    /// The longest delay of late, for a batch sealed at this time. Only a batch renews it, so after
    /// a rest without any it says nothing of the present.
    pub fn longest_for(&self, sealed_at: Uptime) -> Duration {
        if sealed_at.since(self.answered_at) > MEMORY { Duration::ZERO } else { self.longest }
    }
}
