//! One Bloom filter of the keys in many books, so that a new key need not be sought in each.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::RwLock;
use tidewater_protocol::Reference;

use super::run::{Run, RunName, filter_bits, key_of};
use super::{Book, blocking};

/// The size of its first level, in words. Each later one is four times as large.
const FIRST_WORDS: usize = 1 << 16;
/// They take 180 MB, for 90 million keys. With more, ever more keys must be sought in each book.
const MOST_LEVELS: usize = 5;

/// It never lacks a key that its books' copies had when it was last [filled](Self::fill). Clones share it.
#[derive(Clone, Default)]
pub struct KeyFilter(Arc<RwLock<Levels>>);

#[derive(Default)]
struct Levels {
    levels: Vec<Vec<u64>>,
    /// How many more keys the last level takes, at four for each word.
    room: usize,
    /// The copies' runs, if it has all their keys.
    runs: Option<HashSet<RunName>>,
}

impl KeyFilter {
    /// Adds what is new in these copies.
    pub async fn fill(&self, books: &[Book]) {
        let snapshots: Option<Vec<_>> = books.iter().map(Book::latest).collect();
        let shared = self.0.clone();
        blocking(move || {
            let known = shared.read().runs.clone().unwrap_or_default();
            let add = |run: &Arc<Run>| {
                if !known.contains(&run.name) {
                    let mut levels = shared.write();
                    run.entries().try_for_each(|it| it.map(|it| levels.add(&key_of(&it)))).ok()?;
                }
                Some(run.name)
            };
            let runs = snapshots.and_then(|all| {
                let indexes = all.iter().flat_map(|it| [&it.copy.entries, &it.copy.earlier]);
                indexes.flat_map(|it| it.runs()).map(add).collect()
            });
            shared.write().runs = runs;
        })
        .await;
    }

    /// It also says yes while it is not whole, as after a copy was found damaged.
    pub fn may_have(&self, Reference(key): Reference) -> bool {
        let levels = self.0.read();
        levels.runs.is_none() || levels.has(&key)
    }
}

impl Levels {
    fn has(&self, key: &[u8; 16]) -> bool {
        self.levels.iter().any(|words| {
            let (word, bits) = filter_bits(key, words.len());
            words[word] & bits == bits
        })
    }

    /// Merged runs bring the same keys again.
    fn add(&mut self, key: &[u8; 16]) {
        if self.has(key) {
            return;
        }
        if self.room == 0 && self.levels.len() < MOST_LEVELS {
            let size = FIRST_WORDS << (2 * self.levels.len());
            self.levels.push(vec![0; size]);
            self.room = 4 * size;
        }
        let words = self.levels.last_mut().expect("it has a level");
        let (word, bits) = filter_bits(key, words.len());
        words[word] |= bits;
        self.room = self.room.saturating_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_every_key_as_it_grows_and_knows_few_others() {
        let (mut filter, count) = (Levels::default(), 8 * FIRST_WORDS as u128);
        (0..count).for_each(|it| filter.add(&it.to_le_bytes()));
        assert_eq!(filter.levels.len(), 2);
        assert!((0..count).all(|it| filter.has(&it.to_le_bytes())));
        assert!((count..count + 10_000).filter(|it| filter.has(&it.to_le_bytes())).count() < 200);
    }
}
