//! Filling a data folder from the validator's own archive, without any peer (A3).
//!
//! Nothing is executed here. Afterwards the folder is like the one that was lost, without its local
//! chunks and its newest checkpoints, so a start replays from the archive. Each step can be repeated,
//! and the votes come last, so that a start which is cut short goes on at the next.
//!
//! An archive cannot show that nothing followed it. Only the mark can tell that (S7).

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_history::{
    Archive, Caching, Chunk, FileId, FileKind, GROUP_CUTS, Item, Lack, Shelf, Table, in_waves,
};
use tidewater_protocol::{
    Batch, BatchDigest, Block, BlockDigest, CertifiedSeal, Commit, CommitCertificate, Committee,
    Cut, CutNumber, CutRanges, Digest, Epochs, Height, Seal, codec,
};
use tidewater_storage::{Error, Store, VotingEntry};

use crate::checkpoint::take_from_archive;

/// How many seals are tried, if the newest are spoiled.
const MOST_TRIES: usize = 16;
/// Batches are synced in groups of this size.
const GROUP_BYTES: usize = 8 << 20;

/// What a start does: [`take_up_all`], unless the folder has a vote. Then it asks the archive only
/// for handovers that the folder has lost.
pub fn take_up(
    store: &Store,
    table: &Table,
    archive: &Archive,
    founders: Arc<Committee>,
) -> Result<Vec<String>, Error> {
    let Some(voted_in) = store.votes()?.iter().map(|it| it.epoch).max() else {
        return take_up_all(store, table, archive, founders);
    };
    let sealed_in = store.newest_seal().map_or(voted_in, |it| it.statement.epoch);
    if voted_in.max(sealed_in) > store.epoch() {
        take_handovers(store, archive, founders)?;
    }
    Ok(Vec::new())
}

/// Adds to a folder what its archive holds beyond it, verified from `founders`. An archive that cannot
/// be read is [`Error::Unavailable`].
///
/// Returns the names of the objects that it has passed over as spoiled, although they may lead further.
pub fn take_up_all(
    store: &Store,
    table: &Table,
    archive: &Archive,
    founders: Arc<Committee>,
) -> Result<Vec<String>, Error> {
    let lacks = archive.inventory()?.lacks;
    if let Some(lack) = lacks.first() {
        tracing::error!(%lack, "the archive lacks something, so the rebuild may need peers");
    }
    // A folder with a history of its own must not trade that for a seal which nothing leads to.
    let has_history = !store.votes()?.is_empty();
    let lacking = lacks.iter().filter_map(|lack| match lack {
        Lack::File(id) if has_history && id.kind == FileKind::Chunk => Some(id.number),
        _ => None,
    });
    let gap = lacking.filter(|it| it.0 >= table.count()).min();
    let committed = store.last_commit_height()?;
    let epochs = take_handovers(store, archive, founders)?;
    let endings = archive.endings_up_to(store.epoch())?;
    let (named, votes, bridged, spoiled, is_unsure) = Default::default();
    let mut folder =
        Folder { store, table, archive, epochs, named, votes, bridged, spoiled, is_unsure };
    for seal in archive.seals()?.take(MOST_TRIES) {
        let (cut, name) = seal?;
        let is_known = store.newest_seal().is_some_and(|it| it.statement.seal.cut >= cut);
        let is_in_reach = gap.is_none_or(|gap| cut < gap);
        if is_known || (is_in_reach && unless_spoiled(folder.take_seal(&name))?.is_some()) {
            break;
        }
        folder.spoiled.push(name);
        folder.is_unsure = true;
    }
    let root = folder.epochs.newest().root();
    unless_spoiled(folder.take_unsealed_chunks((root.height, root.digest)))?;
    let gained = folder.take_endings(&endings)?.filter(|&it| Some(it) > committed);
    store.sync()?;
    // An ending's votes must not replace newer ones. It has none for the blocks that it commits.
    let newest = |votes: &[VotingEntry]| votes.iter().map(|it| (it.epoch, it.keep_until)).max();
    let archived = newest(&folder.votes).map(|it| (it.0, it.1.max(gained.unwrap_or_default())));
    if archived > newest(&store.votes()?) {
        store.open_voting_log()?.0.append(folder.votes)?;
    }
    Ok(folder.spoiled)
}

fn take_handovers(
    store: &Store,
    archive: &Archive,
    founders: Arc<Committee>,
) -> Result<Epochs, Error> {
    let mut epochs = Epochs::assume(founders, store.handovers());
    while let Some(Some(handover)) = unless_spoiled(archive.handover(store.epoch().next()))?
        && epochs.extend(handover.clone()).is_ok()
    {
        store.put_handover(&handover)?;
    }
    Ok(epochs)
}

fn unless_spoiled<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(error @ Error::Damaged { .. }) => {
            tracing::error!(%error, "passing over an object in the archive");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

struct Folder<'a> {
    store: &'a Store,
    table: &'a Table,
    archive: &'a Archive,
    epochs: Epochs,
    /// The batches of the blocks that have been proven.
    named: BTreeSet<BatchDigest>,
    /// From the first object that had any.
    votes: Vec<VotingEntry>,
    /// The last block that was taken from a chunk without a seal.
    bridged: Option<(Height, BlockDigest)>,
    /// The seals and endings that have been passed over.
    spoiled: Vec<String>,
    /// Whether a seal or an ending could not be read. An ending of another log leaves no such doubt.
    is_unsure: bool,
}

impl Folder<'_> {
    fn last_cut(&self) -> (Height, BlockDigest) {
        let root = self.epochs.first().root();
        self.table.newest().map_or((root.height, root.digest), |it| (it.last_height, it.last_block))
    }

    /// Where the blocks of an ending go on from.
    fn start(&self) -> (Height, BlockDigest) {
        self.bridged.unwrap_or(self.last_cut())
    }

    /// An ending may be short of blocks, batches or votes, and must not hide one that has them.
    /// Returns the height of the furthest that is of this log.
    fn take_endings(&mut self, endings: &[(Height, String)]) -> Result<Option<Height>, Error> {
        let reached = self.last_cut().0.max(self.store.checkpoints()?.pop().unwrap_or_default());
        let mut taken = None;
        for (height, name) in endings.iter().filter(|(height, _)| *height >= reached) {
            if Some(*height) <= taken && self.is_complete() {
                continue;
            }
            let is_ours = unless_spoiled(self.take_log(name))?;
            self.is_unsure |= is_ours.is_none();
            if is_ours == Some(true) {
                tracing::info!(ending = name, "took up the archive");
                taken = taken.max(Some(*height));
            } else {
                self.spoiled.push(name.clone());
            }
        }
        Ok(taken)
    }

    fn is_complete(&self) -> bool {
        !self.votes.is_empty() && self.named.iter().all(|&it| self.store.holds_batch(it))
    }

    /// Fills the write log from the last cut to the block `last`, out of chunks (A5). A handover or a
    /// commit must prove that block. Each block proves its parent, so they are taken from the last on.
    fn take_unsealed_chunks(&mut self, last: (Height, BlockDigest)) -> Result<(), Error> {
        let (store, start) = (self.store, self.last_cut());
        if last.0 <= self.start().0 {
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

    /// The table may not fit in memory. So it is read twice: to verify it, and to store it.
    fn take_seal(&mut self, name: &str) -> Result<(), Error> {
        let (mut items, spoiled) = (self.archive.items(name), || Error::damaged(name, 0));
        let (Some(Item::Seal(seal)), Some(Item::Cuts(newest))) =
            (items.next().transpose()?, items.next().transpose()?)
        else {
            return Err(spoiled());
        };
        let hashes = self.verify_table(&seal, &newest)?.ok_or_else(spoiled)?;
        for (cuts, hash) in self.groups(hashes.len() as u64).zip(hashes) {
            let cuts = Some(cuts?).filter(|cuts| hash_of(cuts) == hash);
            self.table.append(cuts.ok_or_else(spoiled)?)?;
        }
        self.table.append(newest)?;
        let archive = (self.archive as _, |file| self.archive.pages(file, Caching::Bypassed));
        let end = seal.statement.seal.cut.next();
        let newest = self.archive.checkpoints()?.next().transpose()?.map(|(number, _)| number);
        let own = self.store.checkpoints()?.pop().map(|it| self.table.by_height(it)).transpose()?;
        if own.flatten().map(|cut| cut.number) < newest {
            take_from_archive(self.store, self.table, archive, self.epochs.newest(), end)?;
        }
        unless_spoiled(self.take_log(name))?;
        self.store.sync()?;
        self.store.put_seal(&seal)
    }

    fn groups(&self, count: u64) -> impl Iterator<Item = Result<Vec<Cut>, Error>> {
        let archive = self.archive;
        in_waves(0..count, move |&group| archive.cuts(group))
    }

    /// The hash of each full group of cuts, if they and `newest` are what a quorum has sealed.
    fn verify_table(
        &self,
        seal: &CertifiedSeal,
        newest: &[Cut],
    ) -> Result<Option<Vec<Digest>>, Error> {
        let signers = self.epochs.committee(seal.statement.epoch);
        // Retired keys must not seal what came after them.
        let next = self.epochs.handovers_after(seal.statement.epoch).first();
        let is_late = next.is_some_and(|it| it.statement.last.height < seal.statement.seal.height);
        if is_late || signers.is_none_or(|signers| seal.check(&signers).is_err()) {
            return Ok(None);
        }
        let (mut ranges, mut hashes) = (CutRanges::default(), Vec::new());
        for cuts in self.groups(seal.statement.seal.cut.0 / GROUP_CUTS) {
            let cuts = cuts?;
            cuts.iter().for_each(|cut| _ = ranges.history.push(cut.leaf()));
            hashes.push(hash_of(&cuts));
        }
        newest.iter().for_each(|cut| _ = ranges.history.push(cut.leaf()));
        let Seal { history_root, height, .. } = seal.statement.seal;
        let ends_there = newest.last().is_some_and(|cut| cut.last_height == height);
        Ok((ends_there && ranges.history.root() == history_root).then_some(hashes))
    }

    /// Stores the blocks that follow the last cut, as far as they are proven. What no quorum has signed
    /// is taken only from an object that this validator wrote. Says whether the object is of this log.
    fn take_log(&mut self, name: &str) -> Result<bool, Error> {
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
                Item::Blocks(blocks, proof) if is_sound => {
                    is_sound = self.take_blocks(&mut tip, &mut unproven, blocks, proof)?;
                }
                Item::Batch(batch) if is_own || self.named.contains(&batch.digest()) => {
                    batches.add(batch, self.store)?;
                }
                Item::Batch(batch) => _ = unnamed.insert(batch.digest()),
                Item::Results(results) if is_own => self.store.put_results(&results)?,
                // After a vote no start looks again, and what seemed spoiled may be readable then.
                Item::Votes(_) if self.is_unsure => {}
                Item::Votes(votes) if is_own && unproven.is_empty() && self.votes.is_empty() => {
                    let entry = |(epoch, keep_until, body)| VotingEntry { epoch, keep_until, body };
                    self.votes = votes.into_iter().map(entry).collect();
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
                batches.add(batch, self.store)?;
            }
        }
        batches.write(self.store)?;
        // Ordering runs ahead, so an ending may go on beyond the last block of its epoch.
        let has_overrun = tip.0 >= self.epochs.newest().root().height
            && Archive::epoch_of_ending(name).is_some_and(|it| it < self.store.epoch());
        Ok(is_sound || has_overrun)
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
        for block in blocks.into_iter().filter(|block| block.height() >= first) {
            let own = (block.height(), block.digest());
            if own != *tip && (block.height(), block.header().parent) != (tip.0.next(), tip.1) {
                return Ok(false);
            }
            // The one or the other is of a log that `accept-loss` has undone.
            if matches!(self.store.block(own.0), Ok(Some(held)) if held.digest() != own.1) {
                return Ok(false);
            }
            *tip = own;
            unproven.push(block);
            if own == (root.height, root.digest) {
                self.note_proven(unproven);
                self.store.put_blocks(&std::mem::take(unproven))?;
            }
        }
        let Some(proof) = proof.filter(|_| tip.0 > root.height && !unproven.is_empty()) else {
            return Ok(true);
        };
        let commit = Commit { blocks: std::mem::take(unproven), proof };
        let Ok(commit) = commit.verify(self.epochs.newest()) else { return Ok(false) };
        self.note_proven(&commit.blocks);
        self.store.put_commit(&commit).map(|()| true)
    }

    fn note_proven(&mut self, blocks: &[Arc<Block>]) {
        let headers = blocks.iter().flat_map(|block| block.batches());
        self.named.extend(headers.map(|it| it.digest()));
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

fn hash_of(cuts: &[Cut]) -> Digest {
    Digest::blake3(&codec::encode(cuts))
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
