//! Remembers how references were spelled, so that `pay-file` can notice when one comes back changed.

use std::collections::HashMap;

use sqlx::Row;
use tidewater_protocol::Digest;

use crate::database::for_rows;
use crate::{Store, StoreError};

impl Store {
    /// The spelling that was first kept under each of these names.
    pub async fn spellings(&self, names: &[Digest]) -> Result<Vec<Option<String>>, StoreError> {
        let (mut reader, mut found) =
            (self.readers.acquire().await?, HashMap::<Vec<u8>, String>::new());
        let select = "SELECT name, reference FROM spellings WHERE name IN (ROWS)";
        for row in for_rows(&mut reader, select, names, 1, |to, it| to.bind(it.0.to_vec())).await? {
            found.insert(row.try_get(0)?, row.try_get(1)?);
        }
        Ok(names.iter().map(|name| found.get(&name.0[..]).cloned()).collect())
    }

    /// Durably keeps each spelling, unless its name has one.
    pub async fn keep_spellings(&self, all: &[(Digest, String)]) -> Result<(), StoreError> {
        let mut change = self.begin().await?;
        let insert = "INSERT INTO spellings VALUES ROWS ON CONFLICT DO NOTHING";
        for_rows(&mut change, insert, all, 2, |to, it| to.bind(it.0.0.to_vec()).bind(it.1.clone()))
            .await?;
        Ok(change.commit().await?)
    }
}
