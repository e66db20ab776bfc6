//! The ledger's part in cuts: it says which block ends one, and keeps the root over all results.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Block, BlockResults, Configuration, CutMeter, Digest, Peaks, Rules};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Cuts {
    pub meter: CutMeter,
    /// Whether the latest block is the last of its cut.
    pub is_at_end: bool,
    /// Over the results of the open cut's blocks.
    open: Peaks,
    /// Over the roots of the cuts before it.
    ended: Peaks,
    /// The protocol version of the latest block.
    version: u32,
}

impl Cuts {
    pub fn begin_block(&mut self, block: &Block, configuration: &Configuration) {
        self.is_at_end = self.meter.add(block, &configuration.parameters, false);
        self.version = configuration.version;
    }

    pub fn finish_block(&mut self, results: &BlockResults, ends_epoch: bool) {
        self.open.push(results.leaf());
        self.is_at_end |= ends_epoch;
        if self.is_at_end {
            self.meter = CutMeter::default();
            self.ended.push(std::mem::take(&mut self.open).root());
        }
    }

    /// What a handover after the latest block holds.
    pub fn results_root(&self) -> Option<Digest> {
        Rules::of(self.version).seals.then(|| self.ended.root())
    }
}
