//! The replica's workers, each with the queue that a thread of the node would have.

use std::collections::VecDeque;

use tidewater_protocol::Epoch;
use tidewater_replica::{Cutter, Executor, Keeper, LogWriter, VoteWriter};
use tidewater_validator::{Assignment, VotingRecord, Write};

/// Group commit: whatever arrives during one sync waits for the next.
pub struct Stream<T> {
    syncing: Option<Vec<T>>,
    waiting: Vec<T>,
}

impl<T> Default for Stream<T> {
    fn default() -> Self {
        Self { syncing: None, waiting: Vec::new() }
    }
}

impl<T> Stream<T> {
    pub fn push(&mut self, item: T) {
        self.waiting.push(item);
    }

    /// Begins a sync if none is under way and one is needed, and says whether it did.
    pub fn begin(&mut self, even_if_empty: bool) -> bool {
        let begins = self.syncing.is_none() && (even_if_empty || !self.waiting.is_empty());
        if begins {
            self.syncing = Some(std::mem::take(&mut self.waiting));
        }
        begins
    }

    pub fn syncing(&self) -> &[T] {
        self.syncing.as_deref().unwrap_or_default()
    }

    pub fn finish(&mut self) -> Vec<T> {
        self.syncing.take().unwrap_or_default()
    }
}

pub struct Workers {
    pub vote_writer: VoteWriter,
    pub votes: Stream<VotingRecord>,
    pub log_writer: LogWriter,
    pub writes: Stream<Write>,
    pub executor: Executor,
    pub blocks: VecDeque<(Epoch, Assignment)>,
    pub cutter: Cutter,
    pub keeper: Keeper,
}

impl Workers {
    /// Lets the syncs that are under way get as far as a failing disk allows.
    pub fn die(mut self, turn: usize) {
        for worker in (0..3).map(|offset| (turn + offset) % 3) {
            // Nobody is left to hear how these end.
            let _ = match worker {
                0 => self.vote_writer.persist(self.votes.finish()).map(drop),
                1 => self.log_writer.write(self.writes.finish()).map(drop),
                _ => self.cutter.step().and_then(|_| self.keeper.step()).map(drop),
            };
        }
    }
}
