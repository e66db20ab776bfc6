//! Keeps the refunds of a payment from adding up to more than it brought.
//!
//! They are numbered, and each claims its number as a second key, which the ledger gives to only one order.
//! A refund takes the first free number, and must fit into what the holders of the lower ones have left.
//! The ISO 20022 gateway numbers its returns by the same keys.

use futures_util::future::try_join_all;
use tidewater_client::{OutboxError, Search};
use tidewater_protocol::{Action, BookClaim, Digest, Leg, Order, Outcome, Reference, TransferId};

use super::{Code, Refusal, Tags};
use crate::movement::sender_of;
use crate::{Failure, Payer};

impl Payer {
    /// The claim of the next number, if the order fits.
    pub(crate) async fn next_refund(
        &self,
        original: TransferId,
        order: &Order,
    ) -> Result<BookClaim, Failure> {
        let invalid = |why| Failure::Invalid(format!("cannot refund {original}: {why}"));
        let Action::Pay { legs } = &order.action else {
            return Err(invalid("a hold is no refund"));
        };
        let (Leg { from: wallet, currency, .. }, payer) = (legs[0], legs[legs.len() - 1].to);
        if legs.iter().any(|it| it.from == wallet && it.currency != currency) {
            return Err(invalid("a refund is paid in one currency"));
        }
        let found = self.client.find_transfer(original).await.map_err(OutboxError::from)?;
        let found = found.ok().filter(|it| it.1.entry().outcome == Outcome::Applied);
        let (payment, receipt) =
            found.ok_or_else(|| invalid("no such payment has been applied"))?;
        let paid = Vec::from_iter(payment.legs());
        let credits = paid.iter().enumerate().filter(|(index, it)| {
            it.to == wallet && it.currency == currency && sender_of(&paid, *index) == payer
        });
        let received: u128 = credits.map(|it| u128::from(it.1.amount)).sum();
        if received == 0 {
            return Err(invalid(
                "the first leg must be in a currency that it brought you, and the last must go to its sender",
            ));
        }
        let age = self.client.now().await.since(receipt.results.statement.timestamp);
        if self.horizon.is_some_and(|it| it <= age) {
            return Err(invalid("it is older than --horizon, so its refunds may not be known"));
        }

        let (book, mut positions) = (self.outbox.book(wallet), Vec::new());
        book.catch_up().await.map_err(OutboxError::from)?;
        let name = format!("{payer} {} {currency}", payment.reference_text());
        let mut numbers = 0_u64..;
        let claim = loop {
            let text = format!("return {} of {name}", numbers.next().expect("they do not run out"));
            let key =
                Reference(*Digest::sha256(text.as_bytes()).0.first_chunk().expect("it has 32"));
            match book.search(key).await.map_err(OutboxError::from)? {
                Search::Free(head) => break BookClaim { signer: 0, head, key },
                Search::Used(it) if it.is_paid() && it.position() > receipt.entry().position => {
                    positions.push(it.position());
                }
                Search::Used(_) => {}
            }
        };
        let earlier = try_join_all(positions.into_iter().map(|it| book.record(it))).await;
        let earlier = earlier.map_err(OutboxError::from)?;
        // A sender may have paid twice under one reference.
        let earlier = earlier.iter().map(|it| &it.0);
        let earlier =
            earlier.filter(|it| Tags::of(it.memo()).refund.is_none_or(|it| it.0 == original));
        let all = earlier.flat_map(|it| it.legs()).chain(legs.iter().copied());
        let debits = all.filter(|it| it.from == wallet && it.currency == currency);
        match debits.map(|it| u128::from(it.amount)).sum::<u128>() <= received {
            true => Ok(claim),
            false => Err(Failure::Refused(Refusal { code: Code("AM09".into()), by: None })),
        }
    }
}
