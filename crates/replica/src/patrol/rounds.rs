//! How lately all history has been read, and what the slow scrub is to read next (W15).
//!
//! A round covers the blocks that were there when it began, so it ends however fast the log grows.
//! All later ones were written after that. Times are block time, so a stop counts as well.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewater_protocol::{BlockResults, Height, Timestamp};
use tidewater_storage::{Error, ScrubProgress, Store};

/// The most blocks that a reader takes at once.
const STRETCH_BLOCKS: u64 = 1_024;
/// How often its place is saved. A restart reads about so many blocks again.
const BLOCKS_BETWEEN_SAVES: u64 = 4_096;
/// A round is paced to take this share of the greatest age. The age at its end is that of two
/// rounds, which leaves a third to spare.
const ROUNDS_PER_MAX_AGE: u32 = 3;

pub(crate) struct Rounds {
    max_age: Duration,
    /// Every block has been read or written since. `None` in a new data folder, until it has a block.
    read_since: Option<Timestamp>,
    current: Option<Round>,
    saved: Option<ScrubProgress>,
}

struct Round {
    began: Timestamp,
    /// What no reader has taken yet.
    untouched: Range<Height>,
    /// What readers have taken and not finished, by its end. There are no more than readers.
    stretches: BTreeMap<Height, Stretch>,
}

struct Stretch {
    start: Height,
    is_being_read: bool,
}

impl Round {
    fn over(unread: Range<Height>, began: Timestamp) -> Self {
        Self { began, untouched: unread, stretches: BTreeMap::new() }
    }

    /// All below it has been read.
    fn unread(&self) -> Range<Height> {
        self.stretches.values().next().map_or(self.untouched.start, |it| it.start)
            ..self.untouched.end
    }
}

impl Rounds {
    /// `head` and `unfilled` are those of the snapshot that a start has loaded.
    pub fn load(
        store: &Store,
        head: &BlockResults,
        unfilled: &Range<Height>,
    ) -> Result<Self, Error> {
        let saved = store.scrub_progress()?;
        // Without a snapshot, execution reads it all. Otherwise nothing is known of it.
        let unknown = (head.height > Height(0)).then_some(Timestamp(0));
        let read_since = saved.map(|it| it.read_since).or(unknown);
        let saved_round = saved.filter(|it| it.began > it.read_since);
        let mut current = saved_round.map(|it| Round::over(it.next..it.end, it.began));
        if unfilled.contains(&head.height) && saved.is_none_or(|it| it.began < head.timestamp) {
            // After a join, the refill reads the rest.
            current = Some(Round::over(Height(1)..unfilled.start, head.timestamp));
        }
        Ok(Self { max_age: store.options().max_scrub_age, read_since, current, saved })
    }

    /// How many blocks must be read before history can count as whole again, if it is too old.
    pub fn overdue_blocks(&self, head: &BlockResults) -> u64 {
        if self.age(head) < self.max_age {
            return 0;
        }
        let unread = self.current.as_ref().map_or(Height(0)..head.height, Round::unread);
        unread.end.0.saturating_sub(unread.start.0).max(1)
    }

    fn age(&self, head: &BlockResults) -> Duration {
        self.read_since.map_or(Duration::ZERO, |since| head.timestamp.since(since))
    }

    /// Whether reading is behind the pace that keeps history from getting too old.
    pub fn is_late(&self, head: &BlockResults) -> bool {
        let share = self.max_age / ROUNDS_PER_MAX_AGE;
        let Some(round) = &self.current else { return self.age(head) >= share };
        let (unread, spent) = (round.unread(), head.timestamp.since(round.began));
        let due = u128::from(unread.end.0) * spent.as_millis() / share.as_millis().max(1);
        u128::from(unread.start.0) < due || self.age(head) + share >= self.max_age
    }

    /// Begins a round over the blocks up to `head` unless one is under way, and says whether it did.
    pub fn begin(&mut self, head: &BlockResults) -> bool {
        let is_new = self.current.is_none();
        self.current.get_or_insert(Round::over(Height(1)..head.height.next(), head.timestamp));
        is_new
    }

    /// The lowest stretch that nobody is reading. It must be [given back](Self::give_back).
    pub fn take(&mut self) -> Option<Range<Height>> {
        let Round { untouched, stretches, .. } = self.current.as_mut()?;
        if let Some((&end, stretch)) = stretches.iter_mut().find(|(_, it)| !it.is_being_read) {
            stretch.is_being_read = true;
            return Some(stretch.start..end);
        }
        let (start, end) = (untouched.start, untouched.end.min(untouched.start + STRETCH_BLOCKS));
        (start < end).then(|| {
            untouched.start = end;
            stretches.insert(end, Stretch { start, is_being_read: true });
            start..end
        })
    }

    /// Takes back what is left of a stretch, which may be nothing.
    pub fn give_back(&mut self, left: Range<Height>) {
        let stretches = &mut self.current.as_mut().expect("it ends after its stretches").stretches;
        stretches.remove(&left.end);
        if !left.is_empty() {
            stretches.insert(left.end, Stretch { start: left.start, is_being_read: false });
        }
    }

    /// Ends the round if all of it has been read, and says whether it did.
    pub fn settle(&mut self, head: &BlockResults) -> bool {
        if head.height > Height(0) {
            self.read_since.get_or_insert(head.timestamp);
        }
        let ended = self.current.take_if(|round| round.unread().is_empty());
        if let (Some(round), Some(since)) = (&ended, &mut self.read_since) {
            *since = round.began.max(*since);
        }
        ended.is_some()
    }

    /// Keeps the progress through restarts.
    pub fn save(&mut self, store: &Store) -> Result<(), Error> {
        let Some(read_since) = self.read_since else { return Ok(()) };
        let round = self.current.as_ref().map(|round| (round.began, round.unread()));
        let (began, Range { start, end }) = round.unwrap_or((read_since, Height(1)..Height(1)));
        let next = Height(start.0 - start.0 % BLOCKS_BETWEEN_SAVES).max(Height(1));
        let progress = ScrubProgress { read_since, began, next, end };
        if self.saved != Some(progress) {
            store.set_scrub_progress(progress)?;
            self.saved = Some(progress);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tidewater_lab_disk::MemoryDisk;
    use tidewater_storage::{Identity, Options};
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    /// A block a second.
    fn head_at(height: u64) -> BlockResults {
        BlockResults {
            height: Height(height),
            block: tidewater_protocol::BlockDigest([0; 32]),
            timestamp: START + Duration::from_secs(height),
            first_position: Default::default(),
            entry_count: 0,
            root: Default::default(),
        }
    }

    /// Readers overtake each other and give up halfway, through power losses and joins.
    #[test]
    fn w15_no_block_was_last_read_earlier_than_the_rounds_say() {
        let identity = Identity { network: TestNetwork::new(1).committee.network(), owner: 0 };
        let mut ended = 0;
        for seed in 0..40 {
            let (mut random, disk) = (ChaCha8Rng::seed_from_u64(seed), MemoryDisk::new(0));
            let open = || Store::open(Arc::new(disk.clone()), identity, Options::tiny()).unwrap();
            let (mut store, none) = (open(), Height(0)..Height(0));
            let mut rounds = Rounds::load(&store, &head_at(0), &none).unwrap();
            // For each block, the height of the head when it was last read or written.
            let (mut read_at, mut taken) = (vec![u64::MAX], Vec::<Range<Height>>::new());
            for _ in 0..1_000 {
                let height = read_at.len() as u64 - 1;
                let (head, later) = (head_at(height), height + random.random_range(1..100));
                match random.random_range(0..100) {
                    0..2 => {
                        disk.power_loss(random.random());
                        (store, taken) = (open(), Vec::new());
                        let (head, unfilled) = if random.random_bool(0.2) {
                            read_at.resize(later as usize + 1, later);
                            (head_at(later), Height(height + 1)..Height(later + 1))
                        } else {
                            (head_at(random.random_range(0..=height)), none.clone())
                        };
                        rounds = Rounds::load(&store, &head, &unfilled).unwrap();
                    }
                    2..20 => read_at.extend(height + 1..=later),
                    20..50 if taken.len() < 4 => {
                        rounds.begin(&head);
                        taken.extend(rounds.take());
                    }
                    _ if !taken.is_empty() => {
                        let Range { start, end } =
                            taken.swap_remove(random.random_range(0..taken.len()));
                        let stop = end.min(start + random.random_range(0..2 * STRETCH_BLOCKS));
                        read_at[start.0 as usize..stop.0 as usize].fill(height);
                        rounds.give_back(stop..end);
                    }
                    _ => {}
                }
                ended += usize::from(rounds.settle(&head_at(height.min(1))));
                rounds.save(&store).unwrap();
                let oldest = read_at.iter().min().filter(|_| height > 0);
                assert!(oldest.is_none_or(|&it| rounds.read_since <= Some(head_at(it).timestamp)));
            }
        }
        assert!(ended > 400, "only {ended} rounds ended");
    }
}
