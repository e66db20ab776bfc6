//! The latest blocks' undo logs, by which any account or control is wound back to a recent height.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_protocol::{BlockResults, Governance, Height, Position, Timestamp};

use crate::accounts::{AccountNumber, Standing};
use crate::cuts::Cuts;
use crate::undo_log::UndoLog;

#[derive(Clone)]
pub(crate) struct RecentBlock {
    pub height: Height,
    pub timestamp: Timestamp,
    pub date: Timestamp,
    pub parent: BlockResults,
    pub undo_log: UndoLog,
    /// As the parent left it. Few blocks change it, so nearly all share one.
    pub governance_before: Arc<Governance>,
    pub cuts_before: Cuts,
}

/// Consecutive blocks, oldest first. The newest may be tentative, and the last still executing.
#[derive(Clone, Default)]
pub(crate) struct RecentBlocks(VecDeque<RecentBlock>);

impl RecentBlocks {
    pub fn push(&mut self, block: RecentBlock) {
        self.0.push_back(block);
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

    /// That of the block with this position, which must still be here.
    pub fn undo_log_with(&self, position: Position) -> &UndoLog {
        &self.0[self.0.partition_point(|it| it.undo_log.first_position <= position) - 1].undo_log
    }

    /// Winds accounts back to how they stood when the log had the length `end`, which was after a
    /// block that is still here. Each step is two misses in the cache, so all take it side by side.
    pub fn wind_back(&self, accounts: &mut [(AccountNumber, Standing)], end: Position) {
        let step = |(index, standing): (usize, &Standing)| {
            let latest = Some(standing.changes_end()).filter(|&it| it > end)? - 1;
            Some((index, latest, self.undo_log_with(latest)))
        };
        let standings = accounts.iter().map(|(_, standing)| standing);
        let mut steps = Vec::from_iter(standings.enumerate().filter_map(step));
        while !steps.is_empty() {
            steps.iter().for_each(|&(_, latest, log)| log.warm_start(latest));
            steps.iter().for_each(|&(_, latest, log)| log.warm_movements(latest));
            steps.retain_mut(|taken| {
                let (index, _, log) = *taken;
                let (account, standing) = &mut accounts[index];
                *standing = log.standing_before(*account, *standing);
                step((index, standing)).map(|next| *taken = next).is_some()
            });
        }
    }

    /// The undo logs that wind a row back to `height`, newest first, if its latest change was just
    /// before the position `end`. Every block above `height` must still be here.
    pub fn undo_logs_above(&self, height: Height, end: Position) -> impl Iterator<Item = &UndoLog> {
        let first = self.0.front().map_or(0, |oldest| height.next().0 - oldest.height.0) as usize;
        // Nearly all rows have not changed since, and this spares them the walk.
        let has_changed = self.0.get(first).is_some_and(|it| it.undo_log.first_position < end);
        let blocks = if has_changed { first..self.0.len() } else { 0..0 };
        self.0.range(blocks).rev().map(|block| &block.undo_log)
    }
}
