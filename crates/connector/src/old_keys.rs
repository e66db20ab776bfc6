//! Uses of a key that an order's own search would miss: beyond a horizon, or under another spelling.

use std::time::Instant;

use tidewater_client::{Derived, OutboxAnswer, Used};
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

    /// Why a free key cannot be used, if an earlier call may have had it with `?` for its letters beyond ASCII.
    pub(crate) async fn check_spelling(
        &self,
        wallet: WalletId,
        garbled: &str,
        moment: Instant,
    ) -> Result<Option<String>, Failure> {
        let Some(key) = Reference::from_text(garbled) else { return Ok(None) };
        let Some(first) = self.find(wallet, key, moment).await? else { return Ok(None) };
        let (status, id) = (serde_json::json!(first.status), serde_json::json!(first.id));
        Ok(Some(format!(
            "the key {garbled} has been used, with the status {status} and the id {id}. An HTTP library \
            may have sent that for this key. If it is the same payment, repeat it under that key, with %3F \
            for each question mark. If its receipt shows another, choose a new key"
        )))
    }
}
