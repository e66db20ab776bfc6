//! The one file that defines a network, and the only one that a client must trust.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::codec::{self, byte_string};
use crate::{
    Committee, Configuration, Currency, Digest, Parameters, ProductionVerifier, PublicKey,
    Signature, ValidatorPublicKey, WalletId, amount,
};

byte_string! {
    /// A network's name in signed messages: the first half of its genesis hash.
    NetworkId, 16
}

byte_string! {
    /// The Ed25519 public key with which a validator proves itself to its peers.
    LinkKey, 32
}

impl From<PublicKey> for LinkKey {
    fn from(key: PublicKey) -> Self {
        Self(key.0)
    }
}

impl From<LinkKey> for PublicKey {
    fn from(key: LinkKey) -> Self {
        Self(key.0)
    }
}

/// A network's founding document.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// For people, and to tell otherwise equal networks apart.
    pub name: String,
    /// The version of the protocol.
    pub version: u32,
    /// The limits.
    #[borsh(serialize_with = "Parameters::write_all")]
    pub parameters: Parameters,
    /// The currencies that it carries.
    pub currencies: Vec<CurrencyRules>,
    /// The hash of the [opening balances](crate::OpeningBalances). They can be
    /// large and only validators need them, so they are a file of their own.
    pub opening_balances: Digest,
    /// The committee, in the order of their indices.
    pub validators: Vec<Member>,
}

/// One currency's rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CurrencyRules {
    /// Which currency.
    pub currency: Currency,
    /// How many digits people see after the decimal point.
    pub exponent: u8,
    /// A transfer from this wallet mints, and one to it redeems.
    pub issuer: WalletId,
    /// The issuer's recovery key, so that a stolen key cannot mint for ever.
    pub recovery_key: PublicKey,
    /// What an account opened after genesis must keep, so that filling memory costs money.
    #[serde(with = "amount")]
    pub reserve: u64,
}

impl CurrencyRules {
    /// The largest exponent at which one whole unit is still a small part of 2^64.
    const MAX_EXPONENT: u8 = 18;

    pub(crate) fn broken_rule(&self, all: &[Self]) -> Option<String> {
        let disagrees =
            |it: &Self| it.issuer == self.issuer && it.recovery_key != self.recovery_key;
        let rule = if self.issuer.is_weak() || self.recovery_key.is_weak() {
            "anyone could sign as the issuer"
        } else if self.recovery_key == self.issuer || all.iter().any(disagrees) {
            "an issuer has one recovery key, which is not its own key"
        } else if self.reserve == 0 {
            "the reserve must be at least 1"
        } else if self.exponent > Self::MAX_EXPONENT {
            "the exponent must be at most 18"
        } else {
            return None;
        };
        Some(format!("{}: {rule}", self.currency))
    }
}

/// One validator's entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// The firm that runs it.
    #[borsh(deserialize_with = "codec::read_text")]
    pub name: String,
    /// Where it is, so that clients can prefer one nearby.
    #[borsh(deserialize_with = "codec::read_text")]
    pub region: String,
    /// Its BLS key.
    pub public_key: ValidatorPublicKey,
    /// Proof that it holds the secret of that key. Without this a member could
    /// choose a key that cancels the others' in an aggregate.
    pub proof_of_possession: Signature,
    /// Its TLS key for peer links.
    pub link_key: LinkKey,
    /// The host and port on which it listens for peers.
    #[borsh(deserialize_with = "codec::read_text")]
    pub peer_address: String,
    /// The URL of its client API.
    #[borsh(deserialize_with = "codec::read_text")]
    pub client_url: String,
    /// The key, kept offline, with which the firm signs changes to the network. It is what
    /// identifies a member from one epoch to the next.
    pub governance_key: PublicKey,
}

/// Why a genesis cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    /// It is not a genesis file at all.
    #[error("not a genesis file: {0}")]
    Syntax(serde_json::Error),
    /// It breaks a rule.
    #[error("invalid genesis: {0}")]
    Invalid(String),
}

impl Genesis {
    /// Reads a genesis file. [`Self::committee`] checks it.
    pub fn from_json(text: &str) -> Result<Self, GenesisError> {
        serde_json::from_str(text).map_err(GenesisError::Syntax)
    }

    /// Writes a genesis file.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("genesis is plain data") + "\n"
    }

    /// The hash that members compare. It does not depend on how the file is formatted.
    pub fn hash(&self) -> Digest {
        Digest::sha256(&codec::encode(&("tidewater genesis", self)))
    }

    /// The id that every signature on this network names.
    pub fn network(&self) -> NetworkId {
        NetworkId(*self.hash().0.first_chunk().expect("a digest is longer than an id"))
    }

    /// Checks every rule and key, and gives the committee to verify signatures against.
    pub fn committee(&self) -> Result<Arc<Committee>, GenesisError> {
        self.configuration().check()?;
        let verifier = ProductionVerifier::new(&self.validators)?;
        Ok(Arc::new(Committee::new(self, Box::new(verifier))))
    }

    /// The configuration of epoch 0.
    pub fn configuration(&self) -> Configuration {
        Configuration {
            version: self.version,
            parameters: self.parameters.clone(),
            currencies: self.currencies.clone(),
            validators: self.validators.clone(),
        }
    }
}
