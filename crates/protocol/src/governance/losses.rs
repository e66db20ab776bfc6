//! Ending an epoch in which members have accepted a loss (G15).
//!
//! What they signed before the loss still verifies in that epoch, and contradicts what they sign now.
//! A handover makes all of it void (H3), and stops whoever holds the abandoned blocks (H10).
//!
//! A loss block ends the epoch whatever is pending, in a handover that counts the loss.
//!
//! A member whose acceptance the others did not need declares it instead, as all did in earlier
//! releases. That is kept as a change of its own entry that changes nothing. So a liar's can end an
//! epoch no more often than a change of its keys could.

use super::entry::Ready;
use super::key_changes::PendingKeyChange;
use super::state::Governance;
use crate::{Digest, LinkKey, Member, PublicKey, Timestamp};

impl Governance {
    /// Notes that the block which has just begun is a loss block (S14).
    pub fn begin_loss_block(&mut self) {
        self.is_in_loss_block = self.configuration.rules().losses_end_epochs;
    }

    /// Counts the loss, if the last block was a loss block. Members declared themselves ready for the
    /// pending amendment with disks that they may have lost, so that is dropped.
    pub(super) fn finish_loss_block(&mut self) -> bool {
        let is_loss = std::mem::take(&mut self.is_in_loss_block);
        if is_loss {
            self.drop_amendment();
            self.forget_declared_losses();
            self.configuration.count_loss();
        }
        is_loss
    }

    /// What a validator that has accepted a loss in this epoch has yet to declare.
    pub fn loss_declaration_due(&self, link_key: LinkKey) -> Option<Ready> {
        let ready = Ready { subject: self.loss_subject(link_key), is_history_whole: false };
        self.declarer_of_loss(link_key, &ready).map(|_| ready)
    }

    /// The member whose loss this declares, if it is news. Its own pending change is never replaced.
    pub(super) fn declarer_of_loss(&self, link_key: LinkKey, ready: &Ready) -> Option<&Member> {
        if !self.configuration.rules().losses_end_epochs
            || ready.subject != self.loss_subject(link_key)
        {
            return None;
        }
        let member = self.configuration.validators.iter().find(|it| it.link_key == link_key);
        member.filter(|it| !self.key_changes.contains_key(&it.governance_key))
    }

    pub(super) fn record_loss(&mut self, owner: PublicKey, now: Timestamp) {
        let member = self.configuration.member(owner).expect("it was checked").clone();
        let change = PendingKeyChange {
            hash: self.loss_subject(member.link_key),
            member,
            ready_since: Some(now),
            is_history_whole: false,
            is_in_place: true,
            is_stolen_or_lost: false,
        };
        self.key_changes.insert(owner, change);
    }

    /// Whether so many have declared a loss that one of them is honest.
    pub(super) fn is_loss_certain(&self) -> bool {
        let faulty = self.configuration.max_faulty();
        self.key_changes.len() > faulty && self.declared_losses().count() > faulty
    }

    /// A true loss must not use up the interval of G11: members may need new machines just then.
    pub(super) fn forget_certain_loss(&mut self) {
        if self.is_loss_certain() {
            self.forget_declared_losses();
        }
    }

    fn forget_declared_losses(&mut self) {
        for owner in Vec::from_iter(self.declared_losses()) {
            self.key_changes.remove(&owner);
        }
    }

    fn declared_losses(&self) -> impl Iterator<Item = PublicKey> {
        let is_loss = |it: &&PendingKeyChange| it.hash == self.loss_subject(it.member.link_key);
        self.key_changes.values().filter(is_loss).map(|it| it.member.governance_key)
    }

    fn loss_subject(&self, link_key: LinkKey) -> Digest {
        Digest::of("accepted loss", &(self.network, self.epoch(), link_key))
    }
}
