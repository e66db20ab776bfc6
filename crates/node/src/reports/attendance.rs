//! Each member's part in recent quorums: for how many of the last blocks its vote came in time.
//!
//! A certificate's signers would not show that. Healthy members that are far away are in none, and
//! the slowest member is in all of them once a third are down. Votes are not verified for this, so it
//! is only for operators.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_protocol::{Committee, Rank, Uptime, ValidatorIndex};

const BLOCKS_KEPT: usize = 100;
/// With fewer blocks, a member that has just started would look slow.
const LEAST_BLOCKS: usize = 10;
/// How long a member may take to check a block, sync its vote and have it signed.
const VOTING_TIME: Duration = Duration::from_millis(250);

pub(crate) struct Attendance {
    voting_time: Duration,
    /// Newest first.
    blocks: VecDeque<Roll>,
    voters: Vec<Voter>,
}

/// When a block came, and when each member's vote for it did.
struct Roll {
    block: Rank,
    seen_at: Uptime,
    voted_at: Vec<Uptime>,
}

#[derive(Clone, Copy, Default)]
struct Voter {
    last_vote: Option<Rank>,
    connected_at: Uptime,
}

impl Attendance {
    pub(crate) fn new(committee: &Committee) -> Self {
        Self {
            voting_time: VOTING_TIME.mul_f64(committee.parameters().timeout_factor()),
            blocks: VecDeque::new(),
            voters: vec![Voter::default(); committee.size()],
        }
    }

    /// What it missed while it was away is not held against it.
    pub(crate) fn on_connected(&mut self, now: Uptime, member: ValidatorIndex) {
        self.voters.get_mut(member.as_usize()).into_iter().for_each(|it| it.connected_at = now);
    }

    pub(crate) fn on_block(&mut self, now: Uptime, block: Rank) {
        let early =
            |voter: &Voter| if voter.last_vote >= Some(block) { now } else { Uptime::NEVER };
        self.blocks.truncate(BLOCKS_KEPT - 1);
        let voted_at = self.voters.iter().map(early).collect();
        self.blocks.push_front(Roll { block, seen_at: now, voted_at });
    }

    /// Says whether it is the member's first.
    pub(crate) fn on_vote(&mut self, now: Uptime, member: ValidatorIndex, block: Rank) -> bool {
        let Some(voter) = self.voters.get_mut(member.as_usize()) else { return false };
        let is_first = voter.last_vote.replace(block).is_none();
        let newest_not_above = self.blocks.iter_mut().find(|roll| roll.block <= block);
        if let Some(roll) = newest_not_above.filter(|roll| roll.block == block) {
            roll.voted_at[member.as_usize()] = now.min(roll.voted_at[member.as_usize()]);
        }
        is_first
    }

    /// The way by `member` is at most a `round_trip` longer than the block's way here.
    pub(crate) fn percentage(
        &self,
        now: Uptime,
        member: ValidatorIndex,
        round_trip: Duration,
    ) -> Option<u8> {
        let connected_at = self.voters.get(member.as_usize())?.connected_at;
        let due_at = |roll: &Roll| roll.seen_at + round_trip + self.voting_time;
        let due = self.blocks.iter().filter(|it| connected_at <= it.seen_at && due_at(it) <= now);
        let in_time = due.clone().filter(|roll| roll.voted_at[member.as_usize()] <= due_at(roll));
        let count = due.count();
        (count >= LEAST_BLOCKS).then(|| (100 * in_time.count() / count) as u8)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Height, Round};
    use tidewater_testkit::TestNetwork;

    use super::*;

    const MEMBER: ValidatorIndex = ValidatorIndex(1);

    fn at(milliseconds: i64) -> Uptime {
        Uptime((1_000_000 + 1_000 * milliseconds).cast_unsigned())
    }

    /// A block comes each second, and the member's vote so many milliseconds later, if at all.
    fn after(lags_ms: impl IntoIterator<Item = Option<i64>>) -> Attendance {
        let mut attendance = Attendance::new(&TestNetwork::new(4).committee);
        for (second, lag_ms) in (1..).zip(lags_ms) {
            let block = Rank { round: Round(1), height: Height(second as u64) };
            let vote = |it: &mut Attendance, lag_ms| {
                _ = it.on_vote(at(1_000 * second + lag_ms), MEMBER, block)
            };
            lag_ms.filter(|&it| it < 0).into_iter().for_each(|it| vote(&mut attendance, it));
            attendance.on_block(at(1_000 * second), block);
            lag_ms.filter(|&it| it >= 0).into_iter().for_each(|it| vote(&mut attendance, it));
        }
        attendance
    }

    fn percentage(attendance: &Attendance, round_trip_ms: u64) -> Option<u8> {
        attendance.percentage(at(1_000_000), MEMBER, Duration::from_millis(round_trip_ms))
    }

    #[test]
    fn early_and_prompt_votes_count_and_late_or_missing_ones_do_not() {
        let attendance = after([Some(-5), Some(200), Some(500), None].repeat(5));
        assert_eq!(percentage(&attendance, 0), Some(50));
        assert_eq!(percentage(&attendance, 300), Some(75), "distance is not slowness");
        assert_eq!(
            attendance.percentage(at(1_000_000), ValidatorIndex(2), Duration::ZERO),
            Some(0)
        );
    }

    #[test]
    fn only_the_last_blocks_count_and_none_from_before_its_link_came_up() {
        let mut attendance = after([[None; 125].as_slice(), &[Some(1); 25]].concat());
        assert_eq!(percentage(&attendance, 0), Some(25));
        attendance.on_connected(at(125_500), MEMBER);
        assert_eq!(percentage(&attendance, 0), Some(100));
        attendance.on_connected(at(145_500), MEMBER);
        assert_eq!(percentage(&attendance, 0), None, "too few to judge by");
    }

    #[test]
    fn a_vote_that_is_not_due_yet_is_not_late() {
        let attendance = after([[Some(1); 10].as_slice(), &[None]].concat());
        assert_eq!(attendance.percentage(at(11_100), MEMBER, Duration::ZERO), Some(100));
    }
}
