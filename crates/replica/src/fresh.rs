//! The blocks just executed, with their whole trees. Nearly every receipt is made from these,
//! without a disk read or a hash.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_ledger::ExecutedBlock;
use tidewater_protocol::{Block, BlockResults, CertifiedResults, Height, Position};

/// How long a block is kept here, in block time. Signatures take one trip between validators, and
/// this leaves time for retries.
const FRESH_FOR: Duration = Duration::from_secs(3);
/// About 64 MB of entries and trees.
const MAX_ENTRIES: u64 = 600_000;

#[derive(Clone)]
pub(crate) struct FreshBlock {
    pub block: Arc<Block>,
    pub executed: Arc<ExecutedBlock>,
    pub certified: Option<Arc<CertifiedResults>>,
}

/// Consecutive blocks, oldest first.
#[derive(Default)]
pub(crate) struct FreshBlocks(VecDeque<FreshBlock>);

impl FreshBlocks {
    pub fn push(&mut self, block: Arc<Block>, executed: ExecutedBlock) {
        let newest = *executed.results();
        let is_stale = |oldest: &mut FreshBlock| {
            let oldest = oldest.executed.results();
            oldest.timestamp + FRESH_FOR < newest.timestamp
                || oldest.first_position + MAX_ENTRIES < newest.first_position
        };
        while self.0.pop_front_if(is_stale).is_some() {}
        self.0.push_back(FreshBlock { block, executed: Arc::new(executed), certified: None });
    }

    pub fn certify(&mut self, certified: &CertifiedResults) {
        if let Some(index) = self.index_of(certified.statement.height) {
            let slot = &mut self.0[index].certified;
            slot.take_if(|held| held.statement.epoch < certified.statement.epoch);
            slot.get_or_insert_with(|| Arc::new(certified.clone()));
        }
    }

    pub fn results(&self) -> Vec<BlockResults> {
        self.0.iter().map(|fresh| *fresh.executed.results()).collect()
    }

    pub fn at_height(&self, height: Height) -> Option<&FreshBlock> {
        self.index_of(height).map(|index| &self.0[index])
    }

    pub fn holding(&self, position: Position) -> Option<&FreshBlock> {
        let index = self.0.partition_point(|it| it.executed.results().next_position() <= position);
        self.0.get(index).filter(|fresh| fresh.executed.results().first_position <= position)
    }

    fn index_of(&self, height: Height) -> Option<usize> {
        self.0.binary_search_by_key(&height, |fresh| fresh.block.height()).ok()
    }
}
