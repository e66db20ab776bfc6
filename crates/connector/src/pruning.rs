//! Deletes old movements. The ledger keeps them, so a call that watches again brings them back.

use std::convert::Infallible;
use std::time::{Duration, SystemTime};

use serde::Deserialize;
use sqlx::{query, query_scalar};
use tidewater_client::Client;
use tidewater_protocol::{Digest, Timestamp};

use crate::database::InTime;
use crate::movement::NUMBERS_PER_POSITION;
use crate::payer::MAX_SOUGHT;
use crate::payment::rfc_3339;
use crate::store::Filter;
use crate::{FeedError, RETRY_DELAY, Store};

/// What it reads of a movement.
#[derive(Deserialize)]
struct Dated {
    time: String,
}

/// A reader is behind the oldest movement that is kept.
#[derive(Debug, thiserror::Error)]
#[error(
    "--keep has deleted the movements up to after={0}. To have them filed again, start the connector \
    without it, and watch your wallets again with an earlier `from`"
)]
pub(crate) struct Pruned(i64);

impl Store {
    /// Fails if a movement after this number may have been deleted. Ask after reading.
    pub(crate) async fn check_kept(&self, after: i64) -> sqlx::Result<Result<(), Pruned>> {
        self.pruned().await.map(|it| if after.max(0) < it { Err(Pruned(it)) } else { Ok(()) })
    }

    /// The number up to which they are deleted.
    pub(crate) async fn pruned(&self) -> sqlx::Result<i64> {
        query_scalar("SELECT pruned FROM feed GROUP BY only_row")
            .fetch_one(&self.readers)
            .in_time()
            .await
    }

    /// It keeps what this webhook has not taken.
    pub(crate) async fn prune(
        &self,
        age: Duration,
        webhook: Option<Digest>,
        client: &Client,
    ) -> Infallible {
        loop {
            if let Err(error) = self.prune_all(age, webhook, client).await {
                tracing::warn!(%error, "cannot delete old movements just now");
            }
            // Long rounds would take half of the feed's turns to write.
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn prune_all(
        &self,
        age: Duration,
        webhook: Option<Digest>,
        client: &Client,
    ) -> Result<(), FeedError> {
        let now = Timestamp::from(SystemTime::now());
        let first = self.entries::<Dated>(Filter::default(), 1).await?;
        if first.iter().all(|it| it.1[0].time >= rfc_3339(now - age)) {
            return Ok(());
        }
        // Either clock may be ahead.
        let oldest = rfc_3339(client.confirm_present().await?.min(now) - age);
        loop {
            let cursor = self.cursor().await?;
            // Until then, only the movements show which log the feed has read.
            if cursor.bookmark.is_none() || self.unchecked().await?.is_some() {
                return Ok(());
            }
            let delivered = match webhook {
                Some(name) => self.delivered(name).await?.last,
                None => i64::MAX,
            };
            let entries = self.entries::<Dated>(Filter::default(), MAX_SOUGHT).await?;
            let old =
                entries.iter().take_while(|it| it.0 <= delivered && it.1[0].time < oldest).count();
            // A position goes whole, and the page may end within one.
            let after = entries.last().map_or(0, |it| it.0);
            let next = self.entries::<Dated>(Filter { after, ..Filter::default() }, 1).await?;
            let kept = entries.get(old).or(next.first());
            let end = kept
                .map_or(i64::MAX, |it| (it.0 - 1) / NUMBERS_PER_POSITION * NUMBERS_PER_POSITION);
            let Some(&(last, _)) = entries.iter().rfind(|it| it.0 <= end) else { return Ok(()) };
            let mut change = self.begin_unsynced().await?;
            let update = query(
                "UPDATE feed SET pruned = CASE WHEN pruned < $1 THEN $1 ELSE pruned END WHERE last_watched = $2",
            );
            let update =
                update.bind(last).bind(cursor.last_watched).execute(&mut *change).in_time().await?;
            // Otherwise the feed may have gone back since.
            if update.rows_affected() > 0 {
                query("DELETE FROM movements WHERE number <= $1")
                    .bind(last)
                    .execute(&mut *change)
                    .in_time()
                    .await?;
            }
            change.commit().in_time().await?;
        }
    }
}
