//! When a leader hands over, and to whom (L3).
//!
//! A leader names its own successor, so validators need not agree on anyone's
//! merits. It picks among those that report the shortest round trip to a quorum.
//! A report can be a lie, and a failed leader costs everyone a recovery round,
//! while a badly placed one costs little. So any sign of liars makes leaders stay much longer.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_protocol::{Committee, Timestamp, ValidatorIndex};

use crate::survey::Survey;

/// How long a leader stays after a recovery, before each strike multiplies it.
const SETTLING: Duration = Duration::from_secs(2);
const SETTLING_FACTOR: u32 = 4;
const MAX_STRIKES: usize = 3;
/// A bad handover is one strike. It is this many if the last leader failed without being dead.
const STRIKES_IF_ALIVE: usize = 2;
/// A successor that fails within this time was a bad choice.
const PROBATION: Duration = Duration::from_secs(10);
/// How long the last leader to fail is kept out of lotteries.
const BAR: Duration = Duration::from_secs(10);
/// How long failures are held against anyone.
const MEMORY: Duration = Duration::from_secs(600);
/// Reaches that differ by less than this and a tenth are as good as equal.
const REACH_TOLERANCE: Duration = Duration::from_millis(15);

#[derive(Debug)]
pub(crate) struct Succession {
    can_spare_one: bool,
    failed_at: Vec<Option<Timestamp>>,
    bad_handovers: VecDeque<Timestamp>,
    recovered_at: Timestamp,
    /// The last leader to fail, and when.
    last_deposed: Option<(ValidatorIndex, Timestamp)>,
    handed_over_at: Option<Timestamp>,
}

/// A validator that is fit to lead, and its round trip to a quorum.
pub(crate) type Contender = (ValidatorIndex, Duration);

impl Succession {
    pub fn new(committee: &Committee, now: Timestamp) -> Self {
        Self {
            can_spare_one: committee.max_faulty() > 0,
            failed_at: vec![None; committee.size()],
            bad_handovers: VecDeque::new(),
            recovered_at: now,
            last_deposed: None,
            handed_over_at: None,
        }
    }

    pub fn on_handover(&mut self, now: Timestamp) {
        self.handed_over_at = Some(now);
    }

    /// A round timed out, and `blamed` led it.
    pub fn on_failure(&mut self, blamed: Option<ValidatorIndex>, now: Timestamp) {
        self.recovered_at = now;
        let handed_over_at = self.handed_over_at.take();
        let Some(leader) = blamed else { return };
        self.failed_at[leader.as_usize()] = Some(now);
        self.last_deposed = Some((leader, now));
        if handed_over_at.is_some_and(|then| now.since(then) < PROBATION) {
            self.bad_handovers.push_front(now);
            self.bad_handovers.truncate(MAX_STRIKES);
        }
    }

    /// L5: the last leader to fail may not win the lead back. Only one is barred, since it may
    /// be honest, and the liars must stay within a third of those who are left.
    pub fn is_barred(&self, validator: ValidatorIndex, now: Timestamp) -> bool {
        let is_it = |(leader, then)| leader == validator && now.since(then) < BAR;
        self.can_spare_one && self.last_deposed.is_some_and(is_it)
    }

    /// When the present leader took the lead.
    pub fn leading_since(&self) -> Timestamp {
        self.handed_over_at.unwrap_or(self.recovered_at)
    }

    /// Whether it is long enough since the last failure to risk a handover.
    pub fn is_settled(&self, survey: &Survey, now: Timestamp) -> bool {
        let recent = self.bad_handovers.iter().filter(|&&then| now.since(then) < MEMORY).count();
        let is_alive =
            self.last_deposed.is_some_and(|(leader, then)| survey.has_answered_since(leader, then));
        let strikes = (recent + if is_alive { STRIKES_IF_ALIVE } else { 0 }).min(MAX_STRIKES);
        now.since(self.recovered_at) >= SETTLING * SETTLING_FACTOR.pow(strikes as u32)
    }

    /// Whether a leader that was chosen for its place is still not much worse than the best.
    /// Leading is itself a load, which must not be reason enough to stall the chain with a handover.
    pub fn is_still_fit(&self, reach: Option<Duration>, well_placed: &[Contender]) -> bool {
        let best = well_placed.iter().map(|(_, reach)| *reach).min().unwrap_or_default();
        self.handed_over_at.is_some()
            && reach.is_some_and(|reach| reach <= best * 3 / 2 + REACH_TOLERANCE)
    }

    /// Orders `contenders` as `leader` would choose among them, and says how many are well
    /// placed. Those take turns by index, so `leader`, if it is one, comes last of them.
    pub fn rank(
        &self,
        leader: ValidatorIndex,
        contenders: &mut [Contender],
        now: Timestamp,
    ) -> usize {
        let has_failed = |validator: ValidatorIndex| {
            self.failed_at[validator.as_usize()].is_some_and(|then| now.since(then) < MEMORY)
        };
        let unblemished = contenders.iter().filter(|(validator, _)| !has_failed(*validator));
        let best = unblemished.map(|(_, reach)| *reach).min().unwrap_or_default();
        let good_enough = best + best / 10 + REACH_TOLERANCE;
        contenders.sort_by_key(|&(validator, reach)| {
            (has_failed(validator), reach.max(good_enough), validator <= leader, validator)
        });
        contenders
            .partition_point(|&(validator, reach)| !has_failed(validator) && reach <= good_enough)
    }
}
