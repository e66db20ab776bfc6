//! Deciding how far the write log may be trimmed (W12).
//!
//! It goes up to a checkpoint that a quorum has sealed, and only after that checkpoint and the chunk
//! of every block that goes have been read back from the device. While there is room it stays one
//! checkpoint behind, so that a start can fall back on that one.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_history::FileId;
use tidewater_protocol::{BlockResults, Cut, CutNumber, Height};
use tidewater_storage::{Error, TrimPoint};

use crate::doubts::Cause;
use crate::repair;
use crate::shared::Shared;

/// Each review reads the whole log, so a longer one keeps nothing to fall back on. Local chunks serve then.
const LONG_LOG_BYTES: u64 = 512 << 20;
/// The archiver reads each new chunk anyway, so it gets this long in block time to spare trimming a read.
const ARCHIVERS_TURN: Duration = Duration::from_secs(60);
/// More checkpoints than come in that time at the peak.
const MOST_CANDIDATES: usize = 64;

#[derive(Default)]
pub(crate) struct Trimmer {
    /// The cutter has read back the files of the checkpoints above this.
    started_at: Height,
    /// Every block of the write log up to here is in a chunk that has been read back.
    read_back: Height,
    /// A chunk that did not read back from the shelf, and that repair has been given.
    awaited: Option<FileId>,
    /// The next cut, as of the last look at the data folder that found nothing new.
    listed_at: Option<CutNumber>,
    /// The newest checkpoint that has been read.
    checked: Height,
    /// The last blocks of those that were sound, oldest first.
    candidates: VecDeque<BlockResults>,
    point: Option<TrimPoint>,
}

impl Trimmer {
    pub fn new(shared: &Shared) -> Self {
        Self { started_at: shared.executed_height(), ..Self::default() }
    }

    pub fn step(&mut self, shared: &Shared) -> Result<bool, Error> {
        let has_read = self.read_back_a_chunk(shared) | self.read_back_a_checkpoint(shared)?;
        let log_bytes = shared.store.segments().len() as u64 * shared.store.options().segment_bytes;
        let spared = usize::from(log_bytes <= LONG_LOG_BYTES && !shared.store.is_short_of_space());
        let unread = shared.store.first_block_from(self.read_back.next());
        let is_ready = |&mut BlockResults { height, .. }: &mut _| {
            unread.is_none_or(|it| it > height)
                && is_sealed(shared, height)
                && shared.newest_sound_checkpoint() >= Some(height)
        };
        while self.candidates.len() > spared
            && let Some(head) = self.candidates.pop_front_if(is_ready)
        {
            self.point = Some(point_at(shared, &head));
        }
        Ok(self.point.as_ref().map_or(Ok(false), |point| shared.store.trim(point))? || has_read)
    }

    fn read_back_a_chunk(&mut self, shared: &Shared) -> bool {
        let Shared { store, history, doubts, .. } = shared;
        let first = store.first_block_from(self.read_back.next());
        let Some(cut) = first.and_then(|it| shared.found(history.table().by_height(it))) else {
            return false;
        };
        let id = FileId::chunk(&cut);
        let is_held = if self.awaited == Some(id) {
            // After a join on a full disk, only trimming can make room for the chunk.
            let has_room = store.require_room_for_bulk(id.size_bytes).is_ok();
            !doubts.contains(id)
                || !(has_room || history.shelf().has(id) || is_in_log(shared, &cut))
        } else {
            match history.shelf().is_read_back(id).filter(|_| !doubts.contains(id)) {
                Some(false) if is_archivers_turn(shared, &cut) => return false,
                Some(true) => true,
                _ => repair::reads_back(history, id),
            }
        };
        if is_held {
            self.read_back = cut.last_height;
            history.shelf().forget_new(id);
            shared.checkpoints.on_read_back(cut.last_height);
        } else if self.awaited.replace(id) != Some(id) {
            let cause = if history.shelf().has(id) { Cause::FailedCheck } else { Cause::Unread };
            doubts.raise(history, id, cause);
        }
        is_held
    }

    fn read_back_a_checkpoint(&mut self, shared: &Shared) -> Result<bool, Error> {
        let next_cut = Some(shared.uncut.read().next_cut);
        if self.listed_at == next_cut {
            return Ok(false);
        }
        let own = shared.checkpoints.up_to(shared.executed_height());
        let Some(next) = own.iter().rfind(|it| it.height() > self.checked) else {
            self.listed_at = next_cut;
            return Ok(false);
        };
        self.checked = next.height();
        let is_sound = match next.height() > self.started_at {
            true => shared.checkpoints.read_back(&shared.store, next.height())?,
            false => shared.checkpoint_reads_back(next)?,
        };
        if !is_sound {
            return Ok(true);
        }
        // The oldest stays, or a seal that is always late would never be reached.
        if self.candidates.len() >= MOST_CANDIDATES {
            self.candidates.remove(1);
        }
        self.candidates.push_back(next.description.manifest.head);
        Ok(true)
    }
}

fn is_archivers_turn(shared: &Shared, cut: &Cut) -> bool {
    shared.history.archive().is_some()
        && shared.head().timestamp < cut.last_timestamp + ARCHIVERS_TURN
        && !shared.store.is_short_of_space()
}

/// Whether the write log is a full copy of a cut's blocks and batches. It may be the last, so a
/// read that fails is no reason to give it up.
fn is_in_log(shared: &Shared, cut: &Cut) -> bool {
    (cut.first_height.0..=cut.last_height.0)
        .all(|height| shared.store.holds_whole_block(Height(height)).unwrap_or(true))
}

fn point_at(shared: &Shared, head: &BlockResults) -> TrimPoint {
    let lifetime = shared.durable.epochs().newest().parameters().max_batch_lifetime();
    let heights = (1..=head.height.0).rev().map(Height);
    let blocks = heights.map_while(|height| shared.found(shared.store.block(height)));
    let recent = blocks.take_while(|block| block.timestamp() + lifetime >= head.timestamp);
    TrimPoint::new(head, &Vec::from_iter(recent))
}

/// The cuts of former versions are made when a folder is converted, and its old files stay.
fn is_sealed(shared: &Shared, height: Height) -> bool {
    let epochs = shared.durable.epochs();
    let begun = epochs.handovers_after(Default::default()).iter().map(|it| &it.statement);
    let last = begun.take_while(|handover| handover.last.height < height).last();
    last.map_or(epochs.first().configuration(), |it| &it.configuration).is_former()
        || shared.store.newest_seal().is_some_and(|it| it.statement.seal.height >= height)
}
