//! The latest blocks' movements, by which any account can be wound back to a recent height.
//!
//! An account names its latest movement, and each movement says how the account stood before
//! it. That one chain answers "the balance at height h" for clients, and lets a snapshot read
//! the ledger as it was at one height while execution goes on. The same movements, taken back
//! from the newest, undo a tentative block.

use std::collections::VecDeque;

use tidewater_protocol::{BlockHeader, BlockResults, Height, Position, Timestamp};

use crate::accounts::{AccountNumber, Movement, Standing};

#[derive(Clone)]
pub(crate) struct RecentBlock {
    pub height: Height,
    pub timestamp: Timestamp,
    pub parent: BlockResults,
    /// How many accounts there were before it.
    pub accounts_before: AccountNumber,
    /// One for each position. A rejected transfer has none.
    pub movements: Vec<Option<Movement>>,
}

impl RecentBlock {
    pub fn next_position(&self) -> Position {
        self.parent.next_position() + self.movements.len() as u64
    }

    /// How `account` stood before this block.
    fn undo(&self, account: AccountNumber, mut standing: Standing) -> Standing {
        let first_position = self.parent.next_position();
        while standing.statement_end > first_position {
            let offset = standing.statement_end.0 - 1 - first_position.0;
            let Movement { sender, sender_before, payee_before, .. } =
                self.movements[offset as usize].expect("accounts name applied transfers only");
            standing = if account == sender { sender_before } else { payee_before };
        }
        standing
    }
}

/// Consecutive blocks, oldest first. The last may still be executing.
#[derive(Clone, Default)]
pub(crate) struct RecentBlocks(VecDeque<RecentBlock>);

impl RecentBlocks {
    pub fn begin(
        &mut self,
        header: &BlockHeader,
        parent: BlockResults,
        accounts_before: AccountNumber,
        transfers: usize,
    ) {
        let BlockHeader { height, timestamp, .. } = *header;
        let movements = Vec::with_capacity(transfers);
        self.0.push_back(RecentBlock { height, timestamp, parent, accounts_before, movements });
    }

    pub fn newest(&mut self) -> Option<&mut RecentBlock> {
        self.0.back_mut()
    }

    pub fn at(&self, height: Height) -> Option<&RecentBlock> {
        let offset = height.0.checked_sub(self.0.front()?.height.0)?;
        self.0.get(usize::try_from(offset).ok()?)
    }

    /// Takes the newest block, if it is above `height`.
    pub fn pop_above(&mut self, height: Height) -> Option<RecentBlock> {
        self.0.pop_back_if(|block| block.height > height)
    }

    /// Drops the oldest block if `is_stale` says so, and returns it.
    pub fn drop_oldest_if(
        &mut self,
        is_stale: impl FnOnce(&RecentBlock) -> bool,
    ) -> Option<RecentBlock> {
        self.0.pop_front_if(|block| is_stale(block))
    }

    /// How `account` stood after the block at `height`. Every later block must still be here.
    pub fn wind_back(&self, account: AccountNumber, now: Standing, height: Height) -> Standing {
        let later = self.0.partition_point(|block| block.height <= height);
        if self.0.get(later).is_none_or(|block| now.statement_end <= block.parent.next_position()) {
            return now;
        }
        self.0.range(later..).rev().fold(now, |standing, block| block.undo(account, standing))
    }
}
