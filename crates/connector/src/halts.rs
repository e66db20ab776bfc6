//! Stops a feed that may lack movements which only the bank can name, until the bank has answered.

use itertools::Itertools;
use sqlx::{query, query_as};
use tidewater_client::Client;
use tidewater_protocol::{Digest, Position, Timestamp, WalletId};

use crate::calls::Call;
use crate::database::InTime;
use crate::omissions::Omission;
use crate::{FeedError, Payer, Store, Watchlist};

/// Why the feed waits for the bank.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Halt {
    /// The log has the note of a call that the database lacks. It has watched wallets from this position.
    #[error(
        "the feed lacks a call that has watched wallets, as when its machine has been restored. Watch \
        all your wallets again with `\"from\": {0}`, and add `\"acknowledge\": {0}` to the last of those \
        calls. Then take every reader back to that answer's `after`. That also files what you had \
        acknowledged from there on, so leave out what you have booked in another way"
    )]
    LostCall(Position),
    /// A wallet of the connector's own has moved before it was watched, or one was left out for a while, or an
    /// earlier release did not note when it began to watch one. It has the number of this stop.
    #[error(
        "the feed may lack movements of the wallets that /v1/watched/unproven lists. Either one \
        has moved before it was added to --key or during --unwatch, or b1e7e849 has watched it, and may have run through an \
        accepted loss. Watch those again with a `from` before what is missing, such as their `missing_from`, \
        and take every reader back to that answer's \
        `after`. If you need none of those movements, post `{{\"wallets\": [], \"acknowledge\": {0}}}` to /v1/watched"
    )]
    Unproven(u64),
}

/// What the feed is halted for as [`Halt::Unproven`].
pub(crate) struct Stop {
    pub wallets: Vec<WalletId>,
    pub missing: Vec<Omission>,
}

impl Stop {
    /// An acknowledgement names it, so that none covers what the bank has not been asked about. It is 0 if no
    /// survey has found anything. A double holds it exactly.
    fn number(&self) -> u64 {
        let rows = self.missing.iter().map(Omission::row).sorted();
        let text = rows.map(|it| format!("{} {} {} {}", it.0, it.1, it.2, it.3)).join(" ");
        let hash = Digest::sha256(text.as_bytes()).0;
        let hash = u64::from_be_bytes(*hash.first_chunk().expect("it has 32 bytes"));
        if self.missing.is_empty() { 0 } else { hash >> 12 }
    }
}

impl Watchlist {
    /// Ends the halt that has named this number, if there is one. For a lost call that is a position, and makes
    /// up for every such call so far that watched from there or later. `stop` is from when the call began.
    pub(crate) async fn acknowledge(
        &self,
        number: u64,
        stop: Stop,
        payer: &Payer,
    ) -> Result<(), FeedError> {
        // A repeat waits for the first call's notes.
        let _turn = self.acknowledging.lock().await;
        match self.store.check_halt().await {
            Err(FeedError::Halted(Halt::LostCall(it))) if it.0 == number => {
                self.store.acknowledge_lost_calls(it, &payer.client).await
            }
            Err(FeedError::Halted(Halt::Unproven(_))) if stop.number() == number => {
                self.acknowledge_unproven(stop, payer).await
            }
            other => other,
        }
    }
}

impl Store {
    /// Fails while the feed is halted. Another copy's sidecar may put a lost call back.
    pub(crate) async fn check_halt(&self) -> Result<(), FeedError> {
        // For `EXISTS`, PostgreSQL may keep a plan that reads all watched wallets.
        let select = query_as(
            "SELECT CASE WHEN (SELECT 1 FROM watched WHERE wallet = lost_call) IS NULL THEN lost_from END, \
            (SELECT min(wallet) FROM unproven) FROM feed GROUP BY only_row",
        );
        let row: (Option<i64>, Option<String>) = select.fetch_one(&self.readers).in_time().await?;
        match row {
            (Some(it), _) => Err(Halt::LostCall(Position(it.cast_unsigned())).into()),
            (None, Some(_)) => Err(Halt::Unproven(self.stop().await?.number()).into()),
            (None, None) => Ok(()),
        }
    }

    pub(crate) async fn stop(&self) -> sqlx::Result<Stop> {
        let wallets = self.unproven().await?.into_iter().map(|it| it.0).collect();
        Ok(Stop { wallets, missing: self.missing().await? })
    }

    pub(crate) async fn halt_for(&self, Call { id, since }: Call) -> sqlx::Result<()> {
        let update = query("UPDATE feed SET lost_call = $1, lost_from = $2");
        self.write(update.bind(id.to_string()).bind(since.0.cast_signed())).await
    }

    async fn acknowledge_lost_calls(
        &self,
        position: Position,
        client: &Client,
    ) -> Result<(), FeedError> {
        let update = query(
            "UPDATE feed SET lost_from = NULL, acknowledged_from = $1, acknowledged_until = $2 \
            WHERE lost_from = $1",
        );
        let now = client.confirmed_now().await?.0.cast_signed();
        Ok(self.write(update.bind(position.0.cast_signed()).bind(now)).await?)
    }

    /// The position that was last acknowledged, and when.
    pub(crate) async fn acknowledged(&self) -> sqlx::Result<Option<(Position, Timestamp)>> {
        let select = query_as(
            "SELECT acknowledged_from, acknowledged_until FROM feed WHERE acknowledged_from IS NOT NULL",
        );
        let row: Option<(i64, i64)> = select.fetch_optional(&self.readers).in_time().await?;
        Ok(row.map(|it| (Position(it.0.cast_unsigned()), Timestamp(it.1.cast_unsigned()))))
    }

    /// Each wallet that [`Halt::Unproven`] is about, with the position from which it is complete.
    pub(crate) async fn unproven(&self) -> sqlx::Result<Vec<(WalletId, Position)>> {
        let select = query_as(
            "SELECT wallet, since FROM watched WHERE wallet IN (SELECT wallet FROM unproven) ORDER BY number",
        );
        let rows: Vec<(String, i64)> = select.fetch_all(&self.readers).in_time().await?;
        let parse = |(wallet, since): (String, i64)| {
            Ok((wallet.parse().map_err(sqlx::Error::decode)?, Position(since.cast_unsigned())))
        };
        rows.into_iter().map(parse).collect()
    }
}
