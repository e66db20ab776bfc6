//! Has the ledger keep the [early](crate::Filed::is_early) rejections, which only their outbox knows.
//!
//! Each gets a *veto* under its reference: a hold of more than any balance, which the wallet would resolve
//! itself. That is sure to be rejected, and kept (E33).

use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::{
    Action, Digest, HoldTerms, Leg, Order, Outcome, Reference, Rejection, Signatory, Transfer,
    WalletId, codec,
};

use super::owners::{debited_by, is_owner};
use super::{BEYOND_ANY_LIFETIME, Outbox, OutboxError};
use crate::debits::Need;
use crate::{ReadError, Resolution};

const MEMO: &[u8] = b"rejected before version 6";
/// So many orders are asked about at once, within a stranger's limits.
const AT_ONCE: usize = 8;

/// Whether it stands for the rejection of any order under its reference.
pub(crate) fn is_veto(transfer: &Transfer) -> bool {
    transfer.memo() == MEMO && transfer.legs().any(|leg| leg.amount == u64::MAX)
}

impl Outbox {
    /// Whether it is a [veto](Self::keep_early_rejections). Its reason is not that of the first rejection.
    pub fn is_veto(transfer: &Transfer) -> bool {
        is_veto(transfer)
    }

    /// From protocol version 6, makes the rejections that earlier releases have told outlast this outbox.
    /// `signers` are keys of one wallet, and `sign` adds their signatures to orders that move no money.
    /// `others` are the wallets that share its references. It fails if some rejection is still known only here.
    pub async fn keep_early_rejections<E: From<OutboxError>>(
        &self,
        signers: &[Signatory],
        others: &[WalletId],
        sign: impl AsyncFn(&Transfer) -> Result<Transfer, E>,
    ) -> Result<(), E> {
        let committee = self.client.network().committee();
        let Some(&Signatory { wallet, .. }) =
            signers.first().filter(|_| committee.configuration().rules().kept_rejections)
        else {
            return Ok(());
        };
        let need = Need::After(Instant::now());
        // With a horizon it could make no veto again.
        let epoch = if self.debits.has_horizon() { String::new() } else { self.epoch_name() };
        for storage in [&self.storage].into_iter().chain(&self.heeded) {
            let mut orders = storage.early_orders(wallet, &epoch).await?;
            orders.retain(|it| is_owner(wallet, it) && debited_by(it).any(|it| it == wallet));
            let keep = |order| self.keep(order, need, signers, others, &sign);
            stream::iter(orders).map(Ok).try_for_each_concurrent(AT_ONCE, keep).await?;
            storage.note_early_orders_kept(wallet, &epoch).await;
        }
        Ok(())
    }

    /// Tells the newest known epoch from one of the same number that a loss has undone. Vetoes must be checked in each.
    pub fn epoch_name(&self) -> String {
        Digest::sha256(&codec::encode(&self.client.network().committee().root())).to_string()
    }

    async fn keep<E: From<OutboxError>>(
        &self,
        early: Transfer,
        need: Need,
        signers: &[Signatory],
        others: &[WalletId],
        sign: &impl AsyncFn(&Transfer) -> Result<Transfer, E>,
    ) -> Result<(), E> {
        let (wallet, reference) = (signers[0].wallet, early.reference());
        let (client, unknown) = (&self.client, OutboxError::from(ReadError::Unconfirmed));
        let patience = client.directory().config.read_timeout;
        // A veto beside a payment could be taken for the reference's outcome.
        for &payer in [wallet].iter().chain(others) {
            if self.debits.find(payer, reference, need, patience).await?.is_some() {
                return Ok(());
            }
        }
        let is_unpaid = |it| matches!(it, Outcome::Rejected { reason, .. } if reason != Rejection::DuplicateReference);
        match client.lookup(&early).await.map_err(OutboxError::from)? {
            Resolution::Settled(_, it) if is_unpaid(it.entry().outcome) => {}
            Resolution::Settled(..) | Resolution::Expired(_) => return Ok(()),
            Resolution::Pending | Resolution::Absent => return Err(unknown.into()),
        }
        if self.debits.has_horizon() {
            return Err(OutboxError::Forbidden("a horizon hides some of them".into()).into());
        }
        // It needs an account, and an issuer could hold any amount.
        let committee = client.network().committee();
        for rules in committee.currencies().iter().filter(|it| it.issuer != wallet) {
            let leg = Leg { from: wallet, to: wallet, currency: rules.currency, amount: u64::MAX };
            let veto = sign(&self.veto(reference, signers, leg).await?).await?;
            let Ok(receipt) = client.submit_unnoted(veto.clone()).await else {
                return Err(unknown.into());
            };
            if client.uses_up_reference(&veto, &receipt) {
                return Ok(());
            }
        }
        Err(OutboxError::NoVeto.into())
    }

    async fn veto(
        &self,
        reference: Reference,
        signers: &[Signatory],
        leg: Leg,
    ) -> Result<Transfer, OutboxError> {
        let expiry = self.client.now().await + BEYOND_ANY_LIFETIME;
        let terms = HoldTerms { legs: vec![leg], resolver: leg.from, expiry, lock: None }.into();
        let order = self.client.order_for(signers.into(), Action::Hold { terms }).await;
        let deadline = order.deadline.claiming(1);
        Ok(Order { reference, deadline, memo: MEMO.into(), ..order }.unsigned()?)
    }
}
