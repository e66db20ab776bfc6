//! Pays many orders at once through one outbox, which decides that a key is paid once. The API and
//! `pay-file` both use it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use tidewater_client::{
    Book, Client, Derived, Final, Meaning, Outbox, OutboxAnswer, OutboxError, Question, Reason,
    Scope, Search, SignError, Signer, SubmitError, Used, hold_life,
};
use tidewater_protocol::{
    Action, Order, Outcome, Reference, Rejection, Signatory, Timestamp, Transfer, WalletId,
};
use tokio::sync::Semaphore;

use crate::corridor::{Circle, Exchange, Refunds, Refusal, Sealed, Tags};
use crate::kept_passes::KeptPass;
use crate::keys::{Keys, Places};
use crate::lockouts::Lockouts;
use crate::memory::Memory;
use crate::other_books::OtherBooks;
use crate::payment::CANCELLED;
use crate::vouching::GroupAuthority;
use crate::{Group, Payment, Status, Store};

/// The most orders under way. At 0.8 s for a receipt, that allows 80,000 a second.
const MAX_OPEN: usize = 65_536;
/// The most keys that are looked up at once. They share the reads of their records.
pub(crate) const MAX_SOUGHT: usize = 8192;
/// How old a book's copy may be that shows a payment to a look-up. One that is in use is renewed sooner.
const COPY_AGE: Duration = Duration::from_secs(5);

/// What an operator may choose.
#[derive(Default)]
pub struct PayerOptions {
    /// The folder for the copies of the books.
    pub folder: PathBuf,
    /// How far back an empty copy reads, if not to the book's beginning.
    pub horizon: Option<Duration>,
    /// Among which wallets a key is paid once.
    pub group: Group,
    /// A key of the group wallet, unless the others include one.
    pub group_key: Option<Signer>,
    /// A database that keeps each final no, and may have an earlier release's answers.
    pub store: Option<Store>,
    /// Its way to other firms.
    pub exchange: Option<Arc<Exchange>>,
}

/// What a wallet is to do, once.
#[derive(Clone)]
pub struct Instruction {
    /// Whose keys sign it.
    pub wallet: WalletId,
    /// The idempotency key.
    pub reference: Reference,
    /// The reference's text, if its bytes do not show that.
    pub text: Vec<u8>,
    /// A payment, a step of a hold, or a note.
    pub action: Action,
    /// Free text, which every member can read.
    pub memo: Vec<u8>,
}

/// What only the API's orders have.
#[derive(Default)]
pub(crate) struct Extras {
    /// A hold's life counts from when its order is dated, so no wait shortens it.
    pub life: Option<Duration>,
    pub sealed: Option<Sealed>,
    /// The parts that come from today's directory or secret.
    pub derived: Derived,
    /// Why it cannot be sent. Its key may have been used before that was so.
    pub fault: Option<String>,
    /// The memo that an earlier release has made of the same call, if that differs.
    pub earlier_memo: Option<Vec<u8>>,
    /// What an HTTP library may have made of the key, in a call to an earlier release.
    pub garbled: Vec<String>,
    /// See [`Scope::keeps_key_free`].
    pub keeps_key_free: bool,
}

/// How an order is sent.
pub(crate) struct Sending<'a> {
    pub scope: &'a Scope,
    /// The epoch for which the search was prepared. No later head is signed.
    epoch: Option<Timestamp>,
    /// The other firms that must accept it.
    circle: Option<Arc<Circle>>,
    /// Nothing is signed if one of these books has that spelling of the key.
    spellings: Arc<[(Book, Reference)]>,
}

/// An outbox, with the keys of some wallets.
pub struct Payer {
    pub(crate) client: Client,
    pub(crate) outbox: Outbox,
    pub(crate) folder: PathBuf,
    pub(crate) has_horizon: bool,
    pub(crate) exchange: Option<Arc<Exchange>>,
    pub(crate) refunds: Refunds,
    pub(crate) wallets: BTreeMap<WalletId, Arc<Keys>>,
    /// The keys of the group wallet, which may be one of the others.
    pub(crate) group: Option<(WalletId, Arc<Keys>)>,
    /// Whether that was named, so that other wallets' payments in its book are the bank's own too.
    is_group_named: bool,
    pub(crate) authority: GroupAuthority,
    /// The books of the group's other wallets.
    pub(crate) others: OtherBooks,
    pub(crate) lockouts: Lockouts,
    memory: Option<Memory>,
    open: Arc<Semaphore>,
}

/// Why a call has no outcome. An earlier one may have paid, so none of these is a "no".
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The books are out of reach.
    #[error(transparent)]
    Outbox(#[from] OutboxError),
    /// An outside signer has failed.
    #[error("{0}")]
    Signer(String),
    /// The database has not kept a final no, so that cannot be told.
    #[error("the database has failed: {0}")]
    Database(String),
    /// The books may lack an answer that the database has.
    #[error("cannot carry over the database's answers: {0}")]
    CarryOver(String),
    /// The order cannot be made as it is.
    #[error("{0}")]
    Invalid(String),
    /// Another firm has given no decision.
    #[error("{0}")]
    Silent(String),
    /// A firm has said no, or a refund is too large.
    #[error(transparent)]
    Refused(Refusal),
    /// An epoch has begun since the database was read, perhaps after a loss. The order is begun anew.
    #[error("a new epoch has begun")]
    NewEpoch,
    /// The key is free, but this other spelling of it is not.
    #[error("another spelling of this key has been used")]
    Respelt(Reference),
}

impl Payer {
    /// Every key that is given for a wallet signs each of its orders. It fails if a signer does that
    /// every order needs.
    pub fn new(
        client: Client,
        keys: Vec<(WalletId, Signer)>,
        PayerOptions { folder, horizon, group, group_key, store, exchange }: PayerOptions,
    ) -> Result<Arc<Self>, SignError> {
        let mut signers = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (wallet, signer) in keys {
            signers.entry(wallet).or_default().insert(signer.id(), signer);
        }
        let keys_of = |it: BTreeMap<_, _>| Keys::new(it.into_values().collect());
        let wallets = BTreeMap::from_iter(signers.into_iter().map(|it| (it.0, keys_of(it.1))));
        let is_group_named = group_key.is_some() || wallets.len() > 1;
        let group = match group {
            Group::PerWallet => None,
            Group::Under(it) => {
                let keys = wallets.get(&it).cloned().or(group_key.map(|key| Keys::new(vec![key])));
                Some((it, keys.expect("the group wallet has a key")))
            }
        };
        let group_wallet = group.as_ref().map(|it| it.0);
        let others = wallets.iter().filter(|it| Some(*it.0) != group_wallet);
        for (&wallet, keys) in group.iter().map(|it| (&it.0, &it.1)).chain(others) {
            let signed = client.read_with(wallet, keys.quickest());
            if Some(wallet) == group_wallet || wallets.len() == 1 {
                signed?;
            } else if keys.quickest().is_outside() {
                let kept = KeptPass::new(&client, &folder, wallet, keys);
                if let Err(error) = &signed {
                    tracing::warn!(%wallet, %error, "the other wallets go on without this signer");
                    client.pay_as(wallet);
                    kept.show();
                }
                tokio::spawn(kept.keep(signed.is_ok()));
            }
        }
        let outbox = Outbox::new(client.clone(), &folder).with_exact_lives();
        let outbox = horizon.into_iter().fold(outbox, Outbox::with_horizon);
        let others = wallets.keys().filter(|&&it| group_wallet.is_some_and(|group| group != it));
        let others = OtherBooks::new(&client, &outbox, others.copied().collect());
        let payer = Arc::new(Self {
            refunds: Refunds::new(client.clone()),
            client,
            outbox,
            folder,
            has_horizon: horizon.is_some(),
            exchange,
            wallets,
            group,
            is_group_named,
            authority: GroupAuthority::default(),
            others,
            lockouts: Lockouts::default(),
            memory: store.map(Memory::new),
            open: Semaphore::new(MAX_OPEN).into(),
        });
        let reader = payer.clone();
        tokio::spawn(async move {
            if let Some(memory) = &reader.memory {
                memory.keep_reading(&reader).await;
            }
        });
        Ok(payer)
    }

    /// All that must come before this wallet's keys are searched. It says for which epoch that holds,
    /// unless it does for all.
    async fn prepare(&self, wallet: WalletId) -> Result<Option<Timestamp>, Failure> {
        let Some(memory) = &self.memory else { return Ok(None) };
        // This shows a new epoch. If it fails, the search says why, or outlasts an outage.
        _ = self.outbox.ready(&[self.keeper_of(wallet)]).await;
        memory.await_reading(self).await.map(Some)
    }

    /// When the newest known epoch began.
    pub(crate) fn epoch(&self) -> Timestamp {
        self.client.network().committee().root_timestamp()
    }

    /// Words the outbox's answer to an order.
    async fn tell(
        &self,
        wallet: WalletId,
        order: &Order,
        answer: OutboxAnswer,
    ) -> Result<Payment, Failure> {
        match answer {
            OutboxAnswer::Final(answer) => {
                self.keep(wallet, order.reference, &answer).await?;
                if let Used::Settled(sent, _) = answer.used()
                    && sent.deadline() >= order.deadline
                {
                    self.lockouts.note_accepted(sent);
                }
                match is_cancellation(&order.action, &order.memo) {
                    true => self.found(&answer, Instant::now()).await,
                    false => Ok(Payment::told(&answer)),
                }
            }
            OutboxAnswer::Doubt(_) => {
                let first = Box::pin(self.find(wallet, order.reference, Instant::now())).await?;
                // Only a loss takes a use away.
                first.as_ref().map(Payment::doubt).ok_or(Failure::NewEpoch)
            }
            OutboxAnswer::Open(sent, result) => {
                let is_wrong_key = match &result {
                    Err(SubmitError::Refused(it)) => it.reason == Reason::WrongKey,
                    Ok(it) => matches!(
                        it.entry().outcome,
                        Outcome::Rejected { reason: Rejection::WrongKey, .. }
                    ),
                    Err(_) => false,
                };
                let mut payment = Payment::open(&sent, result);
                if is_wrong_key && let Some(why) = Box::pin(self.explain_wrong_key(&sent)).await {
                    payment.reason = payment.reason.map(|it| format!("{why}: {it}"));
                }
                Ok(payment)
            }
        }
    }

    /// It comes before the caller hears a final no. After a loss, each book that had the key must get it again.
    async fn keep(&self, wallet: WalletId, key: Reference, answer: &Final) -> Result<(), Failure> {
        let Some(memory) = self.memory.as_ref().filter(|_| answer.is_kept()) else { return Ok(()) };
        let (used, mut books) = (answer.used(), BTreeSet::from([self.keeper_of(wallet)]));
        if let Used::Settled(sent, _) = used {
            books.extend(sent.claims().filter(|it| it.1.key == key).map(|it| it.0));
        }
        let adding = books.into_iter().map(|it| memory.add((it, key, used.id())));
        Box::pin(try_join_all(adding)).await.map(drop)
    }

    /// A lone wallet's book is no group's, since any one key of its policy can enter an outsider's payment there.
    pub(crate) fn named_group(&self) -> Option<&(WalletId, Arc<Keys>)> {
        self.group.as_ref().filter(|_| self.is_group_named)
    }

    /// The wallet whose book must hold every key of this one.
    pub(crate) fn keeper_of(&self, wallet: WalletId) -> WalletId {
        self.group.as_ref().map_or(wallet, |it| it.0)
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

    /// The wallet in whose name a key is looked up. In a group, all books are searched whichever it is.
    pub(crate) fn keeper(&self, named: Option<WalletId>) -> Result<WalletId, String> {
        match (&self.group, named) {
            (Some((wallet, _)), None) => Ok(*wallet),
            _ => self.canceller(named),
        }
    }

    /// The wallet that was to pay, whose other programs a note must stop too. One without an account can
    /// make none, so it may be the group wallet.
    pub(crate) fn canceller(&self, named: Option<WalletId>) -> Result<WalletId, String> {
        named.filter(|&it| self.signs_for(it)).map_or_else(|| self.wallet(named), Ok)
    }

    fn keys(&self, wallet: WalletId) -> Option<&Arc<Keys>> {
        self.wallets.get(&wallet).or(self
            .group
            .as_ref()
            .filter(|it| it.0 == wallet)
            .map(|it| &it.1))
    }

    pub(crate) fn signs_for(&self, wallet: WalletId) -> bool {
        self.keys(wallet).is_some()
    }

    /// The group wallet, or else all. Only their books must hold every key.
    pub(crate) fn keepers(&self) -> Vec<WalletId> {
        match &self.group {
            Some((wallet, _)) => vec![*wallet],
            None => self.wallets.keys().copied().collect(),
        }
    }

    /// The books in which a key of this wallet may be.
    pub(crate) fn books(&self, wallet: WalletId) -> Vec<WalletId> {
        let others = self.others.wallets().chain(self.group.as_ref().map(|it| it.0));
        let mut all = Vec::from_iter(others.chain([wallet]));
        all.sort_unstable();
        all.dedup();
        all
    }

    /// Waits for room, and starts the order. That goes on whether or not its outcome is awaited.
    /// The wallet must be one of those that [`Self::new`] was given.
    pub async fn start(
        self: &Arc<Self>,
        instruction: Instruction,
    ) -> impl Future<Output = Payment> + use<> {
        self.start_since(instruction, Instant::now()).await
    }

    /// The same for one of many that `began` together. They share one wait for a signer that hangs.
    pub async fn start_since(
        self: &Arc<Self>,
        instruction: Instruction,
        began: Instant,
    ) -> impl Future<Output = Payment> + use<> {
        self.start_with(instruction, Extras::default(), began).await
    }

    /// All orders of a call have the moment at which that `began`, so they share one reading of the books.
    pub(crate) async fn start_with(
        self: &Arc<Self>,
        instruction: Instruction,
        extras: Extras,
        began: Instant,
    ) -> impl Future<Output = Payment> + use<> {
        let unsigned = self.places(instruction.wallet, &instruction.action, began).await;
        let (payer, open) = (self.clone(), self.open.clone().acquire_owned().await);
        self.client.await_room().await;
        let task = tokio::spawn(async move {
            let _open = open;
            payer
                .carry_out(instruction, extras, began, unsigned)
                .await
                .unwrap_or_else(Payment::from)
        });
        async { task.await.expect("it is never cancelled") }
    }

    /// Waits until the signers of this wallet's order have room: its own keys, those of the connector's other
    /// wallets in the legs, and one of the group wallet's.
    pub(crate) async fn places(&self, wallet: WalletId, action: &Action, began: Instant) -> Places {
        let legs = match action {
            Action::Pay { legs } => &legs[..],
            Action::Hold { terms } => &terms.legs,
            _ => &[],
        };
        let named = legs.iter().flat_map(|it| [it.from, it.to]);
        let others = named.filter(|&it| {
            it != wallet && self.wallets.contains_key(&it) && self.is_party(it, legs)
        });
        let branches = others.map(|it| &self.wallets[&it]).filter(|it| it.is_outside());
        let group = self.group.iter().filter(|it| it.0 != wallet).map(|it| (it.1.clone(), false));
        let whole = self.keys(wallet).into_iter().chain(branches).map(|it| (it.clone(), true));
        let signing = whole.chain(group).collect();
        Places::take(signing, began).await
    }

    async fn carry_out(
        &self,
        instruction @ Instruction { wallet, reference, .. }: Instruction,
        Extras { life, sealed, derived, fault, garbled, earlier_memo, keeps_key_free }: Extras,
        began: Instant,
        mut unsigned: Places,
    ) -> Result<Payment, Failure> {
        let mut epoch = self.prepare(wallet).await?;
        let searched = self.searched_for(&instruction, began).await;
        let searched = searched.map_err(|it| self.with_absent_signer(it))?;
        let spellings = self.places_of_spellings(wallet, &garbled, began).await?;
        let mut order = self.order_with_life(instruction, life).await?;
        let parties = self.parties((wallet, &order.action, &order.memo), sealed);
        let circle = fault.map_or(parties, Err).map(|(circle, signers)| {
            order.signers.extend(signers);
            circle.map(Arc::new)
        });
        let group =
            self.named_group().map(|it| Signatory { wallet: it.0, key: it.1.quickest().id() });
        // No conflict may be kept before the first order has been compared with the earlier memo too.
        let (surely_derived, derived) =
            (derived, Derived { memo: derived.memo || earlier_memo.is_some(), ..derived });
        let (scope, mut note) = (Scope { searched, group, derived, keeps_key_free }, None);
        let answer = loop {
            let mut sending =
                Sending { scope: &scope, epoch, circle: None, spellings: spellings.clone() };
            let places = std::mem::take(&mut unsigned);
            let attempt = match (&note, &circle) {
                (Some(note), _) => Box::pin(self.pay(note, &sending, places)).await,
                (None, Ok(circle)) => {
                    sending.circle.clone_from(circle);
                    self.attempt(&order, &sending, places).await
                }
                (None, Err(why)) => Err(Failure::Invalid(why.clone())),
            };
            match attempt {
                Err(Failure::NewEpoch) => epoch = self.prepare(wallet).await?,
                Err(Failure::Respelt(key)) => {
                    return Err(Box::pin(self.explain_spelling(wallet, key, &garbled)).await);
                }
                Err(Failure::Refused(refusal)) => {
                    // The note is a final no, and the refusal may be that of a duplicate.
                    let books = self.books(wallet);
                    let recalling = self.recall(&books, (&order, derived), began);
                    if let Some(answer) = Box::pin(recalling).await? {
                        break answer;
                    }
                    let (text, memo) = (order.text.clone(), refusal.to_string().into());
                    let noting =
                        Instruction { wallet, reference, text, action: Action::Note, memo };
                    note = Some(self.order(noting).await);
                }
                // The key may have been paid while such an order was valid, or while the firm answered.
                Err(failure @ (Failure::Invalid(_) | Failure::Silent(_))) => {
                    let used =
                        self.used(wallet, reference, Some((&order, derived)), Instant::now());
                    break Box::pin(used).await?.ok_or(failure)?;
                }
                // That answers the note, and not the order.
                Ok(OutboxAnswer::Final(_)) if note.is_some() => {
                    let used =
                        self.used(wallet, reference, Some((&order, derived)), Instant::now());
                    break Box::pin(used).await?.ok_or(Failure::NewEpoch)?;
                }
                answer => break answer?,
            }
        };
        let answer =
            self.as_earlier(wallet, (&order, surely_derived), earlier_memo, answer).await?;
        let payment = self.tell(wallet, &order, answer).await?;
        if let (Status::Applied, Some(id), Action::Hold { .. }, Ok(Some(circle))) =
            (payment.status, payment.id, &order.action, circle)
        {
            Box::pin(circle.tell_of_hold(id)).await?;
        }
        Ok(payment)
    }

    async fn order_with_life(
        &self,
        instruction @ Instruction { wallet, .. }: Instruction,
        life: Option<Duration>,
    ) -> Result<Order, Failure> {
        if life.is_some() {
            Box::pin(self.outbox.ready(&[wallet, self.keeper_of(wallet)])).await?;
            self.client.confirmed_now().await.map_err(OutboxError::from)?;
        }
        let mut order = self.order(instruction).await;
        if let (Action::Hold { terms }, Some(life)) = (&mut order.action, life) {
            terms.expiry = hold_life::expiry(self.client.now_for_holds().await, life);
        }
        Ok(order)
    }

    /// The other wallets whose books may have the instruction's key.
    async fn searched_for(
        &self,
        &Instruction { wallet, reference, ref action, ref memo, .. }: &Instruction,
        began: Instant,
    ) -> Result<Vec<WalletId>, Failure> {
        let mut searched = match is_cancellation(action, memo) {
            // A copy that a horizon has cut short cannot show that its book lacks the key.
            true if self.has_horizon => self.others.wallets().filter(|&it| it != wallet).collect(),
            _ => self.others.holders(wallet, reference, began).await?,
        };
        if !searched.is_empty() && self.paid_in_group(reference, Instant::now()).await?.is_some() {
            searched.clear();
        }
        Ok(searched)
    }

    /// A book that cannot be read for want of a pass may have the key, so all wallets wait for its signer.
    fn with_absent_signer(&self, failure: Failure) -> Failure {
        match self.others.wallets().find(|&it| !self.client.has_pass_for(it)) {
            Some(wallet) => Failure::Signer(format!(
                "the signer of {wallet} has signed no pass, and that wallet's book may have the key: {failure}"
            )),
            None => failure,
        }
    }

    /// Pays the order if it is valid.
    async fn attempt(
        &self,
        order: &Order,
        sending: &Sending<'_>,
        unsigned: Places,
    ) -> Result<OutboxAnswer, Failure> {
        if self.fault(order).is_some() {
            Box::pin(self.client.confirm_present()).await.map_err(OutboxError::from)?;
            self.fault(order).map_or(Ok(()), |why| Err(Failure::Invalid(why)))?;
        }
        let spends = matches!(order.action, Action::Pay { .. } | Action::Hold { .. });
        let Some((original, _)) = Tags::of(&order.memo).refund.filter(|_| spends) else {
            return self.pay(order, sending, unsigned).await;
        };
        let began = unsigned.call_began();
        drop(unsigned);
        Box::pin(self.refund(original, order, sending, began)).await
    }

    /// What was paid under the group wallet stays its key's answer, whatever a wallet has paid outside.
    async fn paid_in_group(
        &self,
        reference: Reference,
        moment: Instant,
    ) -> Result<Option<OutboxAnswer>, OutboxError> {
        let Some((group, _)) = self.named_group() else { return Ok(None) };
        let found = Box::pin(self.ask(&[*group], reference, None, moment)).await?;
        Ok(found.filter(|it| matches!(it, OutboxAnswer::Final(it) if has_taken_effect(it))))
    }

    pub(crate) async fn ask(
        &self,
        books: &[WalletId],
        reference: Reference,
        order: Option<(&Order, Derived)>,
        moment: Instant,
    ) -> Result<Option<OutboxAnswer>, OutboxError> {
        let (group, (order, derived)) = (self.named_group().map(|it| it.0), order.unzip());
        let derived = derived.unwrap_or_default();
        let question = Question { group, order, derived, ..Question::look_up(books, reference) };
        self.outbox.ask(question, moment).await
    }

    /// Why the newest known epoch cannot take the order.
    fn fault(&self, order: &Order) -> Option<String> {
        // Only the outbox gives a note its claim.
        let action = Some(&order.action).filter(|it| **it != Action::Note)?;
        let committee = self.client.network().committee();
        let validity = action.check(&order.signers, order.deadline.not_claiming(), &committee);
        validity.and_then(|()| order.unsigned()).err().map(|it| it.to_string())
    }

    /// The connector's own keys sign last, so no other firm ever has an order that it could submit.
    pub(crate) async fn pay(
        &self,
        order: &Order,
        Sending { scope, epoch, circle, spellings }: &Sending<'_>,
        unsigned: Places,
    ) -> Result<OutboxAnswer, Failure> {
        let signers = order.signers.iter().chain(&scope.group);
        let mut signing = Vec::from_iter(signers.filter_map(|it| self.keys(it.wallet)).cloned());
        signing.dedup_by(|one, other| Arc::ptr_eq(one, other));
        let (network, unsigned) = (self.client.network().clone(), Mutex::new(unsigned));
        let (epoch, circle, spellings) = (*epoch, circle.clone(), spellings.clone());
        let sign = move |transfer: &Transfer| {
            let mut places = std::mem::take(&mut *unsigned.lock().expect("nothing panics with it"));
            let (signing, circle, mut transfer) =
                (signing.clone(), circle.clone(), transfer.clone());
            let is_outdated = epoch.is_some_and(|it| it != network.committee().root_timestamp());
            let spellings = spellings.clone();
            let signed = async move {
                if is_outdated {
                    return Err(Failure::NewEpoch);
                }
                for (book, key) in spellings.iter() {
                    if let Search::Used(_) = book.search(*key).await.map_err(OutboxError::from)? {
                        return Err(Failure::Respelt(*key));
                    }
                }
                let began = places.began()?;
                if let Some(circle) = circle {
                    transfer = Box::pin(circle.gather(transfer, &mut places)).await?;
                    Box::pin(places.take_again()).await?;
                }
                for keys in signing {
                    transfer = keys.cosign(transfer, began).await?;
                }
                drop(places);
                Ok::<_, Failure>(transfer)
            };
            signed.boxed()
        };
        self.outbox.pay(order, scope, sign).await
    }

    async fn order(
        &self,
        Instruction { wallet, reference, text, action, memo }: Instruction,
    ) -> Order {
        let keys = self.keys(wallet).expect("the wallet was checked");
        let signers = keys.signers.iter().map(|it| Signatory { wallet, key: it.id() });
        Order { reference, text, memo, ..self.client.order_for(signers.collect(), action).await }
    }

    /// Uses up a key in this wallet's book alone. It is `applied` if the key's note has this memo.
    pub(crate) async fn note(
        &self,
        wallet: WalletId,
        reference: Reference,
        memo: String,
    ) -> Payment {
        let (text, action, memo) = (Vec::new(), Action::Note, memo.into());
        let places = self.places(wallet, &action, Instant::now()).await;
        let order = self.order(Instruction { wallet, reference, text, action, memo }).await;
        let sending = Sending {
            scope: &Scope::default(),
            epoch: None,
            circle: None,
            spellings: Arc::default(),
        };
        let noting =
            async { self.tell(wallet, &order, self.pay(&order, &sending, places).await?).await };
        noting.await.unwrap_or_else(Payment::from)
    }

    /// What has used up the key, whichever outbox has done that by this moment. It sends nothing.
    pub(crate) async fn find(
        &self,
        wallet: WalletId,
        reference: Reference,
        moment: Instant,
    ) -> Result<Option<Payment>, Failure> {
        loop {
            let epoch = self.prepare(wallet).await?;
            if let Some(paid) = self.known_payment(wallet, reference).await? {
                return self.found(&paid, moment).await.map(Some);
            }
            match self.used(wallet, reference, None, moment).await? {
                Some(OutboxAnswer::Final(answer)) => {
                    self.keep(wallet, reference, &answer).await?;
                    return self.found(&answer, moment).await.map(Some);
                }
                _ if epoch.is_none_or(|it| it == self.epoch()) => return Ok(None),
                _ => {}
            }
        }
    }

    /// A payment that has claimed the key, if the copy at hand has one. No later entry changes that answer (O1),
    /// so the head need not be confirmed again (O3). Its record is read anew.
    async fn known_payment(
        &self,
        wallet: WalletId,
        reference: Reference,
    ) -> Result<Option<Final>, OutboxError> {
        let keeper = self.keeper_of(wallet);
        let at_hand = self.outbox.book(keeper).search(reference).now_or_never();
        let is_paid = matches!(at_hand, Some(Ok(Search::Used(entry))) if entry.is_paid());
        let Some(moment) = Instant::now().checked_sub(COPY_AGE).filter(|_| is_paid) else {
            return Ok(None);
        };
        let found = Box::pin(self.ask(&[keeper], reference, None, moment)).await?;
        let Some(OutboxAnswer::Final(found)) = found else { return Ok(None) };
        let claims = matches!(found.used(), Used::Settled(it, _) if it.claims().next().is_some());
        Ok((found.has_paid() && claims).then_some(found))
    }

    /// The answer for the key, from every book that may have it.
    pub(crate) async fn used(
        &self,
        wallet: WalletId,
        reference: Reference,
        order: Option<(&Order, Derived)>,
        moment: Instant,
    ) -> Result<Option<OutboxAnswer>, OutboxError> {
        let mut books = match self.paid_in_group(reference, moment).await? {
            None => self.others.holders(wallet, reference, moment).await?,
            paid if order.is_none() => return Ok(paid),
            Some(_) => Vec::new(),
        };
        books.extend([wallet, self.keeper_of(wallet)]);
        books.sort_unstable();
        books.dedup();
        self.ask(&books, reference, order, moment).await
    }

    /// What has become of each instruction. It is `pending` if it has yet to be paid. It pays nothing.
    pub async fn review(
        &self,
        all: impl Iterator<Item = &Instruction>,
    ) -> Result<Vec<Payment>, Failure> {
        for wallet in self.keepers() {
            self.prepare(wallet).await?;
            self.outbox.ready(&[wallet]).await?;
        }
        let now = Instant::now();
        let outcome = async |it: &Instruction| {
            let order = self.order(it.clone()).await;
            Ok(
                match self
                    .ask(
                        &self.books(it.wallet),
                        it.reference,
                        Some((&order, Derived::default())),
                        now,
                    )
                    .await?
                {
                    Some(answer) => self.tell(it.wallet, &order, answer).await?,
                    None => Payment::unsent(),
                },
            )
        };
        stream::iter(all).map(&outcome).buffered(MAX_SOUGHT).try_collect().await
    }

    /// What has used up each of these keys of a wallet. Unlike a review it names no order, so it finds no
    /// conflict, which would keep a key used up after an accepted loss.
    pub async fn look_up(
        &self,
        wallet: WalletId,
        keys: impl Iterator<Item = Reference>,
    ) -> Result<Vec<Option<Final>>, Failure> {
        self.prepare(wallet).await?;
        let (books, now) = (&self.books(wallet), Instant::now());
        let find = |key| self.outbox.find_since(books, key, now);
        Ok(stream::iter(keys).map(find).buffered(MAX_SOUGHT).try_collect().await?)
    }
}

fn is_cancellation(action: &Action, memo: &[u8]) -> bool {
    *action == Action::Note && memo == CANCELLED
}

/// Whether a look-up has found a payment or a step of a hold.
pub(crate) fn has_taken_effect(found: &Final) -> bool {
    matches!(found.meaning(), Meaning::Applied | Meaning::Held)
}

impl From<Failure> for Payment {
    fn from(failure: Failure) -> Self {
        match failure {
            // It is the key of the very hold that was to be ended.
            Failure::Outbox(OutboxError::ReferenceInUse(id)) => Self::conflict(id, failure),
            Failure::Outbox(OutboxError::Invalid(_)) | Failure::Invalid(_) => {
                Self::refused(failure)
            }
            _ => Self::pending(None, failure),
        }
    }
}
