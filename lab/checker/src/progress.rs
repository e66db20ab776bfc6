//! P6: how long clients waited without any new receipt.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_protocol::Timestamp;

use crate::{Promise, Submission, Violation};

/// The longest that receipts may stop while a quorum can talk.
pub const RECOVERY_LIMIT: Duration = Duration::from_secs(10);

const SLOT: Duration = Duration::from_millis(10);
const WAITING: u8 = 1;
const ACKED: u8 = 2;
/// In a stall, receipts come at less than this share of their mean rate.
const TRICKLE: f64 = 0.25;

/// A time in which nothing is promised.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outage {
    /// When.
    pub period: Range<Timestamp>,
    /// The homes of the clients that are cut off from a quorum; `None` if there is no quorum.
    pub homes: Option<Vec<u16>>,
}

/// For every 10 ms of a run: whether a transfer was waiting, and how many receipts came.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    slots: Vec<u8>,
    receipts: Vec<u32>,
}

impl Progress {
    /// Reads the submissions of a run that began at `start`. Waiting through an outage does not
    /// count. A transfer that appears several times has its receipt with the first.
    pub fn new(start: Timestamp, submissions: &[Submission], outages: &[Outage]) -> Self {
        let slot = |time: Timestamp| (time.since(start).as_micros() / SLOT.as_micros()) as usize;
        let length = submissions.iter().map(|sent| slot(sent.ended_at) + 1).max().unwrap_or(0);
        let mut slots = vec![0; length];
        let (mut changes, mut receipts) = (vec![0_i64; length], vec![0; length]);
        for sent in first_answers(submissions) {
            if sent.position().is_some() {
                slots[slot(sent.ended_at)] = ACKED;
                receipts[slot(sent.ended_at)] += 1;
            }
            count_wait(sent, sent.sent_at..sent.ended_at, outages, &mut |wait| {
                changes[slot(wait.start)] += 1;
                changes[slot(wait.end)] -= 1;
            });
        }
        let mut waiting = 0;
        for (flags, change) in slots.iter_mut().zip(changes) {
            waiting += change;
            *flags |= if waiting > 0 { WAITING } else { 0 };
        }
        Self { slots, receipts }
    }

    /// Adds another shard of the same run.
    pub fn merge(&mut self, other: &Self) {
        self.slots.resize(self.slots.len().max(other.slots.len()), 0);
        self.slots.iter_mut().zip(&other.slots).for_each(|(ours, theirs)| *ours |= theirs);
        self.receipts.resize(self.slots.len(), 0);
        self.receipts.iter_mut().zip(&other.receipts).for_each(|(ours, theirs)| *ours += theirs);
    }

    /// How long the worst stall in these seconds of the run lasted: the period in which transfers waited,
    /// and receipts fell furthest short of a trickle. A few receipts cut a [gap](Self::longest_gap) in
    /// two, but not this.
    pub fn longest_stall(&self, seconds: Range<f64>) -> Duration {
        let slot = |at_s: f64| ((at_s / SLOT.as_secs_f64()) as usize).min(self.slots.len());
        let measured = slot(seconds.start)..slot(seconds.end);
        let total: u32 = self.receipts[measured.clone()].iter().sum();
        let trickle = f64::from(total.max(1)) * TRICKLE / measured.len() as f64;
        let (mut current, mut worst) = ((0.0, 0), (0.0, 0));
        for at in measured {
            let shortfall = current.0 + trickle - f64::from(self.receipts[at]);
            let goes_on = self.slots[at] & WAITING != 0 && shortfall > 0.0;
            current = if goes_on { (shortfall, current.1 + 1) } else { (0.0, 0) };
            worst = if current > worst { current } else { worst };
        }
        SLOT * worst.1
    }

    /// The longest time in which transfers waited and none got a receipt, to within 20 ms, and
    /// how long after the start that began.
    pub fn longest_gap(&self) -> (Duration, Duration) {
        let (mut run, mut longest) = (0, (0, 0));
        for (after, &flags) in (1..).zip(&self.slots) {
            run = if flags == WAITING { run + 1 } else { 0 };
            longest = longest.max((run, after - run));
        }
        (SLOT * longest.0, SLOT * longest.1)
    }
}

/// Judges P6.
pub fn check_recovery(progress: &Progress) -> Option<Violation> {
    let (gap, from) = progress.longest_gap();
    let detail = || format!("no new receipt for {gap:?}, from {from:?} after the start");
    (gap > RECOVERY_LIMIT).then(|| Violation::new(Promise::Recovery, detail()))
}

/// One submission for each transfer: its earliest receipt, or else its longest wait. A receipt
/// that comes again is no progress.
fn first_answers(submissions: &[Submission]) -> Vec<&Submission> {
    let mut sorted: Vec<&Submission> = submissions.iter().collect();
    sorted.sort_unstable_by_key(|sent| match sent.position() {
        Some(_) => (sent.id, sent.ended_at.0),
        None => (sent.id, u64::MAX - sent.ended_at.0),
    });
    sorted.dedup_by_key(|sent| sent.id);
    sorted
}

/// Gives `count` the parts of a wait that lie outside the client's outages.
fn count_wait(
    sent: &Submission,
    wait: Range<Timestamp>,
    outages: &[Outage],
    count: &mut impl FnMut(Range<Timestamp>),
) {
    let overlaps = |outage: &Outage| {
        outage.period.start < wait.end
            && wait.start < outage.period.end
            && outage.homes.as_ref().is_none_or(|homes| homes.contains(&sent.home))
    };
    match outages.iter().position(overlaps) {
        _ if wait.is_empty() => {}
        None => count(wait),
        Some(index) => {
            let (period, rest) = (&outages[index].period, &outages[index + 1..]);
            count_wait(sent, wait.start..period.start, rest, count);
            count_wait(sent, period.end..wait.end, rest, count);
        }
    }
}
