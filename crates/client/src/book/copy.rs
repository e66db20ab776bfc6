//! A copy of a book at one head, and its files: runs, and a manifest that names them.
//!
//! Nothing is synced. A manifest that is torn, another wallet's, or that names a missing run is no
//! copy. Processes may share the folder, since a run never changes and a manifest is replaced whole.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{BookEntry, Digest, Head, Height, Position, Reference, Timestamp, codec};

use super::index::Index;
use super::run::RunName;
use crate::reads::EarlierDebit;

const MANIFEST: &str = "manifest";
/// More than any position.
const LAST_RANK: u64 = 1 << 60;
/// A run that no manifest has named for so long was left by a process that was killed.
const ORPHAN_AGE: Duration = Duration::from_hours(6);

/// The head, with an index of all entries up to it. They only ever change together.
#[derive(Clone)]
pub(super) struct Copy {
    pub reach: Reach,
    pub entries: Index,
    /// The debits for which the opening entries stand, as [ranked](Self::ranked) entries.
    pub earlier: Index,
}

/// How much of the book a copy has.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Reach {
    pub head: Head,
    pub count: u64,
    /// Older entries may be left out. It is 0 unless a horizon has ended a reading.
    pub since: Timestamp,
    /// Those that [`Copy::earlier`] stands for.
    pub openings: Vec<BookEntry>,
    /// A block after all those debits. If it is in the log, so are they.
    pub block: (Height, Timestamp),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Manifest {
    reach: Reach,
    entries: Vec<RunName>,
    earlier: Vec<RunName>,
}

impl Copy {
    pub fn empty(head: Head) -> Self {
        let (since, block) = Default::default();
        let reach = Reach { head, count: 0, since, openings: Vec::new(), block };
        Self { reach, entries: Index::default(), earlier: Index::default() }
    }

    /// How many of its entries can no longer change. Those of a book that is not open do with each debit.
    pub fn settled_count(&self) -> u64 {
        if self.reach.count > self.reach.openings.len() as u64 { self.reach.count } else { 0 }
    }

    /// An earlier outbox did not see a fee that had just been sent under its reference, and called its
    /// own payment applied. So its debits rank before all others, and no number of fees pushes them out.
    pub fn ranked(debit: EarlierDebit) -> BookEntry {
        moved(debit.entry, |position| position + if debit.is_from_outbox { 0 } else { LAST_RANK })
    }

    /// The entries that it keeps for the key. An error means that the copy is damaged.
    pub fn get(&self, key: Reference) -> io::Result<Vec<BookEntry>> {
        let (mut entries, earlier) = (self.entries.get(key)?, self.earlier.get(key)?);
        entries.extend(earlier.into_iter().map(|it| moved(it, |position| position % LAST_RANK)));
        Ok(entries)
    }
}

fn moved(entry: BookEntry, to: impl Fn(u64) -> u64) -> BookEntry {
    let key = entry.key().expect("a debit has a key");
    BookEntry::new(key, Position(to(entry.position().0)), entry.is_paid())
}

/// Where the copy of one book is kept.
#[derive(Clone)]
pub(super) struct Shelf {
    pub folder: PathBuf,
    /// It names the network and the wallet.
    pub first_head: Head,
}

impl Shelf {
    pub fn load(&self) -> Option<Copy> {
        let load = |Manifest { reach, entries, earlier }| {
            let [entries, earlier] = [entries, earlier].map(|it| Index::open(&self.folder, &it));
            Some(Copy { reach, entries: entries.ok()?, earlier: earlier.ok()? })
        };
        // Another process may replace the manifest, and delete its runs, between the two reads.
        (0..3).find_map(|_| load(self.manifest()?))
    }

    /// Fails with `NotFound` if another process has replaced a run of this copy.
    pub fn save(&self, copy: &Copy) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        let lock = File::create(self.folder.join("lock"))?;
        lock.try_lock()?;
        let runs = Vec::from_iter(copy.entries.runs().iter().chain(copy.earlier.runs()));
        for run in &runs {
            fs::metadata(run.path.as_ref().ok_or(io::ErrorKind::StorageFull)?)?;
        }
        let replaced = self.manifest().map(|it| [it.entries, it.earlier].concat());
        let names = |index: &Index| index.runs().iter().map(|it| it.name).collect();
        let (entries, earlier) = (names(&copy.entries), names(&copy.earlier));
        let bytes = codec::encode(&Manifest { reach: copy.reach.clone(), entries, earlier });
        let mut scratch = tempfile::NamedTempFile::new_in(&self.folder)?;
        scratch.write_all(&[&self.checksum(&bytes).0[..], &bytes].concat())?;
        scratch.persist(self.folder.join(MANIFEST))?;
        runs.iter().for_each(|it| it.is_listed.store(true, Relaxed));

        let replaced = Vec::from_iter(replaced.iter().flatten().map(|it| it.path(&self.folder)));
        for file in fs::read_dir(&self.folder)?.flatten() {
            let (path, changed) = (file.path(), file.metadata().and_then(|it| it.modified()));
            let is_old = changed.is_ok_and(|it| it.elapsed().is_ok_and(|age| age > ORPHAN_AGE));
            let is_needed = runs.iter().any(|it| it.path.as_ref() == Some(&path));
            let is_run = path.extension().is_some_and(|it| it == "run");
            if is_run && !is_needed && (is_old || replaced.contains(&path)) {
                _ = fs::remove_file(path);
            }
        }
        Ok(())
    }

    fn manifest(&self) -> Option<Manifest> {
        let file = fs::read(self.folder.join(MANIFEST)).ok()?;
        let (_, bytes) = file.split_first_chunk().filter(|it| *it.0 == self.checksum(it.1).0)?;
        codec::decode(bytes).ok()
    }

    fn checksum(&self, manifest: &[u8]) -> Digest {
        Digest::sha256(&[&b"copy 2"[..], &self.first_head.0, manifest].concat())
    }
}
