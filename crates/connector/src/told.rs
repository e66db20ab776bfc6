//! The keys for which a caller has heard a final no: rejected, cancelled, or in conflict. The bank may pay anew under another key, so
//! they must stay used up if an accepted loss undoes their entries.
//!
//! A copy's outbox keeps only what that copy has told, and may be lost with its container. So each is in the
//! database before it is told, and every copy hands them all to its outbox.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use sqlx::{query, query_as};
use tidewater_protocol::{Reference, Timestamp, TransferId, WalletId};

use crate::database::{InTime, for_rows};
use crate::payer::MAX_SOUGHT;
use crate::{CarryError, Payer, Store};

/// So often the outbox may try a note again that has failed.
const CHECK_INTERVAL: Duration = Duration::from_mins(1);

/// A wallet whose book must have the key, the key, and the transfer that has used it up.
pub(crate) type Told = (WalletId, Reference, TransferId);

/// How far a copy has handed them over.
#[derive(Default)]
pub(crate) struct Handed {
    /// The last row, and its number. A database that has lost it has been restored.
    last: Option<(i64, Told)>,
    wallets: BTreeSet<WalletId>,
    /// In which epoch, and when, their books were last checked.
    checked: Option<(Timestamp, Instant)>,
}

impl Payer {
    /// Hands over the new ones. The outbox then makes a note for each that a book lacks, also if nothing is paid.
    pub(crate) async fn hand_over(
        &self,
        store: &Store,
        handed: &mut Handed,
    ) -> Result<(), CarryError> {
        loop {
            let mut rows = store.told_from(handed.last.map_or(0, |it| it.0)).await?;
            if let Some(last) = handed.last {
                if rows.first() != Some(&last) {
                    handed.last = None;
                    continue;
                }
                rows.remove(0);
            }
            let Some(&last) = rows.last() else { break };
            let mut answers = BTreeMap::<_, BTreeMap<_, _>>::new();
            for (_, (wallet, key, id)) in rows {
                for book in [wallet, self.keeper_of(wallet)] {
                    if self.signs_for(wallet) {
                        answers.entry(book).or_default().insert(key, id);
                    }
                }
            }
            for (wallet, answers) in answers {
                self.outbox.carry(wallet, Vec::from_iter(answers)).await?;
                handed.wallets.insert(wallet);
            }
            handed.last = Some(last);
        }
        let epoch = self.epoch();
        if handed.checked.is_none_or(|it| it.0 != epoch || it.1.elapsed() > CHECK_INTERVAL) {
            self.outbox.ready(&Vec::from_iter(handed.wallets.iter().copied())).await?;
            handed.checked = Some((epoch, Instant::now()));
        }
        Ok(())
    }
}

impl Store {
    /// They are on the disk when this returns.
    pub(crate) async fn add_told(self, all: Vec<Told>) -> sqlx::Result<Vec<()>> {
        let mut change = self.begin().await?;
        // This makes the copies take turns, so rows appear in the order of their numbers.
        query("UPDATE feed SET only_row = only_row").execute(&mut *change).in_time().await?;
        let select = query_as("SELECT COALESCE(max(number), 0) FROM told");
        let (last,): (i64,) = select.fetch_one(&mut *change).in_time().await?;
        let rows = Vec::from_iter((last + 1..).zip(all));
        let insert = "INSERT INTO told VALUES ROWS ON CONFLICT (wallet, reference) DO NOTHING";
        let inserted =
            for_rows(&mut change, insert, &rows, 4, |to, (number, (wallet, key, id))| {
                to.bind(*number).bind(wallet.to_string()).bind(key.0.to_vec()).bind(id.0.to_vec())
            });
        inserted.await?;
        change.commit().in_time().await.map(|()| vec![(); rows.len()])
    }

    async fn told_from(&self, number: i64) -> sqlx::Result<Vec<(i64, Told)>> {
        let select = query_as(
            "SELECT number, wallet, reference, id FROM told WHERE number >= $1 \
            GROUP BY number ORDER BY number LIMIT $2",
        );
        let select = select.bind(number).bind(MAX_SOUGHT as i64);
        let parse = |(number, wallet, key, id): (i64, String, Vec<u8>, Vec<u8>)| {
            let key = Reference(key.as_slice().try_into().map_err(sqlx::Error::decode)?);
            let id = TransferId(id.as_slice().try_into().map_err(sqlx::Error::decode)?);
            Ok((number, (wallet.parse().map_err(sqlx::Error::decode)?, key, id)))
        };
        select.fetch_all(&self.readers).in_time().await?.into_iter().map(parse).collect()
    }
}
