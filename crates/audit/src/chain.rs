//! What proves blocks final: a commit in the open epoch, and the handover in one that has ended.

use std::collections::BTreeMap;
use std::sync::Arc;

use rayon::prelude::*;
use tidewater_protocol::{
    Block, BlockDigest, BlockResults, CertifiedResults, Commit, CommitCertificate, Committee,
    Digest, Epochs, Handover, Height, SignatureError,
};

use crate::{Finding, Source, Stretch};

/// Signed results by height, each with the verdict on its signature.
pub(crate) type SignedResults = BTreeMap<Height, Result<BlockResults, SignatureError>>;

/// The source's handovers, and the committee of the epoch that is being replayed.
pub(crate) struct Chain {
    epochs: Epochs,
    /// The hashes of handovers that must be among them, until they have been found.
    pub trusted: Vec<Digest>,
    pub committee: Arc<Committee>,
}

impl Chain {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self { epochs: Epochs::new(committee.clone()), trusted: Vec::new(), committee }
    }

    /// Blocks from `first` on, and their signed results. If they come without a commit, they are
    /// proven only once their hashes have led to the handover.
    pub fn fetch(
        &mut self,
        source: &mut dyn Source,
        first: Height,
    ) -> Result<(Vec<Arc<Block>>, SignedResults), Finding> {
        let stretch = source.stretch(first).map_err(Finding::Unreadable)?;
        let Stretch { blocks, proof, results } = stretch.ok_or(Finding::MissingBlock)?;
        // The source may have begun another epoch since we last asked.
        self.follow(source)?;
        Ok((self.proven(blocks, proof)?, self.check_results(&results)))
    }

    /// Compares the source's handover with the one that replay gave for the block at `height`,
    /// and moves to the next epoch if there is one. Says whether it did.
    pub fn pass(&mut self, height: Height, replayed: Option<Handover>) -> Result<bool, Finding> {
        match (self.ending(), replayed) {
            (Some(signed), Some(replayed)) if *signed == replayed => {
                self.committee = self.epochs.committee(replayed.epoch).expect("it is verified");
                Ok(true)
            }
            (Some(signed), None) if signed.last.height > height => Ok(false),
            (Some(signed), _) => Err(Finding::Handover(signed.epoch)),
            (None, Some(replayed)) => Err(Finding::MissingHandover(replayed.epoch)),
            (None, None) => Ok(false),
        }
    }

    /// For an audit that stops at `head`: follows the hashes alone from there to the handover, if
    /// its epoch has ended. The trusted hash vouches for every handover up to its own.
    pub fn prove(&mut self, source: &mut dyn Source, head: &BlockResults) -> Result<(), Finding> {
        if !self.trusted.is_empty() {
            self.follow(source)?;
        }
        let Some(ending) = self.ending().filter(|_| head.height > self.committee.root().height)
        else {
            return Ok(());
        };
        let tip = descendant_at(source, (head.height, head.block), ending.last.height)?;
        let is_last = tip == (ending.last.height, ending.last.block);
        if is_last { Ok(()) } else { Err(Finding::Handover(ending.epoch)) }
    }

    /// Verifies whatever handovers the source has that are new to us. They must reach the trusted ones.
    fn follow(&mut self, source: &mut dyn Source) -> Result<(), Finding> {
        loop {
            let page =
                source.handovers(self.epochs.newest().epoch()).map_err(Finding::Unreadable)?;
            if page.is_empty() {
                break;
            }
            page.into_iter().try_for_each(|handover| self.epochs.extend(handover))?;
        }
        self.trusted.retain(|hash| !self.epochs.includes(*hash));
        if self.trusted.is_empty() { Ok(()) } else { Err(Finding::MissingTrustedHandover) }
    }

    /// The handover that ends the epoch that is being replayed.
    fn ending(&self) -> Option<&Handover> {
        self.epochs.handovers_after(self.committee.epoch()).first().map(|it| &it.statement)
    }

    fn proven(
        &self,
        blocks: Vec<Arc<Block>>,
        proof: Option<CommitCertificate>,
    ) -> Result<Vec<Arc<Block>>, Finding> {
        match proof {
            Some(proof) => {
                Ok(Commit { blocks, proof }.verify(&self.committee)?.into_inner().blocks)
            }
            None if self.ending().is_some() && !blocks.is_empty() => Ok(blocks),
            None => Err(Finding::MissingBlock),
        }
    }

    /// A block's results may have been signed again by any later committee.
    fn check_results(&self, results: &[CertifiedResults]) -> SignedResults {
        let mut committees =
            BTreeMap::from([(self.committee.epoch(), Some(self.committee.clone()))]);
        for epoch in results.iter().map(|signed| signed.statement.epoch) {
            committees.entry(epoch).or_insert_with(|| self.epochs.committee(epoch));
        }
        let check = |signed: &CertifiedResults| {
            let committee = committees[&signed.statement.epoch].as_ref();
            signed.check(committee.ok_or(SignatureError::Invalid)?)?;
            Ok(signed.statement.results)
        };
        results.par_iter().map(|signed| (signed.statement.height, check(signed))).collect()
    }
}

/// The source's block at `last`, if the hashes lead there from `tip`.
fn descendant_at(
    source: &mut dyn Source,
    mut tip: (Height, BlockDigest),
    last: Height,
) -> Result<(Height, BlockDigest), Finding> {
    while tip.0 < last {
        let stretch = source.stretch(tip.0.next()).map_err(Finding::Unreadable)?;
        let blocks = stretch.map(|it| it.blocks).filter(|blocks| !blocks.is_empty());
        for block in blocks.ok_or(Finding::MissingBlock)?.iter().take((last.0 - tip.0.0) as usize) {
            if (block.height(), block.header().parent) != (tip.0.next(), tip.1) {
                return Err(Finding::Fork);
            }
            tip = (block.height(), block.digest());
        }
    }
    Ok(tip)
}
