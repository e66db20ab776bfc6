//! A table with a hash index, which changes length only at its end and never grows all at once.
//!
//! Rows are numbered in the order in which they were added. That order follows from the log, so
//! it is the same on every validator, and it is the only order in which rows can be walked. The
//! index is seeded at random, because strangers choose the keys, and is only ever probed.
//!
//! Rows live in pages and the index is split into `SHARDS` parts, so growing copies one page or
//! rehashes one part. An empty table allocates nothing.

use std::hash::{BuildHasher, Hash};
use std::ops::{Index, IndexMut};

use foldhash::quality::RandomState;

pub(crate) use crate::shard::RowNumber;
use crate::shard::Shard;

const PAGE_ROWS: usize = 1 << 14;
/// A table of fewer rows stays in the cache by itself.
const CACHED_ROWS: RowNumber = 1 << 8;

/// A key is hashed as a few wide numbers, which takes a fraction of the time of a slice of bytes.
pub(crate) trait Key: Eq {
    fn numbers(&self) -> impl Hash;
}

/// A row that can be found by a part of itself. Several rows may share a key.
pub(crate) trait Row {
    type Key: Key;

    fn key(&self) -> &Self::Key;
}

#[derive(Clone)]
pub(crate) struct Table<R, const SHARDS: usize> {
    pages: Vec<Vec<R>>,
    shards: [Shard; SHARDS],
    hasher: RandomState,
    len: RowNumber,
}

impl<R, const SHARDS: usize> Default for Table<R, SHARDS> {
    fn default() -> Self {
        let shards = std::array::from_fn(|_| Shard::default());
        Self { pages: Vec::new(), shards, hasher: RandomState::default(), len: 0 }
    }
}

impl<R: Row, const SHARDS: usize> Table<R, SHARDS> {
    /// A table of these rows. They are indexed one shard at a time, so that each shard stays in
    /// the cache while it is filled.
    pub fn of(rows: impl IntoIterator<Item = R>) -> Self {
        let mut table = Self::default();
        let mut unindexed = vec![Vec::new(); SHARDS];
        for row in rows {
            let (shard, hash) = table.hash(row.key());
            unindexed[shard].push((hash, table.append(row)));
        }
        for (shard, entries) in table.shards.iter_mut().zip(unindexed) {
            *shard = Shard::with_capacity(entries.len());
            entries.into_iter().for_each(|(hash, number)| shard.insert(hash, number));
        }
        table
    }

    pub fn len(&self) -> RowNumber {
        self.len
    }

    /// The first row that `is_before` fails for. It must hold for a prefix of the rows.
    pub fn partition_point(&self, is_before: impl Fn(&R) -> bool) -> RowNumber {
        let full = self
            .pages
            .partition_point(|page| page.len() == PAGE_ROWS && is_before(&page[PAGE_ROWS - 1]));
        let rest = self.pages.get(full).map_or(0, |page| page.partition_point(is_before));
        (full * PAGE_ROWS + rest) as RowNumber
    }

    /// A row with this key that `accept` agrees to.
    #[inline]
    pub fn find(&self, key: &R::Key, accept: impl Fn(&R) -> bool) -> Option<RowNumber> {
        self.find_among_first(self.len, key, accept)
    }

    /// The same, among the first `count` rows.
    #[inline]
    pub fn find_among_first(
        &self,
        count: RowNumber,
        key: &R::Key,
        accept: impl Fn(&R) -> bool,
    ) -> Option<RowNumber> {
        let (shard, hash) = self.hash(key);
        let is_wanted = |row: &R| row.key() == key && accept(row);
        self.shards[shard].find(hash, |number| number < count && is_wanted(&self[number]))
    }

    /// Asks for the places of these keys in the index, unless the table stays in the cache by itself.
    #[inline]
    pub fn warm_slots(&self, keys: impl Iterator<Item = R::Key>) {
        if self.len >= CACHED_ROWS {
            for (shard, hash) in keys.map(|key| self.hash(&key)) {
                self.shards[shard].warm(hash);
            }
        }
    }

    /// The next step: it gives `ask_for` the rows that probably have these keys.
    #[inline]
    pub fn warm_rows(&self, keys: impl Iterator<Item = R::Key>, ask_for: impl Fn(&R)) {
        if self.len >= CACHED_ROWS {
            keys.filter_map(|key| self.guess(&key)).for_each(|row| ask_for(&self[row]));
        }
    }

    /// A guess for each key. All places in the index are asked for before the first is read.
    pub fn guess_all<'a>(&self, keys: impl Iterator<Item = &'a R::Key>) -> Vec<Option<RowNumber>>
    where
        R::Key: 'a,
    {
        let places = Vec::from_iter(keys.map(|key| self.hash(key)));
        places.iter().for_each(|&(shard, hash)| self.shards[shard].warm(hash));
        Vec::from_iter(places.iter().map(|&(shard, hash)| self.shards[shard].find(hash, |_| true)))
    }

    /// The row that probably has this key, found without reading any.
    #[inline]
    fn guess(&self, key: &R::Key) -> Option<RowNumber> {
        let (shard, hash) = self.hash(key);
        self.shards[shard].find(hash, |_| true)
    }

    pub fn push(&mut self, row: R) -> RowNumber {
        let (shard, hash) = self.hash(row.key());
        let number = self.append(row);
        self.shards[shard].insert(hash, number);
        number
    }

    /// Adds the row unless one has its key, and says whether it did.
    #[inline]
    pub fn push_if_new(&mut self, row: R) -> bool {
        let (shard, hash) = self.hash(row.key());
        let is_new = self.shards[shard].find(hash, |it| self[it].key() == row.key()).is_none();
        if is_new {
            let number = self.append(row);
            self.shards[shard].insert(hash, number);
        }
        is_new
    }

    /// Puts a row with any key in the place of another, which it gives.
    pub fn replace(&mut self, number: RowNumber, row: R) -> R {
        let (shard, hash) = self.hash(self[number].key());
        self.shards[shard].remove(hash, number);
        let (shard, hash) = self.hash(row.key());
        self.shards[shard].insert(hash, number);
        std::mem::replace(&mut self[number], row)
    }

    /// Removes the newest rows for as long as `is_unwanted` says so.
    pub fn pop_while(&mut self, is_unwanted: impl Fn(RowNumber, &R) -> bool) {
        while let Some(last) = self.len.checked_sub(1).filter(|&it| is_unwanted(it, &self[it])) {
            let (shard, hash) = self.hash(self[last].key());
            self.shards[shard].remove(hash, last);
            self.pages[place_of(last).0].pop();
            self.len = last;
        }
    }

    fn append(&mut self, row: R) -> RowNumber {
        let number = self.len;
        let (page, _) = place_of(number);
        if page == self.pages.len() {
            // Only the first page grows by doubling, which keeps small tables small.
            self.pages.push(Vec::with_capacity(if page == 0 { 0 } else { PAGE_ROWS }));
        }
        self.pages[page].push(row);
        self.len = number.checked_add(1).expect("memory runs out before row numbers do");
        number
    }

    /// The key's shard, and its hash within that.
    fn hash(&self, key: &R::Key) -> (usize, u32) {
        let hash = self.hasher.hash_one(key.numbers());
        ((hash >> 32) as usize % SHARDS, hash as u32)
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

    impl Key for u64 {
        fn numbers(&self) -> impl Hash {
            *self
        }
    }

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
    fn removing_the_newest_rows_leaves_the_others_to_be_found() {
        let rows = 2 * PAGE_ROWS as RowNumber;
        let mut table = Table::<(u64, char), 4>::default();
        (0..rows).for_each(|number| _ = table.push((number.into(), 'a')));
        table.pop_while(|number, _| number >= 9_000);
        for number in 0..rows {
            assert_eq!(table.find(&number.into(), |_| true), (number < 9_000).then_some(number));
        }
        assert_eq!(table.push((20_000, 'b')), 9_000);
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
