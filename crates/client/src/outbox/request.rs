//! One call to an outbox. It has one way to a signature, and one way to an answer.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tidewater_protocol::{
    Order, Outcome, Receipt, Rejection, Signatory, Timestamp, Transfer, TransferError, Verified,
    WalletId,
};

use super::owners::{debited_by, filing_wallets, is_owner, owners_of};
use super::told::{file_outcome, is_signed};
use super::vetoes::is_veto;
use super::{BEYOND_ANY_LIFETIME, Outbox, OutboxError, Stored, Submitted};
use crate::debits::Need;
use crate::holds::hold_ended_by;
use crate::waits::POLL_INTERVAL;
use crate::{Client, Filed, ReadError, Resolution, SubmitError};

const SECOND: Duration = Duration::from_secs(1);
/// An order with other contents is waited for this long. If it was sent, it then has a receipt (P6).
const CONTEST_WAIT: Duration = Duration::from_secs(10);

pub(super) struct Request<'a> {
    outbox: &'a Outbox,
    client: &'a Client,
    order: &'a Order,
    /// The same, as it was given.
    wanted: Transfer,
    owners: BTreeSet<WalletId>,
    lifetime: Duration,
    /// No wait moves a deadline that the caller has chosen.
    cut_off: Option<Timestamp>,
    /// The latest attempt that this call knows of.
    pub attempt: Transfer,
}

impl<'a> Request<'a> {
    pub async fn new(outbox: &'a Outbox, order: &'a Order) -> Result<Self, OutboxError> {
        let (client, wanted) = (&outbox.client, order.unsigned()?);
        // Only a network's own validators can say what has expired on it.
        if order.network != client.network().committee().network() {
            return Err(TransferError::WrongNetwork.into());
        }
        let (owners, lifetime) =
            (owners_of(&wanted, |it| client.acts_for(it)), client.lifetime_of(order).await);
        let cut_off = client.cut_off_of(order);
        Ok(Self {
            outbox,
            client,
            order,
            attempt: wanted.clone(),
            wanted,
            owners,
            lifetime,
            cut_off,
        })
    }

    /// The reference's outcome, or else an order that is stored and safe to sign.
    pub async fn take_up(&mut self) -> Result<Stored, OutboxError> {
        let stored = self.find_or_file().await;
        // An outbox that never heard of the rejection may have paid the reference since.
        if let Err(OutboxError::Undone(_)) = stored
            && let Some(found) = Box::pin(self.find_outcome(Need::After(Instant::now()))).await?
        {
            return self.if_same(found);
        }
        stored
    }

    async fn find_or_file(&mut self) -> Result<Stored, OutboxError> {
        let began = Instant::now();
        loop {
            if let Some(paid) = Box::pin(self.read_ahead()).await? {
                return self.if_same(paid);
            }
            let Some(filed) = self.file().await? else {
                self.cut_off = self.cut_off.map(|it| it - SECOND);
                tokio::time::sleep(SECOND).await;
                continue;
            };
            self.note(filed.transfer());
            let found = match &filed {
                _ if filed.is_applied() => None,
                Stored::Settled(..) => self
                    .find_outcome(Need::After(Instant::now()))
                    .await?
                    .filter(|it| !is_veto(it.transfer())),
                Stored::Open(told)
                    if is_signed(told) && self.latest().await?.is_some_and(|it| it.was_told()) =>
                {
                    match Box::pin(self.client.resolve(told)).await {
                        Ok(_) => continue,
                        Err(SubmitError::Expired(_)) => return Err(OutboxError::Undone(told.id())),
                        Err(_) => return Err(ReadError::Unconfirmed.into()),
                    }
                }
                open => self.find_outcome(Need::Until(open.transfer().deadline())).await?,
            };
            match self.if_same(found.unwrap_or(filed)) {
                Err(OutboxError::Contested(_)) if began.elapsed() < CONTEST_WAIT => {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                Ok(Stored::Open(stored)) if !self.can_sign(&stored) => {
                    if let Err(SubmitError::Unknown(_)) =
                        Box::pin(self.client.resolve(&stored)).await
                    {
                        return Err(ReadError::Unconfirmed.into());
                    }
                }
                answer => return answer,
            }
        }
    }

    /// What the end of one attempt means for the reference, or `None` if another is due.
    ///
    /// A receipt, an expiry and a refusal are about one transfer. So nothing says "not paid" until
    /// that transfer can no longer take effect, and no other has paid the reference.
    pub async fn conclude(
        &self,
        (sent, mut result): Submitted,
        is_new: bool,
    ) -> Result<Option<Submitted>, OutboxError> {
        if let Err(SubmitError::Refused(refusal)) = result {
            result = Box::pin(self.client.outlast_refusal(&sent, refusal)).await;
        }
        self.outbox.debits.witness(result.iter().map(|receipt| (&sent, &**receipt)));
        match &result {
            Ok(receipt) if receipt.entry().outcome != Outcome::Applied => {}
            Ok(_) | Err(SubmitError::Unknown(_)) => return Ok(Some((sent, result))),
            Err(SubmitError::Expired(_)) if !is_new => return Ok(None),
            Err(_) => {}
        }
        let mut is_early = false;
        if let Some(latest) = self.latest().await? {
            if latest.order.id() == sent.id() {
                is_early = latest.is_early;
            } else if self.holder(latest, &sent).await.is_some() {
                return Ok(None);
            }
        }
        if let Some(found) = self.find_outcome(Need::After(Instant::now())).await?
            && let Stored::Settled(transfer, receipt) = self.if_same(found)?
        {
            return Ok(Some((transfer, Ok(receipt))));
        }
        match result {
            Ok(receipt) if !is_early && !self.is_final(&sent, &receipt) => {
                Err(OutboxError::Unpaid((sent, receipt).into()))
            }
            result => Ok(Some((sent, result))),
        }
    }

    /// Files what the debits may not show for ever, before the caller hears it: a rejection, which an accepted
    /// loss can undo, and another outbox's payment, which a horizon hides.
    pub async fn tell(&self, answer: Submitted) -> Result<Submitted, OutboxError> {
        let (sent, Ok(receipt)) = &answer else { return Ok(answer) };
        let is_rejected = receipt.entry().outcome != Outcome::Applied;
        if !(is_rejected || self.outbox.debits.has_horizon())
            || !self.client.uses_up_reference(sent, receipt)
        {
            return Ok(answer);
        }
        if is_rejected {
            return Box::pin(self.outbox.note_rejection(sent)).await.map(|()| answer);
        }
        let blank = |it: Transfer, signer: Signatory| it.with_signature(signer.key, &[0; 64]);
        let order = sent.signers().try_fold(sent.clone(), blank)?;
        for &wallet in self.owners.iter().filter(|&&it| is_owner(it, sent)) {
            file_outcome(&*self.outbox.storage, wallet, &order).await?;
        }
        Ok(answer)
    }

    /// After `duplicate_reference`, a transfer that this outbox may never find has used up the reference.
    fn is_final(&self, transfer: &Transfer, receipt: &Verified<Receipt>) -> bool {
        let outcome = receipt.entry().outcome;
        matches!(outcome, Outcome::Rejected { reason: Rejection::DuplicateReference, .. })
            || self.client.uses_up_reference(transfer, receipt)
    }

    fn if_same(&self, stored: Stored) -> Result<Stored, OutboxError> {
        match stored {
            _ if Outbox::is_repeat(stored.transfer(), &self.wanted) => Ok(stored),
            Stored::Settled(other, _) => Err(OutboxError::ReferenceInUse(other.id())),
            open => Err(OutboxError::Contested(open.transfer().id())),
        }
    }

    fn note(&mut self, stored: &Transfer) {
        if Outbox::is_repeat(stored, &self.wanted) {
            self.attempt = stored.clone();
        }
    }

    /// A stored order that has a replaced key, leaves out a payer or outlives the cut-off must run out unsigned.
    fn can_sign(&self, stored: &Transfer) -> bool {
        self.cut_off.is_none_or(|it| stored.deadline() <= it)
            && stored.signers().count() == self.order.signers.len()
            && stored.signers().all(|signer| self.order.signers.contains(&signer))
            && self.owners.iter().all(|&wallet| is_owner(wallet, stored))
    }

    /// The owners whose debits may have the reference. A resolver of others' money may lack a pass.
    fn wallets_to_read(&self) -> Vec<WalletId> {
        let pays = |wallet| self.wanted.legs().any(|leg| leg.from == wallet);
        self.owners.iter().copied().filter(|&it| pays(it) || self.client.acts_for(it)).collect()
    }

    fn patience(&self) -> Duration {
        self.lifetime + self.client.directory().config.resolve_timeout
    }

    /// Reads the debits before an order is dated. That may take longer than it would live. And a reading
    /// shows the ledger's time, so a wrong clock cannot store a deadline that blocks the reference.
    ///
    /// It reads nothing if the stored order is applied, but gives that.
    async fn read_ahead(&mut self) -> Result<Option<Stored>, OutboxError> {
        let (debits, mut wallets) = (&self.outbox.debits, self.wallets_to_read());
        if wallets.is_empty() {
            wallets.push(WalletId::NOBODY);
        }
        let need = Need::Until(self.client.now().await + self.lifetime);
        if wallets.iter().all(|&wallet| debits.has_read(wallet, need)) {
            return Ok(None);
        }
        if let Some(Filed { order, .. }) = self.latest().await? {
            self.note(&order);
            if let Ok(Resolution::Settled(sent, receipt)) = self.client.lookup(&order).await
                && receipt.entry().outcome == Outcome::Applied
            {
                return Ok(Some(Stored::Settled(sent, receipt)));
            }
        }
        // A first reading of a long statement is out of date when it ends, but makes the next one quick.
        for wallet in wallets.repeat(2) {
            let need = Need::Until(self.client.now().await + self.lifetime);
            debits.read_for(wallet, need, self.patience()).await?;
        }
        Ok(None)
    }

    /// The transfer that has used up the reference, through whichever outbox.
    async fn find_outcome(&self, need: Need) -> Result<Option<Stored>, OutboxError> {
        let (reference, ended) = (self.order.reference, hold_ended_by(&self.wanted));
        // A hold owns its reference. Every desk would give that one, and get the first desk's receipt.
        if let Some(id) = ended
            && Box::pin(self.client.find_hold(id)).await?.record.transfer.reference() == reference
        {
            return Err(OutboxError::ReferenceInUse(id));
        }
        for wallet in self.wallets_to_read() {
            let finding = self.outbox.debits.fetch(wallet, reference, need, self.patience());
            if let Some((transfer, receipt)) = finding.await? {
                // The ledger ends a hold once, and a second desk must hear that it came too late.
                let is_rival = ended.is_some() && hold_ended_by(&transfer) == ended;
                return Ok((!is_rival).then_some(Stored::Settled(transfer, receipt)));
            }
        }
        Ok(None)
    }

    /// In the layout and with the deadline by which a payment claims its reference for its payers.
    /// There is one such deadline in each second, so a short default life may have to wait for the next.
    async fn date(&self) -> Result<Transfer, TransferError> {
        let latest = self.client.now().await + self.lifetime;
        let latest = self.cut_off.map_or(latest, |it| it.min(latest));
        let is_named = self.client.network().committee().configuration().rules().named_payers
            && debited_by(&self.wanted).next().is_some();
        let payers = self.owners.iter().filter(|_| is_named);
        let mut order =
            Order { deadline: latest.claiming(payers.clone().count()), ..self.order.clone() };
        let first_of = |&payer: &WalletId| order.signers.iter().find(|it| it.wallet == payer);
        let firsts = Vec::from_iter(payers.filter_map(first_of).copied());
        order.signers.sort_by_key(|signer| !firsts.contains(signer));
        if self.cut_off.is_none() && latest.since(order.deadline) > self.lifetime / 4 {
            order.deadline = order.deadline + SECOND;
            tokio::time::sleep(order.deadline.since(latest)).await;
        }
        order.unsigned()
    }

    /// Files the order under each of its wallets, and gives the one that holds the reference here.
    /// All writers go through the wallets in the same order, so rivals agree on the first.
    ///
    /// It gives `None` if the order of this second has been made before, and rejected.
    async fn file(&self) -> Result<Option<Stored>, OutboxError> {
        if let Some(settled) = Box::pin(self.settled_elsewhere()).await? {
            return Ok(Some(settled));
        }
        let mut chosen = Stored::New(self.date().await?);
        for wallet in filing_wallets(&self.wanted) {
            let (order, mut attempt) = (chosen.transfer().clone(), 0);
            while let Some(filed) = self.outbox.storage.file(wallet, attempt, &order).await? {
                let is_this = filed.order == order;
                attempt = filed.attempt + 1;
                if !self.concerns(wallet, &filed.order) {
                    if self.owners.contains(&wallet) {
                        continue;
                    }
                    break;
                }
                match self.holder(filed, &order).await {
                    None if is_this => return Ok(None),
                    None => continue,
                    Some(Stored::Open(_)) if is_this => {}
                    Some(Stored::Open(it)) if Outbox::is_repeat(&it, &self.wanted) => {
                        chosen = Stored::Open(it);
                    }
                    other => return Ok(other),
                }
                break;
            }
        }
        Ok(Some(chosen))
    }

    /// The outcome of an early or told order in another store. Only an early one's expiry leaves the reference free.
    async fn settled_elsewhere(&self) -> Result<Option<Stored>, OutboxError> {
        for storage in &self.outbox.heeded {
            for &wallet in &self.owners {
                if let Some(filed) = storage.latest(wallet, self.order.reference).await?
                    && (filed.is_early || filed.was_told())
                    && is_owner(wallet, &filed.order)
                {
                    if filed.was_told() {
                        // One that a loss has undone has no outcome until its deadline.
                        _ = self.client.resolve(&filed.order).await;
                    }
                    match self.client.lookup(&filed.order).await? {
                        Resolution::Settled(sent, receipt) => {
                            return Ok(Some(Stored::Settled(sent, receipt)));
                        }
                        Resolution::Expired(_) if filed.was_told() => {
                            return Err(OutboxError::Undone(filed.order.id()));
                        }
                        Resolution::Expired(_) => {}
                        Resolution::Pending | Resolution::Absent => {
                            return Err(ReadError::Unconfirmed.into());
                        }
                    }
                }
            }
        }
        Ok(None)
    }

    /// Whether an order that is filed under `wallet` is this one, or competes with it for that wallet's
    /// reference. It does not if the wallet only takes part in either, as a provider does.
    fn concerns(&self, wallet: WalletId, stored: &Transfer) -> bool {
        let only_takes_part =
            !is_owner(wallet, stored) && stored.signers().any(|it| it.wallet == wallet);
        (self.owners.contains(&wallet) && !only_takes_part)
            || Outbox::is_repeat(stored, &self.wanted)
    }

    async fn latest(&self) -> Result<Option<Filed>, OutboxError> {
        for &wallet in &self.owners {
            let latest = self.outbox.storage.latest(wallet, self.order.reference).await?;
            if let Some(filed) = latest.filter(|it| self.concerns(wallet, &it.order)) {
                return Ok(Some(filed));
            }
        }
        Ok(None)
    }

    /// A filed order with its outcome, unless it has left the reference free for one that is `recent`.
    async fn holder(&self, filed: Filed, recent: &Transfer) -> Option<Stored> {
        let (was_told, Filed { order, is_early, .. }) = (filed.was_told(), filed);
        // A wrong clock has dated it. No reading serves such a deadline, so nobody has signed it.
        let is_misdated = order.deadline() > recent.deadline() + BEYOND_ANY_LIFETIME
            && order.deadline().payer_count().is_some();
        match Box::pin(self.client.lookup(&order)).await {
            Ok(Resolution::Expired(_)) if !was_told => None,
            Ok(Resolution::Settled(sent, receipt)) => {
                (is_early || self.is_final(&sent, &receipt)).then(|| Stored::Settled(sent, receipt))
            }
            _ => (!is_misdated).then_some(Stored::Open(order)),
        }
    }
}
