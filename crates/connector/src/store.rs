//! The feed's tables.
//!
//! Movements and the position up to which they were filed change in one transaction. That begins
//! with a compare-and-set, so of two copies that have read the same records only one files them.

use serde::de::DeserializeOwned;
use sqlx::{AssertSqlSafe, Row, query, query_scalar};
use tidewater_client::Bookmark;
use tidewater_protocol::{Position, Reference, WalletId};

use crate::database::{InTime, for_rows};
use crate::movement::{Movement, MovementRow, NUMBERS_PER_POSITION};
use crate::{Store, bookmarks, gaps};

/// So many rows share a span of the index of references, which then takes 3 MB. Four times as many
/// make filing half as dear again (journal/connector-volumes.md).
const SPAN_ROWS: i64 = 1 << 16;
/// No entry is added to a page that has so many bytes. A stranger's hold can make one of 200 kB.
const PAGE_BYTES: usize = 4 << 20;
const SPANS: &str = "WITH RECURSIVE spans (it) AS (SELECT min(span) FROM movements \
    UNION ALL SELECT it + 1 FROM spans WHERE it < (SELECT max(span) FROM movements)) SELECT it FROM spans";

/// A [`MovementRow`] as the table has it.
pub(crate) struct Encoded {
    number: i64,
    /// Its wallet, its reference and its movements.
    texts: [String; 3],
}

impl From<MovementRow> for Encoded {
    fn from(MovementRow { number, reference, movements }: MovementRow) -> Self {
        let json = movements.iter().map(ascii_json).collect();
        Self { number, texts: [movements[0].wallet.into(), reference.to_string(), json] }
    }
}

/// How far the feed has come, and with which wallets.
#[derive(Clone, Copy)]
pub(crate) struct Cursor {
    pub next_position: Position,
    pub last_watched: i64,
    /// The furthest that it has ever come.
    pub bookmark: Option<Bookmark>,
    /// When it was last rewound.
    pub rewound: i64,
    /// How often it has gone back, for any reason.
    pub returns: i64,
    /// How many losses the members had accepted by its last rewind.
    pub losses: u64,
    /// The lowest position at which it is known to have stood.
    pub earliest: Position,
    /// Whether it is filing a stretch again that may have [gaps].
    pub is_doubted: bool,
    /// Where [the recheck](crate::recheck) has found a void or missing movement.
    pub differs_at: Option<Position>,
}

impl Cursor {
    pub fn furthest(&self) -> Position {
        self.bookmark.map_or(self.next_position, |it| it.position.max(self.next_position))
    }
}

/// Which movements to read.
#[derive(Default)]
pub(crate) struct Filter {
    pub after: i64,
    pub wallet: Option<WalletId>,
    pub reference: Option<Reference>,
}

impl Store {
    /// It fails on the tables of an older release.
    pub(crate) async fn cursor(&self) -> sqlx::Result<Cursor> {
        let select = query(
            "SELECT position, block, next_position, earliest, last_watched, rewound, doubted_until, differs_at, returns, losses \
            FROM feed LEFT JOIN bookmarks ON true GROUP BY only_row, slot ORDER BY position DESC LIMIT 1",
        );
        let row = select.fetch_one(&self.readers).in_time().await?;
        let position = |column: usize| row.try_get(column).map(i64::cast_unsigned).map(Position);
        let bookmark = row.try_get::<Option<i64>, _>(0)?;
        Ok(Cursor {
            bookmark: bookmark.map(|it| bookmarks::decode(it, row.try_get(1)?)).transpose()?,
            next_position: position(2)?,
            earliest: position(3)?,
            last_watched: row.try_get(4)?,
            rewound: row.try_get(5)?,
            returns: row.try_get(8)?,
            losses: row.try_get::<i64, _>(9)?.cast_unsigned(),
            is_doubted: row.try_get::<i64, _>(6)? > 0,
            differs_at: row.try_get::<Option<i64>, _>(7)?.map(|it| Position(it.cast_unsigned())),
        })
    }

    /// Files all movements from `cursor` up to `end`, unless `cursor` is out of date. Says whether it did.
    pub(crate) async fn file(
        &self,
        cursor: Cursor,
        end: Bookmark,
        rows: Vec<Encoded>,
    ) -> sqlx::Result<bool> {
        let mut change = self.begin_unsynced().await?;
        let update = query_scalar::<_, i64>(
            "UPDATE feed SET next_position = $1, filed = filed + $2 \
            WHERE next_position = $3 AND last_watched = $4 RETURNING filed - $2",
        )
        .bind(end.position.0.cast_signed())
        .bind(rows.len() as i64)
        .bind(cursor.next_position.0.cast_signed())
        .bind(cursor.last_watched);
        let Some(filed) = update.fetch_all(&mut *change).in_time().await?.pop() else {
            return change.rollback().in_time().await.map(|()| false);
        };
        if cursor.bookmark.is_none() {
            // Nothing was filed without a bookmark, so the recheck would only read these again.
            let update =
                query("UPDATE feed SET rechecked = $1 WHERE NOT EXISTS (SELECT 1 FROM movements)");
            update.bind(end.position.0.cast_signed()).execute(&mut *change).in_time().await?;
        }
        let insert = match (cursor.is_doubted, self.is_sqlite) {
            (true, _) => {
                "INSERT INTO movements VALUES ROWS ON CONFLICT (number) DO NOTHING RETURNING number"
            }
            // A statement that could fail halfway would first copy each page that it changes.
            (false, true) => "INSERT OR IGNORE INTO movements VALUES ROWS",
            (false, false) => "INSERT INTO movements VALUES ROWS ON CONFLICT (number) DO NOTHING",
        };
        let rows = Vec::from_iter((filed..).map(|it| it / SPAN_ROWS).zip(rows));
        let inserted = for_rows(&mut change, insert, &rows, 5, |to, (span, row)| {
            row.texts.iter().fold(to.bind(row.number), |to, text| to.bind(text.clone())).bind(*span)
        });
        let new = inserted.await?;
        if cursor.is_doubted {
            let numbers = new.iter().map(|it| it.try_get(0)).collect::<Result<Vec<i64>, _>>()?;
            gaps::note_refiled(&mut change, numbers.into_iter().min(), end.position).await?;
        }
        bookmarks::note(&mut change, cursor.bookmark, end).await?;
        change.commit().in_time().await.map(|()| true)
    }

    /// Up to `limit` entries, each with its number, and fewer if they are long. Those beyond the cursor may have gaps between them.
    pub(crate) async fn entries<T: DeserializeOwned>(
        &self,
        filter: Filter,
        limit: usize,
    ) -> sqlx::Result<Vec<(i64, Vec<T>)>> {
        self.check_refiled().await?;
        // PostgreSQL would make a join of `IN`, and may keep a plan for it that reads all movements.
        let among = |list: &str| match self.is_sqlite {
            true => format!("IN ({list})"),
            false => format!("= ANY(ARRAY({list}))"),
        };
        let (mut terms, mut values) = (Vec::new(), Vec::new());
        if let Some(reference) = filter.reference {
            let found = format!(
                "SELECT number FROM movements WHERE reference = $3 AND span {}",
                among(SPANS)
            );
            terms.push(format!(" AND number {}", among(&found)));
            values.push(reference.to_string());
        }
        if let Some(wallet) = filter.wallet {
            // Beside a reference, the wallet's index would be the longer way.
            terms.push(
                if values.is_empty() { " AND wallet = $3" } else { " AND wallet || '' = $4" }
                    .into(),
            );
            values.push(wallet.to_string());
        }
        // The driver takes longer over each row than the database does, so they come as the lines of one.
        let text = format!(
            "SELECT COALESCE(string_agg(number || ' ' || json, '\n'), '') FROM (\
            SELECT number, (SELECT json FROM movements WHERE number = sized.number) AS json FROM (\
            SELECT number, sum(bytes) OVER (ORDER BY number) - bytes AS earlier FROM (\
            SELECT number, octet_length(json) AS bytes FROM movements WHERE number > $1{} \
            AND number <= {NUMBERS_PER_POSITION} * (SELECT next_position FROM feed GROUP BY only_row) \
            GROUP BY number ORDER BY number LIMIT $2) AS listed) AS sized WHERE earlier < {PAGE_BYTES}) AS page",
            terms.concat()
        );
        let select = query(AssertSqlSafe(text)).bind(filter.after).bind(limit as i64);
        let select = values.into_iter().fold(select, |select, value| select.bind(value));
        let lines = select.fetch_one(&self.readers).in_time().await?;
        let entry = |line: &str| {
            let (number, json) = line.split_once(' ').unwrap_or_default();
            Ok((number.parse().map_err(sqlx::Error::decode)?, all_in(json)?))
        };
        let mut entries: Vec<(i64, _)> =
            lines.try_get::<&str, _>(0)?.lines().map(entry).collect::<sqlx::Result<_>>()?;
        entries.sort_by_key(|it| it.0);
        Ok(entries)
    }
}

pub(crate) fn movements_in(json: &str) -> sqlx::Result<Vec<Movement>> {
    all_in(json)
}

fn all_in<T: DeserializeOwned>(json: &str) -> sqlx::Result<Vec<T>> {
    let movements = serde_json::Deserializer::from_str(json).into_iter();
    movements.collect::<Result<_, _>>().map_err(sqlx::Error::decode)
}

/// A stranger chooses the memo, and a database's encoding need not have its characters.
pub(crate) fn ascii_json(movement: &Movement) -> String {
    let json = serde_json::to_string(movement).expect("it is plain data");
    if json.is_ascii() {
        return json;
    }
    json.encode_utf16().fold(String::with_capacity(json.len()), |mut text, unit| {
        match u8::try_from(unit) {
            Ok(byte @ ..0x80) => text.push(byte.into()),
            _ => text += &format!("\\u{unit:04x}"),
        }
        text
    })
}
