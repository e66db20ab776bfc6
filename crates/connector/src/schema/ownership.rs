//! Tells whether a database is the connector's to change. A table's name alone proves nothing.
//!
//! The steps create, alter, empty and drop tables by name. So before they run, each table with such a
//! name must have columns that some step gave it, and must stand beside the connector's `feed`.

use std::collections::{BTreeMap, HashSet};

use sqlx::{AnyConnection, Connection, query_as, query_scalar, raw_sql};

use super::STEPS;
use crate::StoreError;
use crate::database::InTime;

const SQLITE_TABLES: &str = "SELECT lower(it.name), \
    (SELECT group_concat(name, ',' ORDER BY cid) FROM pragma_table_info(it.name)) \
    FROM sqlite_master AS it WHERE type IN ('table', 'view') AND it.name NOT GLOB 'sqlite_*'";
const POSTGRES_COLUMNS: &str = "SELECT COALESCE((\
    SELECT string_agg(attname::text, ',' ORDER BY attnum) FROM pg_attribute \
    WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped), '') \
    FROM pg_class WHERE oid = to_regclass($1)";

/// Whether the connector has used the database before. It changes nothing.
pub(crate) async fn check(connection: &mut AnyConnection) -> Result<bool, StoreError> {
    let ours = our_tables().await?;
    let found = match connection.backend_name() {
        // The stamps take the header's fields, so the whole file must be ours.
        "SQLite" => sqlite_tables(connection).await?,
        _ => postgres_tables(connection, ours.keys()).await?,
    };
    let is_foreign = |(name, columns): &&(String, String)| {
        ours.get(name).is_some_and(|it| !it.contains(columns))
    };
    let has_feed = found.iter().any(|it| it.0 == "feed" && !is_foreign(&it));
    let foreign = found.iter().filter(|it| !has_feed || is_foreign(it));
    match Vec::from_iter(foreign.map(|it| it.0.clone())) {
        names if names.is_empty() => Ok(has_feed),
        names => Err(StoreError::ForeignTables(names)),
    }
}

/// Each table's columns after every step, as an empty database in memory shows them.
async fn our_tables() -> sqlx::Result<BTreeMap<String, HashSet<String>>> {
    let mut model = AnyConnection::connect("sqlite::memory:").await?;
    let mut tables = BTreeMap::<_, HashSet<_>>::new();
    for (_, step) in STEPS {
        raw_sql(step).execute(&mut model).await?;
        for (name, columns) in sqlite_tables(&mut model).await? {
            tables.entry(name).or_default().insert(columns);
        }
    }
    Ok(tables)
}

async fn sqlite_tables(connection: &mut AnyConnection) -> sqlx::Result<Vec<(String, String)>> {
    query_as(SQLITE_TABLES).fetch_all(connection).in_time().await
}

/// Whatever these names mean in a statement, in any schema of the search path.
async fn postgres_tables(
    connection: &mut AnyConnection,
    names: impl Iterator<Item = &String>,
) -> sqlx::Result<Vec<(String, String)>> {
    let mut tables = Vec::new();
    for name in names {
        let select = query_scalar(POSTGRES_COLUMNS).bind(name);
        let columns = select.fetch_optional(&mut *connection).in_time().await?;
        tables.extend(columns.map(|it| (name.clone(), it)));
    }
    Ok(tables)
}
