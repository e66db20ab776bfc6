//! The reads that the validator asks for, nearly all on behalf of its peers.

use tidewater_history::{Excerpt, FileKind, Part};
use tidewater_protocol::{Batch, BatchDigest, Commit, Height, ValidatorIndex, codec};
use tidewater_storage::{Error, Store, page_of};
use tidewater_validator::{Assignment, HistoryReply, HistoryRequest, Loaded, OwnLog, Read};

use super::Reader;
use crate::Prepared;
use crate::doubts::Cause;
use crate::shared::Shared;

/// How much of its own log a validator is given at a time.
const OWN_LOG_BYTES: usize = 64 << 10;
/// The most that is sent under one kept proof. A peer that needs more has to join.
const MAX_TRIMMED_BLOCKS: u64 = 16_384;
const MAX_TRIMMED_BYTES: usize = 4 << 20;

type HasTime<'a> = &'a dyn Fn() -> bool;

impl Reader {
    /// Carries out one of the validator's reads. What is absent or damaged is left out.
    pub fn read(&self, read: Read) -> Loaded {
        self.read_while(read, &|| true)
    }

    /// Like [`Self::read`], but after the first item it goes on only while `has_time` says so.
    /// An answer's size does not bound its cost: each small item may be a read from the archive.
    pub fn read_while(&self, read: Read, has_time: HasTime) -> Loaded {
        match read {
            Read::StoredBatch(digest) => Loaded::StoredBatch(digest, self.shared.batch(digest)),
            Read::OwnLog(from) => Loaded::OwnLog(self.own_log(from).ok().map(Box::new)),
            Read::Batches { peer, digests, budget_bytes } => Loaded::Batches {
                peer,
                batches: self.batches(&digests, budget_bytes, has_time),
                digests,
            },
            Read::Chain { peer, from, budget_bytes } => Loaded::Chain {
                peer,
                commits: Vec::from_iter(self.chain(from, budget_bytes, has_time)),
            },
            Read::Ancestors { peer, heights, budget_bytes } => {
                let heights = in_time((heights.start().0..=heights.end().0).rev(), has_time);
                let blocks = heights.map(|it| Ok(self.shared.block(Height(it)).ok()));
                Loaded::Ancestors {
                    peer,
                    blocks: page_of(blocks, budget_bytes).unwrap_or_default(),
                }
            }
            Read::Results { peer, heights } => self.results(peer, heights, has_time),
            Read::Part { peer, part } => Loaded::Part { peer, part, excerpt: self.part(part) },
            Read::Delivered { peer, part, excerpt } => {
                let is_sound = self.shared.history.peers().deliver(part, excerpt);
                Loaded::Delivered { peer, part, is_sound }
            }
            Read::Slices { peer, request } => {
                Loaded::Slices { peer, request, slices: self.shared.history.slices(request) }
            }
            Read::Gathered { peer, request, slices } => {
                self.shared.history.gatherer().deliver(peer, request, slices);
                Loaded::Gathered
            }
            Read::History { peer, request } => Loaded::History { peer, reply: self.past(request) },
        }
    }

    /// Reads a block's batches ahead of the executor, which does without if this is not called.
    pub fn prepare(&self, assignment: Assignment) -> Prepared {
        Prepared::read(&self.shared, assignment)
    }

    fn own_log(&self, from: Height) -> Result<OwnLog, Error> {
        let store = &self.shared.store;
        let (blocks, proof) = store.final_blocks_from(from, OWN_LOG_BYTES)?;
        // A lone validator has no peer to ask, so its executor must try even what seems lost.
        let is_alone = self.shared.durable.epochs().newest().size() == 1;
        let is_there = if is_alone { Store::has_batch } else { Store::can_reach_batch };
        let mut batches = Vec::new();
        for header in blocks.iter().flat_map(|block| block.batches()) {
            let digest = header.digest();
            batches.extend(is_there(store, digest)?.then_some(digest));
        }
        Ok(OwnLog { blocks, proof, batches })
    }

    fn batches(
        &self,
        digests: &[BatchDigest],
        budget_bytes: usize,
        has_time: HasTime,
    ) -> Vec<Batch> {
        let (mut batches, mut size_bytes) = (Vec::new(), 0);
        for batch in in_time(digests, has_time).filter_map(|&digest| self.shared.batch(digest)) {
            size_bytes += batch.payload().len();
            if size_bytes > budget_bytes && !batches.is_empty() {
                break;
            }
            batches.push(batch);
        }
        batches
    }

    /// Consecutive commits, joined into one under the last proof.
    fn chain(&self, from: Height, budget_bytes: usize, has_time: HasTime) -> Option<Commit> {
        let mut chain = self.commit(from)?;
        let mut size_bytes = codec::encoded_size(&chain.blocks);
        while has_time()
            && let Some(next) = self.commit(chain.tip().height.next())
        {
            size_bytes += codec::encoded_size(&next.blocks);
            if size_bytes > budget_bytes {
                break;
            }
            chain.blocks.extend(next.blocks);
            chain.proof = next.proof;
        }
        Some(chain)
    }

    fn commit(&self, from: Height) -> Option<Commit> {
        let read = self.shared.store.commit_from(from, 0);
        if let Err(Error::Damaged { .. }) = read {
            self.shared.report_damaged_commit(from);
        }
        self.shared.found(read).or_else(|| self.trimmed_commit(from))
    }

    /// Blocks out of their chunks, up to a proof that trimming has kept, or else to the write log's
    /// first. After a rebuild no other is left.
    fn trimmed_commit(&self, from: Height) -> Option<Commit> {
        let store = &self.shared.store;
        let in_log = || {
            let first = store.first_block_from(from).filter(|first| *first > from)?;
            Some(self.shared.found(store.commit_from(first, 0))?.proof)
        };
        let proof = store.trimmed_proof_from(from).or_else(in_log);
        let proof = proof.filter(|_| from > store.root_height())?;
        let last = Some(proof.statement.0.height).filter(|it| *it < from + MAX_TRIMMED_BLOCKS)?;
        let mut size_bytes = 0;
        let blocks = (from.0..=last.0).map(|height| {
            let block = self.shared.block(Height(height)).ok()?;
            size_bytes += codec::encoded_size(&block);
            (size_bytes <= MAX_TRIMMED_BYTES).then_some(block)
        });
        Some(Commit { blocks: blocks.collect::<Option<_>>()?, proof })
    }

    fn part(&self, part: Part) -> Option<Excerpt> {
        let Shared { history, checkpoints, doubts, .. } = &*self.shared;
        let (file, range) = (part.file, part.range());
        if file.kind == FileKind::State {
            checkpoints.lend();
        }
        let exists = !range.is_empty() && range.end <= file.size_bytes;
        let read = || history.excerpt(file, range).ok();
        let excerpt = (u64::from(part.size_bytes) <= Part::MAX_BYTES).then(read)?;
        // The peer may have joined later, and then only we can make the file again (W17).
        if excerpt.is_none() && exists && checkpoints.name(file) {
            doubts.raise(history, file, Cause::FailedRead);
        }
        excerpt
    }

    fn results(&self, peer: ValidatorIndex, heights: Vec<Height>, has_time: HasTime) -> Loaded {
        let executed = Height(1)..=self.head().height;
        let (mut certified, mut uncertified) = (Vec::new(), Vec::new());
        for height in in_time(heights, has_time).filter(|height| executed.contains(height)) {
            match self.shared.signatures(height) {
                Some(results) => certified.push(results),
                None => uncertified.extend(self.shared.results(height).ok()),
            }
        }
        Loaded::Results { peer, certified, uncertified }
    }

    fn past(&self, request: HistoryRequest) -> Option<HistoryReply> {
        let checkpoints = &self.shared.checkpoints;
        Some(match request {
            HistoryRequest::Offers => HistoryReply::Offers(checkpoints.offers()),
            HistoryRequest::Description(height) => {
                checkpoints.lend();
                HistoryReply::Description(checkpoints.at(height)?.description.clone().into())
            }
        })
    }
}

/// The first item, and the others for as long as there is time.
fn in_time<T>(items: impl IntoIterator<Item = T>, has_time: HasTime) -> impl Iterator<Item = T> {
    let items = items.into_iter().enumerate();
    items.map_while(move |(index, item)| (index == 0 || has_time()).then_some(item))
}
