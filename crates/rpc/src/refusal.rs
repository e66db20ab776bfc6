//! Why a validator did not take a transfer.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{NEWEST_VERSION, TransferError};

/// One validator's "not taken". It is never final: the validator may lie, and
/// another may have taken the same transfer. With [`Reason::Behind`], so may this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{reason}")]
pub struct Refusal {
    /// Why, and so what to do.
    pub reason: Reason,
    /// For a temporary reason, how long to leave this validator alone.
    pub retry_after: Duration,
}

impl Refusal {
    /// The validator has no room just now.
    pub fn busy(retry_after: Duration) -> Self {
        Self { reason: Reason::Busy, retry_after }
    }

    /// The validator is catching up.
    pub fn behind(retry_after: Duration) -> Self {
        Self { reason: Reason::Behind, retry_after }
    }

    /// [`Self::retry_after`] as it goes on the wire, rounded up.
    pub fn retry_after_ms(&self) -> u32 {
        self.retry_after.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX)
    }
}

/// The reasons for a refusal. Each one's text says what to do about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Reason {
    #[error("the validator is busy; send the same bytes later, or to another")]
    Busy,
    #[error("this client is over its limit; slow down, or ask the operator for a credential")]
    OverLimit,
    #[error(
        "the validator is behind, and cannot tell whether this is paid or will be; send the same bytes to another, and do not sign anew"
    )]
    Behind,
    #[error(
        "these bytes are not a transfer that the network takes now; see docs/spec/formats.md. They may be a damaged copy of one, so wait until what you signed has expired before signing anew"
    )]
    Malformed,
    #[error("the memo is over 4,096 bytes; shorten it and sign again")]
    MemoTooLong,
    #[error(
        "signed for another network, and only that one can tell its outcome; check the genesis"
    )]
    WrongNetwork,
    #[error(
        "this network does not carry the currency; one can be added, so wait until the transfer has expired before signing anew"
    )]
    UnknownCurrency,
    #[error("the amount is zero; send at least one minor unit")]
    ZeroAmount,
    #[error("a wallet or key is of small order; use a properly generated Ed25519 key")]
    WeakKey,
    #[error(
        "a signature is not its signer's; sign every byte before the signatures with plain Ed25519. A co-signer can still correct its own, so wait until the transfer has expired before signing anew"
    )]
    BadSignature,
    #[error("no signer has a wallet yet; one must be credited first")]
    UnknownSender,
    #[error("the deadline has passed; look the transfer up by its id before signing anew")]
    DeadlinePassed,
    #[error("the deadline is further ahead than the network allows; check the sender's clock")]
    DeadlineTooFar,
    #[error("a payment has at most eight legs; split it and sign again")]
    TooManyLegs,
    #[error(
        "a signature is missing; every signer that the action needs must be listed, and sign. A co-signer can still add its own, so wait until the transfer has expired before signing anew"
    )]
    MissingSignature,
    #[error(
        "a signer is surplus, or bytes follow the last signature; list each party at most once. Anybody can cut such bytes off, so wait until the transfer has expired before signing anew"
    )]
    SurplusSignature,
    #[error(
        "a signer's key may not do this for its wallet; keys can change, so wait until the transfer has expired before signing anew"
    )]
    WrongKey,
    #[error("the network would reject this governance entry; `tidewater governance show` says why")]
    WouldBeRejected,
    #[error("another order has ended its hold, or that was never placed")]
    NoHold,
    #[error(
        "upgrading: in this network's protocol version, this release takes only the amendment that raises it. Its members must run `tidewater governance draft --raise-version {NEWEST_VERSION}`, with no other change than parameters"
    )]
    Upgrading,
}

impl Reason {
    /// Whether the fault lies with the moment, not with the transfer.
    pub fn is_temporary(self) -> bool {
        matches!(self, Self::Busy | Self::OverLimit | Self::Behind)
    }

    /// Whether the signed bytes alone are at fault, in every epoch, so that the transfer with this
    /// id can never take effect. Once you see that fault in the bytes that you signed, it is safe to
    /// sign anew. Do look, since a refusal is not signed.
    ///
    /// Any other fault can heal: a wallet can be opened or get another key, an amendment can add a
    /// currency, a kind of action or a larger batch, and a co-signer can mend what it has spoilt.
    pub fn is_permanent(self) -> bool {
        matches!(
            self,
            Self::MemoTooLong
                | Self::WrongNetwork
                | Self::ZeroAmount
                | Self::WeakKey
                | Self::TooManyLegs
        )
    }

    /// Whether the fault may lie in what an id leaves out, so that another copy may be sound.
    pub fn is_about_signatures(self) -> bool {
        matches!(self, Self::BadSignature | Self::MissingSignature | Self::SurplusSignature)
    }

    /// Whether a sound transfer may hear this, even one that has been applied.
    pub fn is_about_timing(self) -> bool {
        self.is_temporary() || self == Self::DeadlinePassed
    }
}

impl From<Reason> for Refusal {
    fn from(reason: Reason) -> Self {
        Self { reason, retry_after: Duration::ZERO }
    }
}

impl From<TransferError> for Refusal {
    fn from(error: TransferError) -> Self {
        Self::from(match error {
            TransferError::Malformed(_) => Reason::Malformed,
            TransferError::MemoTooLong => Reason::MemoTooLong,
            TransferError::WrongNetwork => Reason::WrongNetwork,
            TransferError::UnknownCurrency(_) => Reason::UnknownCurrency,
            TransferError::ZeroAmount => Reason::ZeroAmount,
            TransferError::WeakKey => Reason::WeakKey,
            TransferError::BadSignature => Reason::BadSignature,
            TransferError::TooManyLegs => Reason::TooManyLegs,
            TransferError::MissingSignature => Reason::MissingSignature,
            TransferError::SurplusSignature => Reason::SurplusSignature,
        })
    }
}
