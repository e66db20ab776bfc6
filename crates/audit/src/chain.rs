//! What proves blocks final: a commit or a seal in the open epoch, and the handover in one that has ended.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use rayon::prelude::*;
use tidewater_protocol::{
    Block, BlockDigest, BlockResults, CertifiedResults, CertifiedSeal, Commit, Committee, Cut,
    Digest, Epoch, Epochs, Handover, Height, SealedCut, SignatureError,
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
    /// The last seal that was verified.
    seal: Option<CertifiedSeal>,
    /// The newest block that is proven final, and that the last stretch claims to lead to.
    anchor: Option<(Height, BlockDigest)>,
}

/// A stretch whose proofs have been verified.
pub(crate) struct Fetched {
    pub blocks: Vec<Arc<Block>>,
    pub cut: Option<Cut>,
    pub results: SignedResults,
}

impl Chain {
    pub fn new(committee: Arc<Committee>) -> Self {
        let epochs = Epochs::new(committee.clone());
        Self { epochs, trusted: Vec::new(), committee, seal: None, anchor: None }
    }

    pub fn founders(&self) -> Arc<Committee> {
        self.epochs.first().clone()
    }

    /// Moves to the end of `cut`, if a quorum of its epoch or of a later one has sealed it.
    pub fn skip_to(&mut self, source: &mut dyn Source, cut: &Cut) -> Result<(), Finding> {
        let stretch = source.stretch(cut.last_height).map_err(Finding::Unreadable)?;
        let sealed = stretch.and_then(|it| it.sealed).filter(|sealed| sealed.cut == *cut);
        self.follow(source)?;
        self.committee = self.committee_at(cut.last_height);
        self.check_seal(sealed.ok_or(Finding::Unreadable("the checkpoint has no seal".into()))?)?;
        self.committee = self.committee_at(cut.last_height.next());
        self.anchor = Some((cut.last_height, cut.last_block));
        Ok(())
    }

    fn committee_at(&self, height: Height) -> Arc<Committee> {
        self.epochs.committee(self.epochs.epoch_at(height)).expect("it is verified")
    }

    /// Blocks from `first` on. If they come without a commit, they are proven only once their hashes
    /// have led to one, to a sealed cut's end or to the handover.
    pub fn fetch(&mut self, source: &mut dyn Source, first: Height) -> Result<Fetched, Finding> {
        let stretch = source.stretch(first).map_err(Finding::Unreadable)?;
        let Stretch { blocks, proof, sealed, results } =
            stretch.filter(|it| !it.blocks.is_empty()).ok_or(Finding::MissingBlock)?;
        // The source may have begun another epoch since we last asked.
        self.follow(source)?;
        let cut = sealed.map(|sealed| self.check_seal(sealed)).transpose()?;
        self.anchor = cut.map(|cut| (cut.last_height, cut.last_block));
        let blocks = match proof {
            Some(proof) => {
                let commit = Commit { blocks, proof }.verify(&self.committee)?.into_inner();
                self.anchor = Some((commit.tip().height, commit.tip().digest));
                commit.blocks
            }
            None => blocks,
        };
        Ok(Fetched { blocks, cut, results: self.check_results(&results)? })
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

    /// For an audit that stops at `head`: follows the hashes alone from there to the next proof. In an
    /// epoch that has ended, only the handover is one. The trusted hash vouches for every handover up
    /// to its own.
    pub fn prove(&mut self, source: &mut dyn Source, head: &BlockResults) -> Result<(), Finding> {
        if !self.trusted.is_empty() {
            self.follow(source)?;
        }
        let mut tip = (head.height, head.block);
        while head.height > self.committee.root().height {
            if let Some(Handover { last, epoch, .. }) = self.ending() {
                let is_last = descendant_at(source, tip, last.height)? == (last.height, last.block);
                return if is_last { Ok(()) } else { Err(Finding::Handover(*epoch)) };
            }
            if let Some(anchor) = self.anchor.filter(|anchor| anchor.0 >= tip.0) {
                let is_final = descendant_at(source, tip, anchor.0)? == anchor;
                return if is_final { Ok(()) } else { Err(Finding::Fork) };
            }
            let blocks = self.fetch(source, tip.0.next())?.blocks;
            if self.anchor.is_none_or(|anchor| anchor.0 < tip.0) && self.ending().is_none() {
                tip = blocks.iter().try_fold(tip, child_of)?;
            }
        }
        Ok(())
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

    /// Without its committee, a signature can be called neither true nor false.
    fn committee_of(&self, epoch: Epoch) -> Result<Arc<Committee>, Finding> {
        let missing = || Finding::MissingHandover(self.epochs.newest().epoch().next());
        self.epochs.committee(epoch).ok_or_else(missing)
    }

    /// Retired keys must not seal what came after them.
    fn check_seal(&mut self, sealed: SealedCut) -> Result<Cut, Finding> {
        let (epoch, invalid) =
            (sealed.seal.statement.epoch, Finding::Seal(SignatureError::Invalid));
        if epoch < self.committee.epoch() || !sealed.is_covered() {
            return Err(invalid);
        }
        if self.seal.as_ref() != Some(&sealed.seal) {
            let signers = self.committee_of(epoch)?;
            sealed.seal.check(&signers).map_err(Finding::Seal)?;
            self.seal = Some(sealed.seal);
        }
        Ok(sealed.cut)
    }

    /// In version 1, a block's results may have been signed again by any later committee.
    fn check_results(&self, results: &[CertifiedResults]) -> Result<SignedResults, Finding> {
        let mut committees = BTreeMap::from([(self.committee.epoch(), self.committee.clone())]);
        for epoch in results.iter().map(|signed| signed.statement.epoch) {
            if let Entry::Vacant(unknown) = committees.entry(epoch) {
                unknown.insert(self.committee_of(epoch)?);
            }
        }
        let check = |signed: &CertifiedResults| {
            signed.check(&committees[&signed.statement.epoch])?;
            Ok(signed.statement.results)
        };
        Ok(results.par_iter().map(|signed| (signed.statement.height, check(signed))).collect())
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
        let count = (last.0 - tip.0.0) as usize;
        tip = blocks.ok_or(Finding::MissingBlock)?.iter().take(count).try_fold(tip, child_of)?;
    }
    Ok(tip)
}

fn child_of(
    parent: (Height, BlockDigest),
    block: &Arc<Block>,
) -> Result<(Height, BlockDigest), Finding> {
    let is_child = (block.height(), block.header().parent) == (parent.0.next(), parent.1);
    if is_child { Ok((block.height(), block.digest())) } else { Err(Finding::Fork) }
}
