//! A signed permission to read, which every validator accepts.
//!
//! A confirmed read asks many validators, and a client has an account with one at most. So a pass
//! rests only on what all of them know: the keys of the members and of the wallets.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Approval, Currency, Document, Ed25519Signature, KeyProof, NetworkId, PublicKey, Timestamp,
    WalletId, WalletKey, codec, verify_key_proofs,
};

/// What a pass opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Scope {
    /// Every wallet, and the log. A member signs it.
    Ledger,
    /// One wallet's balances, settings and statements. One of its present keys signs it.
    Wallet(WalletId),
    /// Every wallet's balance, settings and statement in one currency. A member or its issuer signs it.
    Currency(Currency),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Terms {
    scope: Scope,
    expiry: Timestamp,
}

impl Document for Terms {
    const KIND: u8 = 64;
}

/// Lets whoever holds it read, until its expiry. It can move no money.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, derive_more::Display)]
#[display("{}", hex::encode(codec::encode(self)))]
pub struct Pass {
    terms: Terms,
    pub(crate) approval: Approval,
}

/// Text that is not a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not a pass; give all the digits that `tidewater pass` printed")]
pub struct PassError;

impl Pass {
    /// The HTTP header, and the gRPC metadata, that carries a pass.
    pub const HEADER: &str = "tidewater-pass";

    /// Signs a pass. Whether `key` may open `scope` is judged at each read.
    pub fn sign(network: NetworkId, scope: Scope, expiry: Timestamp, key: &WalletKey) -> Self {
        let terms = Terms { scope, expiry };
        Self { terms, approval: terms.approve(network, key) }
    }

    /// The same with a key that is kept elsewhere. `sign` is given the bytes to sign.
    pub fn sign_with<E>(
        network: NetworkId,
        scope: Scope,
        expiry: Timestamp,
        key: PublicKey,
        sign: impl FnOnce(&[u8]) -> Result<[u8; 64], E>,
    ) -> Result<Self, E> {
        let terms = Terms { scope, expiry };
        let signature = Ed25519Signature(sign(&terms.message(network))?);
        Ok(Self { terms, approval: Approval { key, signature } })
    }

    /// What it opens.
    pub fn scope(&self) -> Scope {
        self.terms.scope
    }

    /// The last moment at which it is valid, by the validator's system clock.
    pub fn expiry(&self) -> Timestamp {
        self.terms.expiry
    }

    pub(crate) fn message(&self, network: NetworkId) -> Vec<u8> {
        self.terms.message(network)
    }

    /// The key that signed it for this network, unless the signature is bad.
    pub fn signer(&self, network: NetworkId) -> Option<PublicKey> {
        let Approval { key, signature } = self.approval;
        let proof = KeyProof::Ed25519(key, self.terms.message(network).into(), signature);
        verify_key_proofs(&[proof]).then_some(key)
    }
}

impl FromStr for Pass {
    type Err = PassError;

    fn from_str(text: &str) -> Result<Self, PassError> {
        codec::decode(&hex::decode(text.trim()).map_err(|_| PassError)?).map_err(|_| PassError)
    }
}

/// Without the signature, which is the secret.
impl fmt::Debug for Pass {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Pass").field(&self.terms).finish_non_exhaustive()
    }
}
