//! How far back a folder's copies of a book reach (O5 and O6 in sdk/once.md). A horizon applies once,
//! when the folder first meets the wallet. One file records that for all SDKs, and only ever goes further back.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tidewater_protocol::{Digest, Timestamp};

use super::blocking;
use crate::sync_name;

/// The time of a copy that lacks nothing.
pub(super) const WHOLE: Timestamp = Timestamp(0);

pub(crate) struct Horizon {
    path: PathBuf,
    length: Option<Duration>,
    /// The file's time when it was last read or written.
    recorded: Option<Timestamp>,
}

impl Horizon {
    pub fn new(path: PathBuf, length: Option<Duration>) -> Self {
        Self { path, length, recorded: None }
    }

    /// From when on a copy must be complete.
    pub(super) async fn needed(&mut self, ledger_time: Timestamp) -> Timestamp {
        if self.recorded == Some(WHOLE) {
            return WHOLE;
        }
        let (path, wanted) = (self.path.clone(), oldest_wanted(self.length, ledger_time));
        let recorded = blocking(move || read(&path).unwrap_or_else(|| meet(&path, wanted))).await;
        wanted.min(*self.recorded.insert(self.recorded.map_or(recorded, |it| it.min(recorded))))
    }

    /// A reading has gone back to this time, so every later one must.
    pub(super) async fn reached(&mut self, since: Timestamp) {
        if self.recorded.is_some_and(|it| since < it) {
            let path = self.path.clone();
            _ = blocking(move || append(&path, since)).await;
            self.recorded = Some(since);
        }
    }
}

/// Wrong clocks can leave the ledger's time far ahead, and yesterday's payments must not age by that.
fn oldest_wanted(length: Option<Duration>, ledger_time: Timestamp) -> Timestamp {
    length.map_or(WHOLE, |it| ledger_time.min(SystemTime::now().into()) - it)
}

/// Whether the folder has anything of the wallet that has this file in `books`. One that cannot be listed may.
pub(crate) fn has_trace(file: &Path) -> bool {
    let (name, books) = (file.file_stem().unwrap_or_default(), file.with_file_name(""));
    let is_its =
        |it: fs::DirEntry| it.file_name().as_encoded_bytes().starts_with(name.as_encoded_bytes());
    let has = |folder: &Path| match std::path::absolute(folder.join(".")).and_then(fs::read_dir) {
        Ok(mut all) => all.any(|it| it.map_or(true, is_its)),
        Err(error) => error.kind() != io::ErrorKind::NotFound,
    };
    has(&books) || books.parent().is_some_and(has)
}

/// `None` if there is no file. One that is damaged vouches for no horizon.
fn read(path: &Path) -> Option<Timestamp> {
    let text = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
        text => text.unwrap_or_default(),
    };
    let parse = |bytes: &[u8]| {
        let since = Timestamp(str::from_utf8(bytes).ok()?.split(' ').next()?.parse().ok()?);
        (line(since).as_bytes()[1..] == *bytes).then_some(since)
    };
    let lines = text.split(|&it| it == b'\n').filter(|it| !it.is_empty());
    Some(lines.map(|it| parse(it).unwrap_or(WHOLE)).min().unwrap_or(WHOLE))
}

/// Of several processes that meet the wallet together, the first decides.
fn meet(path: &Path, wanted: Timestamp) -> Timestamp {
    let since = if wanted == WHOLE || has_trace(path) { WHOLE } else { wanted };
    let create = || {
        let folder = path.with_file_name("");
        fs::create_dir_all(&folder)?;
        let mut scratch = tempfile::Builder::new().make_in(folder, |it| File::create_new(it))?;
        scratch.write_all(line(since).as_bytes())?;
        scratch.as_file().sync_all()?;
        scratch.persist_noclobber(path)?;
        sync_name(path)
    };
    _ = create();
    read(path).unwrap_or(since)
}

fn append(path: &Path, since: Timestamp) -> io::Result<()> {
    let mut file = OpenOptions::new().append(true).open(path)?;
    file.write_all(line(since).as_bytes())?;
    file.sync_all()
}

fn line(Timestamp(since): Timestamp) -> String {
    format!("\n{since} {}", hex::encode(&Digest::sha256(since.to_string().as_bytes()).0[..4]))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_hours(24);

    fn day(number: u32) -> Timestamp {
        WHOLE + number * DAY
    }

    fn open(folder: &Path, days: u32) -> Horizon {
        Horizon::new(folder.join("books/N-W.since"), Some(days * DAY))
    }

    #[test]
    fn a_ledger_whose_time_is_far_ahead_ages_no_payment() {
        let now = Timestamp::from(SystemTime::now());
        let horizon = Duration::from_hours(35 * 24);
        assert!(oldest_wanted(Some(horizon), now + 10 * horizon) < now - horizon / 2);
    }

    #[tokio::test]
    async fn a_horizon_applies_once_and_only_a_finished_reading_moves_it_back() {
        let folder = tempfile::tempdir().unwrap();
        let (mut running, mut longer) = (open(folder.path(), 10), open(folder.path(), 50));
        assert_eq!(running.needed(day(100)).await, day(90));
        assert_eq!(open(folder.path(), 1).needed(day(200)).await, day(90));
        assert_eq!(longer.needed(day(100)).await, day(50));
        assert_eq!(running.needed(day(101)).await, day(90));
        longer.reached(day(50)).await;
        assert_eq!(running.needed(day(102)).await, day(50));
    }

    #[tokio::test]
    async fn no_horizon_applies_after_any_trace_of_the_wallet() {
        for (name, expected) in [
            ("books/N-W.python", WHOLE),
            ("books/N-W.java-entries", WHOLE),
            ("books/N-W.since", WHOLE),
            ("books/N-W", WHOLE),
            ("N-W.db", WHOLE),
            ("N-W-00.0", WHOLE),
            ("books/N-X.python", day(90)),
        ] {
            let folder = tempfile::tempdir().unwrap();
            fs::create_dir(folder.path().join("books")).unwrap();
            fs::write(folder.path().join(name), "").unwrap();
            assert_eq!(open(folder.path(), 10).needed(day(100)).await, expected, "{name}");
        }
    }

    #[test]
    fn no_damage_to_a_byte_moves_the_time_forward() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let sound = [line(day(90)), line(day(50))].concat().into_bytes();
        for place in 0..sound.len() {
            for byte in 0..=u8::MAX {
                let mut bytes = sound.clone();
                bytes[place] = byte;
                fs::write(file.path(), bytes).unwrap();
                assert!(read(file.path()).unwrap() <= day(50));
            }
        }
    }
}
