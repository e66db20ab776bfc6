//! Many validators' transfers in one batch, when a batch of each would cost too much (D21).
//!
//! Time is cut into *turns*. At the end of each, everyone hands what it has to the same author,
//! whom it works out from the time alone. Nothing rests on their agreeing: validators whose clocks
//! or turns differ only cause more batches, and D17 watches every parcel as usual.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Timestamp, ValidatorIndex};

use super::Author;
use super::window::Window;
use crate::action::Step;
use crate::limits::Limits;
use crate::presence::Presence;

/// A forwarder may be this many times as busy as the mean one.
const MOST_TIMES_THE_MEAN: u64 = 3;
/// A turn lasts for at most this many validators' parts of a batch interval.
const MOST_AUTHORS_SPARED: usize = 12;
/// With fewer, checking each transfer once more would cost what the fewer batches save.
const LEAST_AUTHORS_SPARED: usize = 3;
/// An author waits for parcels until none has come for a turn, and for at most this many.
const MOST_TURNS_GATHERING: u32 = 8;
/// A parcel is checked ahead of the bulk only up to this many equal shares of a turn.
const MOST_URGENT_SHARES: u64 = 4;
/// 2^64 divided by the golden ratio, whose multiples are evenly spread.
const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;

/// How long a turn lasts when the committee authors `bytes_per_s`, or `None` if pooling does not
/// pay. It is a power of two, so that where a longer turn ends, every shorter one does too.
pub(super) fn turn(limits: &Limits, bytes_per_s: f64) -> Option<Duration> {
    if !limits.pace.is_thrifty() {
        return None;
    }
    let part_us = limits.batch_interval().as_micros() as f64 / limits.size as f64;
    let longest_us = part_us * MOST_AUTHORS_SPARED.min(limits.size / 2) as f64;
    let turn_us = longest_us.min(1e6 * pooled_bytes(limits) as f64 / bytes_per_s);
    (turn_us >= part_us * LEAST_AUTHORS_SPARED as f64)
        .then(|| Duration::from_micros(1 << (turn_us as u64).ilog2()))
}

/// A queue of this size is worth a batch of its own.
fn worthwhile_bytes(limits: &Limits) -> u64 {
    pooled_bytes(limits) / LEAST_AUTHORS_SPARED as u64
}

/// The most that a turn should bring together, which leaves room for a busier one.
fn pooled_bytes(limits: &Limits) -> u64 {
    limits.max_batch_bytes / 4 * 3
}

#[derive(Default)]
pub(crate) struct Pooling {
    /// The end of the turn in which our oldest queued transfer came.
    hand_at: Option<Timestamp>,
    /// When the first and the latest transfers came for our next batch.
    gathering: Option<(Timestamp, Timestamp)>,
    /// A helper has failed us. Our next batch is our own, so that no transfer is let down twice.
    pub is_let_down: bool,
    /// What our clients have offered in the last batch interval. A sudden load shows here
    /// at once, and in the committee's rate only after seconds.
    pub offered: Window,
    /// When each peer last had a parcel checked ahead of the bulk.
    hurried_at: BTreeMap<ValidatorIndex, Timestamp>,
}

impl Pooling {
    pub fn next_wake(&self) -> Timestamp {
        self.hand_at.unwrap_or(Timestamp::NEVER)
    }

    /// The end of a turn, if one has ended since we came to have something to hand over.
    fn ended_turn(&mut self, step: &Step, has_transfers: bool) -> Option<Timestamp> {
        let Some(turn) = step.limits.turn.filter(|_| has_transfers) else {
            self.hand_at = None;
            return None;
        };
        let began_at = Timestamp(step.now.0 - step.now.0 % turn.as_micros() as u64);
        let is_due = self.next_wake() <= step.now;
        self.hand_at = Some(began_at + turn);
        is_due.then_some(began_at)
    }

    /// Whether to check a parcel ahead of the bulk, as everyone's batch waits for it. Votes then
    /// queue behind it, so each peer gets that for one small parcel in a batch interval.
    pub fn may_hurry(&mut self, step: &Step, from: ValidatorIndex, size_bytes: u64) -> bool {
        let (limits, hurried_at) = (&step.limits, self.hurried_at.entry(from).or_default());
        let may_hurry = limits.turn.is_some()
            && size_bytes <= MOST_URGENT_SHARES * pooled_bytes(limits) / limits.size as u64
            && *hurried_at + limits.batch_interval() <= step.now;
        if may_hurry {
            *hurried_at = step.now;
        }
        may_hurry
    }

    pub fn gather(&mut self, now: Timestamp) {
        self.gathering.get_or_insert((now, now)).1 = now;
    }

    pub fn is_gathering(&self) -> bool {
        self.gathering.is_some()
    }

    /// When everyone's parcels should be in.
    pub fn gathered_at(&self, turn: Duration, is_checking: bool) -> Timestamp {
        let Some((first_at, latest_at)) = self.gathering else { return Timestamp::NEVER };
        let quiet_at = if is_checking { Timestamp::NEVER } else { latest_at + turn };
        quiet_at.min(first_at + turn * MOST_TURNS_GATHERING)
    }

    pub fn stop_gathering(&mut self) {
        self.gathering = None;
    }
}

impl Author {
    /// Whether our clients' transfers wait for the end of a turn, and not for a batch of ours.
    pub(super) fn is_pooling(&self, limits: &Limits) -> bool {
        self.is_queue_slight(limits) && !self.pooling.is_let_down
    }

    pub(super) fn is_queue_slight(&self, limits: &Limits) -> bool {
        let bytes = self.local.bytes().max(self.pooling.offered.completed_bytes());
        limits.turn.is_some() && bytes < worthwhile_bytes(limits)
    }

    /// At the end of a turn, gives what our clients have brought to that turn's author.
    pub(super) fn pool(&mut self, step: &mut Step, presence: &Presence) {
        let limits = step.limits;
        let has_transfers = !self.local.is_empty() && self.is_pooling(&limits);
        let Some(ended_at) = self.pooling.ended_turn(step, has_transfers) else { return };
        let room_bytes = self.pooled_parcel_bytes(&limits);
        if room_bytes == 0 || self.seal_at(&limits) <= step.now {
            return;
        }
        let is_fit = |&author: &ValidatorIndex| {
            author == limits.me || self.hand_off.can_help(step, presence, author)
        };
        match authors_at(ended_at, limits.size).find(is_fit) {
            Some(helper) if helper != limits.me => {
                self.send_parcel(step, helper, room_bytes);
                if self.handed_in.is_empty() {
                    self.pooling.stop_gathering();
                }
            }
            _ => self.pooling.gather(ended_at),
        }
    }

    /// What a window like D4's has room for. A backlog leaves over several turns, since everyone
    /// else's would reach the same author with it.
    fn pooled_parcel_bytes(&self, limits: &Limits) -> u64 {
        let window = &self.hand_off.window;
        let size_bytes = window.size_bytes(MOST_TIMES_THE_MEAN * limits.initial_window_bytes());
        let size_bytes = size_bytes.min(limits.window_bytes);
        let most_bytes = (MOST_TIMES_THE_MEAN * pooled_bytes(limits)).div_ceil(limits.size as u64);
        size_bytes.saturating_sub(window.in_flight_bytes()).min(most_bytes)
    }
}

/// The author of the turn that ended at `time`, and then those who stand in for it. Counting modulo
/// an odd number brings each validator's turn round, whichever power of two a turn lasts. In a
/// committee of even size that leaves one turn over, which goes round modulo another odd number.
/// Stand-ins are scattered, or one validator would have the turns of a whole region that is down.
fn authors_at(time: Timestamp, size: usize) -> impl Iterator<Item = ValidatorIndex> {
    let size = size as u64;
    let place = time.0 % (size | 1);
    let first = if place < size { place } else { time.0 % (size - 1) };
    let scattered = move |draw: u64| ((time.0 + draw).wrapping_mul(SCATTER) >> 32) % size;
    [first].into_iter().chain((1..size).map(scattered)).map(|index| ValidatorIndex(index as u16))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn d21_authors_come_round_about_equally_often_in_any_committee() {
        for (size, turn_bits) in (6..=31).flat_map(|size| [(size, 13), (size, 16)]) {
            let mut counts = vec![0_usize; size];
            for turn in 0..10 * (size * size) as u64 {
                let author = authors_at(Timestamp(turn << turn_bits), size).next().unwrap();
                counts[author.as_usize()] += 1;
            }
            assert!(counts.iter().all(|count| count.abs_diff(10 * size) <= 11), "{counts:?}");
        }
    }
}
