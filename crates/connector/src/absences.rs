//! The times in which the feed goes on without a wallet of `--unwatch`.
//!
//! A restored feed cannot know how far its readers have come. So an absence begins with a
//! [note](crate::omission_notes), and lasts until the ledger's present when the wallet is back.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use sqlx::{AnyConnection, query, query_as};
use tidewater_protocol::{Position, Timestamp, WalletId};

use crate::database::InTime;
use crate::omission_notes::{Kind, Note};
use crate::omissions::{Omission, date_before};
use crate::{FeedError, Payer, Store, Watchlist};

#[derive(Clone, Copy)]
struct Absence {
    /// It accounts for every note of its wallet up to this time.
    dated: Timestamp,
    is_open: bool,
    /// Where it began, if only a note has shown that. Otherwise the database has it as far as the feed has come.
    since: Option<Position>,
}

/// Each wallet's last.
#[derive(Default)]
pub(crate) struct Absences {
    all: BTreeMap<WalletId, Absence>,
    changed: BTreeSet<WalletId>,
}

impl Absences {
    /// The wallets that are away.
    pub fn open(&self) -> impl Iterator<Item = WalletId> {
        self.all.iter().filter(|it| it.1.is_open).map(|it| *it.0)
    }

    pub fn have_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    fn set(&mut self, wallet: WalletId, absence: Absence) {
        self.all.insert(wallet, absence);
        self.changed.insert(wallet);
    }

    fn close(&mut self, end: Omission, furthest: Position) -> Omission {
        let since = self.all[&end.wallet].since.unwrap_or(furthest);
        self.set(end.wallet, Absence { dated: end.dated, is_open: false, since: None });
        Omission { since, ..end }
    }

    /// Takes up what the sidecar knows to be settled, and a restored database does not.
    pub fn settle(&mut self, settled: HashMap<WalletId, Timestamp>) {
        for (wallet, dated) in settled {
            if self.all.get(&wallet).is_none_or(|it| it.dated < dated) {
                self.set(wallet, Absence { dated, is_open: false, since: None });
            }
        }
    }

    /// Takes up these notes, oldest first. Gives what was left out in the absences that they end.
    pub fn follow(&mut self, notes: &[Note], furthest: Position) -> Vec<Omission> {
        let mut left_out = Vec::new();
        for &Note { kind, omission, timestamp } in notes {
            let last = self.all.get(&omission.wallet).copied();
            let open = last.filter(|it| it.is_open);
            match kind {
                Kind::Away if last.is_none_or(|it| it.dated < timestamp) => {
                    let since = open.map_or(Some(omission.since), |it| it.since);
                    self.set(omission.wallet, Absence { dated: timestamp, is_open: true, since });
                }
                // One that the ledger has taken late does not end the next absence.
                Kind::Back if open.is_some_and(|it| it.dated <= omission.dated) => {
                    left_out.push(self.close(omission, furthest));
                }
                _ => {}
            }
        }
        left_out
    }

    /// Opens one for each of the sidecar's stretches that no note accounts for. Only one that ends is settled.
    pub fn reopen(&mut self, mut left_out: Vec<Omission>) {
        left_out.sort_unstable_by_key(|it| Reverse(it.dated));
        for Omission { wallet, until, dated, .. } in left_out {
            if self.all.get(&wallet).is_none_or(|it| !it.is_open && it.dated < dated) {
                self.set(wallet, Absence { dated, is_open: true, since: Some(until) });
            }
        }
    }

    /// Ends those of the wallets that are back, where the log ends. Gives what was left out.
    pub fn end(
        &mut self,
        is_back: impl Fn(WalletId) -> bool,
        furthest: Position,
        (until, dated): (Position, Timestamp),
    ) -> Vec<Omission> {
        let back = Vec::from_iter(self.open().filter(|&it| is_back(it)));
        let close = |wallet| self.close(Omission { wallet, since: until, until, dated }, furthest);
        back.into_iter().map(close).collect()
    }
}

impl Watchlist {
    /// Notes in the sidecar which absences are over and answered. A restored database is not asked about those
    /// again, since an acknowledgement would then hide what has been filed in them.
    pub(crate) async fn settle_absences(&self) -> sqlx::Result<()> {
        let select = "SELECT wallet, dated, dated, dated FROM absences WHERE is_open = 0 \
            AND wallet NOT IN (SELECT wallet FROM left_out) AND wallet NOT IN (SELECT wallet FROM unproven) \
            GROUP BY wallet";
        let over = self.store.omissions(select).await?;
        if over.is_empty() {
            return Ok(());
        }
        let settled = self.sidecar.settled().await?;
        for it in over.iter().filter(|it| settled.get(&it.wallet) < Some(&it.dated)) {
            // The sidecar must have the acknowledgement first.
            drop(self.cursor().await?);
            self.sidecar.settle(it.wallet, it.dated).await?;
        }
        Ok(())
    }

    /// Ends the absences that another copy has begun, of wallets that this one files. The feed has come `until`
    /// there, which is not behind this copy's own reading. So it is not restored, and has all that the other has left out.
    pub(crate) async fn end_absences_of_others(
        &self,
        (until, has_log): (Position, bool),
        payer: &Payer,
    ) -> Result<(), FeedError> {
        let mut absences = self.store.absences().await?;
        let mut back = BTreeSet::from_iter(absences.open());
        back.retain(|&it| self.files(it, has_log, payer));
        if back.is_empty() {
            return Ok(());
        }
        let dated = date_before(until, &payer.client).await?;
        back.retain(|it| absences.all[it].dated <= dated);
        let ended = absences.end(|it| back.contains(&it), until, (until, dated));
        self.store.save_absences(&absences).await?;
        self.note_returns(ended, payer).await;
        Ok(())
    }

    /// Without its note, a restored feed takes an absence to last until the present.
    pub(crate) async fn note_returns(&self, ended: Vec<Omission>, payer: &Payer) {
        if let Err(error) = self.make_notes(Kind::Back, ended, payer).await {
            tracing::warn!(%error, "after a restore, the feed may ask about more than it has left out");
        }
    }

    /// The feed is about to go on without these wallets, each from its position. Up to `furthest` it has
    /// passed with them before.
    pub(crate) async fn begin_absences(
        &self,
        wallets: &[(WalletId, Position)],
        (furthest, dated): (Position, Timestamp),
        payer: &Payer,
    ) -> Result<(), FeedError> {
        let mut absences = self.store.absences().await?;
        let open = BTreeSet::from_iter(absences.open());
        let new = wallets.iter().filter(|it| !open.contains(&it.0));
        let new = new.map(|&(wallet, since)| (wallet, since.max(furthest)));
        let new = new.map(|(wallet, since)| Omission { wallet, since, until: since, dated });
        let new = Vec::from_iter(new);
        if new.is_empty() {
            return Ok(());
        }
        let noting = self.make_notes(Kind::Away, new.clone(), payer);
        let last = noting.await.map_err(FeedError::Unnoted)?.into_iter().max();
        let dated = date_before(last.expect("there are some").next(), &payer.client).await?;
        for it in new {
            absences.set(it.wallet, Absence { dated, is_open: true, since: None });
        }
        Ok(self.store.save_absences(&absences).await?)
    }
}

impl Store {
    async fn save_absences(&self, absences: &Absences) -> sqlx::Result<()> {
        if !absences.have_changed() {
            return Ok(());
        }
        let mut change = self.begin().await?;
        save(&mut change, absences).await?;
        change.commit().in_time().await
    }

    pub(crate) async fn absences(&self) -> sqlx::Result<Absences> {
        let select = query_as("SELECT wallet, dated, is_open FROM absences GROUP BY wallet");
        let rows: Vec<(String, i64, i64)> = select.fetch_all(&self.readers).in_time().await?;
        let mut absences = Absences::default();
        for (wallet, dated, is_open) in rows {
            let (dated, is_open) = (Timestamp(dated.cast_unsigned()), is_open != 0);
            let wallet = wallet.parse().map_err(sqlx::Error::decode)?;
            absences.all.insert(wallet, Absence { dated, is_open, since: None });
        }
        Ok(absences)
    }
}

/// Another copy may have saved later ones meanwhile.
pub(crate) async fn save(change: &mut AnyConnection, absences: &Absences) -> sqlx::Result<()> {
    for wallet in &absences.changed {
        let Absence { dated, is_open, .. } = absences.all[wallet];
        let merge = query(
            "INSERT INTO absences AS it VALUES ($1, $2, $3) ON CONFLICT (wallet) \
            DO UPDATE SET dated = excluded.dated, is_open = excluded.is_open WHERE it.dated <= excluded.dated",
        );
        let merge = merge.bind(wallet.to_string()).bind(dated.0.cast_signed());
        merge.bind(i64::from(is_open)).execute(&mut *change).in_time().await?;
    }
    Ok(())
}
