//! Keeps the refunds of a payment from adding up to more than it brought.
//!
//! They are numbered, and each claims its number as a second key, which the ledger gives to only one order.
//! A refund takes the first free number, and must fit into what the holders of the lower ones have left.
//! The ISO 20022 gateway numbers its returns by the same keys.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use futures_util::future::try_join_all;
use tidewater_client::{Client, OutboxAnswer, OutboxError, ReadError, Resolution, Search};
use tidewater_protocol::{
    Action, BookClaim, BookEntry, Currency, Digest, Leg, Order, Outcome, Position, Reference,
    Timestamp, TransferId, WalletId,
};

use super::{Code, Refusal, Tags};
use crate::grouped::Grouped;
use crate::movement::sender_of;
use crate::payer::Sending;
use crate::{Failure, Payer};

/// What the holder of each number has refunded, as far as that has been read.
type Amounts = HashMap<BookEntry, u128>;

/// What the refunds that are under way share.
pub(crate) struct Refunds {
    /// Those of one payment take turns. That only spares them the races that all but one would lose.
    turns: Mutex<HashMap<TransferId, Arc<tokio::sync::Mutex<Amounts>>>>,
    /// A read for each would exceed a validator's limits.
    originals: Grouped<TransferId, Resolution>,
}

impl Refunds {
    pub fn new(client: Client) -> Self {
        let look_up = async |client: Client, ids: Vec<_>| client.lookup_all(&ids).await;
        Self {
            turns: Mutex::default(),
            originals: Grouped::new(move |it| look_up(client.clone(), it)),
        }
    }
}

/// What a payment has brought one wallet from one sender.
pub(super) struct Credit {
    id: TransferId,
    position: Position,
    time: Timestamp,
    wallet: WalletId,
    currency: Currency,
    amount: u128,
    /// The end of its numbers' texts.
    name: String,
}

impl Credit {
    fn refunded_by(&self, legs: impl Iterator<Item = Leg>) -> u128 {
        let debits = legs.filter(|it| it.from == self.wallet && it.currency == self.currency);
        debits.map(|it| u128::from(it.amount)).sum()
    }
}

impl Payer {
    /// Pays the order under the next number, and under the one after that if a rival wins it.
    pub(crate) async fn refund(
        &self,
        original: TransferId,
        order: &Order,
        sending: &Sending<'_>,
    ) -> Result<OutboxAnswer, Failure> {
        let credit = self.credit(original, &order.action).await?;
        let age = self.client.now().await.since(credit.time);
        if self.horizon.is_some_and(|it| it <= age) {
            let why = "is older than --horizon, so its refunds may not be known";
            return Err(Failure::Invalid(format!("{original} {why}")));
        }
        let turns = || self.refunds.turns.lock().expect("nothing panics with it");
        let turn = turns().entry(original).or_default().clone();
        let paying = async {
            let (mut amounts, mut last) = (turn.lock().await, None::<(Reference, _)>);
            loop {
                let next = self.next_number(&credit, &mut amounts).await;
                let (claim, refunded) = next.map_err(OutboxError::from)?;
                if let Some((_, answer)) = last.filter(|it| it.0 == claim.key) {
                    return Ok(answer);
                } else if refunded + credit.refunded_by(order.action.legs().into_iter())
                    > credit.amount
                {
                    return Err(Failure::Refused(Refusal { code: Code("AM09".into()), by: None }));
                }
                match self
                    .pay(&Order { claims: vec![claim], ..order.clone() }, sending, Vec::new())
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
        let credits = paid.iter().enumerate().filter(|(index, it)| {
            it.to == wallet && it.currency == currency && sender_of(&paid, *index) == sender
        });
        let amount = credits.map(|it| u128::from(it.1.amount)).sum();
        if amount == 0 {
            return Err(invalid(
                "the first leg must be in a currency that it brought you, and the last must go to its sender",
            ));
        }
        let (position, time) = (receipt.entry().position, receipt.results.statement.timestamp);
        let name = format!("{sender} {} {currency}", payment.reference_text());
        Ok(Credit { id, position, time, wallet, currency, amount, name })
    }

    /// The claim of the first free number, and what the lower ones have refunded.
    async fn next_number(
        &self,
        credit: &Credit,
        known: &mut Amounts,
    ) -> Result<(BookClaim, u128), ReadError> {
        let (book, mut entries) = (self.outbox.book(credit.wallet), Vec::new());
        book.catch_up().await?;
        let claim = loop {
            let hash =
                Digest::sha256(format!("return {} of {}", entries.len(), credit.name).as_bytes());
            let key = Reference(*hash.0.first_chunk().expect("a hash is longer"));
            match book.search(key).await? {
                Search::Free(head) => break BookClaim { signer: 0, head, key },
                Search::Used(entry) => entries.push(entry),
            }
        };
        // A sender may have paid twice under one reference.
        entries.retain(|it| it.is_paid() && it.position() > credit.position);
        let unread = Vec::from_iter(entries.iter().filter(|it| !known.contains_key(it)).copied());
        let records = try_join_all(unread.iter().map(|it| book.record(it.position()))).await?;
        for (entry, (paid, _)) in unread.into_iter().zip(records) {
            let counts = Tags::of(paid.memo()).refund.is_none_or(|it| it.0 == credit.id);
            known.insert(entry, credit.refunded_by(paid.legs().filter(|_| counts)));
        }
        Ok((claim, entries.iter().map(|it| known[it]).sum()))
    }
}
