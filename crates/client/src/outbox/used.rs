//! What has used up a key, and how that is read from the log.

use tidewater_protocol::{Outcome, Receipt, Rejection, Transfer, TransferId, Verified};

use super::Outbox;
use super::choice::{Derived, REFUSED, has_contents, is_note};
use crate::reads::waits::BEYOND_ANY_LIFETIME;
use crate::{Client, FullId, ReadError, Resolution, SubmitError};

/// How the memo of a note begins that stands for an older transfer. Its id follows.
pub(super) const CARRIED: &str = "carried ";
const VETO_MEMO: &[u8] = b"rejected before version 6";

/// What has used up a key. Only a [`Final`](super::Final) says what that means.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the common one")]
pub enum Used {
    /// A payment that was applied or rejected, or a note.
    Settled(Transfer, Verified<Receipt>),
    /// The cause of a "no" that somebody has heard, that an accepted loss has undone.
    Undone(TransferId),
}

impl Used {
    /// That of its transfer.
    pub fn id(&self) -> TransferId {
        match self {
            Self::Settled(_, receipt) => receipt.entry().id,
            Self::Undone(id) => *id,
        }
    }

    /// Whether it is a note.
    pub fn is_note(&self) -> bool {
        matches!(self, Self::Settled(it, _) if is_note(it))
    }

    /// The transfer that it carries over, if it is such a note.
    pub(super) fn carried(&self) -> Option<TransferId> {
        let Self::Settled(note, _) = self else { return None };
        let id = str::from_utf8(note.memo()).ok()?.strip_prefix(CARRIED)?.parse().ok();
        id.filter(|_| self.is_note())
    }

    /// What is left of a transfer that was a final answer.
    pub(super) async fn told_as(client: &Client, id: TransferId) -> Result<Self, ReadError> {
        Ok(match outcome_of(client, id).await? {
            // It was sent again after a loss, and came too late.
            Some((_, receipt)) if has_lost_its_claim(&receipt) => Self::Undone(id),
            Some((transfer, receipt)) => Self::Settled(transfer, receipt),
            None => Self::Undone(id),
        })
    }
}

/// Waits until the transfer has a receipt or has expired. One that a wrong clock has dated far ahead has neither.
pub(super) async fn outcome_of(
    client: &Client,
    id: TransferId,
) -> Result<Option<(Transfer, Verified<Receipt>)>, ReadError> {
    let id = FullId { id, network: Some(client.network().committee().network()) };
    for _ in 0..2 {
        match client.lookup(id).await? {
            Resolution::Settled(transfer, receipt) => return Ok(Some((transfer, receipt))),
            Resolution::Expired(_) | Resolution::Absent => return Ok(None),
            Resolution::Pending
                if id.id.deadline() > client.confirm_present().await? + BEYOND_ANY_LIFETIME =>
            {
                return Ok(None);
            }
            Resolution::Pending => {
                if let Err(SubmitError::Unknown(_)) = client.resolve(id).await {
                    break;
                }
            }
        }
    }
    Err(ReadError::Unconfirmed)
}

/// Such a rejection says nothing of the key: another order may have paid it.
pub(super) fn has_lost_its_claim(receipt: &Receipt) -> bool {
    matches!(reason_of(receipt), Some(Rejection::DuplicateReference | Rejection::StaleBook))
}

/// Whether it rejects the end of a hold for good. That enters no book, so only an outbox can keep it (O4).
pub(super) fn is_too_late(sent: &Transfer, receipt: &Receipt) -> bool {
    sent.resolves()
        && matches!(reason_of(receipt), Some(Rejection::NoHold | Rejection::HoldExpired))
}

pub(super) fn reason_of(receipt: &Receipt) -> Option<Rejection> {
    let Outcome::Rejected { reason, .. } = receipt.entry().outcome else { return None };
    Some(reason)
}

impl Outbox {
    /// Whether one order is a repeat of the other, if they have the same reference. A repeat gives a
    /// hold the same expiry, or counts the same life from a later moment. Any order repeats a
    /// [veto](Self::is_veto).
    pub fn is_repeat(one: &Transfer, other: &Transfer) -> bool {
        let is_same =
            |it| has_contents(one, it, other.deadline(), other.memo(), Derived::default());
        other.action().is_ok_and(is_same)
    }

    /// Whether this outcome rejects an outbox's draft, and leaves its key free. Another order may pay that key, or have paid it.
    pub fn leaves_key_free(sent: &Transfer, receipt: &Receipt) -> bool {
        let entry = receipt.entry();
        let is_free =
            |(wallet, _)| sent.book_entries(wallet, entry.position, entry.outcome).is_empty();
        sent.claims().any(is_free) && !is_too_late(sent, receipt)
    }

    /// Whether it is the hold by which an earlier release had the ledger keep a rejection. It stands
    /// for the rejection of any order under its reference, and its reason is not that order's.
    pub fn is_veto(transfer: &Transfer) -> bool {
        transfer.memo() == VETO_MEMO && transfer.legs().any(|leg| leg.amount == u64::MAX)
    }

    /// The reason for which the ISO 20022 gateway has rejected a transaction. It uses up the UETR by a
    /// note, and earlier releases did by a payment to oneself.
    pub fn gateway_code(transfer: &Transfer) -> Option<&str> {
        let code = str::from_utf8(transfer.memo().strip_prefix(REFUSED)?).ok()?.split(' ').next();
        code.filter(|_| !transfer.resolves() && transfer.legs().all(|leg| leg.from == leg.to))
    }
}
