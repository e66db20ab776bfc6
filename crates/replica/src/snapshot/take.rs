//! Writing a snapshot, one piece at a time, while execution goes on.

use std::sync::atomic::Ordering;

use tidewater_protocol::{Digest, Height, codec};
use tidewater_storage::SnapshotWriter;
use tidewater_validator::Missing;

use super::{Manifest, Piece, Pinned, Trailer};
use crate::Error;
use crate::shared::{Shared, unless_fatal};

const BLOCKS_PIECE_BYTES: usize = 512 << 10;

pub(crate) struct Taking {
    writer: SnapshotWriter,
    manifest: Manifest,
    stage: Stage,
}

enum Stage {
    Ledger(Pinned),
    /// The next block to copy.
    Blocks(Height),
    Trailer,
}

pub(crate) enum Step {
    Advanced(Box<Taking>),
    /// For the snapshot's block to be written, or for a damaged one to be repaired.
    Waiting(Box<Taking>),
    Published(Height),
}

impl Taking {
    pub fn begin(shared: &Shared, pinned: Pinned) -> Result<Box<Self>, Error> {
        let head = *pinned.capture.head();
        let manifest = Manifest { head, link: pinned.link, pieces: Vec::new() };
        match shared.store.write_snapshot(head.height) {
            Ok(writer) => Ok(Box::new(Self { writer, manifest, stage: Stage::Ledger(pinned) })),
            Err(error) => {
                shared.ledger.write().unpin(&pinned.capture);
                Err(error)
            }
        }
    }

    /// Does one piece. After an error the snapshot is given up, and leaves no trace.
    pub fn step(mut self: Box<Self>, shared: &Shared) -> Result<Step, Error> {
        let height = self.manifest.head.height;
        let is_written = shared.durable_height.load(Ordering::Acquire) >= height.0;
        let piece = match &mut self.stage {
            Stage::Ledger(pinned) => {
                let chunk = pinned.capture.next_chunk(&shared.ledger.read());
                if chunk.is_none() {
                    self.unpin(shared);
                    self.stage = Stage::Blocks(height - 1);
                }
                chunk.map(Piece::Ledger)
            }
            _ if !is_written => return Ok(Step::Waiting(self)),
            &mut Stage::Blocks(newest) => match self.next_blocks(shared, newest)? {
                None => return Ok(Step::Waiting(self)),
                piece => piece,
            },
            Stage::Trailer => return self.publish(shared),
        };
        if let Some(piece) = piece {
            let bytes = codec::encode(&piece);
            self.manifest.pieces.push(Digest::blake3(&bytes));
            self.writer.write_chunk(bytes).inspect_err(|_| self.unpin(shared))?;
        }
        Ok(Step::Advanced(self))
    }

    /// Lets the ledger forget the snapshot's height, if this still needed it.
    pub fn unpin(&self, shared: &Shared) {
        if let Stage::Ledger(pinned) = &self.stage {
            shared.ledger.write().unpin(&pinned.capture);
        }
    }

    /// Copies blocks from `newest` down, as far as the first that is over a batch lifetime old.
    fn next_blocks(&mut self, shared: &Shared, newest: Height) -> Result<Option<Piece>, Error> {
        let lifetime = shared.committee.parameters().max_batch_lifetime();
        let (mut blocks, mut size_bytes) = (Vec::new(), 0);
        for height in (1..=newest.0).rev().map(Height) {
            if size_bytes >= BLOCKS_PIECE_BYTES {
                self.stage = Stage::Blocks(height);
                return Ok(Some(Piece::Blocks(blocks)));
            }
            let Some(block) = unless_fatal(shared.store.block(height))?.flatten() else {
                shared.report(Missing::Commit(height));
                return Ok(None);
            };
            let is_old_enough = block.timestamp() + lifetime < self.manifest.head.timestamp;
            size_bytes += codec::encoded_size(&block);
            blocks.push(block);
            if is_old_enough {
                break;
            }
        }
        self.stage = Stage::Trailer;
        Ok(Some(Piece::Blocks(blocks)))
    }

    fn publish(mut self: Box<Self>, shared: &Shared) -> Result<Step, Error> {
        let height = self.manifest.head.height;
        let Some(anchor) = unless_fatal(shared.store.commit_from(height, 0))?.flatten() else {
            shared.report(Missing::Commit(height));
            return Ok(Step::Waiting(self));
        };
        self.writer.write_chunk(codec::encode(&Trailer { manifest: self.manifest, anchor }))?;
        self.writer.finish()?;
        Ok(Step::Published(height))
    }
}
