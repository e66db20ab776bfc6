//! What is in force, what is pending, and when an epoch ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::amendment::{Amendment, Change};
use super::entry::{GovernanceEntry, Ready};
use super::error::GovernanceError;
use super::proof::Document;
use crate::{
    BlockResults, Committee, Configuration, Digest, Epoch, Handover, LinkKey, Member, NetworkId,
    PublicKey, Timestamp,
};

/// The network's constitution as the log leaves it. Only the ledger changes it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Governance {
    pub(super) network: NetworkId,
    epoch: Epoch,
    pub(super) configuration: Configuration,
    /// The last block of the epoch before.
    root: Option<BlockResults>,
    pub(super) amendment_count: u64,
    pub(super) previous: Digest,
    pub(super) amendment: Option<PendingAmendment>,
    /// By governance key.
    pub(super) key_changes: BTreeMap<PublicKey, PendingKeyChange>,
    pub(super) key_change_counts: BTreeMap<PublicKey, u64>,
    keys_changed_at: Option<Timestamp>,
    /// The [`fingerprints`] of all keys that any epoch has had.
    #[serde(skip)]
    pub(super) used_keys: BTreeSet<Digest>,
}

/// An amendment that has been accepted, and has not yet taken effect.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PendingAmendment {
    /// Its name.
    pub hash: Digest,
    /// What it changes.
    pub amendment: Amendment,
    /// The configuration that it leads to, without any pending key change.
    pub next: Configuration,
    /// The governance keys that signed it.
    pub signers: Vec<PublicKey>,
    /// The next committee's members that are ready, and whether each has the whole history.
    pub ready: BTreeMap<PublicKey, bool>,
    /// Those for whom it need not wait.
    pub excused: BTreeSet<PublicKey>,
}

/// A member's own change that has been accepted, and has not yet taken effect.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PendingKeyChange {
    /// Its name.
    pub hash: Digest,
    /// The member's new entry.
    pub member: Member,
    /// Whether a validator with the new keys has declared itself ready.
    pub is_ready: bool,
}

/// One for each of a member's keys. Both Ed25519 keys are treated alike.
pub(super) fn fingerprints(member: &Member) -> [Digest; 3] {
    [&member.public_key.0[..], &member.link_key.0, &member.governance_key.0].map(Digest::sha256)
}

impl Governance {
    /// As genesis leaves it. `committee` is that of epoch 0.
    pub fn new(committee: &Committee) -> Self {
        let configuration = committee.configuration().clone();
        Self {
            network: committee.network(),
            epoch: committee.epoch(),
            used_keys: configuration.validators.iter().flat_map(fingerprints).collect(),
            configuration,
            root: None,
            amendment_count: 0,
            previous: committee.genesis_hash(),
            amendment: None,
            key_changes: BTreeMap::new(),
            key_change_counts: BTreeMap::new(),
            keys_changed_at: None,
        }
    }

    /// The network that it governs.
    pub fn network(&self) -> NetworkId {
        self.network
    }

    /// The epoch of the next block.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The configuration of that epoch.
    pub fn configuration(&self) -> &Configuration {
        &self.configuration
    }

    /// The last block of the epoch before, unless this is the first.
    pub fn root(&self) -> Option<&BlockResults> {
        self.root.as_ref()
    }

    /// The handover that began the epoch, unless this is the first.
    pub fn handover(&self) -> Option<Handover> {
        let configuration = self.configuration.clone();
        self.root.map(|last| Handover { epoch: self.epoch, last, configuration })
    }

    /// The amendment that is pending.
    pub fn pending_amendment(&self) -> Option<&PendingAmendment> {
        self.amendment.as_ref()
    }

    /// The members' own changes that are pending.
    pub fn pending_key_changes(&self) -> impl Iterator<Item = &PendingKeyChange> {
        self.key_changes.values()
    }

    /// An amendment that would be the next. It replaces one that is pending.
    pub fn draft(&self, changes: Vec<Change>, expiry: Timestamp) -> Amendment {
        Amendment { number: self.amendment_count + 1, previous: self.previous, expiry, changes }
    }

    /// The sequence number for this member's next change of its own keys.
    pub fn next_sequence(&self, member: PublicKey) -> u64 {
        self.key_change_counts.get(&member).copied().unwrap_or(0)
    }

    /// The earliest time at which key changes alone can end an epoch (G11).
    pub fn key_changes_due_at(&self) -> Timestamp {
        let interval_ms = self.configuration.parameters.key_change_interval_ms;
        let interval = Duration::from_millis(interval_ms.into());
        self.keys_changed_at.map_or(Timestamp(0), |time| time + interval)
    }

    /// The configuration with the pending amendment, if there is one, but no key changes.
    pub fn next_configuration(&self) -> Configuration {
        self.amendment.as_ref().map_or(&self.configuration, |it| &it.next).clone()
    }

    /// Newcomers, and members with new keys or addresses. They may connect and follow, but not vote.
    pub fn invited(&self) -> impl Iterator<Item = &Member> {
        let applicants = self.amendment.iter().flat_map(|it| it.amendment.applicants());
        applicants.map(|it| &it.member).chain(self.key_changes.values().map(|it| &it.member))
    }

    /// What a validator that has caught up has yet to declare. `newest_version` is the newest
    /// version of the protocol that it supports.
    pub fn declarations_due(
        &self,
        link_key: LinkKey,
        is_history_whole: bool,
        newest_version: u32,
    ) -> Vec<Ready> {
        let own = self.key_changes.values().filter(|it| it.member.link_key == link_key);
        let supported = self.amendment.iter().filter(|it| it.next.version <= newest_version);
        let subjects = own.map(|it| it.hash).chain(supported.map(|it| it.hash));
        let declarations = subjects.map(|subject| Ready { subject, is_history_whole });
        declarations.filter(|it| self.declarer(link_key.into(), it).is_ok()).collect()
    }

    /// The next committee's members that the pending amendment is waiting for (G10).
    pub fn awaited(&self) -> Vec<Member> {
        let Some(pending) = &self.amendment else { return Vec::new() };
        let is_awaited = |key| !pending.ready.contains_key(&key) && !pending.excused.contains(&key);
        pending.next.validators.iter().filter(|it| is_awaited(it.governance_key)).cloned().collect()
    }

    /// Why the pending amendment cannot take effect yet, in words (G10).
    pub fn obstacle(&self) -> Option<String> {
        let pending @ PendingAmendment { next, .. } = self.amendment.as_ref()?;
        let whole = pending.ready.iter().filter(|(_, is_whole)| **is_whole).map(|(key, _)| *key);
        let staying = whole.clone().filter(|&key| !pending.amendment.admits(key)).count();
        let (whole, absent) = (whole.count(), next.validators.len() - pending.ready.len());
        let (awaited, faulty) = (self.awaited().len(), next.max_faulty());
        let quorum = self.configuration.quorum();
        if awaited > 0 {
            Some(format!("{awaited} of the next committee's members are not ready"))
        } else if absent > faulty {
            Some(format!("{absent} members are not ready, and it can go without {faulty} at most"))
        } else if staying < quorum {
            Some(format!("{staying} members that stay have the whole history, and {quorum} must"))
        } else if whole <= faulty {
            Some(format!("{whole} members have the whole history, and {} must", faulty + 1))
        } else {
            None
        }
    }

    /// Whether the pending amendment has lapsed by `now` (G3).
    pub fn has_lapsed(&self, now: Timestamp) -> bool {
        self.amendment.as_ref().is_some_and(|it| it.amendment.expiry < now)
    }

    /// Forgets the pending amendment.
    pub fn drop_amendment(&mut self) {
        self.amendment = None;
    }

    /// Carries out an entry in a block dated `now`, or says why not and changes nothing.
    pub fn apply(
        &mut self,
        submitter: PublicKey,
        entry: &GovernanceEntry,
        now: Timestamp,
    ) -> Result<(), GovernanceError> {
        self.check(submitter, entry, now)?;
        match entry {
            GovernanceEntry::Amend(approved) => {
                let amendment = approved.document.clone();
                let next = amendment.applied_to(&self.configuration)?;
                self.amendment_count += 1;
                self.amendment = (!amendment.changes.is_empty()).then(|| PendingAmendment {
                    hash: amendment.hash(self.network),
                    amendment,
                    next,
                    signers: approved.approvals.iter().map(|it| it.key).collect(),
                    ready: BTreeMap::new(),
                    excused: BTreeSet::new(),
                });
            }
            GovernanceEntry::GoWithout(approved) => {
                let pending = self.amendment.as_mut().expect("it was checked");
                pending.excused.extend(&approved.document.members);
            }
            GovernanceEntry::ChangeKeys(approved) => {
                let hash = approved.document.hash(self.network);
                let member = approved.document.applicant.member.clone();
                let key = member.governance_key;
                *self.key_change_counts.entry(key).or_default() += 1;
                self.key_changes.insert(key, PendingKeyChange { hash, member, is_ready: false });
            }
            GovernanceEntry::Ready(ready) => {
                let member = self.declarer(submitter, ready)?;
                match self.amendment.as_mut().filter(|it| it.hash == ready.subject) {
                    Some(pending) => _ = pending.ready.insert(member, ready.is_history_whole),
                    None => {
                        self.key_changes.get_mut(&member).expect("it was checked").is_ready = true
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether a block dated `now` that leaves this state is the last of its epoch (G10, G11).
    pub fn is_handover_due(&self, now: Timestamp) -> bool {
        self.is_amendment_ready()
            || (self.key_changes.values().any(|it| it.is_ready) && now >= self.key_changes_due_at())
    }

    fn is_amendment_ready(&self) -> bool {
        // The first test spares nearly every block the rest.
        self.amendment.as_ref().is_some_and(|it| it.ready.len() >= self.configuration.quorum())
            && self.obstacle().is_none()
    }

    /// Begins the next epoch after the block `last` (G12). Returns the changes of the amendment that
    /// takes effect, if one does, since some of them are the ledger's to make.
    pub fn hand_over(&mut self, last: BlockResults) -> Vec<Change> {
        let mut changes = Vec::new();
        if self.is_amendment_ready() {
            let pending = self.amendment.take().expect("it is ready");
            (self.configuration, self.previous) = (pending.next, pending.hash);
            changes = pending.amendment.changes;
        }
        let is_member = |key: &PublicKey| self.configuration.member(*key).is_some();
        self.key_changes.retain(|key, _| is_member(key));
        self.key_change_counts.retain(|key, _| is_member(key));
        for member in &mut self.configuration.validators {
            let key = member.governance_key;
            if self.key_changes.get(&key).is_some_and(|it| it.is_ready) {
                *member = self.key_changes.remove(&key).expect("it is there").member;
                self.keys_changed_at = Some(last.timestamp);
            }
            self.used_keys.extend(fingerprints(member));
        }
        if let Some(pending) = &mut self.amendment {
            let next = pending.amendment.applied_to(&self.configuration);
            pending.next = next.expect("key changes leave all that an amendment refers to");
        }
        (self.epoch, self.root) = (self.epoch.next(), Some(last));
        changes
    }
}
