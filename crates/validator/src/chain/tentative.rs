//! Blocks that we have voted for, which are executed while the votes travel (C6).
//!
//! This only saves time. Whenever a block does not follow the last one, it starts again, and a
//! block that it has left out is executed after its commit.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_protocol::{BatchDigest, Block, Height, Timestamp};

use super::Unexecuted;
use crate::{Action, Assignment};

/// The most tentative blocks: about twice the blocks that lie between a vote and its commit when a
/// third are down.
const MAX_BLOCKS: usize = 16;

#[derive(Debug, Default)]
pub(super) struct TentativeBlocks {
    /// Each is the child of the one before, and none is committed.
    voted: VecDeque<Unexecuted>,
    /// How many at the front the executor has been given.
    given: usize,
}

impl TentativeBlocks {
    pub fn on_voted(&mut self, block: Arc<Block>) {
        let follows = |last: &Unexecuted| block.header().parent == last.block.digest();
        if !self.voted.back().is_some_and(follows) || self.voted.len() == MAX_BLOCKS {
            self.restart();
        }
        self.voted.push_back(Unexecuted::new(block));
    }

    /// Says whether the executor has been given this block already.
    pub fn on_committed(&mut self, block: &Block) -> bool {
        match self.voted.pop_front_if(|first| first.block.height() <= block.height()) {
            Some(first) if first.block.digest() == block.digest() => {
                let was_given = self.given > 0;
                self.given -= usize::from(was_given);
                return was_given;
            }
            Some(_) => self.restart(),
            None => {}
        }
        false
    }

    pub fn restart(&mut self) {
        *self = Self::default();
    }

    /// Gives the executor what can follow the committed blocks, all of which it must have.
    pub fn advance(
        &mut self,
        (committed, until): (Height, Timestamp),
        holds: impl Fn(&BatchDigest) -> bool,
        actions: &mut Vec<Action>,
    ) {
        while let Some(next) = self.voted.get_mut(self.given)
            && next.block.height() == committed.next() + self.given as u64
            && next.block.timestamp() <= until
            && next.is_complete(&holds)
        {
            actions.push(Action::Execute(Assignment::Tentative(next.block.clone())));
            self.given += 1;
        }
    }
}
