//! The bodies of the HTTP API, which `tidewater --json` prints as well.

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Action, EpochShare, Height, Outcome, Position, Receipt, Reference, Signatory, Timestamp,
    TransferId,
};
use tidewater_rpc::{self as rpc, Refusal, Subject};
use utoipa::ToSchema;

use super::schema;

/// Why a call failed or a transfer was refused, and what to do about it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// One of the names in docs/spec/api.md.
    pub reason: String,
    /// What to do, for people.
    pub message: String,
    /// Present if the same request may succeed after this long.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let name = serde_json::to_value(refusal.reason).and_then(serde_json::from_value);
        Self {
            reason: name.expect("a reason is written as its name"),
            message: refusal.to_string(),
            retry_after_ms: refusal.reason.is_temporary().then(|| refusal.retry_after_ms().into()),
        }
    }
}

/// Where a transfer stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// Final: all of it took effect.
    Applied,
    /// Final: it is in the log and changed nothing.
    Rejected,
    /// Final once f+1 validators have signed it: safe to sign anew.
    Expired,
    /// This validator did not take it.
    Refused,
    /// No answer yet, and nobody had its receipt when you asked.
    Pending,
    /// This validator cannot tell. It may have been paid, or may yet be.
    Behind,
}

/// What a validator says of one transfer.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    /// Null for bytes that are no transfer.
    #[schema(value_type = Option<String>)]
    pub id: Option<TransferId>,
    /// Where it stands.
    pub status: Status,
    /// With `applied` and `rejected`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Receipt>)]
    pub receipt: Option<Receipt>,
    /// With the receipt, when the transfer was looked up by its id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transfer: Option<Transfer>,
    /// With `expired`: this validator's signature.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Share>)]
    pub share: Option<EpochShare>,
    /// With `refused`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refusal: Option<Problem>,
}

impl Answer {
    /// An answer that is only a status.
    pub fn bare(id: Option<TransferId>, status: Status) -> Self {
        Self { id, status, receipt: None, transfer: None, share: None, refusal: None }
    }

    /// The same for a receipt file, with its transfer. The ledger applies a note, but that has used up its
    /// reference without paying. So its status there is `rejected`, and nobody takes it for a payment.
    pub fn for_payer(mut self, transfer: &tidewater_protocol::Transfer) -> Self {
        if matches!(self.status, Status::Applied)
            && transfer.action() == Ok(tidewater_protocol::Action::Note)
        {
            self.status = Status::Rejected;
        }
        Self { transfer: Some(transfer.into()), ..self }
    }

    /// The answer to a look-up of `id`.
    pub fn of_lookup(id: TransferId, lookup: rpc::Lookup) -> Self {
        match lookup {
            rpc::Lookup::Settled(transfer, receipt) => {
                Self { transfer: Some((&transfer).into()), ..rpc::Answer::Settled(receipt).into() }
            }
            rpc::Lookup::Expired(share) => {
                Self { share: Some(share), ..Self::bare(Some(id), Status::Expired) }
            }
            rpc::Lookup::Pending => Self::bare(Some(id), Status::Pending),
            rpc::Lookup::Behind => Self::bare(Some(id), Status::Behind),
        }
    }
}

impl From<rpc::Answer> for Answer {
    fn from(answer: rpc::Answer) -> Self {
        let id = match answer.subject() {
            Subject::Id(id) => Some(id),
            Subject::Index(_) => None,
        };
        match answer {
            rpc::Answer::Settled(receipt) => {
                let status = match receipt.entry().outcome {
                    Outcome::Applied => Status::Applied,
                    Outcome::Rejected { .. } => Status::Rejected,
                };
                Self { receipt: Some(receipt), ..Self::bare(id, status) }
            }
            rpc::Answer::Refused(_, refusal) => {
                Self { refusal: Some(refusal.into()), ..Self::bare(id, Status::Refused) }
            }
            rpc::Answer::Pending(_) => Self::bare(id, Status::Pending),
            rpc::Answer::Behind(_) => Self::bare(id, Status::Behind),
        }
    }
}

/// A transfer's bytes, and its fields for convenience. A receipt vouches for
/// the bytes alone.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Transfer {
    /// Its name.
    #[schema(value_type = String)]
    pub id: TransferId,
    /// Who has signed it.
    #[schema(value_type = Vec<schema::Signatory>)]
    pub signers: Vec<Signatory>,
    /// What it does. A plain transfer is a payment of one leg. Null for a kind that is newer than
    /// the program which wrote this.
    #[schema(value_type = Option<schema::Action>)]
    pub action: Option<Action>,
    /// The sender's own name for it.
    #[schema(value_type = String)]
    pub reference: Reference,
    /// The latest block timestamp at which it can take effect.
    #[schema(value_type = u64)]
    pub deadline: Timestamp,
    /// The whole transfer as it was signed, memo and signatures included.
    pub bytes: String,
}

impl From<&tidewater_protocol::Transfer> for Transfer {
    fn from(transfer: &tidewater_protocol::Transfer) -> Self {
        Self {
            id: transfer.id(),
            signers: transfer.signers().collect(),
            action: transfer.action().ok(),
            reference: transfer.reference(),
            deadline: transfer.deadline(),
            bytes: hex::encode(transfer.bytes()),
        }
    }
}

/// One line of the log.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Record {
    /// Where in the log.
    #[schema(value_type = u64)]
    pub position: Position,
    /// What it did.
    #[schema(value_type = schema::Outcome)]
    pub outcome: Outcome,
    /// The block that holds it.
    #[schema(value_type = u64)]
    pub height: Height,
    /// That block's timestamp.
    #[schema(value_type = u64)]
    pub timestamp: Timestamp,
    /// The block's date, if that is not its timestamp.
    #[schema(value_type = Option<u64>, nullable = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub date: Option<Timestamp>,
    /// The transfer.
    pub transfer: Transfer,
    /// If proofs were asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Receipt>)]
    pub receipt: Option<Receipt>,
}

impl From<rpc::LogRecord> for Record {
    fn from(record: rpc::LogRecord) -> Self {
        let rpc::LogRecord {
            transfer, position, outcome, height, timestamp, date, receipt, ..
        } = record;
        Self { position, outcome, height, timestamp, date, transfer: (&transfer).into(), receipt }
    }
}

/// A page of the log or of a statement.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Page {
    /// Oldest first in the log, newest first in a statement.
    pub records: Vec<Record>,
    /// The `from` or `cursor` of the next page. Null at a statement's end, and for records by position.
    #[schema(value_type = Option<u64>)]
    pub next: Option<Position>,
}

impl Page {
    /// The page of these records.
    pub fn new(records: Vec<rpc::LogRecord>, next: Option<Position>) -> Self {
        Self { records: records.into_iter().map(Into::into).collect(), next }
    }
}

/// One validator's word on a balance.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Balance {
    /// What is signed.
    #[serde(flatten)]
    #[schema(value_type = schema::SignedBalance)]
    pub balance: tidewater_protocol::Balance,
    /// The account's latest transfer at that height, where its statement begins. It is not signed.
    #[schema(value_type = Option<u64>)]
    pub cursor: Option<Position>,
    /// If a signature was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Share>)]
    pub share: Option<EpochShare>,
}

impl From<rpc::BalanceAnswer> for Balance {
    fn from(rpc::BalanceAnswer { balance, cursor, share }: rpc::BalanceAnswer) -> Self {
        Self { balance, cursor, share }
    }
}

/// One validator's word on a wallet's settings.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Settings {
    /// What is signed.
    #[serde(flatten)]
    #[schema(value_type = schema::SignedSettings)]
    pub settings: tidewater_protocol::Settings,
    /// If a signature was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Share>)]
    pub share: Option<EpochShare>,
}

impl From<rpc::SettingsAnswer> for Settings {
    fn from(rpc::SettingsAnswer { settings, share }: rpc::SettingsAnswer) -> Self {
        Self { settings, share }
    }
}

/// One validator's word on a hold.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Hold {
    /// What is signed.
    #[serde(flatten)]
    #[schema(value_type = schema::HoldStatus)]
    pub status: tidewater_protocol::HoldStatus,
    /// If a signature was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Share>)]
    pub share: Option<EpochShare>,
}

/// One validator's word on a book.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Book {
    /// What is signed.
    #[serde(flatten)]
    #[schema(value_type = schema::BookStatus)]
    pub status: tidewater_protocol::BookStatus,
    /// If a signature was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Share>)]
    pub share: Option<EpochShare>,
}

/// Consecutive entries of a book.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BookPage {
    /// The head before the first of them.
    #[schema(value_type = String)]
    pub head_before: tidewater_protocol::Head,
    /// At least one. 24 bytes each, oldest first. The last has the number `end` - 1.
    pub entries: String,
}

impl From<rpc::BookPage> for BookPage {
    fn from(page: rpc::BookPage) -> Self {
        Self { head_before: page.head_before, entries: hex::encode(page.packed_entries()) }
    }
}
