//! Executing blocks out of their chunks, at a start whose checkpoint is older than its write log.
//!
//! That happens when checkpoints were damaged, or the folder was rebuilt from an archive. The validator
//! could not be given those blocks, because chunks hold no proofs of commit.

use tidewater_history::{Caching, FileId, History, Place, Replay};
use tidewater_protocol::{Commit, Height};
use tidewater_storage::Error;
use tidewater_validator::Execution;

use crate::shared::{Shared, unless_fatal};
use crate::{Cutter, Executor};

/// The block to replay to, if the write log cannot lead there, and what ordering then starts from.
pub(crate) fn goal(shared: &Shared) -> Option<(Height, Option<Commit>)> {
    let (store, last) = (&shared.store, shared.history.table().newest()?.last_height);
    let anchor = shared.anchor(last).or_else(|_| shared.anchor(last.next()));
    let (goal, anchor) = anchor.map_or((store.root_height(), None), |anchor| (last, anchor));
    let is_in_log = |height| shared.store.holds_whole_block(Height(height)).unwrap_or(false);
    let is_needed = !(shared.executed_height().next().0..=goal.0).all(is_in_log);
    is_needed.then_some((goal, anchor))
}

/// Whether the chunks after the block at `height` hold more than `most_bytes`.
pub(crate) fn is_long(history: &History, height: Height, most_bytes: u64) -> bool {
    let add = |sum: u64, size_bytes| Some(sum + size_bytes).filter(|&it| it <= most_bytes);
    chunk_sizes_after(history, height).try_fold(0, add).is_none()
}

pub(crate) fn chunk_sizes_after(history: &History, height: Height) -> impl Iterator<Item = u64> {
    let first = history.table().by_height(height.next()).ok().flatten();
    let cuts = std::iter::successors(first, |cut| history.table().get(cut.number.next()).ok()?);
    cuts.map(|cut| cut.chunk_size_bytes)
}

/// Executes up to `goal`, which ends a cut, and says whether every chunk could be read. If not, the
/// [`Replay`] stays where it has stopped.
pub(crate) fn run(
    shared: &Shared,
    executor: &mut Executor,
    cutter: &mut Cutter,
    goal: Height,
) -> Result<bool, Error> {
    let first = shared.executed_height().next();
    tracing::info!(from = first.0, to = goal.0, "executing blocks again from their chunks");
    let mut fetched = None;
    for height in (first.0..=goal.0).map(Height) {
        shared.history.set_replay(Some(Replay { block: height, last: goal }));
        let cut = shared.found(shared.history.table().by_height(height));
        if let Some(cut) = cut.filter(|cut| cut.first_height == height) {
            fetched.into_iter().try_for_each(|id| shared.history.shelf().remove(id))?;
            let is_in_log =
                [height, cut.last_height].map(|it| shared.store.holds_whole_block(it).ok());
            fetched = match is_in_log {
                [Some(true), Some(true)] => None,
                _ => fetch(&shared.history, FileId::chunk(&cut))?,
            };
        }
        let execution = shared.block(height).ok().map(|block| executor.execute(block));
        let is_done = matches!(execution.transpose()?, Some(Some(Execution::Done(_))));
        if !is_done || (cutter.is_cut_due() && !cutter.finish_due_cuts()?) {
            tracing::warn!(height = height.0, "a chunk cannot be read, so peers will have to help");
            return Ok(false);
        }
    }
    shared.history.set_replay(None);
    Ok(true)
}

/// Copies an archived chunk to the shelf, if it is not there and fits. Otherwise each block and batch
/// would take several requests, each with a client's short timeout.
fn fetch(history: &History, id: FileId) -> Result<Option<FileId>, Error> {
    match history.pages(id, Place::Archive, Caching::Bypassed) {
        Some(pages) if !history.shelf().has(id) => {
            unless_fatal(history.shelf().copy_from(&pages).map(|()| id))
        }
        _ => Ok(None),
    }
}
