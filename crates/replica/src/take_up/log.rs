//! Filling the write log beyond the last cut: out of endings, and of chunks that have no seal.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_history::{Archive, Caching, Chunk, FileId, Item, Shelf};
use tidewater_protocol::{
    Batch, Block, BlockDigest, Commit, CommitCertificate, Cut, CutNumber, Height,
};
use tidewater_storage::{Error, Store, VotingEntry};

use super::{Folder, unless_spoiled};

/// Batches are synced in groups of this size.
const GROUP_BYTES: usize = 8 << 20;
/// Votes run ahead of commits, by far fewer blocks than this. So an ending just below the last cut may
/// have certificates from beyond it.
const VOTES_AHEAD: u64 = 1_024;

impl Folder<'_> {
    /// Where the blocks of an ending go on from.
    fn start(&self) -> (Height, BlockDigest) {
        self.bridged.unwrap_or(self.last_cut())
    }

    pub(super) fn take_blocks_up_to_the_handover(&mut self) -> Result<(), Error> {
        let root = self.epochs.newest().root();
        unless_spoiled(self.take_unsealed_chunks((root.height, root.digest))).map(drop)
    }

    /// Every ending counts. A later one may have come from an older folder, and may lack blocks, batches
    /// or votes that an earlier one has.
    pub(super) fn take_endings(&mut self) -> Result<(), Error> {
        let reached = self.last_cut().0.max(self.store.checkpoints()?.pop().unwrap_or_default());
        let mut endings = self.archive.endings_up_to(self.store.epoch())?;
        endings.retain(|(height, name)| {
            let is_of_this_epoch = Archive::epoch_of_ending(name) == Some(self.store.epoch());
            *height >= reached || (is_of_this_epoch && *height + VOTES_AHEAD >= reached)
        });
        if !endings.is_empty() {
            // Peers may have sent these blocks, without having their batches.
            let own = (self.last_cut().0.next().0..).map(|it| self.store.block(Height(it)));
            self.note_proven(&Vec::from_iter(own.map_while(|it| it.ok()?)));
        }
        for (height, name) in &endings {
            if self.shuns(name) {
                continue;
            }
            // `accept-loss` writes the furthest ending, and may have dropped votes that the others have.
            let takes_votes = self.votes.is_empty() || !self.may_hold_undone_blocks(name);
            match unless_spoiled(self.take_log(name, takes_votes.then_some(*height)))? {
                Some(true) if self.is_trial => self.take_votes()?,
                Some(true) => tracing::info!(ending = name, "took up the archive"),
                Some(false) if *height < reached => {}
                is_ours => self.pass_over(name, is_ours),
            }
            if self.is_trial && self.lacks_something {
                break;
            }
        }
        Ok(())
    }

    /// Fills the write log from the last cut to the block `last`, out of chunks (A5). A handover or a
    /// commit must prove that block. Each block proves its parent, so they are taken from the last on.
    fn take_unsealed_chunks(&mut self, last: (Height, BlockDigest)) -> Result<(), Error> {
        let (store, start) = (self.store, self.last_cut());
        if last.0 <= self.start().0 {
            return Ok(());
        }
        let is_held = |height| {
            let block = store.sound_block(Height(height));
            block.is_some_and(|it| it.height() < last.0 || it.digest() == last.1)
        };
        if (start.0.next().0..=last.0.0).all(is_held) {
            self.bridged = Some(last);
            return Ok(());
        }
        let chunks = self.archive.chunks_up_to(CutNumber(self.table.count()), last)?;
        // They may be of a log that has been undone.
        if self.ancestor_before(&chunks, last)? != start {
            return Ok(());
        }
        // Without room, an ending or the peers may still lead there.
        let size_bytes = chunks.iter().map(|it| it.size_bytes).fold(0, u64::saturating_add);
        if let Err(error) = store.require_room_for_bulk(size_bytes) {
            tracing::error!(%error, size_bytes, "passing over the chunks before a handover");
            return Ok(());
        }
        if !self.gains() {
            return Ok(());
        }
        let shelf = Shelf::new(store.disk(), store.options().reserve_bytes);
        let mut wanted = last;
        for id in chunks {
            // Each block and batch would take several requests.
            shelf.copy_from(&self.archive.pages(id, Caching::Bypassed))?;
            let chunk = Chunk::open(shelf.pages(id, Caching::Allowed));
            let taken = chunk.and_then(|chunk| take_ancestors(store, &chunk, wanted));
            shelf.remove(id)?;
            wanted = taken?;
        }
        self.bridged = (wanted == start).then_some(last).or(self.bridged);
        Ok(())
    }

    /// The block from which these chunks claim to lead to `wanted`.
    fn ancestor_before(
        &self,
        chunks: &[FileId],
        mut wanted: (Height, BlockDigest),
    ) -> Result<(Height, BlockDigest), Error> {
        for &id in chunks {
            let chunk = Chunk::open(self.archive.pages(id, Caching::Bypassed))?;
            if chunk.heights().contains(&wanted.0) && chunk.block(wanted.0)?.digest() == wanted.1 {
                let first = chunk.block(*chunk.heights().start())?;
                wanted = (Height(first.height().0.saturating_sub(1)), first.header().parent);
            }
        }
        Ok(wanted)
    }

    /// Stores the blocks that follow the last cut, as far as they are proven. What no quorum has signed
    /// is taken only from an object that this validator wrote. Says whether the object is of this log.
    ///
    /// Its votes count if its blocks reach `votes_at`. Nothing else shows which log they are of.
    pub(super) fn take_log(&mut self, name: &str, votes_at: Option<Height>) -> Result<bool, Error> {
        let (mut items, mut unnamed) = (self.archive.items(name), BTreeSet::new());
        let (mut tip, mut unproven) = (self.start(), Vec::new());
        let (mut batches, mut is_sound) = (Batches::default(), true);
        while let Some(item) = items.next() {
            if !matches!(item, Ok(Item::Batch(_) | Item::Results(_))) {
                batches.write(self.store)?;
            }
            // After blocks that are not in the log, only the batches of those before them count.
            let is_own = is_sound && items.is_own();
            match item? {
                Item::Cuts(cuts) => {
                    let differs = |cut: &Cut| matches!(self.table.get(cut.number), Ok(Some(own)) if own != *cut);
                    is_sound &= !cuts.last().is_some_and(differs)
                        && !cuts.iter().any(|it| self.contradicts(it));
                }
                Item::Blocks(blocks, proof) if is_sound => {
                    is_sound = self.take_blocks(&mut tip, &mut unproven, blocks, proof)?;
                }
                Item::Batch(batch) if self.named.contains(&batch.digest()) => {
                    self.take_named(batch, &mut batches)?;
                }
                // Neither is worth a start: no block needs this batch yet, and results can be signed again.
                Item::Batch(_) | Item::Results(_) if self.is_trial => {}
                Item::Batch(batch) if is_own => batches.add(batch, self.store)?,
                Item::Batch(batch) => _ = unnamed.insert(batch.digest()),
                Item::Results(results) if is_own => {
                    let held = self.store.results(results.statement.height).ok().flatten();
                    if held.is_none_or(|it| it.statement.epoch < results.statement.epoch) {
                        self.store.put_results(&results)?;
                    }
                }
                Item::Votes(votes)
                    if is_own && unproven.is_empty() && votes_at.is_some_and(|it| it <= tip.0) =>
                {
                    let entry = |(epoch, keep_until, body)| VotingEntry { epoch, keep_until, body };
                    self.votes.extend(votes.into_iter().map(entry));
                }
                _ => {}
            }
        }
        // In an epoch that has ended, a block's proof comes after its batches.
        unnamed.retain(|digest| self.named.contains(digest));
        let mut items = self.archive.items(name);
        while !unnamed.is_empty()
            && let Some(item) = items.next()
        {
            if let Item::Batch(batch) = item?
                && unnamed.remove(&batch.digest())
            {
                self.take_named(batch, &mut batches)?;
            }
        }
        batches.write(self.store)?;
        // Ordering runs ahead, so an ending may go on beyond the last block of its epoch.
        let next = Archive::epoch_of_ending(name).and_then(|it| self.epochs.committee(it.next()));
        Ok(is_sound || next.is_some_and(|it| tip.0 >= it.root().height))
    }

    /// Says whether they are in the log. Blocks of an ended epoch wait until they reach its handover.
    fn take_blocks(
        &mut self,
        tip: &mut (Height, BlockDigest),
        unproven: &mut Vec<Arc<Block>>,
        blocks: Vec<Arc<Block>>,
        proof: Option<CommitCertificate>,
    ) -> Result<bool, Error> {
        // An ending begins with the last block of a cut, whose seal may be lost.
        if let Some((first, proof)) = blocks.first().zip(proof.clone())
            && *tip == self.start()
            && first.height() > tip.0.max(self.epochs.newest().root().height.next())
            && (Commit { blocks: blocks.clone(), proof }).verify(self.epochs.newest()).is_ok()
        {
            self.take_unsealed_chunks((first.height(), first.digest()))?;
            *tip = self.start();
        }
        let (root, first) = (self.epochs.newest().root(), tip.0);
        if let Some((block, proof)) = blocks.last().zip(proof.as_ref())
            && block.height() < first
        {
            self.take_earlier_proof(block, proof)?;
        }
        for block in blocks {
            let own = (block.height(), block.digest());
            // The one or the other is of a log that `accept-loss` has undone.
            if matches!(self.store.block(own.0), Ok(Some(held)) if held.digest() != own.1) {
                return Ok(false);
            }
            if own.0 < first {
                continue;
            }
            if own != *tip && (block.height(), block.header().parent) != (tip.0.next(), tip.1) {
                return Ok(false);
            }
            *tip = own;
            unproven.push(block);
            if own == (root.height, root.digest) {
                let blocks = std::mem::take(unproven);
                self.note_proven(&blocks);
                if !self.is_trial {
                    self.store.put_blocks(&blocks)?;
                }
            }
        }
        let Some(proof) = proof.filter(|_| tip.0 > root.height && !unproven.is_empty()) else {
            return Ok(true);
        };
        let commit = Commit { blocks: std::mem::take(unproven), proof };
        // Each stop's ending repeats the one before, and signatures are dear to check.
        if commit.blocks.iter().all(|it| self.store.holds_block(it.height()))
            && matches!(self.store.commit_proof(tip.0), Ok(Some(_)))
        {
            self.note_proven(&commit.blocks);
            return Ok(true);
        }
        let Ok(commit) = commit.verify(self.epochs.newest()) else { return Ok(false) };
        self.note_proven(&commit.blocks);
        self.lacks_something |= Some(commit.tip().height) > self.store.last_commit_height()?;
        if !self.is_trial {
            self.store.put_commit(&commit)?;
        }
        Ok(true)
    }

    /// A chunk brings its blocks without proofs, and a drop keeps only what is proven (S12).
    fn take_earlier_proof(
        &self,
        block: &Arc<Block>,
        proof: &CommitCertificate,
    ) -> Result<(), Error> {
        let height = block.height();
        let is_wanted = !self.is_trial
            && height > self.last_cut().0.max(self.store.root_height())
            && self.store.sound_block(height).is_some_and(|held| held == *block)
            && !matches!(self.store.commit_proof(height), Ok(Some(_)));
        let commit =
            is_wanted.then(|| Commit { blocks: vec![block.clone()], proof: proof.clone() });
        let verified = commit.and_then(|it| it.verify(self.epochs.newest()).ok());
        verified.map_or(Ok(()), |it| self.store.put_commit(&it))
    }

    fn take_named(&mut self, batch: Batch, batches: &mut Batches) -> Result<(), Error> {
        if !self.store.holds_batch(batch.digest()) && self.gains() {
            batches.add(batch, self.store)?;
        }
        Ok(())
    }

    fn note_proven(&mut self, blocks: &[Arc<Block>]) {
        let chunked = self.last_cut().0;
        for block in blocks.iter().filter(|it| it.height() > chunked) {
            self.lacks_something |= !self.store.holds_block(block.height());
            self.named.extend(block.batches().iter().map(|it| it.digest()));
        }
    }
}

/// Stores the `wanted` block and its ancestors, as far as `chunk` has them. Returns the next one.
fn take_ancestors(
    store: &Store,
    chunk: &Chunk,
    mut wanted: (Height, BlockDigest),
) -> Result<(Height, BlockDigest), Error> {
    let mut batches = Batches::default();
    while wanted.0 > Height(0) && chunk.heights().contains(&wanted.0) {
        let block = chunk.block(wanted.0)?;
        if block.digest() != wanted.1 {
            break;
        }
        for digest in block.batches().iter().map(|it| it.digest()) {
            let batch = chunk.batch(digest)?.filter(|it| it.digest() == digest);
            batches
                .add(batch.ok_or_else(|| Error::damaged(&chunk.pages().id().name(), 0))?, store)?;
        }
        wanted = (wanted.0 - 1, block.header().parent);
        store.put_blocks(&[block])?;
    }
    batches.write(store).map(|()| wanted)
}

#[derive(Default)]
struct Batches {
    unwritten: Vec<Batch>,
    size_bytes: usize,
}

impl Batches {
    fn add(&mut self, batch: Batch, store: &Store) -> Result<(), Error> {
        if store.holds_batch(batch.digest()) {
            return Ok(());
        }
        self.size_bytes += batch.payload().len();
        self.unwritten.push(batch);
        if self.size_bytes < GROUP_BYTES { Ok(()) } else { self.write(store) }
    }

    fn write(&mut self, store: &Store) -> Result<(), Error> {
        let Self { unwritten, .. } = std::mem::take(self);
        if unwritten.is_empty() { Ok(()) } else { store.write_batches(&unwritten) }
    }
}
