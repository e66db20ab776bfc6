//! How far the log is known to have been synced (W14).
//!
//! The log itself cannot say that of its last write, and damage can take any number of its last
//! writes. So before anything is given up on the strength of a write, the end of the log is recorded
//! outside it: in the name of an empty file, which leaves nothing in it to be damaged.

use parking_lot::Mutex;

use crate::Error;
use crate::volume::Volume;

const FILE_PREFIX: &str = "watermark-";

/// A place between two writes of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct End {
    pub segment: u64,
    pub size_bytes: u64,
}

impl End {
    fn file_name(self) -> String {
        format!("{FILE_PREFIX}{:010}-{}", self.segment, self.size_bytes)
    }

    fn parse(name: &str) -> Option<Self> {
        let (segment, size_bytes) = name.strip_prefix(FILE_PREFIX)?.split_once('-')?;
        Some(Self { segment: segment.parse().ok()?, size_bytes: size_bytes.parse().ok()? })
    }
}

pub struct Watermark {
    volume: Volume,
    /// Those that have files. The highest counts.
    saved: Mutex<Vec<End>>,
}

impl Watermark {
    pub fn load(volume: Volume) -> Result<Self, Error> {
        let saved = volume.list()?.iter().filter_map(|name| End::parse(name)).collect();
        Ok(Self { volume, saved: Mutex::new(saved) })
    }

    pub fn get(&self) -> End {
        self.saved.lock().iter().copied().max().unwrap_or_default()
    }

    /// Moves it, durably, to where `end` says that the synced log ends. That is asked under the lock,
    /// so that of two callers the slower does not lower it.
    pub fn move_to(&self, end: impl FnOnce() -> End) -> Result<(), Error> {
        let mut saved = self.saved.lock();
        let end = end();
        if end != End::default() && !saved.contains(&end) {
            self.volume.create(&end.file_name())?;
            saved.push(end);
        }
        let is_lowered = saved.iter().any(|old| *old > end);
        let mut stale = saved.extract_if(.., |old| *old != end);
        stale.try_for_each(|old| self.volume.remove(&old.file_name()))?;
        if is_lowered { self.volume.sync_names() } else { Ok(()) }
    }
}
