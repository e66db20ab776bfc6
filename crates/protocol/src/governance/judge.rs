//! Whether an entry is accepted. Its signatures were verified before it was ordered (G1).

use std::collections::BTreeSet;

use super::amendment::{Amendment, Change};
use super::entry::{GoWithout, GovernanceEntry, KeyChange, Ready};
use super::error::{GovernanceError, unworkable};
use super::proof::{Approval, Approved};
use super::state::{Governance, PendingAmendment, fingerprints};
use crate::{Digest, GenesisError, LinkKey, Member, PublicKey, Timestamp, Transfer};

/// A quorum's signatures may take half of an entry, which leaves the other half for its changes.
const MAX_APPROVALS: usize = Transfer::MAX_GOVERNANCE_BYTES / 2 / size_of::<Approval>();
/// Every handover repeats the currencies, and the ledger searches them one by one.
const MAX_CURRENCIES: usize = 256;
const LONGEST_TEXT_BYTES: usize = 200;

/// What a [`Ready`] says, which depends on its subject and on its key. Members are named by their
/// governance keys.
pub(super) enum Declaration {
    /// The member's validator is ready for the pending amendment.
    ForAmendment(PublicKey),
    /// A validator with the member's new keys is ready.
    WithNewKeys(PublicKey),
    /// The validator with the member's present keys has the new ones too.
    InPlace(PublicKey),
    /// The member with this key has the whole history now.
    Refilled(LinkKey),
    /// The member has accepted a loss in this epoch.
    Loss(PublicKey),
}

impl Governance {
    /// Says why an entry would be rejected in a block dated `now`.
    pub fn check(
        &self,
        submitter: PublicKey,
        entry: &GovernanceEntry,
        now: Timestamp,
    ) -> Result<(), GovernanceError> {
        match entry {
            GovernanceEntry::Amend(Approved { document, approvals, .. }) => {
                // A replay is told so, even if those who signed it have left since.
                self.check_place(document, now)?;
                self.check_quorum(approvals)?;
                self.check_changes(document)
            }
            GovernanceEntry::GoWithout(Approved { document, approvals, .. }) => {
                self.check_quorum(approvals)?;
                self.check_go_without(document)
            }
            GovernanceEntry::ChangeKeys(Approved { document, approvals, .. }) => {
                let member = document.applicant.member.governance_key;
                if approvals.iter().all(|it| it.key != member) {
                    return Err(GovernanceError::ShortOfSignatures { signed: 0, needed: 1 });
                }
                self.check_key_change(document)
            }
            GovernanceEntry::Ready(ready) => self.declaration(submitter, ready, now).map(drop),
            GovernanceEntry::Keeps(kept) => self.check_kept(submitter.into(), *kept).map(drop),
        }
    }

    /// G4. No key is listed twice, and those of others than members are ignored.
    fn check_quorum(&self, approvals: &[Approval]) -> Result<(), GovernanceError> {
        let signed = approvals.iter().filter_map(|it| self.configuration.member(it.key)).count();
        let needed = self.configuration.quorum();
        if signed < needed {
            return Err(GovernanceError::ShortOfSignatures { signed, needed });
        }
        Ok(())
    }

    /// G2, G3, G14.
    fn check_place(&self, amendment: &Amendment, now: Timestamp) -> Result<(), GovernanceError> {
        let expected = self.amendment_count + 1;
        if amendment.number != expected {
            Err(GovernanceError::WrongNumber { found: amendment.number, expected })
        } else if amendment.previous != self.previous {
            Err(GovernanceError::WrongPrevious {
                found: amendment.previous,
                expected: self.previous,
            })
        } else if amendment.expiry < now {
            Err(GovernanceError::Lapsed)
        } else if now < self.lasts_until {
            Err(unworkable(format!(
                "the former max_deadline_ahead_ms is still honoured; submit it in {} s",
                self.lasts_until.since(now).as_secs() + 1
            )))
        } else {
            Ok(())
        }
    }

    /// Says why the network could not take these changes, whoever signed them (G5, G6).
    pub fn check_changes(&self, amendment: &Amendment) -> Result<(), GovernanceError> {
        let next = amendment.applied_to(&self.configuration)?;
        if let Some((name, version)) = amendment.parameter_unknown_to(&self.configuration) {
            return Err(unworkable(format!(
                "{name} needs protocol version {version}; raise the version first"
            )));
        }
        // E35. No notice would help, since a quorum can take the issuer's keys and freeze at once.
        let mut held = self.configuration.currencies.iter().map(|it| it.currency);
        let is_turned_on =
            |it: &_| next.issuer_seizes(*it) && !self.configuration.issuer_seizes(*it);
        if self.configuration.rules().fixed_seizure
            && let Some(currency) = held.find(is_turned_on)
        {
            return Err(unworkable(format!(
                "issuer_seizes_{currency} can be set to 1 only in genesis, or in the amendment that \
                 adds the currency: those who hold {currency} now took it without that risk"
            )));
        }
        let mut taken: BTreeSet<_> =
            self.key_changes.values().flat_map(|it| fingerprints(&it.member)).collect();
        for (name, key) in amendment.changes.iter().flat_map(new_keys) {
            if self.used_keys.contains(&key) || !taken.insert(key) {
                return Err(GovernanceError::KeyReused(name));
            }
        }
        // A test network's genesis may be out of range, and can stay so until it sets parameters.
        let former = &self.configuration.parameters;
        let is_exempt =
            next.parameters == *former && self.configuration.check_workable_after(former).is_err();
        let verdict = if is_exempt {
            next.check()
        } else if next.is_early() {
            next.check_as_early_build(amendment)
        } else {
            next.check_workable_after(former)
        };
        verdict.map_err(|error| match error {
            GenesisError::Invalid(rule) => unworkable(rule),
            other => unworkable(other.to_string()),
        })?;
        for Member { name, .. } in amendment.applicants().map(|it| &it.member) {
            if next.validators.iter().filter(|it| it.name == *name).count() > 1 {
                return Err(unworkable(format!("two members would be called {name:?}")));
            }
        }
        amendment.applicants().try_for_each(|it| check_texts(&it.member))?;
        let staying = next.validators.len() - amendment.applicants().count();
        let quorum = self.configuration.quorum();
        if staying < quorum {
            Err(unworkable(format!("only {staying} members would stay, and {quorum} must")))
        } else if next.quorum() > MAX_APPROVALS.max(quorum) {
            Err(unworkable("the signatures of so many members would not fit in an amendment"))
        } else if next.currencies.len() > MAX_CURRENCIES.max(self.configuration.currencies.len()) {
            Err(unworkable(format!("there can be {MAX_CURRENCIES} currencies at most")))
        } else {
            Ok(())
        }
    }

    /// Says why the network could not go without these members, whoever signed for it (G10).
    pub fn check_go_without(&self, order: &GoWithout) -> Result<(), GovernanceError> {
        let pending = self.amendment.as_ref().filter(|it| it.hash == order.amendment);
        let pending @ PendingAmendment { next, .. } = pending.ok_or(GovernanceError::NotAwaited)?;
        let faulty = next.max_faulty();
        if let Some(stranger) = order.members.iter().find(|it| next.member(**it).is_none()) {
            Err(GovernanceError::NotAMember(*stranger))
        } else if order.members.len() > faulty {
            Err(unworkable(format!("the next committee can go without {faulty} members at most")))
        } else if order.members.iter().all(|it| pending.excused.contains(it)) {
            Err(GovernanceError::NotAwaited)
        } else {
            Ok(())
        }
    }

    /// Says why the network could not take this change, whoever signed it (G6, G8).
    pub fn check_key_change(&self, change: &KeyChange) -> Result<(), GovernanceError> {
        let new = &change.applicant.member;
        let owner = new.governance_key;
        let old = self.configuration.member(owner).ok_or(GovernanceError::NotAMember(owner))?;
        let expected = self.next_sequence(owner);
        if change.sequence != expected {
            return Err(GovernanceError::WrongNumber { found: change.sequence, expected });
        }
        if new.name != old.name {
            return Err(unworkable("a member cannot change its name"));
        }
        check_texts(new)?;
        if (new.public_key, new.link_key) == (old.public_key, old.link_key) {
            return Ok(());
        }
        let others = self.key_changes.values().filter(|it| it.member.governance_key != owner);
        let changes = self.amendment.iter().flat_map(|it| &it.amendment.changes);
        let mut taken = (others.flat_map(|it| fingerprints(&it.member)))
            .chain(changes.flat_map(new_keys).map(|(_, key)| key));
        let keys = &fingerprints(new)[..2];
        if keys.iter().any(|it| self.used_keys.contains(it)) || taken.any(|it| keys.contains(&it)) {
            return Err(GovernanceError::KeyReused(new.name.clone()));
        }
        Ok(())
    }

    /// What `link_key` declares, if it is news (G9).
    pub(super) fn declaration(
        &self,
        link_key: PublicKey,
        ready: &Ready,
        now: Timestamp,
    ) -> Result<Declaration, GovernanceError> {
        if let Some(member) = self.declarer_of_loss(link_key.into(), ready) {
            return Ok(Declaration::Loss(member.governance_key));
        }
        let has_key = |member: &&Member| member.link_key == link_key.into();
        let stranger = GovernanceError::NotAMember(link_key);
        let (declaration, is_news) = if let Some(pending) =
            self.amendment.as_ref().filter(|it| it.hash == ready.subject)
        {
            // An early build let a member's pending keys speak for it too.
            let changes = self.key_changes.values().filter(|_| self.configuration.is_early());
            let declarers = pending.next.validators.iter().chain(changes.map(|it| &it.member));
            let seat = |it: &Member| pending.next.member(it.governance_key);
            let member = declarers.filter(has_key).find_map(seat).ok_or(stranger)?;
            // Nothing can be taken back, so neither a replay nor a thief can make a member unready.
            let is_news = pending.ready.get(&member.governance_key) < Some(&ready.is_history_whole);
            (Declaration::ForAmendment(member.governance_key), is_news)
        } else if let Some(change) = self.key_changes.values().find(|it| it.hash == ready.subject) {
            let owner = change.member.governance_key;
            if has_key(&&change.member) {
                (Declaration::WithNewKeys(owner), !change.is_ready() || self.may_renew(change, now))
            } else {
                self.configuration.member(owner).filter(has_key).ok_or(stranger)?;
                (Declaration::InPlace(owner), !change.is_in_place)
            }
        } else {
            let is_about_refill = self.root().is_some_and(|last| last.block.0 == ready.subject.0);
            let is_news = ready.is_history_whole && self.refilling.contains_key(&link_key.into());
            (Declaration::Refilled(link_key.into()), is_about_refill && is_news)
        };
        is_news.then_some(declaration).ok_or(GovernanceError::NotAwaited)
    }
}

/// The fingerprints of the keys that a change brings in, each with a name for its owner.
fn new_keys(change: &Change) -> Vec<(String, Digest)> {
    match change {
        Change::Admit(it) => {
            fingerprints(&it.member).map(|key| (it.member.name.clone(), key)).into()
        }
        Change::ReplaceGovernanceKey { member, new_key } => {
            vec![(member.to_string(), Digest::sha256(&new_key.0))]
        }
        _ => Vec::new(),
    }
}

/// People read these before they sign, and every handover repeats them.
fn check_texts(member: &Member) -> Result<(), GovernanceError> {
    let is_plain = |text: &&String| {
        (1..=LONGEST_TEXT_BYTES).contains(&text.len()) && !text.contains(char::is_control)
    };
    let port = member.peer_address.rsplit_once(':').and_then(|(_, it)| it.parse::<u16>().ok());
    if ![&member.name, &member.region, &member.peer_address, &member.client_url]
        .iter()
        .all(is_plain)
    {
        Err(unworkable(format!(
            "a name, region or address has from 1 to {LONGEST_TEXT_BYTES} bytes of printable text"
        )))
    } else if port.is_none() {
        Err(unworkable("a peer address is a host and a port, such as bank.example:7000"))
    } else if !["http://", "https://"].iter().any(|it| member.client_url.starts_with(it)) {
        Err(unworkable("a client URL begins with http:// or https://"))
    } else {
        Ok(())
    }
}
