//! What is stored about each executed block.
//!
//! A record is a function of the log, so it is the same bytes on every validator. It holds the
//! hash of the record before it and of all that its block brought: whoever trusts one record can
//! check the whole history below it, from any single peer.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::{Bucket, ExecutedBatch, IdRun, Line, SealedIds};
use tidewater_protocol::{Batch, BlockResults, Digest, MerkleTree, Position, Transfer, codec};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    /// The hash of the record before, or all zero. It comes first, so that the validator can
    /// follow the chain without knowing the rest.
    pub previous: Digest,
    pub results: BlockResults,
    /// The id runs that the block sealed. Any other bucket that it sealed was empty.
    pub sealed: Vec<SealedRun>,
    /// One for each of the block's certificates.
    pub batches: Vec<BatchRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchRecord {
    entry_count: u32,
    pub root: Digest,
    /// Left encoded, so that reading one batch's lines does not decode the whole block's.
    lines: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SealedRun {
    pub bucket: Bucket,
    pub length: u32,
    /// All zero if the run was [written later](crate::late_runs).
    digest: Digest,
}

/// Where a batch's entries lie in their block.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BatchPlace {
    /// Among the block's certificates.
    pub index: usize,
    /// Among the leaves of the block's tree, which leaves out batches without entries.
    pub leaf: usize,
    pub first_position: Position,
}

impl SealedRun {
    pub fn of(run: &IdRun) -> Self {
        let length = run.entries.len().try_into().expect("a bucket's rows are numbered in 32 bits");
        Self { bucket: run.bucket, length, digest: Digest::of("id run", run) }
    }

    pub fn late(ids: &SealedIds) -> Self {
        Self { bucket: ids.bucket, length: ids.count(), digest: Digest::default() }
    }

    pub fn describes(&self, run: &IdRun) -> bool {
        let found = Self::of(run);
        *self == found || *self == Self { digest: Digest::default(), ..found }
    }
}

impl BatchRecord {
    pub fn new(executed: &ExecutedBatch, lines: &[Line]) -> Self {
        let entry_count = executed.entries().len().try_into().expect("batches are small");
        Self { entry_count, root: executed.root(), lines: codec::encode(lines) }
    }

    /// Those of the batch's transfers that have a position, in order.
    pub fn logged(&self, batch: &Batch) -> impl Iterator<Item = (Transfer, Line)> + use<> {
        let lines: Vec<Line> = codec::decode(&self.lines).expect("an honest validator wrote them");
        batch.transfers().zip(lines).filter(|(_, line)| *line != Line::Skipped)
    }
}

impl Record {
    /// The results in an encoded record, without decoding the rest.
    pub fn results_in(mut bytes: &[u8]) -> Option<BlockResults> {
        <(Digest, BlockResults)>::deserialize(&mut bytes).ok().map(|(_, results)| results)
    }

    /// The batches that added any entry.
    pub fn places(&self) -> impl Iterator<Item = BatchPlace> {
        let mut next_position = self.results.first_position;
        let counted = self.batches.iter().enumerate().filter(|(_, batch)| batch.entry_count > 0);
        counted.enumerate().map(move |(leaf, (index, batch))| {
            let first_position = next_position;
            next_position = first_position + u64::from(batch.entry_count);
            BatchPlace { index, leaf, first_position }
        })
    }

    /// The upper level of the block's results tree.
    pub fn top_tree(&self) -> MerkleTree {
        MerkleTree::new(self.places().map(|place| self.batches[place.index].root).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_that_is_made_again_must_have_its_hash_or_if_it_was_late_its_length() {
        let run = |entries: &[_]| IdRun { bucket: Bucket(7), entries: entries.to_vec() };
        let [one, other] = [1, 2].map(|byte| ([byte; 16], Position(0)));
        let prompt = SealedRun::of(&run(&[one]));
        assert!(prompt.describes(&run(&[one])) && !prompt.describes(&run(&[other])));
        let late = SealedRun { digest: Digest::default(), ..prompt };
        assert!(late.describes(&run(&[one])) && !late.describes(&run(&[one, other])));
    }
}
