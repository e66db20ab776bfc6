//! The walk along the chain.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rayon::prelude::*;
use serde::Serialize;
use tidewater_ledger::{ExecutedBatch, ExecutedBlock, Ledger};
use tidewater_protocol::{
    BatchDigest, Block, BlockDigest, CertifiedResults, Committee, Height, OpeningBalances, Outcome,
    SignatureError, Timestamp,
};

use crate::batches::CheckedBatches;
use crate::{AuditError, Finding, Source, Stretch};

/// What has been checked and found sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// The last block.
    pub height: Height,
    /// Its name, which stands for the whole history up to it.
    pub block: BlockDigest,
    /// Batches, each with its certificate.
    pub batches: u64,
    /// Transfers in those batches, repeats and late ones included.
    pub transfers: u64,
    /// Those that took effect: payments, changes to wallets and freezes.
    pub applied: u64,
    /// Those that are in the log and changed nothing.
    pub rejected: u64,
    /// Blocks whose signed results are the ones that replay gave.
    pub results_confirmed: u64,
    /// Blocks with entries for which the source has no signed results to compare. A validator
    /// gathers those when they are first asked for, so this is no flaw.
    pub results_unsigned: u64,
}

/// Signed results by height, each with the verdict on its signature.
type SignedResults<'a> = BTreeMap<Height, Result<&'a CertifiedResults, SignatureError>>;

/// An audit under way.
pub struct Audit {
    committee: Arc<Committee>,
    ledger: Ledger,
    /// The batches ordered so far that are still in force, by expiry.
    ordered: BTreeSet<(Timestamp, BatchDigest)>,
    summary: Summary,
}

impl Audit {
    /// Starts at genesis.
    pub fn new(committee: Arc<Committee>, opening: &OpeningBalances) -> Self {
        let summary = Summary {
            height: Height(0),
            block: committee.root().digest,
            batches: 0,
            transfers: 0,
            applied: 0,
            rejected: 0,
            results_confirmed: 0,
            results_unsigned: 0,
        };
        Self {
            ledger: Ledger::new(&committee, opening),
            committee,
            ordered: BTreeSet::new(),
            summary,
        }
    }

    /// Checks every block up to `last`, and calls `on_block` after each.
    pub fn run(
        mut self,
        source: &mut dyn Source,
        last: Height,
        mut on_block: impl FnMut(&Summary),
    ) -> Result<Summary, AuditError> {
        while self.summary.height < last {
            self.check_stretch(source, last, &mut on_block)
                .map_err(|finding| AuditError { height: self.summary.height.next(), finding })?;
        }
        Ok(self.summary)
    }

    fn check_stretch(
        &mut self,
        source: &mut dyn Source,
        last: Height,
        on_block: &mut dyn FnMut(&Summary),
    ) -> Result<(), Finding> {
        let stretch = source.stretch(self.summary.height.next()).map_err(Finding::Unreadable)?;
        let Stretch { commit, results } = stretch.ok_or(Finding::MissingBlock)?;
        let committee = self.committee.clone();
        let commit = commit.verify(&committee)?;
        let results: SignedResults = results
            .par_iter()
            .map(|signed| (signed.statement.height, signed.check(&committee).map(|()| signed)))
            .collect();

        let count = commit.blocks.len().min((last.0 - self.summary.height.0) as usize);
        let blocks = &commit.blocks[..count];
        let certificates: Vec<_> = blocks.iter().flat_map(|block| block.certificates()).collect();
        let mut batches = CheckedBatches::new(&committee, &certificates);
        for block in blocks {
            self.check_place(block)?;
            let executed = self.execute(block, &mut batches, source)?;
            let signed = results.get(&block.height()).copied().transpose();
            let signed = signed.map_err(Finding::ResultsSignature)?;
            if signed.is_some_and(|signed| signed.statement.results != *executed.results()) {
                return Err(Finding::Results);
            }
            self.summary.add(block, &executed, signed.is_some());
            on_block(&self.summary);
        }
        Ok(())
    }

    /// The rules that every voter checks before it votes for a block.
    fn check_place(&mut self, block: &Block) -> Result<(), Finding> {
        let parent = self.ledger.head();
        if (block.header().parent, block.height()) != (parent.block, parent.height.next()) {
            return Err(Finding::Fork);
        }
        if block.timestamp() <= parent.timestamp {
            return Err(Finding::Timestamp);
        }
        if block.certificates().len() > self.committee.parameters().max_block_certificates as usize
        {
            return Err(Finding::Oversized);
        }
        self.ordered = self.ordered.split_off(&(block.timestamp(), BatchDigest::MIN));
        for header in block.certificates().iter().map(|certificate| certificate.statement) {
            if !header.is_in_force_at(block.timestamp()) {
                return Err(Finding::OutOfForce(header.digest()));
            }
            if !self.ordered.insert((header.expiry, header.digest())) {
                return Err(Finding::Repeated(header.digest()));
            }
        }
        Ok(())
    }

    fn execute(
        &mut self,
        block: &Block,
        batches: &mut CheckedBatches,
        source: &mut dyn Source,
    ) -> Result<ExecutedBlock, Finding> {
        let first_position = self.ledger.head().next_position();
        let mut position = first_position;
        let mut executed = Vec::new();
        self.ledger.begin_block(block);
        for _ in block.certificates() {
            let instructions = batches.next(source)?;
            let ids = instructions.iter().map(|instruction| instruction.id);
            let batch = ExecutedBatch::new(position, ids, &self.ledger.apply(&instructions));
            position = position + batch.entries().len() as u64;
            executed.push(batch);
        }
        let executed = ExecutedBlock::new(block, first_position, executed);
        self.ledger.finish_block(*executed.results());
        self.ledger.finalize();
        Ok(executed)
    }
}

impl Summary {
    fn add(&mut self, block: &Block, executed: &ExecutedBlock, is_signed: bool) {
        (self.height, self.block) = (block.height(), block.digest());
        for certificate in block.certificates() {
            self.batches += 1;
            self.transfers += u64::from(certificate.statement.transfer_count);
        }
        for entry in executed.entries() {
            match entry.outcome {
                Outcome::Applied => self.applied += 1,
                Outcome::Rejected { .. } => self.rejected += 1,
            }
        }
        self.results_confirmed += u64::from(is_signed);
        self.results_unsigned += u64::from(!is_signed && executed.results().entry_count > 0);
    }
}
