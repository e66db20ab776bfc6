//! Who is spared the work that a quorum does not need from it (D21, D24).

use tidewater_protocol::{SignerSet, Uptime, ValidatorIndex};

use super::Dissemination;
use crate::Grant;
use crate::action::Step;

impl Dissemination {
    /// Names the members that are far slower than most. A quorum may need them at any moment, so they
    /// are spared all else (D21).
    pub fn set_slow_members(&mut self, now: Uptime, slow: SignerSet) {
        self.strain.slow = slow;
        self.review_slow_members(now);
    }

    /// Whether we are slow under load, and have transfers under way or put execution off. Our clients
    /// are then better served elsewhere (D21).
    pub fn turns_clients_away(&self) -> bool {
        let is_occupied = !self.author.is_idle() || self.execution.until().is_some();
        self.limits.is_slow && self.limits.is_busy() && is_occupied
    }

    pub(super) fn on_grant(&mut self, step: &mut Step, from: ValidatorIndex, grant: Grant) {
        self.author.grants.insert(from, grant);
        self.on_pushes_declined(step, from, grant.declines_pushes);
        if self.strain.set_flag(from, grant.is_strained) {
            self.review_slow_members(step.now);
        }
    }

    /// Everyone hears at once that we are strained, or are so no more.
    pub(super) fn watch_strain(&mut self, step: &mut Step) {
        let is_strained = self.strain.look(step.now, self.controller.wait(), &self.limits);
        if self.strain.set_flag(self.limits.me, is_strained) {
            self.review_slow_members(step.now);
            self.send_grants(step, 0);
        }
    }

    pub(super) fn review_slow_members(&mut self, now: Uptime) {
        let takes_part = self.presence.takes_part(now, &self.limits);
        let most = self.committee.max_faulty();
        let mut slow = self.strain.stepping_back(takes_part, most, &self.limits);
        self.sparing.add_to_slow(now, &mut slow, most);
        self.presence.slow = slow;
        self.limits.is_slow = self.presence.is_slow(self.limits.me);
        self.limits.slow_authors = self.presence.slow.len().min(self.limits.live_authors / 2);
    }
}
