//! One part of a table's hash index: open addressing, a cache line at a time.
//!
//! A general hash table keeps its control bytes apart from its values, which is two cache misses
//! where a large table can afford one. Here a slot holds both a row's number and 32 bits of its
//! key's hash, so growing reads no row either. All slots of a line are compared without a branch,
//! since a wrong guess of the processor's takes as long as the rest of a search.

use bytemuck::{Pod, Zeroable};

use crate::prefetch::prefetch;
use crate::slab::Slab;

/// A row's number in its table.
pub(crate) type RowNumber = u32;

const SLOTS: usize = 8;
const VACANT: RowNumber = RowNumber::MAX;

/// Its slots are taken from the first on. A row that finds it full goes on to the next.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line {
    hashes: [u32; SLOTS],
    rows: [RowNumber; SLOTS],
}

impl Line {
    const EMPTY: Self = Self { hashes: [0; SLOTS], rows: [VACANT; SLOTS] };

    #[inline]
    fn len(&self) -> usize {
        self.rows.iter().filter(|&&row| row != VACANT).count()
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.rows[SLOTS - 1] != VACANT
    }

    #[inline]
    fn taken(&self) -> impl Iterator<Item = (u32, RowNumber)> {
        (0..self.len()).map(|slot| (self.hashes[slot], self.rows[slot]))
    }
}

#[derive(Clone, Default)]
pub(crate) struct Shard {
    /// None, or a power of two. At most three quarters of their slots are taken.
    lines: Slab<Line>,
    len: usize,
}

impl Shard {
    pub fn with_capacity(rows: usize) -> Self {
        let lines = if rows == 0 { 0 } else { (rows * 4).div_ceil(3 * SLOTS).next_power_of_two() };
        Self { lines: Slab::filled(Line::EMPTY, lines), len: 0 }
    }

    /// The lines where a row with this hash may be, in the order in which they are tried.
    #[inline]
    fn places(&self, hash: u32) -> impl Iterator<Item = usize> + use<> {
        let count = self.lines.len();
        (0..count).map(move |step| (hash as usize + step) & (count - 1))
    }

    /// The first row that was inserted with this hash and that `accept` agrees to.
    #[inline]
    pub fn find(&self, hash: u32, accept: impl Fn(RowNumber) -> bool) -> Option<RowNumber> {
        for line in self.places(hash).map(|place| &self.lines[place]) {
            if line.hashes.iter().fold(false, |any, &it| any | (it == hash))
                && let Some((_, row)) = line.taken().find(|&(it, row)| it == hash && accept(row))
            {
                return Some(row);
            }
            if !line.is_full() {
                break;
            }
        }
        None
    }

    /// Asks for the place where a search for this hash begins.
    #[inline]
    pub fn warm(&self, hash: u32) {
        let lines: &[Line] = &self.lines;
        if let Some(line) = lines.get(hash as usize & lines.len().wrapping_sub(1)) {
            prefetch(&line.hashes[0]);
        }
    }

    #[inline]
    pub fn insert(&mut self, hash: u32, row: RowNumber) {
        if (self.len + 1) * 4 > self.lines.len() * SLOTS * 3 {
            self.grow();
        }
        self.occupy(hash, row);
    }

    #[cold]
    fn grow(&mut self) {
        for line in std::mem::replace(self, Self::with_capacity(self.len + 1)).lines.iter() {
            line.taken().for_each(|(hash, row)| self.occupy(hash, row));
        }
    }

    pub fn remove(&mut self, hash: u32, row: RowNumber) {
        let slot_in = |place: usize| self.lines[place].rows.iter().position(|&it| it == row);
        let found = self.places(hash).find_map(|place| Some((place, slot_in(place)?)));
        let mut leaving = Some(found.expect("it was inserted"));
        while let Some((place, slot)) = leaving {
            // A search stops at a line with room, so a row that had passed this one takes the room.
            leaving = self.lines[place].is_full().then(|| self.first_past(place)).flatten();
            let (hash, row) = leaving.map_or((0, VACANT), |(place, slot)| {
                (self.lines[place].hashes[slot], self.lines[place].rows[slot])
            });
            let line = &mut self.lines[place];
            for to in 0..SLOTS - 1 {
                let from = to + usize::from(to >= slot);
                (line.hashes[to], line.rows[to]) = (line.hashes[from], line.rows[from]);
            }
            (line.hashes[SLOTS - 1], line.rows[SLOTS - 1]) = (hash, row);
        }
        self.len -= 1;
    }

    /// The line and slot of the first row whose search leads through the line at `place`, and beyond it.
    fn first_past(&self, place: usize) -> Option<(usize, usize)> {
        let mask = self.lines.len() - 1;
        for (steps, later) in self.places(place as u32).enumerate().skip(1) {
            let has_passed = |(hash, _)| later.wrapping_sub(hash as usize) & mask >= steps;
            let slot = self.lines[later].taken().position(has_passed);
            if slot.is_some() || !self.lines[later].is_full() {
                return Some((later, slot?));
            }
        }
        None
    }

    #[inline]
    fn occupy(&mut self, hash: u32, row: RowNumber) {
        let place = self.places(hash).find(|&place| !self.lines[place].is_full());
        let line = &mut self.lines[place.expect("a shard is never full")];
        let slot = line.len();
        (line.hashes[slot], line.rows[slot]) = (hash, row);
        self.len += 1;
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The hashes are few, and lie around the end, so that full lines follow each other and wrap.
    #[test]
    fn crowded_rows_are_found_whatever_is_added_or_removed() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut shard, mut rows) = (Shard::default(), Vec::new());
        for number in 0..1_000 {
            let hash = random.random_range(-6..6_i32) as u32;
            shard.insert(hash, number);
            rows.push((hash, number));
            if random.random_ratio(4, 5) {
                let (hash, row) = rows.swap_remove(random.random_range(0..rows.len()));
                shard.remove(hash, row);
                assert_eq!(shard.find(hash, |it| it == row), None);
            }
            assert!(rows.iter().all(|&(hash, row)| shard.find(hash, |it| it == row) == Some(row)));
            assert_eq!(shard.len, rows.len());
        }
    }
}
