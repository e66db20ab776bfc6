//! One order on its way: search, sign, submit, and search again after anything but "applied".

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_protocol::{
    Action, BookClaim, Head, Order, Outcome, Receipt, Rejection, Signatory, Timestamp, Transfer,
    TransferError, Verified, WalletId,
};

use super::answer::Candidate;
use super::choice::{Derived, Question};
use super::lifetime::LEAST_LIFETIME;
use super::search::{Found, Query};
use super::used::{Used, is_too_late, reason_of};
use super::wallet::Wallet;
use super::{Outbox, OutboxAnswer, OutboxError, Scope};
use crate::{Client, Reason, SubmitError, unsigned};

/// A signer that is too slow for this many orders in a row will be for the next.
const MAX_SIGNATURES: usize = 4;
/// An order ends up to this long before a cut-off, at random. Otherwise a repeat could be the very
/// transfer that was refused before, and get that answer again.
const CUT_OFF_SPREAD: Duration = Duration::from_millis(100);

type Submitted = (Transfer, Result<Verified<Receipt>, SubmitError>);

pub(super) struct Request<'a> {
    outbox: &'a Outbox,
    /// With the group's signer.
    order: Order,
    /// Those that claim come first.
    wallets: Vec<Arc<Wallet>>,
    ids: Vec<WalletId>,
    group: Option<WalletId>,
    derived: Derived,
    /// The index of each claiming wallet's signer.
    claimants: Vec<u8>,
    lifetime: Duration,
    /// No wait moves a deadline that the caller has chosen.
    cut_off: Option<Timestamp>,
    /// Whether the folder's answers count. They do not for the note that is to carry one over.
    heeds_folder: bool,
    /// Whether its transfers are noted in [`crate::sent_ids`].
    pub notes_ids: bool,
}

impl<'a> Request<'a> {
    /// The request of a note that carries an answer over.
    pub async fn for_book(
        outbox: &'a Outbox,
        order: &Order,
        scope: &Scope,
    ) -> Result<Self, OutboxError> {
        let client = &outbox.client;
        // Only a network's own validators can say what has been paid on it.
        if order.network != client.network().committee().network() {
            return Err(TransferError::WrongNetwork.into());
        }
        let (lifetime, cut_off) = (client.lifetime_of(order).await, client.cut_off_of(order));
        let (mut order, mut claiming) = (order.clone(), payers(client, order)?);
        if let Some(group) = scope.group.filter(|it| !claiming.contains(&it.wallet)) {
            claiming.push(group.wallet);
            if order.signers.iter().all(|it| it.wallet != group.wallet) {
                order.signers.push(group);
            }
        }
        let place = |&wallet: &WalletId| {
            let place = order.signers.iter().position(|it| it.wallet == wallet);
            u8::try_from(place.ok_or(TransferError::MissingSignature)?)
                .or(Err(TransferError::SurplusSignature))
        };
        let claimants = claiming.iter().map(place).collect::<Result<_, _>>()?;
        let others = scope.searched.iter().filter(|it| !claiming.contains(it));
        let wallets = outbox.wallets(claiming.iter().chain(others).copied());
        Ok(Self {
            outbox,
            order,
            ids: wallets.iter().map(|it| it.id).collect(),
            wallets,
            group: scope.group.map(|it| it.wallet),
            derived: scope.derived,
            claimants,
            lifetime,
            cut_off,
            heeds_folder: false,
            notes_ids: false,
        })
    }

    pub async fn new(
        outbox: &'a Outbox,
        order: &Order,
        scope: &Scope,
    ) -> Result<Self, OutboxError> {
        Ok(Self { heeds_folder: true, ..Self::for_book(outbox, order, scope).await? })
    }

    /// All that must come before the first search.
    pub async fn prepare(&self) -> Result<(), OutboxError> {
        self.outbox.check_version().await?;
        // A hold owns its reference. Every desk would give that one, and get the first desk's receipt.
        if let Action::Settle { hold, .. } | Action::Release { hold, .. } = self.order.action
            && Box::pin(self.outbox.client.find_hold(hold)).await?.record.transfer.reference()
                == self.order.reference
        {
            return Err(OutboxError::ReferenceInUse(hold));
        }
        self.outbox.pay_debts(self.claiming(), self.patience()).await
    }

    fn claiming(&self) -> &[Arc<Wallet>] {
        &self.wallets[..self.claimants.len()]
    }

    /// Uses up the key if the order came too late to end its hold, which a loss could bring back (O4).
    pub async fn keep_if_too_late(
        &self,
        answer: OutboxAnswer,
    ) -> Result<OutboxAnswer, OutboxError> {
        let OutboxAnswer::Open(sent, Ok(receipt)) = &answer else { return Ok(answer) };
        if !is_too_late(sent, receipt) {
            return Ok(answer);
        }
        let keeping = async {
            for wallet in self.claiming() {
                self.outbox.carry(wallet.id, vec![(self.order.reference, sent.id())]).await?;
            }
            match self.outbox.search(self.query(true), self.patience()).await? {
                Found::Used(answer) => Ok(answer),
                Found::Free(_) => unreachable!("the folder has an answer"),
            }
        };
        Box::pin(keeping).await.or_else(|error| self.unknown(Some(sent.clone()), error))
    }

    pub async fn run<E: From<OutboxError>>(
        &self,
        sign: &impl AsyncFn(&Transfer) -> Result<Transfer, E>,
    ) -> Result<OutboxAnswer, E> {
        let (mut last, mut signatures) = (None::<Submitted>, 0);
        loop {
            let heads = match self.search(last.as_ref()).await {
                Ok(Found::Used(answer)) => return Ok(answer),
                Ok(Found::Free(heads)) => heads,
                Err(error) => return Ok(self.unknown(last.map(|it| it.0), error)?),
            };
            if let Some((sent, result)) = last
                && (signatures == MAX_SIGNATURES || !self.is_worth_another(&result).await)
            {
                return Ok(not_paid_so_far(sent, result));
            }
            let draft = self.draft(&heads).await?;
            let sent = sign(&draft).await?;
            if sent.signed_bytes() != draft.signed_bytes() {
                return Err(OutboxError::Swapped.into());
            }
            signatures += 1;
            match self.submit(&sent).await {
                Ok(receipt) if receipt.entry().outcome == Outcome::Applied => {
                    return Ok(self.applied(Used::Settled(sent, receipt)).await?);
                }
                unknown @ Err(SubmitError::Unknown(_)) => {
                    return Ok(OutboxAnswer::Open(sent, unknown));
                }
                result => last = Some((sent, result)),
            }
        }
    }

    /// The first search may use a copy that is a few seconds old, since the ledger checks the rest.
    async fn search(&self, last: Option<&Submitted>) -> Result<Found, OutboxError> {
        let at_hand = last.and_then(|(sent, result)| Some((sent, result.as_ref().ok()?)));
        self.outbox.search(Query { at_hand, ..self.query(last.is_some()) }, self.patience()).await
    }

    /// The key's entry as of now, or else the order to sign.
    pub async fn find_or_draft(&self) -> Result<Result<OutboxAnswer, Transfer>, OutboxError> {
        Ok(match self.outbox.search(self.query(true), self.patience()).await? {
            Found::Used(answer) => Ok(answer),
            Found::Free(heads) => Err(self.draft(&heads).await?),
        })
    }

    /// The ledger has applied this call's own transfer, so the claiming books had no other use.
    async fn applied(&self, used: Used) -> Result<OutboxAnswer, OutboxError> {
        let candidate = |it: &Arc<Wallet>| Candidate {
            used: used.clone(),
            wallet: it.clone(),
            is_carried: false,
        };
        let (question, candidates) = (self.question(), self.claiming().iter().map(candidate));
        let answer = self.outbox.choose(&question, candidates.collect());
        answer.expect("a wallet has claimed").keep(&question).await
    }

    fn question(&self) -> Question<'_> {
        let Self { group, derived, ref order, ref ids, .. } = *self;
        Question { key: order.reference, wallets: ids, group, order: Some(order), derived }
    }

    fn query(&self, is_strict: bool) -> Query<'_> {
        let Self { ref wallets, heeds_folder, .. } = *self;
        let (question, moment) = (self.question(), Instant::now());
        Query { question, wallets, moment, is_strict, heeds_folder, at_hand: None }
    }

    async fn draft(&self, heads: &[Head]) -> Result<Transfer, OutboxError> {
        for wallet in self.claiming().iter().filter(|_| self.heeds_folder) {
            if let Some(fences) = &wallet.fences {
                Box::pin(fences.add(self.order.reference)).await;
            }
        }
        let mut deadline = self.outbox.client.now().await + self.lifetime;
        if let Some(cut_off) = self.cut_off {
            deadline = deadline.min(cut_off) - CUT_OFF_SPREAD.mul_f64(rand::random());
        }
        let key = self.order.reference;
        let claims = self.claimants.iter().zip(heads).map(|(&signer, &head)| BookClaim {
            signer,
            head,
            key,
        });
        let order = Order {
            deadline: deadline.not_claiming(),
            claims: claims.chain(self.order.claims.iter().copied()).collect(),
            ..self.order.clone()
        };
        Ok(unsigned(&order)?)
    }

    /// A validator that has not refused a transfer may hold it until the fault has healed, so a
    /// refusal waits for its deadline. "Busy" does not: the caller must hear that at once. Nor does
    /// a note that carries an answer over, which payments are waiting for.
    async fn submit(&self, sent: &Transfer) -> Result<Verified<Receipt>, SubmitError> {
        let client = &self.outbox.client;
        match client.submit_noting(sent.clone(), self.notes_ids).await {
            Err(SubmitError::Refused(refusal))
                if refusal.reason != Reason::Busy && self.heeds_folder =>
            {
                Box::pin(client.outlast_refusal(sent, refusal)).await
            }
            result => result,
        }
    }

    /// Whether to sign again, now that the key is still free.
    async fn is_worth_another(&self, result: &Result<Verified<Receipt>, SubmitError>) -> bool {
        let now = self.outbox.client.now().await;
        let has_time = self.cut_off.is_none_or(|it| it.since(now) > LEAST_LIFETIME);
        has_time
            && match result.as_ref().map(|it| reason_of(it)) {
                Ok(Some(Rejection::StaleBook)) => true,
                Err(SubmitError::Expired(_)) => self.cut_off.is_some(),
                _ => false,
            }
    }

    fn patience(&self) -> Duration {
        self.lifetime + self.outbox.client.directory().config.resolve_timeout
    }

    /// A book that cannot be read leaves the key's outcome unknown.
    pub fn unknown(
        &self,
        sent: Option<Transfer>,
        error: OutboxError,
    ) -> Result<OutboxAnswer, OutboxError> {
        let OutboxError::Unchecked(cause) = error else { return Err(error) };
        tracing::warn!(%cause, "cannot learn whether a reference has been paid");
        let attempt = sent.map_or_else(|| unsigned(&self.order), Ok)?;
        let id = attempt.id();
        Ok(OutboxAnswer::Open(attempt, Err(SubmitError::Unknown(id))))
    }
}

fn not_paid_so_far(sent: Transfer, result: Result<Verified<Receipt>, SubmitError>) -> OutboxAnswer {
    // An earlier release's connector has claimed the key, from a wallet that is not searched here.
    let is_taken =
        result.as_ref().is_ok_and(|it| reason_of(it) == Some(Rejection::DuplicateReference));
    let result = if is_taken { Err(SubmitError::Unknown(sent.id())) } else { result };
    OutboxAnswer::Open(sent, result)
}

/// The wallets to which the reference belongs: the debited ones that are the caller's own, or else all
/// that the order debits. That of any other order, such as a hold's end, is its first signer's.
fn payers(client: &Client, order: &Order) -> Result<Vec<WalletId>, TransferError> {
    let mut debited = match &order.action {
        Action::Pay { legs } => Vec::from_iter(legs.iter().map(|leg| leg.from)),
        Action::Hold { terms } => terms.legs.iter().map(|leg| leg.from).collect(),
        _ => Vec::new(),
    };
    debited.sort_unstable();
    debited.dedup();
    if debited.len() > 1 && debited.iter().any(|&it| client.acts_for(it)) {
        debited.retain(|&it| client.acts_for(it));
    }
    let &Signatory { wallet, .. } = order.signers.first().ok_or(TransferError::MissingSignature)?;
    Ok(if debited.is_empty() { vec![wallet] } else { debited })
}
