//! Writing a snapshot that peers vouch for. The validator has checked every byte of it.

use tidewater_protocol::{Height, codec};
use tidewater_storage::{Error, SnapshotWriter};
use tidewater_validator::{SnapshotWrite, Written};

use super::Trailer;
use crate::shared::{Shared, unless_fatal};

/// A peer's snapshot, part written. Dropping it leaves no trace.
pub(crate) struct Installing {
    pub height: Height,
    steps_done: u32,
    writer: SnapshotWriter,
}

/// Carries out one step. A step that is out of turn or refused ends the attempt.
pub(crate) fn install(shared: &Shared, step: SnapshotWrite) -> Result<Written, Error> {
    let (height, index) = match &step {
        SnapshotWrite::Piece(height, index, _) => (*height, *index),
        SnapshotWrite::End(end) => (end.manifest.head.height, end.manifest.pieces.len() as u32),
    };
    // Held throughout, so that the keeper cannot begin its own snapshot in the same file.
    let mut slot = shared.installing.lock();
    let mut installing = slot.take().filter(|it| (it.height, it.steps_done) == (height, index));
    if index == 0 && shared.executed_height() < height {
        let writer = unless_fatal(shared.store.write_snapshot(height))?;
        installing = writer.map(|writer| Installing { height, steps_done: 0, writer });
    }
    let done = installing.map(|installing| unless_fatal(installing.write(shared, step)));
    let done = done.transpose()?.flatten();
    let synced = done.is_some();
    *slot = done.flatten();
    Ok(Written { synced, snapshot_steps: vec![(height, index)], ..Written::default() })
}

impl Installing {
    /// Comes back unless that was the last step.
    fn write(mut self, shared: &Shared, step: SnapshotWrite) -> Result<Option<Self>, Error> {
        match step {
            SnapshotWrite::Piece(_, _, bytes) => {
                self.writer.write_chunk(bytes)?;
                Ok(Some(Self { steps_done: self.steps_done + 1, ..self }))
            }
            SnapshotWrite::End(description) => {
                let executed = Some(shared.head()).filter(|head| head.height > Height(0));
                let own_past = shared.own_past.lock().or(executed);
                let trailer = Trailer { description: *description, own_past };
                self.writer.write_chunk(codec::encode(&trailer))?;
                self.writer.finish().map(|()| None)
            }
        }
    }
}
