//! Pays many orders at once through one outbox. The API and `pay-file` both use it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_client::{
    Client, Need, Outbox, OutboxError, ReadError, Resolution, SignError, Signer, SubmitError,
};
use tidewater_protocol::{
    Action, Digest, NetworkId, Order, Outcome, Receipt, Reference, Rejection, Signatory, Timestamp,
    Transfer, TransferId, Verified, WalletId, WalletKey,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::orders::{Applied, Orders};
use crate::survey::Surveyor;
use crate::{Payment, RETRY_DELAY, Status, Store};

/// The most orders under way. At 0.8 s for a receipt, that allows 40,000 a second.
const MAX_OPEN: usize = 32_768;
/// The most of one wallet that have a deadline but no signature yet. They share a sync of the database.
const MAX_UNSIGNED: usize = 4096;
/// The same with an outside signer, which may take a second for each, one after another.
const MAX_UNSIGNED_OUTSIDE: usize = 16;
/// How often the debits that have been seen are stored. The rest are read again after a kill.
const CATCH_UP_INTERVAL: Duration = Duration::from_secs(1);
/// How long that may take at the end. What others have paid meanwhile can be long to read.
const FINISH_TIMEOUT: Duration = Duration::from_secs(5);

/// What a wallet is to do, once.
#[derive(Clone)]
pub struct Instruction {
    /// Whose keys sign it.
    pub wallet: WalletId,
    /// The idempotency key.
    pub reference: Reference,
    /// A payment, or a step of a hold.
    pub action: Action,
    /// Free text, which every member can read.
    pub memo: Vec<u8>,
}

/// An outbox in a database, with the keys of some wallets.
pub struct Payer {
    pub(crate) client: Client,
    pub(crate) outbox: Outbox,
    pub(crate) orders: Arc<Orders>,
    wallets: BTreeMap<WalletId, Arc<Keys>>,
    /// If there are several wallets, it too signs each order that debits one (E32).
    group_key: Option<Signer>,
    surveyor: Arc<Surveyor>,
    open: Arc<Semaphore>,
}

struct Keys {
    signers: Vec<Signer>,
    unsigned: Arc<Semaphore>,
    /// When an outside signer last failed, and why. A wrong PIN must not be tried for every order.
    /// Held while one signs, since some tokens fail under two logins at once.
    last_failure: Mutex<Option<(Instant, String)>>,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Outbox(#[from] OutboxError),
    #[error("{0}")]
    Signer(String),
    #[error(
        "to pay from several wallets, a connector needs protocol version 5; \
         until the members have raised the network to that, run one connector for each wallet"
    )]
    NoGroupKeys,
    #[error("transfer {0} has paid this reference")]
    Paid(TransferId),
    #[error("it has not been sent yet")]
    Late,
}

impl Payer {
    /// The most transfers that a review asks the validators for at once.
    pub(crate) const MAX_LOOKUPS: usize = 512;

    /// Every key that is given for a wallet signs each of its orders.
    pub fn new(
        client: Client,
        store: Store,
        keys: Vec<(WalletId, Signer)>,
    ) -> Result<Arc<Self>, SignError> {
        let mut grouped = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (wallet, signer) in keys {
            client.read_with(wallet, &signer)?;
            grouped.entry(wallet).or_default().insert(signer.id(), signer);
        }
        let all = Vec::from_iter(grouped.keys().copied());
        let first = grouped.values().flat_map(BTreeMap::values).min_by_key(|it| it.is_outside());
        let network = client.network().committee().network();
        let group_key =
            first.filter(|_| all.len() > 1).map(|it| group_key(it, network)).transpose()?;
        let wallets =
            grouped.into_iter().map(|(wallet, it)| (wallet, Keys::new(it.into_values().collect())));
        let orders = Arc::new(Orders::new(store.clone(), all.iter().copied().collect()));
        let outbox = Outbox::with_storage(client.clone(), orders.clone());
        let surveyor = Surveyor::new(outbox.clone(), store, all);
        let (wallets, open) = (wallets.collect(), Semaphore::new(MAX_OPEN).into());
        let payer = Arc::new(Self { client, outbox, orders, wallets, group_key, surveyor, open });
        tokio::spawn(keep_caught_up(Arc::downgrade(&payer)));
        Ok(payer)
    }

    /// The wallet that a caller has named, or the only one.
    pub(crate) fn wallet(&self, named: Option<WalletId>) -> Result<WalletId, String> {
        match (named, self.wallets.keys().next()) {
            (Some(it), _) if self.wallets.contains_key(&it) => Ok(it),
            (Some(it), _) => Err(format!("the connector has no --key for {it}")),
            (None, None) => Err("the connector was started without a --key".into()),
            (None, Some(&only)) if self.wallets.len() == 1 => Ok(only),
            (None, Some(_)) => Err("the connector has several wallets; name one in `from`".into()),
        }
    }

    /// Waits for room, and starts the order. That goes on whether or not its outcome is awaited.
    /// The wallet must be one of those that [`Self::new`] was given.
    pub async fn start(
        self: &Arc<Self>,
        instruction: Instruction,
    ) -> impl Future<Output = Payment> + use<> {
        self.start_until(instruction, Timestamp::NEVER).await
    }

    /// The same, but it stays pending if its deadline would be later than `until`.
    pub async fn start_until(
        self: &Arc<Self>,
        instruction: Instruction,
        until: Timestamp,
    ) -> impl Future<Output = Payment> + use<> {
        let unsigned =
            self.wallets[&instruction.wallet].unsigned.clone().acquire_owned().await.ok();
        let (payer, open) = (self.clone(), self.open.clone().acquire_owned().await);
        self.client.await_room().await;
        let task = tokio::spawn(async move {
            let _open = open;
            payer.carry_out(instruction, until, unsigned).await.unwrap_or_else(Payment::from)
        });
        async { task.await.expect("it is never cancelled") }
    }

    async fn carry_out(
        &self,
        instruction @ Instruction { wallet, reference, .. }: Instruction,
        until: Timestamp,
        unsigned: Option<OwnedSemaphorePermit>,
    ) -> Result<Payment, Failure> {
        let applied = self.orders.applied(reference).await?;
        let mut order = self.order(&instruction).await;
        if let Some(applied) = applied {
            return Ok(applied.answer(&order)?);
        } else if order.deadline > until {
            return Err(Failure::Late);
        }
        let others = self.group_key.as_ref().map(|_| self.surveyor.clone());
        if let Some(others) = &others {
            // A survey must not use up the order's time.
            others.prepare(order.deadline).await?;
            order = self.order(&instruction).await;
        }
        let committee = self.client.network().committee();
        let pays = matches!(order.action, Action::Pay { .. } | Action::Hold { .. });
        let has_group_keys = committee.configuration().has_group_keys();
        if self.group_key.is_some() && pays && !has_group_keys {
            let paid = self.surveyor.paid(reference, Need::After(Instant::now())).await?;
            return Ok(self.fetch(paid.ok_or(Failure::NoGroupKeys)?).await?.answer(&order)?);
        }
        let debits = || order.action.legs().iter().any(|leg| self.wallets.contains_key(&leg.from));
        let group_key = self.group_key.clone().filter(|_| has_group_keys && debits());
        order.signers.extend(group_key.iter().map(|it| Signatory::first_key_of(it.id())));
        // An order that is stored holds its reference until it has expired, even an invalid one.
        let validity = order.action.check(&order.signers, order.deadline.claiming(1), &committee);
        validity.map_err(OutboxError::from)?;
        let (signed, unsigned) = (Arc::new(OnceLock::new()), Mutex::new(unsigned));
        let (signing, keys) = (signed.clone(), self.wallets[&wallet].clone());
        let sign = move |transfer: &Transfer| {
            signing.get_or_init(|| transfer.id());
            let place = unsigned.lock().expect("nothing panics with it").take();
            let (keys, transfer) = (keys.clone(), transfer.clone());
            let (others, group_key) = (others.clone(), group_key.clone());
            Box::pin(async move {
                if transfer.deadline() > until {
                    return Err(Failure::Late);
                }
                if let Some(others) = others
                    && let Some(id) =
                        others.paid(reference, Need::Until(transfer.deadline())).await?
                {
                    return Err(Failure::Paid(id));
                }
                let transfer = keys.sign(transfer).await.inspect(|_| drop(place))?;
                cosign(group_key.as_slice(), transfer).map_err(Failure::Signer)
            }) as futures_util::future::BoxFuture<'static, _>
        };
        let (transfer, result) = match self.outbox.submit(&order, sign).await {
            Ok((transfer, Ok(receipt))) => {
                self.or_earlier_ending(transfer, receipt).await.map(|it| (it.0, Ok(it.1)))?
            }
            Err(Failure::Paid(id)) => return Ok(self.fetch(id).await?.answer(&order)?),
            // The order that is in the way may itself have been refused, and never signed.
            Err(in_use) if !pays && in_use.is_about_another_order() => {
                let paid = self.surveyor.paid(reference, Need::After(Instant::now())).await?;
                return Ok(self.fetch(paid.ok_or(in_use)?).await?.answer(&order)?);
            }
            open => open?,
        };
        if result.iter().any(|it| is_doubtful_rejection(it, pays && signed.get().is_some()))
            && self.group_key.is_some()
            && let Some(id) = self.surveyor.paid(reference, Need::After(Instant::now())).await?
        {
            return Ok(self.fetch(id).await?.answer(&order)?);
        }
        let payment = Payment::of(transfer.id(), &result);
        if let (Status::Applied, Ok(receipt)) = (payment.status, result) {
            let is_filed = signed.get() == payment.id.as_ref();
            self.orders.note(Applied::new(transfer, &receipt), is_filed).await;
        }
        Ok(payment)
    }

    /// A settlement or release claims no reference. Unless the ledger has found its hold open, the same
    /// instruction may have ended that through another outbox, and that transfer is then the answer.
    async fn or_earlier_ending(
        &self,
        transfer: Transfer,
        receipt: Verified<Receipt>,
    ) -> Result<(Transfer, Verified<Receipt>), OutboxError> {
        if let Outcome::Rejected { reason: Rejection::NoHold | Rejection::WrongKey, .. } =
            receipt.entry().outcome
            && let Ok(Action::Settle { hold, .. } | Action::Release { hold, .. }) =
                transfer.action()
            && let hold = Box::pin(self.client.find_hold(hold)).await?
            && let Some(it) =
                Box::pin(self.client.hold_ending(&hold, hold.terms.legs[0].from)).await?
            && it.transfer.reference() == transfer.reference()
            && let Some(receipt) = it.receipt
        {
            let (is_repeat, id) = (Outbox::is_repeat(&it.transfer, &transfer), it.transfer.id());
            return is_repeat
                .then(|| (it.transfer, Verified::assume(receipt)))
                .ok_or(OutboxError::ReferenceInUse(id));
        }
        Ok((transfer, receipt))
    }

    /// What has become of a reference, whichever outbox has paid it. It sends nothing.
    pub(crate) async fn find(&self, reference: Reference) -> Result<Option<Payment>, OutboxError> {
        if let Some(it) = self.orders.applied(reference).await? {
            return Ok(Some(Payment::applied(it.transfer.id(), it.position, it.date)));
        }
        let paid = self.surveyor.paid(reference, Need::After(Instant::now())).await?;
        let (id, resolution) = match paid {
            Some(id) => (id, self.client.lookup(id).await?),
            None => match self.orders.latest(reference).await? {
                Some(it) => (it.order.id(), self.client.lookup(&it.order).await?),
                None => return Ok(None),
            },
        };
        let result = match resolution {
            Resolution::Settled(transfer, receipt) => {
                let (transfer, receipt) = self.or_earlier_ending(transfer, receipt).await?;
                return Ok(Some(Payment::of(transfer.id(), &Ok(receipt))));
            }
            Resolution::Expired(proof) => Err(SubmitError::Expired(proof)),
            Resolution::Absent | Resolution::Pending => Err(SubmitError::Unknown(id)),
        };
        Ok(Some(Payment::of(id, &result)))
    }

    /// What has become of each instruction. It is `pending` if it has yet to be paid. It sends nothing.
    pub async fn review(
        &self,
        all: impl Iterator<Item = &Instruction>,
    ) -> Result<Vec<Payment>, OutboxError> {
        let (now, lookups) = (Instant::now(), Semaphore::new(Self::MAX_LOOKUPS));
        let unapplied = self.orders.unapplied().await?;
        let outcome = async |instruction @ &Instruction { wallet, reference, .. }| {
            let mut applied = self.orders.applied(reference).await?;
            if applied.is_none()
                && let Some(id) = self.outbox.paid(wallet, reference, now).await?
            {
                let _turn = lookups.acquire().await;
                applied = Some(self.fetch(id).await?);
            }
            if let Some(applied) = applied {
                let answer = applied.answer(&self.order(instruction).await);
                return Ok(answer.unwrap_or_else(|it| Failure::from(it).into()));
            }
            if let Some(order) = unapplied.get(&reference)
                && let _turn = lookups.acquire().await
                && let Resolution::Settled(_, receipt) = Box::pin(self.client.lookup(order)).await?
                && receipt.entry().outcome != Outcome::Applied
                && self.client.uses_up_reference(order, &receipt)
            {
                return Ok(Payment::of(order.id(), &Ok(receipt)));
            }
            Ok(Failure::Late.into())
        };
        stream::iter(all).map(&outcome).buffered(MAX_UNSIGNED).try_collect().await
    }

    /// Gets and notes a transfer that is on a statement.
    pub(crate) async fn fetch(&self, id: TransferId) -> Result<Applied, OutboxError> {
        let Resolution::Settled(transfer, receipt) = Box::pin(self.client.lookup(id)).await? else {
            return Err(ReadError::Unconfirmed.into());
        };
        let applied = Applied::new(transfer, &receipt);
        self.orders.note(applied.clone(), false).await;
        Ok(applied)
    }

    async fn order(&self, Instruction { wallet, reference, action, memo }: &Instruction) -> Order {
        let signers = self.wallets[wallet]
            .signers
            .iter()
            .map(|it| Signatory { wallet: *wallet, key: it.id() });
        let order = self.client.order_for(signers.collect(), action.clone()).await;
        Order { reference: *reference, memo: memo.clone(), ..order }
    }

    /// Stores what spares the next run from asking the validators.
    pub async fn finish(&self) {
        _ = self.orders.flush().await;
        _ = tokio::time::timeout(FINISH_TIMEOUT, self.outbox.catch_up()).await;
    }
}

/// Ed25519 always gives the same signature, so every copy with this key gets the same, and stores nothing.
/// But threshold signers draw their nonces at random, and their signatures verify just as well.
fn group_key(key: &Signer, network: NetworkId) -> Result<Signer, SignError> {
    // The tag is that of no transfer and no document.
    let sign = || key.signature(&[b"\x11?", &network.0[..], b"tidewater group key"].concat());
    let secret = sign()?;
    if sign()? != secret {
        let why = "it signs one message in several ways, so copies would not agree on a group key; \
            add a --key that is in a file, which needs no money";
        return Err(SignError::Failed(key.id(), std::io::Error::other(why)));
    }
    Ok(WalletKey::from_seed(&Digest::sha256(&secret).0).into())
}

/// "Rejected" tells the caller to pay anew, so it must hold for every wallet. The ledger has just said
/// so of a new payment, if it found the keys right and the group's claim free.
fn is_doubtful_rejection(receipt: &Receipt, is_new_payment: bool) -> bool {
    let Outcome::Rejected { reason, .. } = receipt.entry().outcome else { return false };
    !is_new_payment || matches!(reason, Rejection::DuplicateReference | Rejection::WrongKey)
}

impl Failure {
    fn is_about_another_order(&self) -> bool {
        matches!(self, Self::Outbox(OutboxError::ReferenceInUse(_) | OutboxError::Contested(_)))
    }
}

async fn keep_caught_up(payer: Weak<Payer>) {
    while let Some(outbox) = payer.upgrade().map(|it| it.outbox.clone()) {
        if let Err(error) = outbox.catch_up().await {
            tracing::debug!(%error, "cannot store the debits just now");
        }
        tokio::time::sleep(CATCH_UP_INTERVAL).await;
    }
}

impl Keys {
    fn new(signers: Vec<Signer>) -> Arc<Self> {
        let is_outside = signers.iter().any(Signer::is_outside);
        let places = if is_outside { MAX_UNSIGNED_OUTSIDE } else { MAX_UNSIGNED };
        Self { signers, unsigned: Semaphore::new(places).into(), last_failure: None.into() }.into()
    }

    async fn sign(self: Arc<Self>, transfer: Transfer) -> Result<Transfer, Failure> {
        if !self.signers.iter().any(Signer::is_outside) {
            return cosign(&self.signers, transfer).map_err(Failure::Signer);
        }
        let signing = tokio::task::spawn_blocking(move || {
            let mut last_failure = self.last_failure.lock().expect("nothing panics with it");
            match last_failure.clone() {
                Some((at, why)) if at.elapsed() < RETRY_DELAY => Err(why),
                _ => cosign(&self.signers, transfer)
                    .inspect_err(|why| *last_failure = Some((Instant::now(), why.clone()))),
            }
        });
        signing.await.unwrap_or_else(|error| Err(error.to_string())).map_err(Failure::Signer)
    }
}

fn cosign(signers: &[Signer], transfer: Transfer) -> Result<Transfer, String> {
    let signed = signers.iter().try_fold(transfer, |it, signer| signer.cosign(&it));
    signed.map_err(|error| error.to_string())
}

impl From<Failure> for Payment {
    fn from(failure: Failure) -> Self {
        // An earlier call may have paid it, whatever has stopped this one.
        let (status, id) = match failure {
            Failure::Outbox(OutboxError::ReferenceInUse(id)) => (Status::Conflict, Some(id)),
            Failure::Outbox(OutboxError::Unpaid(ref it)) => (Status::Refused, Some(it.0.id())),
            Failure::Outbox(OutboxError::Invalid(_)) | Failure::NoGroupKeys => {
                (Status::Refused, None)
            }
            _ => (Status::Pending, None),
        };
        Self::without_receipt(status, id, failure)
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use sha2::{Digest as _, Sha512};

    use super::*;

    #[test]
    fn a_signer_with_random_nonces_gives_no_group_key() {
        let point = |scalar| EdwardsPoint::mul_base(&scalar).compress().0;
        let (secret, network) = (Scalar::from(7_u8), NetworkId(Default::default()));
        let key_with = |nonce: fn() -> u128| {
            let signer = Signer::new(WalletId(point(secret)), move |message| {
                let nonce = Scalar::from(nonce());
                let hash = Sha512::digest([&point(nonce), &point(secret), message].concat());
                let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
                Ok([point(nonce), response.to_bytes()].concat())
            });
            group_key(&signer, network).map(|it| it.id())
        };
        assert_eq!(key_with(|| 5).unwrap(), key_with(|| 5).unwrap());
        assert!(matches!(key_with(rand::random), Err(SignError::Failed(..))));
    }
}
