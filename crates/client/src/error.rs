//! What can go wrong, and whether it is safe to sign anew.

use std::time::Duration;

use tidewater_protocol::{
    Certified, Currency, Expired, ReceiptError, TransferId, ValidatorIndex, Verified,
};
use tidewater_rpc::{Malformed, Refusal};

/// Why a client cannot be made.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// There is nobody to talk to.
    #[error("no endpoint is listed")]
    NoEndpoints,
    /// An endpoint cannot be used.
    #[error("the endpoint of validator {0} is unusable: {1}")]
    Endpoint(ValidatorIndex, String),
}

/// How a transfer in a pipeline ended without a receipt. Neither way is final:
/// [`Client::resolve`](crate::Client::resolve) finds out for certain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// It is invalid, or was still being refused at its deadline.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// No answer had come by its deadline.
    #[error("no answer came before the deadline")]
    Unanswered,
}

/// Why there is no receipt.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SubmitError {
    /// Final: it never took effect and never will, so it is safe to sign anew.
    #[error("the transfer expired without taking effect; it is safe to sign it anew")]
    Expired(Verified<Certified<Expired>>),
    /// f+1 validators find it invalid, or all that the client knows. A fault that can heal, such as a
    /// sender without a wallet, is final only once the transfer has expired.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// It may have taken effect. Do not sign anew: resolve this id first.
    #[error("the outcome of {0} is not known yet; look it up again before signing anew")]
    Unknown(TransferId),
}

/// Why a read has no answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReadError {
    /// The validator cannot be reached, or declined.
    #[error("{}", .0.message())]
    Call(#[from] tonic::Status),
    /// The validator took too long.
    #[error("the validator did not answer in time")]
    Timeout,
    /// The validator's answer is false, or answers another question.
    #[error("the validator's answer is false: {0}")]
    BadAnswer(String),
    /// Fewer than f+1 validators would sign the same answer.
    #[error("too few validators could confirm the answer; try again shortly")]
    Unconfirmed,
    /// Validators that are cut off can still sign what was true long ago.
    #[error(
        "the newest answer is {} s old: the network has stalled, or this machine's clock is wrong",
        .0.as_secs()
    )]
    Stale(Duration),
    /// Genesis does not list the currency that was asked about.
    #[error("this network has no currency {0}")]
    UnknownCurrency(Currency),
    /// A statement was asked for a period that cannot have one.
    #[error("the period begins after its end, or in the future")]
    EmptyPeriod,
}

impl ReadError {
    /// Whether the validator answered that the same call may succeed a little later.
    pub fn is_declined_for_now(&self) -> bool {
        matches!(self, Self::Call(status) if status.metadata().contains_key("grpc-retry-pushback-ms"))
    }
}

impl From<Malformed> for ReadError {
    fn from(error: Malformed) -> Self {
        Self::BadAnswer(error.to_string())
    }
}

impl From<ReceiptError> for ReadError {
    fn from(error: ReceiptError) -> Self {
        Self::BadAnswer(error.to_string())
    }
}
