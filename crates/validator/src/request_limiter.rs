//! Keeps any one peer from making us read more than a little at a time (C4).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_protocol::{Uptime, ValidatorIndex};

/// What one peer may have us read and send, for one kind of request, at the least.
const BYTES_PER_S: f64 = 4e6;
/// Even an empty answer costs a read.
const MIN_PAUSE: Duration = Duration::from_millis(20);

/// Lets through one request from each peer at a time, with a pause after each
/// that grows with its answer. Of the requests that wait, only the newest is kept.
#[derive(Debug)]
pub(crate) struct RequestLimiter<Request> {
    /// The peers that are being served or are pausing, and their next request.
    inside: BTreeMap<ValidatorIndex, Option<Request>>,
    pauses: BTreeSet<(Uptime, ValidatorIndex)>,
    bytes_per_s: f64,
}

impl<Request> RequestLimiter<Request> {
    pub fn new() -> Self {
        Self::with_rate(BYTES_PER_S)
    }

    /// One that allows each peer more, if `bytes_per_s` is more.
    pub fn with_rate(bytes_per_s: f64) -> Self {
        let bytes_per_s = bytes_per_s.max(BYTES_PER_S);
        Self { inside: BTreeMap::new(), pauses: BTreeSet::new(), bytes_per_s }
    }

    /// Gives the request back if it may be served now, and otherwise keeps it.
    pub fn enter(&mut self, peer: ValidatorIndex, request: Request) -> Option<Request> {
        if let Some(waiting) = self.inside.get_mut(&peer) {
            *waiting = Some(request);
            return None;
        }
        self.inside.insert(peer, None);
        Some(request)
    }

    /// Notes that a peer's request was answered with so many bytes.
    pub fn leave(&mut self, now: Uptime, peer: ValidatorIndex, answer_bytes: usize) {
        let pause = Duration::from_secs_f64(answer_bytes as f64 / self.bytes_per_s).max(MIN_PAUSE);
        self.pauses.insert((now + pause, peer));
    }

    /// The same, if all who are asking share the rate of two. One that catches up asks a peer at a
    /// time, so a server seldom has more, unless liars keep asking everybody.
    pub fn leave_sharing(&mut self, now: Uptime, peer: ValidatorIndex, answer_bytes: usize) {
        self.leave(now, peer, answer_bytes * self.inside.len().div_ceil(2));
    }

    /// A kept request that may now be served.
    pub fn next_due(&mut self, now: Uptime) -> Option<(ValidatorIndex, Request)> {
        while self.next_wake() <= now {
            let (_, peer) = self.pauses.pop_first()?;
            if let Some(request) = self.inside.remove(&peer).flatten() {
                self.inside.insert(peer, None);
                return Some((peer, request));
            }
        }
        None
    }

    pub fn next_wake(&self) -> Uptime {
        self.pauses.first().map_or(Uptime::NEVER, |&(end, _)| end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn c4_many_that_keep_asking_share_the_rate_of_two() {
        let (mut limiter, start) = (RequestLimiter::new(), Uptime(0));
        (0..32).for_each(|peer| _ = limiter.enter(ValidatorIndex(peer), ()));
        limiter.leave_sharing(start, ValidatorIndex(0), 1_000_000);
        assert_eq!(limiter.next_wake(), start + Duration::from_secs(4));
    }

    #[test]
    fn a_greedy_peer_waits_and_others_do_not() {
        let (greedy, other, start) = (ValidatorIndex(1), ValidatorIndex(2), Uptime(0));
        let mut limiter = RequestLimiter::new();
        assert_eq!(limiter.enter(greedy, "first"), Some("first"));
        assert_eq!(limiter.enter(greedy, "second"), None);
        assert_eq!(limiter.enter(greedy, "third"), None);
        assert_eq!(limiter.enter(other, "other"), Some("other"));

        limiter.leave(start, greedy, 4_000_000);
        assert_eq!(limiter.next_due(start + Duration::from_millis(999)), None);
        assert_eq!(limiter.next_due(start + Duration::from_secs(1)), Some((greedy, "third")));
        assert_eq!(limiter.enter(greedy, "fourth"), None);
    }
}
