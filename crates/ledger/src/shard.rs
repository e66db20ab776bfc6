//! One part of a table's hash index: open addressing with linear probing.
//!
//! A general hash table keeps its control bytes apart from its values, which is two cache misses
//! where a large table can afford one. Here a slot holds both a row's number and 32 bits of its
//! key's hash, so growing reads no row either.

use crate::prefetch::prefetch;

/// A row's number in its table.
pub(crate) type RowNumber = u32;

#[derive(Clone, Copy)]
struct Slot {
    hash: u32,
    row: RowNumber,
}

const VACANT: Slot = Slot { hash: 0, row: RowNumber::MAX };

#[derive(Clone, Default)]
pub(crate) struct Shard {
    /// None, or a power of two of which at most three quarters are taken.
    slots: Vec<Slot>,
    len: usize,
}

impl Shard {
    pub fn with_capacity(rows: usize) -> Self {
        let slots = if rows == 0 { 0 } else { (rows * 4).div_ceil(3).next_power_of_two() };
        Self { slots: vec![VACANT; slots], len: 0 }
    }

    /// The places where a row with this hash may be, in the order in which they are tried.
    fn places(&self, hash: u32) -> impl Iterator<Item = usize> + use<> {
        let count = self.slots.len();
        (0..count).map(move |step| (hash as usize + step) & (count - 1))
    }

    /// The first row that was inserted with this hash and that `accept` agrees to.
    pub fn find(&self, hash: u32, accept: impl Fn(RowNumber) -> bool) -> Option<RowNumber> {
        for place in self.places(hash) {
            let slot = self.slots[place];
            if slot.row == VACANT.row {
                break;
            }
            if slot.hash == hash && accept(slot.row) {
                return Some(slot.row);
            }
        }
        None
    }

    /// Asks for the place where a search for this hash begins.
    #[inline]
    pub fn warm(&self, hash: u32) {
        self.places(hash).take(1).for_each(|place| prefetch(&self.slots[place]));
    }

    pub fn insert(&mut self, hash: u32, row: RowNumber) {
        if (self.len + 1) * 4 > self.slots.len() * 3 {
            let old = std::mem::replace(self, Self::with_capacity(self.len + 1));
            let taken = old.slots.into_iter().filter(|slot| slot.row != VACANT.row);
            taken.for_each(|slot| self.occupy(slot));
        }
        self.occupy(Slot { hash, row });
    }

    pub fn remove(&mut self, hash: u32, row: RowNumber) {
        let mut places = self.places(hash);
        let place = places.find(|&place| self.slots[place].row == row).expect("it was inserted");
        self.take(place);
        // A search stops at a vacant slot, so the rows that follow the gap are placed again.
        for place in places {
            if self.slots[place].row == VACANT.row {
                break;
            }
            let slot = self.take(place);
            self.occupy(slot);
        }
    }

    fn take(&mut self, place: usize) -> Slot {
        self.len -= 1;
        std::mem::replace(&mut self.slots[place], VACANT)
    }

    fn occupy(&mut self, slot: Slot) {
        let place = self.places(slot.hash).find(|&place| self.slots[place].row == VACANT.row);
        self.slots[place.expect("a shard is never full")] = slot;
        self.len += 1;
    }
}
