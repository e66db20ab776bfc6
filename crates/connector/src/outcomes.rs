//! What has become of a reference. The database only hints at that: it may be old, and the members may
//! have accepted the loss of what it holds. So each "yes" and each "no" comes from the ledger.

use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Filed, Need, Outbox, OutboxError, ReadError, Resolution};
use tidewater_protocol::{Action, Outcome, Reference, Transfer, TransferId};
use tokio::sync::Semaphore;

use crate::orders::Applied;
use crate::payment::{Denial, gateway_code};
use crate::{Instruction, Payer, Payment};

/// The most instructions that are reviewed at once. They share the database's statements.
const MAX_REVIEWED: usize = 4096;

/// Shows that no wallet had used up a reference when the ledger was asked.
pub(crate) struct Unused(());

impl Payer {
    /// What has become of a reference, whichever outbox has paid it. It sends nothing.
    pub(crate) async fn find(
        &self,
        reference: Reference,
    ) -> Result<Result<Payment, Unused>, OutboxError> {
        if let Some(it) = self.recall(reference).await? {
            return Ok(Ok(self.describe(&it)));
        }
        let Some(filed) = self.orders.latest(reference).await? else {
            return Ok(self.user_of(reference, None).await?.map(|it| self.describe(&it)));
        };
        let (was_told, Filed { order, is_early, .. }) = (filed.was_told(), filed);
        let denial = match self.client.lookup(&order).await? {
            Resolution::Settled(transfer, receipt) => {
                let is_final = is_early || self.client.uses_up_reference(&transfer, &receipt);
                let settled = Applied::new(transfer, &receipt);
                match Denial::of(&settled, is_final) {
                    None => return Ok(Ok(self.describe(&self.with_plain(settled).await?))),
                    denial => denial,
                }
            }
            Resolution::Expired(_) if was_told => Some(Denial::Undone(order.id())),
            Resolution::Expired(_) => Some(Denial::Expired(order.id())),
            Resolution::Absent | Resolution::Pending => None,
        };
        Ok(Ok(match (self.user_of(reference, Some(&order.action()?)).await?, denial) {
            (Ok(it), _) => self.describe(&it),
            (Err(unused), _) if !self.is_ours(&order) => return Ok(Err(unused)),
            (Err(unused), Some(denial)) => Payment::denied(denial, unused),
            (Err(_), None) => Payment::pending(Some(order.id()), "there is no answer yet"),
        }))
    }

    /// What has become of each instruction. It is `pending` if it has yet to be paid. It sends nothing.
    pub async fn review(
        &self,
        all: impl Iterator<Item = &Instruction>,
    ) -> Result<Vec<Payment>, OutboxError> {
        let (now, lookups) = (Instant::now(), Semaphore::new(Self::MAX_LOOKUPS));
        let unlisted = self.orders.unlisted().await?;
        let outcome = async |instruction @ &Instruction { wallet, reference, .. }| {
            let mut found = None;
            if let Some(id) = self.outbox.paid(wallet, reference, now).await? {
                let _turn = lookups.acquire().await;
                let user = match self.orders.applied(reference).await? {
                    Some(it) if it.transfer.id() == id => it,
                    // Without an outbox, a wallet can pay a reference more than once. Ours counts then.
                    Some(it) => self.fetch(it.transfer.id()).await?,
                    None => self.fetch(id).await?,
                };
                found = Some(self.tell(user).await?);
            } else if let Some(Filed { order, is_early, .. }) = unlisted.get(&reference)
                && let _turn = lookups.acquire().await
                && let Resolution::Settled(sent, receipt) =
                    Box::pin(self.client.lookup(order)).await?
                && (*is_early || self.client.uses_up_reference(order, &receipt))
            {
                found = Some(Applied::new(sent, &receipt));
            }
            match found {
                Some(it) => Ok(it.answer(&self.order(instruction).await)),
                None => Ok(Payment::unsent()),
            }
        };
        stream::iter(all).map(&outcome).buffered(MAX_REVIEWED).try_collect().await
    }

    /// The transfer that has used up the reference by now. The end of a hold may be no debit of ours, so
    /// it is found only by the `action` that ends the same hold.
    pub(crate) async fn user_of(
        &self,
        reference: Reference,
        action: Option<&Action>,
    ) -> Result<Result<Applied, Unused>, OutboxError> {
        if let Some(id) = self.surveyor.paid(reference, Need::After(Instant::now())).await? {
            return self.tell(self.debit(reference, id).await?).await.map(Ok);
        }
        if let Some(&(Action::Settle { hold, .. } | Action::Release { hold, .. })) = action
            && let hold = Box::pin(self.client.find_hold(hold)).await?
            && let Some(it) =
                Box::pin(self.client.hold_ending(&hold, hold.terms.legs[0].from)).await?
            && it.transfer.reference() == reference
            && self.is_ours(&it.transfer)
            && let Some(receipt) = it.receipt
        {
            return Ok(Ok(Applied::new(it.transfer, &receipt)));
        }
        Ok(Err(Unused(())))
    }

    /// Readies a debit for a caller. A rejection is filed first, and a veto gives way to what it stands for.
    pub(crate) async fn tell(&self, debit: Applied) -> Result<Applied, OutboxError> {
        let debit = self.with_plain(debit).await?;
        if debit.outcome == Outcome::Applied {
            return Ok(debit);
        }
        Box::pin(self.outbox.note_rejection(&debit.transfer)).await?;
        if Outbox::is_veto(&debit.transfer)
            && let Some(Filed { order, is_early: true, .. }) =
                self.orders.latest(debit.transfer.reference()).await?
            && let Resolution::Settled(sent, receipt) = Box::pin(self.client.lookup(&order)).await?
        {
            return Ok(Applied::new(sent, &receipt));
        }
        Ok(debit)
    }

    /// Adds the payment that a rejection would hide. That is not noted, or it would count for any contents.
    async fn with_plain(&self, mut debit: Applied) -> Result<Applied, OutboxError> {
        if (debit.outcome != Outcome::Applied || gateway_code(&debit.transfer).is_some())
            && let Some((id, has_more)) =
                self.orders.plain_debit(debit.transfer.reference()).await?
        {
            let plain = Box::pin(self.look_up(id)).await?.ok_or(ReadError::Unconfirmed)?;
            (debit.plain, debit.has_more_plain) = (Some(plain.into()), has_more);
        }
        Ok(debit)
    }

    /// The order that the database calls applied, if the log still has it.
    pub(crate) async fn recall(
        &self,
        reference: Reference,
    ) -> Result<Option<Applied>, OutboxError> {
        let Some(noted) = self.orders.applied(reference).await? else { return Ok(None) };
        match self.look_up(noted.transfer.id()).await? {
            Some(it) => self.with_plain(it).await.map(Some),
            None => Ok(None),
        }
    }

    /// A transfer that a reading has just shown among the debits.
    pub(crate) async fn debit(
        &self,
        reference: Reference,
        id: TransferId,
    ) -> Result<Applied, OutboxError> {
        match self.orders.applied(reference).await? {
            Some(it) if it.transfer.id() == id => Ok(it),
            _ => self.fetch(id).await,
        }
    }

    /// Gets and notes one that an earlier reading has shown.
    pub(crate) async fn fetch(&self, id: TransferId) -> Result<Applied, OutboxError> {
        let applied = self.look_up(id).await?.ok_or(ReadError::Unconfirmed)?;
        self.orders.note(applied.clone(), false).await;
        Ok(applied)
    }

    /// If the log has lost a transfer that the database names, nothing else in there is believed.
    async fn look_up(&self, id: TransferId) -> Result<Option<Applied>, OutboxError> {
        match self.client.find_transfer(id).await? {
            Ok((transfer, receipt)) => Ok(Some(Applied::new(transfer, &receipt))),
            Err(_) => self.orders.forget_all().await.map(|()| None),
        }
    }

    /// Connectors with other wallets may share the database. One without a key answers for them all.
    fn is_ours(&self, transfer: &Transfer) -> bool {
        self.wallets.is_empty() || transfer.signers().any(|it| self.orders.has_wallet(it.wallet))
    }

    fn describe(&self, it: &Applied) -> Payment {
        if !self.is_ours(&it.transfer) {
            let why = "another wallet has used this key through the same database";
            return Payment::conflict(it, why);
        }
        if let Some(plain) = &it.plain {
            let [rejected, paid] = [it, plain].map(|it| it.transfer.id());
            let why = format!(
                "under this key, transfer {rejected} was rejected, and {paid} has paid without an outbox"
            );
            return Payment::conflict(plain, why);
        }
        Payment::vetoed(it).unwrap_or_else(|| Payment::settled(it))
    }
}
