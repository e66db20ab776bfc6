//! The history in a data folder.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_history::{Archive, Caching, FileId, FileKind, GROUP_CUTS, Pages, Shelf, Table};
use tidewater_protocol::{Batch, BatchDigest, CertifiedHandover, CutNumber, Epoch, Height, Seal};
use tidewater_storage::{Error, Store};

use crate::chunks::OpenChunk;
use crate::{Kept, Source, SourceError, Stretch};

/// How much of the write log is read at a time.
const STRETCH_BYTES: usize = 1 << 20;

/// A stopped validator's chunks and write log.
#[derive(Clone)]
pub struct DataFolder {
    store: Store,
    shelf: Shelf,
    table: Arc<Table>,
    archive: Option<Arc<Archive>>,
    chunk: OpenChunk,
}

impl DataFolder {
    /// With an archive, the copies of chunks that are there are read too.
    pub fn new(store: Store, archive: Option<Archive>) -> Self {
        let shelf = Shelf::new(store.disk(), 0);
        Self {
            store,
            table: Table::open(shelf.clone()).into(),
            shelf,
            archive: archive.map(Arc::new),
            chunk: OpenChunk::default(),
        }
    }
}

fn copies(shelf: &Shelf, archive: Option<&Archive>, id: FileId) -> Result<Vec<Pages>, Error> {
    let local = shelf.pages(id, Caching::Bypassed);
    let Some(archive) = archive else { return Ok(vec![local]) };
    let archived = archive.pages(id, Caching::Bypassed);
    if !shelf.has(id) {
        return Ok(vec![archived]);
    }
    let is_listed =
        archive.list_chunks(id.number.0 / GROUP_CUTS)?.iter().any(|it| it.hash == id.hash);
    Ok(if is_listed { vec![local, archived] } else { vec![local] })
}

impl Source for DataFolder {
    /// Batches are fetched after their commit, so only an executed block is sure to have them. A cut,
    /// a checkpoint or signed results show that a block was executed.
    fn height(&mut self) -> Result<Height, SourceError> {
        let store = &self.store;
        let cut = self.table.newest().map(|cut| cut.last_height);
        let mut reached = cut.max(store.checkpoints()?.pop()).unwrap_or_default();
        let committed = store.last_commit()?.map_or(Height(0), |commit| commit.tip().height);
        for height in (reached.0 + 1..=committed.max(store.root_height()).0).map(Height) {
            let Some(block) = store.block(height)? else { continue };
            let mut digests = block.batches().iter().map(|it| it.digest());
            let is_complete = digests.all(|digest| store.has_batch(digest).unwrap_or(true));
            if (is_complete && height == reached.next())
                || matches!(store.results(height), Ok(Some(_)))
            {
                reached = height;
            }
        }
        Ok(reached)
    }

    fn stretch(&mut self, first: Height) -> Result<Option<Stretch>, SourceError> {
        let Self { store, shelf, table, archive, chunk } = self;
        if let Some(cut) = table.by_height(first)? {
            let sealed = table.sealed(cut, store.newest_seal())?;
            if sealed.is_some() || store.block(first)?.is_none() {
                let copies = |id| copies(shelf, archive.as_deref(), id);
                let next = table.get(cut.number.next()).ok().flatten();
                return Ok(Some(chunk.stretch((&cut, sealed), (first, next), copies)?));
            }
        }
        let (blocks, proof) = store.final_blocks_from(first, STRETCH_BYTES)?;
        let results = store.results_of(&blocks)?;
        Ok((!blocks.is_empty()).then_some(Stretch { blocks, proof, sealed: None, results }))
    }

    fn handovers(&mut self, after: Epoch) -> Result<Vec<CertifiedHandover>, SourceError> {
        let all = if after < self.store.epoch() { self.store.handovers() } else { Vec::new() };
        Ok(all.into_iter().filter(|it| it.statement.epoch > after).collect())
    }

    fn batches(&mut self, digests: &[BatchDigest]) -> Result<Vec<Batch>, SourceError> {
        let mut batches = self.chunk.batches(digests)?;
        if let Some(&first) = digests.first().filter(|_| batches.is_empty()) {
            batches.extend(self.store.batch(first)?);
        }
        Ok(batches)
    }

    fn may_end_at(&self, last: Height) -> bool {
        let Self { store, table, .. } = self;
        let later = (last.next().0..).map(Height).take_while(|&it| store.holds_block(it));
        table.newest().is_none_or(|cut| cut.last_height <= last)
            && store.checkpoints().is_ok_and(|all| all.last() <= Some(&last))
            && later.map(|it| store.results(it)).all(|it| matches!(it, Ok(None)))
    }

    fn unarchived_chunk(&self, end: CutNumber) -> Result<Option<FileId>, SourceError> {
        let Some(archive) = &self.archive else { return Ok(None) };
        let (pieces, mut local) = (archive.piece_numbers()?, BTreeMap::<_, Vec<_>>::new());
        for file in self.shelf.names(FileKind::Chunk)?.iter().filter(|it| it.number < end) {
            let id = self.table.get(file.number)?.as_ref().map(FileId::chunk);
            let group = local.entry(file.number.0 / GROUP_CUTS).or_default();
            group.extend(id.filter(|id| id.hash == file.hash));
        }
        for (group, mut lacking) in local {
            let listed = archive.list_chunks(group)?;
            lacking.retain(|id| !listed.contains(id));
            // A member's pieces change with the committee, so any one shows that a chunk is coded.
            for piece in pieces.iter() {
                let uncoded = archive.without_pieces(&lacking, [piece].into_iter().collect())?;
                lacking.retain(|id| uncoded.contains(id));
            }
            if let Some(&id) = lacking.first() {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    fn kept(&self) -> Result<Vec<Kept>, SourceError> {
        let of = |archive| Kept::all(archive, |number| self.table.get(number));
        self.archive.as_ref().map_or(Ok(Vec::new()), of)
    }

    fn archive(&self) -> Option<&Archive> {
        self.archive.as_deref()
    }

    fn newest_seal(&self) -> Option<Seal> {
        self.store.newest_seal().map(|it| it.statement.seal)
    }

    fn fork(&self) -> Option<Box<dyn Source + Send>> {
        Some(Box::new(self.clone()))
    }
}
