//! Writing a snapshot, a little at a time, while execution goes on.

use std::sync::Arc;

use tidewater_history::Tail;
use tidewater_ledger::Capture;
use tidewater_protocol::{Block, BlockResults, Cut, Digest, Height, codec};
use tidewater_storage::{Error, SnapshotWriter, Store};
use tidewater_validator::{Description, Manifest};

use super::{Item, Trailer};
use crate::shared::Shared;
use crate::uncut::DueCut;

/// A piece ends with the item that takes it to this size. It travels in one message.
const PIECE_BYTES: usize = 2 << 20;
/// Every validator takes its snapshot at the same moment, so a burst of writes would slow the
/// syncs of a whole quorum. Resting after this many pieces holds them to about 40 MB/s.
const PIECES_BETWEEN_RESTS: usize = 2;
/// Once execution is this many entries past the snapshot there are no more rests, and no waits
/// for the executor. Otherwise the next snapshot would come due first.
const HURRY_AFTER_ENTRIES: u64 = 800_000;
/// The newest, and one to fall back on.
const SNAPSHOTS_KEPT: usize = 2;

pub(crate) struct Taking {
    writer: SnapshotWriter,
    manifest: Manifest,
    /// What is still to be copied, in this order.
    capture: Option<Capture>,
    recent: Vec<Arc<Block>>,
    piece: Vec<Item>,
    piece_bytes: usize,
    size_bytes: u64,
}

/// How far a step of a long write has come.
pub(crate) enum Step<T> {
    Advanced,
    /// To spare the disk, or for something that it needs.
    Waiting,
    Complete(T),
}

pub(crate) fn must_hurry(shared: &Shared, snapshot: &BlockResults) -> bool {
    shared.head().next_position() >= snapshot.next_position() + HURRY_AFTER_ENTRIES
        || shared.uncut.read().is_awaited
}

impl Taking {
    /// `recent` are the blocks of the last batch lifetime, oldest first.
    pub fn begin(shared: &Shared, due: &DueCut, recent: Vec<Arc<Block>>) -> Result<Self, Error> {
        let head = due.last;
        // We have got there by ourselves, so a peer's copy is of no more use.
        shared.installing.lock().take_if(|installing| installing.height <= head.height);
        Ok(Self {
            writer: shared.store.write_snapshot(head.height)?,
            manifest: Manifest { head, pieces: Vec::new() },
            capture: due.capture.as_deref().cloned(),
            recent,
            piece: Vec::new(),
            piece_bytes: 0,
            size_bytes: 0,
        })
    }

    /// Goes on until it has written a few pieces. To end it needs its `cut`, which follows `tail`,
    /// and which it then returns with its own hash. After an error it must be dropped.
    pub fn step(
        &mut self,
        shared: &Shared,
        tail: &Tail,
        cut: Option<Cut>,
    ) -> Result<Step<Cut>, Error> {
        let enough = self.manifest.pieces.len() + PIECES_BETWEEN_RESTS;
        let must_hurry = must_hurry(shared, &self.manifest.head);
        while self.manifest.pieces.len() < enough {
            if self.piece_bytes < PIECE_BYTES
                && let Some(item) = self.next_item(shared, must_hurry)
            {
                self.piece_bytes += codec::encoded_size(&item);
                self.piece.push(item);
            } else if shared.store.require_room_for_snapshot(self.piece_bytes as u64).is_err() {
                // Only this snapshot lets the log be trimmed, so it is worth more than the fallback.
                keep_newest(&shared.store, 1, self.manifest.head.height - 1)?;
                return Ok(Step::Waiting);
            } else if self.piece_bytes >= PIECE_BYTES {
                self.write_piece()?;
            } else {
                return cut.map_or(Ok(Step::Waiting), |cut| self.end(shared, tail, cut));
            }
        }
        Ok(if must_hurry { Step::Advanced } else { Step::Waiting })
    }

    fn next_item(&mut self, shared: &Shared, must_hurry: bool) -> Option<Item> {
        if let Some(capture) = &mut self.capture {
            let _turn = (!must_hurry).then(|| shared.turn.lock());
            if let Some(chunk) = capture.next_chunk(&shared.ledger.read()) {
                return Some(Item::Ledger(chunk));
            }
            self.capture = None;
        }
        self.recent.pop().map(Item::Block)
    }

    fn write_piece(&mut self) -> Result<(), Error> {
        let bytes = codec::encode(&std::mem::take(&mut self.piece));
        self.piece_bytes = 0;
        self.size_bytes += bytes.len() as u64;
        self.manifest.pieces.push(Digest::blake3(&bytes));
        self.writer.write_chunk(bytes)
    }

    fn end(&mut self, shared: &Shared, tail: &Tail, cut: Cut) -> Result<Step<Cut>, Error> {
        let Ok(anchor) = shared.anchor(cut.last_height) else {
            shared.report_damaged_commit(cut.last_height);
            return Ok(Step::Waiting);
        };
        self.piece.push(Item::Cuts(Box::new((tail.clone(), cut))));
        self.write_piece()?;
        let description = Description { manifest: self.manifest.clone(), anchor };
        let own_past = *shared.own_past.lock();
        self.writer.write_chunk(codec::encode(&Trailer { description, own_past }))?;
        Ok(Step::Complete(Cut { checkpoint: self.manifest.offer().manifest, ..cut }))
    }

    /// Makes the snapshot visible, removes older ones, and returns its size.
    pub fn publish(self, store: &Store) -> Result<u64, Error> {
        self.writer.finish()?;
        keep_newest(store, SNAPSHOTS_KEPT, self.manifest.head.height).map(|()| self.size_bytes)
    }
}

/// Removes all but `count` of the snapshots up to `last`. One at a greater height did not load at the
/// start, and must not push out those that would.
fn keep_newest(store: &Store, count: usize, last: Height) -> Result<(), Error> {
    let mut old = store.snapshots()?.into_iter().rev().filter(|&it| it <= last).skip(count);
    old.try_for_each(|height| store.remove_snapshot(height))
}
