//! The transfers that wait at one endpoint, and whether they will ever return.
//!
//! Lateness alone proves nothing: the whole network may be slow, and then a
//! repeat only adds to the trouble, once for every validator. The evidence
//! used here is *overtaking*, as in TCP's RACK: a transfer is in danger when
//! one sent after it has come back. This is F8. It only ever ends an attempt sooner than F9
//! would, so no bound rests on it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::{MARGIN, MIN_TIMEOUT, ROUND};
use tidewater_protocol::{Parameters, TransferId};

/// The timeout before any receipt has come, and the most there is unless genesis sets long
/// intervals: slow endpoints must not be able to raise it to many seconds.
const LONGEST_TIMEOUT: Duration = Duration::from_millis(1200);
/// A receipt is due within this time (P6).
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// One sending of one transfer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Attempt {
    pub id: TransferId,
    pub sent_at: Instant,
    /// Tells this attempt from later ones for the same transfer.
    pub serial: u64,
}

/// How the network as a whole has been answering this client.
#[derive(Clone, Copy, Debug)]
pub(super) struct Timing {
    /// The age at which an attempt is late.
    pub timeout: Duration,
    /// The same without its upper limit, for when everybody is slow.
    pub long_timeout: Duration,
    /// What the intervals in genesis explain, however quick other transfers have been.
    for_intervals: Duration,
    /// The time over which the load is judged (F16). Receipts come with blocks, so it holds one.
    pub round: Duration,
    /// When the youngest transfer that has come back was first sent, and when it came.
    frontier: Option<(Instant, Instant)>,
    /// When the oldest attempt was made that has come back since the endpoints were last judged.
    pub oldest_returned: Option<Instant>,
}

impl Timing {
    pub fn new(parameters: &Parameters) -> Self {
        let for_intervals = timeout_for_intervals(parameters);
        let timeout = LONGEST_TIMEOUT.max(for_intervals);
        let (frontier, oldest_returned) = (None, None);
        let round = ROUND.max(parameters.block_interval());
        Self { timeout, long_timeout: timeout, for_intervals, round, frontier, oldest_returned }
    }

    pub fn enter_epoch(&mut self, parameters: &Parameters) {
        self.for_intervals = timeout_for_intervals(parameters);
        self.round = ROUND.max(parameters.block_interval());
    }

    pub fn settled(&mut self, first_sent_at: Instant, now: Instant) {
        // A stale frontier gives way even to an older transfer: once nothing new
        // is being sent, those are the only sign that the network moves.
        let current = self.frontier.filter(|(_, seen_at)| now - *seen_at < self.timeout);
        self.frontier = current.max(Some((first_sent_at, now)));
    }

    /// The age at which a copy must leave to be back in time, if the intervals make the timeout longer than that.
    pub fn time_to_hedge(&self) -> Option<Duration> {
        let latest = LONGEST_WAIT.saturating_sub(self.for_intervals / 2 + ROUND);
        (latest < self.for_intervals).then_some(latest)
    }

    pub fn usual_latency(&self) -> Duration {
        self.long_timeout / 2
    }

    pub fn returned(&mut self, sent_at: Instant) {
        self.oldest_returned = Some(self.oldest_returned.map_or(sent_at, |at| at.min(sent_at)));
    }

    /// When the transfer was sent that has overtaken one sent at `sent_at`. It
    /// must have come back after `trouble_at`: transfers pass each other
    /// all the time, and the network may have stopped just afterwards.
    fn overtaker(&self, sent_at: Instant, trouble_at: Instant) -> Option<Instant> {
        let (frontier, seen_at) = self.frontier?;
        (frontier >= sent_at && seen_at > trouble_at).then_some(frontier)
    }

    /// Follows the median endpoint, which a slow minority cannot move.
    pub fn update(&mut self, tracks: &[Track], now: Instant) {
        let recent = |track: &&Track| track.progress_at.is_some_and(|at| now - at < MARGIN);
        let mut latencies: Vec<_> = tracks.iter().filter(recent).map(|t| t.latency).collect();
        if latencies.is_empty() {
            return;
        }
        let middle = (latencies.len() - 1) / 2;
        let usual = *latencies.select_nth_unstable(middle).1;
        self.long_timeout = (usual * 2).max(MIN_TIMEOUT).max(self.for_intervals);
        self.timeout = self.long_timeout.min(LONGEST_TIMEOUT.max(self.for_intervals));
    }
}

/// An honest validator may make a transfer wait for a batch, for statements and for a block.
fn timeout_for_intervals(parameters: &Parameters) -> Duration {
    2 * (parameters.batch_interval() + 2 * parameters.block_interval())
}

/// What to do about an endpoint's oldest transfers.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Wait,
    /// The endpoint works through its queue, only slower than the others.
    Slow,
    /// Those sent up to this moment will not come back.
    LostUpTo(Instant),
}

#[derive(Debug, Default)]
pub(super) struct Track {
    /// Oldest first. Attempts that were answered or replaced leave lazily.
    pub attempts: VecDeque<Attempt>,
    latency: Duration,
    /// When a transfer that went nowhere else last came back.
    progress_at: Option<Instant>,
    /// When the youngest such transfer was sent.
    frontier: Option<Instant>,
    overtaken_at: Option<Instant>,
    /// When an attempt last came back, from anywhere, that was about as old as the oldest here.
    matched_at: Option<Instant>,
}

impl Track {
    /// A transfer that was sent only here came back.
    pub fn progressed(&mut self, sent_at: Instant, now: Instant) {
        let sample = now - sent_at;
        self.latency = match self.progress_at {
            Some(_) => self.latency - self.latency / 16 + sample / 16,
            None => sample,
        };
        self.progress_at = Some(now);
        self.frontier = self.frontier.max(Some(sent_at));
    }

    /// Whether it has brought a receipt within `time`, and none for what it got well after `sent_at`.
    pub fn is_on_its_way_to(&self, sent_at: Instant, time: Duration, now: Instant) -> bool {
        self.progress_at.is_some_and(|at| now - at < time) && self.frontier < Some(sent_at + time)
    }

    /// Judges the front of the queue, which must be a live attempt.
    pub fn judge(&mut self, timing: &Timing, now: Instant) -> Verdict {
        let oldest = self.attempts.front().map(|attempt| attempt.sent_at);
        let Some(sent_at) = oldest.filter(|sent_at| now - *sent_at > timing.timeout) else {
            self.overtaken_at = None;
            return Verdict::Wait;
        };
        if timing.oldest_returned.is_some_and(|at| at <= sent_at + timing.timeout / 4) {
            self.matched_at = Some(now);
        }
        let stopped_at = self.progress_at.filter(|at| now - *at > timing.timeout);
        let late_at = sent_at + timing.timeout;
        let trouble_at = stopped_at.map_or(late_at, |at| late_at.max(at + timing.timeout / 2));
        let Some(overtaker) = timing.overtaker(sent_at, trouble_at) else {
            self.overtaken_at = None;
            return Verdict::Wait;
        };
        // After a long stall every validator has a backlog, and one of them is
        // bound to answer first. The longer the stall, the more time the
        // others get to follow.
        let overtaken_at = *self.overtaken_at.get_or_insert(now);
        let grace = overtaken_at.saturating_duration_since(sent_at) / 5;
        if now - overtaken_at < grace {
            return Verdict::Wait;
        }
        // After a stall the youngest transfers may be quick while the rest are still on their way.
        let is_draining = self.matched_at.is_some_and(|at| now - at < timing.timeout / 2);
        let is_silent = self.progress_at.is_none_or(|at| now - at > timing.long_timeout * 3 / 4);
        if now - sent_at > timing.long_timeout && is_silent && !is_draining {
            self.overtaken_at = None;
            return Verdict::LostUpTo(now);
        }
        match self.frontier.and_then(|at| at.checked_sub(timing.long_timeout)) {
            Some(passed_over) if sent_at <= passed_over && !is_draining => {
                Verdict::LostUpTo(passed_over)
            }
            _ if self.frontier.is_some_and(|own| overtaker > own + timing.timeout) => Verdict::Slow,
            _ => Verdict::Wait,
        }
    }
}
