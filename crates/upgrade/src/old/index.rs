//! Where each record lies, found by scanning the segments.
//!
//! Refills and repairs put old blocks anywhere in the log, so replay cannot just read it in order.
//! The index is a file, which bounds memory, and lets the next run scan only what is new.

use std::cmp::Reverse;
use std::path::Path;

use rayon::prelude::*;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};
use tidewater_protocol::Height;

use super::record::{Key, Kind};
use super::segments::Segments;
use crate::{Error, Progress, Stage};

/// A key, the salt of a folder, a segment and an offset.
type Place = ([u8; 41], u64, u64, u64);
/// The size of every copy of every record.
const PLACES: TableDefinition<Place, u64> = TableDefinition::new("places");
/// The segments that need no second scan, by the salt of their folder.
const SCANNED: TableDefinition<(u64, u64), ()> = TableDefinition::new("scanned");

const CACHE_BYTES: usize = 64 << 20;
/// One connection to an object store is slower than a busy log grows.
const SEGMENTS_AT_ONCE: usize = 4;

/// One copy of a record.
pub struct Location {
    pub salt: u64,
    pub segment: u64,
    pub offset: u64,
    pub size_bytes: u64,
}

pub struct Index {
    places: ReadOnlyTable<Place, u64>,
    _database: Database,
}

struct Scanned {
    segment: u64,
    places: Vec<(Place, u64)>,
    /// False if it may grow, or if a later read may give more of it.
    is_final: bool,
}

impl Index {
    /// Brings the index at `path` up to date.
    pub fn build(
        path: &Path,
        all: &[Segments],
        progress: &mut dyn FnMut(Progress),
    ) -> Result<Self, Error> {
        let failed = |source| Error::in_index(path, source);
        let database = create(path).map_err(failed)?;
        let (mut done, total) = (0, all.iter().map(|segments| segments.count).sum());
        for segments in all {
            for first in (0..segments.count).step_by(SEGMENTS_AT_ONCE) {
                let (group, salt) =
                    ((first..segments.count).take(SEGMENTS_AT_ONCE), segments.key.salt);
                let due = unscanned(&database, salt, group).map_err(failed)?;
                let scans = due.into_par_iter().map(|segment| scan(segments, segment));
                let scans = scans.collect::<Result<Vec<_>, _>>()?;
                if !scans.is_empty() {
                    add(&database, salt, scans).map_err(failed)?;
                }
                progress(Progress { stage: Stage::Scanning, done: done + first, total });
            }
            done += segments.count;
        }
        let read = || Ok(database.begin_read()?.open_table(PLACES)?);
        Ok(Self { places: read().map_err(failed)?, _database: database })
    }

    /// The newest first.
    pub fn copies(&self, Key(key): Key) -> Result<Vec<Location>, redb::Error> {
        let mut copies = Vec::new();
        for entry in self.places.range((key, 0, 0, 0)..=(key, u64::MAX, u64::MAX, u64::MAX))? {
            let (place, size_bytes) = entry?;
            let (_, salt, segment, offset) = place.value();
            copies.push(Location { salt, segment, offset, size_bytes: size_bytes.value() });
        }
        copies.sort_by_key(|copy| Reverse((copy.segment, copy.offset)));
        Ok(copies)
    }

    /// The greatest height that has a record of this kind.
    pub fn last(&self, kind: Kind) -> Result<Height, redb::Error> {
        let [first, last] = [0, u64::MAX].map(|it| (Key::at(kind, Height(it)).0, 0, 0, 0));
        let entry = self.places.range(first..last)?.next_back().transpose()?;
        Ok(entry.map_or(Height(0), |(place, _)| Key(place.value().0).height()))
    }
}

/// An index that does not open is made anew. A run that was cut short may have left half of one.
fn create(path: &Path) -> Result<Database, redb::Error> {
    let open = || {
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
        add(&database, 0, Vec::new()).map(|()| database)
    };
    match open() {
        Err(error) if path.exists() && !matches!(error, redb::Error::DatabaseAlreadyOpen) => {
            std::fs::remove_file(path)?;
            open()
        }
        opened => opened,
    }
}

fn unscanned(
    database: &Database,
    salt: u64,
    segments: impl Iterator<Item = u64>,
) -> Result<Vec<u64>, redb::Error> {
    let (scanned, mut due) = (database.begin_read()?.open_table(SCANNED)?, Vec::new());
    for segment in segments {
        due.extend(scanned.get((salt, segment))?.is_none().then_some(segment));
    }
    Ok(due)
}

fn scan(segments: &Segments, segment: u64) -> Result<Scanned, Error> {
    let file = segments.read_all(segment)?;
    let (records, is_complete) = segments.file_key(segment).scan(file.as_deref().unwrap_or(&[]));
    let needed = records.iter().filter(|record| record.key.is_needed());
    let places =
        needed.map(|it| ((it.key.0, segments.key.salt, segment, it.offset), it.size_bytes));
    let is_final = file.is_some() && is_complete && !segments.is_open(segment);
    Ok(Scanned { segment, places: places.collect(), is_final })
}

fn add(database: &Database, salt: u64, scans: Vec<Scanned>) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let (mut places, mut scanned) =
            (transaction.open_table(PLACES)?, transaction.open_table(SCANNED)?);
        for scan in scans {
            for (place, size_bytes) in scan.places {
                places.insert(place, size_bytes)?;
            }
            if scan.is_final {
                scanned.insert((salt, scan.segment), ())?;
            }
        }
    }
    Ok(transaction.commit()?)
}
