//! How far each webhook has come.

use sqlx::{query, query_as};
use tidewater_protocol::Digest;

use crate::Store;
use crate::database::InTime;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Delivered {
    /// The number of the last entry that the receiver has taken whole.
    pub last: i64,
    pub rewinds: i64,
}

impl Store {
    pub(crate) async fn delivered(&self, name: Digest) -> sqlx::Result<Delivered> {
        let select = || {
            let text = "SELECT last_delivered, rewinds FROM webhooks WHERE name = $1 GROUP BY name";
            query_as(text).bind(name.to_string())
        };
        let (last, rewinds) = match select().fetch_optional(&self.readers).in_time().await? {
            Some(row) => row,
            None => {
                let insert = query(
                    "INSERT INTO webhooks SELECT $1, CASE WHEN pruned > last_delivered THEN pruned ELSE last_delivered END, 0 \
                    FROM feed WHERE true ON CONFLICT (name) DO NOTHING",
                );
                self.write(insert.bind(name.to_string())).await?;
                select().fetch_one(&self.readers).in_time().await?
            }
        };
        Ok(Delivered { last, rewinds })
    }

    /// It does nothing if the feed has gone back since `before`, as by a restore.
    pub(crate) async fn note_delivered(
        &self,
        name: Digest,
        before: Delivered,
        last: i64,
    ) -> sqlx::Result<()> {
        let update = query(
            "UPDATE webhooks SET last_delivered = $1 \
            WHERE name = $2 AND last_delivered BETWEEN $3 AND $1 AND rewinds = $4",
        );
        let update =
            update.bind(last).bind(name.to_string()).bind(before.last).bind(before.rewinds);
        self.write(update).await
    }
}
