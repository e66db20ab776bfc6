//! What a validator takes while the network's version is too old for payments (G18).
//!
//! Such a version has faults that only a new rule of execution could mend. They all need a payment,
//! a setting or a change of the committee, so a validator puts none of those in its own batches.
//! This is no rule of execution: it still vouches for the batches of an earlier release.

use super::amendment::{Amendment, Change};
use super::entry::GovernanceEntry;
use super::state::Governance;
use crate::Digest;

impl Governance {
    /// Whether a build that supports versions up to `newest` takes this entry, or with `None` any
    /// other transfer.
    pub fn admits(&self, entry: Option<&GovernanceEntry>, newest: u32) -> bool {
        if !self.configuration.only_upgrades_with(newest) {
            return true;
        }
        match entry {
            None | Some(GovernanceEntry::ChangeKeys(_)) => false,
            Some(GovernanceEntry::Amend(it)) => self.is_upgrade(&it.document, newest),
            Some(GovernanceEntry::GoWithout(it)) => !self.must_wait(it.document.amendment, newest),
            Some(GovernanceEntry::Ready(it)) => !self.must_wait(it.subject, newest),
            // The raise may wait for pieces (X5).
            Some(GovernanceEntry::Keeps(_)) => true,
        }
    }

    /// Whether this names a pending change that is no upgrade. An earlier release has taken it.
    fn must_wait(&self, hash: Digest, newest: u32) -> bool {
        self.key_changes.values().any(|it| it.hash == hash)
            || (self.amendment.iter())
                .any(|it| it.hash == hash && !self.is_upgrade(&it.amendment, newest))
    }

    /// Whether it leads to a version with payments, and changes nothing else but parameters.
    fn is_upgrade(&self, amendment: &Amendment, newest: u32) -> bool {
        let is_harmless = |it| matches!(it, &Change::RaiseVersion(_) | &Change::SetParameters(_));
        // One that cannot be applied is refused with its own reason.
        let next = amendment.applied_to(&self.configuration).ok();
        amendment.changes.iter().all(is_harmless)
            && next.is_none_or(|it| !it.only_upgrades_with(newest))
    }
}
