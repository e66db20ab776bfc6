//! Bringing one file to the shelf, a part at a time.
//!
//! Each part comes from the first source that has it intact: the shelf's own damaged copy, the
//! archive, or any peer. So a file is mended even if no single copy of it is whole. An archive has
//! hardly any of the present state, so for that the peers come first. A coded chunk comes from the
//! members' pieces. If nothing comes for a while, both pieces and copies are sought: this validator may be
//! wrong about what is coded.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tidewater_history::pieces::Reach;
use tidewater_history::{Caching, Draft, FileId, FileKind, History, PAGE_BYTES, Part, Place};
use tidewater_storage::Error;

use super::RETRY;

/// How often peers are told again what is wanted.
const REMINDER_INTERVAL: Duration = Duration::from_secs(1);
/// A part that nobody supplies is split into so many, down to single pages.
const SPLIT: u64 = 16;

pub(super) struct Download {
    file: FileId,
    draft: Option<Draft>,
    /// Consecutive, from the end of the draft.
    window: VecDeque<Slot>,
    /// Where the window ends.
    end: u64,
    advanced_at: Duration,
    split_at: Duration,
    /// An archive that has failed may take long to fail again.
    archive_rests_until: Duration,
    /// Whether both pieces and copies are sought.
    pub seeks_everywhere: bool,
    /// Where the copy is that has failed, unless the archive does not even list one.
    pub replaces: Option<Place>,
}

struct Slot {
    part: Part,
    bytes: Option<Bytes>,
    seek_at: Duration,
    /// When it was first sought.
    since: Option<Duration>,
}

pub(super) enum Progress {
    Done,
    Advanced,
    /// Nothing has come for so long.
    Idle(Duration),
}

impl Slot {
    fn new(part: Part) -> Self {
        Self { part, bytes: None, seek_at: Duration::ZERO, since: None }
    }
}

impl Download {
    pub fn new(file: FileId, now: Duration, replaces: Option<Place>) -> Self {
        let (draft, window, end, seeks_everywhere) = Default::default();
        let archive_rests_until = if replaces.is_none() { now + RETRY } else { now };
        Self {
            file,
            draft,
            window,
            end,
            advanced_at: now,
            split_at: now,
            archive_rests_until,
            seeks_everywhere,
            replaces,
        }
    }

    pub fn file(&self) -> FileId {
        self.file
    }

    /// Its share of the common window, in parts of full size.
    pub fn parts_in_use(&self) -> usize {
        let start = self.window.front().map_or(self.end, |slot| slot.part.offset);
        (self.end - start).div_ceil(Part::MAX_BYTES).max(1) as usize
    }

    /// Whether the first part that it lacks cannot be split any further.
    pub fn waits_for_one_page(&self) -> bool {
        self.window.front().is_some_and(|it| u64::from(it.part.size_bytes) <= PAGE_BYTES)
    }

    /// While other files come, this one may only be waiting its turn. Split, it would take many more
    /// round trips, and keep the others waiting until they are split too.
    pub fn put_off_split(&mut self, now: Duration) {
        self.split_at = now;
    }

    /// After an error it must be dropped.
    pub fn step(
        &mut self,
        history: &History,
        spare_parts: usize,
        now: Duration,
    ) -> Result<Progress, Error> {
        for _ in 0..spare_parts + usize::from(self.window.is_empty()) {
            if self.end < self.file.size_bytes {
                let part = Part::of(self.file, self.end, Part::MAX_BYTES);
                self.end = part.range().end;
                self.window.push_back(Slot::new(part));
            }
        }
        if self.advanced_at.max(self.split_at) + 2 * RETRY <= now {
            self.split_first(now);
        }
        if !self.gather(history, now) {
            return Ok(Progress::Idle(now - self.advanced_at));
        }
        self.advanced_at = now;

        let draft = match &mut self.draft {
            Some(draft) => draft,
            none => none.insert(history.shelf().draft(&format!("fetched-{}", self.file.name()))?),
        };
        while let Some(slot) = self.window.pop_front_if(|slot| slot.bytes.is_some()) {
            slot.bytes.iter().try_for_each(|bytes| draft.append(bytes))?;
        }
        if draft.size_bytes() < self.file.size_bytes {
            return Ok(Progress::Advanced);
        }
        draft.publish(self.file).map(|()| Progress::Done)
    }

    /// Says whether any part has come.
    fn gather(&mut self, history: &History, now: Duration) -> bool {
        let [shelf, archive] = [Place::Shelf, Place::Archive]
            .map(|it| history.pages(self.file, it, Caching::Bypassed));
        let archive = archive.filter(|_| self.file.kind != FileKind::Sheet);
        let head_start = if self.file.kind == FileKind::State { RETRY } else { Duration::ZERO };
        self.seeks_everywhere |= self.advanced_at + RETRY <= now;
        let is_coded = history.is_coded(self.file);
        let pieces = (is_coded || (self.seeks_everywhere && self.file.kind == FileKind::Chunk))
            .then(|| history.gatherer().pages(self.file, Reach::Whole));
        let mut has_any = false;
        for slot in self.window.iter_mut().filter(|it| it.bytes.is_none()) {
            let Slot { part, bytes, seek_at, since } = slot;
            *bytes =
                history.peers().take(*part).or_else(|| pieces.as_ref()?.read(part.range()).ok());
            if bytes.is_none() && *seek_at <= now {
                *seek_at = now + REMINDER_INTERVAL;
                let archives_turn = *since.get_or_insert(now) + head_start;
                *bytes = shelf.as_ref().and_then(|it| it.read(part.range()).ok()).or_else(|| {
                    let is_due = self.archive_rests_until.max(archives_turn) <= now;
                    let archive = archive.as_ref().filter(|_| is_due)?;
                    let read = archive.read(part.range());
                    self.archive_rests_until = now
                        + match read {
                            Err(Error::Unavailable(_)) => super::GIVE_WAY_AFTER,
                            // Without its last page no part of a copy can be checked, as when there is none.
                            Err(Error::Damaged { offset, .. })
                                if offset + PAGE_BYTES == part.file.size_bytes =>
                            {
                                RETRY
                            }
                            _ => Duration::ZERO,
                        };
                    read.ok()
                });
                if bytes.is_none() && (!is_coded || self.seeks_everywhere) {
                    history.peers().want(*part);
                }
            }
            has_any |= bytes.is_some();
        }
        has_any
    }

    fn split_first(&mut self, now: Duration) {
        self.split_at = now;
        let Some(Slot { part, .. }) = self.window.pop_front() else { return };
        let size_bytes = u64::from(part.size_bytes).div_ceil(SPLIT).next_multiple_of(PAGE_BYTES);
        let offsets = Vec::from_iter(part.range().step_by(size_bytes as usize));
        for offset in offsets.into_iter().rev() {
            let size_bytes = size_bytes.min(part.range().end - offset);
            self.window.push_front(Slot::new(Part::of(self.file, offset, size_bytes)));
        }
    }
}
