//! A seeded run of every kind of write, which remembers what the store promised.

use std::sync::Arc;

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::{Batch, Block, BlockRef, Commit, Height};
use tidewater_storage::{Error, Store, VotingLog};
use tidewater_testkit::START;

use crate::fixtures::{NETWORK, batch_with, block, vote};

/// One thing handed to the log.
#[derive(Debug)]
pub enum Item {
    Batch(Batch),
    /// A batch that is going to be released, and so may rightly be gone.
    Doomed,
    Release(Batch),
    Commit(Commit),
    Block(Height),
}

impl Item {
    /// Whether the item has taken effect. Panics if it reads back changed.
    pub fn is_in(&self, store: &Store) -> Result<Option<bool>, Error> {
        fn same<T: PartialEq + std::fmt::Debug>(found: Option<T>, written: T) -> bool {
            found.inspect(|found| assert_eq!(*found, written)).is_some()
        }
        Ok(Some(match self {
            Self::Doomed => return Ok(None),
            Self::Batch(batch) => same(store.batch(batch.digest())?.as_ref(), batch),
            Self::Release(batch) => !same(store.batch(batch.digest())?.as_ref(), batch),
            Self::Commit(commit) => {
                let height = commit.tip().height;
                // Where its own proof is gone, it is served with the blocks up to a later one.
                let served = store.commit_from(height, 0)?;
                if let Some(served) = served.clone() {
                    assert_eq!(served.blocks[0], commit.blocks[0]);
                    served.verify(&NETWORK.committee).expect("what is served is proven");
                }
                let is_whole = same(store.block(height)?.as_ref(), &commit.blocks[0])
                    & same(store.commit_proof(height)?.as_ref(), &commit.proof);
                assert_eq!(served.as_ref() == Some(commit), is_whole);
                is_whole
            }
            Self::Block(height) => same(store.block(*height)?, block_at(*height)),
        }))
    }
}

fn bytes_of(number: u64) -> Vec<u8> {
    number.to_le_bytes().repeat(number as usize % 40)
}

fn block_at(Height(height): Height) -> Arc<Block> {
    block(height, 0, height as usize % 3)
}

pub struct Script {
    random: ChaCha8Rng,
    steps: u64,
    tip: BlockRef,
    pub items: Vec<Item>,
    /// How many of `items` were reported durable.
    durable: usize,
    votes: Vec<u64>,
    checkpoints: Vec<Height>,
}

impl Script {
    pub fn new(seed: u64) -> Self {
        let (random, tip) = (ChaCha8Rng::seed_from_u64(seed), NETWORK.committee.root());
        Self {
            random,
            steps: 0,
            tip,
            items: vec![],
            durable: 0,
            votes: vec![],
            checkpoints: vec![],
        }
    }

    /// Takes `count` steps, or stops at the first error.
    pub fn run(&mut self, store: &Store, count: usize) -> Result<(), Error> {
        let (mut votes, _) = store.open_voting_log()?;
        (0..count).try_for_each(|_| self.step(store, &mut votes))
    }

    fn step(&mut self, store: &Store, votes: &mut VotingLog) -> Result<(), Error> {
        self.steps += 1;
        let number = self.steps;
        let batch = batch_with(number, START, self.random.random_range(0..3000));
        match self.random.random_range(0..12) {
            0..3 => self.sync_with(Item::Batch(batch.clone()), || store.write_batches(&[batch])),
            3 => {
                self.sync_with(Item::Doomed, || store.write_batches(std::slice::from_ref(&batch)))?;
                self.items.push(Item::Release(batch.clone()));
                store.release(batch.digest())
            }
            4 => {
                let block = NETWORK.block(self.tip, START + Duration::from_millis(number), &[]);
                self.tip = block.reference();
                let commit = NETWORK.commit(&[block]).into_inner();
                self.items.push(Item::Commit(commit.clone()));
                store.put_commit(&commit)
            }
            5 | 6 => {
                // Far above the commits.
                let height = Height(number + (1 << 32));
                self.items.push(Item::Block(height));
                store.put_blocks(&[block_at(height)])
            }
            7 => votes.append(vec![vote(number)]).map(|()| self.votes.push(number)),
            8 => self.checkpoint(store, Height(number)),
            _ => store.maintain().map(|_| self.durable = self.items.len()),
        }
    }

    fn sync_with(
        &mut self,
        item: Item,
        write: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.items.push(item);
        write().map(|()| self.durable = self.items.len())
    }

    fn checkpoint(&mut self, store: &Store, height: Height) -> Result<(), Error> {
        store.save_checkpoint(height, &bytes_of(height.0))?;
        self.checkpoints.push(height);
        self.durable = self.items.len();
        Ok(())
    }

    /// Checks a store that was opened after a crash, and carries on from what survived.
    pub fn check_survivors(&mut self, store: &Store) {
        let presence: Vec<_> = self.items.iter().map(|item| item.is_in(store).unwrap()).collect();
        let kept =
            presence.iter().position(|is_in| *is_in == Some(false)).unwrap_or(presence.len());
        assert!(kept >= self.durable, "lost a durable {:?}", self.items[kept]);
        assert!(!presence[kept..].contains(&Some(true)), "what survived is not a prefix");
        self.items.truncate(kept);
        self.durable = kept;
        self.tip = match store.last_commit().unwrap() {
            Some(commit) => commit.tip(),
            None => NETWORK.committee.root(),
        };

        let (_, history) = store.open_voting_log().unwrap();
        assert_eq!(history.damaged, 0);
        assert!(self.votes.iter().all(|number| history.entries.contains(&vote(*number))));

        let checkpoints = store.checkpoints().unwrap();
        assert!(self.checkpoints.iter().all(|height| checkpoints.contains(height)));
        self.checkpoints.clone_from(&checkpoints);
        for height in checkpoints {
            assert_eq!(store.checkpoint(height).unwrap(), Some(bytes_of(height.0)));
        }
    }
}
