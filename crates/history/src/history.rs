//! The one way to read a chunk: from the shelf, from the archive, or from the members' pieces. Clients,
//! peers, auditors and the scrub all use it, and whatever fails is noted for repair.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use tidewater_protocol::{Cut, CutNumber, Duty, Height, PieceSet};
use tidewater_storage::disk::Caching;
use tidewater_storage::{Error, Store};

use crate::archive::MAX_DOUBTS;
use crate::pieces::{Gatherer, Reach, Slice, SliceRequest};
use crate::read_ahead::ReadAhead;
use crate::{
    Archive, Chunk, Excerpt, FileId, FileKind, Lack, Movements, Pages, Peers, Shelf, Standing,
    Table, at_once,
};

/// Each remembers up to 512 kB of its hashes and indexes.
const OPEN_CHUNKS: NonZeroUsize = NonZeroUsize::new(32).unwrap();

/// Where a copy of a file is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Place {
    /// In the data folder.
    Shelf,
    /// In the archive.
    Archive,
    /// In pieces, spread over the members.
    Pieces,
}

/// How far history is coded.
#[derive(Clone, Copy, Default)]
struct Coded {
    duty: Duty,
    /// No copy is needed of the chunks below this.
    spare_below: u64,
    /// The pieces that the archive may hold. Those of earlier deals are among them.
    served: PieceSet,
    /// The first spare chunk that was on its way to the archive when its copies may have been dropped.
    stray: Option<CutNumber>,
}

/// How far a start has come that executes old blocks again, because it has no newer state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replay {
    /// The block that is due.
    pub block: Height,
    /// The last that is to be executed.
    pub last: Height,
}

/// All history up to the last cut, for use on any thread.
pub struct History {
    shelf: Shelf,
    table: Table,
    archive: Option<Arc<Archive>>,
    standing: Standing,
    peers: Arc<Peers>,
    gatherer: Arc<Gatherer>,
    coded: Mutex<Coded>,
    /// By file, place, and whether it reads ahead.
    open: Mutex<LruCache<(FileId, Place, bool), Arc<Chunk>>>,
    ahead: Arc<ReadAhead>,
    /// Of the newest cuts, until their signposts are made.
    movements: Mutex<[Option<(FileId, Movements)>; 2]>,
    failures: Mutex<BTreeSet<(FileId, Place)>>,
    /// The chunks that readers have used, perhaps from memory alone.
    used: Mutex<BTreeSet<FileId>>,
    /// Held by the reader who gathers several coded chunks at once.
    pub(crate) gathering: Mutex<()>,
    replay: Mutex<Option<Replay>>,
    /// The files of a checkpoint that is on its way to the archive.
    pub(crate) archiving: Mutex<Vec<FileId>>,
}

impl History {
    /// Opens the history on `shelf`. The archive is not asked for anything yet.
    pub fn open(shelf: Shelf, archive: Option<Arc<Archive>>) -> Self {
        let (table, open) = (Table::open(shelf.clone()), LruCache::sparse(OPEN_CHUNKS).into());
        let (peers, gatherer, coded, ahead, movements, failures, archiving) = Default::default();
        let (standing, used, gathering, replay) = Default::default();
        Self {
            shelf,
            table,
            archive,
            standing,
            peers,
            gatherer,
            coded,
            open,
            ahead,
            movements,
            failures,
            used,
            gathering,
            replay,
            archiving,
        }
    }

    /// The same in a store's folder. A cut may go as far into the disk's reserve as commits, because
    /// it is how the write log gets trimmed.
    pub fn beside(store: &Store, archive: Option<Arc<Archive>>) -> Arc<Self> {
        let shelf = Shelf::new(store.disk(), store.options().reserve_bytes / 2);
        Arc::new(Self::open(shelf, archive))
    }

    /// The replay that is under way, or that has stopped at a chunk which could not be read.
    pub fn replay(&self) -> Option<Replay> {
        *self.replay.lock()
    }

    /// For the start that does it.
    pub fn set_replay(&self, replay: Option<Replay>) {
        *self.replay.lock() = replay;
    }

    /// The local files.
    pub fn shelf(&self) -> &Shelf {
        &self.shelf
    }

    /// The table of cuts.
    pub fn table(&self) -> &Table {
        &self.table
    }

    /// The archive, if there is one.
    pub fn archive(&self) -> Option<&Archive> {
        self.archive.as_deref()
    }

    /// What is known of whether the archive could rebuild this validator.
    pub fn standing(&self) -> &Standing {
        &self.standing
    }

    /// Notes that the archive does not give back these chunks, as far as it should have them from
    /// the shelf by now.
    pub fn note_unarchived(&self, chunks: impl IntoIterator<Item = FileId>) {
        let sealed = self.standing.stored_seal();
        let is_due = |id: &FileId| Some(id.number) <= sealed && !self.is_spare(*id);
        self.standing.note(Vec::from_iter(chunks.into_iter().filter(is_due).map(Lack::File)));
    }

    /// What is on its way from peers.
    pub fn peers(&self) -> &Peers {
        &self.peers
    }

    /// What is on its way from the members' pieces.
    pub fn gatherer(&self) -> &Arc<Gatherer> {
        &self.gatherer
    }

    /// Says how far history is coded, and below which cut this validator needs no copies.
    pub fn set_duty(&self, duty: Duty, spare_below: u64) {
        let mut coded = self.coded.lock();
        *coded = Coded { duty, spare_below, served: coded.served | duty.pieces, ..*coded };
    }

    /// Says that the archive holds these pieces of some chunks.
    pub fn serve_pieces(&self, pieces: PieceSet) {
        let mut coded = self.coded.lock();
        coded.served = coded.served | pieces;
    }

    /// Whether it is a chunk of which a quorum has declared its pieces.
    pub fn is_coded(&self, id: FileId) -> bool {
        id.kind == FileKind::Chunk && id.number.0 < self.coded.lock().duty.coded
    }

    /// Whether it is a coded chunk of which this validator needs no copy.
    pub fn is_spare(&self, id: FileId) -> bool {
        id.kind == FileKind::Chunk && id.number.0 < self.coded.lock().spare_below
    }

    pub(crate) fn on_archived(&self, id: FileId) {
        let mut coded = self.coded.lock();
        if id.number.0 < coded.spare_below {
            coded.stray = Some(coded.stray.map_or(id.number, |it| it.min(id.number)));
        }
    }

    /// The first spare chunk of which a copy may have reached the archive since the last call.
    pub fn take_stray(&self) -> Option<CutNumber> {
        self.coded.lock().stray.take()
    }

    /// Runs `read` on the peers' copies of a chunk, for a client. Nothing is stored (W16).
    pub fn borrow<T>(
        &self,
        id: FileId,
        read: impl Fn(&Chunk) -> Result<T, Error>,
    ) -> Result<T, Error> {
        if self.is_spare(id) {
            return Err(Error::Unavailable(format!("peers have only pieces of {}", id.name())));
        }
        let peers = self.peers.clone();
        read(&Chunk::open(Pages::new(id, move |range| peers.read(id, range)))?)
    }

    /// One copy of a file. `None` if there is no such place.
    pub fn pages(&self, id: FileId, place: Place, caching: Caching) -> Option<Pages> {
        Some(match place {
            Place::Shelf => self.shelf.pages(id, caching),
            Place::Archive if caching == Caching::Allowed => self.archive()?.pages_for_clients(id),
            Place::Archive => self.archive()?.pages(id, caching),
            Place::Pieces => self.gatherer.pages(id, Reach::Near),
        })
    }

    /// Runs `read` on the local copy of a chunk, and if that fails, on the archive's or on its pieces.
    pub fn read<T>(
        &self,
        id: FileId,
        caching: Caching,
        read: impl Fn(&Chunk) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.at_any_place(id, |place| read(&*self.chunk((id, place, false), caching)?))
    }

    /// The same for one who will want the next block or batch too.
    pub fn read_on<T>(
        &self,
        id: FileId,
        caching: Caching,
        read: impl Fn(&Chunk) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let open = |place| self.chunk((id, place, place != Place::Shelf), caching);
        self.at_any_place(id, |place| read(&*open(place)?)).inspect_err(|_| self.ahead.forget())
    }

    fn at_any_place<T>(
        &self,
        id: FileId,
        attempt: impl Fn(Place) -> Result<T, Error>,
    ) -> Result<T, Error> {
        // Each look for a copy that has gone would cost a request.
        let is_open = |ahead| self.open.lock().contains(&(id, Place::Pieces, ahead));
        if self.is_spare(id) && (is_open(false) || is_open(true)) {
            return attempt(Place::Pieces)
                .or_else(|error| self.at_either_place(id, attempt).or(Err(error)));
        }
        match self.at_either_place(id, &attempt) {
            Err(_) if self.is_coded(id) => attempt(Place::Pieces),
            own => own,
        }
    }

    fn at_either_place<T>(
        &self,
        id: FileId,
        attempt: impl Fn(Place) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.note_use(id);
        let mut outcome = attempt(Place::Shelf);
        if outcome.is_ok() {
            return outcome;
        }
        if self.archive.is_some() {
            outcome = attempt(Place::Archive).inspect_err(|_| self.note(id, Place::Archive));
        }
        // A chunk that has only moved to the archive is not lost.
        if outcome.is_err() || self.shelf.has(id) {
            self.note(id, Place::Shelf);
        }
        outcome
    }

    fn chunk(&self, key: (FileId, Place, bool), caching: Caching) -> Result<Arc<Chunk>, Error> {
        let ((id, place, reads_ahead), may_cache) = (key, caching == Caching::Allowed);
        if may_cache && let Some(chunk) = self.open.lock().get(&key) {
            return Ok(chunk.clone());
        }
        let ahead = if may_cache { self.ahead.clone() } else { Arc::default() };
        let pages = match self.archive.clone().filter(|_| reads_ahead) {
            _ if reads_ahead && place == Place::Pieces => self.gatherer.pages(id, Reach::Ahead),
            Some(archive) => Pages::new(id, move |range| ahead.read(&archive, id, range, caching)),
            None => self.pages(id, place, caching).expect("only a place that exists is tried"),
        };
        let chunk = Arc::new(Chunk::open(pages)?);
        if may_cache {
            self.open.lock().put(key, chunk.clone());
        }
        Ok(chunk)
    }

    /// A chunk that is to be read whole. A failure is not noted for repair, whose own reviews find it.
    pub(crate) fn in_order(&self, id: FileId) -> Result<Arc<Chunk>, Error> {
        let open = |place| self.chunk((id, place, place != Place::Shelf), Caching::Bypassed);
        match open(Place::Shelf).or_else(|_| open(Place::Archive)) {
            Err(_) if self.is_coded(id) => open(Place::Pieces),
            own => own,
        }
    }

    /// Spares the maker of signposts a read of this cut's chunk.
    pub fn keep_movements(&self, cut: &Cut, movements: Movements) {
        self.movements.lock()[cut.number.0 as usize % 2] = Some((FileId::chunk(cut), movements));
    }

    pub(crate) fn take_movements(&self, cut: &Cut) -> Option<Movements> {
        let kept = &mut self.movements.lock()[cut.number.0 as usize % 2];
        kept.take_if(|it| it.0 == FileId::chunk(cut)).map(|it| it.1)
    }

    /// All that a file of state holds, from the shelf or else from the archive.
    pub fn read_state(&self, id: FileId) -> Result<Bytes, Error> {
        let read = |pages: Pages| pages.contents();
        read(self.shelf.pages(id, Caching::Bypassed)).or_else(|error| {
            self.note(id, Place::Shelf);
            self.pages(id, Place::Archive, Caching::Bypassed)
                .and_then(|it| read(it).ok())
                .ok_or(error)
        })
    }

    /// The files of state that the archiver is still reading.
    pub fn files_being_archived(&self) -> Vec<FileId> {
        self.archiving.lock().clone()
    }

    /// A part of a file, for a peer. A request for what never existed is noted as no failure.
    pub fn excerpt(&self, id: FileId, range: Range<u64>) -> Result<Excerpt, Error> {
        if id.kind != FileKind::Chunk {
            return self.shelf.pages(id, Caching::Allowed).excerpt(range);
        }
        if !self.is_known(id)? || range.is_empty() || range.end > id.size_bytes {
            return Err(Error::Unavailable(format!("history has no such part of {}", id.name())));
        }
        // A peer can gather pieces as well as we can.
        let open = |place| self.chunk((id, place, false), Caching::Allowed);
        self.at_either_place(id, |place| open(place)?.pages().excerpt(range.clone()))
    }

    /// What this validator has of the pieces that a peer asks for.
    pub fn slices(&self, request: SliceRequest) -> Vec<Slice> {
        let (Coded { duty, served, .. }, stripe) = (*self.coded.lock(), request.stripe);
        let exists = !stripe.range().is_empty() && self.is_known(stripe.chunk).unwrap_or(false);
        let Some(archive) = self.archive().filter(|_| exists) else { return Vec::new() };
        let read = |&piece: &u8| {
            let slice = archive.slice(stripe, piece, Caching::Allowed).ok();
            if slice.is_none() && duty.pieces.contains(piece) && self.is_coded(stripe.chunk) {
                self.note(stripe.chunk, Place::Pieces);
            }
            Ok(slice)
        };
        let (mut left, mut slices) =
            (request.pieces.iter().filter(|&it| served.contains(it)), Vec::new());
        loop {
            let pieces = Vec::from_iter(left.by_ref().take(request.most_slices() - slices.len()));
            if pieces.is_empty() {
                return slices;
            }
            slices.extend(at_once(&pieces, read).into_iter().flatten().flatten());
        }
    }

    fn is_known(&self, id: FileId) -> Result<bool, Error> {
        Ok(self.table.get(id.number)?.is_some_and(|cut| FileId::chunk(&cut) == id))
    }

    pub(crate) fn note(&self, id: FileId, place: Place) {
        if place != Place::Pieces && self.is_spare(id) {
            return;
        }
        self.archive.iter().filter(|_| place == Place::Archive).for_each(|it| it.doubt(id));
        let mut failures = self.failures.lock();
        if failures.len() < MAX_DOUBTS {
            failures.insert((id, place));
        }
    }

    fn note_use(&self, id: FileId) {
        let mut used = self.used.lock();
        if used.len() < MAX_DOUBTS {
            used.insert(id);
        }
    }

    /// The chunks that were read since the last call. Memory may have hidden their loss.
    pub fn take_used(&self) -> BTreeSet<FileId> {
        std::mem::take(&mut self.used.lock())
    }

    /// The copies that could not be read since the last call.
    pub fn take_failures(&self) -> Vec<(FileId, Place)> {
        let sheets = self.table.take_unreadable().into_iter().map(|id| (id, Place::Shelf));
        sheets.chain(std::mem::take(&mut *self.failures.lock())).collect()
    }
}
