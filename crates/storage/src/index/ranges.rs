//! A short description of which keys a run holds.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::record::{Key, Kind};

/// One range would do for a log that is written in order. The others keep apart the old records
/// that a repair or a refill writes among the new ones.
const RANGES_PER_KIND: usize = 8;

/// For each kind, a few ranges that hold the numbers of all its keys. A key outside them is
/// certainly absent. Sorted by kind and then by number.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRanges(Vec<KeyRange>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct KeyRange {
    kind: Kind,
    first: u64,
    last: u64,
}

impl KeyRanges {
    /// Of keys that come in order.
    pub fn of<'a>(keys: impl IntoIterator<Item = &'a Key>) -> Self {
        let mut ranges = Self::default();
        keys.into_iter().for_each(|key| ranges.push(key));
        ranges
    }

    /// Each range's kind, and its first and last number.
    pub fn iter(&self) -> impl Iterator<Item = (Kind, u64, u64)> {
        self.0.iter().map(|range| (range.kind, range.first, range.last))
    }

    pub fn union<'a>(parts: impl Iterator<Item = &'a Self>) -> Self {
        let mut ranges: Vec<KeyRange> = parts.flat_map(|part| &part.0).copied().collect();
        ranges.sort_unstable();
        let mut union = Self::default();
        ranges.into_iter().for_each(|range| union.push_range(range));
        union
    }

    /// Adds a key, which must not sort before any earlier one.
    pub fn push(&mut self, key: &Key) {
        self.push_range(KeyRange { kind: key.kind, first: key.number(), last: key.number() });
    }

    fn push_range(&mut self, range: KeyRange) {
        match self.0.last_mut().filter(|last| last.kind == range.kind) {
            Some(last) if range.first.saturating_sub(1) <= last.last => {
                last.last = last.last.max(range.last);
            }
            _ => self.0.push(range),
        }
        let start = self.0.partition_point(|other| other.kind < range.kind);
        if self.0.len() - start > RANGES_PER_KIND {
            let gap_before = |&index: &usize| self.0[index].first - self.0[index - 1].last;
            let closest = (start + 1..self.0.len()).min_by_key(gap_before).expect("there are many");
            self.0[closest - 1].last = self.0.remove(closest).last;
        }
    }

    /// Whether any of `keys`, which are all of one kind, may be present.
    pub fn may_hold(&self, keys: &RangeInclusive<Key>) -> bool {
        let (kind, first, last) = (keys.start().kind, keys.start().number(), keys.end().number());
        self.0.iter().any(|range| range.kind == kind && range.first <= last && first <= range.last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(numbers: impl IntoIterator<Item = u64>) -> KeyRanges {
        let mut ranges = KeyRanges::default();
        numbers.into_iter().for_each(|number| ranges.push(&Key::numbered(Kind::Block, number)));
        ranges
    }

    #[test]
    fn a_repaired_old_record_does_not_make_all_history_since_a_candidate() {
        let recent = (1_000..2_000).step_by(3);
        let ranges = KeyRanges::union([of(recent.clone()), of([5, 1_500])].iter());
        let may_hold =
            |kind, it| ranges.may_hold(&(Key::numbered(kind, it)..=Key::numbered(kind, it)));
        assert!(recent.chain([5, 1_500]).all(|number| may_hold(Kind::Block, number)));
        assert!([4, 6, 999, 2_000].into_iter().all(|number| !may_hold(Kind::Block, number)));
        assert!(!may_hold(Kind::Results, 5));
        assert_eq!(ranges.0.len(), RANGES_PER_KIND);
    }
}
