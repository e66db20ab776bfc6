//! When a leader passes the lead on, and to whom (L3).
//!
//! A leader names its own successor, so validators need not agree on anyone's merits. It picks
//! among those that claim the shortest quorum round trip. A claim can be a lie, and a failed leader
//! costs everyone an election, while a badly placed one costs little. So after failures leaders
//! stay longer.

use std::time::Duration;

use tidewater_protocol::{Committee, Timestamp, ValidatorIndex};

use crate::context::View;

/// A badly placed leader stays this long, so that noisy measurements cannot keep the lead moving.
pub(crate) const MIN_TENURE: Duration = Duration::from_secs(2);
/// An election's winner stays this long if one leader has failed recently, and if more have.
const STAY_AFTER_ONE_FAILURE: Duration = Duration::from_secs(32);
const STAY_AFTER_MORE_FAILURES: Duration = Duration::from_secs(128);
/// How long failures are remembered.
const MEMORY: Duration = Duration::from_secs(600);
/// Claims that differ by less than this are as good as equal.
const TOLERANCE: Duration = Duration::from_millis(15);

/// A validator that is fit to lead, and the quorum round trip that it claims.
pub(crate) type Contender = (ValidatorIndex, Duration);

#[derive(Debug)]
pub(crate) struct Succession {
    failed_at: Vec<Option<Timestamp>>,
    /// The last leader to fail, and when.
    last_deposed: Option<(ValidatorIndex, Timestamp)>,
    /// When the present leader took the lead, and whether by an election.
    leading_since: Timestamp,
    was_elected: bool,
}

impl Succession {
    pub fn new(committee: &Committee, now: Timestamp) -> Self {
        let failed_at = vec![None; committee.size()];
        Self { failed_at, last_deposed: None, leading_since: now, was_elected: true }
    }

    pub fn on_lead_passed(&mut self, now: Timestamp) {
        (self.leading_since, self.was_elected) = (now, false);
    }

    /// A round timed out, and `blamed` led it.
    pub fn on_election(&mut self, blamed: Option<ValidatorIndex>, now: Timestamp) {
        (self.leading_since, self.was_elected) = (now, true);
        if let Some(leader) = blamed {
            self.failed_at[leader.as_usize()] = Some(now);
            self.last_deposed = Some((leader, now));
        }
    }

    /// To whom this validator, as leader, should pass the lead now.
    pub fn successor(
        &self,
        contenders: impl FnOnce() -> Vec<Contender>,
        view: &View,
    ) -> Option<ValidatorIndex> {
        let (served, tenure) = (view.now.since(self.leading_since), view.timing.config().tenure);
        if served < self.least_stay(view) {
            return None;
        }
        let mut contenders = contenders();
        let own = contenders.iter().find(|&&(it, _)| it == view.me).map(|&(_, claim)| claim);
        let count = self.rank(view.me, &mut contenders, view.now);
        let well_placed = &contenders[..count];
        // Leading is itself a load, which must not be reason enough to pass the lead on.
        let best = well_placed.iter().map(|&(_, claim)| claim).min()?;
        let is_still_fit = !self.was_elected && own.is_some_and(|it| it <= best * 5 / 4);
        let may_stay = is_still_fit || well_placed.iter().any(|&(it, _)| it == view.me);
        let mut others = well_placed.iter().map(|&(it, _)| it).filter(|&it| it != view.me);
        others.next().filter(|_| served >= tenure || !may_stay)
    }

    /// One leader that has simply died is no sign of liars, so it is not counted.
    fn least_stay(&self, view: &View) -> Duration {
        if !self.was_elected {
            return view.timing.config().tenure.min(MIN_TENURE);
        }
        let has_died = |validator| {
            let is_it = |(it, then)| it == validator && !view.peers.has_answered_since(it, then);
            self.last_deposed.is_some_and(is_it)
        };
        let failed = view.committee.members().filter(|&it| self.has_failed(it, view.now));
        match failed.filter(|&it| !has_died(it)).count() {
            0 => MIN_TENURE,
            1 => STAY_AFTER_ONE_FAILURE,
            _ => STAY_AFTER_MORE_FAILURES,
        }
    }

    fn has_failed(&self, validator: ValidatorIndex, now: Timestamp) -> bool {
        self.failed_at[validator.as_usize()].is_some_and(|then| now.since(then) < MEMORY)
    }

    /// Orders `contenders` as `leader` would choose among them, and says how many are well
    /// placed. Those take turns by index, so `leader`, if it is one, comes last of them.
    pub fn rank(
        &self,
        leader: ValidatorIndex,
        contenders: &mut [Contender],
        now: Timestamp,
    ) -> usize {
        let unblemished = contenders.iter().filter(|&&(it, _)| !self.has_failed(it, now));
        let best = unblemished.map(|&(_, claim)| claim).min().unwrap_or_default();
        let good_enough = best + TOLERANCE;
        contenders.sort_by_key(|&(it, claim)| {
            (self.has_failed(it, now), claim.max(good_enough), it <= leader, it)
        });
        contenders.partition_point(|&(it, claim)| !self.has_failed(it, now) && claim <= good_enough)
    }
}
