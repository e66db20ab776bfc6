//! What is known of the members that hold pieces: which they were dealt, and how they have answered.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_protocol::PieceSet;

use super::{SliceRequest, Stripe};

/// In each lane, an answer is late after twice the members' median delay, within these limits.
const LATE_AFTER: [RangeInclusive<Duration>; SliceRequest::LANES] = [
    Duration::from_millis(400)..=Duration::from_millis(400),
    Duration::from_secs(1)..=Duration::from_secs(8),
];
/// A request counts as lost after this many times as long.
const LOST_FACTOR: u32 = 4;
/// How long a delay or a lie is held against a member.
const MEMORY: Duration = Duration::from_secs(60);

/// The members, by their index. This validator is one of them, and is asked like any other.
#[derive(Default)]
pub(super) struct Holders {
    pub members: Vec<Holder>,
    /// The time of the last tick.
    pub now: Duration,
    pub late_after: [Duration; SliceRequest::LANES],
}

#[derive(Default)]
pub(super) struct Holder {
    pub dealt: PieceSet,
    pub lanes: [Lane; SliceRequest::LANES],
    /// It has vouched for a false page, and is not heard until then.
    banned_until: Duration,
    /// It has claimed another root than the one that was decoded.
    dissents_until: Duration,
}

#[derive(Default)]
pub(super) struct Lane {
    pub owed: Option<Owed>,
    /// How long its last answer took, which is for ever if it never came. And when that was.
    delay: Option<(Duration, Duration)>,
    was_of_use: bool,
}

pub(super) struct Owed {
    pub request: SliceRequest,
    pub since: Duration,
    /// Whether the answer was of use, once it has come. The next tick knows the time.
    pub outcome: Option<bool>,
}

/// The best to ask comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Prompt(Duration),
    Unknown,
    /// It may be asked, but nobody waits for it.
    Unreliable,
    Banned,
}

impl Holders {
    pub fn deal(&mut self, deal: &[PieceSet]) {
        self.members = deal.iter().map(|&dealt| Holder { dealt, ..Holder::default() }).collect();
    }

    pub fn tick(&mut self, now: Duration) {
        self.now = now;
        for (number, limits) in LATE_AFTER.into_iter().enumerate() {
            let (mut delays, lost_after) = (Vec::new(), self.lost_after(number));
            for lane in self.members.iter_mut().map(|it| &mut it.lanes[number]) {
                let has_ended =
                    |it: &mut Owed| it.outcome.is_some() || it.since + lost_after <= now;
                if let Some(owed) = lane.owed.take_if(has_ended) {
                    let delay = owed.outcome.map(|_| now - owed.since);
                    lane.was_of_use = owed.outcome == Some(true);
                    lane.delay = Some((delay.unwrap_or(Duration::MAX), now));
                }
                lane.delay.take_if(|(_, at)| *at + MEMORY <= now);
                delays.push(lane.delay.unwrap_or_default().0);
            }
            delays.sort_unstable();
            let median = delays.get(delays.len() / 2).copied().unwrap_or_default();
            self.late_after[number] =
                median.saturating_mul(2).clamp(*limits.start(), *limits.end());
        }
    }

    pub fn lost_after(&self, lane: usize) -> Duration {
        self.late_after[lane] * LOST_FACTOR
    }

    pub fn is_busy(&self, member: usize, lane: usize) -> bool {
        self.members[member].lanes[lane].owed.is_some()
    }

    pub fn standing(&self, member: usize, lane: usize) -> Standing {
        let holder = &self.members[member];
        let owed = holder.lanes[lane].owed.as_ref();
        // Only repair reads the longest stripes. A client cannot wait longer because repair was slow.
        let late_after = |it: &Owed| match it.request.stripe.level {
            Stripe::MAX_LEVEL => self.late_after[lane],
            _ => *LATE_AFTER[lane].start(),
        };
        let is_late = owed.is_some_and(|it| it.since + late_after(it) <= self.now);
        let Lane { delay, was_of_use, .. } = holder.lanes[lane];
        match delay {
            _ if self.now < holder.banned_until => Standing::Banned,
            _ if self.now < holder.dissents_until || is_late => Standing::Unreliable,
            Some((delay, _)) if was_of_use && delay <= self.late_after[lane] => {
                Standing::Prompt(delay)
            }
            Some(_) => Standing::Unreliable,
            None => Standing::Unknown,
        }
    }

    /// The dealt pieces of `stripe` that are worth waiting for, once for each member that owes one.
    pub fn awaited(&self, stripe: Stripe, lane: usize) -> Vec<u8> {
        let awaited = self.members.iter().enumerate().filter_map(|(member, holder)| {
            let Owed { request, .. } = holder.lanes[lane].owed.as_ref()?;
            (request.stripe == stripe && self.standing(member, lane) < Standing::Unreliable)
                .then(|| request.pieces.iter().filter(|&it| holder.dealt.contains(it)))
        });
        awaited.flatten().collect()
    }

    pub fn on_dissent(&mut self, member: usize) {
        self.members[member].dissents_until = self.now + MEMORY;
    }

    /// Those who dissented may have been right, then.
    pub fn ban(&mut self, member: usize) {
        self.members.iter_mut().for_each(|it| it.dissents_until = Duration::ZERO);
        self.members[member].banned_until = self.now + MEMORY;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FileId, FileKind};

    #[test]
    fn empty_answers_in_an_outage_do_not_put_off_the_next_round() {
        let (mut holders, (number, hash, pieces, since)) = (Holders::default(), Default::default());
        let chunk = FileId { kind: FileKind::Chunk, number, hash, size_bytes: 1 << 20 };
        let request = SliceRequest { stripe: Stripe { chunk, level: 6, index: 0 }, pieces };
        holders.deal(&[pieces]);
        holders.members[0].lanes[1].owed = Some(Owed { request, since, outcome: Some(false) });
        holders.tick(Duration::from_millis(100));
        assert!(holders.standing(0, 1) == Standing::Unreliable);
        assert_eq!(holders.lost_after(1), Duration::from_secs(4));
    }
}
