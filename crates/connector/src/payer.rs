//! Pays many orders at once through one outbox. The API and `pay-file` both use it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use tidewater_client::{
    Client, Need, Outbox, OutboxError, SignError, Signer, SubmitError, hold_life,
};
use tidewater_protocol::{
    Action, Order, Reference, Signatory, Timestamp, Transfer, TransferId, WalletId,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::alone::Alone;
use crate::group::{Group, Inherited};
use crate::keys::Keys;
use crate::links::LinkReader;
use crate::orders::{Applied, Orders};
use crate::payment::Denial;
use crate::survey::Surveyor;
use crate::{Payment, Store};

/// The most orders under way. At 0.8 s for a receipt, that allows 40,000 a second.
const MAX_OPEN: usize = 32_768;
/// How often the debits that have been seen are stored. The rest are read again after a kill.
const CATCH_UP_INTERVAL: Duration = Duration::from_secs(1);
/// How long that may take at the end. What others have paid meanwhile can be long to read.
const FINISH_TIMEOUT: Duration = Duration::from_secs(5);

const NO_GROUP_KEYS: &str = "to pay from several wallets, a connector needs protocol version 5; \
    until the members have raised the network to that, run one connector for each wallet";
const NO_COMMON_GROUP_KEY: &str = "these wallets have been in different connectors, or all their keys \
    have changed; stop every copy for a minute, and start each with the same --group-key";

/// What an operator may choose.
#[derive(Default)]
pub struct PayerOptions {
    /// How far back the debits are read, if not to their beginning.
    pub horizon: Option<Duration>,
    /// What the group key is made from, in place of the one that the wallets name.
    pub group_key: Option<Signer>,
    /// Whether the wallets that were linked under any other group key are left out.
    pub is_apart: bool,
    /// Another outbox [to heed](Outbox::heeding).
    pub heeded: Option<Outbox>,
    /// Whether copies with other wallets may get the same references. It then pays nothing without their group key.
    pub has_copies: bool,
}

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

#[derive(Clone, Copy)]
pub(crate) struct Times {
    /// The latest deadline that the order may have.
    pub until: Timestamp,
    /// A hold's life. It counts from when the order is dated, so no wait shortens it.
    pub hold_life: Option<Duration>,
}

/// Whether a group key claims an order's reference (E32).
#[derive(Clone)]
pub(crate) enum Claim {
    None,
    Group(Signer),
    /// None does, for as long as the wallet names none.
    Alone,
}

/// An outbox in a database, with the keys of some wallets.
pub struct Payer {
    pub(crate) client: Client,
    pub(crate) outbox: Outbox,
    pub(crate) orders: Arc<Orders>,
    pub(crate) wallets: BTreeMap<WalletId, Arc<Keys>>,
    pub(crate) surveyor: Arc<Surveyor>,
    /// If there are several wallets, its key too signs each order that debits one (E32).
    group: Option<Group>,
    alone: Alone,
    has_copies: bool,
    open: Arc<Semaphore>,
}

/// Why a call has no outcome. An earlier one may have paid, so none of these is a "no".
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Outbox(#[from] OutboxError),
    #[error("{0}")]
    Signer(String),
    #[error("{0}")]
    Shared(String),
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
        options: PayerOptions,
    ) -> Result<Arc<Self>, SignError> {
        let mut grouped = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (wallet, signer) in keys {
            client.read_with(wallet, &signer)?;
            grouped.entry(wallet).or_default().insert(signer.id(), signer);
        }
        let all = Vec::from_iter(grouped.keys().copied());
        let first = grouped.values().flat_map(BTreeMap::values).min_by_key(|it| it.is_outside());
        let network = client.network().committee().network();
        let group = match (&options.group_key, first.filter(|_| all.len() > 1)) {
            (Some(key), _) => Some(Group::given(key, network)?),
            (None, first) => first.map(|key| Group::proposed_by(key, network)).transpose()?,
        };
        let wallets =
            grouped.into_iter().map(|(wallet, it)| (wallet, Keys::new(it.into_values().collect())));
        let orders = Arc::new(Orders::new(store, all.iter().copied().collect()));
        let outbox = Outbox::with_storage(client.clone(), orders.clone());
        let outbox = options.horizon.into_iter().fold(outbox, Outbox::with_horizon);
        let outbox = options.heeded.into_iter().fold(outbox, Outbox::heeding);
        let has_copies = options.has_copies || group.is_some();
        let link_reader = (has_copies && !all.is_empty()).then(|| {
            LinkReader::new(
                client.clone(),
                group.as_ref().and_then(Group::given_key).filter(|_| options.is_apart),
            )
        });
        let surveyor = Surveyor::new(outbox.clone(), orders.clone(), all, link_reader);
        let (wallets, open) = (wallets.collect(), Semaphore::new(MAX_OPEN).into());
        let payer = Arc::new(Self {
            client,
            outbox,
            orders,
            wallets,
            group,
            alone: Alone::default(),
            has_copies,
            surveyor,
            open,
        });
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
        self.start_with(instruction, Times { until, hold_life: None }).await
    }

    pub(crate) async fn start_with(
        self: &Arc<Self>,
        instruction: Instruction,
        times: Times,
    ) -> impl Future<Output = Payment> + use<> {
        let unsigned =
            self.wallets[&instruction.wallet].unsigned.clone().acquire_owned().await.ok();
        let (payer, open) = (self.clone(), self.open.clone().acquire_owned().await);
        self.client.await_room().await;
        let task = tokio::spawn(async move {
            let _open = open;
            payer.carry_out(instruction, times, unsigned).await.unwrap_or_else(Payment::from)
        });
        async { task.await.expect("it is never cancelled") }
    }

    async fn carry_out(
        self: &Arc<Self>,
        instruction @ Instruction { wallet, reference, .. }: Instruction,
        Times { until, hold_life }: Times,
        unsigned: Option<OwnedSemaphorePermit>,
    ) -> Result<Payment, Failure> {
        if hold_life.is_some() {
            self.client.confirmed_now().await.map_err(OutboxError::from)?;
        }
        let dated = || self.order_with(&instruction, hold_life);
        let (paid, order) = (self.recall(reference).await?, dated().await);
        if let Some(paid) = paid {
            return Ok(paid.answer(&order));
        }
        if order.deadline > until {
            return Err(Failure::Late);
        }
        // An order that is stored holds its reference until it has expired, even an invalid one.
        if self.fault(&order).is_some() {
            Box::pin(self.client.confirm_present()).await.map_err(OutboxError::from)?;
            if let Some(why) = self.fault(&order) {
                return self.deny(&order, Denial::Refused(None, why)).await;
            }
        }
        let Some(claim) = self.claim(wallet, &order).boxed().await? else {
            return self.deny(&order, Denial::Refused(None, NO_COMMON_GROUP_KEY.into())).await;
        };
        if self.has_copies {
            // A survey must not use up the order's time.
            self.surveyor.prepare(dated().await.deadline).await?;
        }
        let mut order = dated().await;
        if let Claim::Group(key) = &claim {
            order.signers.push(Signatory::first_key_of(key.id()));
        }
        self.submit(wallet, &order, claim, until, unsigned).await
    }

    /// It is `None` if the order needs a group key that this copy lacks.
    async fn claim(
        self: &Arc<Self>,
        wallet: WalletId,
        order: &Order,
    ) -> Result<Option<Claim>, Failure> {
        let is_claimed = self.client.network().committee().configuration().rules().group_keys
            && order.action.legs().iter().any(|leg| self.wallets.contains_key(&leg.from));
        Ok(match &self.group {
            _ if !is_claimed => Some(Claim::None),
            Some(group) => {
                let surveyed = self.surveyor.prepare(order.deadline).await?;
                group.key(self, wallet, surveyed).await?.map(Claim::Group)
            }
            None => match self.alone.key(self, wallet, order.deadline).await? {
                Inherited::Nothing => Some(Claim::Alone),
                Inherited::Key(key) => Some(Claim::Group(key)),
                Inherited::Locked => (!self.has_copies).then_some(Claim::None),
            },
        })
    }

    /// The last look before a transfer is signed. Gives the group key that is to sign it too.
    async fn confirm(
        &self,
        claim: Claim,
        wallet: WalletId,
        transfer: &Transfer,
    ) -> Result<Option<Signer>, Failure> {
        let deadline = transfer.deadline();
        if self.has_copies
            && let Some(id) =
                self.surveyor.paid(transfer.reference(), Need::Until(deadline)).await?
        {
            return Err(Failure::Paid(id));
        }
        match claim {
            Claim::Group(key) => Ok(Some(key)),
            Claim::Alone if !self.alone.key(self, wallet, deadline).await?.is_nothing() => {
                Err(Failure::Late)
            }
            Claim::Alone | Claim::None => Ok(None),
        }
    }

    /// Why the newest known epoch cannot take the order.
    fn fault(&self, order: &Order) -> Option<String> {
        let committee = self.client.network().committee();
        if self.group.is_some() && pays(order) && !committee.configuration().rules().group_keys {
            return Some(NO_GROUP_KEYS.into());
        }
        let validity = order.action.check(&order.signers, order.deadline.claiming(1), &committee);
        validity.and_then(|()| order.unsigned()).err().map(|it| it.to_string())
    }

    pub(crate) async fn submit(
        self: &Arc<Self>,
        wallet: WalletId,
        order: &Order,
        claim: Claim,
        until: Timestamp,
        unsigned: Option<OwnedSemaphorePermit>,
    ) -> Result<Payment, Failure> {
        let (keys, unsigned) = (self.wallets[&wallet].clone(), Mutex::new(unsigned));
        let payer = self.clone();
        let signed = Arc::new(OnceLock::new());
        let (signing, wanted) = (signed.clone(), order.clone());
        let sign = move |transfer: &Transfer| {
            signing.get_or_init(|| transfer.id());
            let place = unsigned.lock().expect("nothing panics with it").take();
            let is_wanted = hold_life::is_repeat(&wanted, transfer);
            let (keys, transfer) = (keys.clone(), transfer.clone());
            let (payer, claim) = (payer.clone(), claim.clone());
            let signing = async move {
                if !is_wanted {
                    return Err(OutboxError::Contested(transfer.id()).into());
                }
                if transfer.deadline() > until {
                    return Err(Failure::Late);
                }
                let group_key = payer.confirm(claim, wallet, &transfer).await?;
                let signing = keys.with(move |signers| {
                    signers
                        .iter()
                        .chain(&group_key)
                        .try_fold(transfer, |it, signer| signer.cosign(&it))
                });
                signing.await.inspect(|_| drop(place))
            };
            signing.boxed()
        };
        let denial = match self.outbox.submit(order, sign).await {
            Ok((transfer, Ok(receipt))) => {
                let is_signed = signed.get() == Some(&transfer.id());
                // The ledger has then found the keys right, and the group's claim free.
                let is_proof =
                    is_signed && pays(order) && self.client.uses_up_reference(&transfer, &receipt);
                let settled = Applied::new(transfer, &receipt);
                let Some(denial) = Denial::of(&settled, true).filter(|_| !is_proof) else {
                    self.orders.note(settled.clone(), is_signed).await;
                    return Ok(settled.answer(order));
                };
                denial
            }
            Ok((sent, Err(SubmitError::Unknown(_)))) => {
                return Ok(Payment::pending(Some(sent.id()), "there is no answer yet"));
            }
            Ok((sent, Err(SubmitError::Expired(_)))) => Denial::Expired(sent.id()),
            Ok((sent, Err(SubmitError::Refused(why)))) => {
                Denial::Refused(Some(sent.id()), why.to_string())
            }
            Err(Failure::Outbox(OutboxError::Unpaid(it))) => {
                Denial::Refused(Some(it.0.id()), it.1.entry().outcome.to_string())
            }
            Err(Failure::Outbox(OutboxError::ReferenceInUse(id))) => Denial::InUse(id),
            Err(Failure::Outbox(OutboxError::Undone(id))) => Denial::Undone(id),
            Err(Failure::Paid(id)) => {
                return Ok(self.tell(self.fetch(id).await?).await?.answer(order));
            }
            // The order that is in the way may never have been signed, since the key was paid.
            Err(contest @ Failure::Outbox(OutboxError::Contested(_))) => {
                let user = Box::pin(self.user_of(order.reference, Some(&order.action))).await?;
                return user.map(|it| it.answer(order)).or(Err(contest));
            }
            Err(failure) => return Err(failure),
        };
        self.deny(order, denial).await
    }

    /// A denial is about one order. Another copy may have paid the key, from any of the wallets.
    async fn deny(&self, order: &Order, denial: Denial) -> Result<Payment, Failure> {
        Ok(match Box::pin(self.user_of(order.reference, Some(&order.action))).await? {
            Ok(user) => user.answer(order),
            Err(unused) => Payment::denied(denial, unused),
        })
    }

    pub(crate) async fn order(
        &self,
        Instruction { wallet, reference, action, memo }: &Instruction,
    ) -> Order {
        let signers = self.wallets[wallet]
            .signers
            .iter()
            .map(|it| Signatory { wallet: *wallet, key: it.id() });
        let order = self.client.order_for(signers.collect(), action.clone()).await;
        Order { reference: *reference, memo: memo.clone(), ..order }
    }

    async fn order_with(&self, instruction: &Instruction, life: Option<Duration>) -> Order {
        let mut order = self.order(instruction).await;
        if let (Action::Hold { terms }, Some(life)) = (&mut order.action, life) {
            terms.expiry = hold_life::expiry(self.client.now().await, life);
        }
        order
    }

    /// Stores what spares the next run from asking the validators.
    pub async fn finish(&self) {
        _ = self.orders.flush().await;
        _ = tokio::time::timeout(FINISH_TIMEOUT, self.outbox.catch_up()).await;
    }
}

fn pays(order: &Order) -> bool {
    matches!(order.action, Action::Pay { .. } | Action::Hold { .. })
}

async fn keep_caught_up(payer: Weak<Payer>) {
    while let Some(outbox) = payer.upgrade().map(|it| it.outbox.clone()) {
        if let Err(error) = outbox.catch_up().await {
            tracing::debug!(%error, "cannot store the debits just now");
        }
        tokio::time::sleep(CATCH_UP_INTERVAL).await;
    }
}

impl From<Failure> for Payment {
    fn from(failure: Failure) -> Self {
        Self::pending(None, failure)
    }
}
