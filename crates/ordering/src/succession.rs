//! When a leader passes the lead on, and to whom (L3).
//!
//! A leader names its own successor, so validators need not agree on anyone's merits. It picks
//! among those that claim the shortest quorum round trip. A claim can be a lie, and a failed leader
//! costs everyone an election, while a badly placed one costs little. So after failures leaders
//! stay longer.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_protocol::{Committee, Digest, Uptime, ValidatorIndex};

use crate::timing::SHORTEST_STAY;
use crate::view::View;

/// How long an election's winner stays, by the number of leaders deposed in the last day. Each time
/// that liars get the lead they have a small chance to break P6, so they must not get it often.
const STAYS: [Duration; 5] = [
    SHORTEST_STAY,
    Duration::from_secs(32),
    Duration::from_secs(128),
    Duration::from_hours(1),
    DAY,
];
const DAY: Duration = Duration::from_hours(24);
/// How long a leader that has failed is not chosen as a successor.
const MEMORY: Duration = Duration::from_secs(600);
/// Claims that differ by less than this are as good as equal.
const TOLERANCE: Duration = Duration::from_millis(15);

/// The longest that a stop waits for the lead to move: a least stay, and a block of an idle network.
pub const LONGEST_LEAVING: Duration = Duration::from_secs(4);

/// A validator that is fit to lead, and the quorum round trip that it claims.
pub(crate) type Contender = (ValidatorIndex, Duration);

#[derive(Debug)]
pub(crate) struct Succession {
    failed_at: Vec<Option<Uptime>>,
    /// The last few leaders to be deposed, newest first, and when. Those of an earlier epoch have no index.
    deposed: VecDeque<(Option<ValidatorIndex>, Uptime)>,
    /// When the present leader took the lead, and whether by an election.
    leading_since: Uptime,
    was_elected: bool,
}

impl Succession {
    pub fn new(committee: &Committee, deposed_at: &[Uptime], now: Uptime) -> Self {
        let deposed = deposed_at.iter().map(|&then| (None, then)).collect();
        let failed_at = vec![None; committee.size()];
        Self { failed_at, deposed, leading_since: now, was_elected: true }
    }

    /// The heir of an election's winner that had to leave serves the rest of its stay.
    pub fn on_lead_passed(&mut self, view: &View) {
        if !self.is_in_long_stay(view) {
            (self.leading_since, self.was_elected) = (view.now, false);
        }
    }

    /// A round timed out, and `blamed` led it. An election that fails belongs to a recovery that has
    /// been counted already.
    pub fn on_election(&mut self, blamed: Option<ValidatorIndex>, was_electing: bool, now: Uptime) {
        (self.leading_since, self.was_elected) = (now, true);
        if let Some(leader) = blamed {
            self.failed_at[leader.as_usize()] = Some(now);
            if !was_electing {
                self.deposed.truncate(STAYS.len() - 1);
                self.deposed.push_front((Some(leader), now));
            }
        }
    }

    /// To whom this validator, as leader, should pass the lead now.
    pub fn successor(
        &self,
        contenders: impl FnOnce() -> Vec<Contender>,
        view: &View,
    ) -> Option<ValidatorIndex> {
        let (served, tenure) = (view.now.since(self.leading_since), view.timing.config().tenure);
        if view.leaving_since.is_some() && self.is_in_long_stay(view) {
            return self.heir_by_lot(contenders(), view);
        }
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

    /// A stop would bring an election, so a lot gives liars no better chance than they have anyway.
    /// By the claims they would be sure of the lead.
    fn heir_by_lot(&self, contenders: Vec<Contender>, view: &View) -> Option<ValidatorIndex> {
        let parent = view.tip().block.digest;
        let others = contenders.into_iter().map(|(it, _)| it).filter(|&it| it != view.me);
        others.min_by_key(|&it| (self.has_failed(it, view.now), Digest::of("heir", &(parent, it))))
    }

    fn is_in_long_stay(&self, view: &View) -> bool {
        let stay = self.least_stay(view);
        stay > SHORTEST_STAY && view.now.since(self.leading_since) < stay
    }

    fn least_stay(&self, view: &View) -> Duration {
        if !self.was_elected {
            return view.timing.config().tenure.min(SHORTEST_STAY);
        }
        STAYS[self.deposed_at(view).count().min(STAYS.len() - 1)]
    }

    /// When leaders were deposed in the last day, newest first. One leader that has simply died is
    /// no sign of liars, so it is not counted.
    pub fn deposed_at(&self, view: &View) -> impl Iterator<Item = Uptime> {
        let has_died = |&(leader, then): &(Option<_>, _)| {
            leader.is_some_and(|it| !view.peers.has_answered_since(it, then))
        };
        let deposed = self.deposed.iter().skip(self.deposed.front().is_some_and(has_died).into());
        deposed.map(|&(_, then)| then).filter(move |&then| view.now.since(then) < DAY)
    }

    fn has_failed(&self, validator: ValidatorIndex, now: Uptime) -> bool {
        self.failed_at[validator.as_usize()].is_some_and(|then| now.since(then) < MEMORY)
    }

    /// Orders `contenders` as `leader` would choose among them, and says how many are well
    /// placed. Those take turns by index, so `leader`, if it is one, comes last of them.
    pub fn rank(&self, leader: ValidatorIndex, contenders: &mut [Contender], now: Uptime) -> usize {
        let unblemished = contenders.iter().filter(|&&(it, _)| !self.has_failed(it, now));
        let best = unblemished.map(|&(_, claim)| claim).min().unwrap_or_default();
        let good_enough = best + TOLERANCE;
        contenders.sort_by_key(|&(it, claim)| {
            (self.has_failed(it, now), claim.max(good_enough), it <= leader, it)
        });
        contenders.partition_point(|&(it, claim)| !self.has_failed(it, now) && claim <= good_enough)
    }
}
