//! What a copy keeps outside its database, which cannot know what a restore has taken from it: the
//! watched wallets, and bookmarks of the log that readers have been told of.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;

use sqlx::sqlite::{SqliteConnectOptions, SqlitePoolOptions};
use sqlx::{SqlitePool, query, query_as, query_scalar, raw_sql};
use tidewater_client::Bookmark;
use tidewater_protocol::{Position, Timestamp, WalletId};

use crate::database::InTime;
use crate::omissions::{self, Omission};
use crate::{Store, booked, bookmarks};

pub(crate) struct Sidecar {
    /// One under the database's name, and one under its place if it has moved.
    files: Vec<SqlitePool>,
    /// Another network's database may have been in the same place.
    network: String,
}

/// The bookmarks since a rewind.
pub(crate) struct Trail {
    pub rewound: i64,
    pub newest_first: Vec<Bookmark>,
}

impl Sidecar {
    /// Its files lie beside `neighbour`.
    pub async fn open(store: &Store, neighbour: &Path) -> sqlx::Result<Self> {
        let (name, network) =
            query_as("SELECT name, network FROM feed").fetch_one(&store.readers).in_time().await?;
        let mut files = Vec::new();
        for name in BTreeSet::from([name, store.place.to_string()]) {
            let path = neighbour.with_file_name(format!("watched-{name:.16}.db"));
            let options = SqliteConnectOptions::new().filename(path).create_if_missing(true);
            let file = SqlitePoolOptions::new().max_connections(1).connect_with(options).await?;
            raw_sql(include_str!("sidecar.sql")).execute(&file).await?;
            files.push(file);
        }
        // A backup of the last database must know a new one's notes for its own.
        let kept = query_scalar::<_, String>("SELECT secret FROM secret");
        if let Some(secret) = kept.fetch_optional(&files[0]).await?
            && !store.has_run().await?
        {
            let update = query("UPDATE feed SET secret = $1 WHERE secret_since IS NULL");
            store.write(update.bind(secret)).await?;
        }
        let select = query_scalar::<_, String>("SELECT secret FROM feed GROUP BY only_row");
        let secret = select.fetch_one(&store.readers).in_time().await?;
        for file in &files {
            query("REPLACE INTO secret VALUES (1, $1)").bind(&secret).execute(file).await?;
        }
        Ok(Self { files, network })
    }

    pub async fn watches(&self) -> sqlx::Result<Vec<(WalletId, Position)>> {
        let mut watches = Vec::new();
        for file in &self.files {
            let rows: Vec<(String, i64)> =
                query_as("SELECT wallet, since FROM watched").fetch_all(file).await?;
            for (wallet, since) in rows {
                let wallet = wallet.parse().map_err(sqlx::Error::decode)?;
                watches.push((wallet, Position(since.cast_unsigned())));
            }
        }
        Ok(watches)
    }

    /// The feed has come as far as `furthest`, if they are news to this copy.
    pub async fn add_watches(
        &self,
        new: &HashMap<WalletId, Position>,
        furthest: Option<Position>,
    ) -> sqlx::Result<()> {
        for file in self.files.iter().filter(|_| !new.is_empty()) {
            let object =
                serde_json::Value::from_iter(new.iter().map(|it| (it.0.to_string(), it.1.0)));
            let insert = query(
                "INSERT INTO watched SELECT key, value FROM json_each($1) WHERE true \
                ON CONFLICT DO UPDATE SET since = excluded.since WHERE excluded.since < since",
            );
            let learn = query(
                "REPLACE INTO learned SELECT key, $2 FROM json_each($1) WHERE $2 IS NOT NULL",
            );
            let learn = learn.bind(object.to_string()).bind(furthest.map(|it| it.0.cast_signed()));
            let mut change = file.begin().await?;
            insert.bind(object.to_string()).execute(&mut *change).await?;
            learn.execute(&mut *change).await?;
            change.commit().await?;
        }
        Ok(())
    }

    /// Whether this copy knew of one of these wallets before the feed came to `position`.
    pub async fn knew_before(
        &self,
        wallets: &HashSet<WalletId>,
        position: Position,
    ) -> sqlx::Result<bool> {
        let list =
            serde_json::Value::from_iter(wallets.iter().map(ToString::to_string)).to_string();
        for file in &self.files {
            let select = query(
                "SELECT 1 FROM learned WHERE wallet IN (SELECT value FROM json_each($1)) AND position < $2 LIMIT 1",
            );
            if select
                .bind(&list)
                .bind(position.0.cast_signed())
                .fetch_optional(file)
                .await?
                .is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The `new` ones take the place of the `old` ones, which they go on from.
    pub async fn add_left_out(&self, old: &[Omission], new: &[Omission]) -> sqlx::Result<()> {
        self.for_each("REPLACE INTO left_out VALUES ($1, $2, $3, $4)", new).await?;
        let delete = "DELETE FROM left_out WHERE (wallet, since, until, dated) = ($1, $2, $3, $4)";
        self.for_each(delete, old).await
    }

    pub async fn left_out(&self) -> sqlx::Result<Vec<Omission>> {
        self.omissions("SELECT * FROM left_out").await
    }

    /// The time up to which each wallet's absences are settled.
    pub async fn settled(&self) -> sqlx::Result<HashMap<WalletId, Timestamp>> {
        let mut all = self.omissions("SELECT wallet, 0, 0, dated FROM settled").await?;
        all.sort_unstable_by_key(|it| it.dated);
        Ok(all.into_iter().map(|it| (it.wallet, it.dated)).collect())
    }

    /// Forgets what the wallet was left out of up to this time.
    pub async fn settle(&self, wallet: WalletId, dated: Timestamp) -> sqlx::Result<()> {
        for file in &self.files {
            let mut change = file.begin().await?;
            for statement in [
                "REPLACE INTO settled VALUES ($1, $2)",
                "DELETE FROM left_out WHERE wallet = $1 AND dated <= $2",
            ] {
                let statement = query(statement).bind(wallet.to_string());
                statement.bind(dated.0.cast_signed()).execute(&mut *change).await?;
            }
            change.commit().await?;
        }
        Ok(())
    }

    pub async fn booked(&self) -> sqlx::Result<Vec<Omission>> {
        self.omissions(booked::SELECT).await
    }

    pub async fn add_booked(&self, all: &[Omission]) -> sqlx::Result<()> {
        self.for_each(booked::MERGE, all).await
    }

    async fn omissions(&self, select: &'static str) -> sqlx::Result<Vec<Omission>> {
        let mut rows = Vec::new();
        for file in &self.files {
            rows.extend(query_as::<_, omissions::Row>(select).fetch_all(file).await?);
        }
        omissions::decode(rows)
    }

    async fn for_each(&self, statement: &'static str, all: &[Omission]) -> sqlx::Result<()> {
        for file in &self.files {
            for (wallet, since, until, dated) in all.iter().map(Omission::row) {
                query(statement)
                    .bind(wallet)
                    .bind(since)
                    .bind(until)
                    .bind(dated)
                    .execute(file)
                    .await?;
            }
        }
        Ok(())
    }

    /// The lowest position at which the feed is known to have stood.
    pub async fn earliest(&self) -> sqlx::Result<Option<Position>> {
        let mut all = Vec::<i64>::new();
        for file in &self.files {
            all.extend(
                query_scalar::<_, i64>("SELECT position FROM beginnings").fetch_all(file).await?,
            );
        }
        Ok(all.into_iter().min().map(|it| Position(it.cast_unsigned())))
    }

    pub async fn add_beginning(&self, position: Position) -> sqlx::Result<()> {
        for file in &self.files {
            query("REPLACE INTO beginnings VALUES ($1)")
                .bind(position.0.cast_signed())
                .execute(file)
                .await?;
        }
        Ok(())
    }

    /// Whether the validators have let this copy read the log without a member's pass, when it last asked.
    pub async fn log_access(&self) -> sqlx::Result<Option<bool>> {
        query_scalar("SELECT is_allowed FROM log_access").fetch_optional(&self.files[0]).await
    }

    pub async fn note_log_access(&self, is_allowed: bool) -> sqlx::Result<()> {
        let replace = query("REPLACE INTO log_access VALUES (1, $1)").bind(is_allowed);
        replace.execute(&self.files[0]).await.map(drop)
    }

    /// Since the database's last rewind, or a later one that it has lost.
    pub async fn trail(&self, rewound: i64) -> sqlx::Result<Trail> {
        let mut rows = BTreeSet::<(i64, i64, Vec<u8>)>::new();
        for file in &self.files {
            let select =
                query_as("SELECT rewound, position, block FROM bookmarks WHERE network = $1");
            rows.extend(select.bind(&self.network).fetch_all(file).await?);
        }
        let rewound = rows.last().map_or(rewound, |it| it.0.max(rewound));
        let newest_first = rows.iter().rev().filter(|it| it.0 == rewound);
        let newest_first = newest_first.map(|it| bookmarks::decode(it.1, &it.2));
        Ok(Trail { rewound, newest_first: newest_first.collect::<Result<_, _>>()? })
    }

    /// Keeps `new` if it is beyond the trail's end.
    pub async fn extend(&self, trail: &Trail, new: Bookmark) -> sqlx::Result<()> {
        let newest = trail.newest_first.first().copied();
        let Some((slot, position, block)) = bookmarks::row(newest, new) else { return Ok(()) };
        for file in &self.files {
            let insert = query("REPLACE INTO bookmarks VALUES ($1, $2, $3, $4, $5)");
            let insert = insert.bind(&self.network).bind(slot).bind(position).bind(&block);
            insert.bind(trail.rewound).execute(file).await?;
        }
        Ok(())
    }
}
