//! The keys that books have lately gained, and the heads that they have lately lost (B5).
//!
//! No row ends before an earlier one. So while a head is here, so is every key that came after it,
//! and the rows are a queue: one index finds any of them with one miss in the cache.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::quality::RandomState;
use rayon::prelude::*;
use tidewater_protocol::{Head, Reference, Timestamp};

use crate::BookNumber;
use crate::references::Term;
use crate::shard::{RowNumber, Shard};

/// Growing rehashes one shard, which takes a few milliseconds at the peak. More would not fill huge pages.
const SHARDS: usize = 64;
const PAGE_ROWS: u64 = 1 << 12;
/// The index knows a row by its number modulo this, which is far more rows than memory holds.
const NUMBERS: u64 = 1 << 31;
/// A block forgets at most so many more rows than it has added. After an outage all have ended at
/// once, and execution must not wait for that.
const SPARE_ROWS: u64 = 1 << 14;
/// The places of this many rows are fetched from memory at once.
const ROWS_AT_ONCE: usize = 32;
/// A start indexes so many pages in one go, which takes 16 MiB beside the index.
const PAGES_AT_ONCE: usize = 256;

/// A key or a head of one book. Its bytes are the book's number, its kind, and the head or the key with zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Row {
    book: [u8; 4],
    is_head: bool,
    bytes: [u8; 20],
}

impl Row {
    #[inline]
    pub fn key(book: BookNumber, key: Reference) -> Self {
        let mut bytes = [0; 20];
        bytes[..16].copy_from_slice(&key.0);
        Self { book: book.to_le_bytes(), is_head: false, bytes }
    }

    #[inline]
    pub fn head(book: BookNumber, head: &Head) -> Self {
        Self { book: book.to_le_bytes(), is_head: true, bytes: head.0 }
    }
}

/// Rows of one block.
pub(crate) type Rows = (Term, Vec<Row>);

/// Rows are numbered as they come. Unlike their order, those numbers differ between validators.
#[derive(Clone)]
pub(crate) struct Window {
    /// The first has the row `held.start`.
    pages: VecDeque<Vec<Row>>,
    held: Range<u64>,
    /// Each block's term, and the row after its last.
    terms: VecDeque<(Term, u64)>,
    shards: Vec<Shard>,
    hasher: RandomState,
    /// That of the block that is being executed, and the first row that has not ended by then.
    present: (Term, u64),
    added_since_forgetting: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            pages: VecDeque::new(),
            held: 0..0,
            terms: VecDeque::new(),
            shards: vec![Shard::default(); SHARDS],
            hasher: RandomState::default(),
            present: (Term { start: Timestamp(0), end: Timestamp(0) }, 0),
            added_since_forgetting: 0,
        }
    }
}

impl Window {
    /// From rows in the order of the log, unless their terms are not in that order.
    pub fn of(blocks: Vec<Rows>) -> Option<Self> {
        let is_in_order = |(one, _): &Rows, (next, _): &Rows| {
            one == next || (one.start < next.start && one.end <= next.end)
        };
        blocks.is_sorted_by(is_in_order).then_some(())?;
        let mut window = Self::default();
        for (term, rows) in blocks {
            window.present.0 = term;
            rows.into_iter().for_each(|row| window.append(row));
        }
        window.shards = window.index();
        Some(window)
    }

    /// Indexes rows that are numbered from zero, on the threads of rayon's pool. At the rate cap
    /// there are hundreds of millions, and a restart of all members waits for this.
    fn index(&self) -> Vec<Shard> {
        let empty = |_| Shard::with_capacity(self.held.end as usize / SHARDS);
        let mut shards: Vec<_> = (0..SHARDS).into_par_iter().map(empty).collect();
        for first in (0..self.pages.len()).step_by(PAGES_AT_ONCE) {
            let pages = first..self.pages.len().min(first + PAGES_AT_ONCE);
            let sorted: Vec<_> = pages.into_par_iter().map(|it| self.by_shard(it)).collect();
            shards.par_iter_mut().enumerate().for_each(|(index, shard)| {
                for places in sorted.iter().map(|page| &page[index]) {
                    places.iter().for_each(|&(hash, _)| shard.warm(hash));
                    places.iter().for_each(|&(hash, number)| shard.insert(hash, number));
                }
            });
        }
        shards
    }

    /// The hash and the number of each row of this page.
    fn by_shard(&self, page: usize) -> [Vec<(u32, RowNumber)>; SHARDS] {
        let mut sorted = [(); SHARDS].map(|()| Vec::with_capacity(2 * PAGE_ROWS as usize / SHARDS));
        for (number, row) in (page as u64 * PAGE_ROWS..).zip(&self.pages[page]) {
            let (shard, hash) = self.hash(row);
            sorted[shard].push((hash, (number % NUMBERS) as RowNumber));
        }
        sorted
    }

    /// Starts on a block whose rows hold for this `term`, or else for as long as the last ones.
    pub fn begin_block(&mut self, term: Term) {
        let end = self.terms.back().map_or(term.end, |(last, _)| last.end.max(term.end));
        self.present = (Term { end, ..term }, self.row_after(|it| it.end < term.start));
    }

    #[inline]
    pub fn has(&self, row: &Row) -> bool {
        let (shard, hash) = self.hash(row);
        let is_it = |number: RowNumber| {
            let number =
                self.held.start + u64::from(number).wrapping_sub(self.held.start) % NUMBERS;
            number >= self.present.1 && self.row(number) == row
        };
        self.shards[shard].find(hash, is_it).is_some()
    }

    /// Asks for the rows' places in the index, in such close succession that their misses overlap.
    pub fn warm(&self, rows: &[Row]) {
        let places = Vec::from_iter(rows.iter().map(|row| self.hash(row)));
        places.into_iter().for_each(|place| self.warm_place(place));
    }

    /// Up to a third of the lines are full, and a search then goes on to the next.
    #[inline]
    fn warm_place(&self, (shard, hash): (usize, u32)) {
        self.shards[shard].warm(hash);
        self.shards[shard].warm(hash.wrapping_add(1));
    }

    #[inline]
    pub fn add(&mut self, row: Row) {
        let (shard, hash) = self.hash(&row);
        self.shards[shard].insert(hash, (self.held.end % NUMBERS) as RowNumber);
        self.append(row);
    }

    /// Adds a row, but not to the index.
    #[inline]
    fn append(&mut self, row: Row) {
        let page = self.page_of(self.held.end);
        if page == self.pages.len() {
            self.pages.push_back(Vec::with_capacity(PAGE_ROWS as usize));
        }
        self.pages[page].push(row);
        self.held.end += 1;
        self.added_since_forgetting += 1;
        match self.terms.back_mut() {
            Some((last, end)) if *last == self.present.0 => *end = self.held.end,
            _ => self.terms.push_back((self.present.0, self.held.end)),
        }
    }

    /// Takes back the rows of the blocks after this time.
    pub fn undo_after(&mut self, time: Timestamp) {
        let end = self.row_after(|term| term.start <= time);
        self.unlist(end..self.held.end);
        self.terms.truncate(self.terms.partition_point(|(term, _)| term.start <= time));
        self.held.end = end;
        let page = self.page_of(end);
        self.pages.truncate(page + 1);
        self.pages.get_mut(page).into_iter().for_each(|it| it.truncate((end % PAGE_ROWS) as usize));
    }

    /// Forgets some or all of the rows that had ended by `time`.
    pub fn forget_before(&mut self, time: Timestamp) {
        let most = std::mem::take(&mut self.added_since_forgetting) + SPARE_ROWS;
        let start = self.row_after(|term| term.end < time).min(self.held.start + most);
        self.unlist(self.held.start..start);
        self.pages.drain(..self.page_of(start));
        self.terms.drain(..self.terms.partition_point(|&(_, end)| end <= start));
        self.held.start = start;
    }

    /// The next rows that were added after `since` and hold at `time`, and the cursor moved past them.
    /// Each row and each term counts towards the `limit`.
    pub fn page(
        &self,
        cursor: &mut u64,
        since: Timestamp,
        time: Timestamp,
        limit: u64,
    ) -> Vec<Rows> {
        *cursor = self.row_after(|term| term.start <= since || term.end < time).max(*cursor);
        let (mut left, mut page) = (limit, Vec::new());
        let first = self.terms.partition_point(|&(_, end)| end <= *cursor);
        for &(term, end) in self.terms.range(first..) {
            if term.start > time || left == 0 {
                break;
            }
            let rows = *cursor..end.min(*cursor + left);
            (*cursor, left) = (rows.end, left.saturating_sub(rows.end - rows.start + 1));
            page.push((term, rows.map(|number| *self.row(number)).collect()));
        }
        page
    }

    /// The first row whose term `is_before` fails for. It must hold for a prefix of the terms.
    fn row_after(&self, is_before: impl Fn(&Term) -> bool) -> u64 {
        let count = self.terms.partition_point(|(term, _)| is_before(term));
        count.checked_sub(1).map_or(self.held.start, |last| self.terms[last].1)
    }

    /// Takes these rows out of the index.
    fn unlist(&mut self, rows: Range<u64>) {
        let mut places = Vec::new();
        for start in rows.clone().step_by(ROWS_AT_ONCE) {
            let group = (start..rows.end).take(ROWS_AT_ONCE);
            places.extend(group.map(|number| (self.hash(self.row(number)), number)));
            places.iter().for_each(|&(place, _)| self.warm_place(place));
            for ((shard, hash), number) in places.drain(..) {
                self.shards[shard].remove(hash, (number % NUMBERS) as RowNumber);
            }
        }
    }

    #[inline]
    fn page_of(&self, number: u64) -> usize {
        (number / PAGE_ROWS - self.held.start / PAGE_ROWS) as usize
    }

    #[inline]
    fn row(&self, number: u64) -> &Row {
        &self.pages[self.page_of(number)][(number % PAGE_ROWS) as usize]
    }

    /// The row's shard, and its hash within that.
    #[inline]
    fn hash(&self, row: &Row) -> (usize, u32) {
        let owner = u64::from(u32::from_le_bytes(row.book)) << 1 | u64::from(row.is_head);
        let hash = self.hasher.hash_one((u128::from_le_bytes(row.bytes.as_chunks().0[0]), owner));
        ((hash >> 32) as usize % SHARDS, hash as u32)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn row(number: u32) -> Row {
        Row::key(number % 3, Reference(u128::from(number / 3).to_le_bytes()))
    }

    fn term(start: u64, life: u64) -> Term {
        Term { start: Timestamp(start), end: Timestamp(start + life) }
    }

    /// It begins just short of where the index's numbers wrap.
    #[test]
    fn b5_it_holds_what_a_plain_list_would_whatever_is_added_undone_or_forgotten() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let first = NUMBERS - 3 * PAGE_ROWS;
        let mut window = Window { held: first..first, ..Window::default() };
        let mut list = Vec::<(Term, Row)>::new();
        for now in 1..400 {
            let wanted = term(now, random.random_range(1..30));
            let end = list.last().map_or(wanted.end, |(last, _)| last.end.max(wanted.end));
            window.begin_block(wanted);
            list.retain(|(term, _)| term.end.0 + 5 >= now);
            for _ in 0..random.random_range(0..2) * random.random_range(0..400) {
                let row = row(random.random_range(0..10_000));
                let is_held = list.iter().any(|it| it.1 == row && it.0.end.0 >= now);
                assert_eq!(window.has(&row), is_held);
                window.add(row);
                list.push((Term { end, ..wanted }, row));
            }
            if random.random_ratio(1, 5) {
                window.undo_after(Timestamp(now - 1));
                list.retain(|(term, _)| term.start.0 < now);
            }
            window.forget_before(Timestamp(now.saturating_sub(3)));

            let (mut cursor, limit) = (0, random.random_range(1..500));
            let (since, time) = (Timestamp(now / 2), Timestamp(now - 1));
            let pages = std::iter::repeat_with(|| window.page(&mut cursor, since, time, limit));
            let read = pages.take_while(|page| !page.is_empty()).flatten();
            let read = read.flat_map(|(term, rows)| rows.into_iter().map(move |it| (term, it)));
            let is_due =
                |it: &(Term, Row)| it.0.start > since && (it.0.start..=it.0.end).contains(&time);
            assert!(read.eq(list.iter().copied().filter(is_due)));
        }
        assert!(window.held.start > NUMBERS && window.pages.len() < 4);
    }

    #[test]
    fn b5_a_start_indexes_every_row_under_the_number_by_which_it_is_forgotten() {
        let half = (PAGES_AT_ONCE as u64 * PAGE_ROWS / 2 + 1_000) as u32;
        let block = |start| {
            (term(start, 2), Vec::from_iter((0..half).map(|it| row(it + half * start as u32))))
        };
        let mut window = Window::of(vec![block(1), (term(2, 2), Vec::new()), block(3)]).unwrap();
        let count = |window: &Window, start| {
            block(start).1.iter().filter(|it| window.has(it)).count() as u32
        };
        assert_eq!([1, 2, 3].map(|it| count(&window, it)), [half, 0, half]);
        window.forget_before(Timestamp(4));
        assert_eq!([1, 3].map(|it| count(&window, it)), [0, half]);
    }

    #[test]
    fn b5_rows_that_end_together_are_forgotten_in_steps_and_count_no_longer() {
        let mut window = Window::default();
        window.begin_block(term(1, 1));
        (0..3 * SPARE_ROWS as u32).for_each(|number| window.add(row(number)));
        window.forget_before(Timestamp(1));
        window.begin_block(term(9, 1));
        for step in 1..=3 {
            assert!(!window.has(&row(3 * SPARE_ROWS as u32 - 1)));
            window.forget_before(Timestamp(9));
            assert_eq!(window.held.start, step * SPARE_ROWS);
        }
        assert!(window.pages.is_empty() && window.terms.is_empty());
    }
}
