//! Moving segments to the archive. None leaves before a true copy of it is there (W6).

use std::collections::BTreeSet;

use tidewater_protocol::{Height, Timestamp};

use super::Log;
use super::segments::FILE_PREFIX;
use crate::index::{KeyRanges, Run};
use crate::objects::Archived;
use crate::record::{Key, Kind, Location};
use crate::record_file::RecordFile;
use crate::{Archive, Error};

/// With less free space than so many reserves, only the newest snapshot's replay stays.
const RESERVES_FOR_FALLBACK: u64 = 2;

#[derive(Default)]
pub struct Moving {
    /// The segments that are on their way now.
    under_way: BTreeSet<u64>,
    /// The oldest segment that a start would replay.
    replayed_from: Option<u64>,
    /// The same, if it had to fall back on the snapshot before. That is not known just after a start.
    fallback_from: u64,
    /// Whether any of those has been due since the last snapshot, be it gone by now or not.
    is_held_for_replay: bool,
    /// Whether no other was due when that was last looked at.
    is_only_replay_due: bool,
}

impl Log {
    pub fn is_short_of_space(&self) -> bool {
        self.volume.require_space(4 * self.options.reserve_bytes).is_err()
    }

    /// Keeps the segments with the blocks above `height`, and with every batch that such a block
    /// could name, but for those that `is_spent`.
    pub fn keep_for_replay(
        &self,
        (height, timestamp): (Height, Timestamp),
        is_spent: impl Fn(&Key) -> bool,
    ) {
        let from = |kind, number| Key::numbered(kind, number)..=Key::last_of(kind);
        let oldest = || {
            let mut oldest = self.state.read().index.open_segment();
            for keys in [from(Kind::Block, height.next().0), from(Kind::Batch, timestamp.0)] {
                let was_gap_archived = self.is_gap_archived();
                let (entries, are_all) = self.own_entries(keys).ok()?;
                if !(are_all || was_gap_archived && self.is_gap_archived()) {
                    return None;
                }
                let needed = entries.into_iter().filter(|it| !is_spent(&it.key));
                oldest = needed.filter_map(|it| it.location).fold(oldest, |a, b| a.min(b.segment));
            }
            Some(oldest)
        };
        // Without a snapshot a start replays everything, and there is no need to list that.
        let oldest = if height == Height(0) { 0 } else { oldest().unwrap_or(0) };
        let mut moving = self.moving.lock();
        moving.fallback_from = moving.replayed_from.replace(oldest).unwrap_or(0).min(oldest);
        (moving.is_held_for_replay, moving.is_only_replay_due) = (false, false);
    }

    /// Whether the index lacks only segments that have left. Nothing can keep those, and their
    /// rebuild may wait for the archive for good.
    fn is_gap_archived(&self) -> bool {
        let Ok(local) = self.volume.list_numbered(FILE_PREFIX) else { return false };
        let index = &self.state.read().index;
        index.newest_unindexed().is_some() && !local.iter().any(|&it| index.lacks(&(it..it + 1)))
    }

    /// For a snapshot that lacks room. Its draft is removed at once, so the free space does not tell.
    pub fn give_up_fallback(&self) {
        let mut moving = self.moving.lock();
        moving.fallback_from = moving.replayed_from.unwrap_or(0);
    }

    pub fn give_up_replay(&self) {
        let mut moving = self.moving.lock();
        (moving.replayed_from, moving.is_only_replay_due) = (None, false);
    }

    pub fn is_held_for_replay(&self) -> bool {
        self.moving.lock().is_held_for_replay
    }

    pub fn can_only_a_snapshot_make_room(&self) -> bool {
        let is_only_replay_due = self.moving.lock().is_only_replay_due;
        is_only_replay_due && self.is_short_of_space()
    }

    /// Moves the oldest local segment that is due and that no other thread is moving.
    pub fn archive_one_segment(&self) -> Result<bool, Error> {
        let Some(archive) = &self.options.archive else { return Ok(false) };
        let mut moving = self.moving.lock();
        let due = self.due_segments(&mut moving)?;
        let is_free = |segment: &u64| {
            self.state.read().index.run_for(*segment).is_some()
                && !moving.under_way.contains(segment)
        };
        let Some(segment) = due.into_iter().find(is_free) else { return Ok(false) };
        moving.under_way.insert(segment);
        drop(moving);
        let moved = self.move_segment(archive.as_ref(), segment);
        self.moving.lock().under_way.remove(&segment);
        moved.map(|()| true)
    }

    /// When the disk is nearly full, every segment but the newest is due. Those that a start would
    /// replay stay all the same, and while there is room also if its snapshot were damaged (W12).
    fn due_segments(&self, moving: &mut Moving) -> Result<Vec<u64>, Error> {
        let keep = if self.is_short_of_space() { 1 } else { self.options.local_segments.max(1) };
        let mut due = self.volume.list_numbered(FILE_PREFIX)?;
        due.truncate(due.len().saturating_sub(keep as usize));
        // A scrub may have to wait for room, so what waits for a scrub does not count as due.
        due.retain(|&segment| self.damage.is_empty() || !self.may_wait_for_a_scrub(segment));
        let has_room =
            self.volume.require_space(RESERVES_FOR_FALLBACK * self.options.reserve_bytes).is_ok();
        let kept_from =
            moving.replayed_from.map(|it| if has_room { moving.fallback_from } else { it });
        let first_replayed = due.partition_point(|&it| it < kept_from.unwrap_or(u64::MAX));
        moving.is_held_for_replay |= first_replayed < due.len();
        moving.is_only_replay_due = first_replayed == 0 && !due.is_empty();
        due.truncate(first_replayed);
        Ok(due)
    }

    /// Whether it has unreadable records, or no run, as after a gap.
    fn may_wait_for_a_scrub(&self, segment: u64) -> bool {
        let has_run = self.state.read().index.run_for(segment).is_some();
        !has_run || self.noted.held.lock().contains_key(&segment)
    }

    fn move_segment(&self, archive: &dyn Archive, segment: u64) -> Result<(), Error> {
        let Some(file) = self.segments.local(segment)? else { return Ok(()) };
        let run = self.state.read().index.run_for(segment).cloned();
        let run = run.ok_or_else(|| Error::Unavailable("the index is being rebuilt".into()))?;
        let bytes = file.read_all_but_bad_sectors()?;
        let unreadable = self.unreadable_in(segment, &run, &file, &bytes)?;
        let keys: BTreeSet<Key> = unreadable.iter().map(|(key, _)| *key).collect();
        if let Some((_, offset)) = unreadable.first()
            && !self.are_left_over(segment, &keys)
        {
            self.note_unreadable(&run, &keys)?;
            self.noted.held.lock().insert(segment, keys);
            return Err(Error::damaged(file.name(), *offset));
        }
        let size_bytes = bytes.len() as u64;
        self.copy_to(archive, Archived::Segment(segment), bytes)?;
        if !keys.is_empty() {
            // In case a block has come to name one of them since the scrub.
            self.note_unreadable(&run, &keys)?;
        }
        self.noted.held.lock().remove(&segment);
        self.moved.add(segment, &self.objects)?;
        self.segments.remove(segment, size_bytes)
    }

    /// Stores a copy in the right archive.
    pub(super) fn copy_to(
        &self,
        archive: &dyn Archive,
        file: Archived<'_>,
        bytes: Vec<u8>,
    ) -> Result<(), Error> {
        self.stamp.check_or_make(archive)?;
        self.objects.store(archive, &self.stamp, file, bytes)
    }

    /// The records that the index expects of a segment and that `bytes` lacks, with their offsets.
    fn unreadable_in(
        &self,
        segment: u64,
        run: &Run,
        file: &RecordFile,
        bytes: &[u8],
    ) -> Result<Vec<(Key, u64)>, Error> {
        let mut unreadable = Vec::new();
        for page in run.pages() {
            if let Err(Error::Damaged { .. }) = page {
                self.drop_run(&mut self.upkeep.lock(), run.name())?;
            }
            for entry in page? {
                let Some(location) = entry.location.filter(|it| it.segment == segment) else {
                    continue;
                };
                let Location { extent, .. } = location;
                // A record that has been released or written again is no loss.
                if !file.seal().is_intact(bytes, extent)
                    && self.locate_own(entry.key)? == Some(location)
                {
                    unreadable.push((entry.key, extent.offset));
                }
            }
        }
        Ok(unreadable)
    }

    /// Whether these records have been unreadable since before the scrub that has just ended.
    ///
    /// An error may pass, and otherwise the scrub repairs all that history needs. What is still
    /// unreadable after that is of no use, such as an uncommitted batch. An execution record is
    /// always of use, so it never counts.
    fn are_left_over(&self, segment: u64, keys: &BTreeSet<Key>) -> bool {
        self.noted.held.lock().get(&segment).is_some_and(|before| keys.is_subset(before))
            && keys.iter().all(|key| key.kind != Kind::Execution)
    }

    fn note_unreadable(&self, run: &Run, keys: &BTreeSet<Key>) -> Result<(), Error> {
        if !self.note_keys(&KeyRanges::of(keys)) {
            self.note_keys(&run.summary.keys);
        }
        self.damage.save()
    }
}
