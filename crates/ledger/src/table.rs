//! An append-only table with a hash index, which never grows all at once.
//!
//! Rows are numbered in the order in which they were added. That order follows from the log, so
//! it is the same on every validator, and it is the only order in which rows can be walked. The
//! index is seeded at random, because strangers choose the keys, and is only ever probed.
//!
//! Rows live in pages and the index is split into `SHARDS` parts, so growing copies one page or
//! rehashes one part. An empty table allocates nothing.

use std::hash::{BuildHasher, Hash};
use std::ops::{Index, IndexMut};

use hashbrown::{DefaultHashBuilder, HashTable};

const PAGE_ROWS: usize = 1 << 14;

/// A row's number in its table.
pub(crate) type RowNumber = u32;

/// A row that can be found by a part of itself. Several rows may share a key.
pub(crate) trait Row {
    type Key: Hash + Eq;

    fn key(&self) -> &Self::Key;
}

#[derive(Clone)]
pub(crate) struct Table<R, const SHARDS: usize> {
    pages: Vec<Vec<R>>,
    shards: [HashTable<RowNumber>; SHARDS],
    hasher: DefaultHashBuilder,
    len: RowNumber,
}

impl<R, const SHARDS: usize> Default for Table<R, SHARDS> {
    fn default() -> Self {
        let shards = std::array::from_fn(|_| HashTable::new());
        Self { pages: Vec::new(), shards, hasher: DefaultHashBuilder::default(), len: 0 }
    }
}

impl<R: Row, const SHARDS: usize> Table<R, SHARDS> {
    /// A table of these rows. They are indexed one shard at a time, so that each shard stays in
    /// the cache while it is filled.
    pub fn of(rows: impl IntoIterator<Item = R>) -> Self {
        let mut table = Self::default();
        let mut unindexed = vec![Vec::new(); SHARDS];
        for row in rows {
            let (hash, number) = table.append(row);
            unindexed[Self::shard_of(hash)].push((hash, number));
        }
        for (shard, entries) in unindexed.into_iter().enumerate() {
            table.shards[shard] = HashTable::with_capacity(entries.len());
            entries.into_iter().for_each(|(hash, number)| table.index_row(hash, number));
        }
        table
    }

    pub fn len(&self) -> RowNumber {
        self.len
    }

    /// A row with this key that `accept` agrees to.
    pub fn find(&self, key: &R::Key, accept: impl Fn(&R) -> bool) -> Option<RowNumber> {
        let hash = self.hasher.hash_one(key);
        let matches = |&number: &RowNumber| self[number].key() == key && accept(&self[number]);
        self.shards[Self::shard_of(hash)].find(hash, matches).copied()
    }

    /// Probably a row with this key, found without reading any row.
    pub fn guess(&self, key: &R::Key) -> Option<RowNumber> {
        let hash = self.hasher.hash_one(key);
        self.shards[Self::shard_of(hash)].find(hash, |_| true).copied()
    }

    pub fn push(&mut self, row: R) -> RowNumber {
        let (hash, number) = self.append(row);
        self.index_row(hash, number);
        number
    }

    fn append(&mut self, row: R) -> (u64, RowNumber) {
        let number = self.len;
        let hash = self.hasher.hash_one(row.key());
        let (page, _) = place_of(number);
        if page == self.pages.len() {
            // Only the first page grows by doubling, which keeps small tables small.
            self.pages.push(Vec::with_capacity(if page == 0 { 0 } else { PAGE_ROWS }));
        }
        self.pages[page].push(row);
        self.len = number.checked_add(1).expect("memory runs out before row numbers do");
        (hash, number)
    }

    fn index_row(&mut self, hash: u64, number: RowNumber) {
        let (pages, hasher) = (&self.pages, &self.hasher);
        self.shards[Self::shard_of(hash)].insert_unique(hash, number, |&moved| {
            let (page, offset) = place_of(moved);
            hasher.hash_one(pages[page][offset].key())
        });
    }

    /// Uses the middle of the hash: within a shard, `hashbrown` relies on both of its ends.
    fn shard_of(hash: u64) -> usize {
        (hash >> 32) as usize % SHARDS
    }
}

fn place_of(number: RowNumber) -> (usize, usize) {
    (number as usize / PAGE_ROWS, number as usize % PAGE_ROWS)
}

impl<R, const SHARDS: usize> Index<RowNumber> for Table<R, SHARDS> {
    type Output = R;

    fn index(&self, number: RowNumber) -> &R {
        let (page, offset) = place_of(number);
        &self.pages[page][offset]
    }
}

impl<R, const SHARDS: usize> IndexMut<RowNumber> for Table<R, SHARDS> {
    fn index_mut(&mut self, number: RowNumber) -> &mut R {
        let (page, offset) = place_of(number);
        &mut self.pages[page][offset]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Row for (u64, char) {
        type Key = u64;

        fn key(&self) -> &u64 {
            &self.0
        }
    }

    #[test]
    fn rows_keep_their_numbers_while_pages_and_shards_grow() {
        let mut table = Table::<(u64, char), 4>::of([(0, 'a'), (7, 'a')]);
        let rows = 3 * PAGE_ROWS as RowNumber;
        for number in 2..rows {
            assert_eq!(table.push((u64::from(number) * 7, 'a')), number);
        }
        for number in 0..rows {
            assert_eq!(table.find(&(u64::from(number) * 7), |_| true), Some(number));
        }
        assert_eq!(table.find(&1, |_| true), None);
    }

    #[test]
    fn rows_that_share_a_key_are_told_apart() {
        let mut table = Table::<(u64, char), 4>::default();
        table.push((9, 'a'));
        table.push((9, 'b'));
        assert_eq!(table.find(&9, |row| row.1 == 'b'), Some(1));
        assert_eq!(table.find(&9, |row| row.1 == 'c'), None);
    }
}
