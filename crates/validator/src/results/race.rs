//! Whether most validators are executing blocks well before we do (C5).
//!
//! Our clients get their receipts only when *we* have executed, so a slow machine makes them wait
//! although the network is quick. It serves them best by saying so at once. The measure is relative:
//! when everybody is slow there is nowhere better to go, and nobody is outrun.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Committee, Height, Uptime, ValidatorIndex};

use crate::chain::Chain;

/// How long after most validators we may execute a block before we count as behind (C5). It is more
/// than a client loses by being refused and going to a neighbour.
const MAX_LEAD: Duration = Duration::from_millis(200);

/// So many leads are a backlog, which flow control never lets the quicker half of the members have.
const LEADS_IN_A_BACKLOG: u32 = 15;

#[derive(Debug)]
pub(crate) struct Race {
    /// The highest block that each member says that it has executed, and that we have.
    members: Vec<Height>,
    own: Height,
    /// Blocks that we have not executed, and when most validators had said that they have.
    lost_at: BTreeMap<Height, Uptime>,
    max_lead: Duration,
    one_honest: usize,
    /// When our executor last waited for a batch, if it has stopped waiting.
    waited_until: Uptime,
}

impl Race {
    pub fn new(committee: &Committee, own: Height) -> Self {
        let factor = committee.parameters().timeout_factor();
        let (members, lost_at) = (vec![own; committee.size()], BTreeMap::new());
        let max_lead = MAX_LEAD.mul_f64((factor / 2.0).max(1.0));
        let one_honest = committee.one_honest();
        Self { members, own, lost_at, max_lead, one_honest, waited_until: Uptime(0) }
    }

    pub(super) fn on_share(&mut self, now: Uptime, member: ValidatorIndex, height: Height) {
        let known = &mut self.members[member.as_usize()];
        *known = height.max(*known);
        // More than half, so that liars alone cannot make us turn clients away.
        let is_lost =
            || 2 * self.members.iter().filter(|&&it| it >= height).count() > self.members.len();
        if self.lost_at.keys().next_back().unwrap_or(&self.own) < &height && is_lost() {
            // What was lost long ago needs no time of its own.
            let is_old = |since: &Uptime| now.since(*since) > self.max_lead;
            while self.lost_at.values().nth(1).is_some_and(is_old) {
                self.lost_at.pop_first();
            }
            self.lost_at.insert(height, now);
        }
    }

    pub(super) fn on_executed(&mut self, height: Height) {
        self.own = self.own.max(height);
        self.lost_at.retain(|&lost, _| lost > height);
    }

    pub fn is_outrun(&self, now: Uptime) -> bool {
        self.lost_at.values().next().is_some_and(|&since| now.since(since) > self.max_lead)
    }

    /// Whether we have a backlog, and enough members for receipts have executed most of it (D22). After
    /// restarts in waves those may be fewer than half.
    pub fn is_left_behind(&self, chain: &Chain) -> bool {
        let middle = Height(chain.executed().height.0.midpoint(chain.committed().height.0));
        chain.execution_lag() > LEADS_IN_A_BACKLOG * self.max_lead
            && self.members.iter().filter(|&&it| it > middle).count() >= self.one_honest
    }

    pub fn set_lacks_batch(&mut self, now: Uptime, lacks_batch: bool) {
        self.waited_until = if lacks_batch { Uptime::NEVER } else { self.waited_until.min(now) };
    }

    /// Whether it is outrun although it has had the batches for that long. Any author can make a
    /// chosen validator wait for one.
    pub fn is_slower_than_most(&self, now: Uptime) -> bool {
        self.is_outrun(now) && now.since(self.waited_until) > self.max_lead
    }
}
