//! The texts of the references that `pay-file` has taken. The ledger has only the hash of a long one.

use std::collections::HashMap;

use sqlx::query_scalar;
use tidewater_protocol::Reference;

use crate::database::{InTime, for_rows};
use crate::{Store, StoreError};

impl Store {
    /// Every text that has been kept, whether or not it was then paid.
    pub async fn spellings(&self) -> Result<HashMap<Reference, String>, StoreError> {
        let select = query_scalar("SELECT reference FROM spellings");
        let texts: Vec<String> = select.fetch_all(&self.readers).await?;
        Ok(texts.into_iter().filter_map(|it| Some((Reference::from_text(&it)?, it))).collect())
    }

    /// Keeps them durably.
    pub async fn keep_spellings(&self, all: &[(Reference, &str)]) -> Result<(), StoreError> {
        let mut change = self.begin().await?;
        let insert = "INSERT INTO spellings VALUES ROWS ON CONFLICT DO NOTHING";
        for_rows(&mut change, insert, all, 2, |to, it| {
            to.bind(it.0.0.to_vec()).bind(it.1.to_owned())
        })
        .await?;
        Ok(change.commit().in_time().await?)
    }
}
