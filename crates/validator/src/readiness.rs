//! Whether a validator is fit to take transfers and answer questions (C5).

use std::time::Duration;

use tidewater_protocol::{Height, Now, Timestamp, Uptime};

use crate::Refusal;
use crate::chain::{Chain, Tip};

/// A validator that has seen no commit for this long is behind (C5). Even an idle network commits
/// every two seconds.
const MAX_SILENCE: Duration = Duration::from_secs(5);
/// A client that would wait this long for execution here is better off elsewhere.
const MAX_EXECUTION_LAG: Duration = Duration::from_secs(3);
/// More blocks than can be in flight between a vote and a commit.
const MAX_BLOCKS_MISSED: u64 = 100;
/// A signer that runs has answered by the time that fresh commits have come for this long.
const SIGNER_PATIENCE: Duration = Duration::from_secs(1);
/// How long a disk counts as full after a write has failed.
const FULL_DISK_MEMORY: Duration = Duration::from_secs(2);

/// Whether a validator is up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Readiness {
    /// Its disk may be old: it has yet to execute a block newer than its start.
    #[default]
    Starting,
    /// It lags, or has heard of no commit for a while.
    Behind,
    /// It is up to date and answers reads, but can store no more.
    DiskFull,
    /// It is up to date.
    Ready,
}

impl Readiness {
    /// Whether what it knows of the ledger is current.
    pub fn is_caught_up(self) -> bool {
        matches!(self, Self::Ready | Self::DiskFull)
    }

    pub(crate) fn refusal(self) -> Option<Refusal> {
        match self {
            Self::Starting | Self::Behind => Some(Refusal::Behind),
            Self::DiskFull => Some(Refusal::DiskFull),
            Self::Ready => None,
        }
    }
}

/// What readiness is judged by.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReadinessTracker {
    /// The first committed block known to be newer than our start.
    rejoined_at: Option<Height>,
    /// When the first commit came while the signer was away.
    first_unsigned_commit_at: Option<Uptime>,
    silent_from: Uptime,
    /// Until when the last commit's date shows that the others have not gone on (H11).
    fresh_until: Uptime,
    /// When the clocks will have caught up with the ledger's time, if that has been ahead.
    slow_until: Timestamp,
    /// Until when it is known that the others have not gone on without it (H11).
    witnessed_until: Uptime,
    /// The last silence ends with the execution of a block that is dated no earlier.
    resumes_at: Timestamp,
    disk_full_until: Uptime,
    readiness: Readiness,
}

impl ReadinessTracker {
    pub fn readiness(&self) -> Readiness {
        self.readiness
    }

    /// Whether it has seen a commit that is newer than the start of its process.
    pub fn has_rejoined(&self) -> bool {
        self.rejoined_at.is_some()
    }

    pub fn silent_from(&self) -> Uptime {
        self.silent_from
    }

    pub fn fresh_until(&self) -> Uptime {
        self.fresh_until
    }

    pub fn witnessed_until(&self) -> Uptime {
        self.witnessed_until
    }

    pub fn on_witnessed(&mut self, until: Uptime) {
        self.witnessed_until = self.witnessed_until.max(until);
    }

    /// A commit may have waited in a socket, or come by catch-up. So it counts from its block's
    /// date, give or take what two clocks can differ by, and only a fresh one ends a silence.
    /// But a slow quorum makes only old commits. So one that `is_newest` by a quorum's word counts
    /// from now, except as a witness (H11).
    pub fn on_committed(&mut self, now: Now, committed: Tip, skew: Duration, is_newest: bool) {
        if now.uptime >= self.silent_from {
            let is_fresh = is_newest || now.ledger <= committed.timestamp + skew * 2;
            self.resumes_at = if is_fresh { committed.timestamp } else { now.ledger };
        } else if is_newest {
            self.resumes_at = self.resumes_at.min(committed.timestamp);
        }
        // H11 counts in true time, and the ledger's runs at half speed while it is ahead (T3).
        if now.date < now.ledger {
            self.slow_until = now.ledger + now.ledger.since(now.date);
        }
        let slowdown = if committed.timestamp < self.slow_until { 2 } else { 1 };
        let age = slowdown * now.ledger.since(committed.timestamp);
        self.fresh_until = now.uptime - age.saturating_sub(skew * 2) + MAX_SILENCE;
        self.silent_from = if is_newest {
            now.uptime + MAX_SILENCE
        } else {
            self.fresh_until.max(self.silent_from)
        };
    }

    /// A follower hears no votes. All that shows it to be current is the date of a new commit.
    pub fn on_followed(&mut self, now: Now, committed: Tip) {
        if now.ledger.since(committed.timestamp) < MAX_SILENCE {
            self.on_rejoined(committed.height);
            self.silent_from = now.uptime + MAX_SILENCE;
        }
    }

    /// A member whose signer is away sets no fence (S6), so it too can only go by a commit's date.
    /// That is enough to take transfers, and its reads are confirmed by a quorum of the others (C9).
    pub fn on_committed_without_signer(&mut self, now: Now, committed: Tip) {
        let since = *self.first_unsigned_commit_at.get_or_insert(now.uptime);
        if now.uptime >= since + SIGNER_PATIENCE
            && now.ledger.since(committed.timestamp) < MAX_SILENCE
        {
            self.on_rejoined(committed.height);
        }
    }

    /// A validator that was running stays as ready as it was, if it has executed the `root`. So it
    /// goes on taking transfers until the new epoch has its first block.
    pub fn enter_epoch(&mut self, root: Height) {
        self.rejoined_at = self.rejoined_at.map(|_| root);
    }

    /// S8: what it saw in the last epoch says nothing of what it may have signed in this one.
    pub fn on_forgotten(&mut self) {
        self.rejoined_at = None;
    }

    pub fn on_rejoined(&mut self, committed: Height) {
        self.rejoined_at.get_or_insert(committed);
    }

    pub fn on_disk_full(&mut self, now: Uptime) {
        self.disk_full_until = now + FULL_DISK_MEMORY;
    }

    /// Judges anew, given the highest block proven final anywhere, and returns any change.
    pub fn review(&mut self, now: Uptime, chain: &Chain, proven: Height) -> Option<Readiness> {
        let (committed, executed) = (chain.committed(), chain.executed());
        let readiness = if self.rejoined_at.is_none_or(|height| executed.height < height) {
            Readiness::Starting
        } else if now >= self.silent_from
            || executed.timestamp < self.resumes_at
            || chain.execution_lag() > MAX_EXECUTION_LAG
            || proven > committed.height + MAX_BLOCKS_MISSED
        {
            Readiness::Behind
        } else if now < self.disk_full_until {
            Readiness::DiskFull
        } else {
            Readiness::Ready
        };
        (std::mem::replace(&mut self.readiness, readiness) != readiness).then_some(readiness)
    }

    pub fn next_wake(&self) -> Uptime {
        match self.readiness {
            Readiness::Starting | Readiness::Behind => Uptime::NEVER,
            Readiness::DiskFull => self.disk_full_until,
            Readiness::Ready => self.silent_from,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::START;

    use super::*;
    use crate::Restored;

    /// Commits and executes blocks, each given as its date and its arrival in seconds, and tells
    /// after which of them the validator calls itself caught up.
    fn caught_up_after<const N: usize>(commits: [(u64, u64); N]) -> [bool; N] {
        let (mut tracker, at) = (ReadinessTracker::default(), |s| START + Duration::from_secs(s));
        tracker.on_rejoined(Height(0));
        commits.map(|(dated, arrived)| {
            let chain =
                Chain::new(&Restored { executed_timestamp: at(dated), ..Restored::default() });
            tracker.on_committed(
                at(arrived).into(),
                chain.committed(),
                Duration::from_secs(1),
                false,
            );
            tracker.review(Uptime(at(arrived).0), &chain, Height(0));
            tracker.readiness().is_caught_up()
        })
    }

    #[test]
    fn c5_commits_that_waited_during_a_pause_do_not_end_it() {
        let commits = [(0, 0), (2, 30), (26, 30), (29, 30), (31, 31)];
        assert_eq!(caught_up_after(commits), [true, false, false, false, true]);
    }

    #[test]
    fn h11_a_commit_that_has_waited_ages_in_true_time_while_the_ledgers_runs_at_half_speed() {
        let (second, tip) = (Duration::from_secs(1), Tip { height: Height(1), timestamp: START });
        // With the short lead, the clocks catch up while the commit waits.
        for lead in [4 * second, 600 * second] {
            let mut tracker = ReadinessTracker::default();
            tracker.on_committed(Now { date: START - lead, ..START.into() }, tip, second, false);
            let later = Now { date: START - lead + 8 * second, ..(START + 4 * second).into() };
            tracker.on_committed(later, tip, second, false);
            assert!(tracker.fresh_until() <= later.uptime);
        }
    }

    #[test]
    fn c5_a_slow_quorums_commits_keep_a_validator_ready_but_are_no_witness() {
        let (mut tracker, at) = (ReadinessTracker::default(), |s| START + Duration::from_secs(s));
        tracker.on_rejoined(Height(0));
        // The first comes before the quorum has answered a ping.
        for (dated, is_newest) in [(0, false), (2, true), (4, true), (6, true)] {
            let (now, skew) = (Now::from(at(dated + 8)), Duration::from_secs(1));
            let chain =
                Chain::new(&Restored { executed_timestamp: at(dated), ..Restored::default() });
            tracker.on_committed(now, chain.committed(), skew, is_newest);
            tracker.review(now.uptime + Duration::from_secs(2), &chain, Height(0));
            assert_eq!(tracker.readiness().is_caught_up(), is_newest);
            assert!(tracker.fresh_until() <= now.uptime);
        }
    }

    #[test]
    fn c5_the_first_commit_after_an_outage_of_the_network_does() {
        assert_eq!(caught_up_after([(0, 0), (29, 30)]), [true, true]);
    }
}
