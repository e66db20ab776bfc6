//! Parts of files on their way from peers. They are only in memory, so they need no room on the disk.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lru::LruCache;
use parking_lot::{Condvar, Mutex};

use crate::{Excerpt, FileId};

/// What a reader has fetched around each place that it needs.
const BORROWED_BYTES: u64 = 64 << 10;
/// The most parts that wait to be asked for. Whoever needs another says so again.
const MAX_WANTED: usize = 256;

/// A stretch of a file. Small ones sort first, since a client may be waiting for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Part {
    /// Its length.
    pub size_bytes: u32,
    /// Of which file.
    pub file: FileId,
    /// Where it begins.
    pub offset: u64,
}

impl Part {
    /// No peer serves a longer one.
    pub const MAX_BYTES: u64 = 1 << 20;

    /// The most parts that one peer sends another at once.
    pub const LANES: usize = 8;

    /// Which of those it travels in. Consecutive parts take turns.
    pub fn lane(self) -> usize {
        ((self.offset / Self::MAX_BYTES) as usize + usize::from(self.file.hash.0[0])) % Self::LANES
    }

    /// Up to `size_bytes` of `file`, from `offset` on.
    pub fn of(file: FileId, offset: u64, size_bytes: u64) -> Self {
        let size_bytes = size_bytes.min(file.size_bytes - offset).min(Self::MAX_BYTES) as u32;
        Self { size_bytes, file, offset }
    }

    /// Where it lies in its file.
    pub fn range(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.size_bytes.into())
    }
}

/// Where readers and repair ask for parts, and the validator leaves them.
pub struct Peers {
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    wanted: BTreeSet<Part>,
    /// All have been checked.
    held: LruCache<Part, Bytes>,
    held_bytes: usize,
    delivered_bytes: u64,
    patience: Duration,
    /// Whether a read has waited in vain since a part last came. Then no other waits.
    are_silent: bool,
}

impl Default for Peers {
    fn default() -> Self {
        let (wanted, held_bytes, delivered_bytes, patience, are_silent) = Default::default();
        let held = LruCache::unbounded();
        let state = State { wanted, held, held_bytes, delivered_bytes, patience, are_silent };
        Self { state: state.into(), changed: Condvar::new() }
    }
}

impl Peers {
    /// If more has come and is not taken, the oldest is dropped.
    pub const MAX_HELD_BYTES: usize = 56 << 20;

    /// How long a read waits for a part. At first it does not, and has to be made again.
    pub fn set_patience(&self, patience: Duration) {
        self.state.lock().patience = patience;
    }

    /// Has peers asked for a part. Say so every second or two, until it has come.
    pub fn want(&self, part: Part) {
        let mut state = self.state.lock();
        if state.wanted.len() < MAX_WANTED && !state.held.contains(&part) {
            state.wanted.insert(part);
            self.changed.notify_all();
        }
    }

    /// What has been wanted since the last call. If nothing has, it waits up to `patience`.
    pub fn take_wanted(&self, patience: Duration) -> BTreeSet<Part> {
        let mut state = self.state.lock();
        if !patience.is_zero() {
            self.changed.wait_while_for(&mut state, |it| it.wanted.is_empty(), patience);
        }
        std::mem::take(&mut state.wanted)
    }

    /// Takes a peer's answer, and says whether it was right.
    pub fn deliver(&self, part: Part, excerpt: Excerpt) -> bool {
        let Ok(bytes) = excerpt.verify(part.file, part.range()) else { return false };
        // A copy, or whatever a peer has added to its answer would stay in memory too.
        let (bytes, mut state) = (Bytes::copy_from_slice(&bytes), self.state.lock());
        state.wanted.remove(&part);
        state.held_bytes += bytes.len();
        state.delivered_bytes += bytes.len() as u64;
        state.held_bytes -= state.held.put(part, bytes).map_or(0, |twice| twice.len());
        while state.held_bytes > Self::MAX_HELD_BYTES
            && let Some((_, oldest)) = state.held.pop_lru()
        {
            state.held_bytes -= oldest.len();
        }
        state.are_silent = false;
        self.changed.notify_all();
        true
    }

    /// How much has come since the last call.
    pub fn take_delivered_bytes(&self) -> u64 {
        std::mem::take(&mut self.state.lock().delivered_bytes)
    }

    /// Hands out a part that has come, once.
    pub fn take(&self, part: Part) -> Option<Bytes> {
        let mut state = self.state.lock();
        state.held.pop(&part).inspect(|bytes| state.held_bytes -= bytes.len())
    }

    pub(crate) fn read(&self, file: FileId, range: Range<u64>) -> io::Result<Vec<u8>> {
        let start = range.start / BORROWED_BYTES * BORROWED_BYTES;
        let offsets = (start..range.end).step_by(BORROWED_BYTES as usize);
        let parts = Vec::from_iter(offsets.map(|offset| Part::of(file, offset, BORROWED_BYTES)));
        parts.iter().for_each(|&part| self.want(part));

        let mut state = self.state.lock();
        let (patience, mut bytes) = (state.patience, Vec::new());
        if !patience.is_zero() && !state.are_silent {
            let lacks_one = |state: &mut State| !parts.iter().all(|it| state.held.contains(it));
            let waited = self.changed.wait_while_for(&mut state, lacks_one, patience);
            state.are_silent = waited.timed_out();
        }
        for part in &parts {
            bytes.extend_from_slice(state.held.get(part).ok_or(io::ErrorKind::TimedOut)?);
        }
        Ok(bytes[(range.start - start) as usize..(range.end - start) as usize].to_vec())
    }
}
