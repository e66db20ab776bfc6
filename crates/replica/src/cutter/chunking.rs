//! Writing one chunk while its blocks are still being executed. Their batches are then in the
//! store's cache, and the disk sees a steady trickle in place of a burst at the cut.

use std::time::Duration;

use bytes::Bytes;
use tidewater_history::{ChunkWriter, Draft, FileId, Movements, Sums};
use tidewater_ledger::{Bucket, Fingerprint};
use tidewater_protocol::{BlockResults, Cut, CutNumber, Digest, Height, Position};
use tidewater_storage::Error;

use crate::checkpoint::{STEP_BYTES, Step};
use crate::shared::Shared;
use crate::uncut::Uncut;

/// About a megabyte.
const IDS_AT_A_TIME: usize = 1 << 15;
/// A little more than a chunk takes for one transfer beside its own bytes, or for one block.
const OVERHEAD_BYTES: u64 = 100;

type Ids = Box<dyn Iterator<Item = (Fingerprint, Position)> + Send>;

pub(super) struct Chunking {
    number: CutNumber,
    before: BlockResults,
    stage: Stage,
    /// The next block, and its next batch.
    next: (Height, usize),
    /// The next bucket, and what is left of its ids once it has been begun.
    bucket: Bucket,
    ids: Option<Ids>,
    /// Pages stay here until the disk has taken them.
    unwritten: Bytes,
    draft: Option<Draft>,
    movements: Movements,
    /// Since the chunker last took this count.
    pub written_bytes: usize,
}

enum Stage {
    Adding(Box<ChunkWriter>),
    Publishing(Box<Cut>, Sums),
}

impl Chunking {
    pub fn new(number: CutNumber, before: BlockResults) -> Self {
        Self {
            number,
            before,
            stage: Stage::Adding(ChunkWriter::new(number, &before).into()),
            next: (before.height.next(), 0),
            bucket: Bucket::at(before.timestamp),
            ids: None,
            unwritten: Bytes::new(),
            draft: None,
            movements: Movements::new(before.next_position()),
            written_bytes: 0,
        }
    }

    /// How far it is behind execution, by the blocks' time.
    pub fn lag(&self, uncut: &Uncut) -> Duration {
        let ends = uncut.at_height(self.next.0).zip(uncut.blocks.back());
        ends.map(|(next, last)| last.results.timestamp.since(next.results.timestamp))
            .unwrap_or_default()
    }

    /// About how much more it would write if the cut came now.
    pub fn owed_bytes(&self, shared: &Shared) -> u64 {
        if self.number.0 < shared.history.table().count() {
            return 0;
        }
        let uncut = shared.uncut.read();
        let waiting = uncut.blocks.iter().rev().take_while(|it| it.results.height >= self.next.0);
        let headers = waiting.flat_map(|record| record.block.batches());
        let newest = uncut.blocks.back().map_or(self.before, |record| record.results);
        let items = (newest.next_position().0 - self.before.next_position().0)
            + (newest.height.0 - self.before.height.0);
        let buffered_bytes = match &self.stage {
            Stage::Adding(writer) => writer.buffered_bytes() + writer.books_bytes() as usize,
            Stage::Publishing(..) => 0,
        };
        headers.map(|it| u64::from(it.size_bytes)).sum::<u64>()
            + items * OVERHEAD_BYTES
            + (buffered_bytes + self.unwritten.len()) as u64
    }

    /// After an error that is not fatal, the next step goes on from the same place.
    pub fn step(&mut self, shared: &Shared) -> Result<Step<Cut>, Error> {
        let is_to_remake = |id: FileId| {
            shared.doubts.lost().contains(&id)
                && (self.draft.is_some()
                    || shared.store.require_room_for_bulk(id.size_bytes).is_ok())
                && !shared.store.is_full()
        };
        let known = shared.found(shared.history.table().get(self.number));
        if let Some(known) = known.filter(|it| !is_to_remake(FileId::chunk(it))) {
            return self.compare_with(known, &shared.uncut.read());
        }
        while self.unwritten.is_empty()
            && let Stage::Adding(writer) = &mut self.stage
        {
            if writer.buffered_bytes() >= STEP_BYTES {
                self.unwritten = writer.take();
            } else if self.add(shared).is_none() {
                return Ok(Step::Waiting);
            }
        }
        let draft = match &mut self.draft {
            Some(draft) => draft,
            None => self.draft.insert(shared.history.shelf().draft("chunk")?),
        };
        if !self.unwritten.is_empty() {
            draft.append(&self.unwritten)?;
            self.written_bytes += std::mem::take(&mut self.unwritten).len();
        }
        let Stage::Publishing(cut, sums) = &self.stage else { return Ok(Step::Advanced) };
        draft.publish(FileId::chunk(cut))?;
        // A seal says that its signers hold the chunk, and only now can it be made again without a restart.
        let sampled_bytes = shared.store.options().sampled_bytes;
        if shared.history.shelf().sample_new(FileId::chunk(cut), sampled_bytes).is_err() {
            tracing::warn!(number = self.number.0, "a new chunk does not read back");
            *self = Self::new(self.number, self.before);
            return Ok(Step::Waiting);
        }
        shared.history.shelf().keep_sums(FileId::chunk(cut), sums.clone());
        let next = Movements::new(cut.next_position);
        shared.history.keep_movements(cut, std::mem::replace(&mut self.movements, next));
        Ok(Step::Complete(**cut))
    }

    /// After a restart. The same results make the same chunk, so its batches need no second read.
    fn compare_with(&self, known: Cut, uncut: &Uncut) -> Result<Step<Cut>, Error> {
        let Some(due) = uncut.due.iter().find(|due| due.last.height > self.before.height) else {
            return Ok(Step::Waiting);
        };
        let trees = uncut.trees_up_to(due.last.height).unwrap_or_default();
        if trees.last().map(|(_, tree)| tree.root()) != Some(known.results) {
            return Err(Error::Forked(due.last.height));
        }
        Ok(Step::Complete(Cut { checkpoint: Digest::default(), ..known }))
    }

    /// Adds the next batch, block or ids, or ends the chunk. `None` if it has to wait.
    fn add(&mut self, shared: &Shared) -> Option<()> {
        let Stage::Adding(writer) = &mut self.stage else { return None };
        let (uncut, (height, index)) = (shared.uncut.read(), self.next);
        let due = uncut.due.iter().find(|due| due.last.height > self.before.height);
        let Some(due) = due.filter(|due| due.last.height < height).cloned() else {
            let record = uncut.at_height(height)?;
            drop(uncut);
            if let Some(header) = record.block.batches().get(index) {
                let batch = shared.committed_batch(header)?;
                writer.add_batch(&batch, &record.batches[index]);
                self.movements.add_batch(&batch, &record.batches[index]);
                shared.store.on_chunked(header.digest());
                self.next = (height, index + 1);
            } else {
                writer.add_block(&record);
                self.movements.add_block(&record.results);
                self.movements.add_books(record.books.iter().map(|page| page.book));
                self.next = (height.next(), 0);
            }
            return Some(());
        };
        let sealed = uncut.ids.range(self.bucket..Bucket::at(due.last.timestamp)).next();
        let sealed = sealed.map(|(_, ids)| ids.clone());
        drop(uncut);
        if let Some(sealed) = sealed {
            self.bucket = sealed.bucket;
            let ids = self.ids.get_or_insert_with(|| Box::new(sealed.sorted()));
            let part: Vec<_> = ids.take(IDS_AT_A_TIME).collect();
            let is_last = part.len() < IDS_AT_A_TIME;
            writer.add_ids(self.bucket, part);
            if is_last {
                (self.bucket, self.ids) = (Bucket(self.bucket.0 + 1), None);
            }
        } else {
            let sums = writer.sums();
            let (cut, rest) = std::mem::take(&mut **writer).finish(due.epoch);
            (self.stage, self.unwritten) = (Stage::Publishing(cut.into(), sums), rest.into());
        }
        Some(())
    }
}
