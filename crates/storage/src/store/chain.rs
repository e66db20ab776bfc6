//! What is kept for each height: the block, a proof if it ended a commit, and its results.
//!
//! Blocks are stored one by one and not as the commits that they came in, because a peer who
//! repairs one may have grouped them differently.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Block, CertifiedResults, Commit, CommitCertificate, Epoch, Height, Verified, codec,
};

use super::{Store, decode};
use crate::Error;
use crate::record::{Key, Kind, Record};

impl Store {
    /// Stages the blocks of a commit, and then its proof.
    pub fn put_commit(&self, commit: &Commit) -> Result<(), Error> {
        self.put_blocks(&commit.blocks)?;
        let key = self.key_in_log(Kind::CommitProof, commit.tip().height);
        self.log.stage(Record::encoding(key, &commit.proof))
    }

    /// Stages blocks without a proof. Those of an epoch that has ended need none.
    pub fn put_blocks(&self, blocks: &[Arc<Block>]) -> Result<(), Error> {
        blocks.iter().try_for_each(|block| {
            self.log.stage(Record::encoding(self.key_in_log(Kind::Block, block.height()), block))
        })
    }

    /// Removes all blocks, proofs and results above `last`. Nothing else may use the store meanwhile.
    pub fn drop_blocks_after(&self, last: Height) -> Result<(), Error> {
        let is_of_height = |kind| matches!(kind, Kind::Block | Kind::CommitProof | Kind::Results);
        self.log.retain(|key| !is_of_height(key.kind) || key.number() <= last.0)
    }

    /// Blocks of ended epochs from `first` on, up to the first gap: as many as fit in
    /// `budget_bytes`, but at least one. Their hashes lead to a handover, which is their proof.
    pub fn blocks_from(
        &self,
        first: Height,
        budget_bytes: usize,
    ) -> Result<Vec<Arc<Block>>, Error> {
        page_of((first.0..=self.root_height().0).map(|it| self.block(Height(it))), budget_bytes)
    }

    /// The committed block at `height`.
    pub fn block(&self, height: Height) -> Result<Option<Arc<Block>>, Error> {
        self.at(self.key_in_log(Kind::Block, height))
    }

    /// The proof for the block at `height`, if a commit ended there.
    pub fn commit_proof(&self, height: Height) -> Result<Option<CommitCertificate>, Error> {
        self.at(self.key_in_log(Kind::CommitProof, height))
    }

    /// The blocks from `first` on, and the proof for the last of them: as many as fit in
    /// `budget_bytes`, but at least as far as the first proof. For an epoch that has ended there
    /// is none: see [`Self::blocks_from`].
    pub fn commit_from(&self, first: Height, budget_bytes: usize) -> Result<Option<Commit>, Error> {
        if first <= self.root_height() {
            return Ok(None);
        }
        let mut blocks = Vec::new();
        let mut proven = None;
        let mut size_bytes = 0;
        for height in (first.0..u64::MAX).map(Height) {
            let block = match self.block(height) {
                Ok(Some(block)) => block,
                Err(error) if proven.is_none() => return Err(error),
                Ok(None) | Err(_) => break,
            };
            size_bytes += codec::encoded_size(&block);
            if size_bytes > budget_bytes && proven.is_some() {
                break;
            }
            blocks.push(block);
            // A later proof serves as well as a damaged one.
            if let Some(proof) = intact(self.commit_proof(height))? {
                proven = Some((blocks.len(), proof));
            }
        }
        Ok(proven.map(|(count, proof)| {
            blocks.truncate(count);
            Commit { blocks, proof }
        }))
    }

    /// [`Self::commit_from`] in the open epoch, and [`Self::blocks_from`] in one that has ended.
    pub fn final_blocks_from(
        &self,
        first: Height,
        budget_bytes: usize,
    ) -> Result<(Vec<Arc<Block>>, Option<CommitCertificate>), Error> {
        Ok(match self.commit_from(first, budget_bytes)? {
            Some(Commit { blocks, proof }) => (blocks, Some(proof)),
            None => (self.blocks_from(first, budget_bytes)?, None),
        })
    }

    /// The highest block that is intact and has an intact proof, as a commit of its own.
    pub fn last_commit(&self) -> Result<Option<Verified<Commit>>, Error> {
        let mut at_most = Height(u64::MAX);
        while let Some(height) = self.last_height(Kind::CommitProof, at_most)? {
            if let Some(proof) = intact(self.commit_proof(height))?
                && let Some(block) = intact(self.block(height))?
            {
                return Ok(Some(Verified::assume(Commit { blocks: vec![block], proof })));
            }
            let Some(below) = height.0.checked_sub(1) else { break };
            at_most = Height(below);
        }
        Ok(None)
    }

    /// The height of the highest commit that was stored, whether or not it can still be read.
    pub fn last_commit_height(&self) -> Result<Option<Height>, Error> {
        let mut last = self.last_height(Kind::CommitProof, Height(u64::MAX))?;
        // What an ended epoch has committed beyond its last block is not in the log.
        while let Some(height) = last.filter(|&it| matches!(self.commit_proof(it), Ok(None))) {
            last = self.last_height(Kind::CommitProof, height - 1)?;
        }
        Ok(last)
    }

    /// Stages a block's results with their f+1 signatures.
    pub fn put_results(&self, results: &CertifiedResults) -> Result<(), Error> {
        let key = Key::numbered(Kind::Results, results.statement.height.0);
        self.log.stage(Record::encoding(key, results))
    }

    /// The signed results of the block at `height`.
    pub fn results(&self, height: Height) -> Result<Option<Verified<CertifiedResults>>, Error> {
        Ok(self.at(Key::numbered(Kind::Results, height.0))?.map(Verified::assume))
    }

    /// The signed results of those of `blocks` that have any. They can be signed again, so damaged
    /// ones count as absent.
    pub fn results_of(&self, blocks: &[Arc<Block>]) -> Result<Vec<CertifiedResults>, Error> {
        let results = blocks.iter().map(|it| self.at(Key::numbered(Kind::Results, it.height().0)));
        results.map(intact).filter_map(Result::transpose).collect()
    }

    fn at<T: BorshDeserialize>(&self, key: Key) -> Result<Option<T>, Error> {
        self.log.get(key)?.map(|record| decode(&record)).transpose()
    }

    fn last_height(&self, kind: Kind, at_most: Height) -> Result<Option<Height>, Error> {
        let last = Key::in_epoch(kind, at_most, Epoch(u32::MAX));
        let key = self.log.last_key(Key::numbered(kind, 0)..=last)?;
        Ok(key.map(|key| Height(key.number())))
    }
}

/// As many items as fit in `budget_bytes`, but at least one, up to the first that cannot be had. That is
/// an error only for the very first.
pub fn page_of<T: BorshSerialize>(
    reads: impl Iterator<Item = Result<Option<T>, Error>>,
    budget_bytes: usize,
) -> Result<Vec<T>, Error> {
    let (mut page, mut size_bytes) = (Vec::new(), 0);
    for read in reads {
        let Some(item) = (if page.is_empty() { read? } else { read.unwrap_or(None) }) else {
            break;
        };
        size_bytes += codec::encoded_size(&item);
        if size_bytes > budget_bytes && !page.is_empty() {
            break;
        }
        page.push(item);
    }
    Ok(page)
}

/// Treats what is damaged as absent.
pub(super) fn intact<T>(outcome: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(Error::Damaged { .. }) => Ok(None),
        outcome => outcome,
    }
}
