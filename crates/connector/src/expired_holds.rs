//! Releases the expired holds on the connector's own wallets, which would keep their money for ever.
//!
//! The feed's movements show which are open, so nothing else is stored. Copies that release the same hold
//! use the same key.

use std::collections::HashMap;
use std::convert::Infallible;
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use sqlx::query_as;
use tidewater_client::{Hold, LogRecord, Resolution};
use tidewater_protocol::{Action, Reference, Timestamp, TransferId, WalletId};

use crate::database::InTime;
use crate::movement::{NUMBERS_PER_POSITION, Step};
use crate::payer::{Extras, MAX_SOUGHT};
use crate::store::movements_in;
use crate::{FeedError, Instruction, Payer, RETRY_DELAY, Status, Store};

/// The pause between two rounds. Most holds end within it, and are never looked up.
const INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
struct OpenHolds {
    /// Each with a wallet whose money it has, and its expiry. That is 0 until it has been looked up.
    holds: HashMap<TransferId, (WalletId, Timestamp)>,
    /// The last entry that has been read.
    after: i64,
    /// How often the feed had gone back by then.
    returns: i64,
    /// Whether one has expired by this machine's clock, and not yet by the newest block.
    awaits_block: bool,
}

pub(crate) async fn release(payer: &Arc<Payer>, store: &Store) -> Infallible {
    let mut open = OpenHolds::default();
    loop {
        if let Err(error) = async {
            open.read_on(payer, store).await?;
            open.release(payer).await
        }
        .await
        {
            tracing::warn!(%error, "cannot release expired holds just now");
        }
        tokio::time::sleep(if take(&mut open.awaits_block) { RETRY_DELAY } else { INTERVAL }).await;
    }
}

impl OpenHolds {
    async fn read_on(&mut self, payer: &Payer, store: &Store) -> sqlx::Result<()> {
        let cursor = store.cursor().await?;
        let end = cursor.next_position.0.cast_signed() * NUMBERS_PER_POSITION;
        if cursor.returns != self.returns || end < self.after {
            *self = Self { returns: cursor.returns, ..Self::default() };
        }
        loop {
            let select = query_as(
                "SELECT number, CASE WHEN json LIKE '%\"step\":%' THEN json ELSE '' END FROM movements \
                WHERE number > $1 AND number <= $2 GROUP BY number ORDER BY number LIMIT $3",
            );
            let select = select.bind(self.after).bind(end).bind(MAX_SOUGHT as i64);
            let rows: Vec<(i64, String)> = select.fetch_all(&store.readers).in_time().await?;
            for movement in movements_in(&String::from_iter(rows.iter().map(|it| &*it.1)))? {
                match movement.hold.zip(movement.step) {
                    Some((id, Step::Hold)) if payer.wallets.contains_key(&movement.wallet) => {
                        self.holds.insert(id, (movement.wallet, Timestamp(0)));
                    }
                    Some((id, Step::Settle | Step::Release)) => _ = self.holds.remove(&id),
                    _ => {}
                }
            }
            let Some(last) = rows.last() else { return Ok(()) };
            self.after = last.0;
        }
    }

    async fn release(&mut self, payer: &Arc<Payer>) -> Result<(), FeedError> {
        // No clock that is ahead may end a hold early, neither the validators' nor this machine's.
        let own = Timestamp::from(std::time::SystemTime::now());
        let is_dated = payer.client.network().committee().configuration().rules().dated_holds;
        let now = if is_dated { own } else { payer.client.now().await };
        if self.holds.values().all(|it| it.1 >= now) {
            return Ok(());
        }
        let signed = payer.client.holds_expired_until().await?;
        self.awaits_block = self.holds.values().any(|it| (signed..now).contains(&it.1));
        let now = now.min(signed);
        let due = self.holds.iter().filter(|it| it.1.1 < now).map(|it| *it.0);
        for ids in Vec::from_iter(due).chunks(MAX_SOUGHT) {
            let mut started = Vec::new();
            for (&id, found) in ids.iter().zip(payer.client.lookup_all(ids).await?) {
                let Resolution::Settled(transfer, receipt) = found else { continue };
                let Some(hold) = Hold::placed_by(LogRecord::proven(transfer, receipt.into_inner()))
                else {
                    continue;
                };
                let (wallet, expiry) = self.holds.get_mut(&id).expect("it was listed");
                *expiry = hold.terms.expiry;
                if *expiry < now {
                    let extras = Extras { keeps_key_free: true, ..Extras::default() };
                    let ending =
                        payer.start_with(release_of(hold, *wallet), extras, Instant::now()).await;
                    started.push(async move { (id, ending.await) });
                }
            }
            for (id, ending) in join_all(started).await {
                match ending.status {
                    // If somebody else has ended it, the feed will show that.
                    Status::Applied | Status::Rejected => _ = self.holds.remove(&id),
                    _ => {
                        tracing::warn!(hold = %id, reason = ending.reason, "an expired hold is not released yet")
                    }
                }
            }
        }
        Ok(())
    }
}

fn release_of(hold: Hold, wallet: WalletId) -> Instruction {
    let (id, memo) = (hold.id(), hold.record.transfer.memo().into());
    let text = format!("expired {id}");
    let reference = Reference::from_text(&text).expect("it is plain text");
    let action = Action::Release { terms: hold.terms.into(), hold: id };
    Instruction { wallet, reference, text: text.into(), action, memo }
}
