//! Keeps the refunds of a payment from adding up to more than it brought.
//!
//! They are numbered, and each claims its number as a second key, which the ledger gives to only one order.
//! A refund takes the first free number, and must fit into what the holders of the lower ones have left.
//! The ISO 20022 gateway numbers its returns by the same keys.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use futures_util::future::try_join_all;
use itertools::Itertools;
use tidewater_client::{Client, OutboxAnswer, OutboxError, ReadError, Resolution, Search};
use tidewater_protocol::{
    Action, BookClaim, Currency, Digest, Leg, Order, Outcome, Position, Reference, Transfer,
    TransferId, WalletId,
};

use super::{Code, Refusal, Tags};
use crate::grouped::Grouped;
use crate::movement::{first_payer, sender_of};
use crate::payer::Sending;
use crate::{Failure, Payer};

/// Whom the holder of each number has refunded, and how much, as far as that has been read.
type Amounts = HashMap<Position, Refund>;

type Line = tokio::sync::Mutex<()>;

#[derive(Clone, Copy)]
struct Refund {
    to: WalletId,
    amount: u128,
}

/// What the refunds that are under way share.
pub(crate) struct Refunds {
    /// Those of one payment take turns. That only spares them the races that all but one would lose.
    turns: Mutex<HashMap<TransferId, Arc<tokio::sync::Mutex<Amounts>>>>,
    /// One of a call's refunds from a wallet waits for a place at a time, so that other calls get their turns.
    lines: Mutex<HashMap<(WalletId, Instant), Weak<Line>>>,
    /// A read for each would exceed a validator's limits.
    originals: Grouped<TransferId, Resolution>,
}

impl Refunds {
    pub fn new(client: Client) -> Self {
        let look_up = async |client: Client, ids: Vec<_>| client.lookup_all(&ids).await;
        Self {
            turns: Mutex::default(),
            lines: Mutex::default(),
            originals: Grouped::new(move |it| look_up(client.clone(), it)),
        }
    }

    /// That of the call which `began` then.
    fn line(&self, wallet: WalletId, began: Instant) -> Arc<Line> {
        let mut lines = self.lines.lock().expect("nothing panics with it");
        lines.get(&(wallet, began)).and_then(Weak::upgrade).unwrap_or_else(|| {
            let line = Arc::default();
            lines.retain(|_, it| it.strong_count() > 0);
            lines.insert((wallet, began), Arc::downgrade(&line));
            line
        })
    }
}

/// What a payment has brought one wallet in one currency.
pub(super) struct Credit {
    id: TransferId,
    position: Position,
    wallet: WalletId,
    currency: Currency,
    total: u128,
    /// The part that has come from the wallet which is to be refunded.
    from_sender: u128,
    /// The first is the one whose numbers are claimed.
    series: Vec<Series>,
}

/// Numbers under which refunds of a payment may lie. Earlier releases named them by any wallet that pays a leg,
/// and by any spelling that travelled with the reference.
struct Series {
    /// The end of the numbers' texts.
    name: String,
    /// Whether it is the first payer's. A gateway's return, which may name no payment, has no other.
    is_of_first_payer: bool,
}

impl Series {
    fn all_of(payment: &Transfer, currency: Currency) -> Vec<Self> {
        let (shown, bare) = (payment.reference_text(), payment.reference().to_text());
        let usual = if Reference::text_to_carry(&shown).is_empty() { &bare } else { &shown };
        let spellings = [usual, &bare].map(String::as_str).into_iter();
        let spellings =
            spellings.chain(str::from_utf8(payment.text()).ok().filter(|it| !it.is_empty()));
        let legs = Vec::from_iter(payment.legs());
        let payers = legs.iter().map(|it| it.from).filter(|&it| it != WalletId::HELD);
        let series = |(payer, spelling)| Self {
            name: format!("{payer} {spelling} {currency}"),
            is_of_first_payer: Some(payer) == first_payer(&legs),
        };
        payers.cartesian_product(spellings).unique().map(series).collect()
    }

    fn key(&self, number: usize) -> Reference {
        let hash = Digest::sha256(format!("return {number} of {}", self.name).as_bytes());
        Reference(*hash.0.first_chunk().expect("a hash is longer"))
    }
}

impl Credit {
    fn refund_by(&self, legs: &[Leg]) -> Refund {
        let debits =
            legs.iter().filter(|it| it.from == self.wallet && it.currency == self.currency);
        let to = legs.last().map_or(WalletId::NOBODY, |it| it.to);
        Refund { to, amount: debits.map(|it| u128::from(it.amount)).sum() }
    }

    fn has_room(&self, earlier: &[Refund], new: Refund) -> bool {
        let all = earlier.iter().chain([&new]);
        let to_sender = all.clone().filter(|it| it.to == new.to);
        all.map(|it| it.amount).sum::<u128>() <= self.total
            && to_sender.map(|it| it.amount).sum::<u128>() <= self.from_sender
    }
}

impl Payer {
    /// Pays the order under the next number, and under the one after that if a rival wins it.
    pub(crate) async fn refund(
        &self,
        original: TransferId,
        order: &Order,
        sending: &Sending<'_>,
        began: Instant,
    ) -> Result<OutboxAnswer, Failure> {
        let credit = self.credit(original, &order.action).await?;
        // Its own earlier payment would count against it.
        let books =
            Vec::from_iter([credit.wallet, self.keeper_of(credit.wallet)].into_iter().dedup());
        if let Some(answer) = self.recall(&books, (order, sending.scope.derived), began).await? {
            return Ok(answer);
        }
        let turns = || self.refunds.turns.lock().expect("nothing panics with it");
        let turn = turns().entry(original).or_default().clone();
        let paying = async {
            let (mut amounts, mut last) = (turn.lock().await, None::<(Reference, _)>);
            loop {
                let next = self.next_number(&credit, &mut amounts).await;
                let (claim, earlier) = next.map_err(OutboxError::from)?;
                if let Some((_, answer)) = last.filter(|it| it.0 == claim.key) {
                    return Ok(answer);
                } else if !credit.has_room(&earlier, credit.refund_by(&order.action.legs())) {
                    return Err(Failure::Refused(Refusal { code: Code("AM09".into()), by: None }));
                }
                let places = {
                    let line = self.refunds.line(credit.wallet, began);
                    let _first = line.lock().await;
                    self.places(credit.wallet, &order.action, began).await
                };
                match self
                    .pay(&Order { claims: vec![claim], ..order.clone() }, sending, places)
                    .await?
                {
                    open @ OutboxAnswer::Open(..) => last = Some((claim.key, open)),
                    used => return Ok(used),
                }
            }
        };
        let (answer, mut turns) = (paying.await, turns());
        drop(turn);
        if Arc::strong_count(&turns[&original]) == 1 {
            turns.remove(&original);
        }
        answer
    }

    /// What the first leg's payer has got from the last leg's payee by this payment. It is not nothing.
    pub(super) async fn credit(&self, id: TransferId, refund: &Action) -> Result<Credit, Failure> {
        let invalid = |why| Failure::Invalid(format!("cannot refund {id}: {why}"));
        let Action::Pay { legs } = refund else { return Err(invalid("a hold is no refund")) };
        let (Leg { from: wallet, currency, .. }, sender) = (legs[0], legs[legs.len() - 1].to);
        if legs.iter().any(|it| it.from == wallet && it.currency != currency) {
            return Err(invalid("a refund is paid in one currency"));
        }
        let found = match self.refunds.originals.ask(id).await {
            Ok(Resolution::Settled(payment, receipt)) => Some((payment, receipt)),
            _ => self.client.find_transfer(id).await.map_err(OutboxError::from)?.ok(),
        };
        let found = found.filter(|it| it.1.entry().outcome == Outcome::Applied);
        let (payment, receipt) =
            found.ok_or_else(|| invalid("no such payment has been applied"))?;
        let paid = Vec::from_iter(payment.legs());
        let is_credit = |it: &Leg| {
            it.to == wallet
                && it.currency == currency
                && ![wallet, WalletId::HELD].contains(&it.from)
        };
        let credits = paid.iter().enumerate().filter(|it| is_credit(it.1));
        let total = credits.clone().map(|it| u128::from(it.1.amount)).sum();
        let from_sender = credits.filter(|it| sender_of(&paid, it.0) == sender);
        let from_sender = from_sender.map(|it| u128::from(it.1.amount)).sum();
        if from_sender == 0 {
            return Err(invalid(
                "the first leg must be in a currency that it brought you, and the last must go to its sender",
            ));
        }
        let position = receipt.entry().position;
        let series = Series::all_of(&payment, currency);
        Ok(Credit { id, position, wallet, currency, total, from_sender, series })
    }

    /// The claim of the first free number, and the refunds so far.
    async fn next_number(
        &self,
        credit: &Credit,
        known: &mut Amounts,
    ) -> Result<(BookClaim, Vec<Refund>), ReadError> {
        let book = self.outbox.whole_book(credit.wallet).await?;
        book.catch_up().await?;
        let (mut next, mut holders) = (None, BTreeMap::new());
        for series in &credit.series {
            for number in 0.. {
                let key = series.key(number);
                match book.search(key).await? {
                    Search::Free(head) => {
                        next.get_or_insert(BookClaim { signer: 0, head, key });
                        break;
                    }
                    // A sender may have paid twice under one reference.
                    Search::Used(entry)
                        if entry.is_paid() && entry.position() > credit.position =>
                    {
                        holders.entry(entry.position()).or_insert(series.is_of_first_payer);
                    }
                    Search::Used(_) => {}
                }
            }
        }
        let unread = Vec::from_iter(holders.keys().filter(|it| !known.contains_key(it)).copied());
        let records = try_join_all(unread.iter().map(|&it| book.record(it))).await?;
        for (position, (paid, _)) in unread.into_iter().zip(records) {
            let counts =
                Tags::of(paid.memo()).refund.map_or(holders[&position], |it| it.0 == credit.id);
            known.insert(
                position,
                credit.refund_by(&Vec::from_iter(paid.legs().filter(|_| counts))),
            );
        }
        let claim = next.expect("a payment with a sender has a payer");
        Ok((claim, holders.keys().map(|it| known[it]).collect()))
    }
}
