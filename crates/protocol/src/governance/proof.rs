//! The signatures inside a governance entry (G1).
//!
//! Governance keys are offline, and collecting their signatures takes days. A transfer's deadline is
//! a minute away at most. So these signatures are on a [`Document`], not on the transfer around it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::codec::{self, byte_string};
use crate::{
    CurrencyRules, Digest, Member, NetworkId, PublicKey, Signature, ValidatorPublicKey, WalletKey,
};

/// Like the tag of a transfer, with another letter, so that neither can pass for the other.
const TAG: [u8; 2] = [17, b'G'];

byte_string! {
    /// A plain Ed25519 signature.
    Ed25519Signature, 64
}

/// Something that is signed apart from any transfer.
pub trait Document: BorshSerialize {
    /// Tells the kinds of document apart in the signed bytes.
    const KIND: u8;

    /// The bytes to sign. They name the network, but no epoch.
    fn message(&self, network: NetworkId) -> Vec<u8> {
        codec::encode(&(TAG, network, Self::KIND, self))
    }

    /// The document's name, which signers compare and other entries refer to.
    fn hash(&self, network: NetworkId) -> Digest {
        Digest::sha256(&self.message(network))
    }

    /// One key's signature on it.
    fn approve(&self, network: NetworkId, key: &WalletKey) -> Approval {
        let signature = Ed25519Signature(key.signature(&self.message(network)));
        Approval { key: key.id(), signature }
    }
}

/// "I agree to be the issuer of this currency."
impl Document for CurrencyRules {
    const KIND: u8 = 5;
}

/// One key's signature on a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// Who signed.
    pub key: PublicKey,
    /// The signature on [`Document::message`].
    pub signature: Ed25519Signature,
}

/// A document, with the signatures of governance keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approved<D> {
    /// What they sign.
    pub document: D,
    /// Ascending by key, and each key once.
    pub approvals: Vec<Approval>,
    /// The document as it was signed, if that was in its early layout.
    #[borsh(skip)]
    #[serde(skip)]
    pub(crate) early_bytes: Option<Box<[u8]>>,
}

impl<D: BorshSerialize> BorshSerialize for Approved<D> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        match &self.early_bytes {
            Some(bytes) => writer.write_all(bytes)?,
            None => self.document.serialize(writer)?,
        }
        BorshSerialize::serialize(&self.approvals, writer)
    }
}

impl<D: Document> Approved<D> {
    /// With no signature yet.
    pub fn new(document: D) -> Self {
        Self { document, approvals: Vec::new(), early_bytes: None }
    }

    /// Adds a signature in its place, unchecked. It replaces an earlier one by the same key.
    pub fn add(&mut self, approval: Approval) {
        match self.approvals.binary_search_by_key(&approval.key, |it| it.key) {
            Ok(place) => self.approvals[place] = approval,
            Err(place) => self.approvals.insert(place, approval),
        }
    }

    fn message(&self, network: NetworkId) -> Vec<u8> {
        match &self.early_bytes {
            Some(bytes) => [&codec::encode(&(TAG, network, D::KIND))[..], bytes].concat(),
            None => self.document.message(network),
        }
    }

    pub(super) fn hash(&self, network: NetworkId) -> Digest {
        Digest::sha256(&self.message(network))
    }

    pub(super) fn proofs(&self, network: NetworkId) -> Vec<KeyProof> {
        let message: bytes::Bytes = self.message(network).into();
        let proof = |it: &Approval| KeyProof::Ed25519(it.key, message.clone(), it.signature);
        self.approvals.iter().map(proof).collect()
    }
}

/// A member's entry with validator keys that are new to the network, and proof that it holds them.
///
/// Both keys sign [`Self::possession_message`], which names the network and the member. Otherwise a
/// liar could copy somebody's new key, register it first, and so make it unusable (G6).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Applicant {
    /// The entry. Its `proof_of_possession` is the signature of its BLS key.
    pub member: Member,
    /// The signature of its link key.
    pub link_proof: Ed25519Signature,
}

impl Applicant {
    const KIND: u8 = 4;

    /// What both keys sign.
    pub fn possession_message(network: NetworkId, member: &Member) -> Vec<u8> {
        let keys = (member.governance_key, member.public_key, member.link_key);
        codec::encode(&(TAG, network, Self::KIND, keys))
    }

    /// Puts the two keys into `member`, with their proofs.
    pub fn new(
        network: NetworkId,
        mut member: Member,
        signing_key: &crate::ValidatorKey,
        link_key: &WalletKey,
    ) -> Self {
        member.public_key = signing_key.public_key();
        let prove = |it: &[u8]| Ok::<_, std::convert::Infallible>(signing_key.prove_possession(it));
        let Ok(applicant) = Self::proven_by(network, member, prove, link_key);
        applicant
    }

    /// The same, for a signing key that is elsewhere, and that `member` names already.
    pub fn proven_by<E>(
        network: NetworkId,
        mut member: Member,
        prove_possession: impl FnOnce(&[u8]) -> Result<crate::Signature, E>,
        link_key: &WalletKey,
    ) -> Result<Self, E> {
        member.link_key = link_key.id().into();
        let message = Self::possession_message(network, &member);
        member.proof_of_possession = prove_possession(&message)?;
        Ok(Self { member, link_proof: Ed25519Signature(link_key.signature(&message)) })
    }

    pub(super) fn proofs(&self, network: NetworkId) -> [KeyProof; 2] {
        let Member { public_key, proof_of_possession, link_key, .. } = self.member;
        let message: bytes::Bytes = Self::possession_message(network, &self.member).into();
        [
            KeyProof::Ed25519(link_key.into(), message.clone(), self.link_proof),
            KeyProof::Possession(public_key, message, proof_of_possession),
        ]
    }
}

/// A key, a message and a signature, for a [`Verifier`](crate::Verifier) to check.
#[derive(Clone, Debug)]
pub enum KeyProof {
    /// By a governance key, a link key or an issuer.
    Ed25519(PublicKey, bytes::Bytes, Ed25519Signature),
    /// A BLS proof of possession.
    Possession(ValidatorPublicKey, bytes::Bytes, Signature),
}
