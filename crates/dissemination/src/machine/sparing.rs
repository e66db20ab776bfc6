//! A member that cannot read its pushes in time is sent none, for as long as a quorum does without it (D25).
//!
//! Its sockets would otherwise fill with batches that are long committed. It would have to read all of
//! those before it could vouch for a fresh one, just when a crash has made it needed.
//! See `journal/declining-pushes.md`.

use std::collections::BTreeMap;

use tidewater_protocol::{SignerSet, Uptime, ValidatorIndex};

use super::Dissemination;
use crate::action::Step;

/// After a late batch, nobody is spared for so many horizons. Liars can seem to take part, and
/// then show their absence only so.
const HORIZONS_OF_DOUBT: u32 = 4;

#[derive(Default)]
pub(super) struct Sparing {
    /// Whether we ask for no pushes.
    pub declines: bool,
    /// The peers that do.
    declining: SignerSet,
    /// The peers that get none from us.
    pub spared: SignerSet,
    doubts_until: Uptime,
    /// Until when each member that has declined counts as slow. We may be one of them.
    slow_until: BTreeMap<ValidatorIndex, Uptime>,
}

impl Sparing {
    /// Adds those who have lately declined to the `slow`, unless that makes more than `most`. Their
    /// delays are too long for L12 to count, and they must be spared checks from the moment of a crash.
    pub fn add_to_slow(&mut self, now: Uptime, slow: &mut SignerSet, most: usize) {
        self.slow_until.retain(|_, until| now < *until);
        let all = SignerSet::from_iter(slow.iter().chain(self.slow_until.keys().copied()));
        if all.len() <= most {
            *slow = all;
        }
    }
}

impl Dissemination {
    /// Declines pushes while they come too late to be of use to anybody, or not at all, and tells
    /// everyone at once. That ends a horizon after the last of them, so the next ones are a new trial.
    pub(super) fn review_own_pushes(&mut self, step: &mut Step, is_blocked: bool) {
        let limits = &self.limits;
        let are_late = limits.lateness > limits.step();
        // A member that is swamped learns of commits late too, so it may not know what is ordered.
        let are_useless = match limits.is_needed {
            true => are_late && self.fetcher.are_pushes_ordered(step.now, limits),
            false => are_late || (is_blocked && !self.fetcher.is_any_push_fresh(step)),
        };
        let declines = are_useless && self.execution.until().is_some();
        if declines {
            self.fetcher.expect_no_pushes(step);
            self.note_decline(step, self.limits.me);
        }
        if std::mem::replace(&mut self.sparing.declines, declines) != declines {
            self.send_grants(step, 0);
        }
    }

    pub(super) fn on_pushes_declined(&mut self, step: &mut Step, peer: ValidatorIndex, are: bool) {
        let declining = &mut self.sparing.declining;
        let is_news = if are { declining.insert(peer) } else { declining.remove(peer) };
        if is_news {
            self.review_spared(step);
        }
        if is_news || are {
            self.note_decline(step, peer);
        }
    }

    fn note_decline(&mut self, step: &Step, member: ValidatorIndex) {
        let until = step.now + HORIZONS_OF_DOUBT * step.limits.horizon;
        self.sparing.slow_until.insert(member, until);
    }

    /// A batch of ours is late, so any member's word may be needed.
    pub(super) fn spare_nobody(&mut self, step: &mut Step) {
        self.sparing.doubts_until = step.now + HORIZONS_OF_DOUBT * step.limits.horizon;
        self.review_spared(step);
    }

    pub(super) fn review_spared(&mut self, step: &mut Step) {
        let declining = &self.sparing.declining;
        let may_spare = !declining.is_empty() && self.sparing.doubts_until <= step.now && {
            let silent = self.presence.silent();
            let is_left = |&peer: &ValidatorIndex| {
                self.presence.is_live(step.now, peer)
                    && !silent.contains(peer)
                    && !declining.contains(peer)
            };
            1 + self.limits.peers().filter(is_left).count() >= self.committee.quorum()
        };
        let spared = if may_spare { declining.clone() } else { SignerSet::default() };
        for peer in std::mem::replace(&mut self.sparing.spared, spared).iter() {
            if !self.sparing.spared.contains(peer) && !self.collector.liars().contains(peer) {
                self.author.batches.push_withheld(step, peer);
            }
        }
    }
}
