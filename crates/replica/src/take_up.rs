//! Filling a data folder from the validator's own archive, without any peer (A3).
//!
//! Nothing is executed here. Afterwards the folder is like the one that was lost, without its local
//! chunks and its newest checkpoints, so a start replays from the archive. Each step can be repeated,
//! and the votes come last, so that a start which is cut short goes on at the next.
//!
//! An archive cannot show that nothing followed it. Only the mark can tell that (S7).

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_history::{Archive, Caching, GROUP_CUTS, Item, Table, in_waves};
use tidewater_protocol::{
    Batch, BatchDigest, Block, BlockDigest, CertifiedSeal, Commit, CommitCertificate, Committee,
    Cut, CutRanges, Digest, Epochs, Height, Seal, codec,
};
use tidewater_storage::{Error, Store, VotingEntry};

use crate::checkpoint::take_from_archive;

/// How many seals are tried, if the newest are spoiled.
const MOST_TRIES: usize = 16;
/// Batches are synced in groups of this size.
const GROUP_BYTES: usize = 8 << 20;

/// What a start does: [`take_up_all`], unless the folder has a vote.
pub fn take_up(
    store: &Store,
    table: &Table,
    archive: &Archive,
    founders: Arc<Committee>,
) -> Result<(), Error> {
    if store.votes()?.is_empty() { take_up_all(store, table, archive, founders) } else { Ok(()) }
}

/// Adds to a folder what its archive holds beyond it, verified from `founders`. What is spoiled is
/// passed over. An archive that cannot be read is [`Error::Unavailable`].
pub fn take_up_all(
    store: &Store,
    table: &Table,
    archive: &Archive,
    founders: Arc<Committee>,
) -> Result<(), Error> {
    let chunked = table.newest().map_or(Height(0), |cut| cut.last_height);
    let own_end = store.last_commit()?.map(|it| it.tip().height).max(Some(chunked));
    let voted_at = if store.votes()?.is_empty() { None } else { own_end };
    let endings = archive.endings()?;
    let mut epochs = Epochs::assume(founders, store.handovers());
    while let Some(Some(handover)) = unless_spoiled(archive.handover(store.epoch().next()))?
        && epochs.extend(handover.clone()).is_ok()
    {
        store.put_handover(&handover)?;
    }
    let mut folder =
        Folder { store, table, archive, epochs, named: BTreeSet::new(), votes: Vec::new() };
    for seal in archive.seals()?.take(MOST_TRIES) {
        let (cut, name) = seal?;
        let is_known = store.newest_seal().is_some_and(|it| it.statement.seal.cut >= cut);
        if is_known || unless_spoiled(folder.take_seal(&name))?.is_some() {
            break;
        }
    }
    let reached = folder.last_cut().0.max(store.checkpoints()?.pop().unwrap_or_default());
    // An ending's votes must not replace newer ones.
    let is_new = |height: Height| height >= reached && Some(height) > voted_at;
    for (_, name) in endings.iter().take_while(|(height, _)| is_new(*height)) {
        if unless_spoiled(folder.take_log(name))?.is_some() {
            tracing::info!(ending = name, "took up the archive");
            break;
        }
    }
    store.sync()?;
    if folder.votes.is_empty() { Ok(()) } else { store.open_voting_log()?.0.append(folder.votes) }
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
    /// From the last object that had any.
    votes: Vec<VotingEntry>,
}

impl Folder<'_> {
    fn last_cut(&self) -> (Height, BlockDigest) {
        let root = self.epochs.first().root();
        self.table.newest().map_or((root.height, root.digest), |it| (it.last_height, it.last_block))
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
    /// is taken only from an object that this validator wrote.
    fn take_log(&mut self, name: &str) -> Result<(), Error> {
        let (mut items, mut unnamed) = (self.archive.items(name), BTreeSet::new());
        let (mut tip, mut unproven) = (self.last_cut(), Vec::new());
        let mut batches = Batches::default();
        while let Some(item) = items.next() {
            if !matches!(item, Ok(Item::Batch(_) | Item::Results(_))) {
                batches.write(self.store)?;
            }
            match item? {
                Item::Blocks(blocks, proof) => {
                    let is_sound = self.take_blocks(&mut tip, &mut unproven, blocks, proof)?;
                    is_sound.then_some(()).ok_or_else(|| Error::damaged(name, 0))?;
                }
                Item::Batch(batch) if items.is_own() || self.named.contains(&batch.digest()) => {
                    batches.add(batch, self.store)?;
                }
                Item::Batch(batch) => _ = unnamed.insert(batch.digest()),
                Item::Results(results) if items.is_own() => self.store.put_results(&results)?,
                Item::Votes(votes) if items.is_own() && !votes.is_empty() => {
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
        batches.write(self.store)
    }

    /// Says whether they are in the log. Blocks of an ended epoch wait until they reach its handover.
    fn take_blocks(
        &mut self,
        tip: &mut (Height, BlockDigest),
        unproven: &mut Vec<Arc<Block>>,
        blocks: Vec<Arc<Block>>,
        proof: Option<CommitCertificate>,
    ) -> Result<bool, Error> {
        let (root, first) = (self.epochs.newest().root(), tip.0);
        for block in blocks.into_iter().filter(|block| block.height() >= first) {
            let own = (block.height(), block.digest());
            if own != *tip && (block.height(), block.header().parent) != (tip.0.next(), tip.1) {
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
        self.size_bytes += batch.payload().len();
        self.unwritten.push(batch);
        if self.size_bytes < GROUP_BYTES { Ok(()) } else { self.write(store) }
    }

    fn write(&mut self, store: &Store) -> Result<(), Error> {
        let Self { unwritten, .. } = std::mem::take(self);
        if unwritten.is_empty() { Ok(()) } else { store.write_batches(&unwritten) }
    }
}
