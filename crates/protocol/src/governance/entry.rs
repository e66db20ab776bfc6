//! The five kinds of governance entry, and all that can be checked of them without state (G1).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::amendment::{Amendment, Change};
use super::proof::{Applicant, Approval, Approved, Document, KeyProof};
use crate::{
    Action, AddedParameter, Digest, KeptPieces, NetworkId, Order, PublicKey, Reference, Signatory,
    Timestamp, TransferError, codec,
};

/// Checking a BLS proof of possession takes about as long as checking this many transfers.
const POSSESSION_WEIGHT: usize = 128;
/// Every signature hashes the whole document again. So many bytes hashed count as one transfer.
const HASHED_BYTES_PER_WEIGHT: usize = 4_096;

/// An entry in the log that is about the network itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "an action holds it in a box")]
pub enum GovernanceEntry {
    /// Signed by a quorum of the members.
    Amend(Approved<Amendment>),
    /// Signed by a quorum of the members.
    GoWithout(Approved<GoWithout>),
    /// Signed by the member whose keys change.
    ChangeKeys(Approved<KeyChange>),
    /// Signed, as a transfer, by a validator's link key.
    Ready(Ready),
    /// Likewise. From version 5.
    Keeps(KeptPieces),
}

/// "The pending amendment need not wait for these members."
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GoWithout {
    /// The amendment's hash.
    pub amendment: Digest,
    /// Their governance keys in the next committee.
    pub members: Vec<PublicKey>,
}

impl Document for GoWithout {
    const KIND: u8 = 2;
}

/// A member's own change of its validator keys, its addresses or its region.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyChange {
    /// How many such changes by this governance key the network has accepted before.
    pub sequence: u64,
    /// The member's whole new entry. Its name and governance key stay as they are.
    pub applicant: Applicant,
    /// Whether its present validator is in a thief's hands, or gone. The member then counts among
    /// the f faulty ones until it has refilled, and its move waits for no other's refill (G13).
    pub is_stolen_or_lost: bool,
}

impl Document for KeyChange {
    const KIND: u8 = 3;
}

/// "I am running, have caught up, and support what is pending."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ready {
    /// The hash of the pending amendment, or of the validator's own key change. To say only that
    /// its history has become whole, the hash of the last block of the epoch before (G13).
    /// To say that it has accepted a loss, a hash of the epoch and its link key (G15).
    pub subject: Digest,
    /// Whether the validator holds every block since genesis.
    pub is_history_whole: bool,
}

impl GovernanceEntry {
    /// The order that carries it into the log. `submitter` signs that order. For a declaration it
    /// is the validator's link key. For the others any key will do, and it needs no wallet.
    pub fn order(self, network: NetworkId, submitter: PublicKey, deadline: Timestamp) -> Order {
        Order {
            claims: Vec::new(),
            text: Vec::new(),
            network,
            reference: Reference([0; 16]),
            deadline,
            signers: vec![Signatory::first_key_of(submitter)],
            action: Action::Govern { entry: Box::new(self) },
            memo: Vec::new(),
        }
    }

    /// The signatures of governance keys.
    pub fn approvals(&self) -> &[Approval] {
        match self {
            Self::Amend(it) => &it.approvals,
            Self::GoWithout(it) => &it.approvals,
            Self::ChangeKeys(it) => &it.approvals,
            Self::Ready(_) | Self::Keeps(_) => &[],
        }
    }

    /// Adds a governance key's signature, unchecked. A declaration has none.
    pub fn add_approval(&mut self, approval: Approval) {
        match self {
            Self::Amend(it) => it.add(approval),
            Self::GoWithout(it) => it.add(approval),
            Self::ChangeKeys(it) => it.add(approval),
            Self::Ready(_) | Self::Keeps(_) => {}
        }
    }

    /// What governance keys sign. For a declaration that is nothing.
    pub fn message(&self, network: NetworkId) -> Vec<u8> {
        match self {
            Self::Amend(it) => it.document.message(network),
            Self::GoWithout(it) => it.document.message(network),
            Self::ChangeKeys(it) => it.document.message(network),
            Self::Ready(_) | Self::Keeps(_) => Vec::new(),
        }
    }

    /// Every signature inside it.
    pub fn proofs(&self, network: NetworkId) -> Vec<KeyProof> {
        let mut proofs = match self {
            Self::Amend(it) => it.proofs(network),
            Self::GoWithout(it) => it.proofs(network),
            Self::ChangeKeys(it) => it.proofs(network),
            Self::Ready(_) | Self::Keeps(_) => Vec::new(),
        };
        for change in self.changes() {
            if let Change::AddCurrency { rules, consent: Some(signature) } = change {
                let message = rules.message(network).into();
                proofs.push(KeyProof::Ed25519(rules.issuer, message, *signature));
            }
        }
        proofs.extend(self.applicants().flat_map(|it| it.proofs(network)));
        proofs
    }

    /// How many plain transfers it counts as, which follows the work of checking it.
    pub(crate) fn weight(&self) -> usize {
        let signatures = 1 + self.approvals().len();
        let document_bytes = codec::encoded_size(self) - size_of_val(self.approvals());
        signatures
            + signatures * document_bytes / HASHED_BYTES_PER_WEIGHT
            + self.changes().len()
            + self.applicants().count() * POSSESSION_WEIGHT
    }

    /// Nothing here depends on the committee, so an entry in flight stays sound across a handover.
    pub(crate) fn check(&self, signers: &[Signatory]) -> Result<(), TransferError> {
        let approvals = self.approvals();
        let link_keys = self.applicants().map(|it| PublicKey::from(it.member.link_key));
        if signers.len() > 1 || !approvals.is_sorted_by(|one, next| one.key < next.key) {
            Err(TransferError::SurplusSignature)
        } else if signers.iter().any(|it| it.wallet != it.key) {
            Err(TransferError::Malformed("a governance entry is signed for no wallet"))
        } else if approvals.iter().map(|it| it.key).chain(link_keys).any(|it| it.is_weak()) {
            Err(TransferError::WeakKey)
        } else {
            Ok(())
        }
    }

    /// Whether every build that can run this epoch decodes it.
    pub(crate) fn is_known_to(&self, configuration: &crate::Configuration) -> bool {
        let set = self.changes().iter().filter_map(|change| match change {
            Change::SetParameters(parameters) => Some(parameters.added.keys()),
            _ => None,
        });
        let set = Vec::from_iter(set.flatten());
        let sets = |parameter| set.contains(&&parameter);
        let is_about_coding = matches!(self, Self::Keeps(_)) || sets(AddedParameter::CodeAfterMs);
        (configuration.is_early() || !self.is_early())
            && (configuration.rules().holds || !sets(AddedParameter::MaxHolds))
            && (configuration.rules().counted_losses || !sets(AddedParameter::AcceptedLosses))
            && (configuration.rules().coding || !is_about_coding)
            && (configuration.rules().issuers_powers
                || set.iter().all(|it| it.currency().is_none()))
    }

    pub(crate) fn is_early(&self) -> bool {
        match self {
            Self::Amend(it) => it.early_bytes.is_some(),
            Self::ChangeKeys(it) => it.early_bytes.is_some(),
            Self::GoWithout(_) | Self::Ready(_) | Self::Keeps(_) => false,
        }
    }

    fn changes(&self) -> &[Change] {
        if let Self::Amend(amendment) = self { &amendment.document.changes } else { &[] }
    }

    fn applicants(&self) -> Box<dyn Iterator<Item = &Applicant> + '_> {
        match self {
            Self::Amend(it) => Box::new(it.document.applicants()),
            Self::ChangeKeys(it) => Box::new(std::iter::once(&it.document.applicant)),
            Self::GoWithout(_) | Self::Ready(_) | Self::Keeps(_) => Box::new(std::iter::empty()),
        }
    }
}
