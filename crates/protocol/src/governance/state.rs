//! What is in force, what is pending, and when an epoch ends.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::amendment::{Amendment, Change};
use super::entry::{GovernanceEntry, Ready};
use super::error::GovernanceError;
use super::judge::Declaration;
use super::key_changes::PendingKeyChange;
use crate::{
    BlockResults, Coding, Committee, Configuration, Digest, Epoch, Handover, LinkKey, Member,
    NetworkId, PublicKey, Timestamp,
};

/// The network's constitution as the log leaves it. Only the ledger changes it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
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
    pub(super) keys_changed_at: Option<Timestamp>,
    /// The epoch lasts until then at least, if it has lowered the limit on deadlines (G14).
    pub(crate) lasts_until: Timestamp,
    /// The link keys of the members that have yet to declare their history whole, and whether each
    /// has replaced a validator that was stolen or lost (G13).
    pub(super) refilling: BTreeMap<LinkKey, bool>,
    /// The [`fingerprints`] of all keys that any epoch has had.
    #[serde(skip)]
    pub(super) used_keys: BTreeSet<Digest>,
    /// See [`Self::void_early_movers_declarations`]. It is no part of the state.
    #[borsh(skip)]
    #[serde(skip)]
    pub(super) voids_early_declarations: bool,
    /// Whether a loss block is being executed. It is never set between two blocks.
    #[borsh(skip)]
    #[serde(skip)]
    pub(super) is_in_loss_block: bool,
    /// It is there if the configuration codes history, and otherwise takes no bytes.
    #[borsh(serialize_with = "write_if_any")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) coding: Option<Coding>,
    /// When the pending amendment last called for declarations (G16). Without one, or before
    /// version 6, it takes no bytes.
    #[borsh(serialize_with = "write_if_any")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) called_at: Option<Timestamp>,
}

fn write_if_any(value: &Option<impl BorshSerialize>, writer: &mut impl Write) -> io::Result<()> {
    value.iter().try_for_each(|it| BorshSerialize::serialize(it, writer))
}

impl BorshDeserialize for Governance {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        fn read<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
            T::deserialize_reader(reader)
        }
        let rest = Self {
            network: read(reader)?,
            epoch: read(reader)?,
            configuration: read(reader)?,
            root: read(reader)?,
            amendment_count: read(reader)?,
            previous: read(reader)?,
            amendment: read(reader)?,
            key_changes: read(reader)?,
            key_change_counts: read(reader)?,
            keys_changed_at: read(reader)?,
            lasts_until: read(reader)?,
            refilling: read(reader)?,
            used_keys: read(reader)?,
            coding: None,
            called_at: None,
            voids_early_declarations: false,
            is_in_loss_block: false,
        };
        let coding = rest.configuration.codes_history().then(|| read(reader)).transpose()?;
        let called_at = rest.has_call().then(|| read(reader)).transpose()?;
        Ok(Self { coding, called_at, ..rest })
    }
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
            coding: Coding::after(None, &[], &configuration),
            configuration,
            root: None,
            amendment_count: 0,
            previous: committee.genesis_hash(),
            amendment: None,
            called_at: None,
            voids_early_declarations: false,
            is_in_loss_block: false,
            key_changes: BTreeMap::new(),
            key_change_counts: BTreeMap::new(),
            keys_changed_at: None,
            lasts_until: Timestamp(0),
            refilling: BTreeMap::new(),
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

    /// The time of that block, or zero.
    pub fn root_timestamp(&self) -> Timestamp {
        self.root.as_ref().map_or(Timestamp(0), |it| it.timestamp)
    }

    /// The handover that began the epoch, unless this is the first.
    pub fn handover(&self) -> Option<Handover> {
        let configuration = self.configuration.clone();
        self.root.map(|last| Handover {
            epoch: self.epoch,
            last,
            configuration,
            results_root: None,
        })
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

    /// The earliest time at which an amendment is accepted (G14).
    pub fn lasts_until(&self) -> Timestamp {
        self.lasts_until
    }

    /// The earliest time at which key changes alone can end an epoch (G11).
    pub fn key_changes_due_at(&self) -> Timestamp {
        let interval_ms = self.configuration.parameters.key_change_interval_ms;
        let interval = Duration::from_millis(interval_ms.into());
        self.keys_changed_at.map_or(Timestamp(0), |time| time + interval).max(self.lasts_until)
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

    /// Whether any validator may have to declare itself ready.
    pub fn awaits_declarations(&self) -> bool {
        self.amendment.is_some() || !self.key_changes.is_empty() || !self.refilling.is_empty()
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
        let supported = self.amendment.iter().filter(|it| it.next.is_supported_by(newest_version));
        let refill = self.root.iter().map(|last| last.block.0).map(Digest);
        let subjects = own.map(|it| it.hash).chain(supported.map(|it| it.hash)).chain(refill);
        let declarations = subjects.map(|subject| Ready { subject, is_history_whole });
        // At that time nothing has lapsed. The rest is left to `renewal_due`.
        declarations
            .filter(|it| self.declaration(link_key.into(), it, Timestamp(0)).is_ok())
            .collect()
    }

    /// The next committee's members that the pending amendment is waiting for (G10).
    pub fn awaited(&self) -> Vec<Member> {
        let Some(pending) = &self.amendment else { return Vec::new() };
        let is_awaited = |key| !pending.ready.contains_key(&key) && !pending.excused.contains(&key);
        pending.next.validators.iter().filter(|it| is_awaited(it.governance_key)).cloned().collect()
    }

    /// Why the pending amendment cannot take effect yet, in words (G10, X5).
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
            let keepers = next.validators.len() - self.lacking_next_pieces().count();
            let quorum = next.quorum();
            (keepers < quorum)
                .then(|| format!("{keepers} members have their next pieces, and {quorum} must"))
        }
    }

    /// Whether the pending amendment has lapsed by `now` (G3).
    pub fn has_lapsed(&self, now: Timestamp) -> bool {
        self.amendment.as_ref().is_some_and(|it| it.amendment.expiry < now)
    }

    /// Forgets the pending amendment.
    pub fn drop_amendment(&mut self) {
        (self.amendment, self.called_at) = (None, None);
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
                // X5 counts only on what is declared from now on: pieces may have been lost since.
                self.coding.iter_mut().for_each(|it| it.kept.clear());
                self.amendment = (!amendment.changes.is_empty()).then(|| PendingAmendment {
                    hash: approved.hash(self.network),
                    amendment,
                    next,
                    signers: approved.approvals.iter().map(|it| it.key).collect(),
                    ready: BTreeMap::new(),
                    excused: BTreeSet::new(),
                });
                self.call_for_declarations(now);
            }
            GovernanceEntry::GoWithout(approved) => {
                let pending = self.amendment.as_mut().expect("it was checked");
                pending.excused.extend(&approved.document.members);
            }
            GovernanceEntry::ChangeKeys(approved) => {
                let hash = approved.hash(self.network);
                let member = approved.document.applicant.member.clone();
                let key = member.governance_key;
                *self.key_change_counts.entry(key).or_default() += 1;
                let is_in_place = self.configuration.is_early()
                    || self
                        .configuration
                        .member(key)
                        .is_some_and(|it| it.link_key == member.link_key);
                let change = PendingKeyChange {
                    hash,
                    member,
                    ready_since: None,
                    is_history_whole: false,
                    is_in_place,
                    is_stolen_or_lost: approved.document.is_stolen_or_lost,
                };
                self.key_changes.insert(key, change);
            }
            GovernanceEntry::Ready(ready) => {
                self.record(self.declaration(submitter, ready, now)?, ready.is_history_whole, now);
            }
            &GovernanceEntry::Keeps(kept) => {
                self.record_kept(submitter.into(), self.check_kept(submitter.into(), kept)?, now);
                self.renew_old_declarations(now);
                return Ok(());
            }
        }
        self.forget_strangers_pieces();
        self.renew_old_declarations(now);
        Ok(())
    }

    fn record(&mut self, declaration: Declaration, is_history_whole: bool, now: Timestamp) {
        match declaration {
            Declaration::ForAmendment(member) => {
                let pending = self.amendment.as_mut().expect("it was checked");
                pending.ready.insert(member, is_history_whole);
            }
            Declaration::WithNewKeys(member) => {
                let change = self.key_changes.get_mut(&member).expect("it was checked");
                (change.ready_since, change.is_history_whole) = (Some(now), is_history_whole);
            }
            Declaration::InPlace(member) => {
                self.key_changes.get_mut(&member).expect("it was checked").is_in_place = true;
            }
            Declaration::Refilled(link_key) => _ = self.refilling.remove(&link_key),
            Declaration::Loss(member) => self.record_loss(member, now),
        }
    }

    /// Whether a block dated `now` that leaves this state is the last of its epoch (G10, G11, G15).
    pub fn is_handover_due(&self, now: Timestamp) -> bool {
        self.is_in_loss_block
            || self.is_amendment_ready()
            || self.are_key_changes_due(now)
            || (self.is_loss_certain() && now >= self.lasts_until)
    }

    pub(super) fn is_amendment_ready(&self) -> bool {
        // The first test spares nearly every block the rest.
        self.amendment.as_ref().is_some_and(|it| it.ready.len() >= self.configuration.quorum())
            && self.obstacle().is_none()
    }

    /// Begins the next epoch after the block `last` (G12). Returns the changes of the amendment that
    /// takes effect, if one does, since some of them are the ledger's to make.
    pub fn hand_over(&mut self, last: BlockResults) -> Vec<Change> {
        self.forget_certain_loss();
        let is_loss = self.finish_loss_block();
        let (is_amended, mut changes) = (self.is_amendment_ready(), Vec::new());
        // G10 has counted on the machines that declared themselves ready, so none of them may move.
        let possible =
            self.possible_key_changes(|it| self.is_ready_at(it, last.timestamp)).into_iter();
        let taken = possible.filter(|it| !is_loss && (it.is_in_place || !is_amended));
        let owners: Vec<_> = taken.map(|it| it.member.governance_key).collect();
        if is_amended {
            let pending = self.amendment.take().expect("it is ready");
            self.called_at = None;
            let stays_whole =
                |key| pending.ready.get(&key) == Some(&true) && !pending.amendment.admits(key);
            let others =
                pending.next.validators.iter().filter(|it| !stays_whole(it.governance_key));
            self.refilling = others.map(|it| (it.link_key, false)).collect();
            let [former, limit] =
                [&self.configuration, &pending.next].map(|it| it.parameters.max_deadline_ahead());
            if limit < former {
                self.lasts_until = last.timestamp + (2 * former - limit);
            }
            self.coding =
                Coding::after(self.coding.take(), &self.configuration.validators, &pending.next);
            (self.configuration, self.previous) = (pending.next, pending.hash);
            changes = pending.amendment.changes;
        }
        let is_member = |key: &PublicKey| self.configuration.member(*key).is_some();
        self.key_changes.retain(|key, _| is_member(key));
        self.key_change_counts.retain(|key, _| is_member(key));
        owners.into_iter().for_each(|owner| self.make_key_change(owner, last.timestamp));
        self.used_keys.extend(self.configuration.validators.iter().flat_map(fingerprints));
        if let Some(pending) = &mut self.amendment {
            let next = pending.amendment.applied_to(&self.configuration);
            pending.next = next.expect("key changes leave all that an amendment refers to");
        }
        self.forget_strangers_pieces();
        // Only a declaration takes a step. If a move completed its quorum, none might be left to make.
        self.coding.iter_mut().for_each(Coding::forget_step);
        self.renew_old_declarations(last.timestamp);
        (self.epoch, self.root) = (self.epoch.next(), Some(last));
        changes
    }
}
