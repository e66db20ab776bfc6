//! Which of the members' own changes take effect, and when (G11, G13).
//!
//! New keys may be on a new machine, which lacks the last blocks at least. The old machine loses its
//! links at the handover. So such a *move* counts like a member that leaves.
//!
//! A quorum with the history allows for f faulty members in it. So a member that calls its own
//! validator stolen or lost takes away no copy that was counted on, and up to f need not wait.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::entry::Ready;
use super::state::Governance;
use crate::{Digest, LinkKey, Member, PublicKey, Timestamp};

/// How long a change that is ready waits for others that are pending, so that they share a handover.
const GATHERING_TIME: Duration = Duration::from_secs(5);
/// It waits for this many batch intervals more, since slow machines' declarations take longer.
const GATHERING_INTERVALS: u32 = 8;

/// A member's own change that has been accepted, and has not yet taken effect.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PendingKeyChange {
    /// Its name.
    pub hash: Digest,
    /// The member's new entry.
    pub member: Member,
    /// When a validator with the new keys declared itself ready, if one has.
    pub ready_since: Option<Timestamp>,
    /// Whether that validator had the whole history then.
    pub is_history_whole: bool,
    /// Whether the validator with the present keys has the new ones too, on the same data folder.
    pub is_in_place: bool,
    /// Whether the member says that the validator with the present keys is stolen or lost.
    pub is_stolen_or_lost: bool,
}

impl PendingKeyChange {
    /// Whether a validator with the new keys has declared itself ready.
    pub fn is_ready(&self) -> bool {
        self.ready_since.is_some()
    }
}

impl Governance {
    /// What a validator with all of these keys has yet to declare with its present one: that its
    /// new keys are on the same data folder (G9).
    pub fn in_place_declaration_due(&self, link_keys: &[LinkKey]) -> Option<(LinkKey, Ready)> {
        let mut changes = self.key_changes.values();
        let change =
            changes.find(|it| !it.is_in_place && link_keys.contains(&it.member.link_key))?;
        let present = self.configuration.member(change.member.governance_key)?.link_key;
        let ready = Ready { subject: change.hash, is_history_whole: false };
        link_keys.contains(&present).then_some((present, ready))
    }

    /// The members that have yet to declare that they hold the whole history (G13).
    pub fn refilling(&self) -> impl Iterator<Item = &Member> {
        self.configuration.validators.iter().filter(|it| self.refilling.contains_key(&it.link_key))
    }

    /// Whether a change that is ready must wait until more members have the whole history (G13).
    pub fn is_held_back(&self, change: &PendingKeyChange) -> bool {
        change.is_ready()
            && self
                .possible_key_changes(PendingKeyChange::is_ready)
                .iter()
                .all(|it| it.hash != change.hash)
    }

    /// Whether key changes alone end the epoch, with a block dated `now` (G11).
    pub(super) fn are_key_changes_due(&self, now: Timestamp) -> bool {
        if self.key_changes.is_empty() || now < self.key_changes_due_at() {
            return false;
        }
        let is_ready = |change: &PendingKeyChange| self.is_ready_at(change, now);
        let oldest = self.possible_key_changes(is_ready).first().and_then(|it| it.ready_since);
        let are_all_ready = self.key_changes.values().all(is_ready);
        oldest.is_some_and(|since| {
            are_all_ready || self.configuration.is_early() || since + self.gathering_time() <= now
        })
    }

    pub(super) fn gathering_time(&self) -> Duration {
        GATHERING_TIME + GATHERING_INTERVALS * self.configuration.parameters.batch_interval()
    }

    /// The changes that are ready, oldest first, without the moves that would leave less than a
    /// quorum that stays with the whole history, or less than a quorum with its pieces, other
    /// than those of f faulty members (G13, X5).
    pub(super) fn possible_key_changes(
        &self,
        is_ready: impl Fn(&PendingKeyChange) -> bool,
    ) -> Vec<&PendingKeyChange> {
        let mut ready: Vec<_> = self.key_changes.values().filter(|it| is_ready(it)).collect();
        ready.sort_by_key(|it| it.ready_since);
        let size = self.configuration.validators.len();
        // Of two members, both sign every handover, so either has the last blocks.
        let needed = if size == 2 { 1 } else { self.configuration.quorum() };
        let mut staying = size - self.refilling.len();
        let mut faulty = self.refilling.values().filter(|&&is_faulty| is_faulty).count();
        let mut keepers = None;
        ready.retain(|change| {
            if change.is_in_place {
                return true;
            }
            let refill = self.refill_of(change.member.governance_key);
            let left = staying.saturating_sub(usize::from(refill.is_none()));
            let with_it = faulty + usize::from(change.is_stolen_or_lost && refill != Some(true));
            // In a committee that has just grown, f may be more than all who have the history.
            let is_rescue = change.is_stolen_or_lost && with_it <= self.configuration.max_faulty();
            let keepers = keepers.get_or_insert_with(|| size - self.lacking_pieces().count());
            let present = self.configuration.member(change.member.governance_key);
            let brings_pieces = self.has_pieces(&change.member);
            let keeping = *keepers + usize::from(brings_pieces)
                - usize::from(present.is_some_and(|it| self.has_pieces(it)));
            let spares_pieces = brings_pieces || keeping >= self.configuration.quorum();
            let is_possible = (left >= needed && spares_pieces) || (is_rescue && left > 0);
            if is_possible {
                (staying, faulty, *keepers) = (left, with_it, keeping);
            }
            is_possible
        });
        ready
    }

    /// Replays an early epoch as b1e7e849 did. In a history that it could upgrade, that changes
    /// only checkpoints.
    pub fn void_early_movers_declarations(&mut self) {
        self.voids_early_declarations = self.configuration.is_early();
    }

    /// If the member is refilling, whether it has replaced a validator that was stolen or lost.
    fn refill_of(&self, member: PublicKey) -> Option<bool> {
        self.refilling.get(&self.configuration.member(member)?.link_key).copied()
    }

    /// Puts a member's pending change in force, unless an amendment has just dropped it.
    pub(super) fn make_key_change(&mut self, owner: PublicKey, now: Timestamp) {
        let Some(change) = self.key_changes.remove(&owner) else { return };
        let is_early = self.configuration.is_early() && !self.voids_early_declarations;
        let mut members = self.configuration.validators.iter_mut();
        let member = members.find(|it| it.governance_key == owner).expect("only members have one");
        // A thief can say that the new keys are in place, but cannot say that they have the history.
        let is_same_history = member.link_key == change.member.link_key
            || (change.is_in_place && change.is_history_whole);
        let refill = self.refilling.remove(&member.link_key);
        if refill.is_some() || !is_same_history {
            let is_faulty = change.is_stolen_or_lost || refill == Some(true);
            self.refilling.insert(change.member.link_key, is_faulty);
        }
        // An early build kept a mover's declaration.
        if let Some(pending) = self.amendment.as_mut().filter(|_| !is_same_history && !is_early) {
            // The amendment may know the member by another governance key.
            let next = pending.next.validators.iter().find(|it| it.link_key == member.link_key);
            pending.ready.retain(|&key, _| next.is_none_or(|it| it.governance_key != key));
        }
        (*member, self.keys_changed_at) = (change.member, Some(now));
    }
}
