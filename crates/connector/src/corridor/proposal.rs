//! The one call between connectors, and its answer.

use std::collections::BTreeMap;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Currency, Digest, Document, Ed25519Signature, KeyProof, NetworkId, PublicKey, Timestamp,
    Transfer, TransferId, verify_key_proofs,
};
use utoipa::ToSchema;

use super::{Bic, Code};

/// The largest call or answer. Details may take half of it.
pub(crate) const MAX_BYTES: usize = 64 << 10;
/// The header with the caller's signature.
pub(crate) const SIGNATURE: &str = "tidewater-signature";

/// What the firms must know of a payment, and nobody else: names, accounts and addresses.
pub(crate) type Details = BTreeMap<String, String>;

#[derive(Serialize, Deserialize)]
pub(super) struct Proposal {
    pub from: Bic,
    pub to: Bic,
    /// By the caller's clock.
    pub time: Timestamp,
    pub subject: Subject,
    pub sealed: Option<Sealed>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Subject {
    /// A payment or a hold without signatures, in hexadecimal.
    Order(String),
    /// This hold has been placed.
    Held(TransferId),
    Quote(Quote),
    PayeeCheck(Details),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Quote {
    pub amount: String,
    pub currency: Currency,
    pub wanted: Currency,
}

/// Details with their salt, without which their hash on the ledger tells nothing.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub details: Details,
    pub salt: Digest,
}

impl Sealed {
    pub fn hash(&self) -> Digest {
        let json = serde_json::to_vec(&self.details).expect("it is plain data");
        Digest::sha256(&[&self.salt.0[..], &json].concat())
    }
}

/// What a firm says to a proposal. Your proposal webhook answers in the same form.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub(crate) struct Decision {
    pub accept: bool,
    /// Why not, as an ISO 20022 reason code such as AC04.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub reason: Option<Code>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub refused_by: Option<Bic>,
    /// For a quote: what the firm would give in the wanted currency.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub amount: Option<String>,
    /// For a payee check: whatever the firm adds, such as the name that it has.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, String>>, nullable = false)]
    pub details: Option<Details>,
    /// For an order: that with the signatures, in hexadecimal.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub order: Option<String>,
}

/// The hash of some JSON, as a document of this kind. Its signature can pass for no order's.
#[derive(BorshSerialize)]
pub(super) struct Signed<const KIND: u8>(Digest);

impl<const KIND: u8> Document for Signed<KIND> {
    const KIND: u8 = KIND;
}

impl<const KIND: u8> Signed<KIND> {
    pub fn message_of(json: &[u8], network: NetworkId) -> Vec<u8> {
        Self(Digest::sha256(json)).message(network)
    }
}

pub(super) type SignedProposal = Signed<66>;

pub(super) fn is_signed(key: PublicKey, message: &[u8], signature: Ed25519Signature) -> bool {
    verify_key_proofs(&[KeyProof::Ed25519(key, message.to_vec().into(), signature)])
}

impl Subject {
    /// Whoever had all the others' signatures could submit it.
    pub fn unsigned(order: &Transfer) -> Self {
        let zeros = "00".repeat(order.bytes().len() - order.signed_bytes().len());
        Self::Order(hex::encode(order.signed_bytes()) + &zeros)
    }

    pub fn parse_order(digits: &str) -> Result<Transfer, String> {
        let bytes = hex::decode(digits).or(Err("the order is not hexadecimal"))?;
        Transfer::parse(bytes.into()).map_err(|it| it.to_string())
    }
}
