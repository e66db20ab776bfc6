//! Which segments this data folder has put in the archive itself (W13).
//!
//! Another backup's object may have the name of one that it has not. So a segment that is neither
//! local nor listed here is lost, whatever the archive holds. The list is the names of empty files,
//! one for each stretch of segments, and normally that is one.

use std::ops::Range;

use parking_lot::Mutex;

use super::recovery::unless_full;
use crate::Error;
use crate::objects::Objects;
use crate::volume::Volume;

const FILE_PREFIX: &str = "moved-";

fn file_name(segments: &Range<u64>) -> String {
    format!("{FILE_PREFIX}{:010}-{:010}", segments.start, segments.end)
}

fn parse_file_name(name: &str) -> Option<Range<u64>> {
    let (start, end) = name.strip_prefix(FILE_PREFIX)?.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

pub struct Moved {
    volume: Volume,
    /// After a crash, one may lie inside another.
    stretches: Mutex<Vec<Range<u64>>>,
}

impl Moved {
    pub fn load(volume: Volume) -> Result<Self, Error> {
        let stretches = volume.list()?.iter().filter_map(|name| parse_file_name(name)).collect();
        Ok(Self { volume, stretches: Mutex::new(stretches) })
    }

    pub fn is_empty(&self) -> bool {
        self.stretches.lock().is_empty()
    }

    /// A log that has lost its end uses those numbers again, for other segments than have moved.
    pub fn forget_beyond(&self, open_segment: u64) -> Result<(), Error> {
        let stale =
            Vec::from_iter(self.stretches.lock().extract_if(.., |it| it.end > open_segment));
        stale.iter().try_for_each(|old| {
            self.volume.remove(&file_name(old))?;
            self.volume.sync_names()
        })
    }

    pub fn has(&self, segments: &Range<u64>) -> bool {
        self.stretches.lock().iter().any(|it| it.start <= segments.start && segments.end <= it.end)
    }

    /// A full disk must not keep a segment from leaving. The file is then made with the next one's.
    pub fn add(&self, segment: u64, objects: &Objects) -> Result<(), Error> {
        let mut stretches = self.stretches.lock();
        if stretches.iter().any(|it| it.contains(&segment)) {
            return Ok(());
        }
        let touches = |it: &mut Range<u64>| it.start == segment + 1 || it.end == segment;
        let neighbours = Vec::from_iter(stretches.extract_if(.., touches));
        let new = neighbours
            .iter()
            .fold(segment..segment + 1, |new, it| new.start.min(it.start)..new.end.max(it.end));
        stretches.retain(|it| !new.contains(&it.start));
        stretches.push(new.clone());
        unless_full(objects.save_versions_unless_saved().and_then(|()| self.save(&new)))
    }

    /// The new file is durable before those that it covers go.
    fn save(&self, new: &Range<u64>) -> Result<(), Error> {
        self.volume.create(&file_name(new))?;
        let is_covered = |it: &Range<u64>| it != new && new.start <= it.start && it.end <= new.end;
        let names = self.volume.list()?;
        let mut stale = names.iter().filter_map(|name| parse_file_name(name)).filter(is_covered);
        stale.try_for_each(|old| self.volume.remove(&file_name(&old)))
    }
}
