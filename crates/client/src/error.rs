//! What can go wrong, and whether it is safe to sign anew.

use std::path::PathBuf;
use std::time::Duration;

use tidewater_protocol::{
    Confirmed, Currency, Epoch, Expired, GenesisError, PublicKey, ReceiptError, TransferId,
    Verified,
};
use tidewater_rpc::{Malformed, Refusal};

const FORGERY_ADVICE: &str = "one is forged. Tell the members, and start again from a trusted \
    handover, with a new file for the handovers";

/// Why a client cannot be made.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The genesis breaks a rule.
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    /// There is no default place for the handovers.
    #[error("this user has no home folder; name a file for the handovers with `Network::trusting`")]
    NoHome,
    /// The next handover could not be kept (K5).
    #[error("cannot keep the handovers in {}: {}; name another file with `Network::trusting`, or `--handovers` for the command", .0.display(), .1)]
    CannotSave(PathBuf, std::io::ErrorKind),
    /// A URL, its token or its certificate authority cannot be used.
    #[error("the endpoint {0} is unusable: {1}")]
    Address(String, String),
    /// Two endpoints name one member.
    #[error("the member {0} is listed twice")]
    ListedTwice(PublicKey),
    /// The file of saved handovers is damaged, forged, or from another network.
    #[error("cannot use the handovers in {}: {}; name a new file to fetch them anew", .0.display(), .1)]
    Handovers(PathBuf, String),
    /// An earlier run has met a [`Forgery`](crate::Forgery), and has left the evidence in this file.
    #[error("{} holds two valid handovers for one epoch; {FORGERY_ADVICE}", .0.display())]
    Forgery(PathBuf),
}

/// How a transfer in a pipeline ended without a receipt. Neither way is final:
/// [`Client::resolve`](crate::Client::resolve) finds out for certain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// It is invalid, has found no room for 15 s (F16), or was still being refused at its deadline.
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
    Expired(Verified<Confirmed<Expired>>),
    /// f+1 validators find it invalid, or all that the client knows. That is final only if the reason
    /// [is permanent](crate::Reason::is_permanent), and the client has then seen the fault for itself.
    /// Otherwise, as with a currency that an amendment may add, [resolve](crate::Client::resolve) the
    /// id before signing anew.
    ///
    /// The reason is `Busy` if it has found no room for 15 s while others have, or within a second
    /// in a lasting overload (F16). It may still be paid. Send the same transfer again, and fewer
    /// at once.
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
    /// So many validators have refused the read for its [pass](crate::Client::show_pass), or for the
    /// lack of one, that one of them is honest.
    #[error("{0}")]
    Forbidden(String),
    /// The validator took too long.
    #[error("the validator did not answer in time")]
    Timeout,
    /// The validator's answer is false, or answers another question.
    #[error("the validator's answer is false: {0}")]
    BadAnswer(String),
    /// The validator signed in an epoch that has ended. It may be a moment behind, or have left.
    #[error("the validator's answer is from an epoch that has ended")]
    EndedEpoch,
    /// The handovers that could be fetched do not include [`Trust::handover`](crate::Trust).
    #[error(
        "no validator has shown the trusted handover; check its hash, and give the address of a present validator"
    )]
    UnknownHandover,
    /// The client has met a [`Forgery`](crate::Forgery), and believes nothing any more.
    #[error("two valid handovers begin epoch {0}; {FORGERY_ADVICE}")]
    Forgery(Epoch),
    /// A handover cannot be saved. Nothing is believed until it is, since the next run would believe
    /// retired keys again. Each call tries anew.
    #[error("cannot save the handovers in {}: {}; mend that, or name another file", .0.display(), .1)]
    HandoversNotSaved(PathBuf, String),
    /// The log does not lead to a follower's place. Waiting does not help.
    #[error(
        "the log does not lead to where this follower stands: the members have accepted a loss that undid what it has seen, or its checkpoint is another account's. Reconcile with a statement, and follow anew"
    )]
    Undone,
    /// Fewer than f+1 validators would sign the same answer.
    #[error("too few validators could confirm the answer; try again shortly")]
    Unconfirmed,
    /// Validators that are cut off can still sign what was true long ago.
    #[error(
        "the newest answer is {} s old: the network has stalled, or this machine's clock is wrong",
        .0.as_secs()
    )]
    Stale(Duration),
    /// A transfer or a currency has not been found, but may exist.
    #[error("cannot tell yet whether this network has the {0}: {1}")]
    NotKnown(String, Box<ReadError>),
    /// The present epoch does not have the currency that was asked about.
    #[error("this network has no currency {0}")]
    UnknownCurrency(Currency),
    /// A statement was asked for a period that cannot have one.
    #[error("the period begins after its end, or in the future")]
    EmptyPeriod,
    /// More payments can still fall into the period that a statement was asked for.
    #[error(
        "the period has not ended: the ledger has only reached {}. Ask again later, or give no end",
        .0.rfc3339()
    )]
    PeriodNotOver(tidewater_protocol::Timestamp),
    /// The id is not that of an applied transfer that placed a hold.
    #[error("no hold {0} has been placed on this network")]
    NoHold(TransferId),
    /// A wallet was asked about a hold that its statements cannot show.
    #[error("{0} is no payer or payee of the hold")]
    NotAParty(tidewater_protocol::WalletId),
}

const PUSHBACK: &str = "grpc-retry-pushback-ms";

impl ReadError {
    /// Whether the validator answered that the same call may succeed a little later.
    pub fn is_declined_for_now(&self) -> bool {
        match self {
            Self::Call(status) => status.metadata().contains_key(PUSHBACK),
            other => matches!(other, Self::EndedEpoch),
        }
    }

    /// Whether the validator has found fault with the request, or with its pass.
    pub(crate) fn is_refused_outright(&self) -> bool {
        use tonic::Code::{InvalidArgument, PermissionDenied};
        matches!(self, Self::Call(it) if matches!(it.code(), InvalidArgument | PermissionDenied))
    }

    /// How long the validator says that this client stays over its limit.
    pub(crate) fn over_limit_for(&self) -> Option<Duration> {
        let Self::Call(status) = self else { return None };
        let wait_ms = status.metadata().get(PUSHBACK)?.to_str().ok()?.parse().ok()?;
        (status.code() == tonic::Code::ResourceExhausted).then(|| Duration::from_millis(wait_ms))
    }
}

/// Counts the validators that forbid a read. Liars alone cannot make it [`ReadError::Forbidden`].
#[derive(Default)]
pub(crate) struct Denials(usize);

impl Denials {
    /// Takes the error of one more of `validators`.
    pub fn add(&mut self, error: &ReadError, validators: usize) -> Result<(), ReadError> {
        if let ReadError::Call(status) = error
            && status.code() == tonic::Code::PermissionDenied
        {
            self.0 += 1;
            if 3 * self.0 >= validators {
                return Err(ReadError::Forbidden(status.message().into()));
            }
        }
        Ok(())
    }
}

impl From<Malformed> for ReadError {
    fn from(error: Malformed) -> Self {
        Self::BadAnswer(error.to_string())
    }
}

impl From<ReceiptError> for ReadError {
    fn from(error: ReceiptError) -> Self {
        match error {
            ReceiptError::EndedEpoch(_) => Self::EndedEpoch,
            error => Self::BadAnswer(error.to_string()),
        }
    }
}

pub(crate) fn bad(why: &str) -> ReadError {
    ReadError::BadAnswer(why.to_owned())
}

pub(crate) fn expect(holds: bool, otherwise: &str) -> Result<(), ReadError> {
    if holds { Ok(()) } else { Err(bad(otherwise)) }
}
