//! Finds a row's number by its key, with at most 7.9 bytes a row and nearly always one cache miss.
//!
//! A bucket is one cache line. A row is listed in the bucket that its hash names, its *home*, or
//! in the next with room. Homes keep the order of the hashes, so the index can move into a larger
//! one from left to right, a few buckets with each new row. The larger one takes its memory as the
//! smaller one gives it back, and nothing ever waits for the whole.
//!
//! The hash is seeded at random, because strangers choose the keys. No answer depends on it.

use std::hash::BuildHasher;
use std::sync::Mutex;

use bytemuck::{Pod, Zeroable};
use foldhash::quality::RandomState;

use super::pages::Pages;
use super::{AccountKey, AccountNumber, Rows};
use crate::prefetch::prefetch;

const SLOTS: usize = 12;
/// It grows by a quarter when this many of each 100 slots are taken, which leaves 68 taken.
const FULL_PERCENT: usize = 85;
/// With each new row, at least this many buckets move. It is done before it holds 3% more.
const STEP_BUCKETS: usize = 4;
/// Threads that build an index share it in runs of this many buckets: one huge page.
const RUN_BUCKETS: usize = 1 << 15;
/// They lock one *shard* of runs at a time. With so many, sixteen threads seldom meet.
const MOST_SHARDS: usize = 128;
/// A thread sorts so many keys by shard, which its cache still holds.
const SORTED_KEYS: usize = 1 << 15;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Bucket {
    /// A byte of each row's hash, or zero where the slot is free.
    tags: [u8; SLOTS],
    /// Not zero once a row has found it full, and has gone on to the next.
    has_spilled: u32,
    rows: [AccountNumber; SLOTS],
}

fn tag_of(hash: u64) -> u8 {
    (hash as u8).max(1)
}

impl Bucket {
    /// The slots with this tag. All twelve are compared at once.
    #[inline]
    fn slots_with(&self, tag: u8) -> impl Iterator<Item = usize> + use<> {
        const ONES: u128 = (u128::MAX / 0xff) >> (8 * (16 - SLOTS));
        let tags = u128::from_le_bytes(bytemuck::cast::<_, [[u8; 16]; 4]>(*self)[0]);
        let differences = tags ^ (ONES * u128::from(tag));
        let mut same = !(((differences & (0x7f * ONES)) + 0x7f * ONES) | differences) & (ONES << 7);
        std::iter::from_fn(move || {
            let slot = (same != 0).then(|| same.trailing_zeros() as usize / 8)?;
            same &= same - 1;
            Some(slot)
        })
    }

    /// Lists the row, or notes that it has to go on to the next bucket.
    fn take(&mut self, hash: u64, row: AccountNumber) -> bool {
        let free = self.slots_with(0).next();
        match free {
            Some(slot) => (self.tags[slot], self.rows[slot]) = (tag_of(hash), row),
            None => self.has_spilled = 1,
        }
        free.is_some()
    }
}

fn home_among(homes: usize, hash: u64) -> usize {
    ((u128::from(hash) * homes as u128) >> 64) as usize
}

#[derive(Clone)]
struct Buckets {
    /// The homes, and after them as many buckets as the last one has spilled into.
    pages: Pages<Bucket>,
    homes: usize,
}

impl Buckets {
    fn new(homes: usize) -> Self {
        Self { pages: Pages::zeroed(homes), homes }
    }

    /// The bucket and the slot of the first row with this tag that `accept` agrees to.
    #[inline]
    fn find(&self, hash: u64, accept: impl Fn(AccountNumber) -> bool) -> Option<(usize, usize)> {
        let mut place = home_among(self.homes, hash);
        loop {
            let bucket = &self.pages[place];
            if let Some(slot) = bucket.slots_with(tag_of(hash)).find(|&it| accept(bucket.rows[it]))
            {
                return Some((place, slot));
            }
            if bucket.has_spilled == 0 {
                return None;
            }
            place += 1;
        }
    }

    fn insert(&mut self, hash: u64, row: AccountNumber) {
        let mut place = home_among(self.homes, hash);
        while !self.pages[place].take(hash, row) {
            place += 1;
            if place == self.pages.len() {
                self.pages.push(Bucket::zeroed());
            }
        }
    }
}

#[derive(Clone)]
pub(crate) struct Index {
    hasher: RandomState,
    present: Buckets,
    /// While it grows: the larger one, and how many of the present buckets have moved there.
    next: Option<(Buckets, usize)>,
}

impl Index {
    /// The index of `len` rows, all of which `work` must list.
    pub fn build<T>(len: AccountNumber, work: impl FnOnce(&Filling) -> T) -> (Self, T) {
        let homes = (len as usize * 4 / 3 / SLOTS).max(64);
        let (hasher, mut present) = (RandomState::default(), Buckets::new(homes));
        let mut runs = Vec::from_iter(present.pages.runs_mut(RUN_BUCKETS));
        let shard_runs = runs.len().div_ceil(MOST_SHARDS).next_power_of_two();
        let filling = Filling {
            hasher: &hasher,
            homes,
            shard_bits: (shard_runs * RUN_BUCKETS).ilog2(),
            shards: runs.chunks_mut(shard_runs).map(Mutex::new).collect(),
            left_over: Mutex::default(),
        };
        let outcome = work(&filling);
        let left_over = filling.left_over.into_inner().expect("no thread has failed");
        left_over.into_iter().for_each(|(hash, row)| present.insert(hash, row));
        (Self { hasher, present, next: None }, outcome)
    }

    #[inline]
    pub fn hash(&self, key: &AccountKey) -> u64 {
        self.hasher.hash_one(key.numbers())
    }

    #[inline]
    fn side(&self, hash: u64) -> &Buckets {
        match &self.next {
            Some((next, moved)) if home_among(self.present.homes, hash) < *moved => next,
            _ => &self.present,
        }
    }

    fn side_mut(&mut self, hash: u64) -> &mut Buckets {
        match &mut self.next {
            Some((next, moved)) if home_among(self.present.homes, hash) < *moved => next,
            _ => &mut self.present,
        }
    }

    /// The first row that may have this hash, and that `accept` agrees to.
    #[inline]
    pub fn find(&self, hash: u64, accept: impl Fn(AccountNumber) -> bool) -> Option<AccountNumber> {
        let side = self.side(hash);
        side.find(hash, accept).map(|(place, slot)| side.pages[place].rows[slot])
    }

    /// Brings the hash's home into the cache.
    #[inline]
    pub fn warm(&self, hash: u64) {
        let side = self.side(hash);
        let home = home_among(side.homes, hash);
        prefetch(&side.pages[home].has_spilled);
    }

    /// Lists the last of the rows.
    pub fn push(&mut self, rows: &Rows) {
        let row = rows.len() - 1;
        let hash = self.hash(rows.key(row));
        self.side_mut(hash).insert(hash, row);
        let homes = self.present.homes;
        if self.next.is_some() || row as usize * 100 >= homes * SLOTS * FULL_PERCENT {
            self.grow(rows);
        }
    }

    pub fn remove(&mut self, key: &AccountKey, row: AccountNumber) {
        let hash = self.hash(key);
        let side = self.side_mut(hash);
        let (place, slot) = side.find(hash, |it| it == row).expect("every row is listed");
        side.pages[place].tags[slot] = 0;
    }

    /// A step ends at a bucket that has not spilled, so every row is on the side where its home is.
    fn grow(&mut self, rows: &Rows) {
        let Self { hasher, present, next } = self;
        let (larger, moved) = next.get_or_insert_with(|| (Buckets::new(present.homes * 5 / 4), 0));
        let (first, mut moving) = (*moved, Vec::with_capacity(2 * STEP_BUCKETS * SLOTS));
        while *moved < present.pages.len() {
            let bucket = &present.pages[*moved];
            moving
                .extend(bucket.tags.iter().zip(bucket.rows).filter(|it| *it.0 != 0).map(|it| it.1));
            *moved += 1;
            if *moved >= first + STEP_BUCKETS && bucket.has_spilled == 0 {
                break;
            }
        }
        moving.iter().for_each(|&row| rows.warm(row));
        for row in moving {
            larger.insert(hasher.hash_one(rows.key(row).numbers()), row);
        }
        present.pages.release_before(*moved);
        if let Some((larger, _)) = next.take_if(|(_, moved)| *moved == present.pages.len()) {
            *present = larger;
        }
    }

    /// The memory that it has written to, once its growth has ended.
    #[cfg(test)]
    pub fn size_bytes(&self) -> usize {
        self.next.as_ref().map_or(&self.present, |it| &it.0).pages.len() * size_of::<Bucket>()
    }
}

/// An index that many threads are filling. Each key is read and hashed once.
pub(crate) struct Filling<'a, 'b> {
    hasher: &'a RandomState,
    homes: usize,
    /// A shard has two to this power of buckets.
    shard_bits: u32,
    shards: Vec<Mutex<&'a mut [&'b mut [Bucket]]>>,
    /// The rows that have spilled beyond their shard.
    left_over: Mutex<Vec<(u64, AccountNumber)>>,
}

impl Filling<'_, '_> {
    /// Lists the rows from `first` on, which have these keys.
    pub fn list(&self, first: AccountNumber, keys: &[AccountKey]) {
        let (mut by_shard, mut rows) = (vec![Vec::new(); self.shards.len()], first..);
        for keys in keys.chunks(SORTED_KEYS) {
            for (key, row) in keys.iter().zip(&mut rows) {
                let hash = self.hasher.hash_one(key.numbers());
                by_shard[home_among(self.homes, hash) >> self.shard_bits].push((hash, row));
            }
            // From a random shard on, so that threads do not queue behind each other.
            let start = self.hasher.hash_one(rows.start) as usize % by_shard.len();
            for shard in (start..by_shard.len()).chain(0..start) {
                self.fill(shard, &by_shard[shard]);
                by_shard[shard].clear();
            }
        }
    }

    fn fill(&self, shard: usize, rows: &[(u64, AccountNumber)]) {
        const AHEAD_ROWS: usize = 16;
        let mut runs = self.shards[shard].lock().expect("no thread has failed");
        let count: usize = runs.iter().map(|run| run.len()).sum();
        let place_of = |hash| home_among(self.homes, hash) - (shard << self.shard_bits);
        for (at, &(hash, row)) in rows.iter().enumerate() {
            if let Some(place) = rows.get(at + AHEAD_ROWS).map(|&(hash, _)| place_of(hash)) {
                prefetch(&runs[place / RUN_BUCKETS][place % RUN_BUCKETS].has_spilled);
            }
            let take =
                |place: usize| runs[place / RUN_BUCKETS][place % RUN_BUCKETS].take(hash, row);
            if !(place_of(hash)..count).any(take) {
                self.left_over.lock().expect("no thread has failed").push((hash, row));
            }
        }
    }
}
