//! The walk along the chain.

use std::collections::BTreeSet;
use std::sync::Arc;

use rayon::prelude::*;
use serde::Serialize;
use tidewater_ledger::{ExecutedBatch, ExecutedBlock, Ledger, Progress, Writing};
use tidewater_protocol::{
    BatchDigest, Block, BlockDigest, Committee, Digest, Epoch, Height, OpeningBalances, Outcome,
    Timestamp,
};

use crate::batches::CheckedBatches;
use crate::chain::{Chain, Fetched};
use crate::cuts::OpenCut;
use crate::{AuditError, Finding, Kept, Source};

/// What has been checked and found sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// The last block.
    pub height: Height,
    /// Its name, which stands for the whole history up to it.
    pub block: BlockDigest,
    /// The epoch that has begun by then. Each handover was the one that replay gave.
    pub epoch: Epoch,
    /// Batches, each with its proof that a quorum stored it.
    pub batches: u64,
    /// Transfers in those batches, repeats and late ones included.
    pub transfers: u64,
    /// Those that took effect: payments, changes to wallets and freezes.
    pub applied: u64,
    /// Those that are in the log and changed nothing.
    pub rejected: u64,
    /// Blocks whose signed or sealed results are the ones that replay gave.
    pub results_confirmed: u64,
    /// Blocks with entries for which the source has no signed results, and whose sealed cut the
    /// audit has not finished. This is no flaw.
    pub results_unsigned: u64,
}

/// An audit under way.
pub struct Audit {
    pub(crate) chain: Chain,
    ledger: Ledger,
    cut: OpenCut,
    /// The batches ordered so far that are still in force, by expiry.
    ordered: BTreeSet<(Timestamp, BatchDigest)>,
    pub(crate) summary: Summary,
    /// Whether it has replayed the last block of an epoch whose handover the source has yet to get.
    has_run_out: bool,
}

impl Audit {
    /// Starts at genesis.
    pub fn new(committee: Arc<Committee>, opening: &OpeningBalances) -> Self {
        Self::after(Ledger::new(&committee, opening), Chain::new(committee))
    }

    /// Starts after a checkpoint. It believes the quorum that sealed it, and nothing else.
    pub fn from_checkpoint(
        founders: Arc<Committee>,
        source: &mut dyn Source,
        kept: &Kept,
    ) -> Result<Self, AuditError> {
        let failed = |finding| AuditError { height: kept.cut.last_height, finding };
        let mut chain = Chain::new(founders);
        chain.skip_to(source, &kept.cut).map_err(failed)?;
        let (ledger, recent) = kept.load().map_err(Finding::Unreadable).map_err(failed)?;
        let headers = recent.iter().flat_map(|block| block.batches());
        let in_force = headers.filter(|it| it.expiry >= ledger.head().timestamp);
        let ordered = in_force.map(|it| (it.expiry, it.digest())).collect();
        Ok(Self { ordered, ..Self::after(ledger, chain) })
    }

    fn after(ledger: Ledger, chain: Chain) -> Self {
        let summary = Summary {
            height: ledger.head().height,
            block: ledger.head().block,
            epoch: chain.committee.epoch(),
            batches: 0,
            transfers: 0,
            applied: 0,
            rejected: 0,
            results_confirmed: 0,
            results_unsigned: 0,
        };
        Self {
            ledger,
            chain,
            cut: OpenCut::default(),
            ordered: BTreeSet::new(),
            summary,
            has_run_out: false,
        }
    }

    /// Demands that the source's handovers include those with these hashes.
    pub fn trusting(mut self, hashes: impl IntoIterator<Item = Digest>) -> Self {
        self.chain.trusted.extend(hashes);
        self
    }

    /// Checks every block up to `last`, and calls `on_block` after each. It ends sooner if the source's
    /// last blocks turn out to [lie beyond its log](Source::may_end_at).
    pub fn run(
        mut self,
        source: &mut dyn Source,
        last: Height,
        mut on_block: impl FnMut(&Summary),
    ) -> Result<Summary, AuditError> {
        self.advance(source, (last, last), |_, summary| {
            on_block(summary);
            true
        })?;
        let proven = self.chain.prove(source, self.ledger.head());
        proven.map_err(|finding| AuditError { height: last, finding })?;
        Ok(self.summary)
    }

    /// Replays up to `end` of an audit up to `last`, or until `goes_on` says no. The last few blocks are
    /// not proven final yet.
    pub(crate) fn advance(
        &mut self,
        source: &mut dyn Source,
        (end, last): (Height, Height),
        mut goes_on: impl FnMut(&Block, &Summary) -> bool,
    ) -> Result<(), AuditError> {
        let mut is_wanted = true;
        while self.summary.height < end && is_wanted && !self.has_run_out {
            self.check_stretch(source, (end, last), &mut |block, it| {
                is_wanted = goes_on(block, it)
            })
            .map_err(|finding| AuditError { height: self.summary.height.next(), finding })?;
        }
        Ok(())
    }

    /// A hash of all that the verdict on later blocks depends on, at the end of a cut.
    pub(crate) fn fingerprint(&mut self) -> Digest {
        let mut writing = Writing::new(&self.ledger.pin(), None);
        loop {
            match writing.step(&self.ledger) {
                Progress::Advanced => {}
                Progress::File(bytes) => writing.name_file(Digest::blake3(&bytes)),
                Progress::Done => break,
            }
        }
        self.ledger.unpin();
        Digest::of("audited state", &(writing.layout(), &self.ordered, self.summary.epoch))
    }

    /// Goes on from where a `part` has ended that began in this very state.
    pub(crate) fn append(&mut self, part: Self) {
        let Self { summary: before, chain, .. } = std::mem::replace(self, part);
        self.chain.trusted = chain.trusted;
        self.summary.batches += before.batches;
        self.summary.transfers += before.transfers;
        self.summary.applied += before.applied;
        self.summary.rejected += before.rejected;
        self.summary.results_confirmed += before.results_confirmed;
        self.summary.results_unsigned += before.results_unsigned;
    }

    fn check_stretch(
        &mut self,
        source: &mut dyn Source,
        (end, last): (Height, Height),
        on_block: &mut dyn FnMut(&Block, &Summary),
    ) -> Result<(), Finding> {
        let Fetched { blocks, cut, results } =
            self.chain.fetch(source, self.summary.height.next())?;
        let committee = self.chain.committee.clone();
        let blocks = &blocks[..blocks.len().min((end.0 - self.summary.height.0) as usize)];
        let headers: Vec<_> = blocks.iter().flat_map(|block| block.batches()).collect();
        let mut batches = CheckedBatches::new(&committee, &headers);
        let proofs: Vec<_> =
            blocks.par_iter().map(|block| block.check_proofs(&committee)).collect();
        for (block, proof) in blocks.iter().zip(proofs) {
            self.check_place(block)?;
            proof.map_err(Finding::Certificate)?;
            let executed = self.execute(block, &mut batches, source)?;
            let signed = results.get(&block.height()).copied().transpose();
            let signed = signed.map_err(Finding::ResultsSignature)?;
            if signed.is_some_and(|signed| signed != *executed.results()) {
                return Err(Finding::Results);
            }
            let sealed_blocks = self.cut.add(&self.ledger, signed.is_some(), cut.as_ref())?;
            let height = block.height();
            let has_ended = match self.chain.pass(height, self.ledger.head_handover()) {
                // A validator executes an epoch's last block a moment before it has the handover.
                Err(Finding::MissingHandover(_)) if height == last || source.may_end_at(height) => {
                    self.has_run_out = true;
                    true
                }
                passed => passed?,
            };
            self.summary.add(block, &executed, signed.is_some());
            self.summary.results_confirmed += sealed_blocks;
            self.summary.results_unsigned -= sealed_blocks;
            self.summary.epoch = self.chain.committee.epoch();
            on_block(block, &self.summary);
            // Ordering runs ahead. What it committed beyond the last block is not in the log.
            if has_ended {
                break;
            }
        }
        Ok(())
    }

    /// The rules that every voter checks before it votes for a block.
    fn check_place(&mut self, block: &Block) -> Result<(), Finding> {
        let parent = self.ledger.head();
        if (block.header().parent, block.height()) != (parent.block, parent.height.next()) {
            return Err(Finding::Fork);
        }
        if block.timestamp() <= parent.timestamp || block.timestamp() < block.date() {
            return Err(Finding::Timestamp);
        }
        let committee = &self.chain.committee;
        let fits = match block.certificates().len() {
            0 => block.fits(committee),
            count => count <= committee.parameters().max_block_certificates as usize,
        };
        if !fits {
            return Err(Finding::Oversized);
        }
        self.ordered = self.ordered.split_off(&(block.timestamp(), BatchDigest::MIN));
        for header in block.batches().iter().copied() {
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
        for _ in block.batches() {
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
        for header in block.batches() {
            self.batches += 1;
            self.transfers += u64::from(header.transfer_count);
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
