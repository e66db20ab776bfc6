//! Tells whether SQLite's write-ahead log belongs to the file beside it.
//!
//! SQLite lays any log over any file. Over a restored backup, that gives new cursors beside old rows.
//! So each change puts a random *stamp* in the database's header, and names the header before it. The
//! file's own header must then be one that the log names. Both formats are at sqlite.org/fileformat.html.

use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use sqlx::sqlite::SqliteConnectOptions;
use sqlx::{AnyConnection, AssertSqlSafe, Row, raw_sql};

/// In these bits a stamp repeats the schema's version. Another program's restore or `VACUUM` raises only that.
const SCHEMA_BITS: u32 = 0x3f;
const LOG_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;

struct Header {
    schema_version: u32,
    /// SQLite's `user_version`.
    stamp: u32,
    /// The name of the header before it, as SQLite's `application_id`.
    parent: u32,
}

impl Header {
    fn read(file: &File, offset: u64) -> io::Result<Self> {
        let [schema_version, .., stamp, _, parent] = words::<8>(file, offset + 40)?;
        Ok(Self { schema_version, stamp, parent })
    }

    /// A backup whose pages are laid out anew has another, since it has another schema version.
    fn name(&self) -> u32 {
        self.stamp ^ self.schema_version.reverse_bits()
    }

    fn is_stamped(&self) -> bool {
        self.stamp != 0 && (self.stamp ^ self.schema_version) & SCHEMA_BITS == 0
    }
}

/// Whose log it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Own,
    Foreign,
    /// An earlier release or another program has begun it, so it does not name its file.
    Unknown,
}

async fn header(change: &mut AnyConnection) -> sqlx::Result<Header> {
    let rows = raw_sql("PRAGMA schema_version; PRAGMA user_version").fetch_all(change).await?;
    let number = |row: usize| rows[row].try_get::<i64, _>(0).map(|it| it as u32);
    Ok(Header { schema_version: number(0)?, stamp: number(1)?, parent: 0 })
}

/// That of the present header.
pub(crate) async fn name(change: &mut AnyConnection) -> sqlx::Result<u32> {
    header(change).await.map(|it| it.name())
}

/// The change must hold the lock for writing. One that has altered the schema gives the name before that.
pub(crate) async fn stamp(change: &mut AnyConnection, parent: Option<u32>) -> sqlx::Result<()> {
    let last = header(change).await?;
    let stamp = (rand::random::<u32>() & !SCHEMA_BITS) | (last.schema_version & SCHEMA_BITS);
    let [stamp, parent] = [stamp, parent.unwrap_or(last.name())].map(u32::cast_signed);
    // A pragma takes no parameters.
    let text = format!("PRAGMA user_version = {stamp}; PRAGMA application_id = {parent}");
    raw_sql(AssertSqlSafe(text)).execute(change).await.map(drop)
}

/// Comes before SQLite opens the database, which would copy the log into it.
pub(crate) fn log_of(url: &str) -> sqlx::Result<Option<(PathBuf, Origin)>> {
    let Ok(path) = url.parse::<SqliteConnectOptions>()?.get_filename().canonicalize() else {
        return Ok(None);
    };
    let mut log = path.clone().into_os_string();
    log.push("-wal");
    let log = PathBuf::from(log);
    match origin(&log, &path) {
        Ok(origin) => Ok(Some((log, origin))),
        // SQLite itself drops the log of an empty file.
        Err(it) if matches!(it.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
            Ok(None)
        }
        Err(error) => Err(error.into()),
    }
}

fn origin(log: &Path, database: &Path) -> io::Result<Origin> {
    let log = File::open(log)?;
    let began @ [_, _, page_bytes, _, salt @ ..] = words::<6>(&log, 0)?;
    // To close it would release every lock that this process has on that file.
    let database = ManuallyDrop::new(File::open(database)?);
    let (name, frame_bytes) =
        (Header::read(&database, 0)?.name(), FRAME_HEADER_BYTES + u64::from(page_bytes));
    let (mut is_stamped, mut begins_stamped, mut has_commit) = (false, None, false);
    for frame in 0..log.metadata()?.len().saturating_sub(LOG_HEADER_BYTES) / frame_bytes {
        let offset = LOG_HEADER_BYTES + frame * frame_bytes;
        let [page, pages_after_commit, frame_salt @ ..] = words::<4>(&log, offset)?;
        if frame_salt != salt {
            break;
        }
        has_commit |= pages_after_commit > 0;
        if page == 1 {
            let header = Header::read(&log, offset + FRAME_HEADER_BYTES)?;
            is_stamped |= header.is_stamped();
            begins_stamped.get_or_insert(is_stamped);
            if is_stamped && [header.parent, header.name()].contains(&name) {
                return Ok(Origin::Own);
            }
        }
    }
    // SQLite ignores a log without a commit. A running copy may have begun the log anew meanwhile.
    Ok(match begins_stamped {
        _ if !has_commit || words(&log, 0)? != began => Origin::Own,
        Some(true) => Origin::Foreign,
        _ => Origin::Unknown,
    })
}

fn words<const COUNT: usize>(file: &File, offset: u64) -> io::Result<[u32; COUNT]> {
    let mut words = [[0; 4]; COUNT];
    file.read_exact_at(words.as_flattened_mut(), offset)?;
    Ok(words.map(u32::from_be_bytes))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tidewater_protocol::{NetworkId, Position};

    use super::*;
    use crate::{Store, StoreError};

    async fn open(path: PathBuf) -> Result<Store, StoreError> {
        let url = format!("sqlite:{}?mode=rwc", path.display());
        Store::open(&url, NetworkId(Default::default()), Position(0)).await
    }

    async fn advance(store: &Store) {
        let mut change = store.begin_unsynced().await.unwrap();
        let update = raw_sql("UPDATE feed SET next_position = next_position + 1");
        update.execute(&mut *change).await.unwrap();
        change.commit().await.unwrap();
    }

    async fn run(store: &Store, text: &str) {
        raw_sql(AssertSqlSafe(text.to_owned())).execute(&store.writers).await.unwrap();
    }

    /// The feed's position in this file, beside the log that a kill would leave now.
    async fn position_in(folder: &Path, name: &str) -> Option<u64> {
        let copy = tempfile::tempdir().unwrap();
        fs::copy(folder.join(name), copy.path().join("db")).unwrap();
        fs::copy(folder.join("db-wal"), copy.path().join("db-wal")).unwrap();
        match open(copy.path().join("db")).await {
            Err(StoreError::ForeignLog(log)) => {
                assert_eq!(
                    fs::read(copy.path().join("db")).unwrap(),
                    fs::read(folder.join(name)).unwrap()
                );
                fs::remove_file(log).unwrap();
                open(copy.path().join("db")).await.map(|_| None).unwrap()
            }
            store => Some(store.unwrap().cursor().await.unwrap().next_position.0),
        }
    }

    #[tokio::test]
    async fn no_backup_is_opened_under_a_later_log() {
        let temporary = tempfile::tempdir().unwrap();
        let folder = temporary.path();
        let store = open(folder.join("db")).await.unwrap();
        advance(&store).await;
        run(&store, "PRAGMA wal_checkpoint").await;
        fs::copy(folder.join("db"), folder.join("copied")).unwrap();
        advance(&store).await;
        run(&store, "PRAGMA wal_checkpoint").await;
        advance(&store).await;
        run(&store, &format!("VACUUM INTO '{}/packed'", folder.display())).await;
        advance(&store).await;
        assert_eq!(position_in(folder, "copied").await, None);
        assert_eq!(position_in(folder, "packed").await, None);
        assert_eq!(position_in(folder, "db").await, Some(4));
    }

    #[tokio::test]
    async fn a_file_is_opened_under_its_own_log_whoever_else_has_written() {
        let folder = tempfile::tempdir().unwrap();
        let (store, mut position) = (open(folder.path().join("db")).await.unwrap(), 0);
        let others = ["SELECT 1", "VACUUM", "CREATE TABLE own (a); DROP TABLE own", "ANALYZE"];
        for text in
            others.into_iter().flat_map(|it| [it.into(), format!("PRAGMA wal_checkpoint; {it}")])
        {
            run(&store, &text).await;
            assert_eq!(position_in(folder.path(), "db").await, Some(position), "{text}");
            advance(&store).await;
            position += 1;
            assert_eq!(position_in(folder.path(), "db").await, Some(position), "{text}");
        }
    }
}
