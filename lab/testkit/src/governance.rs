//! Governance entries, signed by whichever members the network has at the time.
//!
//! Members are known by number, which for a founder is its index in genesis. Each has validator
//! keys of generation 0 at first, and takes the next generation when it changes them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Amendment, Applicant, Approval, Approved, Change, CurrencyRules, Document, Ed25519Signature,
    GoWithout, Governance, GovernanceEntry, KeptPieces, KeyChange, LinkKey, Member, PublicKey,
    Ready, Signer, Timestamp, Transfer, ValidatorIndex,
};

use crate::{START, TestNetwork, stand_in};

/// So many members, and so many generations of each one's keys, can be told from their keys.
const MEMBERS: u16 = 2_048;
const GENERATIONS: u16 = 64;

impl TestNetwork {
    /// The governance key of the member with this number.
    pub fn governance_key(&self, member: u16) -> PublicKey {
        self.wallet(Self::GOVERNANCE_KEYS + u64::from(member))
    }

    /// The entry of a member with keys of this generation, and their proofs. Its addresses are
    /// made up. They can be replaced, since the proofs do not cover them.
    pub fn applicant(&self, member: u16, generation: u16) -> Applicant {
        self.keys.applicant(self.committee.network(), member, generation)
    }

    /// What signs for those keys, once their member has this index in a committee.
    pub fn signer_for(
        &self,
        member: u16,
        generation: u16,
        index: ValidatorIndex,
    ) -> Arc<dyn Signer> {
        self.keys.signer(member, generation, index)
    }

    /// The number of a member, and the generation of the keys in this entry.
    pub fn identify(&self, member: &Member) -> (u16, u16) {
        let number = member.name.strip_prefix("bank-").and_then(|it| it.parse().ok());
        let number = number.expect("test members are named by number");
        let has_key = |&generation: &u16| self.keys.link_key(number, generation) == member.link_key;
        let votes = |&it: &u16| self.keys.member(number, it).public_key == member.public_key;
        let generation = (0..GENERATIONS).find(has_key).or_else(|| (0..GENERATIONS).find(votes));
        (number, generation.expect("the testkit made one of its keys"))
    }

    /// `document`, signed by the wallet keys with these numbers.
    pub fn approved_by<D: Document>(
        &self,
        document: D,
        keys: impl IntoIterator<Item = u64>,
    ) -> Approved<D> {
        let message = document.message(self.committee.network());
        let mut approved = Approved::new(document);
        for key in keys {
            let signature = Ed25519Signature(self.keys.sign(key, &message));
            approved.add(Approval { key: self.wallet(key), signature });
        }
        approved
    }

    /// `document`, signed by just enough of the first members. A governance key that replaces
    /// another must be the [`Self::governance_key`] of some number.
    pub fn approved<D: Document>(&self, governance: &Governance, document: D) -> Approved<D> {
        let configuration = governance.configuration();
        let is_member = |&it: &u16| configuration.member(self.governance_key(it)).is_some();
        let members = (0..MEMBERS).filter(is_member).take(configuration.quorum());
        self.approved_by(document, members.map(|it| Self::GOVERNANCE_KEYS + u64::from(it)))
    }

    /// The next amendment, signed by a quorum. It expires a year after [`START`].
    pub fn amend(&self, governance: &Governance, changes: Vec<Change>) -> GovernanceEntry {
        let amendment: Amendment =
            governance.draft(changes, START + Duration::from_secs(365 * 24 * 3_600));
        GovernanceEntry::Amend(self.approved(governance, amendment))
    }

    /// The change that admits the member with this number.
    pub fn admit(&self, member: u16) -> Change {
        Change::Admit(self.applicant(member, 0).into())
    }

    /// The change that adds a currency, with the consent of the wallet with this number.
    pub fn add_currency(&self, rules: CurrencyRules, issuer: u64) -> Change {
        let consent = Some(self.approved_by(rules, [issuer]).approvals[0].signature);
        Change::AddCurrency { rules, consent }
    }

    /// A quorum's order that the pending amendment go without the members with these numbers.
    pub fn go_without(&self, governance: &Governance, members: &[u16]) -> GovernanceEntry {
        let amendment = governance.pending_amendment().expect("an amendment is pending").hash;
        let members = members.iter().map(|&it| self.governance_key(it)).collect();
        GovernanceEntry::GoWithout(self.approved(governance, GoWithout { amendment, members }))
    }

    /// A member's change to the entry `applicant`, signed with its first governance key.
    pub fn change_keys(&self, governance: &Governance, applicant: Applicant) -> GovernanceEntry {
        self.replace_validator(governance, applicant, false)
    }

    /// The same, by a member that may call its present validator stolen or lost.
    pub fn replace_validator(
        &self,
        governance: &Governance,
        applicant: Applicant,
        is_stolen_or_lost: bool,
    ) -> GovernanceEntry {
        let key = Self::GOVERNANCE_KEYS + u64::from(self.identify(&applicant.member).0);
        let sequence = governance.next_sequence(applicant.member.governance_key);
        let change = KeyChange { sequence, applicant, is_stolen_or_lost };
        GovernanceEntry::ChangeKeys(self.approved_by(change, [key]))
    }

    /// The transfer that carries an entry, signed by a key without a wallet.
    pub fn submission(&self, entry: GovernanceEntry, deadline: Timestamp) -> Transfer {
        self.carry(Self::GOVERNANCE_KEYS - 1, entry, deadline)
    }

    /// A declaration, signed by the link key of this entry.
    pub fn declaration(&self, member: &Member, ready: Ready, deadline: Timestamp) -> Transfer {
        let (number, generation) = self.identify(member);
        self.carry(link_key_number(number, generation), GovernanceEntry::Ready(ready), deadline)
    }

    /// The same for a declaration of pieces.
    pub fn keeps(&self, member: &Member, kept: KeptPieces, deadline: Timestamp) -> Transfer {
        let (number, generation) = self.identify(member);
        self.carry(link_key_number(number, generation), GovernanceEntry::Keeps(kept), deadline)
    }

    /// Every declaration that is due from the members and from those who are invited, as if all
    /// had the whole history and supported every version, and new keys were beside the old ones.
    pub fn declarations(&self, governance: &Governance, deadline: Timestamp) -> Vec<Transfer> {
        let mut validators = BTreeMap::<_, Vec<_>>::new();
        for member in governance.configuration().validators.iter().chain(governance.invited()) {
            validators.entry(self.identify(member).0).or_default().push(member);
        }
        let own = validators.values();
        own.flat_map(|own| self.declarations_of(own, governance, true, deadline)).collect()
    }

    /// The declarations that are due from one validator, which has the keys of all these entries.
    pub fn declarations_of(
        &self,
        own: &[&Member],
        governance: &Governance,
        is_history_whole: bool,
        deadline: Timestamp,
    ) -> Vec<Transfer> {
        let link_keys: Vec<_> = own.iter().map(|it| it.link_key).collect();
        let in_place = governance.in_place_declaration_due(&link_keys);
        let declare = |member: &&Member| {
            let first = in_place.filter(|(key, _)| *key == member.link_key).map(|(_, it)| it);
            let due = governance.declarations_due(member.link_key, is_history_whole, u32::MAX);
            let sign = |ready| self.declaration(member, ready, deadline);
            first.into_iter().chain(due).map(sign).collect::<Vec<_>>()
        };
        own.iter().flat_map(declare).collect()
    }

    fn carry(&self, key: u64, entry: GovernanceEntry, deadline: Timestamp) -> Transfer {
        let order = entry.order(self.committee.network(), self.wallet(key), deadline);
        self.cosign(&[(key, key)], &order)
    }
}

/// A link key is an Ed25519 key like a wallet's. This is its number as one.
fn link_key_number(member: u16, generation: u16) -> u64 {
    TestNetwork::LINK_KEYS + (u64::from(generation) << 16) + u64::from(member)
}

impl crate::network::Keys {
    pub(crate) fn link_key(self, member: u16, generation: u16) -> LinkKey {
        self.wallet(link_key_number(member, generation)).into()
    }

    fn applicant(
        self,
        network: tidewater_protocol::NetworkId,
        number: u16,
        generation: u16,
    ) -> Applicant {
        let mut member = self.member(number, generation);
        let message = Applicant::possession_message(network, &member);
        member.proof_of_possession = match self {
            Self::Real => Self::validator_key(number, generation).prove_possession(&message),
            Self::StandIn => stand_in::prove_possession(member.public_key, &message),
        };
        let link_proof = Ed25519Signature(self.sign(link_key_number(number, generation), &message));
        Applicant { member, link_proof }
    }
}
