//! Sorting and merging items that begin with a hash. Those are spread evenly, so dealing them by their first
//! digits leaves few to compare. A merge of twenty lists takes half of a heap's time.

/// Two digits of this size tell most of a full cut's movements apart.
const MOST_DIGIT_BITS: u32 = 12;

/// `key` must rise with the items. However unevenly they are spread, this costs little more than a plain sort.
pub(crate) fn sort<T: Copy + Ord>(items: &mut [T], key: impl Fn(&T) -> u64) {
    let keys = items.iter().map(&key);
    let Some((least, most)) = keys.clone().min().zip(keys.max()) else { return };
    let bits = MOST_DIGIT_BITS.min(items.len().ilog2() / 2 + 3);
    let shift = (u64::BITS - (most - least).leading_zeros()).saturating_sub(2 * bits);
    let rank = |item: &T| ((key(item) - least) >> shift) as usize;
    let mut dealt = items.to_vec();
    deal(items, &mut dealt, bits, rank);
    deal(&dealt, items, bits, |item| rank(item) >> bits);
    let mut at = 1;
    while at < items.len() {
        if items[at - 1] > items[at] {
            let tied = rank(&items[at]);
            let start = at - items[..at].iter().rev().take_while(|it| rank(it) == tied).count();
            at += items[at..].iter().take_while(|it| rank(it) == tied).count();
            items[start..at].sort_unstable();
        }
        at += 1;
    }
}

/// Orders the items by the lowest `bits` of `digit`, and otherwise keeps their order.
fn deal<T: Copy>(from: &[T], to: &mut [T], bits: u32, digit: impl Fn(&T) -> usize) {
    let mask = (1 << bits) - 1;
    let mut places = vec![0; mask + 1];
    from.iter().for_each(|item| places[digit(item) & mask] += 1);
    places.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for item in from {
        let place = &mut places[digit(item) & mask];
        to[*place] = *item;
        *place += 1;
    }
}

/// All items of sorted `lists`, in order. Each list comes in parts, of which one is held at a time.
pub(crate) fn merge<T: Copy + Ord>(
    lists: impl Iterator<Item = impl Iterator<Item = Vec<T>>>,
    key: impl Fn(&T) -> u64,
) -> impl Iterator<Item = T> {
    let mut lists = Vec::from_iter(lists.map(|parts| (parts, Vec::new(), 0)));
    let rounds = std::iter::from_fn(move || {
        lists.retain_mut(|(parts, part, taken)| {
            if *taken == part.len() {
                (*part, *taken) = (parts.find(|it| !it.is_empty()).unwrap_or_default(), 0);
            }
            !part.is_empty()
        });
        // No later part has anything below this.
        let bound = *lists.iter().filter_map(|(_, part, _)| part.last()).min()?;
        let mut round = Vec::new();
        for (_, part, taken) in &mut lists {
            let end = part.partition_point(|item| *item <= bound);
            round.extend_from_slice(&part[std::mem::replace(taken, end)..end]);
        }
        sort(&mut round, &key);
        Some(round)
    });
    rounds.flatten()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Even ones, two busy neighbours among those, all alike, and the extremes.
    fn samples() -> impl Iterator<Item = Vec<(u64, u64)>> {
        let hash = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let keys: [fn(u64) -> u64; 4] = [
            |it| it,
            |it| if it % 3 == 0 { it } else { it % 2 },
            |_| 7,
            |it| u64::MAX * (it >> 63),
        ];
        [0, 1, 2, 3, 100, 50_000].into_iter().flat_map(move |count| {
            keys.map(|key| Vec::from_iter((0..count).map(|it| (key(hash(it)), hash(it) % 1_000))))
        })
    }

    #[test]
    fn it_sorts_as_a_plain_sort_does() {
        for mut items in samples() {
            let mut expected = items.clone();
            expected.sort_unstable();
            sort(&mut items, |it| it.0);
            assert!(items == expected);
        }
    }

    #[test]
    fn a_merge_loses_nothing_whatever_the_sizes_of_the_parts() {
        for mut items in samples() {
            let lists = items.chunks(1 + items.len() / 20).zip(1..).map(|(list, size)| {
                let mut list = list.to_vec();
                list.sort_unstable();
                Vec::from_iter(list.chunks(size * size).flat_map(|it| [Vec::new(), it.to_vec()]))
                    .into_iter()
            });
            let merged = Vec::from_iter(merge(lists, |it| it.0));
            items.sort_unstable();
            assert!(merged == items);
        }
    }
}
