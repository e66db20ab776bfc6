//! Remembers how references were spelled, so that `pay-file` can notice when one comes back changed.

use std::collections::HashMap;

use sqlx::{Row, query};
use tidewater_protocol::{Digest, Reference, TransferId};

use crate::database::{InTime, bytes_in, for_rows};
use crate::{Store, StoreError};

/// A debit on the wallet's statement, whose reference's spelling has yet to be kept.
pub struct Unspelled {
    /// Its reference, which holds the text only if that is short.
    pub reference: Reference,
    /// Its transfer.
    pub id: TransferId,
    /// What [`Spellings::doubts`] said of it.
    pub leg: Option<Digest>,
}

/// What a run of `pay-file` has learned.
#[derive(Default)]
pub struct Spellings {
    /// Each is kept unless its name has one.
    pub named: Vec<(Digest, String)>,
    /// Those of other outboxes' payments. They replace what was kept, which may never have been paid.
    pub paid: Vec<(Digest, String)>,
    /// The debits that are no longer [`Unspelled`].
    pub learned: Vec<TransferId>,
    /// Those that still are, each with the hash of its leg.
    pub doubts: Vec<(TransferId, Digest)>,
}

impl Store {
    /// The spelling that is kept under each of these names.
    pub async fn spellings(&self, names: &[Digest]) -> Result<HashMap<Digest, String>, StoreError> {
        let (mut reader, mut found) = (self.readers.acquire().await?, HashMap::new());
        let select = "SELECT name, reference FROM spellings WHERE name IN (ROWS)";
        for row in for_rows(&mut reader, select, names, 1, |to, it| to.bind(it.0.to_vec())).await? {
            found.insert(Digest(bytes_in(&row, 0)?), row.try_get(1)?);
        }
        Ok(found)
    }

    /// They were paid by other outboxes, or by this one before it was lost or restored.
    pub async fn unspelled(&self) -> Result<Vec<Unspelled>, StoreError> {
        let select = "SELECT reference, id, leg FROM other_debits AS debits LEFT JOIN doubts USING (id) \
            WHERE NOT EXISTS (SELECT 1 FROM spelled WHERE id = debits.id) \
            AND NOT EXISTS (SELECT 1 FROM orders WHERE reference = debits.reference AND id = debits.id AND attempt >= 0)";
        let mut all = Vec::new();
        for row in query(select).fetch_all(&self.readers).await? {
            let (reference, id) = (Reference(bytes_in(&row, 0)?), TransferId(bytes_in(&row, 1)?));
            all.push(Unspelled { reference, id, leg: bytes_in(&row, 2).ok().map(Digest) });
        }
        Ok(all)
    }

    /// Keeps them durably. Says whether every name was new.
    pub async fn keep_spellings(&self, all: &Spellings) -> Result<bool, StoreError> {
        let mut change = self.begin().await?;
        let insert = "INSERT INTO spellings VALUES ROWS ON CONFLICT DO NOTHING RETURNING 1";
        let new = for_rows(&mut change, insert, &all.named, 2, |to, it| {
            to.bind(it.0.0.to_vec()).bind(it.1.clone())
        });
        let are_new = new.await?.len() == all.named.len();
        let insert = "INSERT INTO spellings VALUES ROWS \
            ON CONFLICT (name) DO UPDATE SET reference = excluded.reference";
        for_rows(&mut change, insert, &all.paid, 2, |to, it| {
            to.bind(it.0.0.to_vec()).bind(it.1.clone())
        })
        .await?;
        let insert = "INSERT INTO spelled VALUES ROWS ON CONFLICT DO NOTHING";
        for_rows(&mut change, insert, &all.learned, 1, |to, it| to.bind(it.0.to_vec())).await?;
        let insert = "INSERT INTO doubts VALUES ROWS ON CONFLICT DO NOTHING";
        for_rows(&mut change, insert, &all.doubts, 2, |to, it| {
            to.bind(it.0.0.to_vec()).bind(it.1.0.to_vec())
        })
        .await?;
        change.commit().in_time().await?;
        Ok(are_new)
    }
}
