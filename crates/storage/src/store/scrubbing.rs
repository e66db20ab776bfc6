//! What the slow scrub remembers through restarts (W15): the name of an empty file.

use tidewater_protocol::{Height, Timestamp};

use super::Store;
use crate::Error;

const FILE_PREFIX: &str = "scrubbed-";

/// How far the slow scrub has come. Later progress compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScrubProgress {
    /// All history has been read or written since this time.
    pub read_since: Timestamp,
    /// When the round began that is under way. If there is none, this is no later than `read_since`.
    pub began: Timestamp,
    /// The first block that this round has yet to read.
    pub next: Height,
    /// The block above its last.
    pub end: Height,
}

impl ScrubProgress {
    fn file_name(self) -> String {
        let Self { read_since, began, next, end } = self;
        format!("{FILE_PREFIX}{}-{}-{}-{}", read_since.0, began.0, next.0, end.0)
    }

    fn parse(name: &str) -> Option<Self> {
        let mut numbers = name.strip_prefix(FILE_PREFIX)?.split('-').map(|it| it.parse().ok());
        let mut number = || numbers.next().flatten();
        let (read_since, began) = (Timestamp(number()?), Timestamp(number()?));
        Some(Self { read_since, began, next: Height(number()?), end: Height(number()?) })
    }
}

impl Store {
    /// What was last saved, if anything.
    pub fn scrub_progress(&self) -> Result<Option<ScrubProgress>, Error> {
        Ok(self.log.volume().list()?.iter().filter_map(|name| ScrubProgress::parse(name)).max())
    }

    /// Saves that, and before it the notes of what the scrub has found on its way.
    pub fn set_scrub_progress(&self, progress: ScrubProgress) -> Result<(), Error> {
        let (volume, name) = (self.log.volume(), progress.file_name());
        volume.create(&name)?;
        let is_stale = |old: &&String| old.starts_with(FILE_PREFIX) && **old != name;
        volume.list()?.iter().filter(is_stale).try_for_each(|old| volume.remove(old))
    }

    /// Forgets what has been read of segments and of the archive, so that reading it again shows
    /// whether it is still there.
    pub fn forget_reads(&self) {
        self.log.forget_reads();
    }
}
