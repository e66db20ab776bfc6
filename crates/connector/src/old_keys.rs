//! Uses of a key that an order's own search would miss: beyond a horizon, or under another spelling.

use std::sync::Arc;
use std::time::Instant;

use tidewater_client::{Book, Derived, OutboxAnswer, Used};
use tidewater_protocol::{Action, Order, Reference, WalletId};

use crate::payment::CANCELLED;
use crate::{Failure, Payer};

impl Payer {
    /// The order's answer if one of these books has its key, however long ago (O8). It sends nothing.
    pub(crate) async fn recall(
        &self,
        books: &[WalletId],
        (order, derived): (&Order, Derived),
        moment: Instant,
    ) -> Result<Option<OutboxAnswer>, Failure> {
        if !self.has_horizon {
            return Ok(None);
        }
        // A cancellation's search reads the whole books, and leaves what it finds in the folder (O7).
        let note = Order { action: Action::Note, memo: CANCELLED.into(), ..order.clone() };
        let key = order.reference;
        if self.ask(books, key, Some((&note, Derived::default())), moment).await?.is_none() {
            return Ok(None);
        }
        Ok(self.ask(books, key, Some((order, derived)), moment).await?)
    }

    /// Settles a doubt by the memo that an earlier release has made of the same call.
    pub(crate) async fn as_earlier(
        &self,
        wallet: WalletId,
        (order, derived): (&Order, Derived),
        earlier_memo: Option<Vec<u8>>,
        answer: OutboxAnswer,
    ) -> Result<OutboxAnswer, Failure> {
        let OutboxAnswer::Doubt(Used::Settled(first, _)) = &answer else { return Ok(answer) };
        // If the first order has today's memo, the doubt is about its wallets.
        let Some(memo) = earlier_memo.filter(|_| first.memo() != order.memo) else {
            return Ok(answer);
        };
        let asking = async {
            let earlier = Order { memo, ..order.clone() };
            self.used(wallet, order.reference, Some((&earlier, derived)), Instant::now()).await
        };
        Box::pin(asking).await?.ok_or(Failure::NewEpoch)
    }

    /// Each of these spellings, with each book that may have it.
    pub(crate) async fn places_of_spellings(
        &self,
        wallet: WalletId,
        garbled: &[String],
        moment: Instant,
    ) -> Result<Arc<[(Book, Reference)]>, Failure> {
        let (mut places, keeper) = (Vec::new(), self.keeper_of(wallet));
        for text in garbled {
            let Some(key) = Reference::from_text(text) else { continue };
            // Few keys have such a spelling, so their books can be confirmed. For the others, copies of the last seconds do.
            if text.contains('?') {
                Box::pin(self.find(wallet, key, moment)).await?;
            }
            let others = self.others.holders(wallet, key, moment).await?;
            let books =
                others.into_iter().chain([wallet]).chain((keeper != wallet).then_some(keeper));
            places.extend(books.map(|it| (self.outbox.book(it), key)));
        }
        Ok(places.into())
    }

    /// Why a free key cannot be used, now that an earlier call has had one of its spellings.
    pub(crate) async fn explain_spelling(
        &self,
        wallet: WalletId,
        used: Reference,
        garbled: &[String],
    ) -> Failure {
        let first = match self.find(wallet, used, Instant::now()).await {
            Ok(Some(first)) => first,
            // Only a loss takes a use away.
            Ok(None) => return Failure::NewEpoch,
            Err(failure) => return failure,
        };
        let text = garbled
            .iter()
            .find(|it| Reference::from_text(it) == Some(used))
            .expect("it is one of them");
        let (status, id) = (serde_json::json!(first.status), serde_json::json!(first.id));
        Failure::Invalid(format!(
            "the key {text} has been used, with the status {status} and the id {id}. An HTTP library \
            may have sent that for this key. If it is the same payment, repeat it under that key, \
            percent-encoded. If its receipt shows another, choose a new key"
        ))
    }
}
