//! An amendment, a move or a new key takes effect only on fresh declarations (G16, G17).
//!
//! It may wait for days, and a member that has declared may fail or be stopped meanwhile. So when
//! nothing else stands in its way, old declarations lapse, and every validator declares once more.
//! A move's declaration lapses by its age alone, so a block without entries changes no state for it.

use std::time::Duration;

use super::entry::Ready;
use super::key_changes::PendingKeyChange;
use super::state::Governance;
use crate::{Digest, LinkKey, Timestamp};

/// For how long declarations are fresh after they were called for: time to order one several times.
const FRESH_TIME: Duration = Duration::from_secs(10);
/// And for this many batch intervals more, since slow machines' declarations take longer.
const FRESH_INTERVALS: u32 = 8;

impl Governance {
    /// Whether the state says when declarations were called for.
    pub(super) fn has_call(&self) -> bool {
        self.amendment.is_some() && self.configuration.rules().fresh_declarations
    }

    /// Has every member declare anew, if an amendment is pending.
    pub(super) fn call_for_declarations(&mut self, now: Timestamp) {
        self.amendment.iter_mut().for_each(|pending| pending.ready.clear());
        self.called_at = self.has_call().then_some(now);
    }

    /// It follows every change of the state that could complete an amendment.
    pub(super) fn renew_old_declarations(&mut self, now: Timestamp) {
        if self.called_at.is_some_and(|it| self.is_old(it, now)) && self.is_amendment_ready() {
            self.call_for_declarations(now);
        }
    }

    fn is_old(&self, time: Timestamp, now: Timestamp) -> bool {
        time + FRESH_TIME + FRESH_INTERVALS * self.configuration.parameters.batch_interval() < now
    }

    /// When a change was declared, if that can lapse. A validator that is stolen or lost is better
    /// replaced by one that has failed.
    fn lapsing_since(&self, change: &PendingKeyChange) -> Option<Timestamp> {
        let rules = self.configuration.rules();
        let present = self.configuration.member(change.member.governance_key);
        // A signer that is restored meanwhile may lose a key that is in place.
        let is_new_key = present.is_some_and(|it| it.public_key != change.member.public_key);
        let can_fail = !change.is_in_place || (is_new_key && rules.fresh_keys);
        change
            .ready_since
            .filter(|_| can_fail && !change.is_stolen_or_lost && rules.fresh_declarations)
    }

    /// Whether a change is ready in a block dated `now`.
    pub fn is_ready_at(&self, change: &PendingKeyChange, now: Timestamp) -> bool {
        change.is_ready() && !self.lapsing_since(change).is_some_and(|it| self.is_old(it, now))
    }

    /// Whether a change may be declared anew. That begins just before the interval of G11 ends, or a
    /// liar's change could take every handover first.
    pub(super) fn may_renew(&self, change: &PendingKeyChange, now: Timestamp) -> bool {
        let opens_at = self.key_changes_due_at() - self.gathering_time();
        let is_stale = |since| since < opens_at || self.is_old(since, now);
        opens_at <= now && self.lapsing_since(change).is_some_and(is_stale)
    }

    /// The change that a validator with all of these keys must not declare yet. Before version 8 that for
    /// a new voting key in place would never lapse, so it is made only when a later one would be renewed.
    pub fn change_to_hold_back(&self, link_keys: &[LinkKey], now: Timestamp) -> Option<Digest> {
        let own = self.key_changes.values().find(|it| link_keys.contains(&it.member.link_key))?;
        let present = self.configuration.member(own.member.governance_key)?;
        let could_be_lost = present.public_key != own.member.public_key
            && link_keys.contains(&present.link_key)
            && !own.is_stolen_or_lost;
        let is_early = now + self.gathering_time() < self.key_changes_due_at();
        (could_be_lost && is_early && !self.configuration.rules().fresh_keys).then_some(own.hash)
    }

    /// What the validator with the new keys has to declare once more, after a block dated `now`.
    pub fn renewal_due(
        &self,
        link_key: LinkKey,
        is_history_whole: bool,
        now: Timestamp,
    ) -> Option<Ready> {
        let own = self.key_changes.values().find(|it| it.member.link_key == link_key)?;
        let is_possible = || {
            self.possible_key_changes(|it| it == own || self.is_ready_at(it, now)).contains(&own)
        };
        (self.may_renew(own, now) && is_possible())
            .then_some(Ready { subject: own.hash, is_history_whole })
    }
}
