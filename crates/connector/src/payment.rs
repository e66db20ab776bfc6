//! What has become of an order, as the API and a results file say it.

use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use tidewater_client::{Final, Meaning, Outbox, OutboxError, SubmitError, Used};
use tidewater_protocol::{Outcome, Receipt, Rejection, Timestamp, Transfer, TransferId, Verified};
use utoipa::ToSchema;

use crate::corridor::{Bic, Refusal};

/// That of a note which cancels a key.
pub(crate) const CANCELLED: &[u8] = b"cancelled";

/// Only `applied` has moved money. After `rejected`, correct the cause and use a new reference.
/// After `expired` or `pending`, repeat the call. After `refused`, correct it and keep the reference.
/// `conflict` means that the reference belongs to an order with other contents, to a note, or to a rejected
/// order whose receipt an accepted loss has undone. Only a look-up or a cancellation says `cancelled`.
/// Only a look-up says `held`: the key has placed or released a hold, which has paid nobody.
/// If a look-up says `refused`, it is not known whether the payment of its `id` is the bank's own,
/// or whether its `plain_transfers` have paid the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "they are explained together")]
pub enum Status {
    Applied,
    Rejected,
    Expired,
    Refused,
    Conflict,
    Pending,
    Cancelled,
    Held,
}

impl Status {
    /// Whether the same instruction is to be given again.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Pending | Self::Expired)
    }
}

/// What has become of a payment, or of a step of a hold.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Payment {
    /// Where it stands.
    pub status: Status,
    /// Why it is not applied. For a rejection that is a code, such as `insufficient_funds`, or `AC04` from a firm.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub reason: Option<String>,
    /// The firm that has rejected it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub refused_by: Option<Bic>,
    /// The leg at which the ledger has rejected it, if not the first, which is 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub leg: Option<u8>,
    /// The transfer's id, by which you get its receipt.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, nullable = false)]
    pub id: Option<TransferId>,
    /// Its position in the log.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub position: Option<u64>,
    /// When it was applied or rejected, in RFC 3339.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub time: Option<String>,
    /// Whether the transfer of its `id` is known to be applied, also in a conflict.
    #[serde(skip)]
    pub has_paid: bool,
    /// Of a `refused` order that may repeat the transfer of its `id`: what has become of that.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub first: Option<Status>,
    /// What was paid under this key without an outbox, if that is not the answer. It may be fees, or a corrected payment.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>, required = false)]
    pub plain_transfers: Vec<TransferId>,
}

/// Only what has used up a key is final.
impl Payment {
    fn without_receipt(status: Status, id: Option<TransferId>, reason: impl ToString) -> Self {
        Self {
            status,
            reason: Some(reason.to_string()),
            refused_by: None,
            leg: None,
            id,
            position: None,
            time: None,
            has_paid: false,
            first: None,
            plain_transfers: Vec::new(),
        }
    }

    pub(crate) fn pending(id: Option<TransferId>, reason: impl ToString) -> Self {
        Self::without_receipt(Status::Pending, id, reason)
    }

    pub(crate) fn unsent() -> Self {
        Self::pending(None, "it has not been sent yet")
    }

    pub(crate) fn refused(reason: impl ToString) -> Self {
        Self::without_receipt(Status::Refused, None, reason)
    }

    pub(crate) fn conflict(with: TransferId, reason: impl ToString) -> Self {
        Self::without_receipt(Status::Conflict, Some(with), reason)
    }

    /// What an order is told that only a change of the directory or the secret may tell from the first.
    pub(crate) fn doubt(first: &Self) -> Self {
        let outcome = match first.status {
            Status::Applied | Status::Held => "has been applied",
            Status::Rejected => "was rejected",
            _ => "has used it up",
        };
        let reason = format!(
            "an order with this key and these amounts {outcome}. It has other wallets or details, \
            but the directory or the details secret may have changed since. Check its receipt before \
            you pay under another key"
        );
        let refused = Self::without_receipt(Status::Refused, first.id, reason);
        Self { has_paid: first.has_paid, first: Some(first.status), ..refused }
    }

    /// What is told of a payment that may be an outsider's. It is neither a "yes" nor a "no".
    pub(crate) fn unvouched(id: TransferId) -> Self {
        let reason = format!(
            "it is not known whether the bank has paid this key. The payment {id} has used it up, but is \
            from no wallet of --key, and fewer of the group wallet's present keys have claimed it than \
            that needs to pay. Ask a connector that has its wallet, or check its receipt"
        );
        Self::without_receipt(Status::Refused, Some(id), reason)
    }

    /// How a call has ended that has left its key free.
    pub(crate) fn open(sent: &Transfer, result: Result<Verified<Receipt>, SubmitError>) -> Self {
        let (status, reason) = match result {
            Ok(receipt) => match receipt.entry().outcome {
                it @ (Outcome::Applied
                | Outcome::Rejected {
                    reason: Rejection::StaleBook | Rejection::DuplicateReference,
                    ..
                }) => (Status::Pending, it.to_string()),
                it => (Status::Refused, with_claimants(it, sent)),
            },
            Err(SubmitError::Unknown(_)) => (Status::Pending, "there is no answer yet".into()),
            Err(SubmitError::Expired(_)) => (Status::Expired, "it never took effect".into()),
            Err(SubmitError::Refused(why)) if why.reason.is_temporary() => {
                (Status::Pending, why.to_string())
            }
            Err(SubmitError::Refused(why)) => (Status::Refused, with_claimants(why, sent)),
        };
        Self::without_receipt(status, Some(sent.id()), reason)
    }

    /// What an order is told whose key is used up.
    pub(crate) fn told(answer: &Final) -> Self {
        let told = match (answer.clone().into_receipt(), answer.used()) {
            (Ok((_, receipt)), _) => Self::settled(&receipt),
            (Err(OutboxError::Unclear(..)), _) => Self::found(answer),
            (_, Used::Settled(note, _)) if Refusal::noted_by(note).is_some() => Self::found(answer),
            (Err(reason), _) => {
                Self { has_paid: answer.has_paid(), ..Self::conflict(answer.id(), reason) }
            }
        };
        told.with_others_of(answer)
    }

    /// What a look-up of the key is told.
    pub(crate) fn found(answer: &Final) -> Self {
        Self::meant_by(answer).with_others_of(answer)
    }

    fn with_others_of(self, answer: &Final) -> Self {
        Self { plain_transfers: answer.plain_transfers().into(), ..self }
    }

    fn meant_by(answer: &Final) -> Self {
        let used = answer.used();
        if answer.meaning() == Meaning::Unclear {
            let reason = OutboxError::Unclear(used.id(), answer.plain_transfers().into());
            return Self::without_receipt(Status::Refused, Some(used.id()), reason);
        }
        let Used::Settled(transfer, receipt) = used else {
            return Self::conflict(used.id(), OutboxError::Undone(used.id()));
        };
        let (status, reason) = match (answer.meaning(), Outbox::gateway_code(transfer)) {
            (Meaning::Applied | Meaning::Rejected, _) => return Self::settled(receipt),
            (Meaning::Conflict | Meaning::Undone | Meaning::Unclear, _) => {
                return Self::conflict(used.id(), OutboxError::ReferenceInUse(used.id()));
            }
            (Meaning::Held, _) => {
                let step = if transfer.resolves() { "released" } else { "placed" };
                (Status::Held, Some(format!("this key has {step} a hold, by {}", used.id())))
            }
            (Meaning::Cancelled, Some(code)) => (Status::Rejected, Some(code.into())),
            (Meaning::Cancelled, None) => (Status::Cancelled, None),
        };
        let refused_by = Refusal::noted_by(transfer).and_then(|it| it.by);
        Self { status, reason, refused_by, has_paid: false, ..Self::settled(receipt) }
    }

    fn settled(receipt: &Receipt) -> Self {
        let entry = receipt.entry();
        let (status, reason, leg) = match entry.outcome {
            Outcome::Applied => (Status::Applied, None, 0),
            Outcome::Rejected { reason, leg } => {
                (Status::Rejected, serde_json::json!(reason).as_str().map(Into::into), leg)
            }
        };
        Self {
            status,
            reason,
            refused_by: None,
            leg: Some(leg).filter(|&it| it > 0),
            id: Some(entry.id),
            position: Some(entry.position.0),
            time: Some(rfc_3339(receipt.results.statement.date())),
            has_paid: status == Status::Applied,
            first: None,
            plain_transfers: Vec::new(),
        }
    }
}

/// The ledger does not say which of them it means.
fn with_claimants(reason: impl ToString, sent: &Transfer) -> String {
    match sent.claims().nth(1) {
        Some((group, _)) => format!(
            "{}; the group wallet {group} needs an account and a valid key too",
            reason.to_string()
        ),
        None => reason.to_string(),
    }
}

pub(crate) fn rfc_3339(date: Timestamp) -> String {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(date.0)).to_string()
}
