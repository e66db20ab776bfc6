//! Tells a peer's restart from a second process that uses the same key.
//!
//! Each process dials with a random id. A new id replaces the old one at once, because after a power
//! loss the old connections look alive for seconds. But a process that has ended never dials again.
//! So when a replaced id comes back, two processes are running. From then on the one that was there
//! first keeps the link for as long as it stays connected.

use std::time::{Duration, Instant};

/// How long the first process may take to connect all its lanes again.
const RECONNECT_TIME: Duration = Duration::from_secs(2);

/// The process that speaks for a peer.
#[derive(Debug, Default)]
pub(crate) struct Incumbent {
    current: Option<u64>,
    replaced: Option<u64>,
    /// Set while two processes are known to run: when the first last dialled.
    contested_at: Option<Instant>,
}

/// What to do with a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Accept,
    /// Accept it. It shows that the process which had replaced it is a duplicate.
    Reinstate,
    Refuse,
}

impl Incumbent {
    /// Judges a connection from `process`. `is_up` says whether the peer has a live control lane.
    pub(crate) fn judge(&mut self, now: Instant, process: u64, is_up: bool) -> Verdict {
        if self.current == Some(process) {
            self.contested_at = self.contested_at.map(|_| now);
            return Verdict::Accept;
        }
        if self.contested_at.is_some_and(|at| is_up || now < at + RECONNECT_TIME) {
            return Verdict::Refuse;
        }
        let is_back = self.replaced == Some(process);
        self.replaced = self.current.replace(process);
        self.contested_at = is_back.then_some(now);
        if is_back { Verdict::Reinstate } else { Verdict::Accept }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restarts_are_accepted_at_once_while_the_old_connection_looks_alive() {
        let (mut incumbent, now) = (Incumbent::default(), Instant::now());
        for process in [1, 1, 2, 2, 3] {
            assert_eq!(incumbent.judge(now, process, true), Verdict::Accept);
        }
    }
}
