//! Ties a database that has no bookmark yet to the log. Only its movements show which log it has read.

use sqlx::{query_as, query_scalar};
use tidewater_client::Client;
use tidewater_protocol::Position;

use crate::bookmarks::holds;
use crate::database::InTime;
use crate::movement::NUMBERS_PER_POSITION;
use crate::payment::rfc_3339;
use crate::store::movements_in;
use crate::watched::go_back;
use crate::{FeedError, Store};

impl Store {
    /// If the log is shorter than the feed, or lacks its last movement: the position after one that it has.
    pub(crate) async fn undone_among_movements(
        &self,
        client: &Client,
    ) -> Result<Option<Position>, FeedError> {
        let is_long_enough = holds(client, self.cursor().await?.next_position.into()).await?;
        let mut age = 0_i64;
        let sound = loop {
            let select = query_scalar::<_, String>(
                "SELECT json FROM movements GROUP BY number ORDER BY number DESC LIMIT 1 OFFSET $1",
            );
            let Some(json) = select.bind(age).fetch_optional(&self.readers).in_time().await? else {
                break Position(0);
            };
            let filed = movements_in(&json)?.remove(0);
            // After a loss, another block has that position, and another time.
            let block = client.results_at(Position(filed.position)).await?;
            if block.is_some_and(|it| rfc_3339(it.date()) == filed.time) {
                break Position(filed.position + 1);
            }
            age = 2 * age + 1;
        };
        Ok((age > 0 || !is_long_enough).then_some(sound))
    }

    /// Takes the feed back to its last movement. Nothing shows that the stretch since
    /// then was of this log. Says whether there was such a stretch.
    pub(crate) async fn reread_the_unproven(&self) -> sqlx::Result<bool> {
        let select = query_as(
            "SELECT next_position, (SELECT max(number) FROM movements), (SELECT min(since) FROM watched) \
            FROM feed GROUP BY only_row",
        );
        let (reached, last, since): (i64, Option<i64>, Option<i64>) =
            select.fetch_one(&self.readers).in_time().await?;
        let proven = last.map_or(0, |it| (it - 1) / NUMBERS_PER_POSITION + 1);
        let start = proven.max(since.unwrap_or(reached));
        if start < reached {
            let mut change = self.begin().await?;
            go_back(&mut change, start).await?;
            change.commit().in_time().await?;
        }
        Ok(start < reached)
    }
}
