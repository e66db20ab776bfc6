//! What has used up a key, and whether an order repeats that.

use tidewater_protocol::{
    Action, Order, Outcome, Receipt, Reference, Rejection, Timestamp, Transfer, TransferId,
    Verified,
};

use super::{Outbox, OutboxError};
use crate::reads::waits::BEYOND_ANY_LIFETIME;
use crate::{Client, FullId, ReadError, Resolution, SubmitError};

/// The memo of [`Outbox::cancel`].
pub(super) const CANCELLED: &[u8] = b"cancelled";
/// How the memo of a note begins that stands for an older transfer. Its id follows.
pub(super) const CARRIED: &str = "carried ";
const VETO_MEMO: &[u8] = b"rejected before version 6";

/// What has used up a key. That is final.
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

    /// Whether it was applied, and is neither a note nor a [gateway's rejection](Outbox::gateway_code).
    pub fn is_paid(&self) -> bool {
        let Self::Settled(transfer, receipt) = self else { return false };
        receipt.entry().outcome == Outcome::Applied
            && !self.is_note()
            && Outbox::gateway_code(transfer).is_none()
    }

    /// Whether it is a note.
    pub fn is_note(&self) -> bool {
        matches!(self, Self::Settled(it, _) if it.plain_leg().is_none() && it.action() == Ok(Action::Note))
    }

    /// Whether the order has its contents.
    pub fn is_repeat(&self, order: &Order) -> bool {
        matches!(self, Self::Settled(it, _) if repeats(it, order.action.clone(), order.deadline, &order.memo))
    }

    /// Whether it keeps this other order from ever being paid. A note loses nothing by a payment.
    pub(super) fn conflicts_with(&self, order: &Order) -> bool {
        order.action != Action::Note && !self.is_repeat(order)
    }

    /// Whether a caller that hears of it may pay anew under another key.
    pub fn is_final_no(&self) -> bool {
        let Self::Settled(transfer, receipt) = self else { return true };
        receipt.entry().outcome != Outcome::Applied
            || (self.is_note()
                && (transfer.memo() == CANCELLED || Outbox::gateway_code(transfer).is_some()))
    }

    /// Its transfer and its receipt, if they answer this order.
    pub(super) fn answer_to(
        self,
        order: &Order,
    ) -> Result<(Transfer, Verified<Receipt>), OutboxError> {
        let (is_repeat, is_note, id) = (self.is_repeat(order), self.is_note(), self.id());
        match self {
            Self::Settled(transfer, receipt) if is_repeat => Ok((transfer, receipt)),
            Self::Settled(..) if is_note => Err(OutboxError::Cancelled(id)),
            Self::Settled(..) => Err(OutboxError::ReferenceInUse(id)),
            Self::Undone(_) => Err(OutboxError::Undone(id)),
        }
    }

    /// Replaces a note that carries an older transfer over by that transfer.
    pub(super) async fn unwrapped(
        self,
        client: &Client,
        key: Reference,
    ) -> Result<Self, ReadError> {
        let Self::Settled(note, _) = &self else { return Ok(self) };
        let named =
            str::from_utf8(note.memo()).ok().and_then(|it| it.strip_prefix(CARRIED)?.parse().ok());
        let Some(id) = named.filter(|_| self.is_note()) else { return Ok(self) };
        Ok(match Box::pin(Self::told_as(client, id)).await? {
            // Any one key of a policy can sign a note, and must not make another key look paid.
            Self::Settled(other, _) if other.reference() != key => self,
            named => named,
        })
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

pub(super) fn reason_of(receipt: &Receipt) -> Option<Rejection> {
    let Outcome::Rejected { reason, .. } = receipt.entry().outcome else { return None };
    Some(reason)
}

impl Outbox {
    /// Whether one order is a repeat of the other, if they have the same reference. A repeat gives a
    /// hold the same expiry, or counts the same life from a later moment. Any order repeats a
    /// [veto](Self::is_veto).
    pub fn is_repeat(one: &Transfer, other: &Transfer) -> bool {
        other.action().is_ok_and(|action| repeats(one, action, other.deadline(), other.memo()))
    }

    /// Whether it is the hold by which an earlier release had the ledger keep a rejection. It stands
    /// for the rejection of any order under its reference, and its reason is not that order's.
    pub fn is_veto(transfer: &Transfer) -> bool {
        transfer.memo() == VETO_MEMO && transfer.legs().any(|leg| leg.amount == u64::MAX)
    }

    /// The reason for which the ISO 20022 gateway has rejected a transaction. It uses up the UETR by a
    /// note, and earlier releases did by a payment to oneself.
    pub fn gateway_code(transfer: &Transfer) -> Option<&str> {
        let code = str::from_utf8(transfer.memo().strip_prefix(b"RJCT ")?).ok()?.split(' ').next();
        code.filter(|_| !transfer.resolves() && transfer.legs().all(|leg| leg.from == leg.to))
    }
}

fn repeats(first: &Transfer, mut action: Action, deadline: Timestamp, memo: &[u8]) -> bool {
    let first_action = first.action();
    if let (Action::Hold { terms }, Ok(Action::Hold { terms: firsts })) =
        (&mut action, &first_action)
    {
        let [life, first_life] =
            [terms.expiry.since(deadline), firsts.expiry.since(first.deadline())];
        let gap = terms.expiry.gap(firsts.expiry);
        // A repeat's expiry may be off by as much as an order lives.
        if gap.min(life.abs_diff(first_life)) <= BEYOND_ANY_LIFETIME {
            terms.expiry = firsts.expiry;
        }
    }
    (first_action == Ok(action) && first.memo() == memo) || Outbox::is_veto(first)
}
