//! Writing a snapshot, a little at a time, while execution goes on.

use std::time::Duration;

use tidewater_ledger::Capture;
use tidewater_protocol::{Digest, Height, codec};
use tidewater_storage::{Error, SnapshotWriter};
use tidewater_validator::{Description, Manifest};

use super::{Item, Pinned, Progress, Trailer};
use crate::shared::Shared;

/// A piece ends with the item that takes it to this size. It travels in one message.
const PIECE_BYTES: usize = 2 << 20;
/// Every validator takes its snapshot at the same moment, so a burst of writes would slow the
/// syncs of a whole quorum. Resting after this many pieces holds them to about 40 MB/s.
const PIECES_BETWEEN_RESTS: usize = 2;
/// Once execution is this many entries past the snapshot there are no more rests, and no waits
/// for the executor. Otherwise a restart would have too much to replay.
const HURRY_AFTER_ENTRIES: u64 = 800_000;

pub(crate) struct Taking {
    writer: SnapshotWriter,
    manifest: Manifest,
    lifetime: Duration,
    progress: Option<Progress>,
    stage: Stage,
    piece: Vec<Item>,
    piece_bytes: usize,
}

enum Stage {
    Ledger(Capture),
    /// The next block to copy.
    Blocks(Height),
    Trailer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Advanced,
    /// To spare the disk, or for the snapshot's block to be written or a damaged one repaired.
    Waiting,
    /// All is written, and [`Taking::publish`] comes next.
    Complete,
    /// It has given way to a shared one, or its epoch has ended, so that it has no commit to start
    /// from. It must be dropped.
    Abandoned,
}

impl Taking {
    pub fn begin(shared: &Shared, pinned: Pinned) -> Result<Self, Error> {
        let Pinned { capture, record, lifetime, progress } = pinned;
        let head = *capture.head();
        // We have got there by ourselves, so a peer's copy is of no more use.
        shared.installing.lock().take_if(|installing| installing.height <= head.height);
        let writer = shared.store.write_snapshot(head.height);
        Ok(Self {
            writer: writer.inspect_err(|_| shared.ledger.write().unpin(&capture))?,
            manifest: Manifest { head, record, pieces: Vec::new() },
            lifetime,
            progress,
            stage: Stage::Ledger(capture),
            piece: Vec::new(),
            piece_bytes: 0,
        })
    }

    /// Goes on until it has written a few pieces. After an error it must be dropped.
    pub fn step(&mut self, shared: &Shared) -> Result<Step, Error> {
        let enough = self.manifest.pieces.len() + PIECES_BETWEEN_RESTS;
        while self.manifest.pieces.len() < enough {
            let step = self.add_item(shared).inspect_err(|_| self.unpin(shared))?;
            if step != Step::Advanced {
                return Ok(step);
            }
        }
        Ok(if self.must_hurry(shared) { Step::Advanced } else { Step::Waiting })
    }

    fn must_hurry(&self, shared: &Shared) -> bool {
        let hurry_from = self.manifest.head.next_position() + HURRY_AFTER_ENTRIES;
        shared.ledger.read().head().next_position() >= hurry_from
    }

    fn add_item(&mut self, shared: &Shared) -> Result<Step, Error> {
        let (head, must_hurry) = (self.manifest.head, self.must_hurry(shared));
        match &mut self.stage {
            Stage::Ledger(capture) => {
                let turn = (!must_hurry).then(|| shared.turn.lock());
                let ledger = shared.ledger.read();
                if !capture.is_pinned(&ledger) {
                    return Ok(Step::Abandoned);
                }
                let chunk = capture.next_chunk(&ledger);
                drop((ledger, turn));
                if let Some(chunk) = chunk {
                    return self.push(Item::Ledger(chunk));
                }
                self.unpin(shared);
                self.stage = Stage::Blocks(head.height - 1);
            }
            Stage::Blocks(Height(0)) => self.stage = Stage::Trailer,
            &mut Stage::Blocks(height) => {
                let Some(block) = shared.block(height) else {
                    return Ok(Step::Waiting);
                };
                let is_last = block.timestamp() + self.lifetime < head.timestamp;
                self.stage = if is_last { Stage::Trailer } else { Stage::Blocks(height - 1) };
                return self.push(Item::Block(block));
            }
            Stage::Trailer => return self.write_trailer(shared),
        }
        Ok(Step::Advanced)
    }

    fn unpin(&self, shared: &Shared) {
        if let Stage::Ledger(capture) = &self.stage {
            shared.ledger.write().unpin(capture);
        }
    }

    fn push(&mut self, item: Item) -> Result<Step, Error> {
        self.piece_bytes += codec::encoded_size(&item);
        self.piece.push(item);
        if self.piece_bytes >= PIECE_BYTES {
            self.write_piece()?;
        }
        Ok(Step::Advanced)
    }

    fn write_piece(&mut self) -> Result<(), Error> {
        let bytes = codec::encode(&std::mem::take(&mut self.piece));
        self.piece_bytes = 0;
        self.manifest.pieces.push(Digest::blake3(&bytes));
        self.writer.write_chunk(bytes)
    }

    fn write_trailer(&mut self, shared: &Shared) -> Result<Step, Error> {
        let height = self.manifest.head.height;
        if height <= shared.store.root_height() {
            return Ok(Step::Abandoned);
        }
        let Some(anchor) = shared.found(shared.store.commit_from(height, 0)) else {
            shared.report_damaged_commit(height);
            return Ok(Step::Waiting);
        };
        self.write_piece()?;
        self.progress.iter().try_for_each(|it| self.writer.write_chunk(codec::encode(it)))?;
        let description = Description { manifest: self.manifest.clone(), anchor };
        let unfilled = shared.unfilled.lock().clone();
        self.writer.write_chunk(codec::encode(&Trailer { description, unfilled }))?;
        Ok(Step::Complete)
    }

    /// Makes the snapshot visible, after syncing the records and runs that lie below it.
    pub fn publish(self) -> Result<Height, Error> {
        self.writer.finish().map(|()| self.manifest.head.height)
    }
}
