//! Gives the hold's reference to settlements and releases that a database has under their signers'.
//!
//! Its queries use no join, for which PostgreSQL may keep a plan that reads all movements.

use std::convert::Infallible;

use sqlx::{query, query_as, query_scalar};
use tidewater_client::Client;

use crate::database::InTime;
use crate::store::{ascii_json, movements_in};
use crate::{FeedError, RETRY_DELAY, Store};

impl Store {
    /// Fails while any is left, since a search by reference would miss it.
    pub(crate) async fn check_refiled(&self) -> sqlx::Result<()> {
        let count = query_scalar::<_, i64>(
            "SELECT count((SELECT 1 FROM movements WHERE movements.number = misfiled.number)) FROM misfiled",
        );
        match count.fetch_one(&self.readers).in_time().await? {
            0 => Ok(()),
            left => Err(sqlx::Error::InvalidArgument(format!(
                "the references of {left} holds have yet to be read from the validators"
            ))),
        }
    }

    /// It keeps looking, since a restore may bring some back.
    pub(crate) async fn refile(&self, client: &Client) -> Infallible {
        loop {
            if let Err(error) = self.refile_all(client).await {
                tracing::warn!(%error, "cannot read the references of holds just now");
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn refile_all(&self, client: &Client) -> Result<(), FeedError> {
        let next = "SELECT * FROM (SELECT number, \
            (SELECT json FROM movements WHERE movements.number = misfiled.number) AS json FROM misfiled\
            ) AS due WHERE json IS NOT NULL LIMIT 1";
        while let Some((number, json)) =
            query_as::<_, (i64, String)>(next).fetch_optional(&self.readers).in_time().await?
        {
            let mut movements = movements_in(&json)?;
            let mut ending = [client.logged(movements[0].id).await?];
            client.add_holds(&mut ending).await?;
            let reference = ending[0].reference().expect("its hold was added");
            for movement in &mut movements {
                movement.reference = reference.to_text();
                movement.resolver_reference = ending[0].resolver_reference().map(|it| it.to_text());
            }
            let mut change = self.begin_unsynced().await?;
            query("UPDATE movements SET reference = $1, json = $2 WHERE number = $3")
                .bind(reference.to_string())
                .bind(String::from_iter(movements.iter().map(ascii_json)))
                .bind(number)
                .execute(&mut *change)
                .in_time()
                .await?;
            let delete = query("DELETE FROM misfiled WHERE number = $1").bind(number);
            delete.execute(&mut *change).in_time().await?;
            change.commit().in_time().await?;
        }
        Ok(())
    }
}
