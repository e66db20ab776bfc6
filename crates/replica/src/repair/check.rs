//! Judging one copy of a file, or a chunk's pieces.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_history::{Caching, Chunk, FileId, FileKind, GROUP_CUTS, History, Pages, Place};
use tidewater_protocol::{CutNumber, Digest, PieceSet};
use tidewater_storage::Error;

use crate::doubts::Cause;
use crate::shared::Shared;

#[derive(Clone, Copy)]
pub(super) enum Depth {
    /// One block, which this number picks.
    Probe(u64),
    Full,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    Sound,
    Lacking,
    /// The archive does not answer at all, so nothing is known.
    Outage,
}

/// The archive's last listing: its group, until when it counts, and the cuts that had a chunk of any size.
#[derive(Default)]
pub(super) struct Listing(Option<(u64, Duration, Option<BTreeSet<CutNumber>>)>);

impl Listing {
    pub fn lacks(&mut self, history: &History, id: FileId, now: Duration) -> bool {
        let group = id.number.0 / GROUP_CUTS;
        self.0.take_if(|(listed, until, _)| *listed != group || *until <= now);
        let list = || {
            Some(history.archive()?.list_chunks(group).ok()?.iter().map(|it| it.number).collect())
        };
        let (.., cuts) = self.0.get_or_insert_with(|| (group, now + super::RETRY, list()));
        cuts.as_ref().is_some_and(|cuts| !cuts.contains(&id.number))
    }
}

/// The copy that readers try first.
pub(super) fn home_of(history: &History, id: FileId) -> Place {
    let may_be_archived = id.kind == FileKind::Chunk && history.archive().is_some();
    if may_be_archived && !history.shelf().has(id) { Place::Archive } else { Place::Shelf }
}

/// Reads one copy of a file, past every cache, by the calls that readers make.
///
/// A bad sector or cold storage gives errors as an outage does. But in an outage listings fail too.
pub(super) fn check(history: &History, id: FileId, place: Place, depth: Depth) -> Verdict {
    let Some(pages) = uncached(history, id, place) else { return Verdict::Lacking };
    let read = match depth {
        _ if id.kind != FileKind::Chunk => pages.check(),
        Depth::Probe(choice) => Chunk::open(pages).and_then(|chunk| chunk.probe(choice)),
        Depth::Full => Chunk::open(pages).and_then(|chunk| chunk.check()),
    };
    let is_out =
        || history.archive().is_some_and(|it| it.list_chunks(id.number.0 / GROUP_CUTS).is_err());
    match read {
        Ok(()) => Verdict::Sound,
        Err(Error::Unavailable(_)) if place == Place::Archive && is_out() => Verdict::Outage,
        Err(_) => Verdict::Lacking,
    }
}

/// Whether the local copy of a file gives back every byte.
pub(crate) fn reads_back(history: &History, id: FileId) -> bool {
    check(history, id, Place::Shelf, Depth::Full) == Verdict::Sound
}

/// Reads the pieces that this validator should have of a chunk. A probe reads in only one.
pub(super) fn check_pieces(shared: &Shared, id: FileId, depth: Depth) -> Verdict {
    let pieces = Vec::from_iter(shared.pieces_due(id).iter());
    let Some(archive) = shared.history.archive().filter(|_| !pieces.is_empty()) else {
        return Verdict::Sound;
    };
    let read = match depth {
        Depth::Probe(choice) => {
            archive.probe_piece(id, pieces[choice as usize % pieces.len()], choice).map(drop)
        }
        Depth::Full => pieces.iter().try_for_each(|&it| archive.check_piece(id, it).map(drop)),
    };
    match read {
        Ok(()) => Verdict::Sound,
        Err(Error::Unavailable(_)) if archive.piece_numbers().is_err() => Verdict::Outage,
        Err(_) => Verdict::Lacking,
    }
}

/// Makes sure of these pieces, and gives their root. `None` if that takes a copy, and none here is sound.
pub(crate) fn keep_pieces(
    shared: &Shared,
    id: FileId,
    pieces: PieceSet,
) -> Result<Option<Digest>, Error> {
    let archive =
        shared.history.archive().ok_or(Error::Unavailable("pieces need an archive".into()))?;
    // In an outage all would seem lost.
    archive.piece_numbers()?;
    let copy = uncached(&shared.history, id, home_of(&shared.history, id));
    let kept = archive.keep_pieces(&copy.expect("both places exist"), pieces);
    if let Err(Error::Damaged { .. }) = kept {
        // After a restart, a listing would vouch for it.
        shared.doubts.raise(&shared.history, id, Cause::FailedCheck);
    }
    kept
}

fn uncached(history: &History, id: FileId, place: Place) -> Option<Pages> {
    history.pages(id, place, Caching::Bypassed)
}
