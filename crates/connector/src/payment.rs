//! What has become of an order, as the API and a results file say it.

use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use tidewater_client::SubmitError;
use tidewater_protocol::{Outcome, Position, Receipt, Rejection, Timestamp, TransferId, Verified};
use utoipa::ToSchema;

/// Only `applied` has moved money. After `rejected`, correct the cause and use a new reference.
/// After `expired` or `pending`, repeat the call. After `refused`, correct it and keep the reference.
/// `conflict` means that the reference belongs to an order with other contents.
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
}

impl Payment {
    pub(crate) fn without_receipt(
        status: Status,
        id: Option<TransferId>,
        reason: impl ToString,
    ) -> Self {
        Self { status, reason: Some(reason.to_string()), id, position: None, time: None }
    }

    pub(crate) fn applied(id: TransferId, position: Position, date: Timestamp) -> Self {
        let (position, time) = (Some(position.0), Some(rfc_3339(date)));
        Self { status: Status::Applied, reason: None, id: Some(id), position, time }
    }

    pub(crate) fn of(id: TransferId, result: &Result<Verified<Receipt>, SubmitError>) -> Self {
        let open = |status, reason: &str| Self::without_receipt(status, Some(id), reason);
        let receipt = match result {
            Ok(receipt) => receipt,
            Err(SubmitError::Expired(_)) => return open(Status::Expired, "it never took effect"),
            Err(SubmitError::Refused(why)) => return open(Status::Refused, &why.to_string()),
            Err(SubmitError::Unknown(_)) => return open(Status::Pending, "there is no answer yet"),
        };
        let entry = receipt.entry();
        Self::settled(id, entry.outcome, entry.position, receipt.results.statement.date())
    }

    pub(crate) fn settled(
        id: TransferId,
        outcome: Outcome,
        position: Position,
        date: Timestamp,
    ) -> Self {
        let open = |status, reason: &str| Self::without_receipt(status, Some(id), reason);
        let settled = Self::applied(id, position, date);
        match outcome {
            Outcome::Applied => settled,
            // After "rejected" the caller would pay anew.
            Outcome::Rejected { reason: Rejection::DuplicateReference, .. } => {
                open(Status::Pending, "another transfer has paid this reference")
            }
            Outcome::Rejected { reason, .. } => {
                let code = serde_json::json!(reason).as_str().map(Into::into);
                Self { status: Status::Rejected, reason: code, ..settled }
            }
        }
    }
}

pub(crate) fn rfc_3339(date: Timestamp) -> String {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(date.0)).to_string()
}
