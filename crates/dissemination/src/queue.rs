//! A bounded queue that gives each source equal turns, measured in bytes.
//!
//! Taking is start-time fair queueing: a source that has just arrived goes
//! ahead of those that have already been served. Admission uses a dynamic
//! threshold: no source may hold more than the space that is still free. A dozen
//! sources in a row can still leave a newcomer nothing until the next item is taken,
//! so where the sources are peers, each also has some room of its own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidewater_protocol::{BatchHeader, Transfer, TransferId, Uptime, Verified};

use crate::ClientId;

/// A checked transfer that is not yet in a batch.
#[derive(Clone, Debug)]
pub(crate) struct Pending {
    pub id: TransferId,
    pub transfer: Verified<Transfer>,
    /// Whose it is and since when, so that it can take its place in the queue again.
    pub accepted: Option<(ClientId, Uptime)>,
}

impl Pending {
    pub fn new(transfer: Verified<Transfer>) -> Self {
        Self { id: transfer.id(), transfer, accepted: None }
    }

    pub fn counted_bytes(&self) -> u64 {
        counted_bytes(&self.transfer)
    }
}

/// The room that a transfer takes in a queue, a parcel or a batch: its size, or that of as many
/// plain transfers as it weighs (D1). The rate cap is paid after a batch is sealed, so by size alone
/// a few heavy governance entries could silence an author for seconds.
pub(crate) fn counted_bytes(transfer: &Transfer) -> u64 {
    transfer.bytes().len().max(transfer.weight() * Transfer::MIN_BYTES) as u64
}

/// The same for a batch.
pub(crate) fn counted_batch_bytes(header: &BatchHeader) -> u64 {
    u64::from(header.size_bytes).max(u64::from(header.weight) * Transfer::MIN_BYTES as u64)
}

pub(crate) struct FairQueue<Source, Item> {
    capacity_bytes: u64,
    bytes: u64,
    lines: BTreeMap<Source, Line<Item>>,
    /// Each waiting source, by the value of `progress` at which its turn comes.
    turns: BTreeSet<(u64, Source)>,
    /// How many bytes a source that had always been waiting would have been served.
    progress: u64,
}

struct Line<Item> {
    entries: VecDeque<QueuedItem<Item>>,
    bytes: u64,
}

struct QueuedItem<Item> {
    item: Item,
    bytes: u64,
    queued_at: Uptime,
}

impl<Source: Copy + Ord, Item> FairQueue<Source, Item> {
    pub fn new(capacity_bytes: u64) -> Self {
        let (lines, turns) = Default::default();
        Self { capacity_bytes, bytes: 0, lines, turns, progress: 0 }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = (Source, &Item)> {
        let lines = self.lines.iter();
        lines.flat_map(|(&source, line)| line.entries.iter().map(move |it| (source, &it.item)))
    }

    /// Those that wait, in the order of their turns.
    pub fn sources(&self) -> impl Iterator<Item = Source> {
        self.turns.iter().map(|&(_, source)| source)
    }

    pub fn has_room_for(&self, source: Source) -> bool {
        self.bytes + self.bytes_of(source) < self.capacity_bytes
    }

    pub fn bytes_of(&self, source: Source) -> u64 {
        self.lines.get(&source).map_or(0, |line| line.bytes)
    }

    /// How long the source's oldest item has been waiting.
    pub fn wait_of(&self, source: Source, now: Uptime) -> Duration {
        let oldest = self.lines.get(&source).and_then(|line| line.entries.front());
        oldest.map_or(Duration::ZERO, |entry| now.since(entry.queued_at))
    }

    /// How long the item whose turn is next has been waiting.
    pub fn next_wait(&self, now: Uptime) -> Duration {
        self.turns.first().map_or(Duration::ZERO, |&(_, source)| self.wait_of(source, now))
    }

    /// Adds an item, in the order of age. The caller has asked [`Self::has_room_for`],
    /// or is putting back something that was counted elsewhere.
    pub fn push(&mut self, queued_at: Uptime, source: Source, item: Item, bytes: u64) {
        let line = self.lines.entry(source).or_insert_with(|| {
            self.turns.insert((self.progress, source));
            Line { entries: VecDeque::new(), bytes: 0 }
        });
        let place = match line.entries.back() {
            Some(last) if queued_at < last.queued_at => {
                line.entries.partition_point(|entry| entry.queued_at < queued_at)
            }
            _ => line.entries.len(),
        };
        line.entries.insert(place, QueuedItem { item, bytes, queued_at });
        line.bytes += bytes;
        self.bytes += bytes;
    }

    /// Takes the item whose turn it is.
    pub fn pop(&mut self) -> Option<Item> {
        self.pop_within(u64::MAX, |_| true)
    }

    /// Whether any source that `is_eligible` has an item.
    pub fn has_any_of(&self, is_eligible: impl Fn(Source) -> bool) -> bool {
        self.lines.keys().any(|&source| is_eligible(source))
    }

    /// Among the sources that are eligible, takes the item whose turn would end first. So a small
    /// item does not wait for a round of large ones.
    pub fn pop_of(&mut self, is_eligible: impl Fn(Source) -> bool) -> Option<Item> {
        let end = |&&(turn, source): &&(u64, Source)| turn + self.lines[&source].entries[0].bytes;
        let turn = *self.turns.iter().filter(|it| is_eligible(it.1)).min_by_key(end)?;
        self.take_turn(turn, u64::MAX)
    }

    /// Throws a source's oldest item away, unless it is the only one. That uses up no turn.
    pub fn evict_oldest(&mut self, source: Source) -> Option<Item> {
        let line = self.lines.get_mut(&source).filter(|line| line.entries.len() > 1)?;
        let entry = line.entries.pop_front()?;
        line.bytes -= entry.bytes;
        self.bytes -= entry.bytes;
        Some(entry.item)
    }

    /// Throws an item away, and says whether it was here. That uses up no turn.
    pub fn remove(&mut self, source: Source, item: &Item) -> bool
    where
        Item: PartialEq,
    {
        let Some(line) = self.lines.get_mut(&source) else { return false };
        let place = line.entries.iter().position(|entry| entry.item == *item);
        let Some(entry) = place.and_then(|place| line.entries.remove(place)) else { return false };
        line.bytes -= entry.bytes;
        self.bytes -= entry.bytes;
        if line.entries.is_empty() {
            self.lines.remove(&source);
            self.turns.retain(|&(_, it)| it != source);
        }
        true
    }

    /// Takes the item whose turn it is among the eligible, unless it is larger than `limit_bytes`.
    pub fn pop_within(
        &mut self,
        limit_bytes: u64,
        is_eligible: impl Fn(Source) -> bool,
    ) -> Option<Item> {
        self.take_turn(*self.turns.iter().find(|it| is_eligible(it.1))?, limit_bytes)
    }

    /// Takes items of the eligible, in fair order, for as long as they fit in `room_bytes`.
    pub fn take(&mut self, room_bytes: u64, is_eligible: impl Fn(Source) -> bool) -> Vec<Item> {
        let before_bytes = self.bytes;
        let next = || self.pop_within(room_bytes - (before_bytes - self.bytes), &is_eligible);
        std::iter::from_fn(next).collect()
    }

    fn take_turn(&mut self, (turn, source): (u64, Source), limit_bytes: u64) -> Option<Item> {
        let line = self.lines.get_mut(&source).expect("a source with a turn has a line");
        let entry = line.entries.pop_front_if(|entry| entry.bytes <= limit_bytes)?;
        line.bytes -= entry.bytes;
        self.bytes -= entry.bytes;
        self.progress = self.progress.max(turn);
        self.turns.remove(&(turn, source));
        if line.entries.is_empty() {
            self.lines.remove(&source);
            // Otherwise a source that only ever queues one item would always be first.
            self.progress += entry.bytes / (self.lines.len() as u64 + 1);
        } else {
            self.turns.insert((turn + entry.bytes, source));
        }
        Some(entry.item)
    }
}
