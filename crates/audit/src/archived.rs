//! The history in an archive alone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_history::{Archive, Caching, Error, GROUP_CUTS, Item};
use tidewater_protocol::{
    Batch, BatchDigest, Block, CertifiedHandover, CertifiedSeal, Cut, Epoch, Height, MerkleTree,
    SealedCut,
};

use crate::chunks::OpenChunk;
use crate::{Kept, Source, SourceError, Stretch};

/// An archive's chunks up to its newest seal, and then its furthest ending.
#[derive(Clone)]
pub struct ArchivedHistory {
    archive: Arc<Archive>,
    handovers: Vec<CertifiedHandover>,
    cuts: Arc<Vec<Cut>>,
    /// With the tree over the cuts that it covers.
    seal: Option<(CertifiedSeal, Arc<MerkleTree>)>,
    ending: Vec<Stretch>,
    batches: BTreeMap<BatchDigest, Batch>,
    chunk: OpenChunk,
}

impl ArchivedHistory {
    /// Reads all but the chunks.
    pub fn open(archive: Archive) -> Result<Self, Error> {
        let handovers = (1..).map_while(|epoch| archive.handover(Epoch(epoch)).transpose());
        let handovers = handovers.collect::<Result<Vec<_>, _>>()?;
        // Listed first, so that a running validator's next seal makes it old and not early.
        let mut endings = archive.endings_up_to(Epoch(handovers.len() as u32))?;
        let seal_name = archive.seals()?.next().transpose()?;
        let (cuts, seal, ending, batches, chunk) = Default::default();
        let mut history =
            Self { archive: archive.into(), handovers, cuts, seal, ending, batches, chunk };
        seal_name.iter().try_for_each(|(_, name)| history.read(name))?;
        for (height, name) in &mut endings {
            *height = history.end_of(Archive::epoch_of_ending(name)).min(*height);
        }
        endings.sort_by_key(|(height, _)| Reverse(*height));
        endings.retain(|(height, name)| {
            *height >= history.chunked_height() && !history.is_undone(name)
        });
        let mut names = endings.iter().map(|(_, name)| name);
        names.next().into_iter().try_for_each(|name| history.read(name))?;
        names.try_for_each(|name| history.add_batches(name))?;
        Ok(history)
    }

    /// The newest epoch whose handover it holds.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.handovers.len() as u32)
    }

    /// The greatest height in the log that an object which was written in `epoch` can speak for.
    fn end_of(&self, epoch: Option<Epoch>) -> Height {
        let handover = epoch.and_then(|it| self.handovers.get(it.0 as usize));
        handover.map_or(Height(u64::MAX), |it| it.statement.last.height)
    }

    /// Whether an ending is emptied or has other cuts than the seal, as after `accept-loss`. No rebuild takes it either.
    fn is_undone(&self, ending: &str) -> bool {
        let first = self.archive.items(ending).next();
        let Some(Ok(Item::Cuts(cuts))) = &first else { return first.is_none() };
        cuts.iter().any(|cut| self.cuts.get(cut.number.0 as usize).is_some_and(|it| it != cut))
    }

    /// Takes from an older ending the batches that the furthest lacks.
    fn add_batches(&mut self, name: &str) -> Result<(), Error> {
        let headers = self.ending.iter().flat_map(|it| &it.blocks).flat_map(|it| it.batches());
        let mut lacking = BTreeSet::from_iter(headers.map(|it| it.digest()));
        lacking.retain(|digest| !self.batches.contains_key(digest));
        let mut items = self.archive.items(name);
        while !lacking.is_empty()
            && let Some(item) = items.next()
        {
            if let Item::Batch(batch) = item?
                && lacking.remove(&batch.digest())
            {
                self.batches.insert(batch.digest(), batch);
            }
        }
        Ok(())
    }

    fn read(&mut self, name: &str) -> Result<(), Error> {
        let mut seal = None;
        self.ending.clear();
        for item in self.archive.items(name) {
            match item? {
                Item::Seal(read) => seal = Some(read),
                Item::Cuts(newest) => self.add_cuts(newest)?,
                Item::Blocks(blocks, proof) => {
                    self.ending.push(Stretch { blocks, proof, ..Stretch::default() });
                }
                Item::Batch(batch) => _ = self.batches.insert(batch.digest(), batch),
                Item::Results(results) => {
                    self.ending.last_mut().ok_or(Error::damaged(name, 0))?.results.push(results);
                }
                Item::Handover(_) | Item::Votes(_) | Item::Record(_) => {}
            }
        }
        let epoch = seal.as_ref().map(|it| it.statement.epoch).or(Archive::epoch_of_ending(name));
        self.cut_ending_off_after(self.end_of(epoch));
        if let Some(seal) = seal {
            let covered = self.cuts.get(..=seal.statement.seal.cut.0 as usize);
            let leaves = covered.ok_or(Error::damaged(name, 0))?.iter().map(Cut::leaf).collect();
            self.seal = Some((seal, MerkleTree::new(leaves).into()));
        }
        Ok(())
    }

    /// Ordering runs ahead, so an epoch's commits may go on beyond its `last` block. The blocks up to
    /// that one are proven by the handover.
    fn cut_ending_off_after(&mut self, last: Height) {
        for stretch in &mut self.ending {
            stretch.blocks.retain(|block| block.height() <= last);
            stretch.proof.take_if(|proof| proof.statement.0.height > last);
        }
    }

    /// The ending's blocks from `first` to their proof, if it has that block.
    fn ending_from(&self, first: Height) -> Option<Stretch> {
        let holds = |it: &&Stretch| it.blocks.iter().any(|block| block.height() == first);
        let mut stretch = self.ending.iter().find(holds)?.clone();
        stretch.blocks.retain(|block| block.height() >= first);
        Some(stretch)
    }

    fn has_batches_of(&self, block: &Block) -> bool {
        block.batches().iter().all(|it| self.batches.contains_key(&it.digest()))
    }

    /// Adds the cuts up to the last of `newest`, but only each in its own place.
    fn add_cuts(&mut self, newest: Vec<Cut>) -> Result<(), Error> {
        let groups = self.cuts.len() as u64 / GROUP_CUTS
            ..newest.first().map_or(0, |it| it.number.0) / GROUP_CUTS;
        for cuts in groups.map(|group| self.archive.cuts(group)).chain([Ok(newest)]) {
            for cut in cuts? {
                if cut.number.0 == self.cuts.len() as u64 {
                    Arc::make_mut(&mut self.cuts).push(cut);
                }
            }
        }
        Ok(())
    }

    fn chunked_height(&self) -> Height {
        self.cuts.last().map_or(Height(0), |cut| cut.last_height)
    }
}

impl Source for ArchivedHistory {
    /// A validator that was behind at its stop had blocks whose batches it had yet to fetch.
    fn height(&mut self) -> Result<Height, SourceError> {
        let chunked = self.chunked_height();
        let blocks =
            self.ending.iter().flat_map(|it| &it.blocks).filter(|it| it.height() > chunked);
        let complete = blocks.take_while(|block| self.has_batches_of(block));
        Ok(complete.last().map_or(chunked, |block| block.height()))
    }

    fn stretch(&mut self, first: Height) -> Result<Option<Stretch>, SourceError> {
        let cut = self.cuts.get(self.cuts.partition_point(|cut| cut.last_height < first));
        let Some(&cut) = cut else { return Ok(self.ending_from(first)) };
        let covering = self.seal.as_ref().filter(|(seal, _)| cut.number <= seal.statement.seal.cut);
        let sealed = covering.map(|(seal, tree)| SealedCut {
            cut,
            path: tree.path(cut.number.0 as usize),
            seal: seal.clone(),
        });
        // As in a rebuild, the ending comes before a chunk without a seal, which may be on its way.
        let is_complete = |it: &Stretch| {
            it.blocks
                .iter()
                .all(|it| it.height() > self.chunked_height() || self.has_batches_of(it))
        };
        if sealed.is_none()
            && let Some(stretch) = self.ending_from(first).filter(is_complete)
        {
            return Ok(Some(stretch));
        }
        let copies = |id| Ok(vec![self.archive.pages(id, Caching::Bypassed)]);
        let next = self.cuts.get(cut.number.next().0 as usize).copied();
        let mut stretch = self.chunk.stretch((&cut, sealed), (first, next), copies)?;
        // A chunk holds no commit, so without a seal only the ending proves its last block.
        if let Some(last) = stretch.blocks.last().filter(|_| stretch.sealed.is_none())
            && let Some(rest) = self.ending_from(last.height())
            && rest.blocks[0] == *last
        {
            stretch.blocks.extend(rest.blocks.into_iter().skip(1));
            (stretch.proof, stretch.results) = (rest.proof, rest.results);
        }
        Ok(Some(stretch))
    }

    fn handovers(&mut self, after: Epoch) -> Result<Vec<CertifiedHandover>, SourceError> {
        Ok(self.handovers.get(after.0 as usize..).unwrap_or_default().to_vec())
    }

    fn batches(&mut self, digests: &[BatchDigest]) -> Result<Vec<Batch>, SourceError> {
        let mut batches = self.chunk.batches(digests)?;
        batches.extend(digests.get(batches.len()).and_then(|it| self.batches.get(it)).cloned());
        Ok(batches)
    }

    fn may_end_at(&self, last: Height) -> bool {
        let mut results = self.ending.iter().flat_map(|it| &it.results);
        self.chunked_height() <= last && results.all(|it| it.statement.height <= last)
    }

    fn kept(&self) -> Result<Vec<Kept>, SourceError> {
        Kept::all(&self.archive, |number| Ok(self.cuts.get(number.0 as usize).copied()))
    }

    fn archive(&self) -> Option<&Archive> {
        Some(&self.archive)
    }

    fn fork(&self) -> Option<Box<dyn Source + Send>> {
        Some(Box::new(self.clone()))
    }
}
