//! What has become of an order, as the API and a results file say it.

use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use tidewater_client::OutboxError;
use tidewater_protocol::{Outcome, Rejection, Timestamp, Transfer, TransferId};
use utoipa::ToSchema;

use crate::orders::Applied;
use crate::outcomes::Unused;

const DUPLICATE: &str = "a connector that has a wallet in common with this one has used this key";

/// Only `applied` has moved money. After `rejected`, correct the cause and use a new reference.
/// After `expired` or `pending`, repeat the call. After `refused`, correct it and keep the reference.
/// `conflict` means that the reference belongs to an order with other contents, or to a rejected one
/// whose receipt an accepted loss has undone.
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
    /// Why it is not applied. For a rejection that is a code, such as `insufficient_funds`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub reason: Option<String>,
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
}

/// Why one order has not paid. By itself that says nothing of its reference.
pub(crate) enum Denial {
    Rejected(Applied),
    Expired(TransferId),
    Refused(Option<TransferId>, String),
    InUse(TransferId),
    Undone(TransferId),
}

impl Denial {
    /// `None` if it was applied. A rejection that is not final leaves the reference free.
    pub fn of(it: &Applied, is_final: bool) -> Option<Self> {
        let Outcome::Rejected { reason, .. } = it.outcome else { return None };
        Some(match is_final || reason == Rejection::DuplicateReference {
            true => Self::Rejected(it.clone()),
            false => Self::Refused(Some(it.transfer.id()), it.outcome.to_string()),
        })
    }
}

/// Each answer but `pending` is made from an entry of the log, or from the proof that there is none.
impl Payment {
    fn without_receipt(status: Status, id: Option<TransferId>, reason: impl ToString) -> Self {
        Self {
            status,
            reason: Some(reason.to_string()),
            id,
            position: None,
            time: None,
            has_paid: false,
        }
    }

    pub(crate) fn pending(id: Option<TransferId>, reason: impl ToString) -> Self {
        Self::without_receipt(Status::Pending, id, reason)
    }

    pub(crate) fn unsent() -> Self {
        Self::pending(None, "it has not been sent yet")
    }

    pub(crate) fn conflict(with: &Applied, reason: impl ToString) -> Self {
        let conflict = Self::without_receipt(Status::Conflict, Some(with.transfer.id()), reason);
        Self { has_paid: with.outcome == Outcome::Applied, ..conflict }
    }

    pub(crate) fn denied(denial: Denial, _: Unused) -> Self {
        match denial {
            Denial::Rejected(it) => Self::settled(&it),
            Denial::Expired(id) => {
                Self::without_receipt(Status::Expired, Some(id), "it never took effect")
            }
            Denial::Refused(id, why) => Self::without_receipt(Status::Refused, id, why),
            Denial::InUse(id) => {
                Self::without_receipt(Status::Conflict, Some(id), OutboxError::ReferenceInUse(id))
            }
            Denial::Undone(id) => {
                Self::without_receipt(Status::Conflict, Some(id), OutboxError::Undone(id))
            }
        }
    }

    pub(crate) fn settled(it: &Applied) -> Self {
        let (status, reason) = match it.outcome {
            Outcome::Applied => (Status::Applied, None),
            // After "rejected" the caller would pay anew.
            Outcome::Rejected { reason: Rejection::DuplicateReference, .. } => {
                return Self::conflict(it, DUPLICATE);
            }
            Outcome::Rejected { reason, .. } => {
                (Status::Rejected, serde_json::json!(reason).as_str().map(Into::into))
            }
        };
        let (position, time) = (Some(it.position.0), Some(rfc_3339(it.date)));
        Self {
            status,
            reason,
            id: Some(it.transfer.id()),
            position,
            time,
            has_paid: status == Status::Applied,
        }
    }

    pub(crate) fn vetoed(it: &Applied) -> Option<Self> {
        gateway_code(&it.transfer).map(|code| Self {
            status: Status::Rejected,
            reason: Some(code.into()),
            ..Self::settled(it)
        })
    }
}

/// The ISO 20022 gateway uses up a rejected UETR by a payment to oneself, with the reason in its memo.
pub(crate) fn gateway_code(transfer: &Transfer) -> Option<&str> {
    let code = str::from_utf8(transfer.memo().strip_prefix(b"RJCT ")?).ok()?.split(' ').next();
    code.filter(|_| transfer.legs().next().is_some_and(|leg| leg.from == leg.to))
}

pub(crate) fn rfc_3339(date: Timestamp) -> String {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(date.0)).to_string()
}
